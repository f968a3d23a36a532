package org.signonce.testkit.report;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the processes of this machine from outside. It samples repeatedly, so a process that is killed and restarted
 * loses at most one sampling interval. Disk writes and memory come from {@code /proc} and are zero without it.
 */
public final class UsageMonitor {
    private static final long SAMPLE_INTERVAL_MILLIS = 500;

    /** A node or load generator; {@code process} is empty while it is down. */
    public record Subject(String role, @Nullable Path dataDirectory, Supplier<Optional<ProcessHandle>> process) {}

    private record Sample(long cpuMicros, long diskWriteBytes) {}

    private final List<Subject> subjects;
    private final Map<ProcessHandle, Sample> lastSamples = new HashMap<>();
    private final Map<String, Long> cpuMicros = new TreeMap<>();
    private final Map<String, Long> diskWriteBytes = new TreeMap<>();
    private final Map<String, Long> diskGrowthBytes = new TreeMap<>();
    private final Map<String, Long> maxResidentBytes = new TreeMap<>();

    private UsageMonitor(List<Subject> subjects) {
        this.subjects = subjects;
    }

    /** Blocks until Unix time {@code endTimeMillis} and returns the usage since {@code startTimeMillis}. */
    public static ResourceUsage measureInterval(List<Subject> subjects, long startTimeMillis, long endTimeMillis)
            throws InterruptedException {
        var monitor = new UsageMonitor(subjects);
        Thread.sleep(Math.max(0, startTimeMillis - System.currentTimeMillis()));
        // The monotonic clock keeps the length right if a test steps this machine's clock.
        long endNanos = System.nanoTime() + (endTimeMillis - System.currentTimeMillis()) * 1_000_000;
        monitor.sampleProcesses();
        monitor.cpuMicros.clear();
        monitor.diskWriteBytes.clear();
        monitor.addDirectorySizes(-1);
        for (long remainingMillis; (remainingMillis = (endNanos - System.nanoTime()) / 1_000_000) > 0; ) {
            Thread.sleep(Math.min(SAMPLE_INTERVAL_MILLIS, remainingMillis));
            monitor.sampleProcesses();
        }
        monitor.addDirectorySizes(1);
        return new ResourceUsage(
                monitor.cpuMicros, monitor.diskWriteBytes, monitor.diskGrowthBytes, monitor.maxResidentBytes);
    }

    private void sampleProcesses() {
        for (Subject subject : subjects) {
            subject.process().get().ifPresent(process -> sampleProcess(subject.role(), process));
        }
    }

    private void sampleProcess(String role, ProcessHandle process) {
        Sample last = lastSamples.getOrDefault(process, new Sample(0, 0));
        long cpuNanos = process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
        // A process that exits between two reads reports zero, hence the maximum.
        var sample = new Sample(
                Math.max(last.cpuMicros(), cpuNanos / 1_000),
                Math.max(last.diskWriteBytes(), readProcField(process, "io", "write_bytes:")));
        lastSamples.put(process, sample);
        cpuMicros.merge(role, sample.cpuMicros() - last.cpuMicros(), Long::sum);
        diskWriteBytes.merge(role, sample.diskWriteBytes() - last.diskWriteBytes(), Long::sum);
        maxResidentBytes.merge(role, readProcField(process, "status", "VmRSS:") * 1_024, Math::max);
    }

    private static long readProcField(ProcessHandle process, String fileName, String label) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), fileName)).stream()
                    .filter(line -> line.startsWith(label))
                    .mapToLong(line -> Long.parseLong(
                            line.substring(label.length()).replace("kB", "").strip()))
                    .sum();
        } catch (IOException processExitedOrNoProcFileSystem) {
            return 0;
        }
    }

    private void addDirectorySizes(int sign) {
        for (Subject subject : subjects) {
            Path directory = subject.dataDirectory();
            if (directory != null) {
                diskGrowthBytes.merge(subject.role(), sign * sumFileBytes(directory.toFile()), Long::sum);
            }
        }
    }

    /** Uses {@link File}, which unlike {@link Files#walk} tolerates files that a running node deletes. */
    private static long sumFileBytes(File file) {
        File[] children = file.listFiles();
        if (children == null) {
            return file.length();
        }
        long totalBytes = 0;
        for (File child : children) {
            totalBytes += sumFileBytes(child);
        }
        return totalBytes;
    }
}
