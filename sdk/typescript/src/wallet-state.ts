import { bytes, type Codec, encode, enumeration, type Hex, optional, struct, varint } from "./codec.js";
import { type SignedOperation, signedOperationCodec } from "./ledger.js";
import {
  type Input,
  type Lock,
  type LockProof,
  lockCodec,
  lockProofCodec,
  MAX_INPUT_COUNT,
  type ProvenLock,
  sumAmounts,
} from "./objects.js";
import type { Change, Store } from "./store.js";

/** Every coin below `nextOffset` may be signed already. */
export type LockRecord = { lock: Lock; proof: LockProof | undefined; nextOffset: bigint };
/**
 * The wallet repeats a `transfer` itself. It leaves a `tap` to the terminal, and spends the ranges of a `recovering` tap to
 * its own account. A `resolved` payment is kept only to answer a repeated invoice.
 */
export type PaymentRecord = {
  paymentBytes: Uint8Array;
  signedAtMillis: bigint;
  state: "resolved" | "transfer" | "tap" | "recovering";
};
export type Selection = { input: Input; provenLock: ProvenLock };

/** A map in memory whose mutators return the change that makes them durable. */
class Table<T> {
  private constructor(
    readonly prefix: string,
    readonly codec: Codec<T>,
    readonly entries: Map<string, T>,
  ) {}

  static async load<T>(store: Store, prefix: string, codec: Codec<T>): Promise<Table<T>> {
    return new Table(prefix, codec, await store.readAll(prefix, codec));
  }

  set(key: string, value: T): Change {
    const change = { key: this.prefix + key, value: encode(this.codec, value) };
    this.entries.set(key, value);
    return change;
  }

  delete(key: string): Change {
    this.entries.delete(key);
    return { key: this.prefix + key };
  }
}

export type WalletState = {
  /** By lock ID. */
  locks: Table<LockRecord>;
  /** By the hash of the invoice, or the nonce of the transfer. */
  payments: Table<PaymentRecord>;
  /** Funding operations without a receipt, by the ID of their lock. */
  fundings: Table<SignedOperation>;
};

export async function loadWalletState(store: Store): Promise<WalletState> {
  const lockRecordCodec = struct<LockRecord>({ lock: lockCodec, proof: optional(lockProofCodec), nextOffset: varint });
  const paymentRecordCodec = struct<PaymentRecord>({
    paymentBytes: bytes,
    signedAtMillis: varint,
    state: enumeration(0, ["resolved", "transfer", "tap", "recovering"]),
  });
  return {
    locks: await Table.load(store, "lock/", lockRecordCodec),
    payments: await Table.load(store, "payment/", paymentRecordCodec),
    fundings: await Table.load(store, "funding/", signedOperationCodec),
  };
}

/** Returns the unsigned remainder of each proven lock whose fallback time is after `minFallbackTimeMillis`. */
export function listSpendableRanges(locks: ReadonlyMap<Hex, LockRecord>, minFallbackTimeMillis: bigint): Selection[] {
  return [...locks].flatMap(([lockId, { lock, proof, nextOffset }]) =>
    proof !== undefined && nextOffset < lock.amount && lock.terms.fallbackTimeMillis > minFallbackTimeMillis
      ? [{ input: { lockId, offset: nextOffset, amount: lock.amount - nextOffset }, provenLock: { lock, proof } }]
      : [],
  );
}

function takeRanges(ranges: readonly Selection[], amount: bigint): Selection[] | undefined {
  const selections: Selection[] = [];
  for (const { input, provenLock } of ranges.slice(0, MAX_INPUT_COUNT)) {
    const missingAmount = amount - sumAmounts(selections.map((selection) => selection.input));
    if (input.amount >= missingAmount)
      return [...selections, { input: { ...input, amount: missingAmount }, provenLock }];
    selections.push({ input, provenLock });
  }
  return undefined;
}

/**
 * Returns inputs of one committee that sum to `amount`, in the order of their lock IDs. It prefers the locks that expire
 * first, and takes the largest ones if those need too many inputs.
 */
export function selectInputs(ranges: readonly Selection[], amount: bigint): Selection[] | undefined {
  const getTerms = (range: Selection) => range.provenLock.lock.terms;
  const byExpiry = ranges.toSorted((a, b) => Number(getTerms(a).fallbackTimeMillis - getTerms(b).fallbackTimeMillis));
  for (const committeeId of new Set(byExpiry.map((range) => getTerms(range).committeeId))) {
    const candidates = byExpiry.filter((range) => getTerms(range).committeeId === committeeId);
    const selections =
      takeRanges(candidates, amount) ??
      takeRanges(
        candidates.toSorted((a, b) => Number(b.input.amount - a.input.amount)),
        amount,
      );
    if (selections !== undefined) return selections.sort((a, b) => (a.input.lockId < b.input.lockId ? -1 : 1));
  }
  return undefined;
}
