import { CallError, isRetryable, type SettlementOutcome, type Spend, type Terminal } from "@signonce/sdk";
import type { IDBPDatabase } from "idb";
import { formatAmount, formatPaymentId, getElement, parseAmount, setVisible, showError, showStatus } from "./common.js";
import { NETWORK_FAILURE_TEXT, UserError } from "./errors.js";
import { createTextElement } from "./wallet-view.js";

const STORE_KEY = "holds";
const CAPTURE_ID = "till";
const MAX_CLOSED_HOLDS = 5;
const STATUS_TIMEOUT_MILLIS = 3_000;
const CAPTURE_TIMEOUT_MILLIS = 10_000;
const REFRESH_INTERVAL_MILLIS = 5_000;

/** Names a tap in the terminal's store. It has `captureMillis` once this till has sent a capture, and an `outcomeText` once the ledger has closed it. */
type HoldReference = {
  nonce: string;
  amount: string;
  timeMillis: number;
  captureMillis?: number;
  outcomeText?: string;
};

/** A hold that this till has charged. `amount` is the charged one, and `timeMillis` that of the capture. */
export type ChargedHold = { nonce: string; amount: string; timeMillis: number };

/** Returns `undefined` while the hold may be open. */
function describeClosure(outcome: SettlementOutcome, heldAmount: bigint): string | undefined {
  switch (outcome.kind) {
    case "captured":
      return `Charged ${formatAmount(outcome.paidAmount)}, returned ${formatAmount(heldAmount - outcome.paidAmount)}`;
    case "canceled":
    case "voided":
    case "refund_due":
      return "Canceled, nothing charged";
    case "expired":
      return "Expired, nothing charged";
    case "claimed":
      return "Disputed. Check it in the back office";
    default:
      return undefined;
  }
}

/** Lists the till's holds, and captures or cancels them. A hold is shown as closed only once the ledger has said so. */
export class HoldList {
  #holds: HoldReference[] = [];
  readonly #rowsByNonce = new Map<string, HTMLElement>();

  constructor(
    private readonly terminal: Terminal,
    private readonly database: IDBPDatabase,
    private readonly storeName: string,
    private readonly onCharged: (sale: ChargedHold) => Promise<void>,
  ) {}

  async start(): Promise<void> {
    this.#holds = (await this.database.get(this.storeName, STORE_KEY)) ?? [];
    await this.render();
    const refresh = () => this.#refreshHolds().then(() => setTimeout(refresh, REFRESH_INTERVAL_MILLIS), console.error);
    void refresh();
  }

  /** Call this before the tap is submitted, so that no crash loses an accepted hold. */
  addHold(nonce: string, amount: bigint): Promise<void> {
    this.#holds.unshift({ nonce, amount: String(amount), timeMillis: Date.now() });
    return this.#saveHolds();
  }

  /** Returns `undefined` while the hold may be open. */
  findOutcomeText(nonce: string): string | undefined {
    return this.#holds.find((hold) => hold.nonce === nonce)?.outcomeText;
  }

