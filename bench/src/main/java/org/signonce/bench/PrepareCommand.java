package org.signonce.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.SiteTolerance;
import org.signonce.testkit.bench.MultiHostDeployment;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "prepare", description = "Generate a workload's network for a host list; see docs/multi-host.md.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class PrepareCommand implements Callable<Integer> {
    @Mixin
    private final Output output = new Output();

    @Option(names = "--workload", required = true, paramLabel = "FILE", description = "The workload file.")
    private Path workloadFile;

    @Option(names = "--hosts", required = true, paramLabel = "FILE", description = "HOST or HOST SITE on each line.")
    private Path hostsFile;

    @Option(names = "--worker-count", paramLabel = "N", description = "The last N hosts generate load. Default: 1.")
    private int workerCount = 1;

    @Option(names = "--first-port", paramLabel = "PORT", description = "On each host. Default: ${DEFAULT-VALUE}.")
    private int firstPort = NodeLayout.DEFAULT_FIRST_PORT;

    @Option(names = "--cluster", required = true, paramLabel = "DIR", description = "The directory to create.")
    private Path directory;

    @Override
    public Integer call() throws IOException {
        Deployment deployment =
                MultiHostDeployment.generate(directory, workloadFile, HostList.read(hostsFile), workerCount, firstPort);
        output.printResult(
                Map.of(
                        "directory",
                        deployment.directory(),
                        "nodes",
                        deployment.nodes().size()),
                "Generated %d nodes in %s".formatted(deployment.nodes().size(), deployment.directory()));
        SiteTolerance.describeLosses(deployment).forEach(output::printProgress);
        return ExitCode.OK;
    }
}
