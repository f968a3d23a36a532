export const ADMIT_ALL = 100;
export const ADVICE_VALIDITY_MILLIS = 2_000;

/**
 * Applies the gateways' advice to a terminal's taps. The advice counts only after one of the terminal's own payments
 * has met the overload, so a merchant within its fair share refuses nothing. It lapses unless a reply renews it.
 */
export class TapThrottle {
  #advisedPercent = ADMIT_ALL;
  #adviceExpiryMillis = Number.NEGATIVE_INFINITY;
  #renewalMillis = Number.POSITIVE_INFINITY;
  #overloadedUntilMillis = Number.NEGATIVE_INFINITY;

  get admitPercent(): number {
    return performance.now() < this.#adviceExpiryMillis ? this.#advisedPercent : ADMIT_ALL;
  }

  get needsAdvice(): boolean {
    return performance.now() < this.#overloadedUntilMillis;
  }

  tryAdmit(): boolean {
    return Math.random() * ADMIT_ALL < this.admitPercent;
  }

  /** Returns true once, when the advice is half expired. */
  tryBeginRenewal(): boolean {
    if (performance.now() < this.#renewalMillis) return false;
    this.#renewalMillis = Number.POSITIVE_INFINITY;
    return true;
  }

  recordOverload(): void {
    // Outlasts the advice, so that the tap which follows its expiry renews it.
    this.#overloadedUntilMillis = performance.now() + 2 * ADVICE_VALIDITY_MILLIS;
  }

  recordAdvice(advisedPercent: number): void {
    this.#advisedPercent = advisedPercent;
    this.#renewalMillis = performance.now() + ADVICE_VALIDITY_MILLIS / 2;
    this.#adviceExpiryMillis = performance.now() + ADVICE_VALIDITY_MILLIS;
    if (advisedPercent < ADMIT_ALL) this.recordOverload();
  }
}
