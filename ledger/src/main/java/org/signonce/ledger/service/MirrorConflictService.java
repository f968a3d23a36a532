package org.signonce.ledger.service;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.signonce.ledger.history.StreamStore;
import org.signonce.ledger.log.MirroredLog;
import org.signonce.ledger.replica.SnapshotFollower;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.query.ConflictScan;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.IoQueue;

/**
 * Serves {@code find_overlaps} and {@code find_conflicts} on a mirror. Its log holds every committed certificate, so the watchtowers
 * ask it first: that spares the primary's event loop, and evidence does not wait for a primary that is down.
 */
public final class MirrorConflictService {
    private static final int MAX_QUERIES = 256;

    /** Until it has caught up, a mirror may have an old disk. This delay lets a running primary answer the watchtower first. */
    private static final Duration UNCONFIRMED_LOG_DELAY = Duration.ofMillis(1_500);

    private final Environment environment;
    private final StreamStore store;
    private final SnapshotFollower follower;
    private final MirrorIndexer indexer;
    private final IoQueue certificateReads;
    private int queryCount;

    public MirrorConflictService(
            Environment environment, NetworkDirectory directory, StreamStore store, SnapshotFollower follower) {
        this.environment = environment;
        this.store = store;
        this.follower = follower;
        indexer = new MirrorIndexer(
                environment,
                store,
                Command.Genesis.of(directory, store.getSetup().partition()),
                follower::findCurrentHead,
                Runtime.getRuntime().maxMemory());
        certificateReads = environment.getStorage().createIoQueue();
    }

    public void start() {
        for (Method<Long, Empty> probe : List.of(BatchMethods.SCHEDULE_RULES_5, BatchMethods.SCHEDULE_RULES_6)) {
            environment.getNetwork().register(probe, (_, _, responder) -> responder.respond(Empty.INSTANCE));
        }
        serveQuery(
                OverlapMethods.FIND_OVERLAPS,
                (ranges, callback) -> indexer.submitLookup(
                        (indexed, reader) -> OverlapMethods.listOverlapped(indexed.checkOverlaps(reader, ranges)),
                        callback));
        serveQuery(
                LedgerMethods.FIND_CONFLICTS,
                (spends, callback) -> runScan(new ConflictScan(spends, environment.getMonotonicMillis()), callback));
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge(
                "signonce_ledger_mirror_index_bytes", "Heap of the index of settled ranges", indexer::getSizeBytes);
        metrics.registerGauge(
                "signonce_ledger_mirror_index_current",
                "1 while the mirror answers the watchtowers",
                () -> isIndexCurrent() ? 1 : 0);
        indexer.start();
    }

    public boolean isIndexCurrent() {
        return indexer.isCurrent();
    }

    private <Q, R> void serveQuery(Method<Q, R> method, BiConsumer<Q, Consumer<CallResult<R>>> query) {
        environment.getNetwork().register(method, (_, request, responder) -> {
            if (queryCount >= MAX_QUERIES) {
                responder.fail(ErrorCode.OVERLOADED, "too many queries are outstanding");
                return;
            }
            queryCount++;
            environment.schedule(
                    follower.hasCaughtUp() ? Duration.ZERO : UNCONFIRMED_LOG_DELAY,
                    () -> query.accept(request, result -> {
                        queryCount--;
                        result.sendTo(responder);
                    }));
        });
    }

    /** Each step waits behind the lookups that have arrived meanwhile. */
    private void runScan(ConflictScan scan, Consumer<CallResult<CertificateBundle>> callback) {
        indexer.submitLookup(
                (indexed, reader) -> indexed.readConflicts(reader, scan), CallResult.forwardFailure(callback, pages -> {
                    if (scan.addStep(pages, environment.getMonotonicMillis())) {
                        runScan(scan, callback);
                    } else {
                        readCertificates(scan.getIndexesByPosition(), callback);
                    }
                }));
    }

    private void readCertificates(
            Map<Long, Set<Integer>> indexesByPosition, Consumer<CallResult<CertificateBundle>> callback) {
        store.submit(
                certificateReads,
                reader -> ConflictService.readCertificates(
                        store.getSetup().networkId(),
                        indexesByPosition,
                        position -> MirroredLog.readCommand(reader, position),
                        certificate -> new Certificate(
                                certificate.signedSpend(),
                                certificate.votes().stream()
                                        .filter(Vote::verify)
                                        .toList())),
                callback);
    }
}
