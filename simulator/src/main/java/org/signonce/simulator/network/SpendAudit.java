package org.signonce.simulator.network;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.protocol.Input;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Compares what the ledger reports for each spend with what the rules prescribe, once no certificate, claim or refund is
 * in transit. The reported amounts then determine the exact funds of every key.
 */
final class SpendAudit {
    /** A spend whose certificate the ledger has taken. */
    private record Certified(Spend spend, SpendDetails details, Decision decision) {
        long getConsumedAmount() {
            return details.lockPaidAmount() + details.returnedAmount();
        }
    }

    private final Testbed testbed;
    private final BlockingLedger ledger;
    private final Map<Hash, Certified> certified = new LinkedHashMap<>();

    /** Reads the state of {@code spends}, which must include every spend that has a quorum. */
    SpendAudit(Testbed testbed, BlockingLedger ledger, List<Spend> spends) {
        this.testbed = testbed;
        this.ledger = ledger;
        List<SpendDetails> allDetails = ledger.getSpendDetails(spends);
        for (int index = 0; index < spends.size(); index++) {
            SpendDetails details = allDetails.get(index);
            Decision decision = details.status().certificate();
            if (decision != null) {
                certified.put(spends.get(index).id(), new Certified(spends.get(index), details, decision));
            }
        }
    }

    /** Returns by how much all spends together have changed the funds of each owner and payee. */
    Map<PublicKey, Long> sumChanges() {
        Map<PublicKey, Long> changes = new LinkedHashMap<>();
        for (Certified entry : certified.values()) {
            long refundedAmount = entry.details().refunds().getOrderedAmount();
            changes.merge(entry.spend().payee().key(), entry.details().getPaidAmount() - refundedAmount, Long::sum);
            changes.merge(
                    entry.spend().owner(), refundedAmount - entry.details().lockPaidAmount(), Long::sum);
        }
        return changes;
    }

    void checkSale(Sale sale) {
        Certified entry = certified.get(sale.spend.id());
        if (sale.state == Sale.State.ACCEPTED) {
            testbed.require(entry != null, () -> "P3: the ledger does not hold the accepted " + sale);
            checkAcceptedSale(sale, Objects.requireNonNull(entry));
        } else if (entry != null) {
            SpendDetails details = entry.details();
            testbed.require(
                    details.getPaidAmount() == details.refunds().getOrderedAmount() && details.outstandingAmount() == 0,
                    () -> "P4: the merchant keeps money of %s: %s".formatted(sale, details));
        }
    }

    private void checkAcceptedSale(Sale sale, Certified entry) {
        SpendDetails details = entry.details();
        testbed.require(
                details.status().reversal() == null,
                () -> Rule.NAMED_REVERSAL.describeViolation("%s is reversed: %s", sale, details));
        boolean isClaim = entry.decision().outcome() == Outcome.CLAIMED;
        boolean allowsClaims = testbed.scenario.operators().allowsDoubleCertificates(sale.spend.committeeId());
        boolean mayBeUnderpaid = isClaim && testbed.scenario.settings().hasSmallBonds();
        testbed.require(
                (allowsClaims || !isClaim)
                        && details.getPaidAmount()
                                        + (sale.spend.isHold() ? details.returnedAmount() : 0)
                                        + (mayBeUnderpaid ? details.outstandingAmount() : 0)
                                == sale.spend.amount(),
                () -> Rule.PAID_IN_FULL.describeViolation("%s for %d has %s", sale, sale.spend.amount(), details));
        long refundedAmount = details.refunds().getOrderedAmount();
        testbed.require(
                refundedAmount == sale.acknowledgedRefund || refundedAmount == sale.requestedRefund,
                () -> "%s has %s after a refund of %d".formatted(sale, details, sale.requestedRefund));
        if (isClaim) {
            testbed.counters.increment(
                    details.outstandingAmount() > 0 ? "accepted_claims.underpaid" : "accepted_claims.paid");
        }
    }

