import { list, struct } from "./codec.js";
import {
  type DeferredOutcome,
  type DeferredTap,
  deferredOutcomeCodec,
  hasSplitVotes,
  isBlocked,
  type OfflinePayment,
  offlinePaymentCodec,
} from "./deferred-objects.js";
import { type Credential, credentialCodec, type GatewayClient } from "./gateway.js";
import { sumAmounts } from "./objects.js";
import { computeBackoffMillis, sleepInBackground } from "./retry.js";
import { CallError, type Endpoint } from "./transport.js";

const FIRST_ROUND_SIZE = 8;
/** So many payments of eight inputs with Merkle proofs stay below the 256 KiB that the wallet API relays. */
const MAX_ROUND_SIZE = 32;
const CALL_TIMEOUT_MILLIS = 10_000;
const FIRST_DELAY_MILLIS = 250;
const MAX_DELAY_MILLIS = 4_000;
const FIRST_BLOCKED_DELAY_MILLIS = 1_000;
const MAX_BLOCKED_DELAY_MILLIS = 600_000;
/** A probe that fails delays its whole round, so rounds that make progress rarely repeat it. */
const PROBE_INTERVAL_MILLIS = 10_000;

const COLLECT_DEFERRED_TAPS = {
  id: 429,
  request: struct({ credential: credentialCodec, payments: list(offlinePaymentCodec, 128) }),
  response: list(deferredOutcomeCodec),
  isBackground: true,
  isRepeatable: () => true,
};

export function getAmount({ payment }: OfflinePayment): bigint {
  return sumAmounts(payment.signedSpend.spend.inputs);
}

/**
 * Repeats each deferred tap until it is collected or lost. One request is in flight, so the gateways' answers pace a backlog.
 * A blocked tap waits by itself, and delays no other.
 *
 * It passes over the taps oldest first, and skips those that a gateway leaves pending, so that a silent committee holds up no other.
 * The oldest skipped tap is the probe of further rounds. Once it finishes, the pass starts again.
 */
export class DeferredSender {
  readonly blockedTaps = new Map<OfflinePayment, { outcome: DeferredOutcome; attemptCount: number }>();
  blockedAmount = 0n;
  /** The error that stopped the sender, which only a failed store causes. */
  failure: unknown;
  #queue: OfflinePayment[] = [];
  #skippedTaps: OfflinePayment[] = [];
  #nextProbeMillis = 0;
  readonly #failedGateways: Endpoint[] = [];
  #isRunning = false;
  #isStopped = false;

  constructor(
    readonly gateways: GatewayClient,
    readonly credential: Credential,
    readonly onFinished: (taps: DeferredTap[]) => Promise<void>,
  ) {}

  /** Requires that the tap is durable. */
  add(payment: OfflinePayment): void {
    this.#queue.push(payment);
    if (this.#isRunning) return;
    this.#isRunning = true;
    this.#drainQueue().catch((error) => {
      this.failure = error;
    });
  }

  stop(): void {
    this.#isStopped = true;
  }

  async #drainQueue(): Promise<void> {
    let [roundSize, failureCount, needsDelay] = [FIRST_ROUND_SIZE, 0, true];
    while (this.#queue.length > 0) {
      if (needsDelay) await sleepInBackground(computeBackoffMillis(failureCount, FIRST_DELAY_MILLIS, MAX_DELAY_MILLIS));
      if (this.#isStopped) return;
      const probe = failureCount > 0 || performance.now() >= this.#nextProbeMillis ? this.#skippedTaps[0] : undefined;
      const batch = [...(probe ? [probe] : []), ...this.#queue.slice(0, roundSize - (probe ? 1 : 0))];
      const outcomes = await this.#sendRound(batch);
      if (this.#isStopped) return;
      const answeredCount = outcomes.length === batch.length ? await this.#applyOutcomes(batch, outcomes, probe) : 0;
      const admittedCount = outcomes.filter(({ code }) => code !== "overloaded").length;
      roundSize = Math.min(Math.max(2 * admittedCount, FIRST_ROUND_SIZE), MAX_ROUND_SIZE);
      failureCount = answeredCount > 0 ? 0 : failureCount + 1;
      needsDelay = answeredCount < batch.length;
    }
    this.#isRunning = false;
  }

  /** Returns no outcome if the call fails. */
  async #sendRound(payments: OfflinePayment[]): Promise<readonly DeferredOutcome[]> {
    const { gateways, credential } = this;
    const { spend } = (payments[0] as OfflinePayment).payment.signedSpend;
    const gateway = gateways.router.selectNextGateway(spend, this.#failedGateways);
    const outcomes = await gateways.transport
      .call(gateway, COLLECT_DEFERRED_TAPS, { credential, payments }, CALL_TIMEOUT_MILLIS)
      .catch((error) => (error instanceof CallError ? [] : Promise.reject(error)));
    // Two taps that have split their votes are found only at a gateway that has seen both, so blocked ones rotate too.
    if (outcomes.every(({ status }) => status === "pending")) this.#failedGateways.push(gateway);
    return outcomes;
  }

  /** Returns the number of taps that are finished or blocked. */
  async #applyOutcomes(
    batch: OfflinePayment[],
    outcomes: readonly DeferredOutcome[],
    probe: OfflinePayment | undefined,
  ): Promise<number> {
    this.#queue.splice(0, batch.length - (probe ? 1 : 0));
    const finished: DeferredTap[] = [];
    let answeredCount = batch.length;
    let isProbeAnswered = probe !== undefined;
    for (const [index, payment] of batch.entries()) {
      const outcome = outcomes[index] as DeferredOutcome;
      if (outcome.status !== "pending" || hasSplitVotes(outcome)) {
        if (this.blockedTaps.delete(payment)) this.blockedAmount -= getAmount(payment);
        finished.push({ payment, outcome });
      } else if (isBlocked(outcome)) this.#blockTap(payment, outcome);
      else {
        answeredCount--;
        if (payment === probe) {
          isProbeAnswered = false;
          this.#nextProbeMillis = performance.now() + PROBE_INTERVAL_MILLIS;
        } else this.#skippedTaps.push(payment);
      }
    }
    if (isProbeAnswered) this.#skippedTaps.shift();
    if (isProbeAnswered || this.#queue.length === 0) {
      this.#queue = this.#skippedTaps.concat(this.#queue);
      this.#skippedTaps = [];
    }
    if (finished.length > 0) await this.onFinished(finished);
    return answeredCount;
  }

  #blockTap(payment: OfflinePayment, outcome: DeferredOutcome): void {
    const earlier = this.blockedTaps.get(payment);
    const attemptCount = (earlier?.attemptCount ?? 0) + 1;
    if (earlier === undefined) this.blockedAmount += getAmount(payment);
    const keepsProof = outcome.proof === undefined && earlier?.outcome.proof !== undefined;
    this.blockedTaps.set(payment, { outcome: keepsProof ? earlier.outcome : outcome, attemptCount });
    const delayMillis = computeBackoffMillis(attemptCount - 1, FIRST_BLOCKED_DELAY_MILLIS, MAX_BLOCKED_DELAY_MILLIS);
    void sleepInBackground(delayMillis).then(() => this.add(payment));
  }
}
