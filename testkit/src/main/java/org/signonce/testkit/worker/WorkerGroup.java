package org.signonce.testkit.worker;

import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.run.WorkerList;

/**
 * The load generators of one run, as one of them sees them. Each publishes named values that the others wait for, so
 * they pass through the stages of the run together. The first failure of any of them ends the run on all. Thread-safe.
 */
public final class WorkerGroup implements AutoCloseable {
    /** The checker compares the times that different workers recorded, and its smallest tolerance is a second. */
    private static final long MAX_CLOCK_OFFSET_MILLIS = 250;

    private static final String OUTCOME = "outcome";
    private static final Duration LOCAL_POLL_DURATION = Duration.ofMinutes(1);

    /**
     * @param start how long a worker waits for the first answer of another
     * @param response how long it waits for each later one
     */
    public record Timeouts(Duration start, Duration response) {
        public static final Timeouts DEFAULT = new Timeouts(Duration.ofMinutes(2), Duration.ofSeconds(30));
    }

    @FunctionalInterface
    public interface Step<T> {
        T run() throws IOException, InterruptedException;
    }

    @FunctionalInterface
    public interface BucketReader {
        byte[] readBucket(int bucketIndex) throws IOException;
    }

    /** {@code failure} is null if the worker has finished and needs nothing more from the others. */
    private record Outcome(@Nullable String failure) {}

    private final int index;
    private final String name;
    private final Timeouts timeouts;
    private final PublishedValues values = new PublishedValues();
    private final Map<Integer, WorkerClient> otherWorkers = new TreeMap<>();
    private final List<Thread> watchers = new ArrayList<>();
    private final @Nullable WorkerServer server;
    private final @Nullable HttpClient http;
    private @Nullable Outcome outcome;
    private @Nullable Thread supervisedThread;
    private boolean hasRemoteFailure;

    /** Listens at the address of worker {@code index}. With no {@code workers}, this one is alone and opens no port. */
    public WorkerGroup(List<WorkerList.Worker> workers, int index, Timeouts timeouts) throws IOException {
        this.index = index;
        this.timeouts = timeouts;
        this.name = workers.isEmpty() ? "the worker" : workers.get(index).describe(index);
        this.server = workers.isEmpty() ? null : new WorkerServer(workers.get(index), values);
        this.http = workers.size() <= 1
                ? null
                : HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .proxy(HttpClient.Builder.NO_PROXY)
                        .build();
        for (int otherIndex = 0; otherIndex < workers.size(); otherIndex++) {
            if (otherIndex != index) {
                otherWorkers.put(
                        otherIndex,
                        new WorkerClient(Objects.requireNonNull(http), otherIndex, workers.get(otherIndex), timeouts));
            }
        }
    }

    /**
     * Runs this worker's whole part of the run. The failure of another worker interrupts it, and is thrown as an {@link
     * IOException} that names that worker and its cause.
     */
    public <T> T supervise(Step<T> run) throws IOException, InterruptedException {
        synchronized (this) {
            supervisedThread = Thread.currentThread();
        }
        otherWorkers
                .values()
                .forEach(other -> watchers.add(
                        Thread.ofPlatform().name("worker-watcher").daemon().start(() -> watchWorker(other))));
        try {
            T result = run.run();
            publishOutcome(null);
            throwIfRemoteFailure(null);
            return result;
        } catch (IOException | InterruptedException | RuntimeException | Error failure) {
            reportFailure(failure);
            throwIfRemoteFailure(failure);
            throw failure;
        }
    }

    /** Runs {@code step} and waits until every worker has. If it fails, the others stop before this one cleans up. */
    public <T> T runStage(String stageName, Step<T> step) throws IOException, InterruptedException {
        try {
            T result = step.run();
            awaitStage(stageName);
            return result;
        } catch (IOException | InterruptedException | RuntimeException | Error failure) {
            reportFailure(failure);
            throw failure;
        }
    }

    private void reportFailure(Throwable failure) {
        publishOutcome(
                "%s failed: %s".formatted(name, Objects.requireNonNullElse(failure.getMessage(), failure.toString())));
    }

    /** Waits for all workers, requires that they have equal {@code settings}, and returns the largest clock offset. */
    public long joinRun(String settings) throws IOException, InterruptedException {
        List<String> allSettings = exchangeValues("settings", settings, String.class);
        long maxOffsetMillis = 0;
        for (Map.Entry<Integer, WorkerClient> other : otherWorkers.entrySet()) {
            if (!allSettings.get(other.getKey()).equals(settings)) {
                throw new IllegalArgumentException("all workers need the same settings, but %s has %s and %s has %s"
                        .formatted(name, settings, other.getValue(), allSettings.get(other.getKey())));
            }
            long offsetMillis = other.getValue().measureClockOffsetMillis();
            if (offsetMillis > MAX_CLOCK_OFFSET_MILLIS) {
                throw new IOException("the clocks of %s and %s differ by %d ms, expected at most %d"
                        .formatted(name, other.getValue(), offsetMillis, MAX_CLOCK_OFFSET_MILLIS));
            }
            maxOffsetMillis = Math.max(maxOffsetMillis, offsetMillis);
        }
        return maxOffsetMillis;
    }

