package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.query.PartitionView;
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
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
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
        serveQuery(
                OverlapMethods.FIND_OVERLAPS,
                ranges -> {
                    partition
                            .getView()
                            .prefetchLocks(
                                    ranges.stream().map(range -> range.input().lockId()));
                    return OverlapMethods.listOverlapped(
                            DataNotLoaded.mapEach(ranges, partition.getView()::isOverlapped));
                },
                (overlapped, responder) -> responder.respond(overlapped));
        serveQuery(LedgerMethods.FIND_CONFLICTS, this::findConflicts, this::sendCertificates);
        serveQuery(
                DeferredMethods.FIND_DOUBLE_SPENDS,
                signed -> findConflicts(
                        signed.spend().owner().verify(signed.id(), signed.signature())
                                ? List.of(signed.spend())
                                : List.of()),
                this::sendCertificates);
    }

    /** Passes the result of {@code lookup} to {@code sender} once the history that it reads is loaded. */
    private <Q, T, R> void serveQuery(Method<Q, R> method, Function<Q, T> lookup, BiConsumer<T, Responder<R>> sender) {
        environment.getNetwork().register(method, (caller, request, responder) -> {
            QueryScheduler.Query query =
                    onFinished -> loader.query(() -> new CallResult.Success<>(lookup.apply(request)), result -> {
                        switch (result) {
                            case CallResult.Success<T>(T found) -> sender.accept(found, responder);
                            case CallResult.Failure<T> failure -> responder.fail(failure.code(), failure.message());
                        }
                        onFinished.run();
                    });
            if (partition.admitUncommitted(responder)) {
                scheduler.submitQuery(caller, responder, query);
            }
        });
    }

    private Map<Long, Set<Integer>> findConflicts(List<Spend> spends) {
        Map<Long, Set<Integer>> indexesByPosition = locateConflicts(spends, partition.getView()::findConflicts);
        indexesByPosition
                .keySet()
                .removeIf(position -> position >= partition.getLog().getCommittedPosition());
        return indexesByPosition;
    }

    /** Returns the certificates that {@code finder} returns for {@code spends}, as their indexes in their bundles by log position. */
    static Map<Long, Set<Integer>> locateConflicts(
            List<Spend> spends, Function<Spend, List<PartitionView.CertificateLocation>> finder) {
        Map<Long, Set<Integer>> indexesByPosition = new TreeMap<>();
        DataNotLoaded.forEach(
                spends,
                spend -> finder.apply(spend)
                        .forEach(location -> indexesByPosition
                                .computeIfAbsent(location.logPosition(), _ -> new TreeSet<>())
                                .add(location.bundleIndex())));
        return indexesByPosition;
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
