package org.signonce.runtime.rpc;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;

/**
 * A server address and the organization whose CA must have issued the server's certificate. The text and JSON form is
 * {@code organization@host:port}.
 */
public record Endpoint(String organization, String host, int port) implements Comparable<Endpoint> {
    private static final int MAX_TEXT_BYTES = 512;
    private static final Comparator<Endpoint> ORDER = Comparator.comparing(Endpoint::organization)
            .thenComparing(Endpoint::host)
            .thenComparingInt(Endpoint::port);

    public static final Codec<Endpoint> CODEC = new Codec<>(
            (writer, endpoint) -> writer.writeString(endpoint.toString()),
            reader -> decodeText(reader.readString("endpoint", MAX_TEXT_BYTES)));

    public Endpoint {
        if (organization.isEmpty() || organization.contains("@") || host.isEmpty() || port < 1 || port > 65_535) {
            throw new IllegalArgumentException(
                    "endpoint must be organization@host:port with port in [1, 65535], got %s@%s:%d"
                            .formatted(organization, host, port));
        }
    }

    /** Parses {@code organization@host:port}. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Endpoint parse(String text) {
        int separatorIndex = text.indexOf('@');
        if (separatorIndex < 0) {
            throw new IllegalArgumentException("endpoint must be organization@host:port, got " + text);
        }
        return of(text.substring(0, separatorIndex), text.substring(separatorIndex + 1));
    }

    /** Creates an endpoint from an {@code address} of the form {@code host:port}. */
    public static Endpoint of(String organization, String address) {
        int separatorIndex = address.lastIndexOf(':');
        String port = address.substring(separatorIndex + 1);
        if (separatorIndex < 0 || !port.matches("[1-9][0-9]{0,4}")) {
            throw new IllegalArgumentException("address must be host:port, got " + address);
        }
        return new Endpoint(organization, address.substring(0, separatorIndex), Integer.parseInt(port));
    }

    private static Endpoint decodeText(String text) {
        try {
            return parse(text);
        } catch (IllegalArgumentException exception) {
            throw new DecodeException(String.valueOf(exception.getMessage()));
        }
    }

    /** Returns {@code host:port}. */
    public String toAddress() {
        return host + ":" + port;
    }

    @Override
    public int compareTo(Endpoint other) {
        return ORDER.compare(this, other);
    }

    @JsonValue
    @Override
    public String toString() {
        return organization + "@" + toAddress();
    }
}
