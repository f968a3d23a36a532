package org.signonce.client.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Input;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/** Carries out the plans of {@link RecoveryPlanner}: it has the coins released that were signed and did not settle in time. */
final class RangeRecovery {
    private static final Duration TIMEOUT = Duration.ofSeconds(6);
    private static final int MAX_GATEWAYS_PER_ROUND = 3;
    private static final int MAX_ORDERS_IN_FLIGHT = 128;

    private final Environment environment;
    private final WalletStore store;
    private final WalletState state;
    private final LockSchedule schedule;
    private final OverdueTimer timer;
    private final LedgerClient ledger;
    private final GatewayRouter router;
    private final GatewayClient gateways;
    private final SigningKey key;
    private final Backoff backoff;
    private final Set<Input> orderedRanges = new HashSet<>();

    /** Later rounds ask the other gateways, until every one has failed. */
    private final List<Endpoint> failedGateways = new ArrayList<>();

    /** The consumed ranges of locks with hidden coins, which no refresh can confirm. */
    private final Set<Input> unconfirmedRanges = new HashSet<>();

    /** The monotonic time at which background maintenance orders the waiting ranges again. */
    private long retryMillis;

    RangeRecovery(WalletContext context, OverdueTimer timer, GatewayRouter router) {
        this.environment = context.environment();
        this.store = context.store();
        this.state = store.state;
        this.schedule = context.schedule();
        this.ledger = context.ledger();
        this.key = context.key();
        this.timer = timer;
        this.router = router;
        this.gateways = new GatewayClient(environment);
        this.backoff = new Backoff(
                Duration.ofSeconds(1),
                Duration.ofMillis(Math.max(2_000, schedule.parameters().batchIntervalMillis())),
                environment.getRandom());
        this.retryMillis = environment.getMonotonicMillis();
    }

    /** Returns whether coins may have returned. Without {@code repeatsAll}, waiting ranges are ordered with a backoff. */
    CompletableFuture<Boolean> recoverRanges(boolean repeatsAll) {
        unconfirmedRanges.removeIf(range -> !hasHiddenCoins(range));
        List<OpenSpend> spends = List.copyOf(state.openSpends.values());
        return voidSpends(planRecovery().voidIndexes().stream().map(spends::get).toList())
                .thenCompose(_ -> releaseRanges(planRecovery().orders(), repeatsAll));
    }

    /** Returns the time until {@link #recoverRanges} has more to do, or {@link Long#MAX_VALUE}. */
    long getNextDelayMillis() {
        long delayMillis = Stream.concat(
                        state.openSpends.values().stream()
                                .filter(open -> !state.isFullyConsumed(open.spend))
                                .map(open -> open.signingTime),
                        state.locks.values().stream().flatMap(held -> held.findObservationTime().stream()))
                .mapToLong(timer::getRemainingMillis)
                .filter(remainingMillis -> remainingMillis > 0)
                .min()
                .orElse(Long.MAX_VALUE);
        RecoveryPlanner.Plan plan = planRecovery();
        Set<Input> attempted = new HashSet<>(state.waitingRanges.keySet());
        attempted.addAll(orderedRanges);
        if (!attempted.containsAll(plan.orders())
                || state.locks.values().stream()
                        .anyMatch(held -> held.findObservationTime()
                                .filter(timer::isOverdue)
                                .isPresent())) {
            return Math.min(delayMillis, 250);
        }
        return plan.voidIndexes().isEmpty() && plan.orders().isEmpty()
                ? delayMillis
                : Math.min(delayMillis, Math.max(1_000, retryMillis - environment.getMonotonicMillis()));
    }

    private RecoveryPlanner.Plan planRecovery() {
        long timeMillis = store.clock.ledgerTimeMillis();
        RecoveryPlanner.Plan plan = RecoveryPlanner.planRecovery(
                state.locks.values().stream()
                        .filter(HeldLock::isReady)
                        .map(held -> new RecoveryPlanner.LiveLock(
                                held.id,
                                held.settledRanges,
                                held.overdueOffset,
                                !schedule.isSpendable(held.lock, timeMillis)))
                        .toList(),
                state.openSpends.values().stream()
                        .map(open -> new RecoveryPlanner.KnownSpend(
                                open.getRole(),
                                open.spend.inputs(),
                                timer.isOverdue(open),
                                open.kind == OpenSpend.Kind.VOIDED_TRANSFER))
                        .toList());
        return new RecoveryPlanner.Plan(
                plan.voidIndexes(),
                Stream.concat(plan.orders().stream(), streamHiddenRanges(timeMillis))
                        .toList());
    }

    /** Returns the inputs of failed spends that may lie in gaps which the ledger has merged away. */
    private Stream<Input> streamHiddenRanges(long timeMillis) {
        return state.openSpends.values().stream()
                .filter(open -> open.hasFailed && timer.isOverdue(open))
                .flatMap(open -> open.spend.inputs().stream())
                .filter(input -> hasHiddenCoins(input)
                        && !unconfirmedRanges.contains(input)
                        && state.getLock(input).settledRanges.contains(input.offset(), input.end())
                        && schedule.isSpendable(state.getLock(input).lock, timeMillis));
    }

