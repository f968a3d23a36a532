import {
  encode,
  formatHex,
  formatPublicKey,
  invoiceCodec,
  parsePublicKey,
  paymentCodec,
  Wallet,
  type WalletOptions,
} from "@signonce/sdk";
import {
  decodeCode,
  drawQrCode,
  formatAmount,
  getElement,
  handleForm,
  loadConfig,
  parseAmount,
  sendTapMessage,
  setText,
  setVisible,
  showError,
  showStatus,
  type TapMessage,
  takeFragmentParameter,
  tapChannel,
} from "./common.js";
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
  /** Repeating a transfer whose outcome is unknown reuses its ID, so it is sent once. */
  readonly #requestIdsByTransfer = new Map<string, string>();

  constructor(
    readonly wallet: Wallet,
    readonly options: WalletOptions,
    readonly topUpUrl: string | undefined,
  ) {}

  start(): void {
    handleForm("#top-up", () => this.#requestTopUp());
    handleForm("#enter-invoice", (getField) => this.showInvoice(getField("invoice").replace(/^.*invoice=/, "")));
    handleForm("#pay", () => this.#payInvoice());
    handleForm("#send", (getField) =>
      this.#sendTransfer(parseAddress(getField("recipient")), parseAmount(getField("amount"))),
    );
    handleForm("#recover", (getField) => this.#recoverWallet(getField("code")));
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
    const entries = this.wallet.getHistory({ limit: HISTORY_LIMIT });
    renderHistory(entries);
    if (entries.find(({ kind }) => kind === "payment")?.status !== "pending") setVisible("#payment", false);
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
    const response = await fetch(this.topUpUrl as string, { method: "POST", body: this.wallet.publicKey });
    if (!response.ok) throw new Error("The top-up failed. Try again in a moment.");
  }

  async #payInvoice(): Promise<void> {
    const invoice = decodeCode(invoiceCodec, this.#invoiceCode, "payment request");
    this.#requireFunds(invoice.amount);
    const code = formatHex(encode(paymentCodec, await this.wallet.pay(invoice)));
    getElement<HTMLInputElement>("#payment-code").value = code;
    sendTapMessage({ kind: "payment", code });
    setVisible("#invoice", false);
    setVisible("#payment", true);
    this.#renderWallet();
    // Upper case selects the denser alphanumeric mode.
    drawQrCode("#payment-qr", code.toUpperCase());
  }

  async #sendTransfer(recipient: string, amount: bigint): Promise<void> {
    const transfer = `${recipient}/${amount}`;
    if (!this.#requestIdsByTransfer.has(transfer)) this.#requireFunds(amount);
    const requestId = this.#requestIdsByTransfer.get(transfer) ?? crypto.randomUUID();
    this.#requestIdsByTransfer.set(transfer, requestId);
    const { kind } = await this.wallet.send(recipient, amount, { requestId });
    if (kind !== "pending") this.#requestIdsByTransfer.delete(transfer);
    this.#renderWallet();
    if (kind === "refused") throw new Error("The transfer was refused, and costs you nothing. Try again.");
    if (kind === "accepted") showStatus(`Sent ${formatAmount(amount)}`, "success");
    else showStatus("The transfer is pending. The wallet completes it by itself.");
  }

  async #recoverWallet(recoveryCode: string): Promise<void> {
    showStatus("Moving the money. This usually takes a few seconds…");
    const name = `recovery/${crypto.randomUUID()}`;
    const lost = await Wallet.restore(this.wallet.network, name, recoveryCode, this.options);
    try {
      if (lost.publicKey === this.wallet.publicKey) throw new Error("That is the code of this wallet.");
      const { sentAmount, remainingAmount } = await lost.sweep(this.wallet.publicKey);
      const rest = ` ${formatAmount(remainingAmount)} cannot move yet. Keep the code, and enter it again later.`;
      showStatus(`Recovered ${formatAmount(sentAmount)}.${remainingAmount > 0n ? rest : ""}`, "success");
    } finally {
      await lost.close();
      indexedDB.deleteDatabase(`signonce/${name}`);
    }
  }
}

async function openPage(): Promise<void> {
  const invoiceCode = takeFragmentParameter("invoice");
  const { network, config } = await loadConfig();
  const name = `wallet/${network.networkId}`;
  const options = { gatewayUrls: config.gateway_urls, releaseDelayMillis: RELEASE_DELAY_MILLIS };
  const startPage = (wallet: Wallet) => {
    const page = new WalletPage(wallet, options, config.top_up_url);
    page.start();
    if (invoiceCode !== undefined) page.showInvoice(invoiceCode);
  };
  handleForm("#create", async () => {
    const wallet = await Wallet.create(network, name, options);
    setText("#recovery-code", wallet.takeRecoveryCode() as string);
    setVisible("#setup", false);
    setVisible("#backup", true);
    handleForm("#confirm-backup", () => {
      setText("#recovery-code", "");
      startPage(wallet);
    });
  });
  try {
    startPage(await Wallet.open(network, name, options));
  } catch (error) {
    const { code } = error as { code?: string };
    if (code === "EBUSY" && invoiceCode !== undefined) sendTapMessage({ kind: "invoice", code: invoiceCode });
    if (code !== "ENOENT") throw error;
    setVisible("#setup", true);
  }
}

addEventListener("error", ({ error }) => showError(error));
// Without the worker the page still runs, but does not load offline.
navigator.serviceWorker?.register("offline-worker.js").catch(() => {});
openPage().catch(showError);
