package org.signonce.cli.common;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that selects a cluster directory. */
public final class ClusterOption {
    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "Cluster directory. Default: $SIGNONCE_CLUSTER, or .signonce/cluster.")
    private @Nullable Path directory;

    public Path getDirectory() {
        return OptionVariables.findPath(directory, "SIGNONCE_CLUSTER").orElse(Path.of(".signonce", "cluster"));
    }
}
