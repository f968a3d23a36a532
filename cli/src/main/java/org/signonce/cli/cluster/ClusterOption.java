package org.signonce.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The mixin that selects a cluster directory. */
@SuppressWarnings("NullAway.Init") // picocli injects the field.
public final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            defaultValue = "${env:SIGNONCE_CLUSTER:-.signonce/cluster}",
            description = "Cluster directory. Default: $SIGNONCE_CLUSTER, or .signonce/cluster.")
    private Path directory;

    public Path getDirectory() {
        return directory;
    }
}
