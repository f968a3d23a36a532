package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.query.ConflictScan;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OverlapMethods;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.deferred.DeferredMethods;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/**
 * Serves {@code find_overlaps} and {@code find_conflicts} on a primary, for the time in which its mirror does not. It waits for no
 * commit, so neither a mirror that is down nor another query delays it.
 */
public final class ConflictService {
    private static final int MAX_LOG_READS = 32;

    private final Environment environment;
    private final Partition partition;
    private final QueryScheduler scheduler;
    private final HistoryLoader loader;

    private int logReadCount;

    public ConflictService(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        scheduler = partition.createQueryScheduler();
        loader = partition.createLoader(scheduler);
    }

    public void register() {
        environment
                .getNetwork()
                .register(
                        OverlapMethods.FIND_OVERLAPS,
                        (caller, ranges, responder) -> submitLookup(
                                caller,
                                responder,
                                () -> {
                                    partition
                                            .getView()
                                            .prefetchLocks(ranges.stream()
                                                    .map(range -> range.input().lockId()));
                                    return OverlapMethods.listOverlapped(
                                            DataNotLoaded.mapEach(ranges, partition.getView()::isOverlapped));
                                },
                                responder::respond));
        environment.getNetwork().register(LedgerMethods.FIND_CONFLICTS, this::startScan);
        environment
                .getNetwork()
                .register(
                        DeferredMethods.FIND_DOUBLE_SPENDS,
                        (caller, signed, responder) -> startScan(
                                caller,
                                signed.spend().owner().verify(signed.id(), signed.signature())
                                        ? List.of(signed.spend())
                                        : List.of(),
                                responder));
    }

    /** Passes the result of {@code lookup} to {@code callback} once the history that it reads is loaded, or fails {@code responder}. */
    private <T> void submitLookup(Caller caller, Responder<?> responder, Supplier<T> lookup, Consumer<T> callback) {
        QueryScheduler.Query query =
                onFinished -> loader.query(() -> new CallResult.Success<>(lookup.get()), result -> {
                    onFinished.run();
                    switch (result) {
                        case CallResult.Success<T>(T found) -> callback.accept(found);
                        case CallResult.Failure<T> failure -> responder.fail(failure.code(), failure.message());
                    }
                });
        if (partition.admitUncommitted(responder)) {
            scheduler.submitQuery(caller, responder, query);
        }
    }

    private void startScan(Caller caller, List<Spend> spends, Responder<CertificateBundle> responder) {
        runScan(caller, new ConflictScan(spends, environment.getMonotonicMillis()), responder);
    }

    /** Each step takes a new turn. */
    private void runScan(Caller caller, ConflictScan scan, Responder<CertificateBundle> responder) {
        submitLookup(caller, responder, () -> scan.readStep(partition.getView()::readConflicts), pages -> {
            if (scan.addStep(pages, environment.getMonotonicMillis())) {
                runScan(caller, scan, responder);
            } else {
                Map<Long, Set<Integer>> indexesByPosition = scan.getIndexesByPosition();
                indexesByPosition
                        .keySet()
                        .removeIf(position -> position >= partition.getLog().getCommittedPosition());
                sendCertificates(indexesByPosition, responder);
            }
        });
    }

    private void sendCertificates(Map<Long, Set<Integer>> indexesByPosition, Responder<CertificateBundle> responder) {
        if (indexesByPosition.isEmpty()) {
            responder.respond(new CertificateBundle(List.of()));
        } else if (logReadCount >= MAX_LOG_READS) {
            responder.fail(ErrorCode.OVERLOADED, "too many log reads are outstanding");
        } else {
            logReadCount++;
            Map<Integer, Committee> committeesById =
                    partition.getView().getRegistry().getCommitteesById();
            loader.readLog(
                    commandReader -> readCertificates(
                            partition.getParameters().networkId(),
                            indexesByPosition,
                            commandReader,
                            certificate -> certificate.retainValidVotes(Objects.requireNonNull(
                                    committeesById.get(certificate.spend().committeeId())))),
                    result -> {
                        logReadCount--;
                        result.sendTo(responder);
                    });
        }
    }

    /** @param voteFilter removes the invalid votes, which earlier releases logged too */
    static CertificateBundle readCertificates(
            NetworkId networkId,
            Map<Long, Set<Integer>> indexesByPosition,
            LongFunction<byte[]> commandReader,
            UnaryOperator<Certificate> voteFilter) {
        List<Certificate> found = new ArrayList<>();
        indexesByPosition.forEach((position, indexes) -> {
            List<Certificate> bundle =
                    Command.SettleCertificates.readCertificates(networkId, commandReader.apply(position));
            // A decoded vote holds the tree of its whole bundle until it is encoded alone.
            indexes.stream()
                    .limit((long) CertificateBundle.MAX_CERTIFICATES - found.size())
                    .forEach(index -> found.add(Certificate.CODEC.decode(
                            networkId, voteFilter.apply(bundle.get(index)).encode())));
        });
        return new CertificateBundle(found);
    }
}
