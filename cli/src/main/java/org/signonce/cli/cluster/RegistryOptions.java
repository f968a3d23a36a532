package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of commands that read or change the ledger's operators, committees, bonds and policy. */
final class RegistryOptions {
    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Mixin
    final Output output = new Output();

    @Option(names = "--network", paramLabel = "FILE", description = "A network.json. Default: the cluster's.")
    private @Nullable Path networkFile;

    @Option(names = "--issuer-key", paramLabel = "FILE", description = "The issuer's key. Default: the cluster's.")
    private @Nullable Path issuerKeyFile;

    RegistryClient connect() throws IOException {
        return new RegistryClient(readNetwork(), output::printProgress);
    }

    NetworkDirectory readNetwork() throws IOException {
        return networkFile != null
                ? NetworkDirectory.read(networkFile)
                : loadDeployment().readNetworkDirectory();
    }

    SigningKey readIssuerKey() throws IOException {
        if (issuerKeyFile != null) {
            return KeyFiles.readSigningKey(issuerKeyFile);
        }
        if (!hasOrganization(Deployment.LEDGER_ORGANIZATION)) {
            throw new IllegalArgumentException(
                    "only the issuer can run this command; pass its key as --issuer-key, or its directory as --cluster");
        }
        return loadDeployment().readIssuerKey();
    }

    /** Returns the voting key in the operator's own cluster directory, and the issuer's key elsewhere. */
    SigningKey readIssuerOrOperatorKey(String operatorName) throws IOException {
        return issuerKeyFile == null
                        && !hasOrganization(Deployment.LEDGER_ORGANIZATION)
                        && hasOrganization(operatorName)
                ? loadDeployment().getOrganization(operatorName).readSigningKey()
                : readIssuerKey();
    }

    /** Returns the key directory of {@code operatorName}, or null if the cluster directory has none. */
    @Nullable
    OrganizationDirectory findOperatorDirectory(String operatorName) throws IOException {
        return Deployment.exists(cluster.getDirectory())
                        && loadDeployment().listOperatorNames().contains(operatorName)
                ? loadDeployment().getOrganization(operatorName)
                : null;
    }

    private boolean hasOrganization(String name) throws IOException {
        return Deployment.exists(cluster.getDirectory())
                && loadDeployment().listOrganizationNames().contains(name);
    }

    private Deployment loadDeployment() throws IOException {
        return Deployment.load(cluster.getDirectory());
    }

    /** Runs {@code action} with a record beside the signer's key file, which by default is the issuer's. */
    void runOnce(@Nullable Path signerKeyFile, List<?> arguments, RetryRecord.Action<RuntimeException> action)
            throws IOException {
        Path keyFile = signerKeyFile != null ? signerKeyFile : issuerKeyFile;
        Path directory = keyFile != null ? keyFile.toAbsolutePath().resolveSibling(".") : cluster.getDirectory();
        // A key may be on a read-only volume.
        RetryRecord.runOnce(Files.isWritable(directory) ? directory : Path.of(".signonce"), arguments, output, action);
    }
}
