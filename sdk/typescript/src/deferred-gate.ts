import { count, encode, type Hex, prefixed, struct, varint } from "./codec.js";
import {
  type DeferredTap,
  deferredOutcomeCodec,
  hasSplitVotes,
  MAX_CONSENT_MILLIS,
  NO_OUTCOME,
  type OfflinePayment,
  offlinePaymentCodec,
  verifyConsent,
} from "./deferred-objects.js";
import { PolicyPoller } from "./deferred-policy.js";
import { SeenCoins } from "./deferred-seen-coins.js";
import { DeferredSender, getAmount } from "./deferred-sender.js";
import type { Credential, GatewayClient, PaymentOutcome } from "./gateway.js";
import type { Payment, Spend } from "./objects.js";
import type { Change, Store } from "./store.js";
import { verifyPayment } from "./verifier.js";

const PENDING_PREFIX = "deferred/";
const LOSS_PREFIX = "deferred-loss/";
const TOTALS_KEY = "deferred-totals";
const MAX_PENDING_COUNT = 100_000;
const MAX_LOSS_COUNT = 1_000;
const DEFAULT_CONSENT_MILLIS = 12 * 3_600_000;

/** What a merchant is prepared to lose at one terminal in one outage. */
export type OfflineLimits = {
  /** The largest price of a deferred tap. */
  maxTapAmount: bigint;
  /** The largest sum of the deferred taps that await their collection. */
  maxTotalAmount: bigint;
  /** For how long the terminal asks a wallet to keep the coins. It takes a consent for at least half as long. Default: 12 hours. */
  consentDurationMillis?: number;
};
export type OfflineRefusal =
  | "no_policy"
  | "tap_limit"
  | "total_limit"
  | "wrong_invoice"
  | "invalid_payment"
  | "coins_seen"
  | "invalid_consent"
  | "owner_denied"
  | "committee_not_accepted"
  | "consent_too_short"
  | "lock_expires";
/** A deferred tap is not accepted: the merchant bears its risk until it is collected. After `refused` the shopper's net debit is zero. */
export type DeferralOutcome = { kind: "deferred" } | { kind: "refused"; code: OfflineRefusal };
export type OfflineStatus = {
  /** Whether the terminal reaches no gateway that takes payments. False without offline limits. */
  isOffline: boolean;
  /** Whether it has read the time bound and the whole deny list, without which it defers nothing. */
  hasPolicy: boolean;
  /** The taps that are neither collected nor lost. */
  pendingCount: number;
  pendingAmount: bigint;
  /** Those of them that a gateway has answered with a conflict or another obstacle of their own. */
  blockedCount: number;
  /** Since the store was created. */
  lostCount: number;
  lostAmount: bigint;
};
export type CollectionListener = {
  /** The result is written together with the end of the tap. */
  recordOutcome(tap: DeferredTap, isReversed: boolean): Change[];
  /** Runs once the changes of a tap with `isReversed` are durable. */
  queueReversal(payment: Payment): void;
};
type Totals = Pick<OfflineStatus, "lostCount" | "lostAmount">;

const pendingCodec = prefixed(1, offlinePaymentCodec);
const lossCodec = prefixed(1, struct<DeferredTap>({ payment: offlinePaymentCodec, outcome: deferredOutcomeCodec }));
const totalsCodec = prefixed(1, struct<Totals>({ lostCount: count, lostAmount: varint }));

function getNonce({ payment }: OfflinePayment): Hex {
  return payment.signedSpend.spend.paymentId.nonce;
}

function formatLossKey(index: number): string {
  return LOSS_PREFIX + String(index).padStart(16, "0");
}

export function validateLimits(limits: OfflineLimits): Required<OfflineLimits> {
  const { maxTapAmount, maxTotalAmount, consentDurationMillis = DEFAULT_CONSENT_MILLIS } = limits;
  if (typeof maxTapAmount !== "bigint" || maxTapAmount <= 0n)
    throw new RangeError(`maxTapAmount must be a positive bigint, got ${maxTapAmount}`);
  if (typeof maxTotalAmount !== "bigint" || maxTotalAmount < maxTapAmount)
    throw new RangeError(`maxTotalAmount must be a bigint of at least maxTapAmount, got ${maxTotalAmount}`);
  const isInRange = consentDurationMillis >= 10_000 && consentDurationMillis <= MAX_CONSENT_MILLIS;
  if (!Number.isInteger(consentDurationMillis) || !isInRange) {
    throw new RangeError(
      `consentDurationMillis must be an integer in [10000, ${MAX_CONSENT_MILLIS}], got ${consentDurationMillis}`,
    );
  }
  return { maxTapAmount, maxTotalAmount, consentDurationMillis };
}

