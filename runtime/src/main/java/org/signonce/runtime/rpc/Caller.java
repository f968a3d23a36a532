package org.signonce.runtime.rpc;

import org.jspecify.annotations.Nullable;

/**
 * The sender of a request.
 *
 * @param organization the organization whose CA issued the caller's certificate, or null for an anonymous caller
 * @param name the common name in that certificate, or null for an anonymous caller
 * @param connectionId identifies the connection within this process, for per-client limits
 * @param addressPrefix the caller's IPv4 address, or the first 64 bits of its IPv6 address
 */
public record Caller(
        @Nullable String organization, @Nullable String name, long connectionId, long addressPrefix) {
    /** Creates a caller without a network address. */
    public Caller(@Nullable String organization, @Nullable String name, long connectionId) {
        this(organization, name, connectionId, connectionId);
    }

    /** Returns a key that is equal for the connections of one organization, or of one address without a certificate. */
    public Object getPartyKey() {
        return organization == null ? Long.valueOf(addressPrefix) : organization;
    }

    public boolean isAnonymous() {
        return organization == null;
    }
}
