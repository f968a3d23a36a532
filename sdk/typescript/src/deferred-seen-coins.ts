import { count, encode, type Hex, list, prefixed, struct, varint } from "./codec.js";
import { hasOverlap, type Input, type Spend } from "./objects.js";
import type { Change, Store } from "./store.js";
import { getMaximum } from "./wallet-state.js";

const SEEN_PREFIX = "deferred-seen/";
const MAX_LOCK_COUNT = 100_000;
/** A lock with more ranges counts as seen up to its highest coin, which an honest wallet never goes below. */
const MAX_RANGE_COUNT = 256;

type Range = Omit<Input, "lockId">;
/** `sequence` orders the locks by their last use. */
type SeenLock = { sequence: number; ranges: readonly Range[] };

const seenLockCodec = prefixed(
  1,
  struct<SeenLock>({ sequence: count, ranges: list(struct<Range>({ offset: varint, amount: varint })) }),
);

function addRange(ranges: readonly Range[], { offset, amount }: Range): readonly Range[] {
  const last = ranges.at(-1);
  if (last !== undefined && last.offset + last.amount === offset)
    return ranges.with(-1, { offset: last.offset, amount: last.amount + amount });
  const added = [...ranges, { offset, amount }];
  if (added.length <= MAX_RANGE_COUNT) return added;
  return [{ offset: 0n, amount: added.map((range) => range.offset + range.amount).reduce(getMaximum) }];
}

/** The coins of the spends that a terminal has seen, for the locks that it has seen last. */
export class SeenCoins {
  private constructor(
    private readonly locksById: Map<Hex, SeenLock>,
    private sequence: number,
  ) {}

  static async load(store: Store): Promise<SeenCoins> {
    const entries = [...(await store.readAll(SEEN_PREFIX, seenLockCodec))].sort(
      ([, a], [, b]) => a.sequence - b.sequence,
    );
    return new SeenCoins(new Map(entries), entries.at(-1)?.[1].sequence ?? 0);
  }

  overlaps({ inputs }: Spend): boolean {
    return inputs.some(({ lockId }) =>
      hasOverlap(
        inputs,
        (this.locksById.get(lockId)?.ranges ?? []).map((range) => ({ lockId, ...range })),
      ),
    );
  }

  /** Returns the changes that the caller writes with its tap. */
  add({ inputs }: Spend): Change[] {
    const { locksById } = this;
    return inputs.flatMap(({ lockId, ...range }) => {
      const lock = { sequence: ++this.sequence, ranges: addRange(locksById.get(lockId)?.ranges ?? [], range) };
      locksById.delete(lockId);
      locksById.set(lockId, lock);
      const change = { key: SEEN_PREFIX + lockId, value: encode(seenLockCodec, lock) };
      if (locksById.size <= MAX_LOCK_COUNT) return [change];
      const oldestId = locksById.keys().next().value as Hex;
      locksById.delete(oldestId);
      return [change, { key: SEEN_PREFIX + oldestId }];
    });
  }
}
