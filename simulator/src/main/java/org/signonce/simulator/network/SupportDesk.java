package org.signonce.simulator.network;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.wallet.Balance;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Recovers and freezes further shoppers in the middle of their taps, holds and transfers, while a {@link Thief} uses each one's key. */
final class SupportDesk {
    private static final Duration RECALL_DEADLINE = Duration.ofSeconds(10);
    private static final long OLD_LOCK_AMOUNT = 777;

    /** A shopper and the orders that it gets. */
    static final class Case {
        final Shopper shopper;
        final Thief thief;
        final boolean getsFreeze;

        /** Null if the shopper is not recovered. */
        final @Nullable PublicKey newOwner;

        boolean isRestricted;

        Case(Testbed testbed, int index, boolean getsFreeze, boolean getsRecovery) {
            shopper = new Shopper(testbed, index, Shopper.Usage.INTACT);
            thief = new Thief(testbed, shopper.getSigningKey(), "thief-" + index);
            this.getsFreeze = getsFreeze;
            newOwner = getsRecovery ? SigningKey.generate(testbed.random).getPublicKey() : null;
        }
    }

    final SigningKey recoveryKey;
    final SigningKey complianceKey;

    /** Recovered; frozen; and frozen, then recovered. */
    final List<Case> cases;

    /** Its only lock precedes the compliance key. */
    final SigningKey oldOwnerKey;

    private final Testbed testbed;
    private final BlockingLedger blockingLedger;
    private final VoteMonitor votes;
    private final ReceiptMonitor receipts;
    private final RestrictionMonitor restrictions;
    private final LedgerClient ledger;
    private int pendingCallCount;

    SupportDesk(
            Testbed testbed,
            BlockingLedger blockingLedger,
            VoteMonitor votes,
            ReceiptMonitor receipts,
            int firstShopperIndex) {
        this.testbed = testbed;
        this.blockingLedger = blockingLedger;
        this.votes = votes;
        this.receipts = receipts;
        restrictions = new RestrictionMonitor(testbed, votes);
        recoveryKey = SigningKey.generate(testbed.random);
        complianceKey = SigningKey.generate(testbed.random);
        oldOwnerKey = SigningKey.generate(testbed.random);
        cases = List.of(
                new Case(testbed, firstShopperIndex, /* getsFreeze= */ false, /* getsRecovery= */ true),
                new Case(testbed, firstShopperIndex + 1, /* getsFreeze= */ true, /* getsRecovery= */ false),
                new Case(testbed, firstShopperIndex + 2, /* getsFreeze= */ true, /* getsRecovery= */ true));
        ledger = new LedgerClient(
                testbed.simulation.addClientMachine("support-desk").boot(), testbed.directory, Duration.ofHours(1));
    }

    List<PublicKey> listOwners() {
        return cases.stream().map(item -> item.shopper.getKey()).toList();
    }

    /** Returns what the recovery of {@code owner} has moved. */
    long sumRecoveredFunds(PublicKey owner) {
        return cases.stream()
                .filter(item -> item.shopper.getKey().equals(owner) && item.newOwner != null)
                .mapToLong(item -> blockingLedger.sumFunds(Objects.requireNonNull(item.newOwner)))
                .sum();
    }

    void fundOwners() {
        PublicKey oldOwner = oldOwnerKey.getPublicKey();
        blockingLedger.issueFunds(oldOwner, OLD_LOCK_AMOUNT);
        var terms = new LockTerms(
                oldOwner,
                0,
                testbed.simulation.getWallMillis() + testbed.scenario.settings().lockLifetimeMillis());
        blockingLedger.submitOperation(
                new Operation.FundLocks(List.of(new LockOrder(terms, OLD_LOCK_AMOUNT))), oldOwnerKey);
        blockingLedger.awaitBatches(1);
        testbed.require(blockingLedger.listLocks(oldOwner).size() == 1, () -> "the lock of the old owner is missing");
        blockingLedger.submitOperation(new Operation.SetComplianceKey(complianceKey.getPublicKey()), testbed.issuerKey);
        blockingLedger.awaitBatches(1);
        for (Case item : cases) {
            blockingLedger.submitOperation(
                    new Operation.SetRecoveryKey(item.shopper.getKey(), recoveryKey.getPublicKey(), null),
                    item.shopper.getSigningKey());
            blockingLedger.issueFunds(item.shopper.getKey(), Shopper.INITIAL_FUNDS);
            item.shopper.synchronizeWallets();
        }
        blockingLedger.awaitBatches(2);
    }

