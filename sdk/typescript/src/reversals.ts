import { encode } from "./codec.js";
import type { Credential, GatewayClient, SettlementOutcome } from "./gateway.js";
import type { Payment } from "./objects.js";
import { paymentCodec } from "./payment-codec.js";
import { isRetryable } from "./refusals.js";
import { computeBackoffMillis, sleepInBackground } from "./retry.js";
import { CallError, type Endpoint } from "./transport.js";

const MAX_BATCH_SIZE = 128;
/** With the other fields of its requests, a batch stays below the 256 KiB that the wallet API relays. */
const MAX_BATCH_PAYMENT_BYTES = 128 << 10;
const FIRST_DELAY_MILLIS = 250;
const MAX_DELAY_MILLIS = 2_000;
/** A gateway that answers `overloaded` only after this time has submitted the reversals, and the ledger is slow. */
const SLOW_LEDGER_MILLIS = 1_500;

/** Returns the most time between two requests while taps keep failing. It grows with the deadline of a return, which is two batches. */
function computeRequestIntervalMillis(batchIntervalMillis: bigint): number {
  return Math.min(Number(batchIntervalMillis) / 6, 5_000);
}

function isFinalReversal(outcome: SettlementOutcome | undefined): boolean {
  // An expired API key says nothing about a payment that was sent with an earlier, valid one.
  if (outcome?.kind === "refused") return !isRetryable(outcome.code) && outcome.code !== "unauthenticated";
  return outcome?.kind === "voided" || outcome?.kind === "refund_due";
}

/** A gateway that refuses only the excess of a batch is making progress. */
function isGatewayFailure(outcome: SettlementOutcome | undefined): boolean {
  return !isFinalReversal(outcome) && !(outcome?.kind === "refused" && outcome.code === "overloaded");
}

/** Returns whether the gateway may lack the current reversal key or revocations. */
function indicatesOutdatedGateway(outcome: SettlementOutcome): boolean {
  return outcome.kind === "refused" && ["reversal_key_unregistered", "unauthenticated"].includes(outcome.code);
}

/**
 * Repeats each reversal until its outcome is final. One request is in flight at a time, and a randomized backoff, which
 * no new reversal resets, keeps thousands of terminals from overloading a network that is recovering.
 */
export class ReversalQueue {
  readonly #payments = new Set<Payment>();
  readonly #unsentPayments = new Set<Payment>();
  #isRunning = false;
  #isStopped = false;
  /** The first reversal after a pause is sent at once, and the following ones share requests. */
  #nextRequestMillis = 0;
  /** The error that stopped the queue, which only a failed store causes. */
  failure: unknown;

  constructor(
    readonly gateways: GatewayClient,
    readonly credential: Credential,
    readonly onReversed: (payments: Payment[]) => Promise<void>,
  ) {}

  get size(): number {
    return this.#payments.size;
  }

  add(payment: Payment): void {
    this.#payments.add(payment);
    this.#unsentPayments.add(payment);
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
    const failedGateways: Endpoint[] = [];
    let isGatewayOutdated = false;
    for (let failureCount = 0; this.#payments.size > 0;) {
      if (failureCount > 0 || this.#payments.size < MAX_BATCH_SIZE) {
        const backoffMillis = computeBackoffMillis(failureCount, FIRST_DELAY_MILLIS, MAX_DELAY_MILLIS);
        await sleepInBackground(Math.max(backoffMillis, this.#nextRequestMillis - performance.now()));
      }
      if (this.#isStopped) return;
      const batch = this.#selectBatch(failureCount > 0);
      const { router } = this.gateways;
      const { spend } = (batch[0] as Payment).signedSpend;
      // Taps that fail together are mostly of one overloaded lane, so the terminals spread such batches over all lanes.
      const subject = batch.length === 1 ? spend : { committeeId: spend.committeeId, owner: this.credential.token };
      // Silence and overload do not count, because the handshakes with further gateways would overload those too.
      const gateway: Endpoint = isGatewayOutdated
        ? router.selectAmongAll(subject, failedGateways)
        : router.selectNextGateway(subject, failedGateways);
      const startMillis = performance.now();
      const outcomes = await this.gateways.reversePayments(gateway, this.credential, batch).catch((error) => {
        if (error instanceof CallError) return [];
        throw error;
      });
      const reversed = batch.filter((_, index) => isFinalReversal(outcomes[index]));
      const hasFailed = batch.some((_, index) => isGatewayFailure(outcomes[index]));
      // Smaller batches or another gateway would only delay or repeat the reversals that wait for a slow ledger.
      const hasProgress = reversed.length > 0 || (!hasFailed && performance.now() - startMillis >= SLOW_LEDGER_MILLIS);
      if (hasFailed || !hasProgress) failedGateways.push(gateway);
      // Once a second gateway has refused for overload, a prompt repetition would only add to that.
      if (reversed.length > 0 || (!hasFailed && failedGateways.length > 1)) {
        const intervalMillis = computeRequestIntervalMillis(this.gateways.network.batchIntervalMillis);
        this.#nextRequestMillis = startMillis + intervalMillis * (0.5 + Math.random() / 2);
      }
      isGatewayOutdated ||= outcomes.some(indicatesOutdatedGateway);
      if (this.#isStopped) return;
      await this.onReversed(reversed);
      for (const payment of reversed) this.#payments.delete(payment);
      failureCount = hasProgress ? 0 : failureCount + 1;
    }
    this.#isRunning = false;
  }

  /**
   * Returns the oldest payments and moves them to the end of the queue, so that those that keep failing starve no others.
   * After a failed round, one payment tests whether the rest are worth sending: the newest unsent one, if there is any.
   */
  #selectBatch(isAfterFailure: boolean): Payment[] {
    const batch = isAfterFailure ? [...this.#unsentPayments].slice(-1) : [];
    let byteCount = 0;
    for (const payment of this.#payments) {
      if (batch.length === (isAfterFailure ? 1 : MAX_BATCH_SIZE) || byteCount >= MAX_BATCH_PAYMENT_BYTES) break;
      batch.push(payment);
      byteCount += encode(paymentCodec, payment).length;
    }
    for (const payment of batch) {
      this.#unsentPayments.delete(payment);
      this.#payments.delete(payment);
      this.#payments.add(payment);
    }
    return batch;
  }
}
