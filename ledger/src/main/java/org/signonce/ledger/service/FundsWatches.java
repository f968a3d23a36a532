package org.signonce.ledger.service;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/** Serves {@link LedgerMethods#WATCH_FUNDS}. A waiting query costs nothing until its owner receives something. */
final class FundsWatches {
    /** A watch weighs 1, and 1 more for each {@link #LOCKS_PER_WEIGHT} known locks. A unit is about 1 kB. */
    private static final int MAX_WEIGHT = 1 << 17;

    private static final int MAX_WEIGHT_PER_CONNECTION = 1 << 13;
    private static final int LOCKS_PER_WEIGHT = 32;

    /** Bounds the signatures that one new lock causes. */
    private static final int MAX_WATCHES_PER_OWNER = 64;

    private final Environment environment;
    private final Partition partition;
    private final QueryScheduler scheduler;
    private final HistoryLoader loader;
    private final Map<PublicKey, List<Watch>> watchesByOwner = new HashMap<>();

    /** The waiting watches whose owner has an unconfirmed lock. */
    private final Set<Watch> confirmationWatches = new LinkedHashSet<>();

    private final Long2IntOpenHashMap weightsByConnection = new Long2IntOpenHashMap();
    private int totalWeight;
    private long confirmedHeight;

    FundsWatches(Environment environment, Partition partition, QueryScheduler scheduler, HistoryLoader loader) {
        this.environment = environment;
        this.partition = partition;
        this.scheduler = scheduler;
        this.loader = loader;
    }

    void register() {
        partition.addChangeListener(result -> wakeWatches(result.fundedOwners()));
        environment.getNetwork().register(LedgerMethods.WATCH_FUNDS, (caller, query, responder) -> {
            PartitionSetup setup = partition.getSetup();
            if (setup.routing().getLockPartition(query.committeeId(), query.owner()) != setup.partition()) {
                responder.fail(
                        ErrorCode.INVALID_ARGUMENT,
                        "partition=%d does not hold the locks of this owner".formatted(setup.partition()));
            } else if (partition.admit(responder)) {
                new Watch(caller, query, responder).scheduleQuery();
            }
        });
    }

    private void wakeWatches(List<PublicKey> fundedOwners) {
        for (PublicKey owner : fundedOwners) {
            List.copyOf(watchesByOwner.getOrDefault(owner, List.of())).forEach(Watch::endWait);
        }
        long height = partition.getView().getArchive().getConfirmedHeight();
        if (height > confirmedHeight) {
            confirmedHeight = height;
            confirmationWatches.stream()
                    .filter(watch -> watch.unconfirmedHeight <= height)
                    .toList()
                    .forEach(Watch::endWait);
        }
    }

    private final class Watch {
        private final Caller caller;
        private final long connectionId;
        private final FundsQuery query;
        private final Responder<Funds> responder;
        private final int weight;
        private long deadlineMillis;
        private long unconfirmedHeight;
        private Cancellable timer = Cancellable.NONE;

        Watch(Caller caller, FundsQuery query, Responder<Funds> responder) {
            this.caller = caller;
            this.connectionId = caller.connectionId();
            this.query = query;
            this.responder = responder;
            weight = 1 + query.knownLocks().size() / LOCKS_PER_WEIGHT;
            deadlineMillis = environment.getMonotonicMillis() + query.waitMillis();
        }

        void scheduleQuery() {
            scheduler.submitQuery(caller, responder, this::runQuery);
        }

        private void runQuery(Runnable onFinished) {

            loader.<Funds>query(
                    () -> new CallResult.Success<>(
                            partition.getView().getLocks().getFunds(query)),
                    result -> {
                        long remainingMillis = deadlineMillis - environment.getMonotonicMillis();
                        if (remainingMillis > 0
                                && result instanceof CallResult.Success<Funds>(Funds funds)
                                && funds.newLocks().isEmpty()
                                && funds.returnedTotal() == query.knownReturnedTotal()) {
                            startWait(Duration.ofMillis(remainingMillis));
                            onFinished.run();
                        } else {
                            partition.getLog().awaitCommitted(() -> {
                                onFinished.run();
                                result.sendTo(responder);
                            });
                        }
                    });
        }

        private void startWait(Duration duration) {
            if (totalWeight >= MAX_WEIGHT || weightsByConnection.get(connectionId) >= MAX_WEIGHT_PER_CONNECTION) {
                responder.fail(ErrorCode.OVERLOADED, "too many watches are waiting");
                return;
            }
            totalWeight += weight;
            weightsByConnection.addTo(connectionId, weight);
            timer = environment.schedule(duration, this::expireWait);
            unconfirmedHeight = partition.getView().getLocks().findUnconfirmedHeight(query);
            if (unconfirmedHeight != Long.MAX_VALUE) {
                confirmationWatches.add(this);
            }
            List<Watch> watches = watchesByOwner.computeIfAbsent(query.owner(), _ -> new ArrayList<>(1));
            watches.add(this);
            if (watches.size() > MAX_WATCHES_PER_OWNER) {
                watches.getFirst().expireWait();
            }
        }

        private void expireWait() {
            deadlineMillis = environment.getMonotonicMillis();
            endWait();
        }

        void endWait() {
            timer.cancel();
            totalWeight -= weight;
            if (weightsByConnection.addTo(connectionId, -weight) == weight) {
                weightsByConnection.remove(connectionId);
            }
            confirmationWatches.remove(this);
            Objects.requireNonNull(watchesByOwner.get(query.owner())).remove(this);
            watchesByOwner.remove(query.owner(), List.of());
            scheduleQuery();
        }
    }
}
