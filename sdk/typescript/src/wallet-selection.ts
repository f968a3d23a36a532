import { type Hex, VARINT_LIMIT } from "./codec.js";
import { type Input, MAX_INPUT_COUNT, type ProvenLock, sumAmounts } from "./objects.js";
import { type CommitteePenalty, getMinimum, type LockRecord } from "./wallet-state.js";

/** The largest locks, which a merge leaves alone. */
const UNMERGED_LOCK_COUNT = 2;
/** Two more locks may arrive during a merge before one spend can no longer take all. */
const MAX_LOCK_COUNT = MAX_INPUT_COUNT - 2;

export type Selection = { input: Input; provenLock: ProvenLock };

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
 * Returns inputs of one committee that sum to `amount`, in the order of their lock IDs. It prefers the lowest penalty,
 * then the locks that expire first, and takes the largest ones if those need too many inputs.
 */
export function selectInputs(
  ranges: readonly Selection[],
  amount: bigint,
  penalties: readonly CommitteePenalty[] = [],
): Selection[] | undefined {
  const getPenalty = (id: number) => penalties.find(({ committeeId }) => committeeId === id)?.penalty ?? 0;
  const getTerms = (range: Selection) => range.provenLock.lock.terms;
  const byExpiry = ranges.toSorted((a, b) => Number(getTerms(a).fallbackTimeMillis - getTerms(b).fallbackTimeMillis));
  const committeeIds = [...new Set(byExpiry.map((range) => getTerms(range).committeeId))];
  for (const committeeId of committeeIds.sort((a, b) => getPenalty(a) - getPenalty(b))) {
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

export function sumRanges(ranges: readonly Selection[]): bigint {
  return sumAmounts(ranges.map(({ input }) => input));
}

/** Divides up to `maxAmount` of `ranges` into the inputs of spends of at most `maxSpendAmount`. A range is in one spend at most. */
export function planSpends(
  ranges: readonly Selection[],
  maxAmount = VARINT_LIMIT,
  maxSpendAmount = VARINT_LIMIT,
): Selection[][] {
  const getCommitteeId = (range: Selection) => range.provenLock.lock.terms.committeeId;
  const spends: Selection[][] = [];
  let budget = maxAmount;
  for (const committeeId of new Set(ranges.map(getCommitteeId))) {
    let unused = ranges.filter((range) => getCommitteeId(range) === committeeId);
    while (unused.length > 0 && budget > 0n) {
      const chunk = unused.slice(0, MAX_INPUT_COUNT);
      const amount = getMinimum(sumRanges(chunk), getMinimum(budget, maxSpendAmount));
      const selections = selectInputs(chunk, amount) as Selection[];
      const isUnused = (range: Selection) => selections.every(({ input }) => input.lockId !== range.input.lockId);
      unused = chunk.filter(isUnused).concat(unused.slice(MAX_INPUT_COUNT));
      spends.push(selections);
      budget -= amount;
    }
  }
  return spends;
}

/**
 * Returns, for each of `groups`, the ranges for which `shouldMove` holds, and its smallest others if all groups together have
 * too many for one spend. Ranges of different groups are never merged.
 */
export function listMovingRanges(
  groups: readonly Selection[][],
  shouldMove: (range: Selection) => boolean,
  maxLockAmount = VARINT_LIMIT,
): Selection[][] {
  const isFragmented = groups.flat().filter((range) => !shouldMove(range)).length > MAX_LOCK_COUNT;
  return groups.map((ranges) => {
    const staying = ranges
      .filter((range) => !shouldMove(range))
      .sort((a, b) => Number(b.input.amount - a.input.amount));
    // Any two of these fit into one new lock, so each merge reduces the number of locks.
    const mergeable = staying.slice(UNMERGED_LOCK_COUNT).filter(({ input }) => input.amount <= maxLockAmount / 2n);
    if (isFragmented && mergeable.length > 1) staying.length -= mergeable.length;
    return ranges.filter((range) => !staying.includes(range));
  });
}
