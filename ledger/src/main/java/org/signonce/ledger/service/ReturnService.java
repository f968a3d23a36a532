package org.signonce.ledger.service;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.ReturnTiming;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;

/** Hands the {@link VoidedSpends} of each acquirer to its gateways, which return their coins. */
public final class ReturnService implements VoidedSpends.Listener {
    private final class AcquirerWork {
        final ReturnSchedule schedule = new ReturnSchedule(timing);
        final LongPolls polls = new LongPolls(environment, schedule::getSize, ReturnMethods.MAX_POLL_DURATION);
        long congestedUntilMillis = Long.MIN_VALUE;
    }

    private final Environment environment;
    private final Partition partition;
    private final AcquirerSubmitters submitters;
    private final ReturnTiming timing;
    private final Set<String> gatewayOrganizations;
    private final Map<PublicKey, AcquirerWork> workByAcquirerId = new HashMap<>();
    private final Set<AcquirerWork> changedWork = new LinkedHashSet<>();

    public ReturnService(Environment environment, Partition partition, AcquirerSubmitters submitters) {
        this.submitters = submitters;
        this.environment = environment;
        this.partition = partition;
        timing = new ReturnTiming(partition.getParameters().batchIntervalMillis());
        gatewayOrganizations = partition.getSetup().routing().directory().gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .map(Endpoint::organization)
                .collect(Collectors.toSet());
    }

    public void register() {
        environment.getNetwork().register(ReturnMethods.TAKE_VOIDED_SPENDS, this::handleQuery);
    }

    /** Requires that the partition has recovered. */
    public void start() {
        getVoidedSpends()
                .listEntries()
                .forEach(entry -> getWork(entry.acquirerId()).schedule.addDue(entry, environment.getMonotonicMillis()));
        getVoidedSpends().setListener(this);
    }

    @Override
    public void onAdded(VoidedSpends.Entry entry) {
        AcquirerWork work = getWork(entry.acquirerId());
        work.schedule.addLeased(entry, environment.getMonotonicMillis());
        if (changedWork.add(work)) {
            // A query may execute commands, so it must not run inside this one.
            environment.execute(() -> {
                changedWork.remove(work);
                work.polls.wakeSatisfied();
            });
        }
    }

    @Override
    public void onRemoved(VoidedSpends.Entry entry) {
        getWork(entry.acquirerId()).schedule.removeSpend(entry.spendId());
    }

    private void handleQuery(Caller caller, VoidedSpendQuery query, Responder<VoidedSpendPage> responder) {
        if (!partition.admit(responder)) {
            return;
        }
        PublicKey acquirerId = getVoidedSpends().findAcquirerId(query.reversalKey());
        if (acquirerId == null) {
            responder.fail(ErrorCode.NOT_FOUND, "no acquirer has reversalKey=" + query.reversalKey());
            return;
        }
        // Returns must not wait for a rotation, and the thief of a revoked key must neither read nor lease them.
        if (partition.getView().isRevokedKey(query.reversalKey())
                && !gatewayOrganizations.contains(caller.organization())) {
            responder.fail(ErrorCode.FORBIDDEN, "reversalKey=%s is revoked".formatted(query.reversalKey()));
            return;
        }
        submitters.recordKeyProof(acquirerId, caller.organization());
        AcquirerWork work = getWork(acquirerId);
        long connectionId = caller.connectionId();
        query.failures()
                .forEach(failure -> work.schedule.recordFailure(
                        failure.spendId(), failure.obstacle(), connectionId, environment.getMonotonicMillis()));
        if (query.isCongested()) {
            // The report must outlast the time until each gateway's next query.
            work.congestedUntilMillis =
                    environment.getMonotonicMillis() + timing.getPollInterval().toMillis() + 300;
        }
        work.polls.await(connectionId, 1, responder, () -> sendSpends(work, connectionId, query, responder));
    }

    /** Drops the spends whose coins have been consumed in a way that no earlier command has noticed. */
    private void sendSpends(
            AcquirerWork work, long connectionId, VoidedSpendQuery query, Responder<VoidedSpendPage> responder) {
        if (!responder.isOpen()) {
            return;
        }
        long nowMillis = environment.getMonotonicMillis();
        List<Hash> spendIds = work.schedule.takeSpends(connectionId, query.maxCount(), query.takesLease(), nowMillis);
        long backlogMillis = work.schedule.getBacklogMillis();
        partition
                .getView()
                .prefetchLocks(spendIds.stream()
                        .map(spendId -> Objects.requireNonNull(getVoidedSpends().findEntry(spendId))
                                .inputs()
                                .getFirst()
                                .lockId()));
        partition.compute(
                partition.createReadSet(),
                () -> {
                    partition
                            .getState()
                            .getReleasedTaps()
                            .listFinishingCommands(spendIds)
                            .forEach(partition::execute);
                    return new VoidedSpendPage(
                            getVoidedSpends().findSpends(spendIds),
                            work.schedule.countUnheldSpends(),
                            backlogMillis,
                            nowMillis < work.congestedUntilMillis);
                },
                result -> partition.getLog().awaitCommitted(() -> result.sendTo(responder)));
    }

    private AcquirerWork getWork(PublicKey acquirerId) {
        return workByAcquirerId.computeIfAbsent(acquirerId, _ -> new AcquirerWork());
    }

    private VoidedSpends getVoidedSpends() {
        return partition.getState().getVoidedSpends();
    }
}
