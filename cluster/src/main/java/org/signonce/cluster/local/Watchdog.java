package org.signonce.cluster.local;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;

/**
 * A shell process that kills a cluster's nodes when this JVM dies. It is a separate process because a shutdown hook
 * does not run after SIGKILL and a paused node cannot observe its parent.
 */
final class Watchdog {
    private final Process process;

    Watchdog(Path nodesDirectory) throws IOException {
        try (InputStream script = Objects.requireNonNull(Watchdog.class.getResourceAsStream("watchdog.sh"))) {
            String source = new String(script.readAllBytes(), StandardCharsets.UTF_8);
            process = new ProcessBuilder("sh", "-c", source, "signonce-watchdog", nodesDirectory.toString())
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start();
        }
    }

    /** Ends the watchdog and leaves the nodes as they are. */
    void disarm() throws IOException {
        try (OutputStream input = process.getOutputStream()) {
            if (process.isAlive()) {
                input.write('\n');
            }
        }
    }
}
