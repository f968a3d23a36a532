package org.signonce.testkit.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads the samples that {@code scripts/multi-host/host.sh} takes of one node, over all its restarts. */
public final class UsageLog {
    private static final String LINE_PATTERN = "[a-z]+( [0-9]{1,18}){6}";

    private record Sample(
            String role,
            @JsonProperty("time_ms") long timeMillis,
            long pid,
            long cpuMicros,
            long diskWriteBytes,
            long diskBytes,
            long residentBytes) {}

    private UsageLog() {}

    /** Returns the usage between two Unix times, interpolating between samples. It skips lines that a crash tore. */
    public static ResourceUsage readInterval(Path file, long startTimeMillis, long endTimeMillis) throws IOException {
        List<Sample> samples = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            if (line.matches(LINE_PATTERN)) {
                samples.add(parseSample(line.split(" ", -1)));
            }
        }
        if (samples.isEmpty()) {
            throw new IllegalArgumentException(file + " holds no usage sample");
        }
        double cpuMicros = 0;
        double diskWriteBytes = 0;
        double diskGrowthBytes = 0;
        long maxResidentBytes = 0;
        for (int index = 1; index < samples.size(); index++) {
            Sample previous = samples.get(index - 1);
            Sample sample = samples.get(index);
            long overlapMillis =
                    Math.min(endTimeMillis, sample.timeMillis()) - Math.max(startTimeMillis, previous.timeMillis());
            if (overlapMillis > 0) {
                double share = (double) overlapMillis / (sample.timeMillis() - previous.timeMillis());
                boolean isRestart = sample.pid() != previous.pid();
                cpuMicros += share * (sample.cpuMicros() - (isRestart ? 0 : previous.cpuMicros()));
                diskWriteBytes += share * (sample.diskWriteBytes() - (isRestart ? 0 : previous.diskWriteBytes()));
                diskGrowthBytes += share * (sample.diskBytes() - previous.diskBytes());
                maxResidentBytes = Math.max(maxResidentBytes, sample.residentBytes());
            }
        }
        String role = samples.getFirst().role();
        return new ResourceUsage(
                Map.of(role, Math.round(cpuMicros)),
                Map.of(role, Math.round(diskWriteBytes)),
                Map.of(role, Math.round(diskGrowthBytes)),
                Map.of(role, maxResidentBytes));
    }

    private static Sample parseSample(String[] fields) {
        return new Sample(
                fields[0],
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3]),
                Long.parseLong(fields[4]),
                Long.parseLong(fields[5]),
                Long.parseLong(fields[6]));
    }
}
