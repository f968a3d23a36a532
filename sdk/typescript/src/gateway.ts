import {
  bool,
  type Codec,
  count,
  encode,
  enumeration,
  type Hex,
  list,
  optional,
  requireValid,
  struct,
  u64,
  union,
  varint,
} from "./codec.js";
import { hashCodec, keyCodec, signatureCodec } from "./crypto.js";
import { GatewayRouter, KEPT_GATEWAYS } from "./gateway-router.js";
import { computeDrawnPercent, type GatewayWeight, gatewayWeightsCodec, SILENT_PERCENT } from "./gateway-weights.js";
import { HedgePolicy } from "./hedge-policy.js";
import { type Capture, captureCodec, isHold } from "./holds.js";
import { splitIntoChunks } from "./ledger.js";
import type { Network } from "./network.js";
import {
  amountCodec,
  type Payment,
  type PaymentId,
  type ProvenLock,
  paymentIdCodec,
  provenLockCodec,
  type Spend,
  signedSpendCodec,
  spendCodec,
} from "./objects.js";
import { paymentCodec } from "./payment-codec.js";
import { isRetryable, type RefusalCode, refusalCodeCodec } from "./refusals.js";
import { type Deadline, retryUntil } from "./retry.js";
import { ADMIT_ALL, ADVICE_VALIDITY_MILLIS, TapThrottle } from "./tap-throttle.js";
import { CallError, type Endpoint, getOnlyElement, type Method, type Transport } from "./transport.js";
import { type Certificate, certificateCodec } from "./votes.js";

const MAX_REQUEST_TIMEOUT_MILLIS = 60_000;
const ATTEMPT_TIMEOUT_MILLIS = 5_000;
const RELEASE_TIMEOUT_MILLIS = 6_000;
export const MAX_RELEASE_ORDERS = 32;
const PROBE_TIMEOUT_MILLIS = 10_000;
const WEIGHT_QUERY_INTERVAL_MILLIS = 10_000;
/** The gateway's timeout is shorter by this much, so that its answer to a late payment does not count as silence. */
const REPLY_MARGIN_MILLIS = 10;
const SETTLEMENT_STATES = [
  "unknown",
  "received",
  "confirmed",
  "claimed",
  "voided",
  "refund_due",
  "refunded",
  "refund_owed",
  "held",
  "captured",
  "canceled",
  "expired",
] as const;

export type Credential = { merchant: Hex; terminalId: bigint | undefined; token: Hex };
export type Refused = { kind: "refused"; code: RefusalCode };
/** `reason` is the refusal that ended the attempt, although nothing proves that the spend is never paid. */
export type Pending = { kind: "pending"; reason?: RefusalCode };
export type PaymentOutcome =
  { kind: "accepted"; certificate: Certificate | undefined } | Refused | { kind: "timed_out" } | Pending;
export type SettlementAmounts = {
  /** What the ledger has credited to the payee for the spend, before refunds. */
  paidAmount: bigint;
  /** The part of `paidAmount` that the shopper has back or is certain to get back. */
  refundedAmount: bigint;
  /** What the payee must pay back as well, and is not known to have funded. */
  owedAmount: bigint;
};
type SettlementState = (typeof SETTLEMENT_STATES)[number];
type Settled<Fields, Kind = SettlementState> = Kind extends string ? { kind: Kind } & Fields : never;
export type SettlementOutcome = Refused | Settled<SettlementAmounts>;
export type PaymentRequest = {
  credential: Credential | undefined;
  payment: Payment;
  expectedAmount: bigint;
  extraVotes: number;
  includeCertificate: boolean;
};
export type ReleaseOrder = { provenLock: ProvenLock; offset: bigint; amount: bigint; signature: Hex };
export type Refund = { spend: Spend; refundId: bigint; amount: bigint };

export const credentialCodec = struct<Credential>({
  merchant: keyCodec,
  terminalId: optional(varint),
  token: hashCodec,
});
const refusedCodec = struct({ code: refusalCodeCodec });

export const paymentOutcomeCodec = union<
  Exclude<PaymentOutcome, Pending> | { kind: "pending" } | { kind: "in_progress" }
>({
  accepted: [0, struct({ certificate: optional(certificateCodec) })],
  refused: [1, refusedCodec],
  timed_out: [2, struct({})],
  pending: [3, struct({})],
  in_progress: [4, struct({})],
});

