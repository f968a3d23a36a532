package org.signonce.gateway.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.gateway.outbox.OutboxEntry;
import org.signonce.gateway.payment.PaymentService;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;

/**
 * The reversal of one spend at this gateway, from its first request until its money is on the way back and it is final.
 * All requests for the spend share it, so a repeated request causes no work. These are the legal transitions:
 *
 * <pre>
 * QUEUED, the first state, to
 *     SUBMITTING the {@link ReversalSubmitter} starts its batch
 *     FINISHED   all of its requests have timed out
 *
 * SUBMITTING to
 *     STORING    the ledger holds the reversal
 *     WAITING    the same, but it is a finality check: the ledger holds the certificate too, and the caller repeats its
 *                request until the marks exist, so nothing is stored
 *     QUEUED     only a wallet's query was sent, and a merchant has ordered the reversal meanwhile
 *     FINISHED   the signature is invalid, the ledger refuses or does not answer, or a wallet's spend needs no completion
 *
 * STORING to
 *     WAITING    its completion is durable on two gateways
 *     FINISHED   the write has failed; the outcome is UNAVAILABLE
 *
 * WAITING, the first state of one that is inherited from the outbox of another process, to
 *     VOTING     the {@link SpendCompleter} starts its round
 *     FINISHED   it is contested, and deferred or abandoned, or a finality check whose requests have timed out
 *
 * VOTING to
 *     WAITING    it is stored, and the round has met an {@link Obstacle}
 *     FINISHED   its certificate is durable or on the ledger, its coins are consumed, its lock has expired, its entry is
 *                damaged or abandoned, or it is a finality check
 * </pre>
 *
 * A request is answered from WAITING on. One that awaits finality is answered once k guarantors have marked the spend and
 * the votes from before their marks are too old for any gateway to give them to a new submission.
 */
final class Reversal {
    static final SettlementOutcome NOT_FINAL = SettlementOutcome.ofRefusal(RefusalCode.REVERSAL_NOT_FINAL);

    /** The addition allows for monotonic clocks that differ in rate. */
    private static final long FINALITY_DELAY_MILLIS = PaymentService.MAX_VOTE_AGE.toMillis() + 10;

    private static final long UNMARKED = Long.MAX_VALUE;

    enum State {
        QUEUED,
        SUBMITTING,
        STORING,
        WAITING,
        VOTING,
        FINISHED;

        boolean canTransitionTo(State next) {
            return switch (this) {
                case QUEUED -> next == SUBMITTING || next == FINISHED;
                case SUBMITTING -> next == STORING || next == WAITING || next == QUEUED || next == FINISHED;
                case STORING, VOTING -> next == WAITING || next == FINISHED;
                case WAITING -> next == VOTING || next == FINISHED;
                case FINISHED -> false;
            };
        }
    }

    /** What a request asks for. Each constant includes the earlier ones. */
    enum Goal {
        /** Anyone may ask for the completion of a spend that the ledger has voided. */
        COMPLETION,
        REVERSAL,
        FINALITY
    }

    /** Includes the signature, so that an invalid copy cannot displace a valid one. */
    record Key(Hash spendId, Signature signature) {
        Key(SignedSpend spend) {
            this(spend.id(), spend.signature());
        }
    }

    /** An outbox entry, which is released with the last of its reversals. */
    static final class StoredBatch {
        final OutboxEntry entry;
        int unfinishedCount;

        /** The reversals that have left memory unfinished, so that the entry must be loaded again. */
        int deferredCount;

        /** The unfinished reversals whose last round was contested. */
        int contestedCount;

        /** Whether the entry is released although reversals are unfinished. */
        boolean isAbandoned;

        StoredBatch(OutboxEntry entry) {
            this.entry = entry;
        }
    }

    final Key key;
    final int committeeId;
    final long partitionKey;
    final int ledgerPartition;

    /** The result of the last round, or null before the first. Owned by the {@link CompletionQueue}. */
    @Nullable
    Obstacle obstacle;

    /** Whether a {@link CompletionForwarder} has taken it. */
    boolean isForwarded;

