import { sleepInBackground } from "./retry.js";

export const ADMIT_ALL = 100;
export const ADVICE_VALIDITY_MILLIS = 2_000;
/** The age at which advice is renewed, times its percentage. The renewals of all terminals then stay in proportion to the capacity. */
const RENEWAL_PERCENT_MILLIS = 10_000;
const MIN_RENEWAL_MILLIS = 500;
const MAX_RENEWAL_MILLIS = 1_400;

/**
 * Applies the gateways' advice to a terminal's taps. The advice counts only after one of the terminal's own payments
 * has met the overload, so a merchant within its fair share refuses nothing. It lapses unless a reply renews it, and
 * ends when any gateway advises all taps.
 */
export class TapThrottle {
  #advisedPercent = ADMIT_ALL;
  #adviceExpiryMillis = Number.NEGATIVE_INFINITY;
  #throttleStartMillis = 0;
  #renewal = { dueMillis: 0, isScheduled: false };
  #overloadedUntilMillis = Number.NEGATIVE_INFINITY;

  get admitPercent(): number {
    return this.needsAdvice && performance.now() < this.#adviceExpiryMillis ? this.#advisedPercent : ADMIT_ALL;
  }

  get needsAdvice(): boolean {
    return performance.now() < this.#overloadedUntilMillis;
  }

  tryAdmit(): boolean {
    return Math.random() * ADMIT_ALL < this.admitPercent;
  }

  /**
   * Runs `renewal` once the present advice is due for one, unless newer advice arrives first. A terminal that refuses its
   * taps gets no replies, and would otherwise learn late that the overload has ended.
   */
  scheduleRenewal(renewal: () => void): void {
    const advice = this.#renewal;
    if (advice.isScheduled) return;
    advice.isScheduled = true;
    void sleepInBackground(Math.max(0, advice.dueMillis - performance.now())).then(() => {
      if (advice === this.#renewal) renewal();
    });
  }

  recordOverload(): void {
    // Outlasts the advice, so that the tap which follows its expiry renews it.
    this.#overloadedUntilMillis = performance.now() + 2 * ADVICE_VALIDITY_MILLIS;
  }

  recordAdvice(advisedPercent: number): void {
    const nowMillis = performance.now();
    if (this.admitPercent === ADMIT_ALL) this.#throttleStartMillis = nowMillis;
    if (advisedPercent < ADMIT_ALL && this.needsAdvice) this.recordOverload();
    // This gateway has capacity, so the terminal may hedge again.
    else if (this.admitPercent < ADMIT_ALL) this.#overloadedUntilMillis = Number.NEGATIVE_INFINITY;
    this.#advisedPercent = advisedPercent;
    // A stall ends soon, so the first renewals are prompt.
    const ageMillis = Math.min(RENEWAL_PERCENT_MILLIS / advisedPercent, (nowMillis - this.#throttleStartMillis) / 2);
    const dueMillis = nowMillis + Math.min(Math.max(ageMillis, MIN_RENEWAL_MILLIS), MAX_RENEWAL_MILLIS);
    this.#renewal = { dueMillis, isScheduled: false };
    this.#adviceExpiryMillis = nowMillis + ADVICE_VALIDITY_MILLIS;
  }
}