const settlementAmountsCodec = struct<SettlementAmounts>({
  paidAmount: varint,
  refundedAmount: varint,
  owedAmount: varint,
});
const settlementVariants = SETTLEMENT_STATES.map((state, index) => [state, [index + 1, settlementAmountsCodec]]);
const settlementOutcomeCodec = union<SettlementOutcome>({
  refused: [0, refusedCodec],
  ...Object.fromEntries(settlementVariants),
});

type SettlementMethod<Q> = Method<readonly Q[], readonly SettlementOutcome[]>;

function defineSettlementMethod<Q>(id: number, request: Codec<Q>): SettlementMethod<Q> {
  return { id, request: list(request, 1024), response: list(settlementOutcomeCodec) };
}

const paymentRequestsCodec = list(
  struct({
    credential: optional(credentialCodec),
    payment: paymentCodec,
    expectedAmount: varint,
    timeoutMillis: count,
    extraVotes: count,
    flags: count,
  }),
);
/** The second bit shows that the terminal means a hold, and has not drawn the ID of one by chance. */
function encodeFlags({ payment, includeCertificate }: PaymentRequest): number {
  return Number(includeCertificate) + (isHold(payment.signedSpend.spend) ? 2 : 0);
}

/** A terminal reverses a refused tap, whereas a wallet relies on the refusal of its only attempt. */
function areAllTaps(requests: readonly Pick<PaymentRequest, "credential">[]): boolean {
  return requests.every(({ credential }) => credential !== undefined);
}

const SUBMIT_PAYMENTS = {
  id: 400,
  request: paymentRequestsCodec,
  response: list(paymentOutcomeCodec),
  isRepeatable: areAllTaps,
};
const SUBMIT_PAYMENTS_WITH_ADVICE = {
  id: 430,
  isRepeatable: ({ requests }: { requests: readonly Pick<PaymentRequest, "credential">[] }) => areAllTaps(requests),
  request: struct({ requests: paymentRequestsCodec, followedPercent: count }),
  response: struct({ outcomes: list(paymentOutcomeCodec), admitPercent: count }),
};
export const SUBMIT_PAYMENTS_WITH_WEIGHTS = {
  ...SUBMIT_PAYMENTS_WITH_ADVICE,
  id: 435,
  response: struct({
    outcomes: list(paymentOutcomeCodec),
    admitPercent: count,
    weights: gatewayWeightsCodec,
    allowsHedges: bool,
  }),
};
const GET_PENDING_REASONS = { id: 485, request: list(signedSpendCodec), response: list(optional(refusalCodeCodec)) };
const paymentFields = { signedSpend: signedSpendCodec, locks: list(provenLockCodec) };
const REVERSE_PAYMENTS = defineSettlementMethod(
  405,
  struct({ paymentId: paymentIdCodec, credential: credentialCodec, ...paymentFields, awaitsFinality: bool }),
);
const REFUND_PAYMENTS = defineSettlementMethod(
  406,
  struct({ credential: credentialCodec, spend: spendCodec, refundId: u64, amount: amountCodec }),
);
const MAX_CAPTURES = 1024;
const CAPTURE_HOLDS = defineSettlementMethod(428, struct({ credential: credentialCodec, capture: captureCodec }));
const GET_PAYMENT_STATUS = defineSettlementMethod(407, struct({ credential: credentialCodec, spend: spendCodec }));
const RELEASE_COINS = {
  id: 409,
  request: list(
    struct<ReleaseOrder>({
      provenLock: provenLockCodec,
      offset: varint,
      amount: amountCodec,
      signature: signatureCodec,
    }),
  ),
  response: list(enumeration(0, ["consumed", "held", "unavailable", "invalid", "lock_closed"])),
};
const FIND_PAYMENT = {
  id: 441,
  request: struct({ credential: credentialCodec, paymentId: paymentIdCodec }),
  response: spendCodec,
};
const COIN_USES = ["none", "spent", "released"] as const;
/** What has consumed the coins of a spend on the ledger, apart from that spend itself. */
export type CoinUse = (typeof COIN_USES)[number];
const GET_COIN_USE = {
  id: 495,
  request: struct({ credential: credentialCodec, signedSpend: signedSpendCodec }),
  response: enumeration(0, COIN_USES),
};
export const RECORD_ACCEPTANCE = { id: 460, request: FIND_PAYMENT.request, response: struct({}), isBackground: true };
export const FIND_ACCEPTANCE = { ...RECORD_ACCEPTANCE, id: 461 };

