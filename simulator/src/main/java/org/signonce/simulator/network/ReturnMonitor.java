package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;

/** Checks that the ledger has the reversal and the certificate of an honest shopper's failed tap in time. */
final class ReturnMonitor {
    private static final Duration TWO_BATCHES = Duration.ofMillis(2 * Scenario.BATCH_INTERVAL_MILLIS);
    /** A call that a fault swallowed is repeated only after its timeout, which exceeds these short batches. */
    private static final Duration RECOVERY_DEADLINE = Duration.ofSeconds(15);

    private final Testbed testbed;
    private final VoteMonitor votes;
    private final LedgerMonitor ledger;
    private final List<Payment> waitingPayments = new ArrayList<>();
    private boolean isRecovered;
    private int openDeadlineCount;

    ReturnMonitor(Testbed testbed, VoteMonitor votes, LedgerMonitor ledger) {
        this.testbed = testbed;
        this.votes = votes;
        this.ledger = ledger;
    }

    void addFailedTap(Payment payment) {
        if (testbed.scenario.faults().isEmpty()) {
            scheduleCheck(payment, TWO_BATCHES);
        } else if (isRecovered) {
            scheduleCheck(payment, RECOVERY_DEADLINE);
        } else {
            waitingPayments.add(payment);
        }
    }

    /** Starts the deadlines, once the faults have ended and every node is ready. */
    void recordRecovery() {
        isRecovered = true;
        waitingPayments.forEach(this::addFailedTap);
        waitingPayments.clear();
    }

    void awaitDeadlines() {
        testbed.simulation.runUntil(() -> openDeadlineCount == 0, RECOVERY_DEADLINE.multipliedBy(4));
    }

    private void scheduleCheck(Payment payment, Duration deadline) {
        openDeadlineCount++;
        testbed.simulation.schedule(deadline, () -> {
            openDeadlineCount--;
            testbed.counters.increment("failed_tap." + classifyTap(payment, deadline));
        });
    }

    private String classifyTap(Payment payment, Duration deadline) {
        Spend spend = payment.spend();
        if (ledger.isReturned(spend)) {
            return "returned";
        }
        // A wallet that found no reversal, or lost its disk, has signed the coins again.
        if (votes.countHonestOperatorsWithoutConflict(spend)
                < testbed.scenario.operators().threshold()) {
            return ledger.hasPaidConflictingSpend(spend) ? "spent_again" : "raced_by_own_wallet";
        }
        NetworkParameters parameters = testbed.directory.parameters();
        long ledgerTimeMillis = parameters.getBatchTimeMillis(ledger.getSealedHeight() + 1);
        testbed.require(
                payment.getEarliestFallbackTimeMillis() < ledgerTimeMillis + parameters.getSettlementMarginMillis(),
                () -> "P4: the money of the failed spend %s is not back after %s".formatted(spend.id(), deadline));
        return "left_to_reclaim";
    }
}
