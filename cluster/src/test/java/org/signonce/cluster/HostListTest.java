package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostListTest {
    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "10.0.0.255", "host0", "g0.acme.example", "7seas.example."})
    void acceptsAddressesAndNames(String host, @TempDir Path directory) throws IOException {
        assertThat(HostList.read(Files.writeString(directory.resolve("hosts.txt"), host)))
                .containsExactly(new HostList.Host(host, null));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "127.0.0.256",
                "10.0.0",
                "1.2.3.4.5",
                "010.0.0.1",
                "a..b",
                "node-",
                "host0:7100",
                "host0 7100",
                "a b c"
            })
    void rejectsMalformedHosts(String host, @TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("hosts.txt"), host);
        assertThatThrownBy(() -> HostList.read(file)).hasMessageContaining("is not a host name or IPv4 address");
    }

    @Test
    void readsSitesOnlyIfEveryHostHasExactlyOne(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("hosts.txt");

        assertThat(HostList.read(Files.writeString(file, "a east\nb\twest-1 # comment")))
                .containsExactly(new HostList.Host("a", "east"), new HostList.Host("b", "west-1"));
        assertThatThrownBy(() -> HostList.read(Files.writeString(file, "a east\nb")))
                .hasMessageContaining("to every host or to none");
        assertThatThrownBy(() -> HostList.read(Files.writeString(file, "a east\na west")))
                .hasMessageContaining("'a' is in two sites");
        assertThatThrownBy(() -> HostList.read(Files.writeString(file, "a paris\nb Paris")))
                .hasMessageContaining("differ only in case");
        assertThatThrownBy(() -> HostList.read(Files.writeString(file, "HOST SITE\na east")))
                .hasMessageContaining("is a header");
    }
}
