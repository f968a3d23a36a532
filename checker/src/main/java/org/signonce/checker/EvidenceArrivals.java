package org.signonce.checker;

import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.SpendFields;
import org.signonce.checker.wire.StatementFields;

/** When independent subscribers first received each piece of evidence, and when the gateways knew each conviction. Thread-safe. */
final class EvidenceArrivals {
    static final long NEVER = Long.MAX_VALUE;

    private static final long EVIDENCE_DEADLINE_MILLIS = 5_000;

    /** The default bound of a watchtower's feed for one operator. */
    private static final int MAX_EVIDENCE_PER_OPERATOR = 20_000;

    /** {@code spendIds} are the two spends of a double vote, or the one spend of a denied vote. */
    private record Equivocation(Bytes32 operator, Set<Bytes32> spendIds) {}

    private final Map<Equivocation, Long> timesMillis = new ConcurrentHashMap<>();
    private final Map<Bytes32, Integer> entryCounts = new ConcurrentHashMap<>();
    private final Map<Bytes32, Long> gatewayConvictionTimesMillis = new ConcurrentHashMap<>();
    private final LongAccumulator firstConvictionTimeMillis = new LongAccumulator(Math::min, NEVER);
    private final Queue<String> invalidEvidence = new ConcurrentLinkedQueue<>();

    void addEvidence(SpendFields first, SpendFields second, Bytes32 operator, boolean verified, long timeMillis) {
        if (!verified || !first.conflictsWith(second)) {
            invalidEvidence.add("spends %s and %s against operator %s".formatted(first.id(), second.id(), operator));
            return;
        }
        addArrival(new Equivocation(operator, Set.of(first.id(), second.id())), timeMillis);
    }

    void addDenialEvidence(SpendFields spend, StatementFields statement, boolean verified, long timeMillis) {
        if (!verified || !statement.deniesSpend(spend)) {
            invalidEvidence.add(
                    "spend %s and a statement against operator %s".formatted(spend.id(), statement.operator()));
            return;
        }
        addArrival(new Equivocation(statement.operator(), Set.of(spend.id())), timeMillis);
    }

    private void addArrival(Equivocation equivocation, long timeMillis) {
        firstConvictionTimeMillis.accumulate(timeMillis);
        if (timesMillis.putIfAbsent(equivocation, timeMillis) == null) {
            entryCounts.merge(equivocation.operator, 1, Integer::sum);
        } else {
            timesMillis.merge(equivocation, timeMillis, Math::min);
        }
    }

    void addGatewayConviction(Bytes32 operator, long timeMillis) {
        gatewayConvictionTimesMillis.merge(operator, timeMillis, Math::min);
        firstConvictionTimeMillis.accumulate(timeMillis);
    }

    /** Returns when every gateway had reported the conviction of {@code operator}, or {@link #NEVER}. */
    long getGatewayConvictionTimeMillis(Bytes32 operator) {
        return gatewayConvictionTimesMillis.getOrDefault(operator, NEVER);
    }

    /** Returns when a feed or the gateways first showed any operator as convicted, or {@link #NEVER}. */
    long getFirstConvictionTimeMillis() {
        return firstConvictionTimeMillis.get();
    }

    /** Requires timely evidence of the votes for two {@code spendIds}, or of the denied vote for one. */
    void checkDelay(Bytes32 operator, Set<Bytes32> spendIds, long shownTimeMillis, Findings findings) {
        Long evidenceTimeMillis = timesMillis.get(new Equivocation(operator, spendIds));
        if (evidenceTimeMillis == null) {
            // A feed may have stopped storing evidence against a long-convicted operator.
            if (entryCounts.getOrDefault(operator, 0) < MAX_EVIDENCE_PER_OPERATOR) {
                findings.addViolation(
                        Check.EVIDENCE_MISSING,
                        "no evidence shows that operator %s equivocated on spends %s",
                        operator,
                        spendIds);
            }
            return;
        }
        long delayMillis = Math.max(0, evidenceTimeMillis - shownTimeMillis);
        findings.addCount("max_evidence_delay_ms", delayMillis);
        if (delayMillis > EVIDENCE_DEADLINE_MILLIS) {
            findings.addViolation(
                    Check.EVIDENCE_LATE,
                    "evidence that operator %s equivocated on spends %s took %d ms",
                    operator,
                    spendIds,
                    delayMillis);
        }
    }

    void checkEvidence(CommitteeTable committees, Findings findings) {
        findings.addCount("max_convicted_operators", entryCounts.size());
        findings.addCount("max_evidence_records", timesMillis.size());
        findings.addCount(
                "max_denied_votes",
                timesMillis.keySet().stream()
                        .filter(equivocation -> equivocation.spendIds.size() == 1)
                        .count());
        invalidEvidence.forEach(text -> findings.addViolation(Check.EVIDENCE_FALSE, "invalid evidence: %s", text));
        for (Bytes32 operator : entryCounts.keySet()) {
            if (!committees.isEquivocator(operator)) {
                findings.addViolation(Check.DOUBLE_SIGNATURE, "valid evidence names honest operator %s", operator);
            }
        }
    }
}
