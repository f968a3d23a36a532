import {
  computeSpendId,
  encode,
  formatHex,
  formatPublicKey,
  generateRecoveryCode,
  type Hex,
  type HistoryEntry,
  invoiceCodec,
  parsePublicKey,
  paymentCodec,
  Wallet,
} from "@signonce/sdk";
import {
  decodeCode,
  drawQrCode,
  formatAmount,
  getElement,
  handleForm,
  loadConfig,
  parseAmount,
  saveEvictionBackup,
  sendTapMessage,
  setText,
  setVisible,
  showError,
  showStatus,
  type TapMessage,
  takeFragmentParameter,
  tapChannel,
} from "./common.js";
import { Recoveries } from "./wallet-recoveries.js";
import { PendingTransfers } from "./wallet-transfers.js";
import { abbreviateKey, renderBalance, renderHistory } from "./wallet-view.js";

/** A till takes longer to scan a code than a gate takes to read a tap. */
const RELEASE_DELAY_MILLIS = 60_000;
const HISTORY_LIMIT = 50;

function parseAddress(text: string): string {
  try {
    return parsePublicKey(text);
  } catch (cause) {
    throw new Error("That address is incomplete or mistyped. Copy it again; nothing was sent.", { cause });
  }
}

class WalletPage {
  #invoiceCode = "";
  #shownSpendId: Hex | undefined;

  constructor(
    readonly wallet: Wallet,
    readonly transfers: PendingTransfers,
    readonly recoveries: Recoveries,
    readonly topUpUrl: string | undefined,
  ) {}

  start(): void {
    handleForm("#top-up", () => this.#requestTopUp());
    handleForm("#enter-invoice", (getField) => this.showInvoice(getField("invoice").replace(/^.*invoice=/, "")));
    handleForm("#pay", () => this.#payInvoice());
    handleForm("#send", (getField) =>
      this.#sendTransfer(parseAddress(getField("recipient")), parseAmount(getField("amount"))),
    );
    handleForm("#recover", (getField) => this.recoveries.startRecovery(getField("code")));
    getElement("#decline").addEventListener("click", () => setVisible("#invoice", false));
    getElement("#close-payment").addEventListener("click", () => setVisible("#payment", false));
    tapChannel.addEventListener("message", ({ data }) => this.#handleTapMessage(data));
    addEventListener("hashchange", () => {
      const code = takeFragmentParameter("invoice");
      if (code !== undefined) this.showInvoice(code);
    });
    const address = formatPublicKey(this.wallet.publicKey);
    setText("#address", address);
    drawQrCode("#address-qr", address);
    setVisible("#top-up", this.topUpUrl !== undefined);
    setVisible("#backup", false);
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
      onError: () => setVisible("#offline", true),
    });
  }

  showInvoice(code: string): void {
    const { amount, payee } = decodeCode(invoiceCodec, code, "payment request");
    this.#invoiceCode = code;
    showStatus("");
    setText("#invoice-amount", formatAmount(amount));
    setText("#invoice-payee", `To merchant ${abbreviateKey(payee)}`);
    setVisible("#payment", false);
    setVisible("#invoice", true);
    scrollTo(0, 0);
  }

  #renderWallet(): void {
    renderBalance(this.wallet.getBalance());
    renderHistory(this.wallet.getHistory({ limit: HISTORY_LIMIT }));
    if (this.#getPaymentStatus() !== "pending") setVisible("#payment", false);
  }

  #getPaymentStatus(): HistoryEntry["status"] | undefined {
    return this.wallet.getHistory({ limit: Number.POSITIVE_INFINITY }).find(({ id }) => id === this.#shownSpendId)
      ?.status;
  }

  #handleTapMessage(message: TapMessage): void {
    if (message.kind === "invoice") this.showInvoice(message.code);
    if (message.kind === "cancellation" && message.code === this.#invoiceCode) setVisible("#invoice", false);
    if (message.kind === "result" && message.code === getElement<HTMLInputElement>("#payment-code").value) {
      setVisible("#payment", false);
      if (message.isAccepted) showStatus("Paid", "success");
      else showStatus("The payment failed, and costs you nothing.", "failure");
    }
  }

  #requireFunds(amount: bigint): void {
    const { spendable } = this.wallet.getBalance();
    if (spendable < amount)
      throw new Error(`You have ${formatAmount(spendable)}. Add ${formatAmount(amount - spendable)} first.`);
  }

