package org.signonce.ledger.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NativeLibraryTest {
    /** Runs in a JVM of its own, which has not loaded the library yet. */
    static final class Loader {
        private Loader() {}

        public static void main(String[] arguments) {
            RocksKeys.loadLibrary(arguments[0]);
        }
    }

    @Test
    void namesTheCauseAndTheRemedyIfNoDirectoryIsWritable(@TempDir Path directory) throws Exception {
        Path missing = directory.resolve("missing");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + missing,
                        "-cp",
                        System.getProperty("java.class.path"),
                        Loader.class.getName(),
                        missing.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .containsPattern("StorageException: cannot load RocksDB .*IOException.*-Djava.io.tmpdir=DIRECTORY");
    }
}
