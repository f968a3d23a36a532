package org.signonce.cli.common;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that name a network: its public directory file, or a local cluster. */
public final class NetworkOptions {
    @Option(names = "--network", paramLabel = "FILE", description = "A network.json; replaces --cluster.")
    private @Nullable Path networkFile;

    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    public NetworkDirectory readNetwork() throws IOException {
        return NetworkDirectory.read(
                networkFile != null
                        ? networkFile
                        : Deployment.load(cluster.getDirectory()).getNetworkFile());
    }

    /** Returns the local cluster, from which the value of the omitted option {@code optionName} is taken. */
    public Deployment loadLocalCluster(String optionName) throws IOException {
        if (networkFile != null) {
            throw new IllegalArgumentException("--network needs " + optionName);
        }
        return Deployment.load(cluster.getDirectory());
    }

    /** Returns the local cluster, or null if the options name a network file. */
    public @Nullable Path getClusterDirectory() {
        return networkFile == null ? cluster.getDirectory().toAbsolutePath().normalize() : null;
    }
}
