package org.signonce.cli.common;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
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

    /** Excludes the other commands that change nodes or certificates until this one ends, and then reads the directory. */
    public Deployment lockDeployment() throws IOException {
        CommandExecution.acquireLock(
                Deployment.load(getDirectory()).directory(),
                "cluster directory",
                "another command that changes nodes or certificates");
        return Deployment.load(getDirectory());
    }
}
