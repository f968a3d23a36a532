package org.signonce.cluster.local;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** The operating system process of one node. A pid file lets other launchers find it. Thread-safe. */
final class NodeProcess {
    private static final long EXIT_POLL_INTERVAL_MILLIS = 5;

    private final Path configFile;
    private final Path logFile;
    private final Path pidFile;
    private @Nullable Process child;
    private boolean isExitExpected;

    NodeProcess(Path configFile, Path logFile, Path pidFile) {
        this.configFile = configFile;
        this.logFile = logFile;
        this.pidFile = pidFile;
    }

    synchronized void start(List<String> defaultJvmOptions, LaunchOptions options) throws IOException {
        if (findHandle().isPresent()) {
            throw new IllegalStateException("the node of %s is already running".formatted(configFile));
        }
        // The process stays in its launcher's process group, to which a terminal sends these signals. A JVM leaves them
        // ignored.
        List<String> command = new ArrayList<>(List.of("sh", "-c", "trap '' INT HUP TSTP; exec \"$@\"", "sh"));
        command.add(JvmOptions.getJavaExecutable());
        command.add(getMarkerOption());
        command.addAll(defaultJvmOptions);
        command.addAll(options.jvmOptions());
        command.add(options.mainClass());
        command.add(configFile.toString());
        command.addAll(options.arguments());
        var builder = new ProcessBuilder(command)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.appendTo(logFile.toFile()))
                .redirectErrorStream(true);
        builder.environment().put("CLASSPATH", JvmOptions.getClassPath());
        child = builder.start();
        isExitExpected = false;
        Files.writeString(pidFile, child.pid() + "\n");
    }

    /** Returns the running process, which may have been started by another launcher. */
    synchronized Optional<ProcessHandle> findHandle() {
        // Process.isAlive stays true for a moment after the handle, for which waitForExit waits, has ended.
        if (child != null && child.toHandle().isAlive()) {
            return Optional.of(child.toHandle());
        }
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
                    .filter(handle -> handle.info().commandLine().orElse("").contains(getMarkerOption()));
        } catch (IOException | NumberFormatException neverStarted) {
            return Optional.empty();
        }
    }

    /** Like {@link #findHandle}, for a caller that is about to end the process. */
    synchronized Optional<ProcessHandle> prepareExit() {
        Optional<ProcessHandle> handle = findHandle();
        isExitExpected |= handle.isPresent();
        return handle;
    }

    /** Returns the exit status of the process that this object started last, if it ended without {@link #prepareExit}. */
    synchronized OptionalInt findUnexpectedExitStatus() {
        return child == null || child.isAlive() || isExitExpected
                ? OptionalInt.empty()
                : OptionalInt.of(child.exitValue());
    }

    /** Sends a signal such as {@code STOP} that {@link ProcessHandle} cannot send. */
    void sendSignal(String signal) throws IOException, InterruptedException {
        long pid = findHandle()
                .orElseThrow(() -> new IllegalStateException("the node of %s is not running".formatted(configFile)))
                .pid();
        int exitCode = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                .redirectError(Redirect.DISCARD)
                .start()
                .waitFor();
        if (exitCode != 0) {
            throw new IOException("could not send SIG%s to pid %d".formatted(signal, pid));
        }
    }

    /** Returns whether the process released its ports and file locks within {@code timeout}. */
    static boolean waitForExit(ProcessHandle handle, Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (handle.isAlive() && !isOrphanedZombie(handle)) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                return false;
            }
            Thread.sleep(EXIT_POLL_INTERVAL_MILLIS);
        }
        return true;
    }

    /** In a container without an init process nobody reaps a detached node, and its handle stays alive. */
    private static boolean isOrphanedZombie(ProcessHandle handle) {
        try {
            String status = Files.readString(Path.of("/proc", Long.toString(handle.pid()), "status"));
            return status.contains("State:\tZ")
                    && status.contains("Threads:\t1\n")
                    && !status.contains("PPid:\t" + ProcessHandle.current().pid() + "\n");
        } catch (IOException noProcFileSystem) {
            return false;
        }
    }

    /** Distinguishes the node from an unrelated process that reuses its pid. */
    private String getMarkerOption() {
        return "-Dsignonce.pidFile=" + pidFile;
    }
}
