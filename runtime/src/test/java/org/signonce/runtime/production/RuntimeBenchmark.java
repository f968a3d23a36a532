package org.signonce.runtime.production;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import org.signonce.runtime.storage.RecordLog;

/**
 * Prints the CPU time of the event loop and disk threads per echo call (both sides, over TLS on loopback) and per group
 * commit. The only argument is a directory for the log, which must not exist.
 */
public final class RuntimeBenchmark {
    private static final int ROUND_COUNT = 9;
    private static final long ROUND_NANOS = 600_000_000;

    private RuntimeBenchmark() {}

    public static void main(String[] arguments) {
        try (TransportFixture fixture = new TransportFixture();
                ProductionEnvironment client = fixture.createEnvironment(null)) {
            for (int[] shape : new int[][] {{100, 64}, {100, 1}, {30_000, 1}, {250_000, 1}}) {
                byte[] body = new byte[shape[0]];
                measureOperation(
                        "echo bytes=%d concurrency=%d".formatted(shape[0], shape[1]),
                        client,
                        shape[1],
                        onDone -> client.getNetwork()
                                .call(
                                        fixture.endpoint,
                                        TransportFixture.ECHO,
                                        body,
                                        TransportFixture.TIMEOUT,
                                        result -> {
                                            result.getOrThrow();
                                            onDone.run();
                                        }));
            }
        }
        try (ProductionEnvironment node = ProductionEnvironment.builder("test", TransportFixture.NETWORK_ID)
                .createDataDirectory(Path.of(arguments[0]))
                .build()) {
            RecordLog log = node.callOnLoop(() -> node.getStorage().createLog("log"));
            byte[] payload = new byte[30_000];
            measureOperation("commit bytes=30000 new segments", node, 1, onDone -> log.append(payload, onDone));
            measureOperation("commit bytes=30000 reused segments", node, 1, onDone -> {
                log.deleteBefore(log.getDurablePosition());
                log.append(payload, onDone);
            });
        }
    }

    private static void measureOperation(
            String name, ProductionEnvironment environment, int concurrency, Consumer<Runnable> operation) {
        double[] cpuMicros = new double[ROUND_COUNT];
        for (int round = 0; round < ROUND_COUNT; round++) {
            long startCpuNanos = sumThreadCpuNanos();
            long count = environment.await(callback -> new Round(operation, concurrency, callback).start());
            cpuMicros[round] = (double) (sumThreadCpuNanos() - startCpuNanos) / 1e3 / (double) count;
        }
        Arrays.sort(cpuMicros);
        System.out.printf("%-36s median %7.1f us, best %7.1f us%n", name, cpuMicros[ROUND_COUNT / 2], cpuMicros[0]);
    }

    private static long sumThreadCpuNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("test-"))
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                .sum();
    }

    /** Keeps a fixed number of operations in flight for one round, and reports how many finished. */
    private static final class Round {
        private final Consumer<Runnable> operation;
        private final Consumer<Long> callback;
        private final long deadlineNanos = System.nanoTime() + ROUND_NANOS;
        private int activeCount;
        private long finishedCount;

        private Round(Consumer<Runnable> operation, int concurrency, Consumer<Long> callback) {
            this.operation = operation;
            this.activeCount = concurrency;
            this.callback = callback;
        }

        private void start() {
            for (int index = 0; index < activeCount; index++) {
                operation.accept(this::finishOperation);
            }
        }

        private void finishOperation() {
            finishedCount++;
            if (System.nanoTime() < deadlineNanos) {
                operation.accept(this::finishOperation);
            } else if (--activeCount == 0) {
                callback.accept(finishedCount);
            }
        }
    }
}
