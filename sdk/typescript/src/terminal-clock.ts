import { encode, prefixed, varint } from "./codec.js";
import type { Change, Store } from "./store.js";

const CLOCK_KEY = "clock";
const timeCodec = prefixed(1, varint);

/** Counts the time for which a terminal's store has been open, so that no step of the wall clock ages its records. */
export class UptimeClock {
  readonly #offsetMillis: number;

  private constructor(timeMillis: number) {
    this.#offsetMillis = timeMillis - performance.now();
  }

  /** A store without a clock starts at `initialTimeMillis`. */
  static async load(store: Store, initialTimeMillis: number): Promise<UptimeClock> {
    return new UptimeClock(Number((await store.read(CLOCK_KEY, timeCodec)) ?? initialTimeMillis));
  }

  get timeMillis(): number {
    return Math.round(this.#offsetMillis + performance.now());
  }

  createChange(): Change {
    return { key: CLOCK_KEY, value: encode(timeCodec, BigInt(this.timeMillis)) };
  }
}
