package org.signonce.guarantor.control.admin;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** Why a shard is reconfigured. */
public enum OperationKind {
    FAILOVER,
    /** Takes a shard off a draining node, or corrects its member count. */
    REPAIR,
    REBALANCE,
    SPLIT,
    MERGE,
    MOVE,
    REOPEN;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
