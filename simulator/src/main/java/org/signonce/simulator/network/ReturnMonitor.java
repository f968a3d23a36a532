package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.LongStream;
import org.signonce.protocol.Input;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.crypto.Hash;

/** Checks that each coin of an honest shopper's failed tap is back in time, unless no release can return it. */
final class ReturnMonitor {
    private static final Duration TWO_BATCHES = Duration.ofMillis(2 * NetworkScenario.BATCH_INTERVAL_MILLIS);

    private final Testbed testbed;
    private final RecordMonitor records;
    private final BlockingLedger blockingLedger;
    private final ReceiptMonitor ledger;
    private final List<Shopper> shoppers;
    private final AvailabilityClock availability;

    /** The failed taps whose deadlines run only while the network is available, oldest first. */
    private final ArrayDeque<WaitingTap> waitingTaps = new ArrayDeque<>();

    private long availableBatchCount;
    private boolean isRecovered;
    private int openDeadlineCount;

    /** @param dueBatchCount the value of {@code availableBatchCount} at the deadline */
    private record WaitingTap(Payment payment, long dueBatchCount) {}

    ReturnMonitor(
            Testbed testbed,
            Servers servers,
            RecordMonitor records,
            ReceiptMonitor ledger,
            BlockingLedger blockingLedger,
            List<Shopper> shoppers) {
        this.shoppers = shoppers;
        this.testbed = testbed;
        this.records = records;
        this.blockingLedger = blockingLedger;
        this.ledger = ledger;
        this.availability = new AvailabilityClock(testbed, servers, this::countAvailableBatch);
    }

    /** Call this as the faults start. */
    void start() {
        availability.start();
    }

    void addFailedTap(Payment payment) {
        if (shoppers.stream()
                .noneMatch(shopper -> shopper.getKey().equals(payment.spend().owner()))) {
            return;
        }
        if (testbed.scenario.faults().isEmpty()
                && testbed.stoppedHostName == null
                && testbed.scenario.operators().behavior() != NetworkScenario.Behavior.ERRATIC) {
            scheduleCheck(payment, TWO_BATCHES);
        } else if (isRecovered || !testbed.canLedgerFail()) {
            scheduleCheck(payment, FaultHistory.RECOVERY_TIME);
        } else {
            // The interval that is running began before the failure.
            long batchCount = FaultHistory.RECOVERY_TIME.toMillis() / NetworkScenario.BATCH_INTERVAL_MILLIS + 1;
            waitingTaps.add(new WaitingTap(payment, availableBatchCount + batchCount));
        }
    }

    /** Starts the remaining deadlines anew, once the faults have ended and every node is ready. */
    void recordRecovery() {
        isRecovered = true;
        availability.stop();
        waitingTaps.forEach(tap -> addFailedTap(tap.payment));
        waitingTaps.clear();
    }

    void awaitDeadlines() {
        testbed.simulation.runUntil(() -> openDeadlineCount == 0, FaultHistory.RECOVERY_TIME.multipliedBy(4));
    }

    private void countAvailableBatch() {
        availableBatchCount++;
        while (!waitingTaps.isEmpty() && waitingTaps.getFirst().dueBatchCount <= availableBatchCount) {
            openDeadlineCount++;
            testbed.counters.increment("deadlines_during_faults");
            checkTap(waitingTaps.removeFirst().payment, FaultHistory.RECOVERY_TIME);
        }
    }

    private void scheduleCheck(Payment payment, Duration deadline) {
        openDeadlineCount++;
        testbed.simulation.schedule(deadline, () -> checkTap(payment, deadline));
    }

    private void checkTap(Payment payment, Duration deadline) {
        if (ledger.isReturned(payment.spend())) {
            finishCheck("returned");
        } else {
            blockingLedger.fetchLocks(payment.spend(), locks -> finishCheck(classifyTap(payment, locks, deadline)));
        }
    }

    private void finishCheck(String result) {
        openDeadlineCount--;
        testbed.counters.increment("failed_tap." + result);
    }

    private String classifyTap(Payment payment, List<LockStatus> liveLocks, Duration deadline) {
        Spend spend = payment.spend();
        String violation = "P4: the money of the failed spend %s is not back after %s".formatted(spend.id(), deadline);
        testbed.require(
                !ledger.isDecided(spend) || ledger.isReversed(spend.id()), () -> violation + ": it has no reversal");
        boolean maySplitVotes = shoppers.stream()
                .noneMatch(shopper -> shopper.getKey().equals(spend.owner()) && shopper.mustRecoverEveryCoin());
        String result = "released_or_spent_again";
        for (LockStatus status : liveLocks) {
            Hash lockId = status.lock().computeId(testbed.networkId);
            for (long coin : listUnspentCoins(status, lockId, spend.inputs())) {
                if (isLeftToReclaim(status)) {
                    result = "left_to_reclaim";
                    break;
                }
                testbed.require(
                        records.isBlocked(
                                spend.committeeId(),
                                lockId,
                                coin,
                                spendId -> maySplitVotes && !spendId.equals(spend.id()) && !ledger.isReversed(spendId)),
                        () -> "%s: coin %d of lock %s".formatted(violation, coin, lockId));
                result = "without_honest_quorum";
            }
        }
        return result;
    }

    /** Returns the coins of the lock that lie in any of {@code ranges}, and that no certificate or release has consumed. */
    static long[] listUnspentCoins(LockStatus status, Hash lockId, List<Input> ranges) {
        return ranges.stream()
                .filter(range -> range.lockId().equals(lockId))
                .flatMapToLong(range -> LongStream.range(range.offset(), range.end()))
                .filter(coin -> !status.spentRanges().contains(coin, coin + 1))
                .distinct()
                .toArray();
    }

    private boolean isLeftToReclaim(LockStatus status) {
        NetworkParameters parameters = testbed.directory.parameters();
        long ledgerTimeMillis = parameters.getBatchTimeMillis(ledger.getSealedHeight() + 1);
        return status.lock().fallbackTimeMillis() < ledgerTimeMillis + parameters.getSettlementMarginMillis();
    }
}