/**
 * Returns whether the terminal reverses a refused payment, so that its wallet need not wait for the end of the consent. The
 * reversal of coins that were seen before would return them to their owner, and so lose the earlier tap.
 */
export function needsReversal(code: OfflineRefusal): boolean {
  return code !== "wrong_invoice" && code !== "invalid_payment" && code !== "coins_seen";
}

/** The offline part of one terminal: it decides which taps to defer, stores them and has them collected. */
export class OfflineGate {
  readonly #sender: DeferredSender;
  #pendingAmount = 0n;
  /** A terminal without limits only collects what it has deferred earlier. */
  #settings: { limits: Required<OfflineLimits>; policy: PolicyPoller } | undefined;

  private constructor(
    private readonly store: Store,
    private readonly gateways: GatewayClient,
    private readonly credential: Credential,
    private readonly pendingByNonce: Map<Hex, OfflinePayment>,
    private readonly totals: Totals,
    private readonly seenCoins: SeenCoins,
    private readonly listener: CollectionListener,
  ) {
    this.#sender = new DeferredSender(gateways, credential, (taps) => this.#finishTaps(taps));
    for (const payment of pendingByNonce.values()) {
      this.#pendingAmount += getAmount(payment);
      this.#sender.add(payment);
    }
  }

  /** Resumes the collection of the stored taps. */
  static async open(
    store: Store,
    gateways: GatewayClient,
    credential: Credential,
    listener: CollectionListener,
  ): Promise<OfflineGate> {
    const totals = (await store.read(TOTALS_KEY, totalsCodec)) ?? { lostCount: 0, lostAmount: 0n };
    const pending = await store.readAll(PENDING_PREFIX, pendingCodec);
    const seenCoins = await SeenCoins.load(store);
    // A store of release 0.5.0 lacks the coins of its pending taps.
    for (const { payment } of pending.values()) {
      const { spend } = payment.signedSpend;
      if (!seenCoins.overlaps(spend)) store.write(...seenCoins.add(spend)).catch(() => {});
    }
    await store.write();
    return new OfflineGate(store, gateways, credential, pending, totals, seenCoins, listener);
  }

  get failure(): unknown {
    return this.#sender.failure;
  }

