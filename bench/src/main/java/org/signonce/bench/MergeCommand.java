package org.signonce.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.Output;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.report.FaultEvent;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.report.ResourceUsage;
import org.signonce.testkit.report.UsageLog;
import org.signonce.testkit.report.WorkerResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "merge", description = "Combine the results of a run on several machines into one report.")
final class MergeCommand implements Callable<Integer> {
    @Mixin
    private final Output output = new Output();

    @Option(
            names = "--results",
            arity = "1..*",
            required = true,
            paramLabel = "FILE",
            description = "Each worker's result.json.")
    private List<Path> resultFiles = new ArrayList<>();

    @Option(names = "--usage", arity = "1..*", paramLabel = "FILE", description = "Each node's .usage file.")
    private List<Path> usageFiles = new ArrayList<>();

    @Option(names = "--faults", paramLabel = "FILE", description = "A JSON list of the faults injected from outside.")
    private @Nullable Path faultFile;

    @Override
    public Integer call() throws IOException {
        List<WorkerResult> results = resultFiles.stream()
                .map(file -> Json.read(file, WorkerResult.class))
                .toList();
        long startTimeMillis = results.getFirst().startTimeMillis();
        long endTimeMillis = startTimeMillis + results.getFirst().seconds().size() * 1_000L;
        List<ResourceUsage> nodeUsage = new ArrayList<>();
        for (Path file : usageFiles) {
            nodeUsage.add(UsageLog.readInterval(file, startTimeMillis, endTimeMillis));
        }
        List<FaultEvent> faults = faultFile == null ? List.of() : List.of(Json.read(faultFile, FaultEvent[].class));
        return BenchCommand.printReport(output, new ReportBuilder(results).buildReport(nodeUsage, faults));
    }
}
