package org.signonce.testkit.bench;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.testkit.load.HonestTraffic;
import org.signonce.testkit.report.AttemptStatistics;
import org.signonce.testkit.worker.WorkerGroup;

/** Prints one line for every ten seconds of the measured interval, with the attempts of all workers. */
final class ProgressPrinter {
    private static final int INTERVAL_SECONDS = 10;

    private ProgressPrinter() {}

    static void printWindows(
            HonestTraffic traffic,
            WorkerGroup workers,
            long startTimeMillis,
            int durationSeconds,
            Consumer<String> progress)
            throws IOException, InterruptedException {
        for (int end = INTERVAL_SECONDS; end < durationSeconds; end += INTERVAL_SECONDS) {
            BenchRun.sleepUntil(startTimeMillis + (end + 1) * 1_000L);
            AttemptStatistics window = AttemptStatistics.sumAll(traffic.collectSeconds(end - INTERVAL_SECONDS, end));
            progress.accept(formatLine(end, workers.exchangeValues("window-" + end, window, AttemptStatistics.class)));
        }
    }

    private static String formatLine(int endSecond, List<AttemptStatistics> workerWindows) {
        AttemptStatistics total = AttemptStatistics.sumAll(workerWindows);
        String line = "%4d s: %d accepted/s, success %.5f, p50 %.1f ms, p99 %.1f ms"
                .formatted(
                        endSecond,
                        total.getAccepted() / INTERVAL_SECONDS,
                        total.getSuccessRatio(),
                        total.getLatencyMillis(50),
                        total.getLatencyMillis(99));
        if (workerWindows.size() == 1) {
            return line;
        }
        List<Double> ratios =
                workerWindows.stream().map(AttemptStatistics::getSuccessRatio).toList();
        double minRatio = Collections.min(ratios);
        return line
                + "; lowest of %d workers %.5f (worker %d)"
                        .formatted(ratios.size(), minRatio, ratios.indexOf(minRatio));
    }
}