  setLimits(limits: OfflineLimits | undefined): void {
    if (limits === undefined) this.#settings?.policy.stop();
    this.#settings = limits && {
      limits: validateLimits(limits),
      policy: this.#settings?.policy ?? new PolicyPoller(this.gateways, this.credential),
    };
  }

  /** Returns whether the terminal is offline and would defer a tap of `amount`. */
  canDefer(amount: bigint): boolean {
    return (this.#settings?.policy.isOffline ?? false) && this.checkLimits(amount) === undefined;
  }

  /** Returns the end of the consent that an invoice of `amount` asks for, or `undefined` if it is an online invoice. */
  computeConsentEnd(amount: bigint): bigint | undefined {
    const settings = this.canDefer(amount) ? this.#settings : undefined;
    return settings && settings.policy.timeBoundMillis + BigInt(settings.limits.consentDurationMillis);
  }

  /** A blocked tap counts like a lost one. Otherwise one cheater could use up the total until the fallback time of its lock. */
  checkLimits(amount: bigint): OfflineRefusal | undefined {
    if (!this.#settings?.policy.hasPolicy) return "no_policy";
    const { maxTapAmount, maxTotalAmount } = this.#settings.limits;
    if (amount > maxTapAmount) return "tap_limit";
    const hasRoom = this.#pendingAmount - this.#sender.blockedAmount + amount <= maxTotalAmount;
    return hasRoom && this.pendingByNonce.size < MAX_PENDING_COUNT ? undefined : "total_limit";
  }

  /** Notes the coins of an online tap, which no offline tap may use again. The caller writes the result before it sends the tap. */
  recordOnlineTap(payment: Payment): Change[] {
    // A forgery must not block the true owner's coins.
    const isSeen = this.#settings !== undefined && verifyPayment(this.gateways.network, payment).valid;
    return isSeen ? this.seenCoins.add(payment.signedSpend.spend) : [];
  }

  recordOnlineOutcome(outcome: PaymentOutcome): void {
    this.#settings?.policy.recordOutcome(outcome);
  }

  /** Decides a payment that matches its invoice. Resolves with `undefined` once the tap is deferred and stored with `changes`. */
  async deferTap(offline: OfflinePayment, ...changes: Change[]): Promise<OfflineRefusal | undefined> {
    const { spend } = offline.payment.signedSpend;
    if (!verifyPayment(this.gateways.network, offline.payment).valid) return "invalid_payment";
    if (this.seenCoins.overlaps(spend)) return "coins_seen";
    // Also if it is refused, because its reversal will take the coins.
    const seenChanges = this.seenCoins.add(spend);
    const refusal = this.checkLimits(getAmount(offline)) ?? this.#checkTerms(offline);
    if (refusal !== undefined) {
      // The write of the reversal waits for this one, and fails with it.
      this.store.write(...seenChanges).catch(() => {});
      return refusal;
    }
    this.pendingByNonce.set(getNonce(offline), offline);
    this.#pendingAmount += getAmount(offline);
    await this.store.write(
      { key: PENDING_PREFIX + getNonce(offline), value: encode(pendingCodec, offline) },
      ...seenChanges,
      ...changes,
    );
    this.#sender.add(offline);
    return undefined;
  }

  /** Reads the store, in which a tap stays pending until its outcome is there. */
  async findPendingSpend(nonce: Hex): Promise<Spend | undefined> {
    return (await this.store.read(PENDING_PREFIX + nonce, pendingCodec))?.payment.signedSpend.spend;
  }

  getStatus(): OfflineStatus {
    const policy = this.#settings?.policy;
    return {
      isOffline: policy?.isOffline ?? false,
      hasPolicy: policy?.hasPolicy ?? false,
      pendingCount: this.pendingByNonce.size,
      pendingAmount: this.#pendingAmount,
      blockedCount: this.#sender.blockedTaps.size,
      ...this.totals,
    };
  }

  /** Returns the latest lost taps and then the pending ones. */
  async listTaps(): Promise<DeferredTap[]> {
    const pending = [...this.pendingByNonce.values()].map((payment) => ({
      payment,
      outcome: this.#sender.blockedTaps.get(payment)?.outcome ?? NO_OUTCOME,
    }));
    await this.store.write();
    const losses = [...(await this.store.readAll(LOSS_PREFIX, lossCodec)).values()];
    const lostNonces = new Set(losses.map(({ payment }) => getNonce(payment)));
    return [...losses, ...structuredClone(pending.filter(({ payment }) => !lostNonces.has(getNonce(payment))))];
  }

  stop(): void {
    this.#sender.stop();
    this.setLimits(undefined);
  }

  #checkTerms(offline: OfflinePayment): OfflineRefusal | undefined {
    if (this.#settings === undefined) return "no_policy";
    const { limits, policy } = this.#settings;
    const { network } = this.gateways;
    const { consentEndMillis, payment } = offline;
    if (!verifyConsent(network, offline)) return "invalid_consent";
    if (policy.isDenied(payment.signedSpend.spend.owner)) return "owner_denied";
    if (!policy.acceptsCommittee(payment.signedSpend.spend.committeeId)) return "committee_not_accepted";
    if (consentEndMillis < policy.timeBoundMillis + BigInt(limits.consentDurationMillis) / 2n)
      return "consent_too_short";
    const minFallbackTimeMillis = consentEndMillis + network.acceptMarginMillis;
    return payment.locks.every(({ lock }) => lock.terms.fallbackTimeMillis > minFallbackTimeMillis)
      ? undefined
      : "lock_expires";
  }

  /** A crash before the write is durable only repeats these collections. */
  async #finishTaps(taps: DeferredTap[]): Promise<void> {
    const { totals } = this;
    const changes = taps.flatMap(({ payment, outcome }): Change[] => {
      const isReversed = hasSplitVotes(outcome);
      const tap: DeferredTap = {
        payment,
        outcome: isReversed ? { ...outcome, status: "lost", code: "conflict" } : outcome,
      };
      this.pendingByNonce.delete(getNonce(tap.payment));
      this.#pendingAmount -= getAmount(tap.payment);
      const endChanges = [
        { key: PENDING_PREFIX + getNonce(tap.payment) },
        ...this.listener.recordOutcome(tap, isReversed),
      ];
      if (tap.outcome.status !== "lost") return endChanges;
      totals.lostCount++;
      totals.lostAmount += getAmount(tap.payment);
      return [
        ...endChanges,
        { key: formatLossKey(totals.lostCount), value: encode(lossCodec, tap) },
        ...(totals.lostCount > MAX_LOSS_COUNT ? [{ key: formatLossKey(totals.lostCount - MAX_LOSS_COUNT) }] : []),
        { key: TOTALS_KEY, value: encode(totalsCodec, totals) },
      ];
    });
    await this.store.write(...changes);
    for (const { payment, outcome } of taps) if (hasSplitVotes(outcome)) this.listener.queueReversal(payment.payment);
  }
}
