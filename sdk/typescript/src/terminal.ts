import { platform } from "#platform";
import { AcceptanceRecorder } from "./acceptance-recorder.js";
import { type Challenge, type ChallengeResponse, verifyChallenge } from "./challenge.js";
import { bool, decode, encode, enumeration, fixedHex, type Hex, prefixed, string, struct } from "./codec.js";
import { generateHex } from "./crypto.js";
import {
  type DeferralOutcome,
  needsReversal,
  OfflineGate,
  type OfflineLimits,
  type OfflineStatus,
  validateLimits,
} from "./deferred-gate.js";
import { type DeferredTap, type OfflinePayment, offlinePaymentCodec } from "./deferred-objects.js";
import {
  type CoinUse,
  type Credential,
  GatewayClient,
  type GatewayOptions,
  type PaymentOutcome,
  parseCredential,
  type Refund,
  type SettlementOutcome,
} from "./gateway.js";
import { indexHoldOutcome, pruneHoldOutcomes } from "./hold-outcomes.js";
import { type Capture, getHoldSeconds, isHold, isIncrement, requireHoldSeconds } from "./holds.js";
import { createTransport, type TransportOptions } from "./https-transport.js";
import type { Network } from "./network.js";
import {
  type Invoice,
  invoiceCodec,
  type Payment,
  type PaymentId,
  type Spend,
  spendCodec,
  sumAmounts,
} from "./objects.js";
import { paymentCodec } from "./payment-codec.js";
import { createPersistenceError, requestPersistentStorage } from "./persistent-storage.js";
import type { EvictionBackup } from "./platform.js";
import type { RefusalCode } from "./refusals.js";
import { computeBackoffMillis, Deadline, retryUntil, sleepInBackground } from "./retry.js";
import { ReversalQueue } from "./reversals.js";
import { type Change, Store } from "./store.js";
import { CorruptStoreError, throwUnknownTap } from "./store-errors.js";
import {
  formatNoncePrefix,
  MAX_SEED_AGE_MILLIS,
  type NonceFilter,
  parseNonceTime,
  type Seeds,
  SuccessorNonces,
} from "./successor-nonces.js";
import { UptimeClock } from "./terminal-clock.js";
import { CallError, type Endpoint } from "./transport.js";

const INTENT_PREFIX = "intent/";
const OUTCOME_PREFIX = "outcome/";
/** An intent has seeds until its tap is decided. */
const SEEDS_PREFIX = "seeds/";
/** Marks an accepted tap until a successor or a note shows its acceptance on the ledger. */
const UNRECORDED_PREFIX = "unrecorded/";
/** In a store that replaces an evicted one, the nonce below which a tap may be missing. */
const EVICTION_KEY = "eviction";
const MAX_INTENT_COUNT = 100_000;
const OUTCOME_RETENTION_MILLIS = 30 * 24 * 3_600_000 + MAX_SEED_AGE_MILLIS;
const PRUNE_INTERVAL_MILLIS = 3_600_000;
const MAX_PRUNED_PER_TAP = 256;
const DEFAULT_CALL_TIMEOUT_MILLIS = 30_000;

/** After `refused` or `timed_out` the shopper's net debit is zero, and a retry is a new tap. */
export type TapOutcome = Exclude<PaymentOutcome, { kind: "pending" }>;
/** A `deferred` tap becomes `accepted` when it is collected, or else `lost`. */
export type TapRecord = { state: "pending" | "accepted" | "reversed" | "deferred" | "lost"; spend: Spend };

export type TerminalOptions = GatewayOptions &
  TransportOptions & {
    /** Required with a merchant's own API key, which names no terminal. */
    terminalId?: bigint;
    /**
     * Off by default. Deferred taps admit shoppers during an outage, at the merchant's risk of these limits, so set them only
     * where a closed gate costs more. See journal/decisions/deferred-taps.md.
     */
    offlineLimits?: OfflineLimits;
  };

export type SubmitOptions = {
  /** Default: 300. */
  timeoutMillis?: number;
  /** Votes required beyond the threshold. Default: 0. */
  extraVotes?: number;
  /** Whether `accepted` carries the certificate. Default: false. */
  includeCertificate?: boolean;
};

const tapRecordCodec = struct<TapRecord>({
  state: enumeration(0, ["pending", "accepted", "reversed", "deferred", "lost"]),
  spend: spendCodec,
});

