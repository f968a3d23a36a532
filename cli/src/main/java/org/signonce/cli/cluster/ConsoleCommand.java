package org.signonce.cli.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.console.ConsoleServer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code signonce console}. */
@Command(name = "console", description = "Serve the read-only web console of a cluster until Ctrl-C.")
public final class ConsoleCommand implements Callable<Integer> {
    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Mixin
    private final Output output = new Output();

    @Option(names = "--host", paramLabel = "HOST", description = "Address to listen on. Default: ${DEFAULT-VALUE}.")
    String host = NodeLayout.LOOPBACK_HOST;

    @Option(names = "--port", paramLabel = "PORT", description = "Port to listen on. Default: a free one.")
    int port;

    @Override
    public Integer call() throws IOException, InterruptedException, GeneralSecurityException {
        var address = new InetSocketAddress(resolveHost(), port);
        try (var server = new ConsoleServer(Deployment.load(cluster.getDirectory()), address)) {
            Optional<X509Certificate> certificate = server.findCertificate();
            if (certificate.isPresent()) {
                byte[] digest = MessageDigest.getInstance("SHA-256")
                        .digest(certificate.get().getEncoded());
                output.printProgress("Accept the console's certificate only if its SHA-256 fingerprint is "
                        + HexFormat.of().formatHex(digest));
            }
            output.printResult(Map.of("console_url", server.getUrl()), "Console: " + server.getUrl());
            new CountDownLatch(1).await();
        }
        return ExitCode.OK;
    }

    private InetAddress resolveHost() {
        try {
            return InetAddress.getAllByName(host)[0];
        } catch (UnknownHostException exception) {
            throw new IllegalArgumentException("--host '%s' does not resolve".formatted(host), exception);
        }
    }
}
