package org.signonce.gateway.webhook;

import java.net.InetAddress;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.signonce.gateway.config.AddressRange;
import org.signonce.protocol.Arguments;

/** Decides which addresses a webhook may reach. Merchants choose the URLs, and must not reach the acquirer's own network. */
public record DestinationPolicy(List<AddressRange> allowedRanges) {
    private static final int MAX_URL_LENGTH = 2048;
    private static final List<AddressRange> UNICAST_RANGES = parseRanges(List.of("0.0.0.0/0", "2000::/3"));
    /** The blocks within those that are not globally reachable, or that embed another address. */
    private static final List<AddressRange> SPECIAL_RANGES = parseRanges(List.of(
            "0.0.0.0/8",
            "10.0.0.0/8",
            "100.64.0.0/10",
            "127.0.0.0/8",
            "169.254.0.0/16",
            "172.16.0.0/12",
            "192.0.0.0/24",
            "192.0.2.0/24",
            "192.88.99.0/24",
            "192.168.0.0/16",
            "198.18.0.0/15",
            "198.51.100.0/24",
            "203.0.113.0/24",
            "224.0.0.0/3",
            "2001::/23",
            "2001:db8::/32",
            "2002::/16",
            "3fff::/20"));

    public static DestinationPolicy parse(List<String> allowedNetworks) {
        return new DestinationPolicy(parseRanges(allowedNetworks));
    }

    /** Without TLS, only the allowed ranges are permitted. */
    public boolean permitsAddress(InetAddress address, boolean usesTls) {
        return containsAddress(allowedRanges, address)
                || (usesTls && containsAddress(UNICAST_RANGES, address) && !containsAddress(SPECIAL_RANGES, address));
    }

    /** Rejects a URL that can never be delivered to. It resolves no name, because only the addresses of each connection count. */
    public URI parseUrl(String text) {
        Arguments.requireInRange("its length", text.length(), 1, MAX_URL_LENGTH);
        URI url = URI.create(text);
        boolean usesTls = "https".equals(url.getScheme());
        if (!(usesTls || ("http".equals(url.getScheme()) && !allowedRanges.isEmpty()))
                || url.getHost() == null
                || url.getPort() == 0
                || url.getPort() > 65_535
                || url.getRawUserInfo() != null
                || url.getRawFragment() != null
                || !text.equals(url.toASCIIString())) {
            throw new IllegalArgumentException("expected https://HOST[:PORT][/PATH][?QUERY], in ASCII");
        }
        if (findLiteral(url.getHost())
                .filter(address -> !permitsAddress(address, usesTls))
                .isPresent()) {
            throw new IllegalArgumentException(describeRefusal(url.getHost(), usesTls));
        }
        return url;
    }

    /** It names no resolved address, which could reveal the acquirer's network. */
    public static String describeRefusal(String host, boolean usesTls) {
        return "an address of %s is %s the gateway's webhook_allowed_networks"
                .formatted(
                        host, usesTls ? "neither public nor within" : "not one that http:// may reach, which are only");
    }

    private static Optional<InetAddress> findLiteral(String host) {
        try {
            return Optional.of(InetAddress.ofLiteral(host));
        } catch (IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    private static boolean containsAddress(List<AddressRange> ranges, InetAddress address) {
        return ranges.stream().anyMatch(range -> range.containsAddress(address));
    }

    private static List<AddressRange> parseRanges(List<String> texts) {
        return texts.stream().map(AddressRange::parse).toList();
    }
}
