package org.signonce.protocol.api.gateway;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.crypto.Hash;

/**
 * Authenticates one of the acquirer's own programs to its gateways.
 *
 * @param name identifies the key in a revocation
 * @param token the secret that {@link TokenAuthority} derives from the other two fields
 */
public record AcquirerKey(String name, Set<Scope> scopes, Hash token) {
    public static final String TEXT_PREFIX = "soa1_";
    private static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9-]{0,63}");

    /** A group of requests. The order is that of the key's text. */
    public enum Scope {
        /** Lists merchants and terminals. */
        READ,
        /** Creates, changes and revokes merchants and terminals, and obtains their API keys. */
        WRITE,
        /** Reads the events of all merchants. */
        EVENTS,
        /** Manages the webhooks that receive those events. */
        WEBHOOKS,
        /** Revokes the acquirer's own keys. */
        ADMIN;

        public static Scope parse(String text) {
            return Stream.of(values())
                    .filter(scope -> scope.toString().equals(text))
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException(
                            "scope must be one of %s, got '%s'".formatted(List.of(values()), text)));
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public AcquirerKey {
        requireValidName(name);
        Arguments.requirePositive("scope count", scopes.size());
        scopes = Collections.unmodifiableSet(EnumSet.copyOf(scopes));
    }

    public static String requireValidName(String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(
                    "name must have 1 to 64 lowercase letters, digits and hyphens, and not start with a hyphen");
        }
        return name;
    }

    /** Parses the result of {@link #toApiKey}. */
    public static AcquirerKey parseApiKey(String apiKey) {
        String[] fields = apiKey.split("_", -1);
        if (fields.length != 4 || !apiKey.startsWith(TEXT_PREFIX)) {
            throw new IllegalArgumentException("an acquirer's API key must have the form soa1_NAME_SCOPES_TOKEN");
        }
        return new AcquirerKey(
                fields[1],
                Stream.of(fields[2].split("\\.", -1)).map(Scope::parse).collect(Collectors.toSet()),
                Hash.fromHex(fields[3]));
    }

    /** Returns the text form, which contains the secret token. */
    public String toApiKey() {
        return formatNameAndScopes() + "_" + token;
    }

    /** Returns the part of the text form that the token authenticates. */
    String formatNameAndScopes() {
        return TEXT_PREFIX + name + "_" + scopes.stream().map(Scope::toString).collect(Collectors.joining("."));
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "AcquirerKey[name=%s, scopes=%s]".formatted(name, scopes);
    }
}