    private boolean hasHiddenCoins(Input range) {
        return state.locks.containsKey(range.lockId()) && state.getLock(range).hiddenAmount > 0;
    }

    /** A refusal means that the certificate came first, which the next refresh shows. */
    private CompletableFuture<Void> voidSpends(List<OpenSpend> spends) {
        List<SignedOperation> voids = spends.stream()
                .map(open -> ledger.signOperation(new Operation.Reverse(open.spend), key))
                .toList();
        return Futures.<List<Decision>>call(callback -> ledger.submitOperations(voids, callback))
                .thenAccept(decisions -> {
                    for (int index = 0; index < spends.size(); index++) {
                        if (decisions.get(index).outcome() == Outcome.VOIDED) {
                            spends.get(index).kind = OpenSpend.Kind.VOIDED_TRANSFER;
                        }
                    }
                    store.saveCheckpoint();
                });
    }

    private CompletableFuture<Boolean> releaseRanges(List<Input> overdueRanges, boolean repeatsAll) {
        state.waitingRanges.keySet().retainAll(new HashSet<>(overdueRanges));
        boolean isRetryDue = repeatsAll || environment.getMonotonicMillis() >= retryMillis;
        // New ranges come first, and then those that have waited longest since their last attempt.
        List<Input> ranges = Stream.concat(
                        overdueRanges.stream().filter(range -> !state.waitingRanges.containsKey(range)),
                        state.waitingRanges.keySet().stream().filter(_ -> isRetryDue))
                .filter(range -> !orderedRanges.contains(range))
                .limit(MAX_ORDERS_IN_FLIGHT - (long) orderedRanges.size())
                .toList();
        if (ranges.stream().anyMatch(range -> !state.waitingRanges.containsKey(range))) {
            backoff.reset();
        }
        orderedRanges.addAll(ranges);
        List<ReleaseOrder> orders = ranges.stream()
                .map(range -> ReleaseOrder.sign(
                        state.networkId, state.getLock(range).getProvenLock(), range.offset(), range.amount(), key))
                .toList();
        store.saveCheckpoint();
        return store.awaitDurable()
                .thenCompose(_ -> sendOrders(orders, MAX_GATEWAYS_PER_ROUND))
                .thenApply(_ -> {
                    ranges.forEach(orderedRanges::remove);
                    if (!ranges.isEmpty()) {
                        retryMillis = environment.getMonotonicMillis()
                                + backoff.nextDelay().toMillis();
                    }
                    return ranges.stream()
                            .anyMatch(range -> state.waitingRanges.get(range) != WaitingRange.Reason.NO_QUORUM);
                });
    }

    private CompletableFuture<Void> sendOrders(List<ReleaseOrder> orders, int remainingGatewayCount) {
        if (orders.isEmpty() || remainingGatewayCount == 0) {
            return CompletableFuture.completedFuture(null);
        }
        Endpoint gateway = router.selectAmongAll(
                PartitionKey.compute(
                        state.networkId, orders.getFirst().lock().lock().committeeId(), state.owner),
                failedGateways);
        if (gateway == null) {
            failedGateways.clear();
            return sendOrders(orders, remainingGatewayCount);
        }
        List<CompletableFuture<ReleaseOutcome>> outcomes = orders.stream()
                .map(_ -> new CompletableFuture<ReleaseOutcome>())
                .toList();
        gateways.releaseCoins(
                gateway,
                orders,
                TIMEOUT,
                (index, outcome) -> outcomes.get(index).complete(outcome));
        return Futures.collect(outcomes).thenCompose(answers -> {
            List<ReleaseOrder> unanswered = new ArrayList<>();
            for (int index = 0; index < orders.size(); index++) {
                recordOutcome(orders.get(index).range(), answers.get(index));
                if (answers.get(index) == ReleaseOutcome.UNAVAILABLE) {
                    unanswered.add(orders.get(index));
                }
            }
            store.saveCheckpoint();
            if (!unanswered.isEmpty()) {
                failedGateways.add(gateway);
            }
            return sendOrders(unanswered, remainingGatewayCount - 1);
        });
    }

    /** Only the ledger says where coins are, so even a consumed range stays listed until a refresh confirms that. */
    private void recordOutcome(Input range, ReleaseOutcome outcome) {
        if (outcome == ReleaseOutcome.CONSUMED && hasHiddenCoins(range)) {
            unconfirmedRanges.add(range);
        }
        state.waitingRanges.putLast(
                range,
                switch (outcome) {
                    case CONSUMED, HELD, LOCK_CLOSED -> WaitingRange.Reason.HELD_BY_OPERATORS;
                    case UNAVAILABLE, INVALID -> WaitingRange.Reason.NO_QUORUM;
                });
    }
}
