package org.signonce.testkit.workload;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The faults that a workload can schedule. docs/workloads.md describes each. */
public enum FaultType {
    KILL,
    RESTART,
    ROLLING_RESTART,
    PAUSE,
    SLOW_CPU,
    POWER_LOSS,
    PARTITION,
    FULL_DISK,
    SLOW_DISK,
    EMPTY_DISK,
    OLD_DISK,
    DUPLICATE_PROCESS,
    CLOCK_STEP,
    SHARD_SPLIT,
    SHARD_MERGE,
    SHARD_MOVE,
    LEDGER_STALL,
    RETIRE_COMMITTEE;

    /** Returns whether this is an administrative change of a shard map, during which every node stays healthy. */
    public boolean isReconfiguration() {
        return this == SHARD_SPLIT || this == SHARD_MERGE || this == SHARD_MOVE;
    }

    /** Returns whether it hits the processes of nodes, and is no administrator's or issuer's request. */
    public boolean hitsNodes() {
        return !isReconfiguration() && this != RETIRE_COMMITTEE;
    }

    /** Returns whether the node loses data that it had made durable. */
    public boolean isDataLoss() {
        return this == EMPTY_DISK || this == OLD_DISK;
    }

    /** Returns whether the fault is applied inside the node's process, which a production node does not allow. */
    public boolean needsWrappedNode() {
        return this == POWER_LOSS || this == PARTITION || this == FULL_DISK || this == SLOW_DISK || this == CLOCK_STEP;
    }

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
