package org.signonce.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cluster.local.JvmOptions;

class LiveHeapProbeTest {
    @TempDir
    Path directory;

    /** For each byte of input, retains that many MiB in small arrays, and echoes the byte. */
    static final class RetainingProcess {
        public static void main(String[] arguments) throws IOException {
            List<byte[]> arrays = new ArrayList<>();
            for (int retainedMib = System.in.read(); retainedMib >= 0; retainedMib = System.in.read()) {
                arrays.clear();
                while (arrays.size() < retainedMib * 1024) {
                    arrays.add(new byte[1008]);
                }
                System.out.write(retainedMib);
                System.out.flush();
            }
        }
    }

    @Test
    void followsTheRetainedBytesWithoutAFullCollection() throws Exception {
        Path collectionLog = directory.resolve("gc.log");
        List<String> command = new ArrayList<>(
                List.of(JvmOptions.getJavaExecutable(), "-Xmx256m", "-Xmn16m", "-XX:MaxTenuringThreshold=0"));
        command.addAll(LiveHeapProbe.JVM_OPTIONS);
        command.addAll(List.of(
                "-Xlog:gc:file=" + collectionLog, "-cp", JvmOptions.getClassPath(), RetainingProcess.class.getName()));
        Process process = new ProcessBuilder(command).start();
        try {
            long baselineBytes = 0;
            for (int retainedMib : List.of(0, 40, 100, 20)) {
                process.getOutputStream().write(retainedMib);
                process.getOutputStream().flush();
                assertThat(process.getInputStream().read()).isEqualTo(retainedMib);

                long liveBytes = LiveHeapProbe.measureLiveBytes(
                                process.toHandle(), directory.resolve("sample " + retainedMib))
                        .orElseThrow();

                baselineBytes = retainedMib == 0 ? liveBytes : baselineBytes;
                assertThat((liveBytes - baselineBytes) >> 20).isBetween(retainedMib - 3L, retainedMib + 3L);
            }
        } finally {
            process.destroyForcibly().waitFor();
        }
        assertThat(collectionLog).content().contains("Concurrent Mark Cycle").doesNotContain("Pause Full");
    }
}
