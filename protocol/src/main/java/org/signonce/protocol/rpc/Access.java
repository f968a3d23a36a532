package org.signonce.protocol.rpc;

/** Who may call a {@link Method}. */
public enum Access {
    /** Callers outside the organization too, as far as the method's entry in {@code AccessTable} allows. */
    PUBLIC,
    /** Only callers with a certificate from the server's own organization. */
    SAME_ORGANIZATION
}
