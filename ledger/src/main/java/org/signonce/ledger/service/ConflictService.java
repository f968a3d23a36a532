package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.signonce.ledger.state.Command;
import org.signonce.ledger.state.PartitionView;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.IoQueue;

/**
 * Serves {@code find_conflicts}, on which evidence depends. It answers from the committed part of the log and waits for
 * nothing else, so neither a mirror that is down nor another query delays it.
 */
public final class ConflictService {
    private static final int MAX_LOG_READS = 32;

    private final Environment environment;
    private final Partition partition;
    private final QueryScheduler scheduler;
    private final IoQueue logReads;

    private int logReadCount;

    public ConflictService(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        scheduler = new QueryScheduler(environment);
        logReads = environment.getStorage().createIoQueue();
    }

    public void register() {
        environment.getNetwork().register(LedgerMethods.FIND_CONFLICTS, (caller, spends, responder) -> {
            if (partition.admitUncommitted(responder)
                    && !scheduler.tryAdd(caller.connectionId(), onFinished -> {
                        findConflicts(spends, responder);
                        onFinished.run();
                    })) {
                responder.fail(ErrorCode.OVERLOADED, "too many queries are outstanding");
            }
        });
    }

    private void findConflicts(List<Spend> spends, Responder<CertificateBundle> responder) {
        Map<Long, Set<Integer>> indexesByPosition = new TreeMap<>();
        for (Spend spend : spends) {
            for (PartitionView.CertificateLocation location :
                    partition.getView().findConflicts(spend)) {
                if (location.logPosition() < partition.getLog().getCommittedPosition()) {
                    indexesByPosition
                            .computeIfAbsent(location.logPosition(), _ -> new TreeSet<>())
                            .add(location.bundleIndex());
                }
            }
        }
        if (indexesByPosition.isEmpty()) {
            responder.respond(new CertificateBundle(List.of()));
        } else if (logReadCount >= MAX_LOG_READS) {
            responder.fail(ErrorCode.OVERLOADED, "too many log reads are outstanding");
        } else {
            logReadCount++;
            logReads.submit(() -> readCertificates(indexesByPosition), bundle -> {
                logReadCount--;
                responder.respond(bundle);
            });
        }
    }

    private CertificateBundle readCertificates(Map<Long, Set<Integer>> indexesByPosition) {
        List<Certificate> found = new ArrayList<>();
        indexesByPosition.forEach((position, indexes) -> {
            List<Certificate> bundle = Command.SettleCertificates.readCertificates(
                    partition.getParameters().networkId(), partition.getLog().readCommitted(position));
            indexes.forEach(index -> found.add(bundle.get(index)));
        });
        return new CertificateBundle(found);
    }
}
