package org.signonce.guarantor.store;

/** What a table has no room for, even after coalescing. The order of the constants is the wire format. */
public enum TableLevel {
    HAS_ROOM,
    REFUSES_NEW_LOCKS,
    REFUSES_NEW_RECORDS
}