  async #requestTopUp(): Promise<void> {
    const response = await fetch(this.topUpUrl as string, { method: "POST", body: this.wallet.publicKey }).catch(
      (cause) => {
        throw new Error("The network did not answer. Check your connection and try again.", { cause });
      },
    );
    if (!response.ok) throw new Error("The top-up failed. Try again in a moment.");
  }

  async #payInvoice(): Promise<void> {
    const invoice = decodeCode(invoiceCodec, this.#invoiceCode, "payment request");
    // An invoice that is already signed needs no funds.
    const payment = await this.wallet.pay(invoice).catch((error) => {
      if (error.code === "insufficient_funds") this.#requireFunds(invoice.amount);
      throw error;
    });
    this.#shownSpendId = computeSpendId(this.wallet.network.networkId, payment.signedSpend.spend);
    const status = this.#getPaymentStatus();
    if (status === "completed") throw new Error("That request is already paid.");
    if (status === "failed")
      throw new Error("The payment of that request failed, and cost you nothing. Ask for a new request.");
    const code = formatHex(encode(paymentCodec, payment));
    getElement<HTMLInputElement>("#payment-code").value = code;
    sendTapMessage({ kind: "payment", code });
    setVisible("#invoice", false);
    setVisible("#payment", true);
    this.#renderWallet();
    // Upper case selects the denser alphanumeric mode.
    drawQrCode("#payment-qr", code.toUpperCase());
  }

  async #sendTransfer(recipient: string, amount: bigint): Promise<void> {
    if (recipient === this.wallet.publicKey) throw new Error("That is your own address; nothing was sent.");
    if (this.transfers.hasTransfer(recipient, amount)) {
      throw new Error(
        "An equal transfer is still pending, so this one was not sent. To pay a second time, wait for its outcome.",
      );
    }
    this.#requireFunds(amount);
    await this.transfers.startTransfer(recipient, amount);
    this.#renderWallet();
  }
}

async function openPage(): Promise<void> {
  const invoiceCode = takeFragmentParameter("invoice");
  const { network, config } = await loadConfig();
  const name = `wallet/${network.networkId}`;
  const options = { gatewayUrls: config.gateway_urls, releaseDelayMillis: RELEASE_DELAY_MILLIS };
  const markerKey = `signonce-page/${name}`;
  const startPage = async (wallet: Wallet) => {
    saveEvictionBackup(markerKey, wallet.publicKey);
    // A lost wallet shows no code to a till, so it keeps the default release delay.
    const recoveries = new Recoveries(wallet, { gatewayUrls: config.gateway_urls });
    const page = new WalletPage(wallet, await PendingTransfers.open(wallet), recoveries, config.top_up_url);
    page.start();
    if (invoiceCode !== undefined) page.showInvoice(invoiceCode);
  };
  let recoveryCode = "";
  // The wallet exists only once its code is confirmed, so that a reload cannot leave one whose code is lost.
  handleForm("#create", () => {
    recoveryCode = generateRecoveryCode();
    setText("#recovery-code", recoveryCode);
    setVisible("#setup", false);
    setVisible("#backup", true);
  });
  handleForm("#confirm-backup", async () => {
    const wallet = await Wallet.restore(network, name, recoveryCode, options);
    recoveryCode = "";
    setText("#recovery-code", "");
    await startPage(wallet);
  });
  try {
    await startPage(await Wallet.open(network, name, options));
  } catch (error) {
    const { code } = error as { code?: string };
    if (code === "EBUSY" && invoiceCode !== undefined) sendTapMessage({ kind: "invoice", code: invoiceCode });
    if (code !== "ENOENT") throw error;
    if (localStorage.getItem(markerKey) !== null)
      showStatus(
        "The browser has deleted your wallet. Create a new one, and recover the money with your recovery code.",
        "failure",
      );
    setVisible("#setup", true);
  }
}

addEventListener("error", ({ error }) => showError(error));
// Without the worker the page still runs, but does not load offline.
navigator.serviceWorker?.register("offline-worker.js").catch(() => {});
openPage().catch(showError);
