import {
  computeSpendId,
  encode,
  formatHex,
  getHoldSeconds,
  type Hex,
  type HistoryEntry,
  type Invoice,
  invoiceCodec,
  offlinePaymentCodec,
  type Payment,
  paymentCodec,
  type Wallet,
} from "@signonce/sdk";
import {
  decodeCode,
  drawQrCode,
  formatAmount,
  formatPaymentId,
  getElement,
  handleForm,
  saveLocalItem,
  sendTapMessage,
  setText,
  setVisible,
  showError,
  showStatus,
  type TapMessage,
  takeFragmentParameter,
  tapChannel,
} from "./common.js";
import { UserError } from "./errors.js";
import { awaitDrop } from "./open-requests.js";
import { abbreviateKey, formatDuration, formatTime } from "./wallet-view.js";

const REQUEST_ITEM = "signonce-page/request";
/** A till on another device cannot tell the wallet that it has dropped a request. */
const REQUEST_LIFETIME_MILLIS = 5 * 60_000;

/** `code` is an encoded invoice. */
type ScannedRequest = { code: string; scannedAtMillis: number; isSigned: boolean };

function decodeInvoice(code: string): Invoice {
  return decodeCode(invoiceCodec, code, "payment request");
}

/** `code` is what the till scans. */
async function signInvoice(
  wallet: Wallet,
  invoice: Invoice,
): Promise<{ payment: Payment; code: string; consentEndMillis?: bigint }> {
  if (invoice.consentEndMillis === undefined) {
    const payment = await wallet.pay(invoice);
    return { payment, code: formatHex(encode(paymentCodec, payment)) };
  }
  const offline = await wallet.payOffline(invoice);
  return { ...offline, code: formatHex(encode(offlinePaymentCodec, offline)) };
}

function saveRequest(request: ScannedRequest): ScannedRequest {
  saveLocalItem(REQUEST_ITEM, JSON.stringify(request));
  return request;
}

function createRequest(code: string): ScannedRequest {
  return { code, scannedAtMillis: Date.now(), isSigned: false };
}

/** Moves the request of the page's URL to `localStorage`, where it outlasts a reload, the wallet's creation and a second tab. */
export function takeLinkedRequest(): ScannedRequest | undefined {
  const code = takeFragmentParameter("invoice");
  return code === undefined ? undefined : saveRequest(createRequest(code));
}

export function requireFunds(wallet: Wallet, amount: bigint): void {
  const { spendable } = wallet.getBalance();
  if (spendable < amount)
    throw new UserError(`You have ${formatAmount(spendable)}. Add ${formatAmount(amount - spendable)} first.`);
}

/** Shows one payment request at a time, then its payment's code, until the payment or the request has ended. */
export class Checkout {
  #request: ScannedRequest | undefined;
  /** The last payment whose outcome the page has not shown. */
  #payment: { spendId: Hex; code: string; isHold: boolean } | undefined;

  constructor(
    private readonly wallet: Wallet,
    private readonly renderWallet: () => void,
  ) {}

