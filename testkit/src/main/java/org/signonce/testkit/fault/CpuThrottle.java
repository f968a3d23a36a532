package org.signonce.testkit.fault;

import java.io.IOException;
import java.io.Writer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Lets processes run for a third of the time, with SIGSTOP and SIGCONT. Unlike a cgroup's CPU quota, that needs no privileges. */
final class CpuThrottle {
    private static final Duration STOPPED_INTERVAL = Duration.ofMillis(20);
    private static final Duration RUNNING_INTERVAL = Duration.ofMillis(10);

    /** One shell sends all signals. It resumes the processes at the end of its input, so also if this process dies. */
    private static final String SCRIPT = "while read -r signal; do kill -\"$signal\" \"$@\"; done; kill -CONT \"$@\"";

    private CpuThrottle() {}

    /** Blocks for {@code duration}. */
    static void throttleProcesses(List<ProcessHandle> processes, Duration duration)
            throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", SCRIPT, "sh"));
        processes.forEach(process -> command.add(Long.toString(process.pid())));
        Process shell = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        long endNanos = System.nanoTime() + duration.toNanos();
        try (Writer signals = shell.outputWriter()) {
            while (System.nanoTime() - endNanos < 0) {
                signals.append("STOP\n").flush();
                Thread.sleep(STOPPED_INTERVAL);
                signals.append("CONT\n").flush();
                Thread.sleep(RUNNING_INTERVAL);
            }
        }
        shell.waitFor();
    }
}
