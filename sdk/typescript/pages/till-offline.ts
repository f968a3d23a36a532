import type { DeferredTap, OfflineLimits, OfflineRefusal, Terminal } from "@signonce/sdk";
import {
  formatAmount,
  formatPaymentId,
  getElement,
  handleForm,
  parseAmount,
  saveLocalItem,
  setText,
  setVisible,
  showStatus,
} from "./common.js";
import { UserError } from "./errors.js";

const MAX_LISTED_TAP_COUNT = 20;
const ONLINE_ONLY_TEXT = "This wallet can pay only when the till is online.";
const WALLET_MUST_CONNECT_TEXT = "The wallet must go online before it can pay an offline till.";

export const OFFLINE_REFUSAL_TEXTS: Record<OfflineRefusal, string> = {
  no_policy: "The till is offline, and takes offline payments only once it has been online since it was opened.",
  tap_limit: "The till is offline, and the amount is above its limit for one offline payment.",
  total_limit: "The till is offline, and has reached its limit for uncollected payments.",
  wrong_invoice: "The code is for another amount or shop. Request the payment again.",
  invalid_payment: "The code is not valid.",
  invalid_consent: "The code is not valid.",
  coins_seen: "The wallet has shown this money to this till before.",
  owner_denied: ONLINE_ONLY_TEXT,
  committee_not_accepted: WALLET_MUST_CONNECT_TEXT,
  consent_too_short: ONLINE_ONLY_TEXT,
  lock_expires: WALLET_MUST_CONNECT_TEXT,
};

function describeCause({ outcome: { status, code, proof } }: DeferredTap): string {
  if (proof !== undefined) return "the wallet has spent this money twice, and can no longer pay offline";
  if (code !== "conflict") return "the network has refused it";
  return status === "lost" ? "the wallet has taken the money back" : "another payment holds this money";
}

function createTapRow(tap: DeferredTap): HTMLElement {
  const { inputs, paymentId } = tap.payment.payment.signedSpend.spend;
  const amount = formatAmount(inputs.reduce((sum, input) => sum + input.amount, 0n));
  const state = tap.outcome.status === "lost" ? "Lost" : "Blocked";
  const row = document.createElement("li");
  row.append(
    Object.assign(document.createElement("span"), { textContent: `${state} ${amount}: ${describeCause(tap)}` }),
    Object.assign(document.createElement("small"), { textContent: formatPaymentId(paymentId), className: "code" }),
  );
  return row;
}

/** The till's offline limits, and what it has deferred and lost. */
export class OfflinePanel {
  #limits: OfflineLimits | undefined;
  #listedState = "";

  constructor(
    private readonly terminal: Terminal,
    private readonly itemName: string,
  ) {}

  start(): void {
    const [maxTap, maxTotal] = localStorage.getItem(this.itemName)?.split(",").map(BigInt) ?? [];
    this.#applyLimits(maxTap && maxTotal ? { maxTapAmount: maxTap, maxTotalAmount: maxTotal } : undefined);
    handleForm("#offline-limits", (getField) => {
      const [maxTapAmount, maxTotalAmount] = [parseAmount(getField("maxTap")), parseAmount(getField("maxTotal"))];
      if (maxTotalAmount < maxTapAmount) throw new UserError("The total must be at least the limit for one payment.");
      saveLocalItem(this.itemName, `${maxTapAmount},${maxTotalAmount}`);
      this.#applyLimits({ maxTapAmount, maxTotalAmount });
      showStatus("Offline payments are on.");
    });
    handleForm("#offline-off", () => {
      localStorage.removeItem(this.itemName);
      this.#applyLimits(undefined);
      showStatus("Offline payments are off.");
    });
  }

  /** Returns why the till is offline and cannot request `amount`, or `undefined` if an online payment is worth an attempt. */
  explainOutage(amount: bigint): string | undefined {
    const { isOffline, hasPolicy } = this.terminal.getOfflineStatus();
    if (!isOffline || this.#limits === undefined) return undefined;
    if (!hasPolicy) return this.terminal.hasCapacity() ? undefined : OFFLINE_REFUSAL_TEXTS.no_policy;
    return OFFLINE_REFUSAL_TEXTS[amount > this.#limits.maxTapAmount ? "tap_limit" : "total_limit"];
  }

  async render(): Promise<void> {
    const { isOffline, hasPolicy, pendingCount, pendingAmount, blockedCount, lostCount, lostAmount } =
      this.terminal.getOfflineStatus();
    const sentences = [
      ...(isOffline ? ["The till is offline."] : []),
      ...(pendingCount > 0 ? [`${formatAmount(pendingAmount)} is not collected yet. Keep this page’s data.`] : []),
      ...(lostCount > 0 ? [`${formatAmount(lostAmount)} of offline payments is lost.`] : []),
    ];
    setText("#offline-summary", sentences.join(" "));
    setVisible("#offline", sentences.length > 0);
    setText("#offline-readiness", this.#limits && !hasPolicy ? "They start once the network has answered." : "");
    const state = `${lostCount}/${blockedCount}`;
    if (state === this.#listedState) return;
    this.#listedState = state;
    const taps = (await this.terminal.listDeferredTaps()).filter(({ outcome }) => outcome.code !== undefined);
    getElement("#offline-taps").replaceChildren(...taps.slice(-MAX_LISTED_TAP_COUNT).reverse().map(createTapRow));
  }

  #applyLimits(limits: OfflineLimits | undefined): void {
    this.terminal.setOfflineLimits(limits);
    this.#limits = limits;
    setText(
      "#offline-setting",
      limits
        ? `On: up to ${formatAmount(limits.maxTapAmount)} each, and ${formatAmount(limits.maxTotalAmount)} in all.`
        : "Off: the till takes no payment without the network.",
    );
    setText("#offline-readiness", limits ? "They start once the network has answered." : "");
    setVisible("#offline-off", limits !== undefined);
  }
}