    private final List<Runnable> listeners = new ArrayList<>(0);
    private State state = State.QUEUED;
    private Goal goal = Goal.COMPLETION;
    private @Nullable ReversedSpend spend;
    private @Nullable StoredBatch storedBatch;
    private @Nullable SettlementOutcome outcome;
    private long finalMillis = UNMARKED;
    private long finishMillis;

    Reversal(ReversedSpend spend, LedgerRouting routing) {
        this.spend = spend;
        this.key = new Key(spend.signedSpend());
        this.committeeId = spend.signedSpend().spend().committeeId();
        this.partitionKey = spend.signedSpend().spend().partitionKey();
        this.ledgerPartition = routing.getSpendPartition(spend.signedSpend().spend());
    }

    static Reversal createInherited(ReversedSpend spend, LedgerRouting routing, StoredBatch batch) {
        Reversal reversal = new Reversal(spend, routing);
        reversal.moveSpendTo(batch);
        reversal.state = State.WAITING;
        return reversal;
    }

    State getState() {
        return state;
    }

    Goal getGoal() {
        return goal;
    }

    /** Requires that the spend is not stored. */
    ReversedSpend getSpend() {
        return Objects.requireNonNull(spend, "the spend is not in memory");
    }

    @Nullable
    StoredBatch getStoredBatch() {
        return storedBatch;
    }

    /** Returns whether no request to this process has created it. Valid from WAITING on. */
    boolean isInherited() {
        return outcome == null;
    }

    boolean isContested() {
        return obstacle != null && obstacle.kind() == Obstacle.Kind.CONTESTED;
    }

    boolean isAbandoned() {
        return storedBatch != null && storedBatch.isAbandoned;
    }

    boolean isMarked() {
        return finalMillis != UNMARKED;
    }

    /** Returns the monotonic time at which a marked reversal is final. */
    long getFinalMillis() {
        return finalMillis;
    }

    long getFinishMillis() {
        return finishMillis;
    }

    /** Returns the ledger's decision or a refusal, or null before WAITING. */
    @Nullable
    SettlementOutcome getOutcome() {
        return state == State.STORING ? null : outcome;
    }

    /** Runs {@code listener} after each transition and when the spend is marked. */
    void addRequest(Goal requestGoal, Runnable listener) {
        goal = requestGoal.compareTo(goal) > 0 ? requestGoal : goal;
        listeners.add(listener);
    }

    void removeRequest(Runnable listener) {
        listeners.remove(listener);
    }

    boolean hasRequests() {
        return !listeners.isEmpty();
    }

    /** Notes that k guarantors have marked the spend. */
    void recordMarks(long nowMillis) {
        finalMillis = Math.min(finalMillis, nowMillis + FINALITY_DELAY_MILLIS);
        notifyListeners();
    }

    void transitionToQueued() {
        transitionTo(State.QUEUED);
    }

    void transitionToSubmitting() {
        transitionTo(State.SUBMITTING);
    }

    /** Notes the ledger's answer, which requests get only after the next transitions. */
    void recordOutcome(SettlementOutcome ledgerOutcome) {
        outcome = ledgerOutcome;
    }

    void transitionToStoring(StoredBatch batch) {
        moveSpendTo(batch);
        transitionTo(State.STORING);
    }

    void transitionToWaiting() {
        transitionTo(State.WAITING);
    }

    void transitionToVoting() {
        transitionTo(State.VOTING);
    }

    void transitionToFinished(long nowMillis) {
        spend = null;
        storedBatch = null;
        finishMillis = nowMillis;
        transitionTo(State.FINISHED);
    }

    private void moveSpendTo(StoredBatch batch) {
        spend = null;
        storedBatch = batch;
        batch.unfinishedCount++;
    }

    private void transitionTo(State next) {
        if (!state.canTransitionTo(next)) {
            throw new IllegalStateException(
                    "the reversal of spend %s cannot go from %s to %s".formatted(key.spendId, state, next));
        }
        state = next;
        notifyListeners();
    }

    private void notifyListeners() {
        List.copyOf(listeners).forEach(Runnable::run);
    }
}