    void startTraffic(List<Shopper> otherShoppers, List<Checkout> checkouts) {
        submitOrder(new Operation.SetFrozen(oldOwnerKey.getPublicKey(), true), complianceKey, _ -> {});
        for (Case item : cases) {
            testbed.repeatDuringTraffic(300, () -> item.shopper.payAt(testbed.drawElement(checkouts)));
            testbed.repeatDuringTraffic(1_500, () -> item.shopper.sendTo(testbed.drawElement(otherShoppers)));
            testbed.repeatDuringTraffic(
                    3_000, () -> testbed.drawElement(otherShoppers).sendTo(item.shopper));
            testbed.repeatDuringTraffic(300, item.thief::spendCoins);
            testbed.repeatDuringTraffic(5_000, item.thief::tryTakeover);
            testbed.repeatDuringTraffic(1_000, () -> tryDebit(item));
            pendingCallCount++;
            testbed.simulation.schedule(testbed.drawDelay(10_000).plusSeconds(2), () -> {
                pendingCallCount--;
                if (item.getsFreeze) {
                    submitOrder(
                            new Operation.SetFrozen(item.shopper.getKey(), true),
                            complianceKey,
                            height -> startDeadline(item, height));
                } else {
                    recoverOwner(item, height -> startDeadline(item, height));
                }
            });
        }
    }

    /** Runs once the faults have ended. It checks the locks and the frozen money, and then unfreezes the shoppers. */
    void finishOrders() {
        testbed.simulation.runUntil(() -> pendingCallCount == 0, Audit.SETTLEMENT_TIMEOUT);
        for (Case item : cases) {
            testbed.awaitMatch(
                    RECALL_DEADLINE.plus(FaultHistory.RECOVERY_TIME),
                    () -> describePayableCoins(blockingLedger.listLocks(item.shopper.getKey())));
        }
        blockingLedger.awaitBatches(3);
        testbed.require(
                blockingLedger.sumFunds(oldOwnerKey.getPublicKey()) == OLD_LOCK_AMOUNT
                        && blockingLedger.getAccount(oldOwnerKey.getPublicKey()).balance() == 0,
                () -> Rule.FREEZE_SCOPE.describeViolation(
                        "a freeze has recalled a lock that precedes the compliance key"));
        for (Case item :
                cases.stream().filter(candidate -> candidate.getsFreeze).toList()) {
            testbed.require(
                    sumRecoveredFunds(item.shopper.getKey()) == 0,
                    () -> Rule.FREEZE_OUTRANKS_RECOVERY.describeViolation(
                            "money of frozen owner %s has moved", item.shopper.getKey()));
            blockingLedger.submitOperation(new Operation.SetFrozen(item.shopper.getKey(), false), complianceKey);
        }
    }

