import { bool, bytes, encode, type Hex } from "./codec.js";
import { computeHash, keyCodec } from "./crypto.js";
import { type PaymentId, paymentIdCodec } from "./objects.js";
import type { Change, Store } from "./store.js";
import { Table } from "./table.js";

export const MAX_DIGEST_COUNT = 2 ** 15;
const FILTER_BITS = 2 ** 25;
const HASH_COUNT = 16;
const FILTER_KEY = "1";

/** Leaves out the amount, so that a payment ID is paid once whatever the amount. */
export function computeInvoiceDigest(networkId: Hex, owner: Hex, merchant: Hex, paymentId: PaymentId): Hex {
  const parts = [encode(keyCodec, owner), encode(keyCodec, merchant), encode(paymentIdCodec, paymentId)];
  return computeHash(networkId, "wallet/paid-invoice", ...parts).slice(0, 16);
}

/** Double hashing; the odd step makes the indexes of one digest distinct. */
function listBitIndexes(digest: Hex): number[] {
  const first = Number.parseInt(digest.slice(0, 8), 16);
  const step = (Number.parseInt(digest.slice(8), 16) | 1) >>> 0;
  return Array.from({ length: HASH_COUNT }, (_, index) => (first + index * step) % FILTER_BITS);
}

/**
 * The 64-bit digests of all signed invoices. They move into a Bloom filter of 4 MiB whenever there are too many, so none
 * is ever lost. A false positive refuses an unpaid invoice: 2 in 10 million after a million payments.
 */
export class PaidInvoices {
  private constructor(
    readonly digests: Table<boolean>,
    readonly filters: Table<Uint8Array>,
  ) {}

  static async load(store: Store): Promise<PaidInvoices> {
    return new PaidInvoices(await Table.load(store, "invoice/", bool), await Table.load(store, "filter/", bytes));
  }

  has(digest: Hex): boolean {
    const filter = this.filters.entries.get(FILTER_KEY);
    const isSet = (index: number) => ((filter?.[index >> 3] ?? 0) & (1 << (index & 7))) !== 0;
    return this.digests.entries.has(digest) || listBitIndexes(digest).every(isSet);
  }

  /** Returns changes that must be written together. */
  add(digest: Hex): Change[] {
    if (this.digests.entries.size < MAX_DIGEST_COUNT) return [this.digests.set(digest, true)];
    const filter = this.filters.entries.get(FILTER_KEY) ?? new Uint8Array(FILTER_BITS / 8);
    const storedDigests = [...this.digests.entries.keys()];
    for (const index of [digest, ...storedDigests].flatMap(listBitIndexes)) {
      filter[index >> 3] = (filter[index >> 3] ?? 0) | (1 << (index & 7));
    }
    return [this.filters.set(FILTER_KEY, filter), ...storedDigests.map((stored) => this.digests.delete(stored))];
  }
}
