package org.signonce.runtime.storage;

/** Data that was durable fails its checksum or is missing. The owner treats the disk as lost. */
public final class CorruptDataException extends StorageException {
    private static final long serialVersionUID = 1L;

    public CorruptDataException(String message) {
        super(message);
    }
}
