package org.signonce.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.signonce.cli.merchant.MerchantRegistration;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;

/** Builds a copy of the TypeScript SDK with npm, and runs its server of the wallet and till pages for a local cluster. */
public record DemoPages(Process server, String walletUrl, String tillUrl) implements AutoCloseable {
    private static final List<String> SDK_FILE_NAMES =
            List.of("src", "pages", "package.json", "package-lock.json", "tsconfig.json");
    private static final Duration BUILD_TIMEOUT = Duration.ofMinutes(5);

    /** Builds in {@code directory}. The server ends when its standard input closes, so it never outlives this process. */
    public static DemoPages start(Deployment deployment, Path sdkDirectory, Path directory)
            throws IOException, InterruptedException {
        for (String name : SDK_FILE_NAMES) {
            copyTree(
                    sdkDirectory.resolve(name),
                    Files.createDirectories(directory).resolve(name));
        }
        Path logFile = directory.resolve("pages.log");
        var builder = new ProcessBuilder().directory(directory.toFile()).redirectError(logFile.toFile());
        Process build = builder.command("npm", "ci", "--prefer-offline", "--include=dev", "--no-audit")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            if (!build.waitFor(BUILD_TIMEOUT) || build.exitValue() != 0) {
                throw new IOException("'npm ci' failed: " + Files.readString(logFile));
            }
        } finally {
            build.destroy();
        }
        writeApiKey(deployment, directory);
        Process server = builder.command(createServerCommand(deployment))
                .redirectOutput(ProcessBuilder.Redirect.PIPE)
                .start();
        List<String> urls = server.inputReader(UTF_8).lines().limit(2).toList();
        if (urls.size() < 2) {
            throw new IOException("the server of the pages failed: " + Files.readString(logFile));
        }
        return new DemoPages(server, urls.getFirst(), urls.getLast());
    }

    @Override
    public void close() {
        server.destroyForcibly().onExit().join();
    }

    private static void writeApiKey(Deployment deployment, Path directory) {
        PublicKey merchant = MerchantRegistration.register(
                deployment.readNetworkDirectory(),
                directory.resolve("merchant.key"),
                deployment.readReversalKey().getPublicKey());
        AtomicFiles.writePrivate(
                directory.resolve("api.key"),
                TokenFiles.ofAcquirer(deployment)
                        .readAuthority()
                        .issueMerchantCredential(merchant)
                        .toApiKey());
    }

    private static List<String> createServerCommand(Deployment deployment) {
        String clusterDirectory = deployment.directory().toAbsolutePath().toString();
        List<String> command =
                new ArrayList<>(List.of("node", "target/pages/demo-server.js", clusterDirectory, "api.key"));
        for (NodeSpec gateway : deployment.listNodes(Role.GATEWAY)) {
            command.add("https://%s:%d".formatted(gateway.toEndpoint().host(), gateway.servicePort()));
        }
        return command;
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
