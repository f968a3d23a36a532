package org.signonce.runtime.storage;

/** Another process has the data directory open. It may be about to exit. */
public final class DirectoryLockedException extends StorageException {
    private static final long serialVersionUID = 1L;

    public DirectoryLockedException(String message) {
        super(message);
    }
}
