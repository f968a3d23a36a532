package org.signonce.ledger.service;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.BatchArchive;
import org.signonce.ledger.state.Command;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Histogram;

/**
 * Drives every batch through all partitions and paces ledger time. It keeps no state of its own: its partition's seal is
 * the commit point, and after a restart it repeats the idempotent steps from there.
 *
 * <p>A batch starts to close at least {@code interval / 1.05} of monotonic time after the previous seal, or after a
 * restart. The wall clock only chooses a delay between that and one interval, so a wrong clock can neither stall the
 * ledger nor speed it up by more than 5%.
 */
public final class BatchCoordinator {
    private final Environment environment;
    private final Partition partition;
    private final LedgerRouting routing;
    private final NetworkParameters parameters;
    private final Histogram sealDuration;

    public BatchCoordinator(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        routing = partition.getSetup().routing();
        parameters = partition.getParameters();
        sealDuration = environment
                .getMetrics()
                .getHistogram("signonce_ledger_seal_seconds", "Time from the start of a batch's close to its seal");
    }

    public void start() {
        BatchArchive archive = partition.getView().getArchive();
        long height = archive.getSealedHeight();
        BatchMethods.Seal seal =
                new BatchMethods.Seal(height, archive.getBatch(height).summaries());
        partition.getLog().awaitCommitted(() -> announceSeal(seal));
    }

    /** Tells all partitions about a seal that is committed here, and schedules the next batch. */
    private void announceSeal(BatchMethods.Seal seal) {
        long height = seal.height() + 1;
        long intervalNanos = TimeUnit.MILLISECONDS.toNanos(parameters.batchIntervalMillis());
        long untilDueNanos =
                TimeUnit.MILLISECONDS.toNanos(parameters.getBatchTimeMillis(height) - environment.getWallMillis());
        long delayNanos = Math.clamp(untilDueNanos, Math.ceilDiv(intervalNanos, 105) * 100, intervalNanos);
        long startNanos = environment.getMonotonicNanos() + delayNanos;
        callAll(
                BatchMethods.SEAL,
                _ -> seal,
                _ -> environment.schedule(
                        Duration.ofNanos(Math.max(0, startNanos - environment.getMonotonicNanos())),
                        () -> runBatch(height)));
    }

    private void runBatch(long height) {
        long startNanos = environment.getMonotonicNanos();
        callAll(
                BatchMethods.CLOSE,
                _ -> height,
                sentPageCounts -> callAll(
                        BatchMethods.FINISH,
                        target -> new BatchMethods.Finish(
                                height,
                                sentPageCounts.stream()
                                        .map(counts -> counts.get(target))
                                        .toList()),
                        summaries -> {
                            partition.execute(new Command.SealBatch(summaries));
                            partition.getLog().awaitCommitted(() -> {
                                sealDuration.recordNanos(environment.getMonotonicNanos() - startNanos);
                                announceSeal(new BatchMethods.Seal(height, summaries));
                            });
                        }));
    }

    /** Calls every partition until it succeeds, and passes the responses in partition order. */
    private <Q, R> void callAll(Method<Q, R> method, IntFunction<Q> requests, Consumer<List<R>> onAnswered) {
        Map<Integer, R> responses = new TreeMap<>();
        IntStream.range(0, routing.getPartitionCount())
                .forEach(index -> BatchMethods.callUntilSuccess(
                        environment, routing.getPrimary(index), method, requests.apply(index), response -> {
                            responses.put(index, response);
                            if (responses.size() == routing.getPartitionCount()) {
                                onAnswered.accept(List.copyOf(responses.values()));
                            }
                        }));
    }
}
