package org.signonce.ledger.service;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.signonce.ledger.state.command.Command;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;

/**
 * Expires the holds that are due in the closing batch. Partition 0 may order a change of a reversal key until it has closed that batch, and
 * the others receive it only after their own close. So they first ask partition 0 whose holds it extends.
 */
final class HoldExpiry {
    private final Environment environment;
    private final Partition partition;

    /** The answers of partition 0 for the closing batch. */
    private final Map<PublicKey, Boolean> isExtendedByPayee = new HashMap<>();

    /** On partition 0, the queries that wait for its close. */
    private final Queue<Runnable> waitingQueries = new ArrayDeque<>();

    HoldExpiry(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
    }

    /** Runs one step, unless it returns payees for {@link #fetchExtensions}. */
    List<PublicKey> tryExpireHolds(long height) {
        boolean needsAnswers = partition.getSetup().partition() != 0
                && partition.getState().getRules().isVersion6(height);
        List<PublicKey> payees = needsAnswers ? partition.getState().readDueHoldPayees() : List.of();
        List<PublicKey> unknownPayees = payees.stream()
                .filter(payee -> !isExtendedByPayee.containsKey(payee))
                .toList();
        if (unknownPayees.isEmpty()) {
            partition.prefetchAndExecute(new Command.ExpireHolds(payees.stream()
                    .filter(payee -> isExtendedByPayee.getOrDefault(payee, false))
                    .toList()));
        }
        return unknownPayees;
    }

    void fetchExtensions(long height, List<PublicKey> payees, Runnable onFetched) {
        BatchMethods.callUntilSuccess(
                environment,
                partition.getSetup().routing().getPrimary(0),
                BatchMethods.GET_EXTENDED_PAYEES,
                new BatchMethods.ExtensionQuery(height, payees),
                answer -> {
                    Set<PublicKey> extendedPayees = Set.copyOf(answer);
                    payees.forEach(payee -> isExtendedByPayee.put(payee, extendedPayees.contains(payee)));
                    onFetched.run();
                });
    }

    void handleQuery(BatchMethods.ExtensionQuery query, Responder<List<PublicKey>> responder) {
        if (partition.getState().getClosedHeight() >= query.height()) {
            partition.respondWhenCommitted(
                    responder,
                    query.payees().stream()
                            .filter(payee -> partition.getState().isHoldExtended(payee, query.height()))
                            .toList());
            return;
        }
        // Each partition has one call at a time, and repeats one that gets no answer.
        if (waitingQueries.size() == partition.getSetup().routing().getPartitionCount()) {
            waitingQueries.remove();
        }
        waitingQueries.add(() -> handleQuery(query, responder));
    }

    /** Call this after each close of a batch. */
    void finishBatch() {
        isExtendedByPayee.clear();
        List<Runnable> queries = List.copyOf(waitingQueries);
        waitingQueries.clear();
        queries.forEach(Runnable::run);
    }
}
