package org.signonce.runtime.config;

import org.jspecify.annotations.Nullable;

/** A configuration or key file is unreadable or invalid. The message is meant for the operator. */
public sealed class ConfigException extends RuntimeException permits PassphraseException {
    private static final long serialVersionUID = 1L;

    public ConfigException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
