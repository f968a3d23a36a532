package org.signonce.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.signonce.checker.ClaimChecker.ClaimState;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry.PartialPayment;
import org.signonce.checker.wire.LedgerEntry.Release;
import org.signonce.checker.wire.LedgerEntry.SpendOutcome;
import org.signonce.checker.wire.SpendFields;
import org.signonce.checker.wire.SpendFields.Range;

/** Replays the locks that a claimed spend or a release names, and checks which of their coins each spend received. */
final class PartialPaymentChecker {
    private final CheckContext context;
    private final Findings findings;
    private final BucketHistory bucket;
    private final Set<Bytes32> spendsOverlappingSpentCoins = new HashSet<>();

    PartialPaymentChecker(CheckContext context, BucketHistory bucket) {
        this.context = context;
        this.findings = context.findings();
        this.bucket = bucket;
    }

    /** Also sets the paid amounts of the claimed spends and their locks, which later checks read. */
    void checkClaimedSpends() {
        bucket.locks.forEach((lockId, lock) -> {
            if (!lock.releases.isEmpty()
                    || lock.uses.stream().anyMatch(use -> use.spend().isClaim())) {
                replayLock(lockId, lock);
            }
        });
        for (SpendEvents history : bucket.spends.values()) {
            if (history.outcome != null) {
                checkSpend(history);
            }
        }
    }

    private void replayLock(Bytes32 lockId, LockEvents lock) {
        NavigableMap<Long, Long> spentEndsByStart = new TreeMap<>();
        List<LockEvents.Use> uses = lock.uses.stream()
                .filter(use -> use.spend().outcome != null)
                .sorted(Comparator.comparing(use -> use.spend().getSettlementPosition()))
                .toList();
        NavigableMap<EntryPosition, Release> releases = new TreeMap<>(lock.releases);
        for (LockEvents.Use use : uses) {
            SpendEvents history = use.spend();
            consumeReleases(releases.headMap(history.getSettlementPosition()), spentEndsByStart);
            Range input = new Range(lockId, use.start(), use.end());
            List<Range> unspent = listUnspentRanges(input, spentEndsByStart);
            if (!unspent.equals(List.of(input))) {
                spendsOverlappingSpentCoins.add(history.spend.id());
            }
            boolean isPaid = !history.isClaim()
                    || (context.facts().hasRulesVersion2(history.settlementHeight) && !lock.isReclaimedBefore(history));
            List<Range> paid = isPaid ? unspent : List.of();
            paid.forEach(range -> spentEndsByStart.put(range.start(), range.end()));
            if (history.isClaim()) {
                checkPaidCoins(history, lockId, lock, paid);
            }
        }
        consumeReleases(releases, spentEndsByStart);
    }

    /** Moves the coins of {@code releases} to {@code spentEndsByStart}. */
    private void consumeReleases(Map<EntryPosition, Release> releases, NavigableMap<Long, Long> spentEndsByStart) {
        for (Release release : releases.values()) {
            for (Range coins : release.coins()) {
                List<Range> unspent = listUnspentRanges(coins, spentEndsByStart);
                if (!unspent.equals(List.of(coins))) {
                    findings.addViolation(Check.RANGE_PAID_TWICE, "a release returned the consumed coins %s", coins);
                }
                unspent.forEach(range -> spentEndsByStart.put(range.start(), range.end()));
            }
        }
        releases.clear();
    }

    private static List<Range> listUnspentRanges(Range input, NavigableMap<Long, Long> spentEndsByStart) {
        List<Range> unspent = new ArrayList<>();
        Map.Entry<Long, Long> preceding = spentEndsByStart.lowerEntry(input.start());
        long start = preceding == null ? input.start() : Math.max(input.start(), preceding.getValue());
        for (Map.Entry<Long, Long> spent :
                spentEndsByStart.subMap(input.start(), input.end()).entrySet()) {
            if (start < spent.getKey()) {
                unspent.add(new Range(input.lockId(), start, spent.getKey()));
            }
            start = spent.getValue();
        }
        if (start < input.end()) {
            unspent.add(new Range(input.lockId(), start, input.end()));
        }
        return unspent;
    }

    private void checkPaidCoins(SpendEvents history, Bytes32 lockId, LockEvents lock, List<Range> expected) {
        List<Range> paid = listPartialPayments(history).stream()
                .flatMap(payment -> payment.coins().stream())
                .filter(range -> range.lockId().equals(lockId))
                .toList();
        if (!paid.equals(expected)) {
            findings.addViolation(
                    Check.PARTIAL_PAYMENT_MISMATCH,
                    "spend %s was paid %s, expected %s",
                    history.spend.id(),
                    paid,
                    expected);
        }
        for (Range range : paid) {
            history.partlyPaidAmount += range.end() - range.start();
            lock.partlyPaidAmount += range.end() - range.start();
        }
    }

    private void checkSpend(SpendEvents history) {
        SpendFields spend = history.spend;
        boolean overlapsSpentCoins = spendsOverlappingSpentCoins.contains(spend.id());
        if (history.isClaim() && !overlapsSpentCoins) {
            findings.addViolation(
                    Check.CLAIM_MISMATCH, "spend %s is a claim, but overlaps no settled spend", spend.id());
        } else if (!history.isClaim() && overlapsSpentCoins) {
            findings.addViolation(Check.RANGE_PAID_TWICE, "spend %s settled with coins that were spent", spend.id());
        }
        Bytes32 recipient = history.outcome == SpendOutcome.CLAIM_VOIDED ? spend.owner() : spend.payee();
        long amountToRecipient = 0;
        long totalAmount = 0;
        for (PartialPayment payment : listPartialPayments(history)) {
            amountToRecipient += payment.account().equals(recipient) ? payment.sumAmount() : 0;
            totalAmount += payment.sumAmount();
        }
        if (totalAmount != history.partlyPaidAmount || totalAmount != amountToRecipient) {
            findings.addViolation(
                    Check.PARTIAL_PAYMENT_MISMATCH,
                    "spend %s with outcome=%s has partial payments of %d, of which %d are from its inputs and %d go to account %s",
                    spend.id(),
                    history.outcome,
                    totalAmount,
                    history.partlyPaidAmount,
                    amountToRecipient,
                    recipient);
        }
        if (totalAmount > 0 && bucket.recordedOwners.contains(spend.owner())) {
            findings.addCount("partial_payments", 1);
        }
    }

    private List<PartialPayment> listPartialPayments(SpendEvents history) {
        ClaimState state = context.claims().findState(history.spend.id());
        return state == null ? List.of() : state.partialPayments;
    }
}