/** Parses an API key. The error does not repeat the key, which is a secret. */
export function parseCredential(apiKey: string): Credential {
  const [, merchant, terminal, token] = /^so1_([0-9a-f]{64})_(merchant|\d+)_([0-9a-f]{64})$/.exec(apiKey.trim()) ?? [];
  requireValid(
    merchant !== undefined && terminal !== undefined && token !== undefined,
    "apiKey is not so1_MERCHANT_TERMINAL_TOKEN",
  );
  const credential = { merchant, terminalId: terminal === "merchant" ? undefined : BigInt(terminal), token };
  encode(credentialCodec, credential);
  return credential;
}

export type GatewayOptions = {
  /** The organization whose gateways to use. A terminal needs it if the network has several. A wallet's default is all. */
  acquirer?: string;
  /** The longest usual silence after which a payment also goes to a second gateway. Default: 150. */
  hedgeDelayMillis?: number;
};

/** Returns whether the payment ran out of time or operators at its gateway. */
function isTimeout(outcome: PaymentOutcome): boolean {
  if (outcome.kind === "pending") return outcome.reason === undefined;
  return outcome.kind === "refused" ? outcome.code === "quorum_unavailable" : outcome.kind !== "accepted";
}

function hasCode(outcome: PaymentOutcome, ...codes: RefusalCode[]): boolean {
  return outcome.kind === "refused" && codes.includes(outcome.code);
}

export class GatewayClient {
  readonly router: GatewayRouter;
  readonly #throttle = new TapThrottle();
  readonly #failedReleaseGateways: Endpoint[] = [];
  readonly #hedgePolicy: HedgePolicy;
  /** One for each payment in flight. It hedges the payment if a gateway that it waits for is reported silent. */
  readonly #silenceListeners = new Set<() => void>();
  #hasWeights = false;
  #nextWeightQueryMillis = Number.NEGATIVE_INFINITY;
  #isLastPaymentAccepted = false;
  #lastSpend: Spend | undefined;

  constructor(
    readonly network: Network,
    readonly transport: Transport,
    readonly options: GatewayOptions,
  ) {
    this.#hedgePolicy = new HedgePolicy(options.hedgeDelayMillis);
    this.router = new GatewayRouter(network, options.acquirer, {
      sendProbe: (gateway, isBackground) =>
        transport.call(gateway, { ...SUBMIT_PAYMENTS, isBackground }, [], PROBE_TIMEOUT_MILLIS),
      closeIdleConnection: (gateway) => transport.closeIdleConnection?.(gateway),
    });
  }

