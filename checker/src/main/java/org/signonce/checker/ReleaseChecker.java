package org.signonce.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.signonce.checker.CommitteeTable.Committee;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry.Release;
import org.signonce.checker.wire.LedgerEntry.StatedRecord;
import org.signonce.checker.wire.LockFields;
import org.signonce.checker.wire.SpendFields.Range;

/** Checks that the statements of each release justify it, and contradict no vote of an honest operator. */
final class ReleaseChecker {
    private final CheckContext context;
    private final Findings findings;
    private final BucketHistory bucket;

    ReleaseChecker(CheckContext context, BucketHistory bucket) {
        this.context = context;
        this.findings = context.findings();
        this.bucket = bucket;
    }

    void checkReleases() {
        for (LockEvents lock : bucket.locks.values()) {
            if (!lock.releases.isEmpty()) {
                lock.releases.forEach((position, release) -> checkRelease(lock, position, release));
                countRanges(lock);
            }
        }
    }

    private void checkRelease(LockEvents history, EntryPosition position, Release release) {
        LockFields lock = history.lock;
        Committee committee = context.committees().getCommittee(release.committeeId());
        if (lock == null
                || !lock.terms().owner().equals(release.owner())
                || lock.terms().committeeId() != release.committeeId()
                || release.coins().stream().anyMatch(coins -> coins.end() > lock.amount())
                || release.records().stream()
                        .anyMatch(record ->
                                record.memberIndex() >= committee.operators().size())) {
            findings.addViolation(
                    Check.RELEASE_UNJUSTIFIED, "the release of %s does not match its lock", release.coins());
            return;
        }
        if (history.isReclaimedBefore(position)) {
            findings.addViolation(Check.RANGE_PAID_TWICE, "%s were released after their reclaim", release.coins());
        }
        for (Range coins : release.coins()) {
            // The denials change only at the bounds of a record.
            long denialCount = LongStream.concat(
                            LongStream.of(coins.start()),
                            release.records().stream()
                                    .flatMapToLong(record -> LongStream.of(
                                            record.coins().start(),
                                            record.coins().end())))
                    .filter(coin -> coins.start() <= coin && coin < coins.end())
                    .distinct()
                    .map(coin -> countDenials(release, position, coin))
                    .min()
                    .orElse(0);
            if (denialCount < committee.threshold()) {
                findings.addViolation(
                        Check.RELEASE_UNJUSTIFIED,
                        "batch %d released %s with %d denials, expected %d",
                        position.height(),
                        coins,
                        denialCount,
                        committee.threshold());
            }
        }
        release.records()
                .forEach(record -> checkVotes(
                        history, position, record, committee.operators().get(record.memberIndex())));
    }

    /** Returns how many members deny the unvoided spend of {@code coin} that most of them name. */
    private long countDenials(Release release, EntryPosition position, long coin) {
        long statingMask = 0;
        Map<Bytes32, Long> holderMasks = new HashMap<>();
        for (StatedRecord record : release.records()) {
            if (record.coins().start() <= coin && coin < record.coins().end()) {
                statingMask |= 1L << record.memberIndex();
                SpendEvents named = bucket.spends.get(record.spendId());
                if (!record.spendId().equals(StatedRecord.RELEASED)
                        && (named == null || !named.isVoidedBefore(position))) {
                    holderMasks.merge(record.spendId(), 1L << record.memberIndex(), (first, second) -> first | second);
                }
            }
        }
        return Long.bitCount(statingMask)
                - holderMasks.values().stream().mapToLong(Long::bitCount).max().orElse(0);
    }

    private void checkVotes(LockEvents lock, EntryPosition position, StatedRecord record, Bytes32 operator) {
        for (LockEvents.Use use : lock.uses) {
            SpendEvents denied = use.spend();
            if (!use.overlaps(record.coins())
                    || (denied.voterMask >>> record.memberIndex() & 1) == 0
                    || denied.spend.id().equals(record.spendId())) {
                continue;
            }
            long voteTimeMillis = denied.getShownTimeMillis(record.memberIndex());
            Long sealTimeMillis = context.deadlines().findSealTimeMillis(position.height());
            if (!context.committees().isEquivocator(operator)) {
                findings.addViolation(
                        Check.DOUBLE_SIGNATURE,
                        "operator %s voted for spend %s and denied it",
                        operator,
                        denied.spend.id());
            } else if (voteTimeMillis != EvidenceArrivals.NEVER) {
                // The statement had reached the ledger by the seal of its release.
                long statementTimeMillis = sealTimeMillis == null ? EvidenceArrivals.NEVER : sealTimeMillis;
                findings.addCount("denials_shown", 1);
                context.evidence()
                        .checkDelay(
                                operator,
                                Set.of(denied.spend.id()),
                                Math.max(voteTimeMillis, statementTimeMillis),
                                findings);
            }
        }
    }

    /** Adjoining ranges count once, however many releases returned them. */
    private void countRanges(LockEvents lock) {
        List<Range> ranges = lock.releases.values().stream()
                .filter(release -> bucket.recordedOwners.contains(release.owner()))
                .flatMap(release -> release.coins().stream())
                .toList();
        Set<Long> ends = ranges.stream().map(Range::end).collect(Collectors.toSet());
        findings.addCount(
                "released_ranges",
                ranges.stream().filter(range -> !ends.contains(range.start())).count());
    }
}
