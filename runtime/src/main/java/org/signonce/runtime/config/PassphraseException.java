package org.signonce.runtime.config;

import java.nio.file.Path;

/** An encrypted key file cannot be read, because its passphrase is missing or wrong. */
public final class PassphraseException extends ConfigException {
    private static final long serialVersionUID = 1L;

    private final boolean isMissing;

    PassphraseException(Path keyFile, boolean isMissing) {
        super(
                (isMissing
                                ? "%s is encrypted, and no passphrase was given; use a terminal, --passphrase-file or SIGNONCE_PASSPHRASE_FILE"
                                : "the passphrase for %s is wrong, or the file is damaged")
                        .formatted(keyFile),
                null);
        this.isMissing = isMissing;
    }

    public boolean isMissing() {
        return isMissing;
    }
}
