package org.signonce.testkit.load;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.Workload;
import org.signonce.testkit.workload.WorkloadFile;

/** The entry point of a {@link LoadProcess}. */
public final class LoadProcessMain {
    private static final LoadProcess.Reply EMPTY_REPLY = new LoadProcess.Reply(List.of(), Map.of());

    private LoadProcessMain() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        // A drain does not read the input, so it would not notice that the parent was killed.
        ProcessHandle.current().parent().ifPresent(parent -> {
            var _ = parent.onExit().thenRun(() -> Runtime.getRuntime().halt(1));
        });
        var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        var prepare = (LoadProcess.Prepare) parseRequest(Objects.requireNonNull(input.readLine()));
        Workload workload = WorkloadFile.parse("workload", prepare.workload(), WorkloadFile.Overrides.NONE);

        var options =
                new BenchOptions(prepare.runDirectory(), prepare.clusterDirectory(), prepare.worker(), null, _ -> {});
        try (LocalCluster cluster = LocalCluster.attach(prepare.clusterDirectory());
                var context = new RunContext(workload, options, cluster, "process-" + prepare.processIndex())) {
            context.runTasks(List.of(() -> {
                if (prepare.needsFaultWarmUp()) {
                    FaultWarmUp.runWarmUp(context);
                }
                var traffic = new LocalTraffic(context, prepare.layout(), prepare.processIndex());
                printReply(EMPTY_REPLY);
                for (String line; (line = input.readLine()) != null; ) {
                    printReply(handleRequest(parseRequest(line), traffic, context));
                }
            }));
        }
    }

    private static LoadProcess.Reply handleRequest(
            LoadProcess.Request request, LocalTraffic traffic, RunContext context) throws InterruptedException {
        return switch (request) {
            case LoadProcess.Prepare _ -> throw new IllegalStateException("the process is already prepared");
            case LoadProcess.Start start -> {
                traffic.start(start.startTimeMillis());
                yield EMPTY_REPLY;
            }
            case LoadProcess.Collect collect ->
                new LoadProcess.Reply(traffic.collectSeconds(collect.startSecond(), collect.endSecond()), Map.of());
            case LoadProcess.Drain drain -> {
                traffic.drain(Duration.ofMillis(drain.timeoutMillis()));
                yield new LoadProcess.Reply(List.of(), context.getCounters().toSortedMap());
            }
        };
    }

    private static LoadProcess.Request parseRequest(String line) {
        return Json.parse("the request", line, LoadProcess.Request.class);
    }

    private static void printReply(LoadProcess.Reply reply) throws IOException {
        System.out.println(Json.getMapper().writeValueAsString(reply));
    }
}
