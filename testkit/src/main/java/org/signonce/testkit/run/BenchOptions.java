package org.signonce.testkit.run;

import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where and when a workload runs.
 *
 * @param runDirectory an empty or missing directory for the private cluster, the terminals' logs and the history
 * @param existingCluster the directory of a running cluster, or null to start a private one
 * @param startTimeMillis the Unix time at which the measured interval begins, or null for as soon as all workers are ready
 */
public record BenchOptions(
        Path runDirectory,
        @Nullable Path existingCluster,
        WorkerShare share,
        @Nullable Long startTimeMillis,
        Consumer<String> progress) {

    public BenchOptions {
        if (share.count() > 1 && existingCluster == null) {
            throw new IllegalArgumentException("several workers need an existing cluster");
        }
    }

    public Path getHistoryDirectory() {
        return runDirectory.resolve("history");
    }

    public Path getClientDirectory() {
        return runDirectory.resolve("clients");
    }

    public Path getPrivateClusterDirectory() {
        return runDirectory.resolve("cluster");
    }
}
