package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.Environment;

/**
 * The share of the event loop that all queries of a partition have together: a half, or a quarter while settlement is late. The
 * sources that have work get equal parts of it. See journal/bugs/late-partition-stayed-late.md.
 */
final class QueryBudget {
    /** A submission waits for at most this much query time and one step. It lets queries make up for a long submission. */
    static final long MAX_CREDIT_NANOS = 8_000_000;

    /** Queries that have used up their share pause until they have earned this much. */
    private static final long MIN_SLICE_NANOS = 1_000_000;

    /** A longer step was interrupted by a pause of the process, for which later queries must not wait. */
    private static final long MAX_CHARGED_NANOS = 100_000_000;

    private static final int SHARE_DIVISOR = 2;
    private static final int LATE_SHARE_DIVISOR = 4;

    /** One kind of query. A step is its work on the event loop between two waits. */
    abstract static class Source {
        private long usedNanos;

        abstract boolean hasStep();

        abstract void runStep();
    }

    private final Environment environment;
    private final BooleanSupplier isSettlementLate;
    private final List<Source> sources = new ArrayList<>();

    /** The {@code usedNanos} of the source that ran last. An idle source saves up no time. */
    private long virtualNanos;

    private long creditNanos = MAX_CREDIT_NANOS;
    private long refillNanos;
    private boolean isScheduled;

    QueryBudget(Environment environment, BooleanSupplier isSettlementLate) {
        this.environment = environment;
        this.isSettlementLate = isSettlementLate;
        refillNanos = environment.getMonotonicNanos();
    }

    void addSource(Source source) {
        sources.add(source);
    }

    /** Call this when {@code source} has got a step. */
    void requestSlice(Source source) {
        source.usedNanos = Math.max(source.usedNanos, virtualNanos);
        if (!isScheduled) {
            isScheduled = true;
            environment.execute(this::runSlice);
        }
    }

    private void runSlice() {
        int divisor = isSettlementLate.getAsBoolean() ? LATE_SHARE_DIVISOR : SHARE_DIVISOR;
        long nowNanos = refillCredit(divisor);
        Source source = selectSource();
        for (; source != null && creditNanos > 0; source = selectSource()) {
            virtualNanos = source.usedNanos;
            source.runStep();
            long stepNanos = environment.getMonotonicNanos() - nowNanos;
            nowNanos += stepNanos;
            long chargedNanos = Math.min(stepNanos, MAX_CHARGED_NANOS);
            creditNanos -= chargedNanos;
            // Sources also alternate if the clock does not advance.
            source.usedNanos += chargedNanos + 1;
        }
        refillCredit(divisor);
        isScheduled = source != null;
        if (isScheduled) {
            environment.schedule(
                    Duration.ofNanos(Math.max(0, MIN_SLICE_NANOS - creditNanos) * divisor), this::runSlice);
        }
    }

    /** Returns the present time. */
    private long refillCredit(int divisor) {
        long nowNanos = environment.getMonotonicNanos();
        creditNanos = Math.min(MAX_CREDIT_NANOS, creditNanos + (nowNanos - refillNanos) / divisor);
        refillNanos = nowNanos;
        return nowNanos;
    }

    private @Nullable Source selectSource() {
        Source selected = null;
        for (Source source : sources) {
            if (source.hasStep() && (selected == null || source.usedNanos < selected.usedNanos)) {
                selected = source;
            }
        }
        return selected;
    }
}
