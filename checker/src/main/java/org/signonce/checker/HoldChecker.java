package org.signonce.checker;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry.HoldClosure;
import org.signonce.checker.wire.LedgerEntry.HoldEnd;
import org.signonce.checker.wire.SpendFields;

/** Checks that each hold of one bucket closes once: as its merchant asked, or else in the batch of its expiry. */
final class HoldChecker {
    private record Request(long amount, boolean isAcknowledged) {}

    private final CheckContext context;
    private final Findings findings;
    private final Map<Bytes32, List<Request>> requestsBySpend = new HashMap<>();
    private final Map<Bytes32, EntryPosition> closurePositions = new HashMap<>();

    HoldChecker(CheckContext context) {
        this.context = context;
        this.findings = context.findings();
    }

    void addRequest(SpendEvents history, long amount, boolean isAcknowledged) {
        requestsBySpend
                .computeIfAbsent(history.spend.id(), _ -> new ArrayList<>(2))
                .add(new Request(amount, isAcknowledged));
    }

    void addClosure(SpendEvents history, HoldClosure closure, EntryPosition position) {
        EntryPosition other = closurePositions.get(history.spend.id());
        if (other != null) {
            findings.addViolation(
                    Check.HOLD_CLOSED_TWICE,
                    "hold %s closed in batches %d and %d",
                    history.spend.id(),
                    history.holdClosureHeight,
                    position.height());
        }
        // Records arrive in any order, and the further checks concern the first closure.
        if (other == null || position.isBefore(other)) {
            closurePositions.put(history.spend.id(), position);
            history.holdClosure = closure;
            history.holdClosureHeight = position.height();
        }
    }

    void checkHolds(Collection<SpendEvents> spends) {
        for (SpendEvents history : spends) {
            HoldClosure closure = history.holdClosure;
            if (closure != null) {
                checkClosure(history, closure);
            }
            if (history.isHeld()) {
                checkExpiry(history);
                checkReversal(history);
            }
            if (history.spend.isHold() && history.hasTap) {
                checkRequests(history, requestsBySpend.getOrDefault(history.spend.id(), List.of()));
            }
        }
    }

    private void checkClosure(SpendEvents history, HoldClosure closure) {
        findings.addCount("holds_" + closure.end().name().toLowerCase(Locale.ROOT), 1);
        EntryPosition position = Objects.requireNonNull(closurePositions.get(history.spend.id()));
        if (!history.isHeld()
                || position.isBefore(history.getSettlementPosition())
                || closure.getReturnedAmount() < 0
                || (closure.end() == HoldEnd.CAPTURED) != (closure.capturedAmount() > 0)) {
            findings.addViolation(
                    Check.HOLD_MISMATCH,
                    "spend %s of amount %d, with outcome=%s in batch %d, is %s with capturedAmount=%d in batch %d",
                    history.spend.id(),
                    history.spend.amount(),
                    history.outcome,
                    history.settlementHeight,
                    closure.end(),
                    closure.capturedAmount(),
                    position.height());
        }
    }

    /** Other partitions learn of an extension at the end of its first batch, so it need not delay an expiry in that one. */
    private void checkExpiry(SpendEvents history) {
        SpendFields spend = history.spend;
        long expiryHeight = history.settlementHeight
                + Math.ceilDiv(spend.holdSeconds() * 1000L, context.facts().batchIntervalMillis());
        HoldClosure closure = history.holdClosure;
        long endHeight = closure == null ? context.ledger().getLastHeight() + 1 : history.holdClosureHeight;
        if (endHeight > expiryHeight
                && !context.acquirers().isReserveExtended(spend.payee(), expiryHeight, endHeight)) {
            findings.addViolation(
                    Check.HOLD_EXPIRED_LATE,
                    "hold %s was open in batch %d, after its expiry in batch %d",
                    spend.id(),
                    endHeight,
                    expiryHeight);
        } else if (closure != null
                && closure.end() == HoldEnd.EXPIRED
                && (endHeight < expiryHeight
                        || context.acquirers().isReserveExtended(spend.payee(), endHeight - 1, endHeight + 1))) {
            findings.addViolation(
                    Check.HOLD_EXPIRED_EARLY,
                    "hold %s expired in batch %d, before batch %d or during an extension",
                    spend.id(),
                    endHeight,
                    expiryHeight);
        }
    }

    /** A failed tap is reversed, and a reversal leaves no hold open. */
    private void checkReversal(SpendEvents history) {
        boolean isReversed = history.reversalHeight >= 0;
        if (isReversed
                ? history.holdClosure == null || history.holdClosureHeight > history.reversalHeight
                : history.hasFailedHonestTap && history.acceptedTapCount == 0) {
            findings.addViolation(
                    Check.FAILED_TAP_CHARGED,
                    "hold %s has failed or is reversed, but has reversalHeight=%d and closureHeight=%d",
                    history.spend.id(),
                    history.reversalHeight,
                    history.holdClosureHeight);
        }
    }

    /** The merchant receives an amount that it asked for, and each acknowledged one. */
    private void checkRequests(SpendEvents history, List<Request> requests) {
        HoldClosure closure = history.holdClosure;
        long capturedAmount = closure == null ? -1 : closure.capturedAmount();
        boolean isJustified = closure == null
                || closure.end() == HoldEnd.EXPIRED
                || requests.stream().anyMatch(request -> request.amount() == capturedAmount)
                || (capturedAmount == 0
                        && history.reversalHeight >= 0
                        && (history.acceptedTapCount == 0 || history.isRefundRequested));
        long expectedAmount = history.isVoided ? 0 : capturedAmount;
        if (!isJustified
                || requests.stream()
                        .anyMatch(request -> request.isAcknowledged() && request.amount() != expectedAmount)) {
            findings.addViolation(
                    Check.CAPTURE_MISMATCH,
                    "hold %s has the requests %s, but %s",
                    history.spend.id(),
                    requests,
                    closure == null
                            ? "is not closed"
                            : "is %s with capturedAmount=%d".formatted(closure.end(), capturedAmount));
        }
    }
}
