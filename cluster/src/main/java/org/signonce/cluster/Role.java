package org.signonce.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The service that a node process runs. */
public enum Role {
    GUARANTOR,
    LEDGER,
    GATEWAY,
    WATCHTOWER;

    /** Returns this role's position in an upgrade. A role has an earlier step than those that call it. */
    public int getUpgradeStep() {
        return switch (this) {
            case LEDGER -> 1;
            case GUARANTOR, WATCHTOWER -> 2;
            case GATEWAY -> 3;
        };
    }

    /** Returns the lower-case name used in files, node names and output. */
    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
