import {
  CallError,
  type CoinUse,
  EncodingError,
  encode,
  formatHex,
  getHoldSeconds,
  type Invoice,
  invoiceCodec,
  type OfflinePayment,
  offlinePaymentCodec,
  type Payment,
  paymentCodec,
  type RefusalCode,
  type TapOutcome,
  type TapRecord,
  Terminal,
} from "@signonce/sdk";
import { type IDBPDatabase, openDB } from "idb";
import {
  decodeCode,
  drawQrCode,
  formatAmount,
  formatPaymentId,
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
  type TapMessage,
  takeFragmentParameter,
  tapChannel,
} from "./common.js";
import { NETWORK_FAILURE_TEXT, UserError } from "./errors.js";
import { holdRequest } from "./open-requests.js";
import { type ChargedHold, HoldList } from "./till-holds.js";
import { OFFLINE_REFUSAL_TEXTS, OfflinePanel } from "./till-offline.js";

const API_KEY_ITEM = "signonce/till/apiKey";
const RECENT_TAPS_NAME = "recent-taps";
/** A cashier can wait longer than a gate. */
const TAP_TIMEOUT_MILLIS = 10_000;
const KEY_CHECK_TIMEOUT_MILLIS = 3_000;
const KEY_CHECK_INTERVAL_MILLIS = 10_000;
const INVALID_KEY_TEXT = "That API key is not valid. Copy it again, or ask your acquirer for a new one.";
const OFFLINE_RENDER_INTERVAL_MILLIS = 500;
const CAUSE_TIMEOUT_MILLIS = 2_000;
const CONFLICT_TEXTS: Record<CoinUse, string> = {
  released:
    "The code has expired, and its money is back in the wallet. Request the payment again, and take the new code within a minute.",
  spent: "The wallet has spent this money elsewhere. It must go online, and pay a new request.",
  none: "The code is no longer valid. The wallet must go online, and pay a new request.",
};

let isSignedOut = false;

/** The first byte of an offline payment is 5. */
function isOfflineCode(code: string): boolean {
  return code.startsWith("05");
}

function describeFailure(outcome: TapOutcome, coinUse: CoinUse): string {
  switch (outcome.kind === "refused" ? outcome.code : outcome.kind) {
    case "unauthenticated":
      return "This till’s API key is not valid. Ask your acquirer for a new one.";
    case "conflict":
      return CONFLICT_TEXTS[coinUse];
    case "lock_expired":
    case "insufficient_votes":
    case "unknown_committee":
      return "The wallet must go online before it can pay.";
    case "amount_limit_exceeded":
      return "The amount is above this shop’s limit for one payment.";
    case "reversal_key_unregistered":
      return "This shop cannot take payments. Contact your acquirer.";
    case "wrong_amount":
    case "wrong_payee":
      return "The code is for another amount or shop. Request the payment again.";
    case "timed_out":
    case "unavailable":
    case "quorum_unavailable":
    case "no_time_bound":
    case "overloaded":
      return "The network is busy or unreachable. Request the payment again in a moment.";
    default:
      return "The network has refused the code. Request the payment again.";
  }
}

async function fetchConflictCause(terminal: Terminal, payment: Payment): Promise<CoinUse> {
  try {
    return await terminal.getCoinUse(payment, CAUSE_TIMEOUT_MILLIS);
  } catch (error) {
    if (!(error instanceof CallError)) throw error;
    return "none";
  }
}

function describeRefundFailure(code: RefusalCode): string {
  switch (code) {
    case "unauthenticated":
      return "This till’s API key is not valid. Ask your acquirer for a new one.";
    case "refund_limit_exceeded":
    case "refund_id_reused":
      return "All or part of that sale has been refunded already. Check it in the back office.";
    case "insufficient_funds":
      return "The shop’s account has too little money.";
    case "reversed":
      return "That sale has been reversed, so the customer gets the money back anyway.";
    default:
      return "The network has refused it. Check the sale in the back office.";
  }
}

