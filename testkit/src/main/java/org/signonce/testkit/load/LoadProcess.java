package org.signonce.testkit.load;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.BufferedWriter;
import java.io.EOFException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.report.AttemptStatistics;
import org.signonce.testkit.run.BenchOptions;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.WorkerShare;
import org.signonce.testkit.workload.Workload;

/**
 * A child process that runs a part of the load threads and writes into the run's history. Each line of its standard input
 * is a JSON {@link Request}, which it answers with a line of its standard output. It exits at the end of its input.
 */
final class LoadProcess implements TrafficSource, AutoCloseable {
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
    @JsonSubTypes({
        @JsonSubTypes.Type(Prepare.class),
        @JsonSubTypes.Type(Start.class),
        @JsonSubTypes.Type(Collect.class),
        @JsonSubTypes.Type(Drain.class)
    })
    sealed interface Request {}

    /** The first request; {@code workload} is the text of a workload file. */
    record Prepare(
            String workload,
            Path runDirectory,
            Path clusterDirectory,
            WorkerShare worker,
            LoadLayout layout,
            int processIndex,
            boolean needsFaultWarmUp)
            implements Request {}

    record Start(long startTimeMillis) implements Request {}

    record Collect(int startSecond, int endSecond) implements Request {}

    record Drain(long timeoutMillis) implements Request {}

    /** Only {@link Collect} yields {@code seconds}, and only {@link Drain} yields {@code counters}. */
    record Reply(List<AttemptStatistics> seconds, Map<String, Long> counters) {}

    private final RunContext context;
    private final Process process;

    /** Starts a JVM with the tuning options of this one. */
    LoadProcess(RunContext context) throws IOException {
        this.context = context;
        List<String> command = new ArrayList<>(List.of(JvmOptions.getJavaExecutable()));
        command.addAll(JvmOptions.REQUIRED);
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(argument -> argument.startsWith("-X") || argument.startsWith("-D"))
                .forEach(command::add);
        command.addAll(List.of("-cp", JvmOptions.getClassPath(), LoadProcessMain.class.getName()));
        this.process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    /** Blocks until the process has funded its wallets and connected its terminals. */
    void prepare(BenchOptions options, LoadLayout layout, int processIndex) {
        Workload workload = context.getWorkload();
        sendRequest(new Prepare(
                Json.format(Map.of("seed", workload.seed(), "sites", workload.sites(), "traffic", workload.traffic())),
                options.runDirectory(),
                context.getCluster().getDeployment().directory(),
                options.share(),
                layout,
                processIndex,
                FaultWarmUp.isRequired(workload, options.share())));
    }

    ProcessHandle getHandle() {
        return process.toHandle();
    }

    @Override
    public void start(long startTimeMillis) {
        sendRequest(new Start(startTimeMillis));
    }

    @Override
    public List<AttemptStatistics> collectSeconds(int startSecond, int endSecond) {
        return sendRequest(new Collect(startSecond, endSecond)).seconds();
    }

    @Override
    public void drain(Duration timeout) {
        context.getCounters().addAll(sendRequest(new Drain(timeout.toMillis())).counters());
    }

    /** A process that had to be killed leaves incomplete history files, which the checker rejects. */
    @Override
    public void close() {
        try {
            process.getOutputStream().close();
            process.waitFor(EXIT_TIMEOUT);
        } catch (IOException _) {
            // The process has already exited.
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } finally {
            process.destroyForcibly();
        }
    }

    private synchronized Reply sendRequest(Request request) {
        try {
            BufferedWriter writer = process.outputWriter(StandardCharsets.UTF_8);
            writer.write(Json.getMapper().writeValueAsString(request) + "\n");
            writer.flush();
            String line;
            // The JVM itself prints warnings to standard output.
            while ((line = process.inputReader(StandardCharsets.UTF_8).readLine()) != null) {
                if (line.startsWith("{")) {
                    return Json.parse("the reply of a load process", line, Reply.class);
                }
                context.getProgress().accept(line);
            }
            throw new EOFException("it exited without a reply");
        } catch (IOException e) {
            throw new IllegalStateException("load process %d failed: %s".formatted(process.pid(), e.getMessage()), e);
        }
    }
}
