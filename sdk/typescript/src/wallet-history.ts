import { bool, count, enumeration, type Hex, optional, prefixed, struct, varint } from "./codec.js";
import { hashCodec } from "./crypto.js";
import { getHoldSeconds, type HoldState, isHold } from "./holds.js";
import { type PaymentId, type Spend, spendCodec, sumAmounts } from "./objects.js";
import type { Change, Store } from "./store.js";
import { Table } from "./table.js";

export const MAX_HISTORY_LENGTH = 10_000;
const KINDS = ["payment", "sent", "received", "top_up", "refund", "redemption"] as const;
const STATUSES = ["pending", "completed", "failed"] as const;

export type StoredEntry = {
  /** Counts up from 1. */
  index: number;
  /** The spend ID of a payment or transfer, the lock ID of a top-up, the operation ID of a redemption, or a hash for all refunds of one payment. */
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
/** `returnedAmount` is the part that the merchant has not captured. */
type HoldRecord = { state: HoldState; returnedAmount: bigint };
export type HistoryEntry = StoredEntry & {
  /** For a `payment` that is a hold. Its `amount` is what was held. */
  hold: (HoldRecord & { durationSeconds: number }) | undefined;
  /** For a `payment`, the ID that its terminal has issued. */
  paymentId: PaymentId | undefined;
  /** Whether another store of the key has signed it, such as one that was restored from the recovery code. */
  isFromOtherDevice: boolean;
  /** Whether it has `failed` and its money still counts as `unsettled`. */
  isReturning: boolean;
  /** For a `pending` payment to an offline terminal, the ledger time until which the wallet keeps its coins. */
  deferredUntilMillis: bigint | undefined;
};
export type HistoryQuery = {
  /** Default: 100. */
  limit?: number;
  /** The `index` of the last entry of the previous page. */
  beforeIndex?: number;
};

const entryCodec = prefixed(
  1,
  struct<StoredEntry>({
    index: count,
    id: hashCodec,
    kind: enumeration(0, KINDS),
    status: enumeration(0, STATUSES),
    amount: varint,
    counterparty: optional(hashCodec),
    timeMillis: count,
  }),
);

const holdCodec = prefixed(
  1,
  struct<HoldRecord>({ state: enumeration(0, ["open", "captured", "canceled", "expired"]), returnedAmount: varint }),
);

/** The newest movements of money into and out of a wallet. No decision about coins depends on it. */
export class History {
  /** Oldest first. */
  readonly #ids: Hex[];

  private constructor(
    private readonly table: Table<StoredEntry>,
    /** By ID, the spend of each payment, with which the ledger finds its refunds. */
    readonly spends: Table<Spend>,
    /** Has the ID of each entry that another store of the key has signed. */
    private readonly foreignIds: Table<boolean>,
    /** By ID, each hold that the ledger has reported. */
    readonly holds: Table<HoldRecord>,
  ) {
    this.#ids = [...table.entries.values()].sort((a, b) => a.index - b.index).map(({ id }) => id);
  }

  static async load(store: Store): Promise<History> {
    return new History(
      await Table.load(store, "history/", entryCodec),
      await Table.load(store, "history-spend/", prefixed(1, spendCodec)),
      await Table.load(store, "history-foreign/", prefixed(1, bool)),
      await Table.load(store, "history-hold/", holdCodec),
    );
  }

  /** Returns the newest first. */
  listEntries({
    limit = 100,
    beforeIndex = Number.POSITIVE_INFINITY,
  }: HistoryQuery): Omit<HistoryEntry, "isReturning" | "deferredUntilMillis">[] {
    if (!(limit >= 1)) throw new RangeError(`limit must be at least 1, got ${limit}`);
    const entries = this.#ids.map((id) => this.findEntry(id) as StoredEntry);
    const page = entries.filter(({ index }) => index < beforeIndex).slice(-limit);
    return structuredClone(
      page.map((entry) => ({
        ...entry,
        paymentId: this.spends.entries.get(entry.id)?.paymentId,
        isFromOtherDevice: this.foreignIds.entries.has(entry.id),
        hold: this.#describeHold(entry.id),
      })),
    ).reverse();
  }

  /** Returns the ID and the spend of each hold that may still close. */
  listOpenHolds(): [Hex, Spend][] {
    return [...this.spends.entries].filter(([id]) => this.#isOpenHold(id));
  }

  #isOpenHold(id: Hex): boolean {
    return this.#describeHold(id)?.state === "open";
  }

  /** Removes and returns the IDs before the newest `MAX_HISTORY_LENGTH`. An open hold stays, because a sweep counts it. */
  #evictOldIds(): Hex[] {
    const oldIds = this.#ids.splice(0, this.#ids.length - MAX_HISTORY_LENGTH);
    this.#ids.unshift(...oldIds.filter((id) => this.#isOpenHold(id)));
    return oldIds.filter((id) => !this.#isOpenHold(id));
  }

  #describeHold(id: Hex): HistoryEntry["hold"] {
    const spend = this.spends.entries.get(id);
    if (spend === undefined || !isHold(spend)) return undefined;
    const durationSeconds = getHoldSeconds(spend.paymentId);
    const record = this.holds.entries.get(id) ?? { state: "open", returnedAmount: 0n };
    // A refused or reversed hold is not looked up again.
    return record.state === "open" && this.findEntry(id)?.status === "failed"
      ? { state: "canceled", returnedAmount: sumAmounts(spend.inputs), durationSeconds }
      : { ...record, durationSeconds };
  }

  findEntry(id: Hex): StoredEntry | undefined {
    return this.table.entries.get(id);
  }

  /** An entry that exists only takes the new amount. */
  addEntry(entry: Pick<StoredEntry, "id" | "kind" | "amount"> & Partial<StoredEntry>): Change[] {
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
    const oldIds = this.#evictOldIds();
    return [
      this.table.set(entry.id, { ...defaults, ...entry }),
      ...oldIds.flatMap((id) => [
        this.table.delete(id),
        this.spends.delete(id),
        this.foreignIds.delete(id),
        this.holds.delete(id),
      ]),
    ];
  }

  /** Adds the entry of a payment or transfer. A move to the owner's own lock or account has none. */
  addSpend(id: Hex, spend: Spend, status: StoredEntry["status"]): Change[] {
    const { inputs, owner, payee } = spend;
    const entry = { id, status, amount: sumAmounts(inputs) };
    if (payee.kind === "account") {
      if (payee.account === owner && spend.paymentId.terminalId === 0n) return [];
      return [...this.addEntry({ ...entry, kind: "payment", counterparty: payee.account }), this.spends.set(id, spend)];
    }
    return payee.terms.owner === owner
      ? []
      : this.addEntry({ ...entry, kind: "sent", counterparty: payee.terms.owner });
  }

  /** Adds a paid spend from the ledger, unless it has an entry. */
  addForeignSpend(id: Hex, spend: Spend): Change[] {
    const changes = this.findEntry(id) === undefined ? this.addSpend(id, spend, "completed") : [];
    return changes.length === 0 ? [] : [...changes, this.foreignIds.set(id, true)];
  }

  setStatus(id: Hex, status: HistoryEntry["status"]): Change[] {
    const entry = this.findEntry(id);
    return entry === undefined || entry.status === status ? [] : [this.table.set(id, { ...entry, status })];
  }
}
