package org.signonce.runtime.storage;

/** A log or data directory that initialization creates does not exist. */
public final class MissingDataException extends StorageException {
    private static final long serialVersionUID = 1L;

    public MissingDataException(String message) {
        super(message);
    }
}
