package org.signonce.testkit.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.OptionalLong;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.runtime.config.ConfigException;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;

/** Records the largest live heap of each role at half time and at the end, both under load and one node at a time. */
final class LiveHeapSampler implements Scenario {
    private final RunContext context;
    private final Path outputDirectory;

    LiveHeapSampler(RunContext context, Path outputDirectory) {
        if (!Files.isExecutable(LiveHeapProbe.JCMD)) {
            throw new ConfigException("measure_live_heap needs the JDK's " + LiveHeapProbe.JCMD, null);
        }
        this.context = context;
        this.outputDirectory = outputDirectory;
    }

    @Override
    public void configureCluster(RunContext runContext) {
        runContext.getCluster().addJvmOptions(LiveHeapProbe.JVM_OPTIONS);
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
                OptionalLong liveBytes = LiveHeapProbe.measureLiveBytes(
                        process, outputDirectory.resolve("%s.%s.txt".formatted(node.name(), label)));
                if (liveBytes.isPresent()) {
                    context.getCounters().add(counterPrefix + node.role(), liveBytes.getAsLong());
                } else {
                    context.getCounters().increment("failed_heap_samples");
                }
            }
        }
    }
}
