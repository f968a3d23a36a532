package org.signonce.gateway.reversal;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.payment.PaymentService;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;

/**
 * The reversal of one spend at this gateway. All requests for the spend share it, so a repeated request causes no ledger operation. It is
 * only in memory: the ledger lists a voided spend until its coins are back, and a caller repeats its request until it has an answer.
 *
 * <pre>
 * QUEUED, the first state, to
 *     SUBMITTING the {@link ReversalSubmitter} starts its batch
 * SUBMITTING to
 *     DECIDED    the ledger has answered, or the call has failed
 * DECIDED to
 *     COMPLETING the {@link SpendCompleter} queues a round of votes for which a caller waits
 * COMPLETING to
 *     DECIDED    the round has ended, or no caller waits for it any more
 * </pre>
 *
 * A request that awaits finality is answered once k guarantors have marked the spend and the votes from before their marks are too old
 * for any gateway to give them to a new submission.
 */
final class Reversal {
    static final SettlementOutcome NOT_FINAL = SettlementOutcome.ofRefusal(RefusalCode.REVERSAL_NOT_FINAL);

    /** The addition allows for monotonic clocks that differ in rate. */
    private static final long FINALITY_DELAY_MILLIS = PaymentService.MAX_VOTE_AGE.toMillis() + 10;

    private static final long UNMARKED = Long.MAX_VALUE;

    enum State {
        QUEUED,
        SUBMITTING,
        DECIDED,
        COMPLETING;

        boolean canTransitionTo(State next) {
            return switch (this) {
                case QUEUED -> next == SUBMITTING;
                case SUBMITTING, COMPLETING -> next == DECIDED;
                case DECIDED -> next == COMPLETING;
            };
        }
    }

    /** What a request asks for. */
    enum Goal {
        /** Anyone may ask for the completion of a spend that the ledger has voided. It submits no operation. */
        COMPLETION,
        REVERSAL,
        FINALITY
    }

    /** Includes the signature, so that an invalid copy cannot displace a valid one. */
    record Key(Hash spendId, Signature signature, boolean isCompletion) {
        Key(SignedSpend spend, Goal goal) {
            this(spend.id(), spend.signature(), goal == Goal.COMPLETION);
        }
    }

    final Key key;

    /** False if the ledger cannot list the spend, so that only its caller's repetitions bring the coins back. */
    final boolean isListed;

    private final List<Runnable> listeners = new ArrayList<>(0);
    private State state = State.QUEUED;
    private @Nullable SettlementOutcome outcome;
    private boolean isCompleted;
    private long finalMillis = UNMARKED;
    private long marksDeadlineMillis = Long.MIN_VALUE;

    Reversal(Key key, boolean isListed) {
        this.isListed = isListed;
        this.key = key;
    }

    State getState() {
        return state;
    }

    /** Returns the ledger's decision or a refusal, or null before DECIDED. */
    @Nullable
    SettlementOutcome getOutcome() {
        return outcome;
    }

    /** Returns whether the coins are known to be consumed, or held by another spend. */
    boolean isCompleted() {
        return isCompleted;
    }

    /** Returns whether the answer has to wait until the coins are back. */
    boolean awaitsReturn() {
        return !isListed && !isCompleted && isVoided();
    }

    boolean isVoided() {
        return outcome != null && outcome.state() == SettlementOutcome.State.VOIDED;
    }

    boolean isMarked() {
        return finalMillis != UNMARKED;
    }

    /** Returns the monotonic time at which a marked reversal is final. */
    long getFinalMillis() {
        return finalMillis;
    }

    /** Returns whether a caller waits for the marks, or is about to repeat its request. */
    boolean needsMarks(long nowMillis) {
        return !isMarked() && nowMillis < marksDeadlineMillis;
    }

    /** Runs {@code listener} after the ledger's answer, the marks and each round. */
    void addRequest(Goal goal, Runnable listener, long nowMillis) {
        if (goal == Goal.FINALITY) {
            marksDeadlineMillis = nowMillis + ReversalLimits.MARKING_TIMEOUT.toMillis();
        }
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

    void recordCompletion() {
        isCompleted = true;
    }

    void recordOutcome(SettlementOutcome ledgerOutcome) {
        outcome = ledgerOutcome;
        transitionTo(State.DECIDED);
    }

    void transitionTo(State next) {
        if (!state.canTransitionTo(next)) {
            throw new IllegalStateException(
                    "the reversal of spend %s cannot go from %s to %s".formatted(key.spendId, state, next));
        }
        state = next;
    }

    void notifyListeners() {
        List.copyOf(listeners).forEach(Runnable::run);
    }
}
