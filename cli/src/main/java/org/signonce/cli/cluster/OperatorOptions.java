package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ClusterOption;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.admin.AdminSession;
import org.signonce.cluster.admin.OperatorAdmin;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of commands that administer one operator. */
final class OperatorOptions {
    @Mixin
    private final ClusterOption cluster = new ClusterOption();

    @Mixin
    final Output output = new Output();

    @Option(
            names = "--operator",
            paramLabel = "NAME",
            description = "Operator to administer. Default: the first one in the cluster directory.")
    private @Nullable String operator;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait; the operation itself continues. Default: ${DEFAULT-VALUE}.")
    int timeoutSeconds = 300;

    Path getDirectory() {
        return cluster.getDirectory();
    }

    String getOperatorName(Deployment deployment) {
        List<String> names = deployment.listOperatorNames();
        if (operator != null && !names.contains(operator)) {
            throw new IllegalArgumentException("--operator must be one of %s, got '%s'".formatted(names, operator));
        }
        return operator == null ? names.getFirst() : operator;
    }

    Deployment loadDeployment() throws IOException {
        return Deployment.load(getDirectory());
    }

    Deployment lockDeployment() throws IOException {
        return cluster.lockDeployment();
    }

    AdminSession openSession() throws IOException {
        return openSession(getOperatorName(loadDeployment()));
    }

    AdminSession openSession(String organization) throws IOException {
        return new AdminSession(
                loadDeployment(), organization, Duration.ofSeconds(timeoutSeconds), output::printProgress);
    }

    OperatorAdmin connect() throws IOException {
        Deployment deployment = loadDeployment();
        return new OperatorAdmin(
                        deployment,
                        getOperatorName(deployment),
                        Duration.ofSeconds(timeoutSeconds),
                        output::printProgress)
                .awaitRevocations();
    }
}
