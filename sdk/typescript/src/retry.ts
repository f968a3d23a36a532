import { CallError } from "./transport.js";

/** The longest delay that a timer of Node.js supports. */
export const MAX_TIMEOUT_MILLIS = 2 ** 31 - 1;

/** A point on the monotonic clock. */
export class Deadline {
  readonly #endMillis: number;

  constructor(readonly timeoutMillis: number) {
    if (!(timeoutMillis > 0 && timeoutMillis <= MAX_TIMEOUT_MILLIS)) {
      throw new RangeError(`timeoutMillis must be in (0, 2^31), got ${timeoutMillis}`);
    }
    this.#endMillis = performance.now() + timeoutMillis;
  }

  get remainingMillis(): number {
    return Math.max(0, this.#endMillis - performance.now());
  }
}

export function sleep(delayMillis: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMillis));
}

/** Does not keep a Node.js process alive. */
export function sleepInBackground(delayMillis: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, delayMillis).unref?.());
}

/** Exponential from `firstMillis` to `maxMillis`, with jitter. */
export function computeBackoffMillis(attemptIndex: number, firstMillis = 25, maxMillis = 1_000): number {
  return Math.min(firstMillis * 2 ** attemptIndex, maxMillis) * (0.5 + Math.random() / 2);
}

/** Repeats `attempt` while it returns `undefined` or throws a retryable `CallError`. Throws `TIMEOUT` at the deadline. */
export async function retryUntil<T>(
  description: string,
  deadline: Deadline,
  attempt: (attemptIndex: number) => Promise<T | undefined>,
): Promise<T> {
  let lastError = "";
  for (let attemptIndex = 0; deadline.remainingMillis > 0; attemptIndex++) {
    try {
      const result = await attempt(attemptIndex);
      if (result !== undefined) return result;
    } catch (error) {
      if (!(error instanceof CallError && error.retryable)) throw error;
      lastError = `; the last error was ${error.message}`;
    }
    await sleep(Math.min(computeBackoffMillis(attemptIndex), deadline.remainingMillis));
  }
  throw new CallError("TIMEOUT", `${description} did not finish in ${deadline.timeoutMillis} ms${lastError}`);
}
