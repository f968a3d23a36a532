package org.signonce.simulator.network;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.deferred.OfflineStatus;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.DoubleSpendProof;

/** Compares the gates' decisions and reports with the ledger. A violation's message starts with the name of its rule. */
final class OfflineAudit {
    /** A report reaches every gateway within a round of their copies, and a gate at its next poll. */
    private static final Duration DENIAL_DELAY = Duration.ofSeconds(15);

    private final Testbed testbed;
    private final BlockingLedger ledger;
    private final List<SimulatedGate> gates;
    private final List<FareDodger> dodgers;

    OfflineAudit(Testbed testbed, BlockingLedger ledger, List<SimulatedGate> gates, List<FareDodger> dodgers) {
        this.testbed = testbed;
        this.ledger = ledger;
        this.gates = gates;
        this.dodgers = dodgers;
    }

    /** Returns the first violation of each rule, or null once the ledger and the gates' lists account for every tap. */
    @Nullable
    String findUnexplainedTap() {
        Map<String, String> violationsByRule = new TreeMap<>();
        for (SimulatedGate gate : gates) {
            OfflineStatus status = gate.getStatus();
            if (status.pendingCount() > status.blockedCount() || gate.getHost().getPendingReversalCount() > 0) {
                return "liveness: gate %d has unanswered taps or reversals: %s"
                        .formatted(gate.credential.terminalId(), status);
            }
            Map<Spend, DeferredOutcome> outcomesBySpend = new HashMap<>();
            gate.getHost()
                    .listDeferredTaps()
                    .forEach(tap -> outcomesBySpend.put(tap.payment().spend(), tap.outcome()));
            Set<Spend> paidSpends = findPaidSpends(gate.verdictsBySpend.keySet());
            for (Map.Entry<Spend, SimulatedGate.Verdict> tap : gate.verdictsBySpend.entrySet()) {
                Spend spend = tap.getKey();
                String rule =
                        findBrokenRule(spend, tap.getValue(), paidSpends.contains(spend), outcomesBySpend.get(spend));
                if (rule != null) {
                    violationsByRule.putIfAbsent(
                            rule,
                            "%s: spend %s is %s with isPaid=%s, and its gate lists %s"
                                    .formatted(
                                            rule,
                                            spend.id(),
                                            tap.getValue(),
                                            paidSpends.contains(spend),
                                            outcomesBySpend.get(spend)));
                }
            }
        }
        return violationsByRule.isEmpty() ? null : String.join("; ", violationsByRule.values());
    }

    long sumPaidAmount(PublicKey owner) {
        return findPaidSpends(gates.stream()
                        .flatMap(gate -> gate.verdictsBySpend.keySet().stream())
                        .filter(spend -> spend.owner().equals(owner))
                        .toList())
                .stream()
                .mapToLong(Spend::amount)
                .sum();
    }

    /** Takes every gate offline, and expects each to refuse exactly the cheaters against whom any gate has a proof. */
    void checkDenials() {
        Set<PublicKey> provenOwners = gates.stream()
                .flatMap(gate -> gate.getHost().listDeferredTaps().stream())
                .filter(tap -> tap.outcome().proof() != null)
                .map(tap -> tap.payment().spend().owner())
                .collect(Collectors.toSet());
        testbed.counters.add("proven_cheaters", provenOwners.size());
        testbed.simulation.runFor(DENIAL_DELAY);
        gates.forEach(SimulatedGate::cutUplink);
        testbed.simulation.runUntil(
                () -> gates.stream().allMatch(gate -> gate.getStatus().isOffline()), DENIAL_DELAY);
        for (SimulatedGate gate : gates) {
            for (FareDodger dodger : dodgers) {
                int earlierCount = gate.verdictsBySpend.size();
                dodger.payAt(gate);
                testbed.simulation.runFor(Duration.ofMillis(300));
                SimulatedGate.Verdict verdict =
                        List.copyOf(gate.verdictsBySpend.values()).get(earlierCount);
                // A proof may also have been found after its tap's last answer.
                testbed.require(
                        provenOwners.contains(dodger.getKey())
                                ? verdict == SimulatedGate.Verdict.FAILED
                                : verdict == SimulatedGate.Verdict.DEFERRED || dodger.trick != FareDodger.Trick.RELEASE,
                        () -> "DENY_LIST: the tap of the cheater %s at gate %d is %s"
                                .formatted(dodger.trick, gate.credential.terminalId(), verdict));
            }
        }
        gates.forEach(SimulatedGate::restoreUplink);
    }

    private @Nullable String findBrokenRule(
            Spend spend, SimulatedGate.Verdict verdict, boolean isPaid, @Nullable DeferredOutcome listed) {
        FareDodger dodger = dodgers.stream()
                .filter(candidate -> candidate.getKey().equals(spend.owner()))
                .findFirst()
                .orElse(null);
        return switch (verdict) {
            case UNREPORTED -> null;
            case ACCEPTED -> isPaid ? null : "ACCEPTED_TAP_PAID";
            case FAILED -> isPaid ? "REFUSED_TAP_FREE" : null;
            case DEFERRED -> {
                if (dodger == null) {
                    yield isPaid && listed == null ? null : "HONEST_FARE_COLLECTED";
                }
                yield isPaid == (listed == null) && (listed == null || isProofRight(dodger, spend, listed))
                        ? null
                        : "LOSS_REPORTED";
            }
        };
    }

    /** A cheater's tap that is lost to a second spend needs a proof, and a release leaves none. */
    private static boolean isProofRight(FareDodger dodger, Spend spend, DeferredOutcome outcome) {
        DoubleSpendProof proof = outcome.proof();
        if (proof != null) {
            return proof.verify() && proof.deferred().spend().equals(spend);
        }
        // The reversal of a gate's failed tap may have released the coins.
        return outcome.status() == DeferredOutcome.Status.PENDING || dodger.trick != FareDodger.Trick.OWN_ACCOUNT;
    }

    private Set<Spend> findPaidSpends(Collection<Spend> spends) {
        List<Spend> listed = List.copyOf(spends);
        List<SpendDetails> details = listed.isEmpty() ? List.of() : ledger.getSpendDetails(listed);
        return IntStream.range(0, listed.size())
                .filter(index -> details.get(index).lockPaidAmount() > 0
                        && details.get(index).status().reversal() == null)
                .mapToObj(listed::get)
                .collect(Collectors.toSet());
    }
}
