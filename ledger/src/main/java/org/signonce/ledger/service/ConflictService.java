package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.UnaryOperator;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.Command;
import org.signonce.ledger.state.PartitionView;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Responder;

/**
 * Serves {@code find_conflicts}, on which evidence depends. It answers from the committed part of the log and waits for
 * nothing else, so neither a mirror that is down nor another query delays it.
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
        scheduler = new QueryScheduler(environment);
        loader = partition.createLoader();
    }

    public void register() {
        environment.getNetwork().register(LedgerMethods.FIND_CONFLICTS, (caller, spends, responder) -> {
            if (partition.admitUncommitted(responder)
                    && !scheduler.tryAdd(
                            caller,
                            onFinished ->
                                    loader.query(() -> new CallResult.Success<>(findConflicts(spends)), result -> {
                                        switch (result) {
                                            case CallResult.Success<Map<Long, Set<Integer>>>(var indexesByPosition) ->
                                                sendCertificates(indexesByPosition, responder);
                                            case CallResult.Failure<Map<Long, Set<Integer>>> failure ->
                                                responder.fail(failure.code(), failure.message());
                                        }
                                        onFinished.run();
                                    }))) {
                responder.fail(ErrorCode.OVERLOADED, "too many queries are outstanding");
            }
        });
    }

    private Map<Long, Set<Integer>> findConflicts(List<Spend> spends) {
        Map<Long, Set<Integer>> indexesByPosition = new TreeMap<>();
        DataNotLoaded.forEach(spends, spend -> {
            for (PartitionView.CertificateLocation location :
                    partition.getView().findConflicts(spend)) {
                if (location.logPosition() < partition.getLog().getCommittedPosition()) {
                    indexesByPosition
                            .computeIfAbsent(location.logPosition(), _ -> new TreeSet<>())
                            .add(location.bundleIndex());
                }
            }
        });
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
