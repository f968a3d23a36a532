package org.signonce.gateway.replication;

import static org.signonce.gateway.store.PaymentIdEntries.CONTESTED;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.gateway.replication.HomeMethods.AgreementRequest;
import org.signonce.gateway.replication.HomeMethods.DecisionReply;
import org.signonce.gateway.replication.HomeMethods.DecisionRequest;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Decides the payment IDs whose home is this gateway's group.
 *
 * <p>A member enters a spend in its table, once for each ID, and then asks its peers. The ID is decided when this same process has its own
 * fsync and one peer's durable agreement. Nobody else may count answers: a member that loses its disk between two of them would give both.
 */
final class HomeMember {
    /** After one peer has contradicted some entries, the decided ones wait this long for the other peer. */
    private static final Duration SECOND_ANSWER_TIMEOUT = Duration.ofMillis(50);

    private final Environment environment;
    private final GroupMembership membership;
    private final int groupIndex;
    private final PaymentIdStore store;
    private final HomeReplica replica;
    private final PeerTransport transport;
    private final DecisionBatcher batcher;
    private boolean isDecidingSeal;

    HomeMember(
            Environment environment,
            GroupMembership membership,
            int groupIndex,
            PaymentIdStore store,
            HomeReplica replica,
            PeerTransport transport) {
        this.environment = environment;
        this.membership = membership;
        this.groupIndex = groupIndex;
        this.store = store;
        this.replica = replica;
        this.transport = transport;
        this.batcher = new DecisionBatcher(environment, this::startRound);
    }

    void start() {
        environment
                .getNetwork()
                .register(
                        HomeMethods.DECIDE,
                        (_, request, responder) -> decideEntries(request, result -> result.sendTo(responder)));
        environment
                .getNetwork()
                .register(
                        HomeMethods.AGREE,
                        (_, request, responder) -> agreeOnEntries(request, result -> result.sendTo(responder)));
    }

    /** Runs {@code callback} once, possibly inside this call. */
    void decideEntries(DecisionRequest request, Consumer<CallResult<DecisionReply>> callback) {
        batcher.decideEntries(request, callback);
    }

    private void startRound(DecisionRequest request, Consumer<CallResult<DecisionReply>> callback) {
        if (request.groupIndex() != groupIndex) {
            callback.accept(new CallResult.Failure<>(
                    ErrorCode.FAILED_PRECONDITION,
                    "this gateway is in group %d, not %d: the directories differ"
                            .formatted(groupIndex, request.groupIndex())));
        } else if (!replica.isReady() || store.isFull()) {
            callback.accept(createUnavailableFailure());
        } else if (!servesLayout(request.layout()) || request.entries().getCount() == 0) {
            callback.accept(new CallResult.Success<>(new DecisionReply(store.getSeal(), PaymentIdEntries.NONE)));
        } else {
            long[] assignedValues =
                    store.getTable().assignEntries(request.entries()).keysAndValues();
            PaymentIdEntries assigned =
                    new PaymentIdEntries(assignedValues, request.entries().slots());
            new Round(request.layout(), assigned, round -> callback.accept(round.createReply())).start();
        }
    }

    /** Passes the durable values of the keys to {@code callback}, possibly inside this call. */
    void agreeOnEntries(AgreementRequest request, Consumer<CallResult<PaymentIdEntries>> callback) {
        boolean isSeal = request.entries().getCount() == 0;
        if (!replica.mayDecideWith(request.member())
                || (!isSeal && (store.isFull() || !servesLayout(request.layout())))) {
            callback.accept(createUnavailableFailure());
            return;
        }
        store.raiseSeal(request.layout());
        PaymentIdEntries assigned = store.getTable().assignEntries(request.entries());
        store.flush(() -> {
            // A binding or a merge during the fsync withdraws the agreement.
            for (int index = 0; index < assigned.getCount(); index++) {
                if (store.getTable().getValue(assigned.getKey(index)) == CONTESTED) {
                    assigned.setEntry(index, assigned.getKey(index), CONTESTED);
                }
            }
            callback.accept(
                    replica.mayDecideWith(request.member())
                            ? new CallResult.Success<>(assigned)
                            : createUnavailableFailure());
        });
    }

