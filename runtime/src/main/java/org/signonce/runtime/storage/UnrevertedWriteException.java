package org.signonce.runtime.storage;

import java.io.IOException;

/** A commit has failed, and so has its removal from the log. The next opening may find its records. */
public final class UnrevertedWriteException extends IOException {
    private static final long serialVersionUID = 1L;

    public UnrevertedWriteException(IOException writeFailure, IOException truncationFailure) {
        super(writeFailure.getMessage() + "; the failed commit may remain in the log", writeFailure);
        addSuppressed(truncationFailure);
    }
}
