package org.signonce.gateway.webhook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.config.GatewayConfig;

/** It only classifies literals, and opens no connection. */
class DestinationPolicyTest {
    private static final DestinationPolicy DEFAULT =
            DestinationPolicy.parse(GatewayConfig.DEFAULTS.webhookAllowedNetworks());

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.0.0.0", "10.255.255.255", "100.64.0.1", "127.0.0.1", "127.1", "2130706433", "169.254.1.1",
                        "172.31.255.255",
                "192.168.0.1", "198.19.0.1", "224.0.0.1", "255.255.255.255", "[::]", "[::1]", "[::ffff:10.0.0.1]",
                        "[::10.0.0.1]",
                "[64:ff9b::a00:1]", "[2002:a00:1::]", "[2001::1]", "[fc00::1]", "[fe80::1]", "[ff02::1]"
            })
    void refusesAnAddressThatIsNotPublic(String host) {
        assertThat(DEFAULT.permitsAddress(InetAddress.ofLiteral(host), true)).isFalse();
        assertThatThrownBy(() -> DEFAULT.parseUrl("https://" + host + "/"))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "9.255.255.255",
                "11.0.0.0",
                "172.15.255.255",
                "172.32.0.0",
                "223.255.255.255",
                "2001:200::",
                "2a00::"
            })
    void permitsAPublicAddressOnlyWithTls(String literal) {
        assertThat(DEFAULT.permitsAddress(InetAddress.ofLiteral(literal), true)).isTrue();
        assertThat(DEFAULT.permitsAddress(InetAddress.ofLiteral(literal), false))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "http://receiver.invalid/",
                "file:///a",
                "https://a:b@receiver.invalid/",
                "https://receiver.invalid/#a",
                "https://receiver.invalid:70000/",
                "https://receiver.invalid/é",
                "https://receiver.invalid/\r\nA: b",
                "receiver.invalid",
                ""
            })
    void refusesAMalformedUrl(String url) {
        assertThatThrownBy(() -> DEFAULT.parseUrl(url)).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void allowedRangeAdmitsExactlyItsAddresses() {
        DestinationPolicy policy = DestinationPolicy.parse(List.of("10.1.0.0/16"));
        assertThat(policy.parseUrl("http://10.1.255.255:8080/a?b")).hasPort(8080);
        assertThatThrownBy(() -> policy.parseUrl("https://10.2.0.0/")).hasMessageContaining("webhook_allowed_networks");
        assertThatThrownBy(() -> DestinationPolicy.parse(List.of("10.1.0.0/33")))
                .hasMessageContaining("webhook_allowed_networks");
    }
}
