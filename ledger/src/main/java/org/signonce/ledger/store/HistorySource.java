package org.signonce.ledger.store;

import org.signonce.ledger.history.PointerQuery;

/** What a lookup can read. No answer ever changes. */
public interface HistorySource {
    byte[] readBlob(long pointer);

    long findPointer(PointerQuery query);

    /** Returns the encoded command at a log position. */
    byte[] readCommand(long position);
}