/** A gateway authenticates a lookup before it asks the ledger. */
async function checkApiKey(terminal: Terminal): Promise<"valid" | "invalid" | "unknown"> {
  try {
    await terminal.findPayment({ terminalId: terminal.terminalId, nonce: "0".repeat(32) }, KEY_CHECK_TIMEOUT_MILLIS);
    return "valid";
  } catch (error) {
    if (!(error instanceof CallError)) throw error;
    return error.code === "UNAUTHENTICATED" ? "invalid" : "unknown";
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
  readonly #holds: HoldList;
  readonly #offline: OfflinePanel;
  /** The state of `lastSale` in the terminal's store, which changes by itself while it is `deferred`. */
  #saleState: TapRecord["state"] | undefined;
  #invoice: Invoice | undefined;
  #withdrawRequest = () => {};
  #isBusy = false;

  constructor(
    readonly terminal: Terminal,
    readonly canRefund: boolean,
    readonly database: IDBPDatabase,
    recentTaps: RecentTaps,
  ) {
    this.#recentTaps = recentTaps;
    this.#holds = new HoldList(terminal, database, RECENT_TAPS_NAME, (sale) => this.#recordChargedHold(sale));
    this.#offline = new OfflinePanel(terminal, `${database.name}/offline-limits`);
  }

  async start(): Promise<void> {
    await this.#holds.start();
    await this.#showLastOutcome();
    this.#offline.start();
    await this.#followDeferredTaps();
    handleForm("#charge", (getField) =>
      this.#requestPayment(parseAmount(getField("amount")), Number(getField("hold-seconds"))),
    );
    handleForm("#enter-payment", (getField) => {
      // A scanner appends to what the field holds.
      getElement<HTMLFormElement>("#enter-payment").reset();
      return this.#takePayment(getField("payment"));
    });
    handleForm("#keep-data", () => this.#requestPersistence());
    handleForm("#refund", () => this.#refundLastSale());
    getElement("#cancel").addEventListener("click", () => this.#closeInvoice());
    tapChannel.addEventListener("message", ({ data }: MessageEvent<TapMessage>) => {
      if (data.kind === "payment" && !isSignedOut) this.#takePayment(data.code).catch(showError);
    });
    this.#showSections();
    setVisible("#setup", false);
    setVisible("main", true);
  }

  /** Chromium grants persistent storage to a site that may show notifications, is installed, or is used often. */
  async #requestPersistence(): Promise<void> {
    if (!(await this.terminal.requestPersistentStorage())) await globalThis.Notification?.requestPermission();
    if (!(await this.terminal.requestPersistentStorage())) {
      throw new UserError(
        "The browser has not agreed. Allow notifications in this site’s settings, or install the page as an app from the browser’s menu, and try again. A private window never keeps data.",
      );
    }
    this.#showSections();
    showStatus("The till is ready.", "success");
  }

  async #requestPayment(amount: bigint, holdSeconds: number): Promise<void> {
    if (!(await this.terminal.requestPersistentStorage())) return this.#showSections();
    const { isOffline, hasPolicy } = this.terminal.getOfflineStatus();
    if (holdSeconds > 0 && isOffline && hasPolicy)
      throw new UserError("The till is offline, and takes a hold only online.");
    const beginTap = () =>
      holdSeconds > 0 ? this.terminal.beginHold(amount, holdSeconds) : this.terminal.beginTap(amount);
    const invoice = this.terminal.hasCapacity() ? beginTap() : undefined;
    const outageText = invoice?.consentEndMillis === undefined ? this.#offline.explainOutage(amount) : undefined;
    if (invoice === undefined || outageText !== undefined)
      throw new UserError(outageText ?? "The network is busy or unreachable. Try again in a moment.");
    await this.#saveRecentTaps({
      lastRequest: { nonce: invoice.paymentId.nonce, amount: String(amount), timeMillis: Date.now() },
    });
    this.#withdrawRequest = await holdRequest(invoice);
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
    this.#withdrawRequest();
    getElement<HTMLFormElement>("#enter-payment").reset();
    this.#invoice = undefined;
    this.#showSections();
  }

  async #takePayment(code: string): Promise<void> {
    if (this.#isBusy) return;
    const offline = isOfflineCode(code) ? decodeCode(offlinePaymentCodec, code, "payment code") : undefined;
    const payment = offline?.payment ?? decodeCode(paymentCodec, code, "payment code");
    const invoice = this.#invoice;
    // A late or repeated code changes no outcome, so the status keeps that of the last request.
    if (invoice === undefined) return this.#showLastOutcome();
    if (invoice.paymentId.nonce !== payment.signedSpend.spend.paymentId.nonce)
      throw new UserError("That code pays another request. Let the customer scan this one.");
    this.#closeInvoice();
    await this.#runExclusively("Checking the payment…", async () => {
      if (offline !== undefined) return this.#deferPayment(invoice, offline, code);
      if (getHoldSeconds(invoice.paymentId) > 0) await this.#holds.addHold(invoice.paymentId.nonce, invoice.amount);
      const outcome = await this.terminal.submit(invoice, payment, { timeoutMillis: TAP_TIMEOUT_MILLIS });
      sendTapMessage({ kind: "result", code, isAccepted: outcome.kind === "accepted" });
      if (outcome.kind !== "accepted") {
        if (outcome.kind === "refused" && outcome.code === "unauthenticated") await signOut(this.terminal);
        if (!this.terminal.isStoragePersistent)
          throw new UserError("Not paid. The browser no longer keeps this till’s data.");
        const isConflict = outcome.kind === "refused" && outcome.code === "conflict";
        const coinUse = isConflict ? await fetchConflictCause(this.terminal, payment) : "none";
        throw new UserError(`Not paid. ${describeFailure(outcome, coinUse)}`);
      }
      await this.#showLastOutcome();
    });
  }

  async #deferPayment(invoice: Invoice, payment: OfflinePayment, code: string): Promise<void> {
    const outcome = await this.terminal.defer(invoice, payment);
    sendTapMessage({ kind: "result", code, isAccepted: false, isDeferred: outcome.kind === "deferred" });
    if (outcome.kind === "refused") throw new UserError(`Not paid. ${OFFLINE_REFUSAL_TEXTS[outcome.code]}`);
    await this.#showLastOutcome();
  }

  /** Shows the collection or the loss of the last sale, unless the status is about something else by then. */
  async #followDeferredTaps(): Promise<void> {
    if (isSignedOut) return;
    await this.#offline.render();
    const sale = this.#recentTaps.lastSale;
    const state =
      sale && (this.#saleState ?? "deferred") === "deferred" ? (await this.#getTap(sale))?.state : undefined;
    if (state !== undefined && sale === this.#recentTaps.lastSale && state !== this.#saleState) {
      this.#saleState = state;
      if (getElement("#status").textContent?.startsWith("Deferred")) await this.#showLastOutcome();
      this.#showSections();
    }
    setTimeout(
      () => this.#followDeferredTaps().catch((error) => isSignedOut || showError(error)),
      OFFLINE_RENDER_INTERVAL_MILLIS,
    );
  }

  /** A charged hold is the last sale, unless another one has been made since its capture was sent. */
  async #recordChargedHold(sale: ChargedHold): Promise<void> {
    const { lastRequest, lastSale } = this.#recentTaps;
    if (lastSale !== undefined && (lastSale.nonce === sale.nonce || lastSale.timeMillis > sale.timeMillis)) return;
    const isLastRequest =
      !this.#isBusy && this.#invoice === undefined && (lastRequest?.timeMillis ?? 0) <= sale.timeMillis;
    this.#saleState = "accepted";
    await this.#saveRecentTaps(isLastRequest ? { lastRequest: sale, lastSale: sale } : { lastSale: sale });
    this.#showSections();
  }

  async #refundLastSale(): Promise<void> {
    const sale = this.#recentTaps.lastSale as TapReference;
    const amount = BigInt(sale.amount);
    const question = `Refund the sale of ${formatAmount(amount)} from ${new Date(sale.timeMillis).toLocaleString()}?`;
    if (!confirm(question)) return this.#showLastOutcome();
    await this.#runExclusively("Refunding…", async () => {
      const tap = await this.#getTap(sale);
      if (tap === undefined) throw new UserError("Not refunded: this till no longer has that sale.");
      const { refundId = 1 } = sale;
      await this.#saveRecentTaps({ lastSale: { ...sale, refund: "requested" } });
      const outcome = await this.terminal
        .refund({ spend: tap.spend, refundId: BigInt(refundId), amount })
        .catch((cause) => {
          if (!(cause instanceof CallError)) throw cause;
          throw new UserError(`The refund is not confirmed. ${NETWORK_FAILURE_TEXT} It is paid only once.`, { cause });
        });
      if (outcome.kind === "refused") {
        // A refusal is final for its ID. No ID can refund the whole amount a second time.
        await this.#saveRecentTaps({ lastSale: { ...sale, refund: undefined, refundId: refundId + 1 } });
        throw new UserError(`Not refunded. ${describeRefundFailure(outcome.code)}`);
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
    if (tap === undefined || tap.state === "pending" || tap.state === "reversed")
      return showStatus(`Not paid. Request the ${amount} again.`, "failure");
    if (getHoldSeconds(request) > 0) {
      await this.#holds.render();
      const sale = this.#recentTaps.lastSale;
      if (sale?.nonce === request.nonce && sale.refund === "confirmed")
        return showStatus(`Refunded ${amount}`, "success");
      return showStatus(this.#holds.findOutcomeText(request.nonce) ?? `Accepted a hold of ${amount}`, "success");
    }
    // This follows from the last request, so it needs no write that could fail.
    if (this.#recentTaps.lastSale?.nonce !== request.nonce) this.#recentTaps.lastSale = request;
    this.#saleState = tap.state;
    if (tap.state === "deferred")
      return showStatus(`Deferred ${amount}. It is not paid yet: the till collects it once it is online.`);
    if (tap.state === "lost") return showStatus(`Lost ${amount}. That offline payment cannot be collected.`, "failure");
    showStatus(`${this.#recentTaps.lastSale?.refund === "confirmed" ? "Refunded" : "Paid"} ${amount}`, "success");
  }

  #showSections(): void {
    const isIdle = !this.#isBusy && this.#invoice === undefined;
    const { lastRequest, lastSale: sale } = this.#recentTaps;
    setText("#request-id", lastRequest?.nonce === sale?.nonce ? "" : this.#describeId(lastRequest));
    setText("#last-id", this.#describeId(sale));
    setVisible("#storage", isIdle && !this.terminal.isStoragePersistent);
    setVisible("#sale", isIdle && this.terminal.isStoragePersistent);
    setVisible("#offline-settings", isIdle);
    setVisible("#invoice", this.#invoice !== undefined);
    setVisible("#last-sale", isIdle && sale !== undefined);
    if (sale === undefined) return;
    const isUnpaid = this.#saleState === "deferred" || this.#saleState === "lost";
    const paidState = { none: "paid", requested: "refund not confirmed", confirmed: "refunded" }[sale.refund ?? "none"];
    const state = isUnpaid ? this.#saleState : paidState;
    setText(
      "#last-amount",
      `${formatAmount(BigInt(sale.amount))}, ${state} (${new Date(sale.timeMillis).toLocaleString()})`,
    );
    setVisible("#refund", this.canRefund && !isUnpaid && sale.refund !== "confirmed");
  }

  #describeId(tap: TapReference | undefined): string {
    return tap ? `Payment ID\n${formatPaymentId({ terminalId: this.terminal.terminalId, nonce: tap.nonce })}` : "";
  }

  #getTap({ nonce }: TapReference): Promise<TapRecord | undefined> {
    return this.terminal.getTap({ terminalId: this.terminal.terminalId, nonce });
  }

  /** A browser writes `localStorage` late, so after a crash that would name an earlier tap. */
  async #saveRecentTaps(change: RecentTaps): Promise<void> {
    const { store, done } = this.database.transaction(RECENT_TAPS_NAME, "readwrite", { durability: "strict" });
    await Promise.all([store.put(Object.assign(this.#recentTaps, change), RECENT_TAPS_NAME), done]);
    saveLocalItem(this.database.name, JSON.stringify(this.#recentTaps));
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
  return {
    lastSale:
      tap?.state === "accepted" && lastRequest.nonce !== lastSale?.nonce && getHoldSeconds(lastRequest) === 0
        ? lastRequest
        : lastSale,
  };
}

/** The reversals of the closed terminal resume with the next key of the same merchant and terminal. */
async function signOut(terminal: Terminal): Promise<void> {
  localStorage.removeItem(API_KEY_ITEM);
  isSignedOut = true;
  setVisible("main", false);
  await terminal.close();
  setVisible("#setup", true);
}

/** Repeats the check of a key that was accepted while the network did not answer. */
async function recheckApiKey(terminal: Terminal): Promise<void> {
  let verdict = "unknown";
  while (verdict === "unknown" && !isSignedOut) {
    await new Promise((resolve) => setTimeout(resolve, KEY_CHECK_INTERVAL_MILLIS));
    verdict = await checkApiKey(terminal);
  }
  if (verdict !== "invalid") return;
  await signOut(terminal);
  throw new UserError(INVALID_KEY_TEXT);
}

async function openTill(apiKey: string): Promise<void> {
  showStatus("Opening the till…");
  const { network, config } = await loadConfig();
  const [, merchant, terminalName] = apiKey.split("_");
  const isMerchantKey = terminalName === "merchant";
  const storeName = `till/${network.networkId}/${merchant}/${terminalName}`;
  const terminal = await Terminal.open(network, storeName, apiKey, {
    acquirer: config.acquirer,
    gatewayUrls: config.gateway_urls,
    terminalId: isMerchantKey ? 1n : undefined,
  }).catch((cause) => {
    throw cause instanceof EncodingError ? new UserError(INVALID_KEY_TEXT, { cause }) : cause;
  });
  const verdict = await checkApiKey(terminal);
  if (verdict === "invalid") {
    await terminal.close();
    throw new UserError(INVALID_KEY_TEXT);
  }
  if (verdict === "unknown") recheckApiKey(terminal).catch(showError);
  showStatus(verdict === "unknown" ? "The network did not confirm the API key. The till keeps checking it." : "");
  saveLocalItem(API_KEY_ITEM, apiKey);
  const database = await openDB(`signonce-page/${storeName}`, 1, {
    upgrade: (created) => created.createObjectStore(RECENT_TAPS_NAME),
  });
  const recentTaps: RecentTaps =
    (await database.get(RECENT_TAPS_NAME, RECENT_TAPS_NAME)) ?? (await restoreLastSale(terminal, database));
  await new TillPage(terminal, isMerchantKey, database, recentTaps).start();
}

handleForm("#sign-in", (getField) => {
  if (!isSignedOut) return openTill(getField("apiKey"));
  // The forms are bound to the closed terminal.
  location.hash = new URLSearchParams({ key: getField("apiKey") }).toString();
  return location.reload();
});
const knownApiKey = takeFragmentParameter("key") ?? localStorage.getItem(API_KEY_ITEM);
if (knownApiKey === null) setVisible("#setup", true);
else {
  openTill(knownApiKey).catch((error) => {
    showError(error);
    setVisible("#setup", error instanceof UserError);
  });
}
