import { formatPublicKey, type Hex, parsePublicKey, Wallet } from "@signonce/sdk";
import {
  CODE_LIFETIME_MILLIS,
  drawQrCode,
  formatAmount,
  getElement,
  handleForm,
  loadConfig,
  parseAmount,
  saveLocalItem,
  sendTapMessage,
  setText,
  setVisible,
  showError,
  showStatus,
} from "./common.js";
import { NETWORK_FAILURE_TEXT, UserError } from "./errors.js";
import { Checkout, requireFunds, takeLinkedRequest } from "./wallet-checkout.js";
import { Recoveries } from "./wallet-recoveries.js";
import { runSetup } from "./wallet-setup.js";
import { PendingTransfers } from "./wallet-transfers.js";
import { abbreviateKey, formatTime, renderBalance, renderHistory } from "./wallet-view.js";

/** The page reports an outage after this time, and keeps trying. */
const CALL_TIMEOUT_MILLIS = 8_000;
const HISTORY_PAGE_SIZE = 50;
/** An equal transfer within this time needs a confirmation. */
const REPETITION_WINDOW_MILLIS = 24 * 3_600_000;

function parseAddress(text: string): string {
  try {
    return parsePublicKey(text);
  } catch (cause) {
    throw new UserError("That address is incomplete or mistyped. Copy it again; nothing was sent.", { cause });
  }
}

class WalletPage {
  readonly checkout: Checkout;
  #historyRowCount = HISTORY_PAGE_SIZE;

  constructor(
    readonly wallet: Wallet,
    readonly transfers: PendingTransfers,
    readonly recoveries: Recoveries,
    readonly topUpUrl: string | undefined,
  ) {
    this.checkout = new Checkout(wallet, () => this.#renderWallet());
  }

  start(): void {
    handleForm("#top-up", () => this.#requestTopUp());
    handleForm("#send", (getField) =>
      this.#sendTransfer(parseAddress(getField("recipient")), parseAmount(getField("amount"))),
    );
    handleForm("#recover", (getField) => this.recoveries.startRecovery(getField("code")));
    getElement("#show-older").addEventListener("click", () => {
      this.#historyRowCount += HISTORY_PAGE_SIZE;
      this.#renderWallet();
    });
    const address = formatPublicKey(this.wallet.publicKey);
    setText("#address", address);
    drawQrCode("#address-qr", address);
    setVisible("#top-up", this.topUpUrl !== undefined);
    setVisible("main", true);
    this.#renderWallet();
    this.transfers.resumeTransfers();
    this.recoveries.resumeRecoveries().catch(showError);
    this.wallet.watch({
      locksAccount: true,
      onBalance: () => {
        setVisible("#offline", false);
        this.#renderWallet();
      },
      onError: (error) => {
        const isOutage = ["CallError", "WalletError"].includes((error as Error).name);
        if (isOutage) setVisible("#offline", true);
        else showError(error);
        this.#renderWallet();
      },
    });
  }

  #listEntries() {
    return this.wallet.getHistory({ limit: Number.POSITIVE_INFINITY });
  }

  #renderWallet(): void {
    const [balance, entries] = [this.wallet.getBalance(), this.#listEntries()];
    renderBalance(balance, entries);
    renderHistory(balance, entries, this.#historyRowCount);
    this.checkout.showOutcome();
  }

  async #requestTopUp(): Promise<void> {
    showStatus("Adding money…");
    const request = { method: "POST", body: this.wallet.publicKey, signal: AbortSignal.timeout(CALL_TIMEOUT_MILLIS) };
    const response = await fetch(this.topUpUrl as string, request).catch((cause) => {
      const timeoutText = "The top-up is not confirmed, and may still arrive. Check your balance before you try again.";
      throw new UserError(request.signal.aborted ? timeoutText : NETWORK_FAILURE_TEXT, { cause });
    });
    if (!response.ok) throw new UserError("The top-up failed. Try again in a moment.");
    showStatus("");
  }

  async #sendTransfer(recipient: Hex, amount: bigint): Promise<void> {
    if (recipient === this.wallet.publicKey) throw new UserError("That is your own address; nothing was sent.");
    if (this.transfers.hasTransfer(recipient, amount)) {
      throw new UserError(
        "An equal transfer is still pending, so this one was not sent. To pay a second time, wait for its outcome.",
      );
    }
    requireFunds(this.wallet, amount);
    if (!this.#confirmRepetition(recipient, amount)) return showStatus("Nothing was sent.");
    await this.transfers.startTransfer(recipient, amount);
    this.#renderWallet();
  }

  /** Asks the user only if the history has a recent equal transfer. */
  #confirmRepetition(recipient: Hex, amount: bigint): boolean {
    const earlier = this.#listEntries().find(
      (entry) =>
        entry.kind === "sent" &&
        entry.status !== "failed" &&
        entry.counterparty === recipient &&
        entry.amount === amount &&
        Date.now() - entry.timeMillis < REPETITION_WINDOW_MILLIS,
    );
    return (
      earlier === undefined ||
      confirm(
        `You have already sent ${formatAmount(amount)} to ${abbreviateKey(recipient)} (${formatTime(earlier.timeMillis)}). Send it a second time?`,
      )
    );
  }
}

async function openPage(): Promise<void> {
  const linkedRequest = takeLinkedRequest();
  const { network, config } = await loadConfig();
  const name = `wallet/${network.networkId}`;
  // A lost wallet shows no code to a till, so it keeps the default release delay.
  const recoveryOptions = { gatewayUrls: config.gateway_urls, timeoutMillis: CALL_TIMEOUT_MILLIS };
  const options = { ...recoveryOptions, releaseDelayMillis: CODE_LIFETIME_MILLIS };
  const markerKey = `signonce-page/${name}`;
  const wallet = await Wallet.open(network, name, options).catch((error) => {
    if (error.code === "EBUSY" && linkedRequest !== undefined) {
      sendTapMessage({ kind: "invoice", code: linkedRequest.code });
      throw new UserError(
        "The wallet is open in another tab, which now shows this request. Pay there, or close that tab and reload this one.",
      );
    }
    if (error.code !== "ENOENT") throw error;
    if (localStorage.getItem(markerKey) !== null)
      showStatus(
        "The browser has deleted your wallet. Create a new one, and recover the money with your recovery code.",
        "failure",
      );
    return runSetup((recoveryCode) => Wallet.restore(network, name, recoveryCode, options));
  });
  saveLocalItem(markerKey, wallet.publicKey);
  const recoveries = new Recoveries(wallet, recoveryOptions);
  const page = new WalletPage(wallet, await PendingTransfers.open(wallet), recoveries, config.top_up_url);
  page.start();
  await page.checkout.start(linkedRequest);
}

addEventListener("error", ({ error }) => showError(error));
// Without the worker the page still runs, but does not load offline.
navigator.serviceWorker?.register("offline-worker.js").catch(() => {});
openPage().catch(showError);
