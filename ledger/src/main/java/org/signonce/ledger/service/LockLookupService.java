package org.signonce.ledger.service;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.query.PartitionView;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/**
 * Serves the guarantors' lookups of locks that the settlement feed has not covered. They have their own queue and reading thread.
 * Callers take turns, so hundreds of guarantors would otherwise precede each query that a failed tap's return needs.
 */
final class LockLookupService {
    /** A guarantor of release 0.4.0 asks about every paid lock, and so does one that has restarted. */
    private static final int MAX_LOCKS_PER_SECOND = 200_000;

    /**
     * While settlement is late, every operator asks about every lock whose certificate is still in an outbox, and would learn
     * nothing. Only a lookup this small is served then, which is how a guarantor asks about its few busy locks.
     */
    private static final int MAX_LOCKS_WHILE_LATE = 16;

    private final Environment environment;
    private final Partition partition;
    private final QueryScheduler scheduler;
    private final HistoryLoader loader;
    private long currentSecond;
    private int admittedLockCount;
    private final Map<Optional<String>, Integer> admittedLockCountsByOrganization = new HashMap<>();

    LockLookupService(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        scheduler = partition.createQueryScheduler();
        loader = partition.createLoader(scheduler);
    }

    void register() {
        serve(LedgerMethods.GET_SPENT_RANGES, PartitionView::listSpentRanges);
        serve(
                LedgerMethods.GET_CLOSED_LOCK_NUMBERS,
                (view, locks) -> DataNotLoaded.mapEach(locks, view.getLocks()::getClosedLockNumbers));
    }

    private <R> void serve(
            Method<List<LockReference>, R> method, BiFunction<PartitionView, List<LockReference>, R> lookup) {
        environment.getNetwork().register(method, (caller, locks, responder) -> {
            if (!partition.admit(responder)) {
                return;
            }
            LedgerRouting routing = partition.getSetup().routing();
            int index = partition.getSetup().partition();
            if (!locks.stream().allMatch(lock -> routing.getLockPartition(lock) == index)) {
                responder.fail(
                        ErrorCode.INVALID_ARGUMENT,
                        "partition=%d does not hold the subject of the query".formatted(index));
            } else if (locks.size() > MAX_LOCKS_WHILE_LATE
                    && partition.getSettlementLag().isLate()) {
                scheduler.refuseQuery(responder, "settlement is late; the settlement feed will cover these locks");
            } else if (!tryAdmitLocks(caller, locks.size())) {
                scheduler.refuseQuery(
                        responder, "the partition looks up at most %d locks a second".formatted(MAX_LOCKS_PER_SECOND));
            } else {
                scheduler.submitQuery(caller, responder, onFinished -> runLookup(lookup, locks, responder, onFinished));
            }
        });
    }

    /** An operator keeps its equal share after others have used up the rate. */
    private boolean tryAdmitLocks(Caller caller, int lockCount) {
        long second = Math.floorDiv(environment.getMonotonicMillis(), 1000);
        if (second != currentSecond) {
            currentSecond = second;
            admittedLockCount = 0;
            admittedLockCountsByOrganization.clear();
        }
        Optional<String> organization = Optional.ofNullable(caller.organization());
        int ownCount = admittedLockCountsByOrganization.getOrDefault(organization, 0) + lockCount;
        int operatorCount = Math.max(
                1, partition.getSetup().routing().directory().operators().size());
        if (admittedLockCount + lockCount > MAX_LOCKS_PER_SECOND && ownCount > MAX_LOCKS_PER_SECOND / operatorCount) {
            return false;
        }
        admittedLockCount += lockCount;
        admittedLockCountsByOrganization.put(organization, ownCount);
        return true;
    }

    private <R> void runLookup(
            BiFunction<PartitionView, List<LockReference>, R> lookup,
            List<LockReference> locks,
            Responder<R> responder,
            Runnable onFinished) {

        loader.<R>query(
                () -> new CallResult.Success<>(lookup.apply(partition.getView(), locks)),
                result -> partition.getLog().awaitCommitted(() -> {
                    onFinished.run();
                    result.sendTo(responder);
                }));
    }
}
