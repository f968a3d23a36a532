package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.crypto.Hash;

/**
 * What a committee's operators have recorded in one range, and so which of its coins a new spend can get k votes for.
 * The answers are not signed. A wrong one can delay or strand a recovery, and cannot move value.
 *
 * @param answers one for each unconvicted member
 */
record RangeProbe(Committee committee, Input range, List<Answer> answers) {
    /** Beyond this many recovery spends, neighbors are merged, so that a liar cannot fragment the range. */
    private static final int MAX_RECOVERIES = 32;

    /** One operator's records, which are complete only for the coins below {@code knownEnd}. */
    record Answer(List<RecordedRange> records, long knownEnd) {
        static final Answer SILENT = new Answer(List.of(), 0);

        List<RecordedRange> findRecords(long start, long end) {
            return records.stream()
                    .filter(record -> record.start() < end && start < record.end())
                    .toList();
        }

        Answer excludeRecords(Predicate<RecordedRange> isExcluded) {
            return new Answer(
                    records.stream()
                            .map(record -> isExcluded.test(record)
                                    ? new RecordedRange(record.start(), record.end(), null)
                                    : record)
                            .toList(),
                    knownEnd);
        }

        boolean isClear(long start, long end) {
            return end <= knownEnd && findRecords(start, end).isEmpty();
        }
    }

    /** Divides the range into the spends to sign now, and the coins that must wait. */
    record Plan(List<Input> recoveries, List<WaitingRange> waitingRanges) {}

    private record Segment(long start, long end, BitSet clearOperators) {}

    /** Returns whether k operators may still vote for the spend {@code spendId}, whose inputs {@code probes} cover. */
    static boolean canCertify(List<RangeProbe> probes, Hash spendId) {
        RangeProbe first = probes.getFirst();
        long voterCount = IntStream.range(0, first.answers.size())
                .filter(index -> probes.stream()
                        .flatMap(probe ->
                                probe.answers.get(index).findRecords(probe.range.offset(), probe.range.end()).stream())
                        .allMatch(record -> spendId.equals(record.spendId())))
                .count();
        return voterCount >= first.committee.threshold();
    }

    /** Treats the records of a spend that can never get k votes as refusals of every spend. */
    RangeProbe excludeSpend(Hash spendId) {
        return excludeRecords(record -> spendId.equals(record.spendId()));
    }

    /** A spend that overlaps settled coins can never get k votes, whichever device signed it. */
    RangeProbe excludeOverlaps(IntervalSet settledRanges) {
        return excludeRecords(record -> settledRanges.overlaps(record.start(), record.end()));
    }

    private RangeProbe excludeRecords(Predicate<RecordedRange> isExcluded) {
        return new RangeProbe(
                committee,
                range,
                answers.stream()
                        .map(answer -> answer.excludeRecords(isExcluded))
                        .toList());
    }

    /** @param recoveryIds returns the ID of the recovery spend of a range */
    Plan planRecovery(Function<Input, Hash> recoveryIds) {
        Plan plan = new Plan(new ArrayList<>(), new ArrayList<>());
        List<Segment> segments = mergeSegments(listSegments(), false);
        if (segments.stream().filter(this::hasQuorum).count() > MAX_RECOVERIES) {
            segments = mergeSegments(segments, true);
        }
        long offset = range.offset();
        for (Segment segment : segments) {
            if (segment.start() < offset) {
                continue;
            }
            Input next = hasQuorum(segment)
                    ? slice(segment.start(), segment.end())
                    : findUnfinishedRecovery(segment.start(), recoveryIds);
            if (next != null) {
                plan.recoveries().add(next);
                offset = next.end();
            } else {
                addWaitingRange(plan.waitingRanges(), segment);
            }
        }
        return plan;
    }

    /** Cuts the range at every bound that an operator reports. */
    private List<Segment> listSegments() {
        NavigableSet<Long> bounds = new TreeSet<>(List.of(range.end()));
        for (Answer answer : answers) {
            answer.records().forEach(record -> bounds.addAll(List.of(record.start(), record.end())));
        }
        List<Segment> segments = new ArrayList<>();
        long start = range.offset();
        for (long end : bounds.subSet(range.offset(), false, range.end(), true)) {
            BitSet clearOperators = new BitSet();
            for (int index = 0; index < answers.size(); index++) {
                clearOperators.set(index, answers.get(index).isClear(start, end));
            }
            segments.add(new Segment(start, end, clearOperators));
            start = end;
        }
        return segments;
    }

    /** Without {@code isGreedy}, merges only where no vote is lost: a spare vote covers an operator that fails. */
    private List<Segment> mergeSegments(List<Segment> segments, boolean isGreedy) {
        List<Segment> merged = new ArrayList<>(List.of(segments.getFirst()));
        for (Segment segment : segments.subList(1, segments.size())) {
            Segment last = merged.getLast();
            Segment union = new Segment(
                    last.start(), segment.end(), (BitSet) last.clearOperators().clone());
            union.clearOperators().and(segment.clearOperators());
            if (hasQuorum(union) && (isGreedy || last.clearOperators().equals(segment.clearOperators()))) {
                merged.set(merged.size() - 1, union);
            } else {
                merged.add(segment);
            }
        }
        return merged;
    }

    /** Returns the range of an earlier recovery spend at {@code start} that gets k votes if it is sent again. */
    private @Nullable Input findUnfinishedRecovery(long start, Function<Input, Hash> recoveryIds) {
        return answers.stream()
                .flatMap(answer -> answer.records().stream())
                .filter(record -> record.start() == start && record.end() <= range.end())
                .filter(record -> recoveryIds.apply(slice(start, record.end())).equals(record.spendId()))
                .filter(record -> countVoters(record) >= committee.threshold())
                .map(record -> slice(start, record.end()))
                .findFirst()
                .orElse(null);
    }

    private long countVoters(RecordedRange record) {
        return answers.stream()
                .filter(answer -> answer.isClear(record.start(), record.end())
                        || answer.records().contains(record))
                .count();
    }

    private void addWaitingRange(List<WaitingRange> waitingRanges, Segment segment) {
        WaitingRange.Reason reason = findReason(segment);
        long start = segment.start();
        if (!waitingRanges.isEmpty()
                && waitingRanges.getLast().reason() == reason
                && waitingRanges.getLast().range().end() == start) {
            start = waitingRanges.removeLast().range().offset();
        }
        waitingRanges.add(new WaitingRange(slice(start, segment.end()), reason));
    }

    private WaitingRange.Reason findReason(Segment segment) {
        int possibleVoterCount = 0;
        Map<Hash, Integer> holderCounts = new HashMap<>();
        for (Answer answer : answers) {
            List<RecordedRange> records = answer.findRecords(segment.start(), segment.end());
            Hash spendId = records.isEmpty() ? null : records.getFirst().spendId();
            possibleVoterCount += records.isEmpty() ? 1 : 0;
            if (spendId != null) {
                holderCounts.merge(spendId, 1, Integer::sum);
            }
        }
        if (possibleVoterCount >= committee.threshold()) {
            return WaitingRange.Reason.NO_QUORUM;
        }
        int holderCount = holderCounts.values().stream().reduce(0, Math::max);
        return possibleVoterCount + holderCount >= committee.threshold()
                ? WaitingRange.Reason.HELD_BY_OPERATORS
                : WaitingRange.Reason.CONFLICT;
    }

    private boolean hasQuorum(Segment segment) {
        return segment.clearOperators().cardinality() >= committee.threshold();
    }

    private Input slice(long start, long end) {
        return new Input(range.lockId(), start, end - start);
    }
}
