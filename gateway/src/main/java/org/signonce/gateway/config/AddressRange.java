package org.signonce.gateway.config;

import java.math.BigInteger;
import java.net.InetAddress;
import org.signonce.protocol.Arguments;

/** A block of IP addresses in CIDR notation. */
public record AddressRange(InetAddress address, int prefixLength) {
    /** Parses a text such as {@code 10.1.0.0/16}. It resolves no name. */
    public static AddressRange parse(String text) {
        String[] parts = text.split("/", -1);
        try {
            if (parts.length == 2) {
                var range = new AddressRange(InetAddress.ofLiteral(parts[0]), Integer.parseInt(parts[1]));
                Arguments.requireInRange(
                        "prefix length", range.prefixLength, 0, (long) Byte.SIZE * range.address.getAddress().length);
                return range;
            }
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(describeFormat(text), exception);
        }
        throw new IllegalArgumentException(describeFormat(text));
    }

    public boolean containsAddress(InetAddress other) {
        byte[] own = address.getAddress();
        byte[] bytes = other.getAddress();
        return own.length == bytes.length
                && new BigInteger(1, own).xor(new BigInteger(1, bytes)).bitLength()
                        <= Byte.SIZE * own.length - prefixLength;
    }

    private static String describeFormat(String text) {
        return "each of webhook_allowed_networks must be an address range such as 10.1.0.0/16, got '%s'"
                .formatted(text);
    }
}
