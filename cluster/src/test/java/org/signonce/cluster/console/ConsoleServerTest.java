package org.signonce.cluster.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.LocalCluster;

class ConsoleServerTest {
    @TempDir
    Path directory;

    @Test
    void servesTlsWithItsOwnCertificateBeyondLoopback() throws Exception {
        Topology topology = Topology.builder()
                .operators(1)
                .committeeSize(1)
                .threshold(1)
                .nodesPerOperator(1)
                .build();
        try (LocalCluster cluster = LocalCluster.create(directory, topology);
                var local = new ConsoleServer(cluster.getDeployment());
                var exposed = new ConsoleServer(cluster.getDeployment(), new InetSocketAddress(0))) {
            URI url = URI.create(exposed.getUrl());
            assertThat(url.getScheme()).isEqualTo("https");
            assertThat(local.getUrl()).startsWith("http://127.0.0.1:");

            SSLContext context = createContext(exposed.findCertificate().orElseThrow());
            try (var socket = context.getSocketFactory().createSocket(url.getHost(), url.getPort())) {
                socket.getOutputStream().write("GET / HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
                assertThat(socket.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
            }
        }
    }

    private static SSLContext createContext(X509Certificate trusted) throws Exception {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        store.setCertificateEntry("console", trusted);
        var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, factory.getTrustManagers(), null);
        return context;
    }
}