  /** Decides whether to take one more tap: not while no gateway answers, and in an overload only the advised share. */
  tryAdmitTap(): boolean {
    // Slow gateways whose hedges overtake each other can all count as silent, although they accept every payment.
    const isAccepting = this.#isLastPaymentAccepted && !this.#throttle.needsAdvice;
    if (!this.router.hasUsableGateway() && !isAccepting) return false;
    if (this.#throttle.tryAdmit()) return true;
    this.#throttle.scheduleRenewal(() => this.#renewAdvice());
    return false;
  }

  /** The second gateway answers, so that one slow gateway cannot keep the terminal throttled. If the call fails, the advice lapses. */
  #renewAdvice(): void {
    if (this.#lastSpend === undefined) return;
    const first = this.router.selectNextGateway(this.#lastSpend, []);
    const gateway = this.router.selectGateway(this.#lastSpend, [first]) ?? first;
    this.#sendPayments(gateway, [], ADVICE_VALIDITY_MILLIS).catch(() => {});
  }

  /**
   * Asks the best gateway, another at once if that is unavailable, and one more if it is silent. A refusal for
   * overload triggers a tap's hedge, but not after a failed tap, when it would add to the overload.
   * Returns `accepted` only before `deadline`. No other outcome rules out that another gateway has accepted.
   * No reversal follows a request without a credential, so after a second attempt its refusal becomes `pending`.
   */
  submitPayment(request: PaymentRequest, deadline: Deadline): Promise<PaymentOutcome> {
    const { spend } = request.payment.signedSpend;
    const isTap = request.credential !== undefined;
    const { defaultDelayMillis } = this.#hedgePolicy;
    const silenceStartMillis = performance.now() + defaultDelayMillis / 3;
    const canDetectSilence = isTap && deadline.remainingMillis > defaultDelayMillis;
    const askedGateways: Endpoint[] = [];
    const timers: NodeJS.Timeout[] = [];
    const awaitedGateways = new Set<Endpoint>();
    let handleSilence = () => {};
    /** The first attempt's latency if it has ended while a hedge was open, and otherwise 0. */
    let hedgedLatencyMillis = 0;
    let isHedged = false;
    let result: PaymentOutcome | undefined;
    this.#lastSpend = spend;
    return new Promise<PaymentOutcome>((resolve, reject) => {
      const finishPayment = (outcome: PaymentOutcome, silentGateways: Endpoint[]) => {
        if (canDetectSilence)
          for (const gateway of silentGateways) this.router.recordSilence(gateway, silenceStartMillis);
        result = outcome.kind === "refused" && !isTap && askedGateways.length > 1 ? { kind: "pending" } : outcome;
        this.#isLastPaymentAccepted = outcome.kind === "accepted";
        resolve(result);
      };
      const finishAtDeadline = () => finishPayment({ kind: "timed_out" }, askedGateways);
      const handleOutcome = (gateway: Endpoint, outcome: PaymentOutcome) => {
        awaitedGateways.delete(gateway);
        // If the hedge was accepted, the advice of the first gateway concerns only its own fault.
        if (result?.kind === "accepted" && isTimeout(outcome) && gateway === askedGateways[0])
          this.#throttle.recordAdvice(ADMIT_ALL);
        if (result !== undefined) return;
        if (deadline.remainingMillis === 0) return finishAtDeadline();
        if (outcome.kind === "accepted" || (outcome.kind === "refused" && !isRetryable(outcome.code))) {
          return finishPayment(outcome, askedGateways.slice(0, askedGateways.indexOf(gateway)));
        }
        const mayRepeat = deadline.remainingMillis > 2 * REPLY_MARGIN_MILLIS && this.#allowsSecondAttempt(gateway);
        // Another gateway would meet a conflict at the same operators.
        const isPendingEarly = outcome.kind === "pending" && outcome.reason !== "conflict" && mayRepeat;
        if (!isTap || isPendingEarly || hasCode(outcome, "unavailable", "no_time_bound")) startAttempt();
        // A gateway that drains the backlog of its pause refuses taps for which its peers have capacity.
        else if (hasCode(outcome, "overloaded") && mayRepeat && !this.#throttle.needsAdvice) startHedge();
        if (awaitedGateways.size === 0) finishPayment(outcome, []);
      };
      const startHedge = () => {
        if (!isHedged) startAttempt();
        isHedged = true;
      };
      const hedgeSilentGateway = () => {
        if (isHedged || result !== undefined) return;
        this.#hedgePolicy.recordHedgeStart();
        startHedge();
      };
      const startAttempt = () => {
        const gateway =
          askedGateways.length < KEPT_GATEWAYS
            ? this.router.selectGateway(spend, askedGateways, computeDrawnPercent(spend.paymentId))
            : undefined;
        if (gateway === undefined) return;
        askedGateways.push(gateway);
        awaitedGateways.add(gateway);
        const sentMillis = performance.now();
        this.#askGateway(gateway, request, deadline).then(
          (outcome) => {
            const latencyMillis = performance.now() - sentMillis;
            if (isTap && outcome.kind === "accepted") {
              if (askedGateways.length === 1) this.#hedgePolicy.recordUsualLatency(latencyMillis);
              else if (gateway !== askedGateways[0]) this.#hedgePolicy.recordHedgeAcceptance(latencyMillis);
            }
            if (isTap && hasCode(outcome, "unavailable", "no_time_bound")) this.router.recordUnavailable(gateway);
            // The latency of an overtaken gateway would end the hedging that has just saved a payment.
            else if (isTap && result?.kind !== "accepted") this.#recordLatency(outcome, latencyMillis, deadline);
            if (gateway === askedGateways[0]) {
              const hasWastedHedge = isHedged && result?.kind !== "accepted";
              this.#hedgePolicy.recordPayment(hasWastedHedge);
              hedgedLatencyMillis = hasWastedHedge ? latencyMillis : 0;
            } else if (outcome.kind === "accepted" && hedgedLatencyMillis > 0) {
              this.#hedgePolicy.recordWastedHedgeLatency(latencyMillis, hedgedLatencyMillis);
            }
            handleOutcome(gateway, outcome);
            // Only a failed tap counts: an attempt also fails when another wins.
            if (isTap && result !== undefined && (isTimeout(result) || hasCode(result, "overloaded")))
              this.#throttle.recordOverload();
          },
          (error) => {
            result ??= { kind: "pending" };
            reject(error);
          },
        );
      };
      if (deadline.remainingMillis === 0) return finishAtDeadline();
      startAttempt();
      if (isTap) this.#queryWeights(askedGateways[0] as Endpoint);
      handleSilence = () => {
        if ([...awaitedGateways].some((gateway) => this.router.getWeightPercent(gateway) === SILENT_PERCENT))
          hedgeSilentGateway();
      };
      this.#silenceListeners.add(handleSilence);
      const hedgeDelayMillis = this.#hedgePolicy.computeDelayMillis(
        this.router.getRoundTrips(askedGateways[0]),
        deadline.remainingMillis,
        this.#throttle.needsAdvice,
      );
      timers.push(
        setTimeout(finishAtDeadline, deadline.remainingMillis),
        setTimeout(() => {
          if ([...awaitedGateways].some((gateway) => this.#allowsSecondAttempt(gateway))) hedgeSilentGateway();
        }, hedgeDelayMillis),
      );
    }).finally(() => {
      for (const timer of timers) clearTimeout(timer);
      this.#silenceListeners.delete(handleSilence);
    });
  }

  /**
   * Makes one attempt. Requires that the terminal has compared each payment's `paymentId` with the one that it issued,
   * and never submits the payment again.
   */
  reversePayments(gateway: Endpoint, credential: Credential, payments: readonly Payment[]) {
    const requests = payments.map((payment) => ({
      paymentId: payment.signedSpend.spend.paymentId,
      credential,
      ...payment,
      awaitsFinality: false,
    }));
    return this.transport.call(gateway, { ...REVERSE_PAYMENTS, isBackground: true }, requests, ATTEMPT_TIMEOUT_MILLIS);
  }

  refundPayment(credential: Credential, refund: Refund, deadline: Deadline): Promise<SettlementOutcome> {
    return this.#callUntilFinal(REFUND_PAYMENTS, { credential, ...refund }, deadline);
  }

  /** Repeats the captures whose outcome is retryable. At `deadline` those keep that outcome, and may or may not have run. */
  async captureHolds(
    credential: Credential,
    captures: readonly Capture[],
    deadline: Deadline,
  ): Promise<SettlementOutcome[]> {
    const items = captures.map(({ hold, increments = [], captureId, amount }) => {
      const capture = { taps: [hold, ...increments], captureId, amount };
      encode(captureCodec, capture);
      return { credential, capture, hold, outcome: { kind: "refused", code: "unavailable" } as SettlementOutcome };
    });
    const listOpenItems = () => items.filter(({ outcome }) => outcome.kind === "refused" && isRetryable(outcome.code));
    const askedGateways: Endpoint[] = [];
    await retryUntil("the captures", deadline, async () => {
      for (const chunk of splitIntoChunks(listOpenItems(), MAX_CAPTURES)) {
        const gateway = this.router.selectNextGateway(chunk[0]?.hold as Spend, askedGateways);
        askedGateways.push(gateway);
        const timeoutMillis = Math.max(1, Math.min(deadline.remainingMillis, ATTEMPT_TIMEOUT_MILLIS));
        const outcomes = await this.transport.call(gateway, CAPTURE_HOLDS, chunk, timeoutMillis);
        for (const [index, item] of chunk.entries()) item.outcome = outcomes[index] ?? item.outcome;
      }
      return listOpenItems().length === 0 ? true : undefined;
    }).catch((error) => (error instanceof CallError ? undefined : Promise.reject(error)));
    return items.map(({ outcome }) => outcome);
  }

  getPaymentStatus(credential: Credential, spend: Spend, deadline: Deadline): Promise<SettlementOutcome> {
    return this.#callUntilFinal(GET_PAYMENT_STATUS, { credential, spend }, deadline);
  }

  getCoinUse(credential: Credential, { signedSpend }: Payment, deadline: Deadline): Promise<CoinUse> {
    const askedGateways: Endpoint[] = [];
    return retryUntil(`gateway method ${GET_COIN_USE.id}`, deadline, () => {
      const gateway = this.router.selectNextGateway(signedSpend.spend, askedGateways);
      askedGateways.push(gateway);
      const timeoutMillis = Math.min(deadline.remainingMillis, ATTEMPT_TIMEOUT_MILLIS);
      return this.transport.call(gateway, GET_COIN_USE, { credential, signedSpend }, timeoutMillis);
    });
  }

  /** Returns `undefined` if the ledger has no payment of the merchant with this ID. */
  async findPayment(credential: Credential, paymentId: PaymentId, deadline: Deadline): Promise<Spend | undefined> {
    const askedGateways: Endpoint[] = [];
    return retryUntil(`gateway method ${FIND_PAYMENT.id}`, deadline, () =>
      this.attemptLookup(credential, paymentId, askedGateways, deadline),
    ).catch((error) => (error.code === "NOT_FOUND" ? undefined : Promise.reject(error)));
  }

  /** Asks a gateway that is not in `askedGateways`, and adds it to them. Without `deadline` it is a background call. */
  attemptLookup(
    credential: Credential,
    paymentId: PaymentId,
    askedGateways: Endpoint[],
    deadline?: Deadline,
  ): Promise<Spend> {
    const gateway = this.router.selectNextGateway({ committeeId: 0, owner: credential.merchant }, askedGateways);
    askedGateways.push(gateway);
    const timeoutMillis = Math.min(deadline?.remainingMillis ?? ATTEMPT_TIMEOUT_MILLIS, ATTEMPT_TIMEOUT_MILLIS);
    return this.transport.call(
      gateway,
      { ...FIND_PAYMENT, isBackground: deadline === undefined },
      { credential, paymentId },
      timeoutMillis,
    );
  }

  /** Makes one attempt, and returns no outcome if it fails. The next call then asks another gateway. */
  async releaseCoins(orders: readonly ReleaseOrder[]) {
    const gateway = this.router.selectAmongAll(
      (orders[0] as ReleaseOrder).provenLock.lock.terms,
      this.#failedReleaseGateways,
    );
    const outcomes = await this.transport
      .call(gateway, RELEASE_COINS, orders, RELEASE_TIMEOUT_MILLIS)
      .catch((error) => (error instanceof CallError ? undefined : Promise.reject(error)));
    if (outcomes?.includes("unavailable") ?? true) this.#failedReleaseGateways.push(gateway);
    return outcomes ?? [];
  }

  #allowsSecondAttempt(gateway: Endpoint): boolean {
    return this.#hedgePolicy.allowsSecondAttempt(this.router.getWeightPercent(gateway));
  }

  /** Asks `gateway` whether all gateways give weights, unless that is known or has been asked recently. */
  #queryWeights(gateway: Endpoint): void {
    if (this.#hasWeights || performance.now() < this.#nextWeightQueryMillis) return;
    this.#nextWeightQueryMillis = performance.now() + WEIGHT_QUERY_INTERVAL_MILLIS;
    const method = { ...SUBMIT_PAYMENTS_WITH_WEIGHTS, isBackground: true };
    const query = { requests: [], followedPercent: ADMIT_ALL };
    this.transport
      .call(gateway, method, query, WEIGHT_QUERY_INTERVAL_MILLIS)
      // If the call fails, a later tap repeats it.
      .then(
        (reply) => this.#applyWeights(reply),
        () => {},
      );
  }

  #applyWeights({ weights, allowsHedges }: { weights: readonly GatewayWeight[]; allowsHedges: boolean }): void {
    this.#hasWeights = true;
    this.#hedgePolicy.recordPermission(allowsHedges);
    if (this.router.recordWeights(weights)) for (const listener of this.#silenceListeners) listener();
  }

  #recordLatency(outcome: PaymentOutcome, latencyMillis: number, deadline: Deadline): void {
    if (deadline.remainingMillis === 0) return;
    const isOverloaded = this.#throttle.needsAdvice;
    // A refusal is fast. As a latency, it would hedge each payment that an overloaded gateway admits.
    const extraMillis = hasCode(outcome, "overloaded") && isOverloaded ? deadline.remainingMillis : 0;
    if (isTimeout(outcome)) this.#hedgePolicy.recordTimeout(isOverloaded);
    else this.#hedgePolicy.recordLatency(latencyMillis + extraMillis, isOverloaded);
  }

  async #sendPayments(gateway: Endpoint, payments: PaymentRequest[], timeoutMillis: number) {
    const requests = payments.map((payment) => ({
      ...payment,
      flags: encodeFlags(payment),
      timeoutMillis: Math.max(1, timeoutMillis - REPLY_MARGIN_MILLIS),
    }));
    const advised = { requests, followedPercent: this.#throttle.admitPercent };
    if (this.#hasWeights) {
      const reply = await this.transport.call(gateway, SUBMIT_PAYMENTS_WITH_WEIGHTS, advised, timeoutMillis);
      this.#applyWeights(reply);
      this.#throttle.recordAdvice(reply.admitPercent);
      return reply.outcomes;
    }
    if (!this.#throttle.needsAdvice) return this.transport.call(gateway, SUBMIT_PAYMENTS, requests, timeoutMillis);
    const reply = await this.transport.call(gateway, SUBMIT_PAYMENTS_WITH_ADVICE, advised, timeoutMillis);
    this.#throttle.recordAdvice(reply.admitPercent);
    return reply.outcomes;
  }

  async #askGateway(gateway: Endpoint, request: PaymentRequest, deadline: Deadline): Promise<PaymentOutcome> {
    try {
      while (deadline.remainingMillis > 0) {
        const timeoutMillis = Math.min(Math.max(1, Math.ceil(deadline.remainingMillis)), MAX_REQUEST_TIMEOUT_MILLIS);
        const outcomes = await this.#sendPayments(gateway, [request], timeoutMillis);
        this.router.recordAnswer(gateway);
        const outcome = getOnlyElement(outcomes);
        if (outcome.kind === "pending") {
          const pending = await this.#fetchPendingReason(gateway, request.payment, deadline);
          if (request.credential !== undefined) return pending;
          // A wallet takes a refusal only as advice to recover its coins, which makes the ledger decide. A reason is the same advice.
          return pending.reason && !isRetryable(pending.reason) ? { kind: "refused", code: pending.reason } : outcome;
        }
        if (outcome.kind !== "in_progress") return outcome;
      }
    } catch (error) {
      if (!(error instanceof CallError)) throw error;
      if (error.code !== "TIMEOUT") return { kind: "refused", code: "unavailable" };
    }
    return { kind: "timed_out" };
  }

  async #fetchPendingReason(gateway: Endpoint, payment: Payment, deadline: Deadline): Promise<Pending> {
    const timeoutMillis = Math.floor(deadline.remainingMillis) - REPLY_MARGIN_MILLIS;
    if (timeoutMillis <= 0) return { kind: "pending" };
    const [reason] = await this.transport
      .call(gateway, GET_PENDING_REASONS, [payment.signedSpend], timeoutMillis)
      .catch((error) => (error instanceof CallError ? [] : Promise.reject(error)));
    return reason === undefined ? { kind: "pending" } : { kind: "pending", reason };
  }

  #callUntilFinal<Q>(
    method: SettlementMethod<Q>,
    request: NoInfer<Q> & { spend: Spend },
    deadline: Deadline,
  ): Promise<SettlementOutcome> {
    const askedGateways: Endpoint[] = [];
    return retryUntil(`gateway method ${method.id}`, deadline, async () => {
      const gateway = this.router.selectNextGateway(request.spend, askedGateways);
      askedGateways.push(gateway);
      const timeoutMillis = Math.min(deadline.remainingMillis, ATTEMPT_TIMEOUT_MILLIS);
      const outcome = getOnlyElement(await this.transport.call(gateway, method, [request], timeoutMillis));
      if (outcome.kind === "refused" && isRetryable(outcome.code))
        throw new CallError("UNAVAILABLE", `refused with ${outcome.code}`);
      return outcome;
    });
  }
}
