package org.signonce.ledger.store;

import org.signonce.ledger.history.PointerQuery;

/** What a lookup can read. No answer ever changes. */
public interface HistorySource {
    byte[] readBlob(long pointer);

    /** Returns {@code length} bytes from {@code offset} of a blob. Only the checksums of the stream's blocks cover them. */
    byte[] readBlobPart(long pointer, int offset, int length);

    long findPointer(PointerQuery query);

    /** Returns the encoded command at a log position. */
    byte[] readCommand(long position);
}
