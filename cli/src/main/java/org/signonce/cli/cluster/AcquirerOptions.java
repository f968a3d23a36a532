package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.Role;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of commands that use an acquirer's private keys. */
final class AcquirerOptions {
    @Mixin
    final NetworkOptions network = new NetworkOptions();

    @Mixin
    final Output output = new Output();

    @Option(
            names = "--identity-key",
            paramLabel = "FILE",
            description = "The private identity key. Default: the local cluster's.")
    private @Nullable Path identityKeyFile;

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The private reversal key. Default: the local cluster's.")
    private @Nullable Path reversalKeyFile;

    Path getIdentityKeyFile() throws IOException {
        return identityKeyFile != null ? identityKeyFile : getLocalFile("--identity-key", KeyFiles.IDENTITY_KEY);
    }

    Path getReversalKeyFile() throws IOException {
        return reversalKeyFile != null ? reversalKeyFile : getLocalFile("--key-file", KeyFiles.SIGNING_KEY);
    }

    /** Returns the gateways' copies of the reversal key in the cluster directory, or none if {@code --key-file} is given. */
    List<Path> listGatewayKeyFiles() throws IOException {
        if (reversalKeyFile != null) {
            return List.of();
        }
        Deployment deployment = network.loadLocalCluster("--key-file");
        return deployment.listNodes(Role.GATEWAY).stream()
                .map(node -> deployment.getNodeDirectory(node).resolve(KeyFiles.SIGNING_KEY))
                .toList();
    }

    private Path getLocalFile(String optionName, String fileName) throws IOException {
        return network.loadLocalCluster(optionName)
                .getOrganization(Deployment.ACQUIRER_ORGANIZATION)
                .path()
                .resolve(fileName);
    }
}
