import {
  encode,
  formatHex,
  type Invoice,
  invoiceCodec,
  paymentCodec,
  type TapOutcome,
  type TapRecord,
  Terminal,
} from "@signonce/sdk";
import { type IDBPDatabase, openDB } from "idb";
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

const API_KEY_ITEM = "signonce/till/apiKey";
const RECENT_TAPS_NAME = "recent-taps";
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

/** Names a tap in the terminal's store, which alone knows its outcome. */
type TapReference = {
  nonce: string;
  amount: string;
  timeMillis: number;
  refund?: "requested" | "confirmed";
  refundId?: number;
};
type RecentTaps = { lastRequest?: TapReference; lastSale?: TapReference };

/** Serves one request at a time, so that the status is always about the latest one. */
class TillPage {
  readonly #recentTaps: RecentTaps;
  #invoice: Invoice | undefined;
  #isBusy = false;

  constructor(
    readonly terminal: Terminal,
    readonly canRefund: boolean,
    readonly database: IDBPDatabase,
    recentTaps: RecentTaps,
  ) {
    this.#recentTaps = recentTaps;
  }

  async start(): Promise<void> {
    await this.#showLastOutcome();
    handleForm("#charge", (getField) => this.#requestPayment(parseAmount(getField("amount"))));
    handleForm("#enter-payment", (getField) => this.#takePayment(getField("payment")));
    handleForm("#refund", () => this.#refundLastSale());
    getElement("#cancel").addEventListener("click", () => this.#closeInvoice());
    tapChannel.addEventListener("message", ({ data }: MessageEvent<TapMessage>) => {
      if (data.kind === "payment") this.#takePayment(data.code).catch(showError);
    });
    this.#showSections();
    setVisible("#setup", false);
    setVisible("main", true);
  }

  async #requestPayment(amount: bigint): Promise<void> {
    if (!this.terminal.hasCapacity()) throw new Error("The network is busy or unreachable. Try again in a moment.");
    const invoice = this.terminal.beginTap(amount);
    await this.#saveRecentTaps({
      lastRequest: { nonce: invoice.paymentId.nonce, amount: String(amount), timeMillis: Date.now() },
    });
    this.#invoice = invoice;
    const code = formatHex(encode(invoiceCodec, invoice));
    const link = new URL(`wallet.html#invoice=${code}`, location.href).href;
    getElement<HTMLAnchorElement>("#invoice-link").href = link;
    drawQrCode("#invoice-qr", link);
    setText("#invoice-amount", formatAmount(amount));
    this.#showSections();
    sendTapMessage({ kind: "invoice", code });
  }

  #closeInvoice(): void {
    if (this.#invoice) sendTapMessage({ kind: "cancellation", code: formatHex(encode(invoiceCodec, this.#invoice)) });
    this.#invoice = undefined;
    this.#showSections();
  }

  async #takePayment(code: string): Promise<void> {
    if (this.#isBusy) return;
    const payment = decodeCode(paymentCodec, code, "payment code");
    const invoice = this.#invoice;
    // A late or repeated code changes no outcome, so the status keeps that of the last request.
    if (invoice === undefined) return this.#showLastOutcome();
    if (invoice.paymentId.nonce !== payment.signedSpend.spend.paymentId.nonce)
      throw new Error("That code pays another request.");
    this.#closeInvoice();
    await this.#runExclusively("Checking the payment…", async () => {
      const outcome = await this.terminal.submit(invoice, payment, { timeoutMillis: TAP_TIMEOUT_MILLIS });
      sendTapMessage({ kind: "result", code, isAccepted: outcome.kind === "accepted" });
      if (outcome.kind !== "accepted") {
        if (outcome.kind === "refused" && outcome.code === "unauthenticated") localStorage.removeItem(API_KEY_ITEM);
        throw new Error(`Not paid. ${describeFailure(outcome)}`);
      }
      await this.#showLastOutcome();
    });
  }

  async #refundLastSale(): Promise<void> {
    const sale = this.#recentTaps.lastSale as TapReference;
    const amount = BigInt(sale.amount);
    if (!confirm(`Refund ${formatAmount(amount)} to the last customer?`)) return this.#showLastOutcome();
    await this.#runExclusively("Refunding…", async () => {
      const tap = await this.#getTap(sale);
      if (tap === undefined) throw new Error("Not refunded: this till no longer has that sale.");
      const { refundId = 1 } = sale;
      await this.#saveRecentTaps({ lastSale: { ...sale, refund: "requested" } });
      const outcome = await this.terminal.refund({ spend: tap.spend, refundId: BigInt(refundId), amount });
      if (outcome.kind === "refused") {
        // A refusal is final for its ID. No ID can refund the whole amount a second time.
        await this.#saveRecentTaps({ lastSale: { ...sale, refund: undefined, refundId: refundId + 1 } });
        throw new Error(`Not refunded: ${outcome.code.replaceAll("_", " ")}.`);
      }
      await this.#saveRecentTaps({ lastSale: { ...sale, refund: "confirmed" } });
      showStatus(`Refunded ${formatAmount(amount)}`, "success");
    });
  }

  async #runExclusively(status: string, action: () => Promise<void>): Promise<void> {
    this.#isBusy = true;
    this.#showSections();
    showStatus(status);
    try {
      await action();
    } finally {
      this.#isBusy = false;
      this.#showSections();
    }
  }

  async #showLastOutcome(): Promise<void> {
    const request = this.#recentTaps.lastRequest;
    if (request === undefined) return;
    const tap = await this.#getTap(request);
    if (request !== this.#recentTaps.lastRequest) return;
    const amount = formatAmount(BigInt(request.amount));
    if (tap?.state !== "accepted") return showStatus(`Not paid. Request the ${amount} again.`, "failure");
    // This follows from the last request, so it needs no write that could fail.
    if (this.#recentTaps.lastSale?.nonce !== request.nonce) this.#recentTaps.lastSale = request;
    showStatus(`${this.#recentTaps.lastSale?.refund === "confirmed" ? "Refunded" : "Paid"} ${amount}`, "success");
  }

  #showSections(): void {
    const isIdle = !this.#isBusy && this.#invoice === undefined;
    const sale = this.#recentTaps.lastSale;
    setVisible("#sale", isIdle);
    setVisible("#invoice", this.#invoice !== undefined);
    setVisible("#last-sale", isIdle && sale !== undefined);
    if (sale === undefined) return;
    const state = { none: "paid", requested: "refund not confirmed", confirmed: "refunded" }[sale.refund ?? "none"];
    setText(
      "#last-amount",
      `${formatAmount(BigInt(sale.amount))}, ${state} (${new Date(sale.timeMillis).toLocaleString()})`,
    );
    setVisible("#refund", this.canRefund && sale.refund !== "confirmed");
  }

  #getTap({ nonce }: TapReference): Promise<TapRecord | undefined> {
    return this.terminal.getTap({ terminalId: this.terminal.terminalId, nonce });
  }

  /** A browser writes `localStorage` late, so after a crash that would name an earlier tap. */
  async #saveRecentTaps(change: RecentTaps): Promise<void> {
    const { store, done } = this.database.transaction(RECENT_TAPS_NAME, "readwrite", { durability: "strict" });
    await Promise.all([store.put(Object.assign(this.#recentTaps, change), RECENT_TAPS_NAME), done]);
    saveEvictionBackup(this.database.name, JSON.stringify(this.#recentTaps));
  }
}

/** After an eviction the copy may name an earlier request, so it yields only a sale, which the page shows with its time. */
async function restoreLastSale(terminal: Terminal, database: IDBPDatabase): Promise<RecentTaps> {
  const { lastRequest, lastSale }: RecentTaps = JSON.parse(localStorage.getItem(database.name) ?? "{}");
  if (lastRequest === undefined) return {};
  showStatus("The browser has deleted this till’s data. Check your last payments in the back office.", "failure");
  const tap = await terminal
    .getTap({ terminalId: terminal.terminalId, nonce: lastRequest.nonce })
    .catch(() => undefined);
  return { lastSale: tap?.state === "accepted" && lastRequest.nonce !== lastSale?.nonce ? lastRequest : lastSale };
}

async function openTill(apiKey: string): Promise<void> {
  const { network, config } = await loadConfig();
  const [, merchant, terminalName] = apiKey.split("_");
  const isMerchantKey = terminalName === "merchant";
  const storeName = `till/${network.networkId}/${merchant}/${terminalName}`;
  const terminal = await Terminal.open(network, storeName, apiKey, {
    acquirer: config.acquirer,
    gatewayUrls: config.gateway_urls,
    terminalId: isMerchantKey ? 1n : undefined,
  });
  localStorage.setItem(API_KEY_ITEM, apiKey);
  const database = await openDB(`signonce-page/${storeName}`, 1, {
    upgrade: (created) => created.createObjectStore(RECENT_TAPS_NAME),
  });
  const recentTaps: RecentTaps =
    (await database.get(RECENT_TAPS_NAME, RECENT_TAPS_NAME)) ?? (await restoreLastSale(terminal, database));
  await new TillPage(terminal, isMerchantKey, database, recentTaps).start();
}

handleForm("#sign-in", (getField) => openTill(getField("apiKey")));
const knownApiKey = takeFragmentParameter("key") ?? localStorage.getItem(API_KEY_ITEM);
if (knownApiKey === null) setVisible("#setup", true);
else openTill(knownApiKey).catch(showError);
