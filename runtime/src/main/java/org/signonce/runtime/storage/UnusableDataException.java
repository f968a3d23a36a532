package org.signonce.runtime.storage;

/** As the cause of a halt, says that the node cannot start on its data directory again, so that no supervisor retries. */
public final class UnusableDataException extends StorageException {
    private static final long serialVersionUID = 1L;

    public UnusableDataException(String message, Throwable cause) {
        super(message, cause);
    }
}