const markCodec = prefixed(1, bool);
const evictionCodec = prefixed(1, string);
const seedsCodec = struct<Seeds>({ groupSeed: fixedHex(16), tapSeed: fixedHex(16) });

function replaceIntent({ signedSpend: { spend } }: Payment, state: TapRecord["state"]): Change[] {
  const { nonce } = spend.paymentId;
  return [
    { key: INTENT_PREFIX + nonce },
    { key: SEEDS_PREFIX + nonce },
    { key: OUTCOME_PREFIX + nonce, value: encode(tapRecordCodec, { state, spend }) },
  ];
}

function recordCollection({ payment, outcome }: DeferredTap, isReversed: boolean): Change[] {
  const { spend } = payment.payment.signedSpend;
  const { nonce } = spend.paymentId;
  const state = outcome.status === "collected" ? "accepted" : "lost";
  return [
    { key: OUTCOME_PREFIX + nonce, value: encode(tapRecordCodec, { state, spend }) },
    ...(isReversed ? [{ key: INTENT_PREFIX + nonce, value: encode(paymentCodec, payment.payment) }] : []),
  ];
}

/** Copies the backup's outcomes into a store that has none, and so replaces an evicted one. Returns the time for its clock. */
async function restoreOutcomes(store: Store, values: Uint8Array[]): Promise<number> {
  const oldestNonce = await store.findFirstKey(OUTCOME_PREFIX);
  if (oldestNonce === undefined && values.length > 0) {
    const nonces = values.map((value) => decode(tapRecordCodec, value).spend.paymentId.nonce);
    await store.write(...values.map((value, index) => ({ key: OUTCOME_PREFIX + nonces[index], value })), {
      key: EVICTION_KEY,
      value: encode(evictionCodec, formatNoncePrefix(Math.max(...nonces.map(parseNonceTime)) + 1)),
    });
  }
  return parseNonceTime((await store.read(EVICTION_KEY, evictionCodec)) ?? oldestNonce ?? "0");
}

function findMismatch(invoice: Invoice, { payee, inputs, paymentId }: Spend): RefusalCode | undefined {
  if (paymentId.terminalId !== invoice.paymentId.terminalId || paymentId.nonce !== invoice.paymentId.nonce) {
    return "wrong_payment_id";
  }
  if (payee.kind !== "account" || payee.account !== invoice.payee) return "wrong_payee";
  return sumAmounts(inputs) === invoice.amount ? undefined : "wrong_amount";
}

/**
 * Decides taps. An intent is durable before its payment is sent, and an acceptance before it is reported. Every intent
 * without a stored acceptance is reversed, also after a restart.
 */
export class Terminal {
  readonly #store: Store;
  /** Holds only failed taps, so an outdated entry cannot reverse an accepted one. */
  readonly #backup: EvictionBackup | undefined;
  /** An outcome is final, so no entry can be outdated. */
  readonly #outcomeBackup: Pick<EvictionBackup, "set"> | undefined;
  readonly #clock: UptimeClock;
  readonly #gateways: GatewayClient;
  readonly #credential: Credential;
  readonly #reversals: ReversalQueue;
  readonly #offline: OfflineGate;
  readonly #successors: SuccessorNonces;
  readonly #acceptances: AcceptanceRecorder;
  /** The intents that an earlier process left undecided, until the ledger has been searched for their successors. */
  readonly #undecidedIntents = new Map<Payment, Seeds>();
  readonly #openInvoices = new WeakSet<Invoice>();
  readonly #incrementedHolds = new WeakMap<Invoice, Spend>();
  readonly #activeTaps = new Set<Promise<unknown>>();
  #lastPruneMillis = Number.NEGATIVE_INFINITY;
  #isClosed = false;
  #isStoragePersistent = false;

