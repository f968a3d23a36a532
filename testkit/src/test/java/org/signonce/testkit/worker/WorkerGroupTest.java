package org.signonce.testkit.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.signonce.cluster.local.PortReservation;
import org.signonce.testkit.run.WorkerList;

/** Runs three workers on loopback, each on its own thread. */
@Timeout(120)
class WorkerGroupTest {
    private static final int WORKER_COUNT = 3;
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);

    private interface Part<T> {
        T run(WorkerGroup group, int index) throws IOException, InterruptedException;
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private PortReservation ports;
    private List<WorkerList.Worker> workers;
    private WorkerGroup.Timeouts timeouts = WorkerGroup.Timeouts.DEFAULT;

    @BeforeEach
    void reservePorts() throws IOException {
        ports = PortReservation.reserve(WORKER_COUNT, 1);
        workers = IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> new WorkerList.Worker("127.0.0.1", ports.getFirstPort(index, 1), null))
                .toList();
    }

    @AfterEach
    void stopWorkers() throws IOException {
        threads.shutdownNow();
        ports.close();
    }

    @Test
    void theFirstWorkerDecidesOnlyAfterTheLastIsReady() throws Exception {
        var isLastStarted = new AtomicBoolean();
        var earlyWorkers = new CountDownLatch(2);
        Part<Boolean> part = (group, _) -> {
            earlyWorkers.countDown();
            group.joinRun("rate=1");
            return group.runStage("end", () -> group.decideValue("start", isLastStarted::get, Boolean.class));
        };

        List<Future<Boolean>> early = List.of(startWorker(0, part), startWorker(1, part));
        earlyWorkers.await();
        // Longer than one poll of a value.
        Thread.sleep(1_500);
        isLastStarted.set(true);

        assertThat(startWorker(2, part).get()).isTrue();
        for (Future<Boolean> result : early) {
            assertThat(result.get()).isTrue();
        }
    }

    @Test
    void workersExchangeValuesAndBuckets() throws Exception {
        List<Future<List<Integer>>> results = startAllWorkers((group, index) -> {
            group.serveBuckets(bucketIndex -> new byte[bucketIndex * (index + 1)]);
            group.awaitStage("routed");
            int nextIndex = (index + 1) % WORKER_COUNT;
            int length = group.fetchBucket(nextIndex, 0).length + group.fetchBucket(nextIndex, 1_000_000).length;
            return group.exchangeValues("length", length, Integer.class);
        });

        for (Future<List<Integer>> result : results) {
            assertThat(result.get()).containsExactly(2_000_000, 3_000_000, 1_000_000);
        }
    }

    @Test
    void aFailureStopsEveryOtherWorkerWithItsCause() {
        List<Future<Boolean>> results = startAllWorkers((group, index) -> {
            group.joinRun("rate=1");
            group.awaitStage("joined");
            if (index == 1) {
                throw new IllegalStateException("the disk is full");
            }
            return blockUntilInterrupted();
        });

        assertThatThrownBy(results.get(1)::get).cause().hasMessage("the disk is full");
        for (int index : List.of(0, 2)) {
            assertThatThrownBy(results.get(index)::get)
                    .cause()
                    .hasMessage(workers.get(1).describe(1) + " failed: the disk is full");
        }
    }

    @Test
    void aWorkerThatEndsWithoutAnOutcomeStopsTheOthers() throws Exception {
        var joinedWorkers = new CountDownLatch(2);
        Part<Boolean> part = (group, _) -> {
            group.joinRun("rate=1");
            joinedWorkers.countDown();
            return blockUntilInterrupted();
        };
        List<Future<Boolean>> results = List.of(startWorker(0, part), startWorker(1, part));

        try (var crashing = new WorkerGroup(workers, 2, timeouts)) {
            crashing.joinRun("rate=1");
            joinedWorkers.await();
        }

        assertThat(results)
                .allSatisfy(result -> assertThatThrownBy(result::get)
                        .hasMessageContaining(workers.get(2).describe(2) + " accepts no more connections"));
    }

    @Test
    void aWorkerThatNeverAnswersStopsTheOthers() throws Exception {
        timeouts = new WorkerGroup.Timeouts(SHORT_TIMEOUT, SHORT_TIMEOUT);
        try (var _ = new ServerSocket(workers.get(2).port(), 50, InetAddress.getLoopbackAddress())) {
            Part<Boolean> part = (_, _) -> blockUntilInterrupted();

            assertThat(List.of(startWorker(0, part), startWorker(1, part)))
                    .allSatisfy(
                            result -> assertThatThrownBy(result::get).hasMessageContaining("did not start within 3 s"));
        }
    }

    @Test
    void differentSettingsStopEveryWorker() {
        List<Future<Boolean>> results = startAllWorkers((group, index) -> {
            group.joinRun(index == 2 ? "rate=2" : "rate=1");
            return true;
        });

        assertThat(results)
                .allSatisfy(result ->
                        assertThatThrownBy(result::get).hasMessageContainingAll("same settings", "rate=1", "rate=2"));
    }

    private <T> List<Future<T>> startAllWorkers(Part<T> part) {
        return IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> startWorker(index, part))
                .toList();
    }

    private <T> Future<T> startWorker(int index, Part<T> part) {
        return threads.submit(() -> {
            try (var group = new WorkerGroup(workers, index, timeouts)) {
                return group.supervise(() -> part.run(group, index));
            }
        });
    }

    private static boolean blockUntilInterrupted() throws InterruptedException {
        Thread.sleep(Long.MAX_VALUE);
        return true;
    }
}
