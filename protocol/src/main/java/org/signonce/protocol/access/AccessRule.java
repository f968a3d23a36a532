package org.signonce.protocol.access;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.Method;

/**
 * One entry of {@link AccessTable}.
 *
 * @param audiences a request is admitted if one of them includes its sender
 * @param responseFilter returns what the sender may see of a response, or null for {@code NOT_FOUND}
 */
public record AccessRule<Q, R>(
        Method<Q, R> method,
        Kind kind,
        List<Audience<? super Q>> audiences,
        @Nullable BiFunction<Principal, R, @Nullable R> responseFilter) {
    /** When the audiences are checked. */
    public enum Kind {
        /** Never. */
        OPEN,
        /** Never, and the caller is not limited by address, since many terminals share one. */
        TERMINAL,
        /** While the network is private. */
        PRIVATE,
        /** On a public network too. */
        PRIVILEGED
    }

    /** Senders that may make a request. {@code name} is their name in SECURITY.md. */
    public record Audience<Q>(String name, BiPredicate<Principal, Q> predicate) {}

    public boolean acceptsKeyProof() {
        return kind == Kind.PRIVATE || kind == Kind.PRIVILEGED;
    }

    public boolean admitsRequest(Principal principal, Q request) {
        return audiences.stream().anyMatch(audience -> audience.predicate().test(principal, request));
    }

    public String describeAudiences() {
        return audiences.stream().map(Audience::name).collect(Collectors.joining(", "));
    }
}
