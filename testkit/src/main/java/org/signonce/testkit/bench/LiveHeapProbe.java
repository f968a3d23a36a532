package org.signonce.testkit.bench;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Measures the live heap of another JVM with the concurrent marking of G1, which does not stop that JVM. */
final class LiveHeapProbe {
    static final Path JCMD = Path.of(System.getProperty("java.home"), "bin", "jcmd");

    /** The options that the measured JVM needs. */
    static final List<String> JVM_OPTIONS =
            List.of("-XX:-UseSerialGC", "-XX:+UseG1GC", "-XX:+ExplicitGCInvokesConcurrent");

    /** The type, addresses, used bytes and live bytes of a region. Eden holds only what was allocated during the marking. */
    private static final Pattern REGION_LINE = Pattern.compile("### +(?:OLD|HUMS|HUMC|SURV) +\\S+ +\\d+ +(\\d+) ");

    private static final long TIMEOUT_SECONDS = 60;

    private LiveHeapProbe() {}

    /** Returns empty if the process exits or does not answer. It writes its table of regions to {@code logFile}. */
    static OptionalLong measureLiveBytes(ProcessHandle process, Path logFile) throws IOException, InterruptedException {
        String logCommand = "VM.log output=\"file=%s\" what=gc+liveness=".formatted(logFile.toAbsolutePath());
        // A cycle counts all that its first pause promotes as live, so only the second one is used.
        Path commandFile = Files.write(
                Path.of(logFile + ".commands"), List.of(logCommand + "trace", "GC.run", "GC.run", logCommand + "off"));
        Process jcmd = new ProcessBuilder(JCMD.toString(), Long.toString(process.pid()), "-f", commandFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.DISCARD)
                .start();
        try {
            return jcmd.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS) && Files.exists(logFile)
                    ? sumLastMarking(Files.readAllLines(logFile))
                    : OptionalLong.empty();
        } finally {
            jcmd.destroyForcibly();
            Files.delete(commandFile);
        }
    }

    private static OptionalLong sumLastMarking(List<String> lines) {
        OptionalLong result = OptionalLong.empty();
        boolean isMarkingTable = false;
        long liveBytes = 0;
        for (String line : lines) {
            Matcher region = REGION_LINE.matcher(line);
            if (line.contains("### PHASE")) {
                isMarkingTable = line.contains("Post-Marking");
                liveBytes = 0;
            } else if (region.find()) {
                liveBytes += Long.parseLong(region.group(1));
            } else if (isMarkingTable && line.contains("### SUMMARY")) {
                result = OptionalLong.of(liveBytes);
            }
        }
        return result;
    }
}
