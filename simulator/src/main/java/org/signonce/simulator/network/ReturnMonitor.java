package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;

/** Checks that the ledger has the reversal and the certificate of an honest shopper's failed tap in time. */
final class ReturnMonitor {
    private static final Duration TWO_BATCHES = Duration.ofMillis(2 * NetworkScenario.BATCH_INTERVAL_MILLIS);

    private final Testbed testbed;
    private final VoteMonitor votes;
    private final ReceiptMonitor ledger;
    private final List<Shopper> shoppers;
    private final List<Payment> waitingPayments = new ArrayList<>();
    private boolean isRecovered;
    private int openDeadlineCount;

    ReturnMonitor(Testbed testbed, VoteMonitor votes, ReceiptMonitor ledger, List<Shopper> shoppers) {
        this.shoppers = shoppers;
        this.testbed = testbed;
        this.votes = votes;
        this.ledger = ledger;
    }

    void addFailedTap(Payment payment) {
        if (shoppers.stream()
                .noneMatch(shopper -> shopper.getKey().equals(payment.spend().owner()))) {
            return;
        }
        if (testbed.scenario.faults().isEmpty()
                && testbed.scenario.operators().behavior() != NetworkScenario.Behavior.ERRATIC) {
            scheduleCheck(payment, TWO_BATCHES);
        } else if (isRecovered) {
            scheduleCheck(payment, FaultHistory.RECOVERY_TIME);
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
        testbed.simulation.runUntil(() -> openDeadlineCount == 0, FaultHistory.RECOVERY_TIME.multipliedBy(4));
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
        // A wallet that found no reversal, or does not know all its spends, has signed the coins again.
        if (!ledger.listPaidConflicts(spend).isEmpty()) {
            return "spent_again";
        }
        NetworkParameters parameters = testbed.directory.parameters();
        long ledgerTimeMillis = parameters.getBatchTimeMillis(ledger.getSealedHeight() + 1);
        if (payment.getEarliestFallbackTimeMillis() < ledgerTimeMillis + parameters.getSettlementMarginMillis()) {
            return "left_to_reclaim";
        }
        testbed.require(
                votes.countHonestOperatorsWithoutConflict(spend)
                        < testbed.scenario.operators().threshold(),
                () -> "P4: the money of the failed spend %s is not back after %s".formatted(spend.id(), deadline));
        testbed.require(
                shoppers.stream()
                        .noneMatch(shopper -> shopper.getKey().equals(spend.owner()) && shopper.mustRecoverEveryCoin()),
                () -> Rule.NO_STRANDED_COINS.describeViolation(
                        "the failed spend %s and another spend of its wallet have split the votes", spend.id()));
        return "without_honest_quorum";
    }
}
