package org.signonce.simulator.network;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.wallet.Balance;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.api.ledger.Totals;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Compares the ledger with the terminals' decisions once the faults have ended. Every merchant must hold exactly what its
 * accepted sales were paid less refunds, and every owner must have paid exactly for those, to the coin.
 */
record Audit(Testbed testbed, BlockingLedger blockingLedger, VoteMonitor votes, ReceiptMonitor ledger) {
    /** Covers a lock that is stranded just after its creation, or a withheld certificate and its claim window. */
    static final Duration SETTLEMENT_TIMEOUT = Duration.ofMinutes(4);

    void checkFunds(List<Merchant> merchants, List<Shopper> shoppers, CheaterWallet cheater) {
        awaitClaimPayments(cheater);
        List<Sale> sales =
                merchants.stream().flatMap(merchant -> merchant.sales.stream()).toList();
        SpendAudit spends = readSpends(_ -> true);
        sales.forEach(spends::checkSale);
        spends.checkPartialPayments(cheater);
        spends.checkClaimRanks(sales);
        new LiabilityAudit(testbed, blockingLedger, ledger).checkClaims();
        Map<PublicKey, Long> initialFunds = new LinkedHashMap<>(Map.of(cheater.getKey(), CheaterWallet.INITIAL_FUNDS));
        shoppers.forEach(shopper -> initialFunds.put(shopper.getKey(), Shopper.INITIAL_FUNDS));
        if (testbed.supportDesk != null) {
            testbed.supportDesk.listOwners().forEach(owner -> initialFunds.put(owner, Shopper.INITIAL_FUNDS));
        }
        // Wallets keep renewing their locks and finishing their transfers, so each key is polled until it matches.
        for (PublicKey key : spends.sumChanges().keySet()) {
            testbed.awaitMatch(
                    SETTLEMENT_TIMEOUT, () -> describeLedgerMismatch(key, initialFunds.getOrDefault(key, 0L)));
        }
        for (Shopper shopper : shoppers) {
            testbed.awaitMatch(SETTLEMENT_TIMEOUT, () -> describeWalletMismatch(shopper));
        }
    }

    private void awaitClaimPayments(CheaterWallet cheater) {
        long lastFallbackMillis = cheater.listExpiringLocks().getLast().lock().fallbackTimeMillis();
        blockingLedger.awaitConfirmed(testbed.directory.parameters().getFirstHeightAtOrAfter(lastFallbackMillis));
        testbed.require(
                blockingLedger.listLocks(cheater.getKey()).size() == 1,
                () -> "P4: a queued reclaim did not run at its fallback time");
        testbed.simulation.runUntil(cheater::isIdle, SETTLEMENT_TIMEOUT);
        blockingLedger.awaitBatches(1);
        for (PublicKey operator : testbed.listColluders()) {
            testbed.awaitMatch(
                    SETTLEMENT_TIMEOUT,
                    () -> blockingLedger.getBond(operator).pendingClaimAmount() == 0
                            ? null
                            : "liveness: a claim window does not end");
        }
        blockingLedger.awaitBatches(2);
        testbed.awaitMatch(FaultHistory.RECOVERY_TIME, this::describeClaimWithoutEvidence);
    }

    /** Two certificates of the same coins share at least 2k - n voters. */
    private @Nullable String describeClaimWithoutEvidence() {
        List<Spend> certified = ledger.getDecidedSpends().stream()
                .map(ReceiptMonitor.DecidedSpend::spend)
                .toList();
        for (ReceiptMonitor.DecidedSpend claim : ledger.getDecidedSpends()) {
            if (claim.decision().outcome() == Outcome.CLAIMED) {
                long namedCount = testbed.listColluders().stream()
                        .filter(operator -> certified.stream()
                                .filter(claim.spend()::conflictsWith)
                                .anyMatch(other -> votes.evidenceDeadlines.hasEvidence(operator, claim.spend(), other)))
                        .count();
                if (namedCount < testbed.scenario.operators().getQuorumOverlap()) {
                    return "P2: the claim of spend %s has evidence against %d operators"
                            .formatted(claim.spend().id(), namedCount);
                }
            }
        }
        return null;
    }

    private SpendAudit readSpends(Predicate<Spend> condition) {
        int threshold = testbed.scenario.operators().threshold();
        return new SpendAudit(
                testbed,
                blockingLedger,
                votes.listRequestedSpends().stream()
                        .filter(spend -> votes.countVoters(spend) >= threshold)
                        .filter(condition)
                        .toList());
    }

