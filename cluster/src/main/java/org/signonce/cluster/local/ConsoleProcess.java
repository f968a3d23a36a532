package org.signonce.cluster.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.console.ConsoleMain;
import org.signonce.runtime.config.AtomicFiles;

/** The process that serves a local cluster's web console. Its pid file is where the {@link Watchdog} finds it. */
public final class ConsoleProcess {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final long POLL_INTERVAL_MILLIS = 50;
    private static final List<String> JVM_OPTIONS =
            List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:+PerfDisableSharedMem");

    private final Path directory;
    private final Path logFile;
    private final NodeProcess process;

    public ConsoleProcess(Deployment deployment) {
        directory = deployment.getNodesDirectory().resolve("console");
        logFile = directory.resolve("console.log");
        process = new NodeProcess(deployment.directory(), logFile, directory.resolve("console.pid"));
    }

    /** Starts the process unless it is running, and returns the console's URL with its token. */
    public String startIfStopped() throws IOException, InterruptedException {
        Path urlFile = directory.resolve("url");
        if (process.findHandle().isEmpty()) {
            Files.createDirectories(directory);
            Files.deleteIfExists(urlFile);
            process.start(
                    JvmOptions.REQUIRED,
                    new LaunchOptions(
                            ConsoleMain.class.getName(),
                            JvmOptions.removeOverridden(JVM_OPTIONS),
                            List.of(urlFile.toString())));
        }
        long startNanos = System.nanoTime();
        while (!Files.exists(urlFile)) {
            if (process.findHandle().isEmpty() || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
                throw new IOException("the console did not start; see " + logFile);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        return AtomicFiles.readPrivate(urlFile).strip();
    }

    /** Kills the process if it is running; it has no state to save. */
    void kill() throws InterruptedException {
        ProcessHandle handle = process.findHandle().orElse(null);
        if (handle != null) {
            handle.destroyForcibly();
            NodeProcess.waitForExit(handle, TIMEOUT);
        }
    }
}
