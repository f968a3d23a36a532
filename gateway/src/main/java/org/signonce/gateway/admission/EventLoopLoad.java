package org.signonce.gateway.admission;

/**
 * How long requests wait for this process. A mean wait alone does not show a lack of capacity, because a host that withholds CPU time
 * causes one too. Between its slices, however, requests find the event loop free.
 */
final class EventLoopLoad {
    private static final double WAIT_GAIN = 0.05;

    /** The means lapse after this time without a request. */
    private static final long VALIDITY_MILLIS = 100;

    /** A free event loop takes a request within this time. */
    private static final long MAX_PROMPT_WAIT_MILLIS = 2;

    /** The loop is busy if less than this share of the recent requests found it free. */
    private static final double BUSY_PROMPT_SHARE = 0.5;

    /** Work that yields, such as returns, makes the loop busy only at intervals. */
    private static final long BUSY_MEMORY_MILLIS = 1_000;

    /** The loop is saturated if less than this share found it free, and {@link #MIN_SATURATED_WAIT_MILLIS} holds. */
    private static final double SATURATED_PROMPT_SHARE = 0.3;

    /** Threads that wait for a core cause shorter waits. Refusals cannot remove those, and would only add repetitions. */
    private static final double MIN_SATURATED_WAIT_MILLIS = 9;

    /** The time constant of the two values that decide these states. */
    private static final double AVERAGING_MILLIS = 100;

    private static final double MAX_GAIN = 0.25;

    /** A request that follows this time without one may be the first after a pause of the process. */
    private static final long MIN_PAUSE_MILLIS = 300;

    private final LatencyFloor floor = new LatencyFloor();
    private double recentWaitMillis;
    private double sustainedWaitMillis;
    private double promptShare = 1;
    private long lastRequestMillis;
    private long resumptionMillis = Long.MIN_VALUE;
    private long busyUntilMillis = Long.MIN_VALUE;

    EventLoopLoad(long nowMillis) {
        this.lastRequestMillis = nowMillis;
    }

    void recordWait(long nowMillis, long waitMillis) {
        resumptionMillis = nowMillis - lastRequestMillis >= MIN_PAUSE_MILLIS ? nowMillis : resumptionMillis;
        floor.recordLatency(nowMillis, waitMillis);
        recentWaitMillis += WAIT_GAIN * (waitMillis - recentWaitMillis);
        // Samples are weighted by time, so the backlog of a stall counts once however long it is.
        double gain = Math.min(MAX_GAIN, (nowMillis - lastRequestMillis) / AVERAGING_MILLIS);
        promptShare += gain * ((waitMillis <= MAX_PROMPT_WAIT_MILLIS ? 1 : 0) - promptShare);
        sustainedWaitMillis += gain * (waitMillis - sustainedWaitMillis);
        lastRequestMillis = nowMillis;
        if (promptShare < BUSY_PROMPT_SHARE) {
            busyUntilMillis = nowMillis + BUSY_MEMORY_MILLIS;
        }
    }

    /** Returns whether a request arrived before the end of the last pause. The wait of a later one is that of an overload. */
    boolean precedesResumption(long arrivalMillis) {
        return arrivalMillis < resumptionMillis;
    }

    /** Returns whether CPU time has recently been short, so that larger batches and less other work would help. */
    boolean isBusy(long nowMillis) {
        return nowMillis < busyUntilMillis;
    }

    /** Returns whether the loop has a standing queue of work. */
    boolean isSaturated(long nowMillis) {
        return isCurrent(nowMillis)
                && promptShare < SATURATED_PROMPT_SHARE
                && sustainedWaitMillis >= MIN_SATURATED_WAIT_MILLIS;
    }

    /** Returns the part of the recent wait that exceeds the lowest one. */
    double getExcessWaitMillis(long nowMillis) {
        return isCurrent(nowMillis) ? Math.max(0, recentWaitMillis - floor.getMillis()) : 0;
    }

    private boolean isCurrent(long nowMillis) {
        return nowMillis - lastRequestMillis < VALIDITY_MILLIS;
    }
}
