import { count, enumeration, type Hex, optional, prefixed, struct, varint } from "./codec.js";
import { hashCodec } from "./crypto.js";
import { type Spend, spendCodec } from "./objects.js";
import type { Change, Store } from "./store.js";
import { Table } from "./table.js";

export const MAX_HISTORY_LENGTH = 10_000;
const KINDS = ["payment", "sent", "received", "top_up", "refund"] as const;
const STATUSES = ["pending", "completed", "failed"] as const;

export type HistoryEntry = {
  /** Counts up from 1. */
  index: number;
  /** The spend ID of a payment or transfer, the lock ID of a top-up, or a hash for all refunds of one payment. */
  id: Hex;
  kind: (typeof KINDS)[number];
  /** A `failed` entry costs nothing: its money has returned or is returning. */
  status: (typeof STATUSES)[number];
  amount: bigint;
  /** The merchant or recipient. The ledger does not tell who has sent a transfer. */
  counterparty: Hex | undefined;
  /** The device's wall clock when it made the entry. */
  timeMillis: number;
};
export type HistoryQuery = {
  /** Default: 100. */
  limit?: number;
  /** The `index` of the last entry of the previous page. */
  beforeIndex?: number;
};

const entryCodec = prefixed(
  1,
  struct<HistoryEntry>({
    index: count,
    id: hashCodec,
    kind: enumeration(0, KINDS),
    status: enumeration(0, STATUSES),
    amount: varint,
    counterparty: optional(hashCodec),
    timeMillis: count,
  }),
);

/** The newest movements of money into and out of a wallet. No decision about coins depends on it. */
export class History {
  /** Oldest first. */
  readonly #ids: Hex[];

  private constructor(
    private readonly table: Table<HistoryEntry>,
    /** By ID, the spend of each payment, with which the ledger finds its refunds. */
    readonly spends: Table<Spend>,
  ) {
    this.#ids = [...table.entries.values()].sort((a, b) => a.index - b.index).map(({ id }) => id);
  }

  static async load(store: Store): Promise<History> {
    return new History(
      await Table.load(store, "history/", entryCodec),
      await Table.load(store, "history-spend/", prefixed(1, spendCodec)),
    );
  }

  /** Returns the newest first. */
  listEntries({ limit = 100, beforeIndex = Number.POSITIVE_INFINITY }: HistoryQuery): HistoryEntry[] {
    if (!(limit >= 1)) throw new RangeError(`limit must be at least 1, got ${limit}`);
    const entries = this.#ids.map((id) => this.findEntry(id) as HistoryEntry);
    return structuredClone(entries.filter(({ index }) => index < beforeIndex).slice(-limit)).reverse();
  }

  findEntry(id: Hex): HistoryEntry | undefined {
    return this.table.entries.get(id);
  }

  /** An entry that exists only takes the new amount. */
  addEntry(entry: Pick<HistoryEntry, "id" | "kind" | "amount"> & Partial<HistoryEntry>): Change[] {
    const existing = this.findEntry(entry.id);
    if (existing !== undefined) return this.table.update(entry.id, { ...existing, amount: entry.amount });
    const index = (this.findEntry(this.#ids.at(-1) ?? "")?.index ?? 0) + 1;
    const defaults = {
      index,
      status: "pending",
      counterparty: undefined,
      timeMillis: Math.max(0, Date.now()),
    } as const;
    this.#ids.push(entry.id);
    const oldIds = this.#ids.splice(0, this.#ids.length - MAX_HISTORY_LENGTH);
    return [
      this.table.set(entry.id, { ...defaults, ...entry }),
      ...oldIds.flatMap((id) => [this.table.delete(id), this.spends.delete(id)]),
    ];
  }

  setStatus(id: Hex, status: HistoryEntry["status"]): Change[] {
    const entry = this.findEntry(id);
    return entry === undefined || entry.status === status ? [] : [this.table.set(id, { ...entry, status })];
  }
}