    public void publishValue(String valueName, Object value) {
        values.putValue(valueName, Json.format(value).getBytes(StandardCharsets.UTF_8));
    }

    /** Waits until worker {@code workerIndex} has published the value. */
    public <T> T awaitValue(int workerIndex, String valueName, Class<T> type) throws IOException, InterruptedException {
        byte[] encoded = null;
        while (encoded == null) {
            encoded = workerIndex == index
                    ? values.awaitValue(valueName, LOCAL_POLL_DURATION)
                    : getClient(workerIndex).fetchBody(WorkerServer.VALUES_PATH + valueName);
        }
        return decodeValue(valueName, encoded, type);
    }

    /** Publishes {@code value}, waits until every worker has done so, and returns their values by worker index. */
    public <T> List<T> exchangeValues(String valueName, T value, Class<T> type)
            throws IOException, InterruptedException {
        publishValue(valueName, value);
        List<T> allValues = new ArrayList<>();
        for (int workerIndex = 0; workerIndex <= otherWorkers.size(); workerIndex++) {
            allValues.add(workerIndex == index ? value : awaitValue(workerIndex, valueName, type));
        }
        return allValues;
    }

    /** Waits until every worker has reached {@code stageName}. */
    public void awaitStage(String stageName) throws IOException, InterruptedException {
        exchangeValues(stageName, true, Boolean.class);
    }

    /** Runs {@code decision} on the first worker, and returns its result on all. */
    public <T> T decideValue(String valueName, Step<T> decision, Class<T> type)
            throws IOException, InterruptedException {
        if (index == 0) {
            publishValue(valueName, decision.run());
        }
        return awaitValue(0, valueName, type);
    }

    /** Lets the other workers {@linkplain #fetchBucket fetch} the checker's events. */
    public void serveBuckets(BucketReader reader) {
        if (server != null) {
            server.serveBuckets(reader);
        }
    }

    public byte[] fetchBucket(int workerIndex, int bucketIndex) throws IOException, InterruptedException {
        return getClient(workerIndex).fetchBody(WorkerServer.BUCKETS_PATH + bucketIndex);
    }

    /** Keeps answering until every other worker has its outcome too, so that none mistakes this exit for a crash. */
    @Override
    public void close() {
        long deadlineNanos = System.nanoTime() + timeouts.response().toNanos();
        try {
            for (Thread watcher : watchers) {
                watcher.join(Duration.ofNanos(deadlineNanos - System.nanoTime()));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        watchers.forEach(Thread::interrupt);
        if (server != null) {
            server.close();
        }
        if (http != null) {
            http.shutdownNow();
        }
    }

    private WorkerClient getClient(int workerIndex) {
        return Objects.requireNonNull(otherWorkers.get(workerIndex));
    }

    private void watchWorker(WorkerClient other) {
        try {
            String failure = decodeValue(OUTCOME, other.fetchBody(WorkerServer.VALUES_PATH + OUTCOME), Outcome.class)
                    .failure();
            if (failure != null) {
                abortRun(failure);
            }
        } catch (IOException | RuntimeException e) {
            abortRun(String.valueOf(e.getMessage()));
        } catch (InterruptedException _) {
            // The group is closed.
        }
    }

    private synchronized void abortRun(String failure) {
        if (outcome == null) {
            publishOutcome(failure);
            hasRemoteFailure = true;
            Objects.requireNonNull(supervisedThread).interrupt();
        }
    }

    /** Only the first outcome counts, so every worker reports the original cause and not a consequence of it. */
    private synchronized void publishOutcome(@Nullable String failure) {
        if (outcome == null) {
            outcome = new Outcome(failure);
            publishValue(OUTCOME, outcome);
        }
    }

    private synchronized void throwIfRemoteFailure(@Nullable Throwable consequence) throws IOException {
        if (hasRemoteFailure) {
            var _ = Thread.interrupted();
            throw new IOException(Objects.requireNonNull(outcome).failure(), consequence);
        }
    }

    private static <T> T decodeValue(String valueName, byte[] encoded, Class<T> type) throws IOException {
        try {
            return Json.getMapper().readValue(encoded, type);
        } catch (IOException e) {
            throw new IOException("a worker published an invalid value %s: %s".formatted(valueName, e.getMessage()), e);
        }
    }
}
