package org.signonce.protocol.rpc;

/** Who may call a {@link Method}. */
public enum Access {
    /** Any caller, anonymous or not. */
    PUBLIC,
    /** Only callers with a certificate from the server's own organization. */
    SAME_ORGANIZATION
}
