package org.signonce.gateway.replication;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The states of a gateway from its start to its readiness. The work of all states runs at once from the start. The gateway is in the first state
 * whose work is unfinished, and never returns to an earlier one.
 */
public final class GatewayRecovery {
    /** In the order of the transitions. */
    public enum State {
        /** Ends when the payment IDs of both peers, or of the holder, are merged and fsynced. */
        COPYING_PAYMENT_IDS("copying the payment IDs: start both other gateways of the group"),
        /** Ends when a peer's convictions, committees and merchants are merged. */
        COPYING_GROUP_STATE(
                "waiting for the convictions that the group has stored: start the other gateways, or the ledger and the watchtowers"),
        /** Ends when the disk, a peer or the ledger has supplied the reversals that guarantors have not marked. */
        READING_EARLY_REVERSALS("waiting for the reversals that guarantors have not marked: start the ledger"),
        /** Ends when the homes of the payment IDs are known. That takes time only in a new network. */
        AWAITING_LAYOUT("waiting for the homes of the payment IDs: start all gateways of the acquirer"),
        /** The gateway accepts payments. Ends when it could take the place of either peer. */
        JOINING_GROUP(
                "waiting until both other gateways decide payment IDs with this one, or one has made a hand-over"),
        RECOVERED("");

        private final String description;

        State(String description) {
            this.description = description;
        }
    }

    private final Predicate<State> isWorkFinished;
    private State state = State.COPYING_PAYMENT_IDS;

    public GatewayRecovery(Predicate<State> isWorkFinished) {
        this.isWorkFinished = isWorkFinished;
    }

    /** Makes the transitions that are due, and returns the state. */
    @SuppressWarnings("EnumOrdinal")
    public State updateState() {
        while (state != State.RECOVERED && isWorkFinished.test(state)) {
            state = State.values()[state.ordinal() + 1];
        }
        return state;
    }

    public boolean mayAcceptPayments() {
        return updateState().compareTo(State.JOINING_GROUP) >= 0;
    }

    /** Returns null once the gateway has recovered. */
    public @Nullable String findUnreadyReason() {
        return updateState() == State.RECOVERED ? null : state.description;
    }
}
