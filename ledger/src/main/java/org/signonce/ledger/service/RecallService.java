package org.signonce.ledger.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.signonce.ledger.state.lock.RecalledLocks;
import org.signonce.protocol.api.guarantor.LockRecall;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/**
 * Hands the {@link RecalledLocks} to the gateways, which release their coins. Each acquirer has its own schedule, so none can suppress a
 * recall by taking it.
 */
public final class RecallService {
    /** The schedule of an acquirer that has not asked for this long is dropped, which bounds its memory. */
    private static final long MAX_IDLE_MILLIS = 60_000;

    private static final class AcquirerWork {
        final RecallSchedule schedule;
        long lastQueryMillis;

        AcquirerWork(RecalledLocks locks) {
            schedule = new RecallSchedule(locks::isRecalled);
            locks.forEachLock(schedule::addLock);
        }
    }

    private final Environment environment;
    private final Partition partition;
    private final RecallActivation activation;
    private final LongPolls polls;
    private final Map<String, AcquirerWork> workByAcquirer = new LinkedHashMap<>();
    private boolean isWakeScheduled;

    public RecallService(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        activation = new RecallActivation(environment, partition);
        polls = new LongPolls(environment, () -> getLocks().getCount());
    }

    public void register() {
        environment.getNetwork().register(OwnerMethods.TAKE_RECALLS, this::handleQuery);
    }

    /** Requires that the partition has recovered. */
    public void start() {
        getLocks().setListener((lockId, priority) -> {
            workByAcquirer.values().forEach(work -> work.schedule.addLock(lockId, priority));
            if (!isWakeScheduled) {
                isWakeScheduled = true;
                // A query reads history, so it must not run inside this command.
                environment.execute(() -> {
                    isWakeScheduled = false;
                    polls.wakeSatisfied();
                });
            }
        });
    }

    RecallActivation getActivation() {
        return activation;
    }

    private void handleQuery(Caller caller, List<Hash> heldLockIds, Responder<List<LockRecall>> responder) {
        if (!partition.admit(responder)) {
            return;
        }
        activation.recordUpgradedGateway();
        long nowMillis = environment.getMonotonicMillis();
        workByAcquirer.values().removeIf(work -> nowMillis - work.lastQueryMillis > MAX_IDLE_MILLIS);
        // An acquirer that the ledger knows only by its reversal key has no organization.
        AcquirerWork work = workByAcquirer.computeIfAbsent(
                Objects.requireNonNullElse(caller.organization(), ""), _ -> new AcquirerWork(getLocks()));
        work.lastQueryMillis = nowMillis;
        heldLockIds.forEach(work.schedule::reportHeld);
        polls.await(caller.connectionId(), 1, responder, () -> sendRecalls(work.schedule, responder));
    }

    private void sendRecalls(RecallSchedule schedule, Responder<List<LockRecall>> responder) {
        List<Hash> lockIds = responder.isOpen()
                ? schedule.takeLocks(OwnerMethods.MAX_RECALLS, environment.getMonotonicMillis())
                : List.of();
        if (lockIds.isEmpty()) {
            responder.respond(List.of());
            return;
        }
        partition.<Supplier<List<LockRecall>>>compute(
                partition.createReadSet(),
                () -> partition.getView().getLocks().prepareRecalls(lockIds),
                CallResult.forwardFailure(
                        (CallResult<List<LockRecall>> failure) -> failure.sendTo(responder),
                        signer -> partition
                                .getLog()
                                .awaitCommitted(() -> environment.offload(signer, responder::respond))));
    }

    private RecalledLocks getLocks() {
        return partition.getState().getRecalledLocks();
    }
}
