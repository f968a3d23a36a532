package org.signonce.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The service that a node process runs. */
public enum Role {
    GUARANTOR,
    LEDGER,
    GATEWAY,
    WATCHTOWER;

    /** Returns the lower-case name used in files, node names and output. */
    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
