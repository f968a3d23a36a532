package org.signonce.testkit.workload;

import static org.signonce.testkit.workload.RangeChecks.requireRange;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Role;

/** The faults of a workload. docs/workloads.md describes every key. */
public record FaultSpec(
        List<Timed> timed, List<Sequence> random, @Nullable Long recoveryMillis) {
    private static final long DEFAULT_RECOVERY_MILLIS = 60_000;
    private static final long MAX_MILLIS = 7 * 86_400_000L;

    /**
     * One fault.
     *
     * @param role the role from which a node is drawn; null means the guarantors, the ledger for a stall, or
     *     every role for a rolling restart
     * @param node the name of the node, instead of a drawn one
     * @param site the index of a site; the fault then hits all its nodes, or all that have {@code role}
     * @param wholeGroup whether the fault hits every node of the operator, ledger partition or gateway group
     * @param amountMillis the size of a clock step, or the delay of each sync of a slow disk
     */
    public record Action(
            FaultType type,
            @Nullable Role role,
            @Nullable String node,
            @Nullable Integer site,
            boolean wholeGroup,
            long durationMillis,
            long amountMillis) {
        public Action {
            if (type == null) {
                throw new IllegalArgumentException("type is required");
            }
            if (role != null && node != null) {
                throw new IllegalArgumentException(
                        "role and node are mutually exclusive, got " + role + " and " + node);
            }
            if ((type == FaultType.ROLLING_RESTART || type == FaultType.RETIRE_COMMITTEE)
                    && (node != null || wholeGroup)) {
                throw new IllegalArgumentException("node and whole_group are not supported for type " + type);
            }
            if (site != null) {
                requireRange("site", site, 0, 63);
                if (node != null || wholeGroup) {
                    throw new IllegalArgumentException("site excludes node and whole_group");
                }
                if (!type.hitsNodes()
                        || type.isDataLoss()
                        || type == FaultType.ROLLING_RESTART
                        || type == FaultType.LEDGER_STALL) {
                    throw new IllegalArgumentException("site is not supported for type " + type);
                }
            }
            requireRange("duration_millis", durationMillis, 0, MAX_MILLIS);
            requireRange("amount_millis", amountMillis, type == FaultType.CLOCK_STEP ? -MAX_MILLIS : 0, MAX_MILLIS);
            if (amountMillis == 0 && (type == FaultType.CLOCK_STEP || type == FaultType.SLOW_DISK)) {
                throw new IllegalArgumentException("amount_millis is required for type " + type);
            }
            if (wholeGroup && (type.isDataLoss() || type.isReconfiguration())) {
                throw new IllegalArgumentException("whole_group is not supported for type " + type);
            }
        }

        public Role resolveRole() {
            if (role != null) {
                return role;
            }
            return type == FaultType.LEDGER_STALL ? Role.LEDGER : Role.GUARANTOR;
        }
    }

    /** A fault at a fixed offset in the measured interval. */
    public record Timed(double atSeconds, Action fault) {
        public Timed {
            requireRange("at_seconds", atSeconds, 0, MAX_MILLIS / 1_000.0);
            if (fault == null) {
                throw new IllegalArgumentException("fault is required");
            }
        }
    }

    /** Faults that are drawn from {@code choices} without replacement, starting over when all have been used. */
    public record Sequence(long meanIntervalMillis, List<Action> choices) {
        public Sequence {
            requireRange("mean_interval_millis", meanIntervalMillis, 10, MAX_MILLIS);
            if (choices == null || choices.isEmpty()) {
                throw new IllegalArgumentException("choices must not be empty");
            }
            choices = List.copyOf(choices);
        }
    }

    public FaultSpec {
        timed = timed == null ? List.of() : List.copyOf(timed);
        random = random == null ? List.of() : List.copyOf(random);
        if (recoveryMillis != null) {
            requireRange("recovery_millis", recoveryMillis, 0, MAX_MILLIS);
        }
    }

    /** Returns how long a node still counts as faulty after its fault, where the faults are drawn before the run. */
    public long getRecoveryMillis() {
        return recoveryMillis == null ? DEFAULT_RECOVERY_MILLIS : recoveryMillis;
    }

    public boolean hasNodeFaults() {
        return listActions().stream().anyMatch(action -> action.type().hitsNodes());
    }

    public boolean needsWrappedNodes() {
        return listActions().stream().anyMatch(action -> action.type().needsWrappedNode());
    }

    public List<Action> listActions() {
        return Stream.concat(
                        timed.stream().map(Timed::fault),
                        random.stream().flatMap(sequence -> sequence.choices().stream()))
                .toList();
    }
}
