package org.signonce.simulator.network;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.wallet.Balance;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.api.ledger.Totals;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Compares the ledger with the terminals' decisions once the faults have ended. Every merchant must hold exactly its
 * accepted sales less refunds, and every owner must have paid exactly for those, to the cent.
 */
record Audit(
        Testbed testbed,
        BlockingLedger blockingLedger,
        VoteMonitor votes,
        LedgerMonitor ledger,
        List<Checkout> checkouts) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(700);

    /** Polls until {@code check} returns null; fails with its last description of a mismatch after {@code timeout}. */
    void awaitMatch(Duration timeout, Supplier<@Nullable String> check) {
        long deadlineNanos = testbed.simulation.getNowNanos() + timeout.toNanos();
        for (String mismatch = check.get(); mismatch != null; mismatch = check.get()) {
            if (testbed.simulation.getNowNanos() > deadlineNanos) {
                throw testbed.simulation.createFailure(mismatch + " (after waiting " + timeout + ")", null);
            }
            testbed.simulation.runFor(POLL_INTERVAL);
        }
    }

    /** Checks every sale, and returns by how much the sales changed the funds of each owner and merchant. */
    Map<PublicKey, Long> checkSales() {
        Map<PublicKey, Long> changes = new HashMap<>();
        for (Checkout checkout : checkouts) {
            for (Checkout.Sale sale : checkout.listAcceptedSales()) {
                Spend spend = sale.spend;
                awaitMatch(
                        Duration.ofSeconds(30),
                        () -> blockingLedger.getSpendStatus(spend).certificate() == null
                                ? "P3: the ledger does not hold the accepted spend %s (%s)".formatted(spend.id(), sale)
                                : null);
                SpendStatus status = blockingLedger.getSpendStatus(spend);
                boolean isClaim = checkAcceptedSale(sale, status);
                changes.merge(spend.payee().key(), spend.amount() - status.refundedAmount(), Long::sum);
                changes.merge(spend.owner(), status.refundedAmount() - (isClaim ? 0 : spend.amount()), Long::sum);
            }
        }
        return changes;
    }

    /** Returns whether the sale is paid from a bond and not from its lock. */
    private boolean checkAcceptedSale(Checkout.Sale sale, SpendStatus status) {
        Decision decision = status.certificate();
        boolean isClaim = decision != null && decision.outcome() == Outcome.CLAIMED;
        boolean isSettled = decision != null && decision.outcome() == Outcome.SETTLED;
        testbed.require(
                status.reversal() == null
                        && (isSettled
                                || (isClaim
                                        && testbed.scenario
                                                .operators()
                                                .allowsDoubleCertificates(sale.spend.committeeId()))),
                () -> "P3: the accepted spend %s has status %s".formatted(sale.spend.id(), status));
        testbed.require(
                status.refundedAmount() == sale.acknowledgedRefund || status.refundedAmount() == sale.requestedRefund,
                () -> "spend %s has status %s after a refund of %d"
                        .formatted(sale.spend.id(), status, sale.requestedRefund));
        if (isClaim) {
            testbed.counters.increment("accepted_claims");
            awaitMatch(Duration.ofSeconds(15), () -> votes.hasEvidence() ? null : "P2: a claim has no evidence");
        }
        return isClaim;
    }

    @Nullable
    String describeMerchantMismatch(PublicKey merchant, long expected) {
        long balance = blockingLedger.getAccount(merchant).balance();
        return balance == expected ? null : "P4: a merchant holds %d, expected %d".formatted(balance, expected);
    }

    /** Requires the expected funds both on the ledger and usable in the wallet. */
    @Nullable
    String describeShopperMismatch(Shopper shopper, long expectedAfterSales) {
        PublicKey key = shopper.getKey();
        long expected = expectedAfterSales + sumTransfers(key);
        long funds = blockingLedger.getAccount(key).balance()
                + blockingLedger.listLocks(key).stream()
                        .mapToLong(LockStatus::getUnspentAmount)
                        .sum();
        Balance balance = shopper.getBalance();
        shopper.refreshWallet();
        if (funds == expected && balance != null && balance.spendable() + balance.account() == expected) {
            return null;
        }
        return "P4: owner %s holds %d on the ledger and %s in the wallet, expected %d"
                .formatted(key, funds, balance, expected);
    }

    /** Requires that all locks are reclaimed. Claims of the cheater's own spends may add to its account. */
    @Nullable
    String describeCheaterMismatch(Cheater cheater, long expectedAfterSales) {
        PublicKey key = cheater.getKey();
        long claimedAmount = ledger.getDecidedSpends().stream()
                .filter(decided -> decided.decision().outcome() == Outcome.CLAIMED)
                .filter(decided -> decided.spend().owner().equals(key))
                .mapToLong(decided -> decided.spend().amount())
                .sum();
        long balance = blockingLedger.getAccount(key).balance();
        return balance >= expectedAfterSales && balance <= expectedAfterSales + claimedAmount
                ? null
                : "P4: the cheater holds %d after its fallback times, expected %d plus claims of at most %d"
                        .formatted(balance, expectedAfterSales, claimedAmount);
    }

    /** Returns what wallet-to-wallet transfers added to the funds of {@code key}. */
    private long sumTransfers(PublicKey key) {
        long sum = 0;
        for (LedgerMonitor.DecidedSpend decided : ledger.getDecidedSpends()) {
            Spend spend = decided.spend();
            boolean isSale = checkouts.stream().anyMatch(checkout -> checkout.sales.containsKey(spend.id()));
            if (!isSale && spend.payee().key().equals(key)) {
                sum += spend.amount();
            }
            if (!isSale && spend.owner().equals(key) && decided.decision().outcome() != Outcome.CLAIMED) {
                sum -= spend.amount();
            }
        }
        return sum;
    }

    /** Checks the hash chain, and that every batch conserves the issued value. */
    void checkBatches(long firstFundedHeight) {
        long lastHeight = ledger.getSealedHeight();
        blockingLedger.awaitConfirmed(lastHeight);
        Hash previousHash = Hash.ZERO;
        for (long height = 0; height <= lastHeight; height++) {
            SealedBatch batch = blockingLedger.getBatch(
                    testbed.random.nextInt(testbed.scenario.settings().ledgerPartitionCount()), height);
            testbed.require(
                    batch.header().header().previousHash().equals(previousHash),
                    () -> "the hash chain is broken at " + batch.header().header());
            previousHash = batch.header().header().computeHash(testbed.networkId);
            List<Totals> totals =
                    batch.summaries().stream().map(PartitionSummary::totals).toList();
            long held = totals.stream()
                    .mapToLong(total -> total.accounts() + total.locks() + total.bonds())
                    .sum();
            testbed.require(
                    height < firstFundedHeight || held == blockingLedger.getIssuedAmount(),
                    () -> "conservation: %d was issued, but a batch has totals %s"
                            .formatted(blockingLedger.getIssuedAmount(), totals));
        }
    }
}
