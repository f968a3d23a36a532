import { setTimeout as sleep } from "node:timers/promises";
import type { Credential, GatewayClient, SettlementOutcome } from "./gateway.js";
import type { Payment } from "./objects.js";
import { isRetryable } from "./refusals.js";
import { computeBackoffMillis } from "./retry.js";
import { CallError } from "./transport.js";

const MAX_BATCH_SIZE = 128;

function isFinalReversal(outcome: SettlementOutcome | undefined): boolean {
  // An expired API key says nothing about a payment that was sent with an earlier, valid one.
  if (outcome?.kind === "refused") return !isRetryable(outcome.code) && outcome.code !== "unauthenticated";
  return outcome?.kind === "voided" || outcome?.kind === "refund_due";
}

/** Repeats each reversal, at one gateway after another, until its outcome is final. */
export class ReversalQueue {
  readonly #payments = new Set<Payment>();
  #isRunning = false;
  #isStopped = false;
  #gatewayIndex = Math.floor(Math.random() * 2 ** 16);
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
    for (let failureCount = 0; this.#payments.size > 0 && !this.#isStopped;) {
      const batch = this.#selectBatch();
      const outcomes = await this.gateways
        .reversePayments(this.credential, batch, this.#gatewayIndex)
        .catch((error) => {
          if (error instanceof CallError) return [];
          throw error;
        });
      const reversed = batch.filter((_, index) => isFinalReversal(outcomes[index]));
      if (this.#isStopped) return;
      await this.onReversed(reversed);
      for (const payment of reversed) this.#payments.delete(payment);
      if (reversed.length > 0) {
        failureCount = 0;
      } else {
        this.#gatewayIndex++;
        await sleep(computeBackoffMillis(failureCount++), undefined, { ref: false });
      }
    }
    this.#isRunning = false;
  }

  /** Moves the oldest payments to the end of the queue, so that reversals that keep failing do not starve others. */
  #selectBatch(): Payment[] {
    const batch: Payment[] = [];
    for (const payment of this.#payments) {
      if (batch.push(payment) === MAX_BATCH_SIZE) break;
    }
    for (const payment of batch) {
      this.#payments.delete(payment);
      this.#payments.add(payment);
    }
    return batch;
  }
}