  private constructor(
    readonly terminalId: bigint,
    credential: Credential,
    store: Store,
    backup: EvictionBackup | undefined,
    outcomeBackup: Pick<EvictionBackup, "set"> | undefined,
    clock: UptimeClock,
    gateways: GatewayClient,
    offline: OfflineGate,
  ) {
    this.#offline = offline;
    this.#credential = credential;
    this.#store = store;
    this.#backup = backup;
    this.#outcomeBackup = outcomeBackup;
    this.#clock = clock;
    this.#gateways = gateways;
    this.#successors = new SuccessorNonces(gateways.network.networkId, clock);
    this.#acceptances = new AcceptanceRecorder(gateways, credential, terminalId, (nonce) => {
      // A failed write also fails the next tap.
      store.write({ key: UNRECORDED_PREFIX + nonce }).catch(() => {});
    });
    this.#reversals = new ReversalQueue(gateways, credential, async (payments) => {
      const records = await Promise.all(
        payments.map(async (payment) => ({ payment, state: await this.#selectState(payment, "reversed") })),
      );
      await store.write(...records.flatMap(({ payment, state }) => replaceIntent(payment, state)));
      for (const { payment, state } of records) {
        const { spend } = payment.signedSpend;
        this.#backUpOutcome({ state, spend });
        backup?.delete(spend.paymentId.nonce);
      }
    });
  }

  /** Opens or creates the store at `location`, resumes its reversals, and requests persistent storage. */
  static async open(
    network: Network,
    location: string,
    apiKey: string,
    options: TerminalOptions = {},
  ): Promise<Terminal> {
    const credential = parseCredential(apiKey);
    const terminalId = options.terminalId ?? credential.terminalId;
    if (terminalId === undefined || terminalId !== (credential.terminalId ?? terminalId)) {
      throw new RangeError(
        `terminalId=${options.terminalId} does not fit an apiKey of terminal=${credential.terminalId ?? "merchant"}`,
      );
    }
    if (options.offlineLimits !== undefined) validateLimits(options.offlineLimits);
    const acquirer = options.acquirer ?? network.getOnlyAcquirer();
    const gateways = new GatewayClient(network, createTransport(network, options), { ...options, acquirer });
    const identity = `format 1, terminal ${terminalId} of merchant ${credential.merchant} on network ${network.networkId}`;
    const store = await Store.open(location, identity, true);
    const outcomeBackup = platform.openOutcomeBackup?.(`${location}/${identity}`);
    const clock = await UptimeClock.load(store, await restoreOutcomes(store, outcomeBackup?.readAll() ?? []));
    const backup = platform.openEvictionBackup?.(`${location}/${identity}`);
    const offline = await OfflineGate.open(store, gateways, credential, {
      recordOutcome: recordCollection,
      queueReversal: (payment) => terminal.#queueReversal(payment),
    });
    const terminal: Terminal = new Terminal(
      terminalId,
      credential,
      store,
      backup,
      outcomeBackup,
      clock,
      gateways,
      offline,
    );
    await store.write(
      ...(backup?.readAll() ?? []).map((value) => ({
        key: INTENT_PREFIX + decode(paymentCodec, value).signedSpend.spend.paymentId.nonce,
        value,
      })),
    );
    const seedsByNonce = await store.readAll(SEEDS_PREFIX, seedsCodec);
    for (const [nonce, payment] of await store.readAll(INTENT_PREFIX, paymentCodec)) {
      const seeds = seedsByNonce.get(nonce);
      if (seeds === undefined) terminal.#queueReversal(payment);
      else terminal.#undecidedIntents.set(payment, seeds);
    }
    for (const nonce of (await store.readAll(UNRECORDED_PREFIX, markCodec)).keys())
      terminal.#acceptances.addAcceptance(nonce);
    terminal.#resolveUndecidedIntents().catch((error) => {
      terminal.#reversals.failure = error;
    });
    await terminal.requestPersistentStorage();
    offline.setLimits(options.offlineLimits);
    return terminal;
  }

  /** While this is false the terminal takes no taps, because an evicted intent would leave a failed tap charged. */
  get isStoragePersistent(): boolean {
    return this.#isStoragePersistent;
  }

  /** Asks the browser again, and returns the new value of `isStoragePersistent`. */
  async requestPersistentStorage(): Promise<boolean> {
    this.#isStoragePersistent = await requestPersistentStorage();
    return this.#isStoragePersistent;
  }

  get pendingReversalCount(): number {
    return this.#reversals.size + this.#undecidedIntents.size;
  }

  /** Finds the nearest gateways and connects to them before the first tap. Returns how many take payments. */
  connect(): Promise<number> {
    return this.#gateways.router.probeAll();
  }

  /**
   * Returns false if the next shopper should be asked to tap again, because the gateways are overloaded or silent.
   * Ask once before each `beginTap`: a tap that is refused there needs no signature, request or reversal.
   * It is also false without `isStoragePersistent`. An offline terminal has capacity while it can defer taps.
   */
  hasCapacity(): boolean {
    return (
      this.#isStoragePersistent && this.#hasMemory() && (this.#offline.canDefer(1n) || this.#gateways.tryAdmitTap())
    );
  }

  /**
   * Returns an invoice that is taken once, and only by this `Terminal` object. Requires `isStoragePersistent`. If no gateway answers
   * and the offline limits allow `amount`, it has `consentEndMillis`, and its payment goes to `defer` instead of `submit`.
   */
  beginTap(amount: bigint): Invoice {
    return this.#issueInvoice(amount, 0);
  }

  /** Like `beginTap`, for a hold, which is never deferred. Keep the accepted payment's spend for `capture`. What is not captured in time returns. */
  beginHold(amount: bigint, durationSeconds: number): Invoice {
    requireHoldSeconds(durationSeconds);
    return this.#issueInvoice(amount, durationSeconds);
  }

  /** Like `beginHold`, for a tap that only the wallet of `hold` can pay. List the accepted spend in the capture's `increments`. */
  beginIncrement(hold: Spend, amount: bigint): Invoice {
    if (!isHold(hold)) throw new RangeError(`nonce=${hold.paymentId.nonce} names a purchase, not a hold`);
    const invoice = this.#issueInvoice(amount, getHoldSeconds(hold.paymentId));
    this.#incrementedHolds.set(invoice, hold);
    return invoice;
  }

  /** Captures a hold of any of the merchant's terminals. Keep and repeat `capture` while the refusal `isRetryable`. */
  async capture(capture: Capture, timeoutMillis = DEFAULT_CALL_TIMEOUT_MILLIS): Promise<SettlementOutcome> {
    return (await this.captureAll([capture], timeoutMillis))[0] as SettlementOutcome;
  }

  /** Like `capture`, with one outcome for each of `captures`. */
  captureAll(captures: readonly Capture[], timeoutMillis = DEFAULT_CALL_TIMEOUT_MILLIS): Promise<SettlementOutcome[]> {
    return this.#gateways.captureHolds(this.#credential, captures, new Deadline(timeoutMillis));
  }

  /** Returns all of a hold and its increments to the shopper. */
  cancelHold(hold: Spend, increments: readonly Spend[] = [], timeoutMillis?: number): Promise<SettlementOutcome> {
    return this.capture({ hold, increments, captureId: "", amount: 0n }, timeoutMillis);
  }

  /** Returns a new challenge, with which a wallet proves its key and pays nothing. It needs no network. */
  createChallenge(): Challenge {
    return { merchant: this.#credential.merchant, nonce: generateHex(32) };
  }

  /** Returns whether the holder of `response.owner` has signed `challenge`. It needs no network. */
  verifyChallenge(challenge: Challenge, response: ChallengeResponse): boolean {
    return verifyChallenge(this.#gateways.network.networkId, challenge, response);
  }

  #issueInvoice(amount: bigint, holdSeconds: number): Invoice {
    if (!this.#isStoragePersistent) throw createPersistenceError("this terminal takes no taps");
    const paymentId = Object.freeze({
      terminalId: this.terminalId,
      nonce: this.#successors.createNonce(this.#createHomeFilter(), holdSeconds),
    });
    const consentEndMillis = holdSeconds > 0 ? undefined : this.#offline.computeConsentEnd(amount);
    const consent = consentEndMillis === undefined ? {} : { consentEndMillis };
    const invoice = Object.freeze({ payee: this.#credential.merchant, amount, paymentId, ...consent });
    encode(invoiceCodec, invoice);
    this.#openInvoices.add(invoice);
    return invoice;
  }

  /**
   * Decides the tap. The outcome is final. Throws for a malformed payment, or if the store fails. The tap has then failed, unless
   * the error is an `UnknownOutcomeError`.
   */
  async submit(invoice: Invoice, payment: Payment, options: SubmitOptions = {}): Promise<TapOutcome> {
    if (this.#isClosed) throw new Error("the terminal is closed");
    const deadline = new Deadline(options.timeoutMillis ?? 300);
    // The copy keeps the caller from changing a payment that is queued for reversal.
    const intent = decode(paymentCodec, encode(paymentCodec, payment));
    const code = this.#openInvoices.delete(invoice)
      ? findMismatch(invoice, intent.signedSpend.spend)
      : "wrong_payment_id";
    if (code !== undefined) return { kind: "refused", code };
    const hold = this.#incrementedHolds.get(invoice);
    if (hold !== undefined && !isIncrement(hold, intent.signedSpend.spend))
      return { kind: "refused", code: "wrong_wallet" };
    if (!this.#hasMemory()) return { kind: "refused", code: "overloaded" };
    const tap = this.#decideTap(invoice, intent, deadline, options);
    this.#activeTaps.add(tap);
    return tap.finally(() => this.#activeTaps.delete(tap));
  }

  /**
   * Decides a tap whose invoice has `consentEndMillis`, without the network. The store then holds a deferred tap or a reversal, never
   * both. The terminal collects a deferred tap in the background, also after a restart. Throws like `submit`.
   */
  async defer(invoice: Invoice, payment: OfflinePayment): Promise<DeferralOutcome> {
    if (this.#isClosed) throw new Error("the terminal is closed");
    const copy = decode(offlinePaymentCodec, encode(offlinePaymentCodec, payment));
    const isOpen = this.#openInvoices.delete(invoice) && invoice.consentEndMillis !== undefined;
    if (!isOpen || findMismatch(invoice, copy.payment.signedSpend.spend) !== undefined)
      return { kind: "refused", code: "wrong_invoice" };
    const tap = this.#decideOfflineTap(copy);
    this.#activeTaps.add(tap);
    return tap.finally(() => this.#activeTaps.delete(tap));
  }

  /** Replaces the option `offlineLimits`. Without limits, the terminal still collects what it has deferred. */
  setOfflineLimits(limits: OfflineLimits | undefined): void {
    if (this.#isClosed) throw new Error("the terminal is closed");
    this.#offline.setLimits(limits);
  }

  getOfflineStatus(): OfflineStatus {
    return this.#offline.getStatus();
  }

  /** Returns the last 1,000 lost taps, the oldest first, and then the uncollected ones. */
  listDeferredTaps(): Promise<DeferredTap[]> {
    return this.#offline.listTaps();
  }

  /** Resolves when every deferred tap is collected, lost or blocked. */
  async awaitCollections(timeoutMillis = DEFAULT_CALL_TIMEOUT_MILLIS): Promise<void> {
    await retryUntil("the collection of the deferred taps", new Deadline(timeoutMillis), async () => {
      if (this.#offline.failure !== undefined) throw this.#offline.failure;
      const { pendingCount, blockedCount } = this.getOfflineStatus();
      return pendingCount === blockedCount ? true : undefined;
    });
    await this.#store.write();
  }

  /** Returns what the store holds about a tap of the last 30 days, or `undefined` if its payment was never sent. */
  async getTap({ terminalId, nonce }: PaymentId): Promise<TapRecord | undefined> {
    if (terminalId !== this.terminalId) return undefined;
    const intent = await this.#store.read(INTENT_PREFIX + nonce, paymentCodec);
    if (intent !== undefined)
      return { state: await this.#selectState(intent, "pending"), spend: intent.signedSpend.spend };
    const deferredSpend = await this.#offline.findPendingSpend(nonce);
    if (deferredSpend !== undefined) return { state: "deferred", spend: deferredSpend };
    const record = await this.#store.read(OUTCOME_PREFIX + nonce, tapRecordCodec);
    const timePrefix = formatNoncePrefix(parseNonceTime(nonce));
    if (record === undefined && timePrefix < ((await this.#store.read(EVICTION_KEY, evictionCodec)) ?? "")) {
      throw new CorruptStoreError(
        `the browser has evicted any outcome of nonce=${nonce}; ask the ledger with findPayment`,
      );
    }
    return record;
  }

  /** Returns the spend of a tap, or `undefined` while the ledger lacks it. Another terminal's needs the merchant's own key. */
  findPayment(paymentId: PaymentId, timeoutMillis = DEFAULT_CALL_TIMEOUT_MILLIS): Promise<Spend | undefined> {
    return this.#gateways.findPayment(this.#credential, paymentId, new Deadline(timeoutMillis));
  }

  getPaymentStatus(spend: Spend, timeoutMillis = DEFAULT_CALL_TIMEOUT_MILLIS): Promise<SettlementOutcome> {
    return this.#gateways.getPaymentStatus(this.#credential, spend, new Deadline(timeoutMillis));
  }

  /** Gives the cause of a `conflict`: another spend has taken the coins, or the wallet has taken back those of an unused payment. */
  getCoinUse(payment: Payment, timeoutMillis = DEFAULT_CALL_TIMEOUT_MILLIS): Promise<CoinUse> {
    return this.#gateways.getCoinUse(this.#credential, payment, new Deadline(timeoutMillis));
  }

  /** Needs the merchant's own API key. Refunds with equal `spend` and `refundId` take effect once. */
  refund(refund: Refund, timeoutMillis = DEFAULT_CALL_TIMEOUT_MILLIS): Promise<SettlementOutcome> {
    return this.#gateways.refundPayment(this.#credential, refund, new Deadline(timeoutMillis));
  }

  /** Resolves when no reversal is pending. */
  async awaitReversals(timeoutMillis = DEFAULT_CALL_TIMEOUT_MILLIS): Promise<void> {
    await retryUntil("the pending reversals", new Deadline(timeoutMillis), async () => {
      if (this.#reversals.failure !== undefined) throw this.#reversals.failure;
      return this.pendingReversalCount === 0 ? true : undefined;
    });
  }

  /** Waits for the taps in flight, and up to 2 s for the ledger to note their acceptance. Pending reversals resume at the next `open`. */
  async close(): Promise<void> {
    this.#isClosed = true;
    await Promise.allSettled(this.#activeTaps);
    this.#reversals.stop();
    this.#offline.stop();
    await this.#acceptances.close();
    this.#gateways.router.stop();
    this.#gateways.transport.close();
    await this.#store.close();
  }

  #createHomeFilter(): NonceFilter {
    const filter = this.#gateways.router.createHomeFilter(this.#credential.merchant);
    return (nonce) => filter({ terminalId: this.terminalId, nonce });
  }

  /** A deferred tap stays `lost` through its reversal. */
  async #selectState({ signedSpend }: Payment, state: TapRecord["state"]): Promise<TapRecord["state"]> {
    const record = await this.#store.read(OUTCOME_PREFIX + signedSpend.spend.paymentId.nonce, tapRecordCodec);
    return record?.state === "lost" ? "lost" : state;
  }

  #hasMemory(): boolean {
    return this.#reversals.size + this.#activeTaps.size < MAX_INTENT_COUNT;
  }

  #queueReversal(payment: Payment): void {
    this.#reversals.add(payment);
    this.#backup?.set(payment.signedSpend.spend.paymentId.nonce, encode(paymentCodec, payment));
  }

  async #decideOfflineTap(offline: OfflinePayment): Promise<DeferralOutcome> {
    if (platform.persistence) this.#isStoragePersistent = await platform.persistence.isGranted();
    if (!this.#isStoragePersistent) throw createPersistenceError("this terminal takes no taps");
    const code = await this.#offline.deferTap(offline, this.#clock.createChange()).catch(throwUnknownTap);
    if (code === undefined) return { kind: "deferred" };
    if (needsReversal(code) && this.#hasMemory()) {
      const { payment } = offline;
      const key = INTENT_PREFIX + payment.signedSpend.spend.paymentId.nonce;
      await this.#store.write({ key, value: encode(paymentCodec, payment) }, this.#clock.createChange());
      this.#queueReversal(payment);
    }
    return { kind: "refused", code };
  }

  async #decideTap(
    invoice: Invoice,
    payment: Payment,
    deadline: Deadline,
    options: SubmitOptions,
  ): Promise<TapOutcome> {
    // The user can revoke the grant at any time.
    if (platform.persistence) this.#isStoragePersistent = await platform.persistence.isGranted();
    if (!this.#isStoragePersistent) return { kind: "refused", code: "unavailable" };
    const { extraVotes = 0, includeCertificate = false } = options;
    const { nonce } = invoice.paymentId;
    const seeds = this.#successors.recordSubmission(this.#createHomeFilter(), getHoldSeconds({ nonce }));
    const changes = [
      { key: INTENT_PREFIX + nonce, value: encode(paymentCodec, payment) },
      { key: SEEDS_PREFIX + nonce, value: encode(seedsCodec, seeds) },
      this.#clock.createChange(),
      ...indexHoldOutcome(nonce, this.#clock.timeMillis),
      ...this.#offline.recordOnlineTap(payment),
    ];
    await Promise.all([this.#store.write(...changes), this.#pruneOutcomes()]);
    const request = {
      credential: this.#credential,
      payment,
      expectedAmount: invoice.amount,
      extraVotes,
      includeCertificate,
    };
    let outcome: PaymentOutcome | undefined;
    try {
      outcome = await this.#gateways.submitPayment(request, deadline);
      this.#offline.recordOnlineOutcome(outcome);
    } finally {
      if (outcome?.kind !== "accepted") {
        this.#successors.recordFailure(seeds);
        this.#queueReversal(payment);
        await this.#store.write({ key: SEEDS_PREFIX + nonce });
      }
    }
    if (outcome.kind === "accepted") await this.#acceptTap(payment, seeds);
    if (outcome.kind !== "pending") return outcome;
    // The reversal turns the reason of a pending outcome into a true refusal.
    return outcome.reason === undefined ? { kind: "timed_out" } : { kind: "refused", code: outcome.reason };
  }

  async #acceptTap(payment: Payment, seeds: Seeds): Promise<void> {
    const { nonce } = payment.signedSpend.spend.paymentId;
    const provenNonces = this.#successors.listProvenNonces(nonce);
    for (const provenNonce of provenNonces) this.#acceptances.removeAcceptance(provenNonce);
    await this.#store
      .write(
        ...replaceIntent(payment, "accepted"),
        ...provenNonces.map((provenNonce) => ({ key: UNRECORDED_PREFIX + provenNonce })),
        { key: UNRECORDED_PREFIX + nonce, value: encode(markCodec, true) },
      )
      .catch(throwUnknownTap);
    this.#successors.recordAcceptance(nonce, seeds);
    this.#acceptances.addAcceptance(nonce);
    this.#backUpOutcome({ state: "accepted", spend: payment.signedSpend.spend });
  }

  #backUpOutcome(record: TapRecord): void {
    // A full backup drops its lowest keys, and the nonce of a hold has no time.
    const { nonce } = record.spend.paymentId;
    const key = isHold(record.spend) ? formatNoncePrefix(this.#clock.timeMillis) + nonce : nonce;
    this.#outcomeBackup?.set(key, encode(tapRecordCodec, record));
  }

  async #resolveUndecidedIntents(): Promise<void> {
    await Promise.all(
      [...this.#undecidedIntents].map(async ([payment, seeds]) => {
        let wasAccepted = false;
        const askedGateways: Endpoint[] = [];
        for (const nonce of this.#successors.listSuccessors(seeds, getHoldSeconds(payment.signedSpend.spend.paymentId)))
          wasAccepted ||= await this.#isOnLedger(nonce, askedGateways);
        wasAccepted ||= await this.#acceptances.findAcceptance(payment.signedSpend.spend.paymentId.nonce);
        if (wasAccepted) await this.#store.write(...replaceIntent(payment, "accepted"));
        else this.#queueReversal(payment);
        this.#undecidedIntents.delete(payment);
      }),
    );
  }

  /** Repeats until the ledger has answered: any other error, such as a rejected API key, shows nothing. */
  async #isOnLedger(nonce: Hex, askedGateways: Endpoint[]): Promise<boolean> {
    for (let attemptIndex = 0; !this.#isClosed; attemptIndex++) {
      try {
        await this.#gateways.attemptLookup(this.#credential, { terminalId: this.terminalId, nonce }, askedGateways);
        return true;
      } catch (error) {
        if (!(error instanceof CallError)) throw error;
        // The gateway has found several spends with this ID. A closed transport uses the same code.
        if (error.code === "FAILED_PRECONDITION" && !this.#isClosed) return true;
        if (error.code === "NOT_FOUND") {
          // The next lookup starts at the gateway that has answered.
          askedGateways.pop();
          return false;
        }
      }
      await sleepInBackground(computeBackoffMillis(attemptIndex, 100, 2_000));
    }
    throw new Error("the terminal is closed");
  }

  async #pruneOutcomes(): Promise<void> {
    if (performance.now() - this.#lastPruneMillis < PRUNE_INTERVAL_MILLIS) return;
    this.#lastPruneMillis = performance.now();
    const deletedCount = await this.#store.deleteRange(
      OUTCOME_PREFIX,
      OUTCOME_PREFIX + formatNoncePrefix(this.#clock.timeMillis - OUTCOME_RETENTION_MILLIS),
      MAX_PRUNED_PER_TAP,
    );
    const endMillis = this.#clock.timeMillis - OUTCOME_RETENTION_MILLIS;
    const holdCount = await pruneHoldOutcomes(this.#store, OUTCOME_PREFIX, endMillis, MAX_PRUNED_PER_TAP);
    if (Math.max(deletedCount, holdCount) === MAX_PRUNED_PER_TAP) this.#lastPruneMillis = Number.NEGATIVE_INFINITY;
  }
}