    /** Decides this member's seal like an assignment, unless this process has done so or is doing so. */
    void decideSeal() {
        int seal = store.getSeal();
        if (replica.isReady() && !isDecidingSeal && replica.getStatus().decidedSeal() < seal) {
            isDecidingSeal = true;
            new Round(seal, PaymentIdEntries.NONE, round -> {
                        isDecidingSeal = false;
                        replica.recordDecidedSeal(round.hasAgreement ? seal : 0);
                    })
                    .start();
        }
    }

    private boolean servesLayout(int layout) {
        return layout == store.getLayout() && layout == store.getSeal();
    }

    private static <R> CallResult<R> createUnavailableFailure() {
        return new CallResult.Failure<>(
                ErrorCode.UNAVAILABLE,
                "the gateway is copying payment IDs, is bound to another peer, changes its layout or has a full table");
    }

    /** One fsync, and one call to each peer. Both peers are asked at once, so that neither can delay the decision. */
    private final class Round {
        private final int layout;
        private final PaymentIdEntries assigned;
        private final Consumer<Round> callback;
        private final BitSet agreedIndexes = new BitSet();
        private Cancellable timer = Cancellable.NONE;
        private int awaitedPeerCount;
        private boolean hasAgreement;
        private boolean isDurable;
        private boolean isFinished;

        Round(int layout, PaymentIdEntries assigned, Consumer<Round> callback) {
            this.layout = layout;
            this.assigned = assigned;
            this.callback = callback;
        }

        void start() {
            store.flush(() -> {
                isDurable = true;
                finishIfDecided();
            });
            if (membership.members().size() == 1) {
                recordAgreement(assigned);
            }
            List<Integer> peers = membership.listPeerIndexes().stream()
                    .filter(replica::mayDecideWith)
                    .toList();
            awaitedPeerCount = peers.size();
            AgreementRequest request = new AgreementRequest(membership.ownIndex(), layout, assigned);
            peers.forEach(
                    peer -> transport.requestAgreement(membership.members().get(peer), request, this::handleAnswer));
        }

        CallResult<DecisionReply> createReply() {
            PaymentIdEntries decided = PaymentIdEntries.allocate(assigned.getCount());
            for (int index = 0; index < assigned.getCount(); index++) {
                decided.setEntry(
                        index, assigned.getKey(index), agreedIndexes.get(index) ? assigned.getValue(index) : CONTESTED);
            }
            return new CallResult.Success<>(new DecisionReply(store.getSeal(), decided));
        }

        private void handleAnswer(CallResult<PaymentIdEntries> result) {
            awaitedPeerCount--;
            if (result instanceof CallResult.Success<PaymentIdEntries>(PaymentIdEntries answer)
                    && answer.getCount() == assigned.getCount()
                    && !isFinished) {
                recordAgreement(answer);
                if (awaitedPeerCount > 0 && !isFullyAgreed()) {
                    timer = environment.schedule(SECOND_ANSWER_TIMEOUT, () -> {
                        awaitedPeerCount = 0;
                        finishIfDecided();
                    });
                }
            }
            finishIfDecided();
        }

        private void recordAgreement(PaymentIdEntries answer) {
            hasAgreement = true;
            for (int index = 0; index < assigned.getCount(); index++) {
                if (answer.getValue(index) == assigned.getValue(index)) {
                    agreedIndexes.set(index);
                }
            }
        }

        private boolean isFullyAgreed() {
            return hasAgreement && agreedIndexes.cardinality() == assigned.getCount();
        }

        private void finishIfDecided() {
            if (!isFinished && isDurable && (awaitedPeerCount <= 0 || isFullyAgreed())) {
                isFinished = true;
                timer.cancel();
                callback.accept(this);
            }
        }
    }
}
