import { FULL_PERCENT, WEIGHT_VALIDITY_MILLIS } from "./gateway-weights.js";

/** Up to this share of the default delay, a latency does not postpone the hedge. */
const USUAL_SHARE_OF_DELAY = 0.8;
/** The 99th percentile of a payment's latency is about this multiple of its average. */
const TAIL_FACTOR = 1.6;
/** A slow hedge postpones the following ones for this long. */
const SLOW_HEDGE_VALIDITY_MILLIS = 4_000;
/**
 * A hedge is wasted if the first gateway answers before any other has accepted. Hedges that save a payment are free, so
 * this budget does not limit the reaction to a gateway that has failed.
 */
const WASTED_SHARE = 0.01;
const MIN_WASTED_COUNT = 2;
/** The budget's counts decay with this time constant. */
const BUDGET_MEMORY_MILLIS = 10_000;

/** The round trips to the gateway that is asked first and to the most distant kept one, or 0 where unknown. */
export type RoundTrips = { firstMillis: number; maxMillis: number };

/**
 * Decides whether and when a client sends a payment to a second gateway. A hedge adds load, so it starts as late as
 * still lets it finish, and is postponed or omitted while the second gateway would be no faster. The Java SDK has the
 * same rules, and docs/protocol/hedge-vectors.txt tests both.
 */
export class HedgePolicy {
  #lastLatencyMillis = 0;
  #averageLatencyMillis = 0;
  #isLatencyFromOverload = false;
  /** The time from which the hedges count as slow, unless one is accepted quickly. It may lie in the future. */
  #slowHedgeStartMillis = Number.NEGATIVE_INFINITY;
  #hasWeights = false;
  #forbiddenUntilMillis = Number.NEGATIVE_INFINITY;
  #paymentCount = 0;
  #wastedCount = 0;
  #lastDecayMillis = performance.now();

  constructor(readonly defaultDelayMillis = 150) {}

  /** Without weights, only second attempts show which gateway is slow. A reduced weight shows that another gateway has capacity. */
  allowsSecondAttempt(firstWeightPercent: number): boolean {
    if (!this.#hasWeights) return true;
    if (performance.now() < this.#forbiddenUntilMillis && firstWeightPercent === FULL_PERCENT) return false;
    this.#decayCounts();
    return this.#wastedCount < MIN_WASTED_COUNT + WASTED_SHARE * this.#paymentCount;
  }

  computeDelayMillis(roundTrips: RoundTrips, remainingMillis: number, isOverloaded: boolean): number {
    if (this.#isLatencyFromOverload && !isOverloaded) this.#lastLatencyMillis = 0;
    // A high latency alone may be the fault of the first gateway, which is what the hedge is for.
    const isEveryGatewaySlow =
      this.#lastLatencyMillis > USUAL_SHARE_OF_DELAY * this.defaultDelayMillis &&
      ((performance.now() >= this.#slowHedgeStartMillis && !this.#hasSlowHedgeExpired()) ||
        roundTrips.firstMillis > this.defaultDelayMillis / 3);
    if (isOverloaded || isEveryGatewaySlow) return Math.max(this.defaultDelayMillis, 2 * this.#lastLatencyMillis);
    const tailMillis = Math.round(TAIL_FACTOR * this.#averageLatencyMillis);
    // One round trip reaches the second gateway, and each of its two writes may need a more distant peer than usual.
    const latestMillis = remainingMillis - tailMillis - 3 * roundTrips.maxMillis;
    // A default delay that outlasts the deadline disables the hedge.
    if (tailMillis === 0 || this.defaultDelayMillis >= remainingMillis) return this.defaultDelayMillis;
    return Math.min(this.defaultDelayMillis, Math.max(tailMillis, latestMillis));
  }

  /** Records the latency of an attempt that no other has overtaken. */
  recordLatency(latencyMillis: number, isOverloaded: boolean): void {
    this.#isLatencyFromOverload = isOverloaded;
    this.#lastLatencyMillis = latencyMillis;
  }

  /** Records the latency of a payment that was accepted without a hedge. */
  recordUsualLatency(latencyMillis: number): void {
    this.#averageLatencyMillis +=
      (latencyMillis - this.#averageLatencyMillis) / (this.#averageLatencyMillis === 0 ? 1 : 8);
  }

  /** A timeout measures the deadline. As a latency, it would end hedging past a gateway that always times out. */
  recordTimeout(isOverloaded: boolean): void {
    this.recordLatency(Math.floor(this.#lastLatencyMillis / 2), isOverloaded);
  }

  /** A hedge is slow if it is not accepted within the default delay. */
  recordHedgeStart(): void {
    if (this.#hasSlowHedgeExpired()) this.#slowHedgeStartMillis = performance.now() + this.defaultDelayMillis;
  }

  /** Call this also if the first gateway has answered sooner. */
  recordHedgeAcceptance(latencyMillis: number): void {
    if (latencyMillis <= this.defaultDelayMillis) this.#slowHedgeStartMillis = Number.NEGATIVE_INFINITY;
  }

  /** Records the `allowsHedges` of a reply with weights. */
  recordPermission(allowsHedges: boolean): void {
    this.#hasWeights = true;
    this.#forbiddenUntilMillis = allowsHedges ? Number.NEGATIVE_INFINITY : performance.now() + WEIGHT_VALIDITY_MILLIS;
  }

  /** Records a payment whose first attempt has ended. */
  recordPayment(hasWastedHedge: boolean): void {
    this.#decayCounts();
    this.#paymentCount++;
    this.#wastedCount += Number(hasWastedHedge);
  }

  /** Takes a wasted hedge back if it took at most half as long as the first attempt, which shows one slow gateway and no slow network. */
  recordWastedHedgeLatency(hedgeLatencyMillis: number, firstLatencyMillis: number): void {
    if (2 * hedgeLatencyMillis > firstLatencyMillis) return;
    this.#decayCounts();
    this.#wastedCount = Math.max(0, this.#wastedCount - 1);
  }

  #decayCounts(): void {
    const nowMillis = performance.now();
    const factor = Math.exp((this.#lastDecayMillis - nowMillis) / BUDGET_MEMORY_MILLIS);
    this.#lastDecayMillis = nowMillis;
    this.#paymentCount *= factor;
    this.#wastedCount *= factor;
  }

  #hasSlowHedgeExpired(): boolean {
    return performance.now() >= this.#slowHedgeStartMillis + SLOW_HEDGE_VALIDITY_MILLIS;
  }
}
