package org.signonce.testkit.workload;

import static org.signonce.testkit.workload.RangeChecks.requireRange;

import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * One entry of a workload's "operators" section: every node of this operator misbehaves.
 *
 * @param operator the operator's index
 * @param delayMillis how long a slow operator holds each answer
 * @param bond the amount that the run posts as the operator's bond
 */
public record OperatorSpec(int operator, Behavior behavior, long delayMillis, long bond) {
    public enum Behavior {
        SLOW,
        SILENT,
        SILENT_ON_RACES,
        INVALID_VOTES,
        FALSE_REFUSALS,
        EQUIVOCATING,
        DENYING_VOTES;

        public boolean isEquivocating() {
            return this == EQUIVOCATING || this == DENYING_VOTES;
        }
    }

    public OperatorSpec {
        requireRange("operator", operator, 0, Integer.MAX_VALUE);
        if (behavior == null) {
            throw new IllegalArgumentException("behavior is required");
        }
        requireRange("delay_millis", delayMillis, behavior == Behavior.SLOW ? 1 : 0, 60_000);
        requireRange("bond", bond, 0, 1L << 50);
    }

    public PublicKey getOperatorKey(NetworkDirectory directory) {
        return directory.operators().get(operator).key();
    }
}
