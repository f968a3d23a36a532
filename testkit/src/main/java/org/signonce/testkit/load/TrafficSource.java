package org.signonce.testkit.load;

import java.time.Duration;
import java.util.List;
import org.signonce.testkit.report.AttemptStatistics;

/** Load threads whose wallets are funded and whose terminals are connected. Methods block, and are thread-safe. */
interface TrafficSource {
    /** Starts the warm-up, which leads into the measured interval at Unix time {@code startTimeMillis}. */
    void start(long startTimeMillis);

    /** Returns a copy of the statistics of the measured seconds in {@code [startSecond, endSecond)}. */
    List<AttemptStatistics> collectSeconds(int startSecond, int endSecond);

    /** Waits until every tap has an outcome and every reversal a receipt, and adds to the run's counters. */
    void drain(Duration timeout) throws InterruptedException;
}
