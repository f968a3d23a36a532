package org.signonce.checker;

import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAccumulator;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.SpendFields;

/** When independent subscribers first received each piece of evidence, and when the gateways knew each conviction. Thread-safe. */
final class EvidenceArrivals {
    static final long NEVER = Long.MAX_VALUE;

    /** The default bound of a watchtower's feed for one operator. */
    private static final int MAX_EVIDENCE_PER_OPERATOR = 20_000;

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
        firstConvictionTimeMillis.accumulate(timeMillis);
        Equivocation equivocation = new Equivocation(operator, Set.of(first.id(), second.id()));
        if (timesMillis.putIfAbsent(equivocation, timeMillis) == null) {
            entryCounts.merge(operator, 1, Integer::sum);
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

    /** Returns when evidence of these two votes first arrived, or {@link #NEVER}. */
    long getEvidenceTimeMillis(Bytes32 operator, Bytes32 firstSpendId, Bytes32 secondSpendId) {
        return timesMillis.getOrDefault(new Equivocation(operator, Set.of(firstSpendId, secondSpendId)), NEVER);
    }

    /** Returns whether a feed may have stopped storing evidence against this long-convicted operator. */
    boolean isFeedFull(Bytes32 operator) {
        return entryCounts.getOrDefault(operator, 0) >= MAX_EVIDENCE_PER_OPERATOR;
    }

    void checkEvidence(CommitteeTable committees, Findings findings) {
        findings.addCount("max_convicted_operators", entryCounts.size());
        findings.addCount("max_evidence_records", timesMillis.size());
        invalidEvidence.forEach(text -> findings.addViolation(Check.EVIDENCE_FALSE, "invalid evidence: %s", text));
        for (Bytes32 operator : entryCounts.keySet()) {
            if (!committees.isEquivocator(operator)) {
                findings.addViolation(Check.DOUBLE_SIGNATURE, "valid evidence names honest operator %s", operator);
            }
        }
    }
}
