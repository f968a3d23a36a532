package org.signonce.ledger.service;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.command.Command;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives every batch through all partitions and paces ledger time. It keeps no state of its own: its partition's seal is
 * the commit point, and after a restart it repeats the idempotent steps from there.
 *
 * <p>A batch starts to close at least {@code interval / 1.05} of monotonic time after the previous seal, or after a
 * restart. The wall clock only chooses a delay between that and one interval, so a wrong clock can neither stall the
 * ledger nor speed it up by more than 5%.
 *
 * <p>On a network of an earlier release, it schedules the newest rules once every node has shown that it knows them. It
 * logs the height before it tells the others, and closes no batch until all have logged it.
 */
public final class BatchCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchCoordinator.class);

    private final Environment environment;
    private final Partition partition;
    private final LedgerRouting routing;
    private final NetworkParameters parameters;
    private final Histogram sealDuration;

    /** The nodes that answered the newest probe for rules version 6. */
    private final Set<Endpoint> upgradedNodes = new HashSet<>();

    private boolean areRulesAnnounced;

    public BatchCoordinator(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        routing = partition.getSetup().routing();
        parameters = partition.getParameters();
        sealDuration = environment
                .getMetrics()
                .getHistogram("signonce_ledger_seal_seconds", "Time from the start of a batch's close to its seal");
    }

    /** Applies {@code genesisMinBond} and {@code genesisAcquirers} if the network is new. */
    public void start(long genesisMinBond, List<Operation.RegisterAcquirer> genesisAcquirers) {
        if (getRulesHeight(3) == 1 && partition.getState().getClosedHeight() == 0) {
            genesisAcquirers.forEach(
                    registration -> partition.execute(new Command.RegisterGenesisAcquirer(registration)));
        }
        if (genesisMinBond > 0 && partition.getState().needsGenesisBonds()) {
            partition.execute(new Command.StakeGenesisBonds(genesisMinBond));
        }
        BatchArchive archive = partition.getView().getArchive();
        long height = archive.getSealedHeight();
        BatchMethods.Seal seal =
                new BatchMethods.Seal(height, archive.getBatch(height).summaries());
        partition.getLog().awaitCommitted(() -> announceSeal(seal));
    }

    /** Tells all partitions about a seal that is committed here, and schedules the next batch. */
    private void announceSeal(BatchMethods.Seal seal) {
        if (getRulesHeight(6) == 0) {
            probeNodes();
        }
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
                        () -> announceRules(height)));
    }

    private void probeNodes() {
        upgradedNodes.clear();
        for (Endpoint node : listNodes()) {
            environment
                    .getNetwork()
                    .call(node, BatchMethods.SCHEDULE_RULES_6, 0L, BatchMethods.CALL_TIMEOUT, result -> {
                        if (result instanceof CallResult.Success<Empty>) {
                            upgradedNodes.add(node);
                        }
                    });
        }
    }

    /** Includes the mirrors, which read the log to answer watchtowers. */
    private List<Endpoint> listNodes() {
        return routing.directory().ledgerPartitions().stream()
                .flatMap(nodes -> Stream.concat(Stream.of(nodes.primary()), Stream.ofNullable(nodes.mirror())))
                .toList();
    }

    /** Runs batch {@code height} once every partition has logged the height of each scheduled rules version. */
    private void announceRules(long height) {
        // Each partition starts version 4 by itself.
        for (int version : List.of(2, 3, 5, 6)) {
            if (getRulesHeight(version) == 0 && upgradedNodes.containsAll(listNodes())) {
                // After a restart, some partitions may already have opened batch height + 1.
                partition.execute(new Command.ScheduleRules(version, height + 2));
                areRulesAnnounced = false;
                LOGGER.info("rules version {} starts at height={}", version, getRulesHeight(version));
            }
        }
        if (areRulesAnnounced) {
            runBatch(height);
            return;
        }
        areRulesAnnounced = true;
        Runnable announceVersion6 = () -> announceVersion(6, BatchMethods.SCHEDULE_RULES_6, () -> runBatch(height));
        Runnable announceVersion5 = () -> announceVersion(5, BatchMethods.SCHEDULE_RULES_5, announceVersion6);
        Runnable announceVersion3 = () -> announceVersion(3, BatchMethods.SCHEDULE_RULES_3, announceVersion5);
        partition.getLog().awaitCommitted(() -> announceVersion(2, BatchMethods.SCHEDULE_RULES_2, announceVersion3));
    }

    private void announceVersion(int version, Method<Long, Empty> method, Runnable onAnnounced) {
        if (getRulesHeight(version) == 0) {
            onAnnounced.run();
        } else {
            callAll(method, _ -> getRulesHeight(version), _ -> onAnnounced.run());
        }
    }

    private long getRulesHeight(int version) {
        return partition.getState().getRules().getFirstHeight(version);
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