    private @Nullable String describeLedgerMismatch(PublicKey key, long initialFunds) {
        long expected = initialFunds
                + readSpends(spend ->
                                spend.owner().equals(key) || spend.payee().key().equals(key))
                        .sumChanges()
                        .getOrDefault(key, 0L);
        long funds = blockingLedger.sumFunds(key);
        if (testbed.supportDesk != null) {
            funds += testbed.supportDesk.sumRecoveredFunds(key);
        }
        return funds == expected
                ? null
                : "P4: key %s holds %d on the ledger, expected %d".formatted(key, funds, expected);
    }

    /** Requires that each device shows every coin, and can use all coins except those that may be stranded. */
    private @Nullable String describeWalletMismatch(Shopper shopper) {
        long funds = blockingLedger.sumFunds(shopper.getKey());
        long allowedAmount = Math.min(getStrandingAllowance(shopper), countBlockedCoins(shopper));
        List<Balance> balances = shopper.listBalances();
        shopper.refreshWallets();
        long strandedAmount = 0;
        for (Balance balance : balances) {
            long unusableAmount = balance.pending() + balance.unsettled() + balance.awaitingReclaim();
            if (balance.spendable() + balance.account() + unusableAmount != funds) {
                return "P4: owner %s holds %d on the ledger, but its wallet shows %s"
                        .formatted(shopper.getKey(), funds, balance);
            }
            if (unusableAmount > allowedAmount) {
                return Rule.NO_STRANDED_COINS.describeViolation(
                        "at most %d coins of owner %s may be stranded, but its wallet shows %s",
                        allowedAmount, shopper.getKey(), balance);
            }
            strandedAmount = Math.max(strandedAmount, unusableAmount);
        }
        testbed.counters.add("stranded_coins", strandedAmount);
        return null;
    }

    /** Returns how many unspent coins of {@code shopper} no release can return. */
    private long countBlockedCoins(Shopper shopper) {
        List<Input> signedRanges = votes.listRequestedSpends().stream()
                .filter(spend -> spend.owner().equals(shopper.getKey()))
                .flatMap(spend -> spend.inputs().stream())
                .toList();
        long count = 0;
        for (LockStatus status : blockingLedger.listLocks(shopper.getKey())) {
            Hash lockId = status.lock().computeId(testbed.networkId);
            int committeeId = status.lock().committeeId();
            count += testbed.scenario.operators().hasHonestQuorum(committeeId)
                    ? LongStream.of(ReturnMonitor.listUnspentCoins(status, lockId, signedRanges))
                            .filter(coin -> votes.records.isBlocked(
                                    committeeId, lockId, coin, spendId -> !ledger.isReversed(spendId)))
                            .count()
                    : status.getUnspentAmount();
        }
        return count;
    }

    /** Returns how many coins may still wait for their fallback time at the end of the run. */
    private long getStrandingAllowance(Shopper shopper) {
        NetworkScenario scenario = testbed.scenario;
        if (shopper.mustRecoverEveryCoin()
                || scenario.settings().lockLifetimeMillis() < NetworkScenario.LONG_LOCK_LIFETIME_MILLIS) {
            return 0;
        }
        if (!scenario.operators().hasHonestQuorum(0)) {
            return Long.MAX_VALUE;
        }
        List<Spend> spends = votes.listRequestedSpends().stream()
                .filter(spend -> spend.owner().equals(shopper.getKey()))
                .toList();
        // A certificate with colluders' votes leaves fewer than k honest operators clear of a spend that lost to it.
        Predicate<Spend> canSplitVotes =
                spend -> !ledger.isDecided(spend) || scenario.operators().colluderCount() > 0;
        return spends.stream()
                .filter(spend -> !ledger.isDecided(spend))
                .filter(spend -> shopper.mayLoseSpend(spend)
                        || spends.stream().filter(canSplitVotes).anyMatch(spend::conflictsWith))
                .mapToLong(Spend::amount)
                .sum();
    }

    /** Checks the hash chain, and that every batch conserves the issued value. {@code bankAmounts} sums the mints and redemptions up to a height. */
    void checkBatches(long firstFundedHeight, LongUnaryOperator bankAmounts) {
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
            long outstanding = blockingLedger.getIssuedAmount() + bankAmounts.applyAsLong(height);
            testbed.require(
                    height < firstFundedHeight || held == outstanding,
                    () -> "conservation: %d is outstanding, but a batch has totals %s".formatted(outstanding, totals));
        }
    }
}
