package org.signonce.simulator.network;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.Endpoint;

/** Checks that each pair of conflicting votes has its own evidence 5 s after both have reached a gateway or the ledger. */
final class EvidenceMonitor {
    static final Duration EVIDENCE_DEADLINE = Duration.ofSeconds(5);

    /** A gateway reports a vote within this time, so a fault that near to the vote's arrival may lose it. */
    private static final Duration REPORT_TIME = Duration.ofMillis(200);

    /** @param gateway null for a vote in a certificate for which the ledger has signed a receipt */
    private record ShownVote(Spend spend, @Nullable Endpoint gateway, long timeNanos) {}

    private record Equivocation(PublicKey operator, Set<Hash> signedIds) {}

    private final Testbed testbed;
    private final Set<Equivocation> published = new HashSet<>();
    private final Map<PublicKey, Map<Spend, ShownVote>> shownVotesByOperator = new HashMap<>();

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

    /** Notes that a valid vote of {@code operator} for {@code spend} has reached {@code gateway}, or the ledger if that is null. */
    void addShownVote(PublicKey operator, Spend spend, @Nullable Endpoint gateway) {
        // Random faults overlap, and the deadline holds with only one node down.
        if ((!testbed.scenario.faults().isEmpty() && testbed.faultTargetNames.isEmpty())
                || !testbed.isDishonest(operator)) {
            return;
        }
        var vote = new ShownVote(spend, gateway, testbed.simulation.getNowNanos());
        Map<Spend, ShownVote> shownVotes = shownVotesByOperator.computeIfAbsent(operator, _ -> new LinkedHashMap<>());
        ShownVote repeated = shownVotes.get(spend);
        if (repeated != null && !mayBeLost(repeated) && (gateway != null || repeated.gateway() == null)) {
            return;
        }
        shownVotes.values().stream()
                .filter(earlier -> earlier.spend().conflictsWith(spend))
                // A forgotten vote that is in no settled certificate yields no evidence.
                .filter(earlier -> earlier.gateway() == null || !testbed.hasShortVoteRetention)
                .forEach(earlier ->
                        testbed.simulation.schedule(EVIDENCE_DEADLINE, () -> checkPair(operator, earlier, vote)));
        shownVotes.put(spend, vote);
    }

    private void checkPair(PublicKey operator, ShownVote first, ShownVote second) {
        if (mayBeLost(first) || mayBeLost(second)) {
            return;
        }
        testbed.counters.increment("evidence_deadlines");
        testbed.require(
                hasEvidence(operator, first.spend(), second.spend()) || isConvictedByLedger(operator, second.spend()),
                () -> "P2: no evidence 5 s after the votes of %s for spends %s at %s and %s at %s"
                        .formatted(
                                operator,
                                first.spend().id(),
                                describeArrival(first),
                                second.spend().id(),
                                describeArrival(second)));
    }

    /** For a forgotten vote, the ledger supplies one certificate of each operator, which may be that of another conflict. */
    private boolean isConvictedByLedger(PublicKey operator, Spend spend) {
        return testbed.hasShortVoteRetention
                && published.stream()
                        .anyMatch(found -> found.operator().equals(operator)
                                && found.signedIds().contains(spend.id()));
    }

    private boolean mayBeLost(ShownVote vote) {
        return vote.gateway() != null && testbed.faultHistory.wasDown(vote.gateway(), vote.timeNanos(), REPORT_TIME);
    }

    private static String describeArrival(ShownVote vote) {
        return "%d:%s"
                .formatted(
                        vote.timeNanos() / 1_000_000,
                        vote.gateway() == null ? "ledger" : vote.gateway().host());
    }
}
