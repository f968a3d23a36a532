import type { Hex } from "./codec.js";
import type { RecordedRange } from "./guarantor.js";
import type { Interval } from "./ledger.js";
import type { Committee, Input } from "./objects.js";
import type { WaitingRange } from "./wallet-state.js";

/** Beyond this many recovery spends, neighbors are merged, so that a liar cannot fragment the range. */
const MAX_RECOVERY_COUNT = 32;

type Segment = Interval & { clearAnswers: readonly Answer[] };
/** One operator's records, which are complete only for the coins below `knownEnd`. */
export type Answer = { records: readonly RecordedRange[]; knownEnd: bigint };
/** What the unconvicted members of a committee have recorded in one range. */
export type Probe = { committee: Committee; range: Input; answers: readonly Answer[] };
export type RecoveryPlan = { recoveries: Input[]; waitingRanges: WaitingRange[] };

function convertRange({ offset, amount }: Input): Interval {
  return { start: offset, end: offset + amount };
}

function findRecords({ records }: Answer, { start, end }: Interval): RecordedRange[] {
  return records.filter((record) => record.start < end && start < record.end);
}

function isClear(answer: Answer, interval: Interval): boolean {
  return interval.end <= answer.knownEnd && findRecords(answer, interval).length === 0;
}

/** Returns whether k operators may still vote for the spend `spendId`, whose inputs `probes` cover. */
export function canCertify(probes: readonly Probe[], spendId: Hex): boolean {
  const { committee, answers } = probes[0] as Probe;
  const mayVote = (_: Answer, index: number) =>
    probes
      .flatMap((probe) => findRecords(probe.answers[index] as Answer, convertRange(probe.range)))
      .every((record) => record.spendId === spendId);
  return answers.filter(mayVote).length >= committee.threshold;
}

/** Treats the records of a spend that can never get k votes as refusals of every spend. */
export function excludeSpend(probe: Probe, spendId: Hex): Probe {
  return excludeRecords(probe, (record) => record.spendId === spendId);
}

/** A spend that overlaps settled coins can never get k votes, whichever device signed it. */
export function excludeOverlaps(probe: Probe, settledRanges: readonly Interval[]): Probe {
  return excludeRecords(probe, (record) =>
    settledRanges.some(({ start, end }) => record.start < end && start < record.end),
  );
}

/** Treats the matching records as refusals of every spend. */
function excludeRecords(probe: Probe, isExcluded: (record: RecordedRange) => boolean): Probe {
  const answers = probe.answers.map(({ records, knownEnd }) => ({
    records: records.map((record) => (isExcluded(record) ? { ...record, spendId: undefined } : record)),
    knownEnd,
  }));
  return { ...probe, answers };
}

/** Cuts the range at every bound that an operator reports. */
function listSegments({ range, answers }: Probe): Segment[] {
  const whole = convertRange(range);
  const bounds = answers
    .flatMap(({ records }) => records.flatMap(({ start, end }) => [start, end]))
    .filter((bound) => whole.start < bound && bound < whole.end);
  const ends = [...new Set([...bounds, whole.end])].sort((a, b) => Number(a - b));
  return ends.map((end, index) => {
    const interval = { start: ends[index - 1] ?? whole.start, end };
    return { ...interval, clearAnswers: answers.filter((answer) => isClear(answer, interval)) };
  });
}

/** Without `isGreedy`, merges only where no vote is lost: a spare vote covers an operator that fails. */
function mergeSegments(segments: readonly Segment[], threshold: number, isGreedy: boolean): Segment[] {
  const merged: Segment[] = [];
  for (const segment of segments) {
    const last = merged.at(-1);
    const clearAnswers = segment.clearAnswers.filter((answer) => last?.clearAnswers.includes(answer));
    const isLossless = [segment, last].every((side) => side?.clearAnswers.length === clearAnswers.length);
    if (last !== undefined && clearAnswers.length >= threshold && (isGreedy || isLossless)) {
      merged[merged.length - 1] = { start: last.start, end: segment.end, clearAnswers };
    } else {
      merged.push(segment);
    }
  }
  return merged;
}

function findReason({ committee, answers }: Probe, segment: Segment): WaitingRange["reason"] {
  const records = answers.flatMap((answer) => findRecords(answer, segment).slice(0, 1));
  const possibleVoterCount = answers.length - records.length;
  if (possibleVoterCount >= committee.threshold) return "no_quorum";
  const countHolders = (spendId: Hex) => records.filter((record) => record.spendId === spendId).length;
  const maySettle = ({ spendId }: RecordedRange) =>
    spendId !== undefined && possibleVoterCount + countHolders(spendId) >= committee.threshold;
  return records.some(maySettle) ? "held_by_operators" : "conflict";
}

/** Divides the probed range into the spends to sign now and the coins that must wait. */
export function planRecovery(probe: Probe, computeRecoveryId: (range: Input) => Hex): RecoveryPlan {
  const { committee, range, answers } = probe;
  const hasQuorum = ({ clearAnswers }: Segment) => clearAnswers.length >= committee.threshold;
  const slice = ({ start, end }: Interval) => ({ lockId: range.lockId, offset: start, amount: end - start });
  const isUnfinishedRecovery = (record: RecordedRange) =>
    record.start < record.end &&
    record.end <= range.offset + range.amount &&
    record.spendId === computeRecoveryId(slice(record)) &&
    answers.filter(
      (answer) => isClear(answer, record) || answer.records.some((held) => held.spendId === record.spendId),
    ).length >= committee.threshold;

  let segments = mergeSegments(listSegments(probe), committee.threshold, false);
  if (segments.filter(hasQuorum).length > MAX_RECOVERY_COUNT) {
    segments = mergeSegments(segments, committee.threshold, true);
  }
  const plan: RecoveryPlan = { recoveries: [], waitingRanges: [] };
  let offset = range.offset;
  for (const segment of segments) {
    if (segment.start < offset) continue;
    const next = hasQuorum(segment)
      ? segment
      : answers
          .flatMap(({ records }) => records)
          .find((record) => record.start === segment.start && isUnfinishedRecovery(record));
    if (next !== undefined) {
      plan.recoveries.push(slice(next));
      offset = next.end;
      continue;
    }
    const reason = findReason(probe, segment);
    const last = plan.waitingRanges.at(-1);
    if (last?.reason === reason && convertRange(last.range).end === segment.start) {
      last.range.amount = segment.end - last.range.offset;
    } else {
      plan.waitingRanges.push({ range: slice(segment), reason });
    }
  }
  return plan;
}
