package org.signonce.simulator.network;

/** The faults that a run may inject. */
public enum FaultKind {
    KILL,
    POWER_LOSS,
    POWER_LOSS_DURING_IO,
    GROUP_POWER_LOSS,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    UNRELIABLE_NETWORK,
    SLOW_DISK,
    SLOW_WORKERS,
    /** A burst of taps. Runs with this fault have small queue limits, so that the burst exceeds them. */
    OVERLOAD,
    FULL_DISK,
    FAILED_FSYNC,
    EMPTY_DISK,
    OLD_DISK,
    /** Flips a bit in each file of one ledger node. */
    LEDGER_DAMAGE,
    FULL_ARCHIVE,
    CLOCK_STEP,
    LEDGER_STALL,
    RECONFIGURATION,
    /** Cuts off a third of the operators or one more, with a gateway of each group and some of the clients. */
    SITE_LOSS,
    /** Replaces every disk of a gateway group, each once the previous gateway is ready again. */
    GATEWAY_DISK_ROTATION
}
