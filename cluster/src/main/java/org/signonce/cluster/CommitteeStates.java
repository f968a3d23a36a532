package org.signonce.cluster;

import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeStatus;

/** The states of committees as the commands and the console show them. */
public final class CommitteeStates {
    private CommitteeStates() {}

    /** Returns the state of a committee. One that is newer than {@code policy} has just been admitted, so it is open. */
    public static CommitteeState getState(NetworkPolicy policy, int committeeId) {
        return policy.committees().stream()
                .filter(status -> status.committeeId() == committeeId)
                .map(CommitteeStatus::state)
                .findFirst()
                .orElse(CommitteeState.OPEN);
    }

    public static String getName(CommitteeState state) {
        return switch (state) {
            case OPEN -> "active";
            case RETIRED -> "retired";
            case BELOW_FLOOR -> "below_floor";
            case UNDERBONDED -> "underbonded";
        };
    }
}
