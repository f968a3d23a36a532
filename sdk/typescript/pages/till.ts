import {
  encode,
  formatHex,
  type Invoice,
  invoiceCodec,
  paymentCodec,
  type Refund,
  type TapOutcome,
  Terminal,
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

const API_KEY_ITEM = "signonce/till/apiKey";
/** A cashier can wait longer than a gate. */
const TAP_TIMEOUT_MILLIS = 10_000;

function describeFailure(outcome: TapOutcome): string {
  switch (outcome.kind === "refused" ? outcome.code : outcome.kind) {
    case "unauthenticated":
      return "This till’s API key is not valid. Ask your acquirer for a new one.";
    case "conflict":
      return "The wallet has spent this money already.";
    case "lock_expired":
      return "The wallet must go online before it can pay.";
    default:
      return "Request the payment again.";
  }
}

class TillPage {
  #invoice: Invoice | undefined;
  #refund: Refund | undefined;

  constructor(
    readonly terminal: Terminal,
    readonly canRefund: boolean,
  ) {}

  start(): void {
    handleForm("#charge", (getField) => this.#requestPayment(parseAmount(getField("amount"))));
    handleForm("#enter-payment", (getField) => this.#takePayment(getField("payment")));
    handleForm("#refund", () => this.#refundLastSale());
    getElement("#cancel").addEventListener("click", () => this.#closeInvoice());
    tapChannel.addEventListener("message", ({ data }: MessageEvent<TapMessage>) => {
      if (data.kind === "payment") this.#takePayment(data.code).catch(showError);
    });
    setVisible("#setup", false);
    setVisible("main", true);
  }

  #requestPayment(amount: bigint): void {
    if (!this.terminal.hasCapacity()) throw new Error("The network is busy or unreachable. Try again in a moment.");
    this.#invoice = this.terminal.beginTap(amount);
    const code = formatHex(encode(invoiceCodec, this.#invoice));
    const link = new URL(`wallet.html#invoice=${code}`, location.href).href;
    getElement<HTMLAnchorElement>("#invoice-link").href = link;
    drawQrCode("#invoice-qr", link);
    setText("#invoice-amount", formatAmount(amount));
    setVisible("#sale", false);
    setVisible("#invoice", true);
    sendTapMessage({ kind: "invoice", code });
  }

  #closeInvoice(): void {
    if (this.#invoice) sendTapMessage({ kind: "cancellation", code: formatHex(encode(invoiceCodec, this.#invoice)) });
    this.#invoice = undefined;
    setVisible("#invoice", false);
    setVisible("#sale", true);
  }

  async #takePayment(code: string): Promise<void> {
    const payment = decodeCode(paymentCodec, code, "payment code");
    const { spend } = payment.signedSpend;
    const invoice = this.#invoice;
    if (invoice?.paymentId.nonce !== spend.paymentId.nonce) throw new Error("That code pays another request.");
    this.#closeInvoice();
    showStatus("Checking the payment…");
    const outcome = await this.terminal.submit(invoice, payment, { timeoutMillis: TAP_TIMEOUT_MILLIS });
    sendTapMessage({ kind: "result", code, isAccepted: outcome.kind === "accepted" });
    if (outcome.kind !== "accepted") {
      if (outcome.kind === "refused" && outcome.code === "unauthenticated") localStorage.removeItem(API_KEY_ITEM);
      throw new Error(`Not paid. ${describeFailure(outcome)}`);
    }
    showStatus(`Paid ${formatAmount(invoice.amount)}`, "success");
    this.#refund = { spend, refundId: 1n, amount: invoice.amount };
    setText("#last-amount", formatAmount(invoice.amount));
    setVisible("#last-sale", this.canRefund);
  }

  async #refundLastSale(): Promise<void> {
    const refund = this.#refund as Refund;
    const outcome = await this.terminal.refund(refund);
    if (outcome.kind === "refused") throw new Error(`Not refunded: ${outcome.code.replaceAll("_", " ")}.`);
    showStatus(`Refunded ${formatAmount(refund.amount)}`, "success");
    setVisible("#last-sale", this.#refund !== refund);
  }
}

async function openTill(apiKey: string): Promise<void> {
  const { network, config } = await loadConfig();
  const [, merchant, terminalName] = apiKey.split("_");
  const isMerchantKey = terminalName === "merchant";
  const terminal = await Terminal.open(network, `till/${network.networkId}/${merchant}/${terminalName}`, apiKey, {
    gatewayUrls: config.gateway_urls,
    terminalId: isMerchantKey ? 1n : undefined,
  });
  localStorage.setItem(API_KEY_ITEM, apiKey);
  new TillPage(terminal, isMerchantKey).start();
}

handleForm("#sign-in", (getField) => openTill(getField("apiKey")));
const knownApiKey = takeFragmentParameter("key") ?? localStorage.getItem(API_KEY_ITEM);
if (knownApiKey === null) setVisible("#setup", true);
else openTill(knownApiKey).catch(showError);
