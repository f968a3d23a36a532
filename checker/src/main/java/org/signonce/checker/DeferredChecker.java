package org.signonce.checker;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.signonce.checker.history.DeferredEvent;
import org.signonce.checker.wire.Bytes32;

/** Checks the deferred taps of one bucket: honest fares are paid, and the terminals' reports match the ledger. */
final class DeferredChecker {
    private static final DeferredEvent[] EVENTS = DeferredEvent.values();

    private record Reports(Set<DeferredEvent> events, long consentEndMillis) {}

    private final CheckContext context;
    private final Map<SpendEvents, Reports> reportsBySpend = new LinkedHashMap<>();

    DeferredChecker(CheckContext context) {
        this.context = context;
    }

    void addRecord(SpendEvents history, ByteBuffer fields) {
        DeferredEvent event = EVENTS[fields.get()];
        long consentEndMillis = fields.getLong();
        history.hasTap = true;
        reportsBySpend
                .computeIfAbsent(history, _ -> new Reports(EnumSet.noneOf(DeferredEvent.class), consentEndMillis))
                .events()
                .add(event);
    }

    void checkTaps(Function<Bytes32, LockEvents> locks) {
        reportsBySpend.forEach((history, reports) -> checkTap(history, reports, locks));
    }

    private void checkTap(SpendEvents history, Reports reports, Function<Bytes32, LockEvents> locks) {
        Findings findings = context.findings();
        Set<DeferredEvent> events = reports.events();
        Bytes32 spendId = history.spend.id();
        boolean isHonest = events.contains(DeferredEvent.DEFERRED_HONEST);
        boolean isLost = events.contains(DeferredEvent.LOST);
        boolean isPaid = history.isPayeeCredited() && (history.reversalHeight < 0 || history.isRefundRequested);
        findings.addCount("deferred_taps", 1);
        findings.addCount("deferred_lost_value", isPaid ? 0 : history.spend.amount());
        if (isHonest && !isPaid && !isReleasedAfterConsent(history, reports, locks)) {
            findings.addViolation(
                    Check.DEFERRED_TAP_UNPAID,
                    "the honest deferred spend %s has outcome=%s and reversal batch %d, with consentEndMillis=%d",
                    spendId,
                    history.outcome,
                    history.reversalHeight,
                    reports.consentEndMillis());
        }
        // With 2k - n colluders, a collected tap may be a claim like any accepted one.
        boolean isCredited = history.isPayeeCredited() || history.isClaim();
        if (isLost ? isPaid : !events.contains(DeferredEvent.PENDING) && !isCredited) {
            findings.addViolation(
                    Check.DEFERRED_REPORT_FALSE,
                    "deferred spend %s has the reports %s, but outcome=%s",
                    spendId,
                    events,
                    history.outcome);
        }
        boolean isProven = events.contains(DeferredEvent.PROVEN);
        if (isProven ? isHonest : isLost && hasSettledConflict(history, locks)) {
            findings.addViolation(
                    Check.DOUBLE_SPEND_MISREPORTED,
                    "deferred spend %s has the reports %s, and hasSettledConflict=%s",
                    spendId,
                    events,
                    hasSettledConflict(history, locks));
        }
    }

    /** An outage that outlasts the consent may cost the fare. */
    private boolean isReleasedAfterConsent(SpendEvents history, Reports reports, Function<Bytes32, LockEvents> locks) {
        List<Long> heights = history.spend.inputs().stream()
                .map(range -> locks.apply(range.lockId()).findLastReleaseHeight(range))
                .filter(height -> height >= 0)
                .toList();
        return !heights.isEmpty()
                && context.facts().getLedgerTimeMillis(Collections.min(heights)) >= reports.consentEndMillis();
    }

    private static boolean hasSettledConflict(SpendEvents history, Function<Bytes32, LockEvents> locks) {
        return history.spend.inputs().stream()
                .anyMatch(range -> locks.apply(range.lockId()).uses.stream()
                        .anyMatch(use -> use.overlaps(range)
                                && !use.spend().equals(history)
                                && use.spend().hasConsumedInputs()));
    }
}