  /** Keeps the existing rows, and so the amount that the cashier is entering. */
  async render(): Promise<void> {
    const spends = await Promise.all(this.#holds.map((hold) => this.#findSpend(hold)));
    const rows = this.#holds.flatMap((hold, index) => {
      const spend = spends[index];
      if (spend === undefined) return [];
      const row = this.#rowsByNonce.get(hold.nonce) ?? this.#createRow(hold, spend);
      this.#rowsByNonce.set(hold.nonce, row);
      return [row];
    });
    const list = getElement("#hold-list");
    if (rows.length !== list.children.length || rows.some((row, index) => row !== list.children.item(index)))
      list.replaceChildren(...rows);
    setVisible("#holds", rows.length > 0);
  }

  #createRow(hold: HoldReference, spend: Spend): HTMLElement {
    const row = document.createElement("li");
    row.append(
      createTextElement("span", hold.outcomeText ?? "On hold, not charged yet"),
      createTextElement("strong", formatAmount(BigInt(hold.amount))),
      createTextElement("small", new Date(hold.timeMillis).toLocaleString()),
      createTextElement("small", formatPaymentId(spend.paymentId), "code"),
    );
    if (hold.outcomeText !== undefined) return row;
    const form = getElement<HTMLTemplateElement>("#hold-actions").content.firstElementChild?.cloneNode(
      true,
    ) as HTMLFormElement;
    const closeHold = (amountText: string | undefined) => {
      form.inert = true;
      this.#closeHold(hold, spend, amountText)
        .catch(showError)
        .finally(() => {
          form.inert = false;
        });
    };
    form.addEventListener("submit", (event) => {
      event.preventDefault();
      closeHold(String(new FormData(form).get("amount")).trim());
    });
    form.querySelector(".cancel-hold")?.addEventListener("click", () => closeHold(undefined));
    row.append(form);
    return row;
  }

  /** Cancels the hold if `amountText` is `undefined`. */
  async #closeHold(hold: HoldReference, spend: Spend, amountText: string | undefined): Promise<void> {
    const amount = amountText === undefined ? 0n : parseAmount(amountText);
    if (amount > BigInt(hold.amount)) throw new UserError(`Enter at most ${formatAmount(BigInt(hold.amount))}.`);
    showStatus(amount === 0n ? "Canceling the hold…" : "Charging…");
    hold.captureMillis = Date.now();
    await this.#saveHolds();
    const outcome = await this.terminal.capture({ hold: spend, captureId: CAPTURE_ID, amount }, CAPTURE_TIMEOUT_MILLIS);
    if (outcome.kind === "refused" && isRetryable(outcome.code))
      throw new UserError(`That is not confirmed. ${NETWORK_FAILURE_TEXT} A hold is charged only once.`);
    await this.#recordOutcome(hold, outcome.kind === "refused" ? await this.#fetchStatus(spend) : outcome);
    if (outcome.kind === "refused")
      throw new UserError(`Nothing has changed. ${hold.outcomeText ?? "Check the hold in the back office"}.`);
    showStatus(hold.outcomeText ?? "", "success");
  }

  async #refreshHolds(): Promise<void> {
    for (const hold of this.#holds.filter(({ outcomeText }) => outcomeText === undefined)) {
      const spend = await this.#findSpend(hold);
      if (spend !== undefined) await this.#recordOutcome(hold, await this.#fetchStatus(spend));
    }
  }

  async #recordOutcome(hold: HoldReference, outcome: SettlementOutcome | undefined): Promise<void> {
    const outcomeText = outcome && describeClosure(outcome, BigInt(hold.amount));
    if (outcomeText === undefined) return;
    if (outcome?.kind === "captured" && hold.captureMillis !== undefined && hold.outcomeText === undefined)
      await this.onCharged({ nonce: hold.nonce, amount: String(outcome.paidAmount), timeMillis: hold.captureMillis });
    hold.outcomeText = outcomeText;
    this.#rowsByNonce.delete(hold.nonce);
    const oldHolds = this.#holds
      .filter((other) => other !== hold && other.outcomeText !== undefined)
      .slice(MAX_CLOSED_HOLDS - 1);
    this.#holds = this.#holds.filter((other) => !oldHolds.includes(other));
    await this.#saveHolds();
    await this.render();
  }

  #fetchStatus(spend: Spend): Promise<SettlementOutcome | undefined> {
    return this.terminal
      .getPaymentStatus(spend, STATUS_TIMEOUT_MILLIS)
      .catch((error) => (error instanceof CallError ? undefined : Promise.reject(error)));
  }

  /** Returns `undefined` unless the terminal has accepted the tap. */
  async #findSpend({ nonce }: HoldReference): Promise<Spend | undefined> {
    const tap = await this.terminal.getTap({ terminalId: this.terminal.terminalId, nonce }).catch(() => undefined);
    return tap?.state === "accepted" ? tap.spend : undefined;
  }

  async #saveHolds(): Promise<void> {
    const { store, done } = this.database.transaction(this.storeName, "readwrite", { durability: "strict" });
    await Promise.all([store.put(this.#holds, STORE_KEY), done]);
  }
}
