package org.signonce.checker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.signonce.checker.history.HistorySplitter;

/** Checks a history as several workers do, each of which has a part of its records. */
final class DistributedCheck {
    private DistributedCheck() {}

    static CheckReport checkOnWorkers(Path history, Path workersDirectory, int workerCount, long memoryLimitBytes)
            throws IOException, InterruptedException {
        List<Path> directories = IntStream.range(0, workerCount)
                .mapToObj(index -> workersDirectory.resolve("worker-" + index))
                .toList();
        HistorySplitter.splitHistory(history, directories);
        List<HistoryChecker> checkers = new ArrayList<>();
        try {
            for (Path directory : directories) {
                checkers.add(HistoryChecker.routeHistory(directory, memoryLimitBytes));
            }
            List<CheckReport> reports = new ArrayList<>();
            for (HistoryChecker checker : checkers) {
                reports.add(checker.checkShare(
                        reports.size(),
                        workerCount,
                        (worker, bucket) -> checkers.get(worker).readBucket(bucket)));
            }
            return CheckReport.merge(reports);
        } finally {
            for (HistoryChecker checker : checkers) {
                checker.close();
            }
        }
    }
}
