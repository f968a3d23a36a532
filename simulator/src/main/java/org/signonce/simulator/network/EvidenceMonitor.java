package org.signonce.simulator.network;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Checks that each pair of conflicting votes has its own evidence 5 s after both have reached a gateway or the ledger. */
final class EvidenceMonitor {
    private static final Duration EVIDENCE_DEADLINE = Duration.ofSeconds(5);

    private record Equivocation(PublicKey operator, Set<Hash> signedIds) {}

    private final Testbed testbed;
    private final Set<Equivocation> published = new HashSet<>();
    private final Map<PublicKey, Set<Spend>> shownSpendsByOperator = new HashMap<>();

    EvidenceMonitor(Testbed testbed) {
        this.testbed = testbed;
    }

    void addEvidence(Evidence evidence) {
        published.add(new Equivocation(
                evidence.operator(), Set.of(evidence.firstSpend().id(), evidence.getSecondId())));
    }

    boolean hasEvidence(PublicKey operator, Spend first, Spend second) {
        return published.contains(new Equivocation(operator, Set.of(first.id(), second.id())));
    }

    /** Notes that a valid vote of {@code operator} for {@code spend} has reached a gateway or the ledger. */
    void addShownVote(PublicKey operator, Spend spend) {
        // Random faults overlap, and the deadline holds with only one node down.
        if ((!testbed.scenario.faults().isEmpty() && testbed.faultTargetNames.isEmpty())
                || !testbed.isDishonest(operator)) {
            return;
        }
        Set<Spend> shownSpends = shownSpendsByOperator.computeIfAbsent(operator, _ -> new LinkedHashSet<>());
        if (shownSpends.add(spend)) {
            shownSpends.stream()
                    .filter(spend::conflictsWith)
                    .forEach(earlier -> scheduleCheck(operator, earlier, spend));
        }
    }

    private void scheduleCheck(PublicKey operator, Spend first, Spend second) {
        testbed.counters.increment("evidence_deadlines");
        testbed.simulation.schedule(
                EVIDENCE_DEADLINE,
                () -> testbed.require(
                        hasEvidence(operator, first, second),
                        () -> "P2: no evidence 5 s after the votes of %s for spends %s and %s"
                                .formatted(operator, first.id(), second.id())));
    }
}