    /** Requires that the cheater's live locks have paid each coin once, to one of the first certificates that name it. */
    void checkPartialPayments(CheaterWallet wallet) {
        Map<Hash, Long> reclaimHeights = new HashMap<>();
        for (ProvenLock lock : wallet.listExpiringLocks()) {
            reclaimHeights.put(
                    wallet.getLockId(lock),
                    testbed.directory
                            .parameters()
                            .getFirstHeightAtOrAfter(lock.lock().fallbackTimeMillis()));
        }
        List<Certified> entries = certified.values().stream()
                .filter(entry -> entry.spend().owner().equals(wallet.getKey()))
                .toList();
        Map<Input, Long> releaseHeights = ledger.readReleaseHeights(
                wallet.getKey(),
                entries.stream()
                        .mapToLong(entry -> entry.decision().height())
                        .max()
                        .orElse(0));
        Map<Hash, BitSet> namedCoins = new HashMap<>();
        for (Certified entry : entries) {
            long height = entry.decision().height();
            List<Input> liveInputs = entry.spend().inputs().stream()
                    .filter(input -> height <= reclaimHeights.getOrDefault(input.lockId(), Long.MAX_VALUE))
                    .toList();
            liveInputs.forEach(input -> namedCoins
                    .computeIfAbsent(input.lockId(), _ -> new BitSet())
                    .set((int) input.offset(), (int) input.end()));
            // The order of the certificates inside a batch is unknown.
            long minAmount = countOtherCoins(
                    liveInputs,
                    entries,
                    other -> !other.equals(entry) && other.decision().height() <= height,
                    listReleasedRanges(releaseHeights, height));
            long maxAmount = countOtherCoins(
                    liveInputs,
                    entries,
                    other -> other.decision().height() < height,
                    listReleasedRanges(releaseHeights, height - 1));
            long amount = entry.getConsumedAmount();
            testbed.require(
                    minAmount <= amount && amount <= maxAmount,
                    () -> Rule.PARTIAL_PAYMENT.describeViolation(
                            "the locks paid %d of spend %s, expected %d to %d: %s",
                            amount, entry.spend().id(), minAmount, maxAmount, entry.details()));
            if (0 < amount && amount < entry.spend().amount()) {
                testbed.counters.increment("partial_payments");
            }
        }
        releaseHeights
                .keySet()
                .forEach(range -> namedCoins
                        .getOrDefault(range.lockId(), new BitSet())
                        .clear((int) range.offset(), (int) range.end()));
        long consumedAmount =
                entries.stream().mapToLong(Certified::getConsumedAmount).sum();
        long namedAmount =
                namedCoins.values().stream().mapToLong(BitSet::cardinality).sum();
        testbed.require(
                consumedAmount == namedAmount,
                () -> Rule.PARTIAL_PAYMENT.describeViolation(
                        "certificates name %d coins of live locks, which paid %d", namedAmount, consumedAmount));
    }

    private static List<Input> listReleasedRanges(Map<Input, Long> releaseHeights, long maxHeight) {
        return releaseHeights.entrySet().stream()
                .filter(release -> release.getValue() <= maxHeight)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns how many coins of {@code inputs} are neither {@code released} nor in an entry that matches {@code precedes}. */
    private static long countOtherCoins(
            List<Input> inputs, List<Certified> entries, Predicate<Certified> precedes, List<Input> released) {
        long count = 0;
        for (Input input : inputs) {
            BitSet taken = new BitSet();
            Stream.concat(
                            released.stream(),
                            entries.stream().filter(precedes).flatMap(entry -> entry.spend().inputs().stream()))
                    .filter(other -> other.lockId().equals(input.lockId()))
                    .filter(other -> other.offset() < input.end() && input.offset() < other.end())
                    .forEach(other -> taken.set((int) Math.max(0, other.offset() - input.offset()), (int)
                            Math.min(input.amount(), other.end() - input.offset())));
            count += input.amount() - taken.cardinality();
        }
        return count;
    }

    /** Requires that an accepted payment of the first claim window is underpaid only if such payments emptied the bonds. */
    void checkClaimRanks(List<Sale> sales) {
        Set<Hash> saleIds = sales.stream().map(sale -> sale.spend.id()).collect(Collectors.toSet());
        List<Certified> claims = certified.values().stream()
                .filter(entry -> entry.decision().outcome() == Outcome.CLAIMED)
                .toList();
        long windowEndHeight = claims.stream()
                        .mapToLong(claim -> claim.decision().height())
                        .min()
                        .orElse(0)
                + NetworkScenario.ACCEPT_MARGIN_MILLIS / NetworkScenario.BATCH_INTERVAL_MILLIS;
        long unpaidAmount = claims.stream()
                .filter(claim ->
                        saleIds.contains(claim.spend().id()) && claim.decision().height() < windowEndHeight - 1)
                .mapToLong(claim -> claim.details().outstandingAmount())
                .sum();
        if (unpaidAmount == 0) {
            return;
        }
        long divertedAmount = claims.stream()
                        .filter(claim -> !saleIds.contains(claim.spend().id()))
                        .mapToLong(claim -> claim.details().bondPaidAmount())
                        .sum()
                + testbed.listColluders().stream()
                        .mapToLong(operator -> ledger.getBond(operator).amount())
                        .sum();
        // Each share of each bond is rounded down.
        long roundingAmount = claims.stream()
                        .filter(claim -> saleIds.contains(claim.spend().id()))
                        .count()
                * testbed.scenario.operators().colluderCount();
        testbed.require(
                divertedAmount < roundingAmount,
                () -> Rule.CLAIM_RANK.describeViolation(
                        "merchants lack %d, but the bonds kept %d or paid it to others", unpaidAmount, divertedAmount));
    }
}
