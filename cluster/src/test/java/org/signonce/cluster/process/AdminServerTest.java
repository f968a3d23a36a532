package org.signonce.cluster.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.signonce.cluster.NodeConfig;
import org.signonce.cluster.local.PortReservation;
import org.signonce.cluster.node.NodeContext;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.tls.CertificateAuthority;

class AdminServerTest {
    private static final int INCOMPLETE_REQUEST_COUNT = 16;

    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void closeSockets() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    @Test
    void answersAProbeWhileOtherRequestsAreIncomplete() throws IOException {
        try (PortReservation ports = PortReservation.reserve(1, 1);
                var environment = ProductionEnvironment.builder("node", new NetworkId(Hash.ZERO))
                        .build();
                var _ = new AdminServer(createContext(ports.getFirstPort(0, 1)), environment)) {
            for (int index = 0; index < INCOMPLETE_REQUEST_COUNT; index++) {
                sendRequest(ports.getFirstPort(0, 1), "GET /livez HTTP/1.1\r\n");
            }

            Socket probe = sendRequest(ports.getFirstPort(0, 1), "GET /livez HTTP/1.0\r\n\r\n");

            assertThat(new String(probe.getInputStream().readAllBytes(), US_ASCII))
                    .endsWith("ok\n");
        }
    }

    private Socket sendRequest(int port, String text) throws IOException {
        var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port);
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(text.getBytes(US_ASCII));
        return socket;
    }

    private static NodeContext createContext(int adminPort) {
        NodeConfig config = Json.parse("node.json", """
                {"name": "node", "role": "watchtower", "address": "127.0.0.1:1", "admin_address": "127.0.0.1:%d",
                 "data_directory": "data", "network_file": "network.json", "tls_file": "tls.pem"}
                """.formatted(adminPort), NodeConfig.class);
        return new NodeContext(
                Path.of("/node.json"),
                config,
                null,
                CertificateAuthority.generate("alpha").issue("node"));
    }
}
