package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeProbeTest {
    @Test
    void triesEveryAddressOfTheName() throws IOException {
        InetAddress serverAddress = InetAddress.ofLiteral("127.0.0.1");
        HttpServer server = HttpServer.create(new InetSocketAddress(serverAddress, 0), 0, "/readyz", exchange -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("ok".getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        try {
            URI uri = URI.create(
                    "http://node.test:%d/readyz".formatted(server.getAddress().getPort()));

            assertThat(NodeProbe.fetchPage(uri, List.of(InetAddress.ofLiteral("::1"), serverAddress)))
                    .isEqualTo("ok");
        } finally {
            server.stop(0);
        }
    }
}