  /** Resumes `linkedRequest`, or else the stored one. */
  async start(linkedRequest: ScannedRequest | undefined): Promise<void> {
    handleForm("#enter-invoice", (getField) =>
      this.#showRequest(createRequest(getField("invoice").replace(/^.*invoice=/, ""))),
    );
    handleForm("#pay", () => this.#payRequest());
    for (const selector of ["#decline", "#close-payment"])
      getElement(selector).addEventListener("click", () => this.#closeRequest());
    tapChannel.addEventListener("message", ({ data }) => this.#handleTapMessage(data));
    addEventListener("hashchange", () => {
      const code = takeFragmentParameter("invoice");
      if (code !== undefined) this.#showRequest(createRequest(code));
    });
    const request: ScannedRequest | null = linkedRequest ?? JSON.parse(localStorage.getItem(REQUEST_ITEM) ?? "null");
    this.#closeRequest();
    if (request === null || Math.abs(Date.now() - request.scannedAtMillis) > REQUEST_LIFETIME_MILLIS) return;
    if (!request.isSigned) return this.#showRequest(request);
    this.#request = saveRequest(request);
    await this.#signRequest(request);
    this.showOutcome();
  }

  /** Hides the code of a payment that the ledger has decided. Only the till can say that it has accepted the payment. */
  showOutcome(): void {
    const status = this.#payment && this.#getStatus(this.#payment.spendId);
    if (status === "completed" && this.#request?.isSigned) this.#closeRequest();
    if (status === "failed") {
      this.#finishPayment(
        "The payment has failed or its code has expired. It costs you nothing. To pay, ask for a new request.",
        "failure",
      );
    }
  }

  #finishPayment(text: string, style: "success" | "failure" | "muted"): void {
    this.#payment = undefined;
    if (this.#request?.isSigned) this.#closeRequest();
    showStatus(text, style);
  }

  #getStatus(spendId: Hex): HistoryEntry["status"] | undefined {
    return this.wallet.getHistory({ limit: Number.POSITIVE_INFINITY }).find(({ id }) => id === spendId)?.status;
  }

  #handleTapMessage(message: TapMessage): void {
    if (message.kind === "invoice") this.#showRequest(createRequest(message.code));
    if (message.kind !== "result" || message.code !== this.#payment?.code) return;
    if (message.isAccepted) this.#finishPayment(this.#payment.isHold ? "The amount is on hold" : "Paid", "success");
    else if (message.isDeferred)
      this.#finishPayment("The till has taken the payment offline, and collects it later.", "muted");
    else this.#finishPayment("The payment has failed. Its money returns to this wallet by itself.", "failure");
  }

  #showRequest(request: ScannedRequest): void {
    const invoice = decodeInvoice(request.code);
    this.#request = saveRequest(request);
    // The outcome of an earlier payment must not stand above this request.
    this.#payment = undefined;
    showStatus("");
    setText("#invoice-amount", formatAmount(invoice.amount));
    const holdSeconds = getHoldSeconds(invoice.paymentId);
    const holdText = `. This is a hold: the merchant charges at most this amount within ${formatDuration(holdSeconds)}, and the rest returns.`;
    setText("#invoice-payee", `To merchant ${abbreviateKey(invoice.payee)}${holdSeconds > 0 ? holdText : ""}`);
    setVisible("#invoice-offline", invoice.consentEndMillis !== undefined);
    setVisible("#payment", false);
    setVisible("#invoice", true);
    scrollTo(0, 0);
    const withdrawOffer = (text: string) => {
      if (this.#request !== request || request.isSigned) return;
      this.#closeRequest();
      showStatus(`${text} Ask the till for a new one.`);
    };
    setTimeout(
      () => withdrawOffer("The payment request has expired."),
      request.scannedAtMillis + REQUEST_LIFETIME_MILLIS - Date.now(),
    );
    awaitDrop(invoice).then((isDropped) => isDropped && withdrawOffer("The till has closed that request."), showError);
  }

  #closeRequest(): void {
    this.#request = undefined;
    localStorage.removeItem(REQUEST_ITEM);
    setVisible("#invoice", false);
    setVisible("#payment", false);
  }

  async #payRequest(): Promise<void> {
    const request = this.#request;
    if (request === undefined) return;
    const { spendId, code } = await this.#signRequest(request);
    const status = this.#getStatus(spendId);
    if (status === "pending") sendTapMessage({ kind: "payment", code });
    this.renderWallet();
    if (status === "completed") throw new UserError("That request is already paid.");
  }

  /** The wallet returns the same payment for a request that it has signed, and needs no funds for that. */
  async #signRequest(request: ScannedRequest): Promise<{ spendId: Hex; code: string }> {
    const invoice = decodeInvoice(request.code);
    const { payment, code, consentEndMillis } = await signInvoice(this.wallet, invoice).catch((error) => {
      if (error.code === "insufficient_funds") requireFunds(this.wallet, invoice.amount);
      throw error;
    });
    const signed = { spendId: computeSpendId(this.wallet.network.networkId, payment.signedSpend.spend), code };
    if (this.#request !== request) return signed;
    this.#payment = { ...signed, isHold: getHoldSeconds(invoice.paymentId) > 0 };
    saveRequest(Object.assign(request, { isSigned: true }));
    getElement<HTMLInputElement>("#payment-code").value = code;
    setText("#payment-id", `Payment ID\n${formatPaymentId(invoice.paymentId)}`);
    setText(
      "#payment-consent",
      consentEndMillis === undefined
        ? ""
        : `The till is offline. The wallet keeps this money for it until ${formatTime(Number(consentEndMillis))}, and takes it back then unless the till has collected it.`,
    );
    setVisible("#payment-lifetime", consentEndMillis === undefined);
    // Upper case selects the denser alphanumeric mode.
    drawQrCode("#payment-qr", code.toUpperCase());
    setVisible("#invoice", false);
    setVisible("#payment", true);
    return signed;
  }
}
