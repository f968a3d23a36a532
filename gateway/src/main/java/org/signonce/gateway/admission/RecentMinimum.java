package org.signonce.gateway.admission;

/** The lowest sample of the current and the previous period. */
final class RecentMinimum {
    private final long periodMillis;
    private long periodIndex;
    private long currentMillis = Long.MAX_VALUE;
    private long previousMillis = Long.MAX_VALUE;

    RecentMinimum(long periodMillis) {
        this.periodMillis = periodMillis;
    }

    void recordSample(long nowMillis, long sampleMillis) {
        advancePeriod(nowMillis);
        currentMillis = Math.min(currentMillis, sampleMillis);
    }

    /** Returns {@code defaultMillis} if neither period has a sample. */
    long getMillis(long nowMillis, long defaultMillis) {
        advancePeriod(nowMillis);
        long minMillis = Math.min(currentMillis, previousMillis);
        return minMillis == Long.MAX_VALUE ? defaultMillis : minMillis;
    }

    private void advancePeriod(long nowMillis) {
        long index = Math.floorDiv(nowMillis, periodMillis);
        if (index != periodIndex) {
            previousMillis = index == periodIndex + 1 ? currentMillis : Long.MAX_VALUE;
            currentMillis = Long.MAX_VALUE;
            periodIndex = index;
        }
    }
}
