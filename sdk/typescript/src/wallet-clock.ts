import { prefixed, struct, VARINT_LIMIT, varint } from "./codec.js";
import type { Network } from "./network.js";
import type { Change, Store } from "./store.js";
import { Table } from "./table.js";

const READING_KEY = "ledger";
const MIN_RECOVERY_DELAY_MILLIS = 10_000n;

type Reading = { ledgerTimeMillis: bigint; wallMillis: bigint };

const readingCodec = prefixed(1, struct<Reading>({ ledgerTimeMillis: varint, wallMillis: varint }));

/** Returns how long the wallet follows a tap, since its terminal may reverse it after it has settled. */
export function computeRecoveryDelayMillis({ confirmationDepth, batchIntervalMillis }: Network): bigint {
  const marginMillis = (confirmationDepth + 1n) * batchIntervalMillis;
  if (marginMillis > MIN_RECOVERY_DELAY_MILLIS) return marginMillis;
  return MIN_RECOVERY_DELAY_MILLIS;
}

/**
 * The newest ledger time that a wallet has seen. Whatever moves coins or deletes a record is decided by it. An estimate only
 * serves while the wallet is offline, and the next synchronization corrects it.
 */
export class LedgerClock {
  /** Undefined if an earlier process has read the ledger time. */
  #monotonicMillis: number | undefined;

  private constructor(private readonly readings: Table<Reading>) {}

  static async load(store: Store): Promise<LedgerClock> {
    return new LedgerClock(await Table.load(store, "clock/", readingCodec));
  }

  get timeMillis(): bigint {
    return this.#getReading().ledgerTimeMillis;
  }

  setTime(ledgerTimeMillis: bigint): Change {
    this.#monotonicMillis = performance.now();
    return this.readings.set(READING_KEY, { ledgerTimeMillis, wallMillis: BigInt(Math.max(0, Date.now())) });
  }

  /** Uses both clocks, because the wall clock can step back and the monotonic one stops while the device is suspended. */
  estimateTimeMillis(): bigint {
    const elapsedMillis = Math.max(this.#getMonotonicElapsedMillis(), this.#getWallElapsedMillis());
    return this.timeMillis + BigInt(Math.floor(elapsedMillis));
  }

  /** Misses the time for which the wallet was closed or suspended. */
  estimateWithoutWallClock(): bigint {
    return this.timeMillis + BigInt(Math.floor(this.#getMonotonicElapsedMillis()));
  }

  /** If neither clock tells the elapsed time, the recovery delay of a spend starts at the next synchronization. */
  estimateSigningTimeMillis(): bigint {
    const isUnknown = this.#monotonicMillis === undefined && this.#getWallElapsedMillis() < 0;
    return isUnknown ? VARINT_LIMIT - 1n : this.estimateTimeMillis();
  }

  #getMonotonicElapsedMillis(): number {
    return this.#monotonicMillis === undefined ? 0 : performance.now() - this.#monotonicMillis;
  }

  #getWallElapsedMillis(): number {
    return Date.now() - Number(this.#getReading().wallMillis);
  }

  #getReading(): Reading {
    return this.readings.entries.get(READING_KEY) ?? { ledgerTimeMillis: 0n, wallMillis: 0n };
  }
}
