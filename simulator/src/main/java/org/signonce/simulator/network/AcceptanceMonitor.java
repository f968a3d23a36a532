package org.signonce.simulator.network;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.simulated.Message;

/** Checks that no gateway accepts settled coins, or counts a vote of an operator that it knows to be convicted or whose key is revoked. */
final class AcceptanceMonitor {
    /** The time within which guarantors learn a settled spend, and gateways a conviction. */
    static final Duration PROPAGATION_DEADLINE = Duration.ofSeconds(5);

    private final Testbed testbed;
    private final VoteMonitor votes;
    private final ReceiptMonitor ledger;
    private final RefusalMonitor refusals;
    /** By operator, the time by which every gateway had stored its conviction. */
    private final Map<PublicKey, Long> storedConvictionsNanos = new HashMap<>();

    /** By operator, the time from which no gateway may count its votes for a payment to another key. */
    private final Map<PublicKey, Long> revocationDeadlinesNanos = new HashMap<>();

    AcceptanceMonitor(Testbed testbed, VoteMonitor votes, ReceiptMonitor ledger) {
        this.testbed = testbed;
        this.votes = votes;
        this.ledger = ledger;
        this.refusals = new RefusalMonitor(testbed);
        testbed.simulation
                .getNetwork()
                .addObserver(message -> message.findResponse(GatewayMethods.SUBMIT_PAYMENTS)
                        .or(() -> message.findResponse(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE)
                                .map(AdvisedOutcomes::outcomes))
                        .or(() -> message.findResponse(GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS)
                                .map(reply -> reply.advised().outcomes()))
                        .ifPresent(outcomes -> checkOutcomes(message, outcomes)));
        // A conviction would hide a guarantor that votes for settled coins, so its vote alone is a violation.
        votes.addHonestVoteListener(spend -> checkUnsettled(spend, "an honest operator voted for"));
        refreshStoredConvictions();
    }

    /** Notes that the ledger has just revoked the voting key {@code operator}. */
    void recordRevocation(PublicKey operator) {
        revocationDeadlinesNanos.put(operator, testbed.simulation.getNowNanos() + PROPAGATION_DEADLINE.toNanos());
    }

    boolean hasStoredConviction() {
        return !storedConvictionsNanos.isEmpty();
    }

    private void refreshStoredConvictions() {
        long publishedNanos = testbed.simulation.getNowNanos() - PROPAGATION_DEADLINE.toNanos();
        if (testbed.faultHistory.isHealthySince(publishedNanos)) {
            votes.getConvictionTimesNanos().forEach((operator, timeNanos) -> {
                if (timeNanos <= publishedNanos) {
                    storedConvictionsNanos.putIfAbsent(operator, testbed.simulation.getNowNanos());
                }
            });
        }
        testbed.simulation.schedule(Duration.ofSeconds(1), this::refreshStoredConvictions);
    }

    private void checkOutcomes(Message message, List<PaymentOutcome> outcomes) {
        List<PaymentRequest> requests = message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS)
                ? message.decodeRequest(GatewayMethods.SUBMIT_PAYMENTS)
                : (message.hasMethod(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE)
                                ? message.decodeRequest(GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE)
                                : message.decodeRequest(GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS))
                        .requests();
        for (int index = 0; index < outcomes.size(); index++) {
            refusals.checkOutcome(requests.get(index), outcomes.get(index));
            if (outcomes.get(index).isAccepted()) {
                Spend spend = requests.get(index).payment().spend();
                checkUnsettled(spend, message.source().host() + " accepted");
                checkVoters(spend, message.source().host());
            }
        }
    }

    private void checkUnsettled(Spend spend, String action) {
        long requestNanos = votes.getFirstRequestNanos(spend);
        if (testbed.scenario.operators().getQuorumOverlap() >= NetworkScenario.SAFE_QUORUM_OVERLAP
                || !testbed.faultHistory.isHealthySince(requestNanos)) {
            return;
        }
        for (ReceiptMonitor.DecidedSpend settled : ledger.listPaidConflicts(spend)) {
            testbed.require(
                    requestNanos < settled.timeNanos() + PROPAGATION_DEADLINE.toNanos(),
                    () -> Rule.SETTLED_COINS.describeViolation(
                            "%s spend %s, which overlaps %s with a receipt at time_ms=%d",
                            action, spend.id(), settled.spend().id(), settled.timeNanos() / 1_000_000));
        }
    }

    /** A retry of a payment from before the conviction may still be answered as accepted. */
    private void checkVoters(Spend spend, String gateway) {
        long requestNanos = votes.getFirstRequestNanos(spend);
        List<PublicKey> unconvictedVoters = votes.getVoters(spend).stream()
                .filter(voter -> requestNanos < storedConvictionsNanos.getOrDefault(voter, Long.MAX_VALUE))
                .toList();
        testbed.require(
                unconvictedVoters.size() >= testbed.scenario.operators().threshold(),
                () -> Rule.STORED_CONVICTIONS.describeViolation(
                        "%s accepted spend %s with %d votes of unconvicted operators",
                        gateway, spend.id(), unconvictedVoters.size()));
        long unrevokedCount = unconvictedVoters.stream()
                .filter(voter -> spend.isToOwner()
                        || requestNanos < revocationDeadlinesNanos.getOrDefault(voter, Long.MAX_VALUE))
                .count();
        testbed.require(
                unrevokedCount >= testbed.scenario.operators().threshold(),
                () -> Rule.REVOKED_KEYS.describeViolation(
                        "%s accepted spend %s with %d votes of unrevoked keys", gateway, spend.id(), unrevokedCount));
    }
}
