package org.signonce.bench;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Directories;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.bench.BenchRun;
import org.signonce.testkit.report.BenchReport;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.report.WorkerResult;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.Workload;
import org.signonce.testkit.workload.WorkloadFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench} command. */
@Command(
        name = "bench",
        description = "Run a workload, check the recorded history and report rate, latency and CPU per transfer.",
        footer = "%nExample: signonce bench --workload workloads/peak.json --rate 5000 --duration 60 --output json",
        subcommands = {PrepareCommand.class, MergeCommand.class})
public final class BenchCommand implements Callable<Integer> {
    /** Not the system's temporary directory, which may be in memory, where an fsync costs nothing. */
    private static final Path TEMPORARY_PARENT = Path.of(".signonce");

    @Mixin
    private final Output output = new Output();

    @Option(names = "--workload", paramLabel = "FILE", description = "The workload file. Required.")
    private @Nullable Path workloadFile;

    @Option(names = "--rate", paramLabel = "N", description = "Attempts per second in the first phase; others scale.")
    private @Nullable Double ratePerSecond;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The length of the measured interval.")
    private @Nullable Integer durationSeconds;

    @Option(names = "--seed", paramLabel = "N", description = "The seed of the traffic and the random faults.")
    private @Nullable Long seed;

    @Option(names = "--cluster", paramLabel = "DIR", description = "Use this running cluster, not a private one.")
    private @Nullable Path existingCluster;

    @Option(
            names = "--run-directory",
            paramLabel = "DIR",
            description = "Keep logs, history and result.json here. By default they are deleted after a correct run.")
    private @Nullable Path runDirectory;

    @Option(names = "--worker-index", paramLabel = "N", description = "This generator's index, from 0.")
    private int workerIndex;

    @Option(names = "--worker-count", paramLabel = "N", description = "The number of generators. Default: 1.")
    private int workerCount = 1;

    @Option(
            names = "--start-time",
            paramLabel = "UNIX_SECONDS",
            description = "When the measured interval begins. Default: after the warm-up, once all workers are ready.")
    private @Nullable Long startTimeSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (workloadFile == null) {
            throw new IllegalArgumentException("--workload is required, for example --workload workloads/peak.json");
        }
        Workload workload =
                WorkloadFile.read(workloadFile, new WorkloadFile.Overrides(ratePerSecond, durationSeconds, seed));
        var share = new WorkerShare(workerIndex, workerCount);
        if (workerCount > 1 && existingCluster == null) {
            throw new IllegalArgumentException("--worker-count above 1 needs --cluster");
        }
        Path directory = createRunDirectory();
        output.printProgress("The run's files are in " + directory);
        Long startTimeMillis = startTimeSeconds == null ? null : startTimeSeconds * 1_000;
        List<WorkerResult> results = BenchRun.runWithAllWorkers(
                workload,
                new BenchOptions(directory, existingCluster, share, startTimeMillis, output::printProgress),
                List.of());

        Json.write(directory.resolve("result.json"), results.get(workerIndex));
        BenchReport report = new ReportBuilder(results).buildReport(List.of(), List.of());
        if (runDirectory == null && !report.hasFailed()) {
            Directories.deleteRecursively(directory);
        }
        return printReport(output, report);
    }

    /** Prints the report and returns the command's exit code. */
    static int printReport(Output output, BenchReport report) {
        output.printResult(report, report.formatText());
        return report.hasFailed() ? ExitCode.VIOLATION : ExitCode.OK;
    }

    private Path createRunDirectory() throws IOException {
        if (runDirectory == null) {
            return Files.createTempDirectory(Files.createDirectories(TEMPORARY_PARENT), "bench-");
        }
        try (Stream<Path> entries = Files.list(Files.createDirectories(runDirectory))) {
            if (entries.findAny().isPresent()) {
                throw new FileAlreadyExistsException(runDirectory.toString(), null, "--run-directory must be empty");
            }
        }
        return runDirectory;
    }
}