    /** Requires that all holds are closed. The {@link Audit} then compares the sum of each old and new key with their spends. */
    void checkFunds() {
        for (Case item : cases) {
            PublicKey owner = item.shopper.getKey();
            if (item.newOwner == null) {
                testbed.awaitMatch(Audit.SETTLEMENT_TIMEOUT, () -> {
                    item.shopper.refreshWallets();
                    Balance balance = item.shopper.listBalances().getFirst();
                    return !balance.restriction().isRestricted() && balance.blocked() == 0
                            ? null
                            : "liveness: an unfrozen wallet shows " + balance;
                });
                continue;
            }
            testbed.awaitMatch(Audit.SETTLEMENT_TIMEOUT, () -> {
                item.shopper.refreshWallets();
                Balance balance = item.shopper.listBalances().getFirst();
                boolean isMoved = item.newOwner.equals(balance.restriction().newOwner())
                        && balance.spendable() == 0
                        && blockingLedger.getAccount(owner).balance() == 0
                        && blockingLedger.sumReturnBalances(owner) == 0
                        && blockingLedger.listLocks(owner).stream().allMatch(this::holdsOnlyBlockedCoins);
                return isMoved
                        ? null
                        : Rule.RECOVERED_FUNDS.describeViolation(
                                "owner %s keeps %d, and its wallet shows %s",
                                owner, blockingLedger.sumFunds(owner), balance);
            });
            testbed.counters.add("recovered_amount", sumRecoveredFunds(owner));
            testbed.counters.add("unrecovered_amount", blockingLedger.sumFunds(owner));
        }
    }

    private void recoverOwner(Case item, LongConsumer onSealed) {
        submitOrder(
                new Operation.RecoverOwner(item.shopper.getKey(), Objects.requireNonNull(item.newOwner)),
                recoveryKey,
                onSealed);
    }

    private void tryDebit(Case item) {
        if (item.isRestricted) {
            pendingCallCount++;
            item.thief.tryDebit(() -> pendingCallCount--);
        }
    }

    /** With random faults, the deadline starts once they have ended. */
    private void startDeadline(Case item, long orderHeight) {
        item.isRestricted = true;
        if (item.getsFreeze && item.newOwner != null) {
            recoverOwner(item, _ -> {});
        }
        if (!testbed.scenario.faults().isEmpty()) {
            return;
        }
        restrictions.startDeadline(item.shopper.getKey(), orderHeight);
        for (Committee committee : testbed.directory.committees()) {
            pendingCallCount++;
            testbed.simulation.schedule(
                    RECALL_DEADLINE,
                    () -> ledger.getLocks(committee.id(), item.shopper.getKey(), result -> {
                        pendingCallCount--;
                        testbed.counters.increment("recall_deadlines");
                        String violation = describePayableCoins(result.getOrThrow());
                        testbed.require(violation == null, () -> Objects.requireNonNull(violation));
                    }));
        }
    }

    private @Nullable String describePayableCoins(List<LockStatus> locks) {
        return locks.stream()
                .filter(status -> !holdsOnlyBlockedCoins(status))
                .map(status -> Rule.RECALLED_LOCKS.describeViolation(
                        "%d coins are still in %s", status.getUnspentAmount(), status))
                .findFirst()
                .orElse(null);
    }

    /** Returns whether a spend or dishonest operators hold each unspent coin, or the lock is too old for a release. */
    private boolean holdsOnlyBlockedCoins(LockStatus status) {
        NetworkParameters parameters = testbed.directory.parameters();
        Lock lock = status.lock();
        if (lock.fallbackTimeMillis()
                < parameters.getBatchTimeMillis(receipts.getSealedHeight() + 1)
                        + parameters.getSettlementMarginMillis()) {
            return status.state() == LockStatus.State.RECLAIM_QUEUED;
        }
        Hash lockId = lock.computeId(testbed.networkId);
        return LongStream.of(
                        ReturnMonitor.listUnspentCoins(status, lockId, List.of(new Input(lockId, 0, lock.amount()))))
                .allMatch(coin -> votes.records.isBlocked(
                        lock.committeeId(), lockId, coin, spendId -> !receipts.isReversed(spendId)));
    }

    private void submitOrder(Operation order, SigningKey signer, LongConsumer onSealed) {
        pendingCallCount++;
        ledger.submitOperation(ledger.signOperation(order, signer), result -> {
            Decision decision = result.getOrThrow();
            testbed.require(
                    decision.outcome() == Outcome.APPLIED,
                    () -> "the ledger refused %s: %s".formatted(order, decision));
            ledger.awaitSealed(0, decision.height(), _ -> {
                pendingCallCount--;
                onSealed.accept(decision.height());
            });
        });
    }
}
