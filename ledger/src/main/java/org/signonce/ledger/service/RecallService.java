package org.signonce.ledger.service;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

        AcquirerWork(RecallSchedule schedule) {
            this.schedule = schedule;
        }
    }

    private final Environment environment;
    private final Partition partition;
    private final RecallActivation activation;
    private final LongPolls polls;
    private final Map<String, AcquirerWork> workByAcquirer = new LinkedHashMap<>();
    private final NavigableMap<Integer, NavigableSet<RecallSchedule.Entry>> entriesByCommitteeId = new TreeMap<>();
    private final RestrictionFeed restrictionFeed;
    private long entryCount;
    private long nextSequence;
    private boolean isWakeScheduled;

    public RecallService(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        activation = new RecallActivation(environment, partition);
        restrictionFeed = new RestrictionFeed(environment, partition);
        polls = new LongPolls(environment, () -> getLocks().getCount());
    }

    public void register() {
        environment.getNetwork().register(OwnerMethods.TAKE_RECALLS, this::handleQuery);
        restrictionFeed.register();
    }

    /** Requires that the partition has recovered. */
    public void start() {
        restrictionFeed.start();
        getLocks().forEachLock(this::addLock);
        getLocks().setListener((lockId, committeeId, priority) -> {
            addLock(lockId, committeeId, priority);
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

    private void addLock(Hash lockId, int committeeId, long priority) {
        var entry = new RecallSchedule.Entry(lockId, committeeId, priority, nextSequence++, 0, 0);
        entriesByCommitteeId
                .computeIfAbsent(committeeId, _ -> new TreeSet<>(RecallSchedule.Entry.ORDER))
                .add(entry);
        entryCount++;
        workByAcquirer.values().forEach(work -> work.schedule.addEntry(entry));
    }

    /** Runs once half of the entries have closed, so its cost for each lock is constant. */
    private void maybeRemoveClosedLocks() {
        if (entryCount > 2L * getLocks().getCount()) {
            entriesByCommitteeId
                    .values()
                    .forEach(entries -> entries.removeIf(entry -> !getLocks().isRecalled(entry.lockId())));
            entryCount =
                    entriesByCommitteeId.values().stream().mapToLong(Set::size).sum();
        }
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
                Objects.requireNonNullElse(caller.organization(), ""),
                _ -> new AcquirerWork(new RecallSchedule(getLocks()::isRecalled, entriesByCommitteeId)));
        work.lastQueryMillis = nowMillis;
        heldLockIds.forEach(lockId -> work.schedule.reportHeld(lockId, nowMillis));
        maybeRemoveClosedLocks();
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
