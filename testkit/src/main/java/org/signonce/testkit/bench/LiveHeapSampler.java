package org.signonce.testkit.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.runtime.config.ConfigException;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;

/**
 * Records the largest live heap of each role at half time and at the end, both under load. A sample forces a full
 * collection, so it takes one node at a time. Each class histogram is kept, to show what has grown.
 */
final class LiveHeapSampler implements Scenario {
    private static final Path JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    private static final Pattern TOTAL_LINE = Pattern.compile("^Total +\\d+ +(\\d+)$", Pattern.MULTILINE);
    private static final long TIMEOUT_SECONDS = 20;

    private final RunContext context;
    private final Path outputDirectory;

    LiveHeapSampler(RunContext context, Path outputDirectory) {
        if (!Files.isExecutable(JCMD)) {
            throw new ConfigException("measure_live_heap needs the JDK's " + JCMD, null);
        }
        this.context = context;
        this.outputDirectory = outputDirectory;
    }

    @Override
    public void start() throws IOException, InterruptedException {
        Duration halfTime = Duration.ofSeconds(context.getWorkload().traffic().sumDurationSeconds())
                .dividedBy(2);
        Files.createDirectories(outputDirectory);
        Thread.sleep(halfTime);
        long startNanos = System.nanoTime();
        sampleNodes(ReportBuilder.HALF_TIME_HEAP_PREFIX, "half-time");
        // Leaves the second round of samples twice the time of the first, so that it ends under load.
        Thread.sleep(halfTime.minusNanos(3 * (System.nanoTime() - startNanos)));
        sampleNodes(ReportBuilder.FINAL_HEAP_PREFIX, "final");
    }

    private void sampleNodes(String counterPrefix, String label) throws IOException, InterruptedException {
        for (NodeSpec node : context.getCluster().getDeployment().nodes()) {
            ProcessHandle process = context.getCluster().findProcess(node).orElse(null);
            if (process != null && NodeProbe.isReady(node)) {
                Matcher total = TOTAL_LINE.matcher(
                        recordHistogram(process, outputDirectory.resolve("%s.%s.txt".formatted(node.name(), label))));
                if (total.find()) {
                    context.getCounters().add(counterPrefix + node.role(), Long.parseLong(total.group(1)));
                } else {
                    context.getCounters().increment("failed_heap_samples");
                }
            }
        }
    }

    private static String recordHistogram(ProcessHandle process, Path file) throws IOException, InterruptedException {
        Process jcmd = new ProcessBuilder(JCMD.toString(), Long.toString(process.pid()), "GC.class_histogram")
                .redirectErrorStream(true)
                .redirectOutput(file.toFile())
                .start();
        try {
            return jcmd.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS) ? Files.readString(file) : "";
        } finally {
            jcmd.destroyForcibly();
        }
    }
}
