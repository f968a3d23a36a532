package org.signonce.cli.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.ExitCode;
import org.signonce.cli.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.Directories;
import org.signonce.cluster.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code demo} command. */
@Command(
        name = "demo",
        description =
                "Start a local cluster, fund wallets, pay at a gate, try a double spend and see the merchant paid.")
public final class DemoCommand implements Callable<Integer> {
    private static final long BATCH_INTERVAL_MILLIS = 3_000;

    @Mixin
    private final Output output = new Output();

    @Option(names = "--cluster", paramLabel = "DIRECTORY", description = "Use this running local cluster instead.")
    private @Nullable Path clusterDirectory;

    @Option(names = "--keep-running", description = "Keep the cluster up for other commands until Ctrl-C.")
    private boolean keepsRunning;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Path workDirectory = Files.createTempDirectory("signonce-demo-");
        if (clusterDirectory != null) {
            runScript(Deployment.load(clusterDirectory), workDirectory);
        } else {
            runOnNewCluster(workDirectory);
        }
        // After a failure the directory stays, with the nodes' logs.
        Directories.deleteRecursively(workDirectory);
        return ExitCode.OK;
    }

    private void runOnNewCluster(Path workDirectory) throws IOException, InterruptedException {
        Topology topology =
                Topology.builder().batchIntervalMillis(BATCH_INTERVAL_MILLIS).build();
        try (LocalCluster cluster = LocalCluster.create(workDirectory.resolve("cluster"), topology)) {
            Deployment deployment = cluster.getDeployment();
            output.printProgress("Starting %d processes in %s, with a ledger batch every %d s"
                    .formatted(deployment.nodes().size(), deployment.directory(), BATCH_INTERVAL_MILLIS / 1000));
            cluster.startAll(output::printProgress);
            runScript(deployment, workDirectory);
            if (keepsRunning) {
                output.printProgress(describeNextSteps(deployment.directory()));
                awaitShutdown(cluster, workDirectory);
            }
        }
    }

    private void runScript(Deployment deployment, Path workDirectory) {
        DemoScript.Result result = new DemoScript(deployment, workDirectory, this::narrate).run();
        output.printResult(
                result,
                "%nDone: %d payments accepted and confirmed, 1 double spend refused."
                        .formatted(result.acceptedPayments()));
    }

    private void narrate(String line) {
        if (output.isJson()) {
            output.printProgress(line);
        } else {
            output.printResult(line, line);
        }
    }

    private static String describeNextSteps(Path clusterDirectory) {
        return """

                The cluster keeps running until Ctrl-C. In another shell:
                  ./signonce cluster status --cluster %1$s
                  ./signonce demo --cluster %1$s      # pay, and try a double spend, again
                  ./signonce wallet create --cluster %1$s --wallet %1$s/wallet""".formatted(clusterDirectory);
    }

    /** Never returns: the shutdown hook stops the cluster and deletes its files. */
    private void awaitShutdown(LocalCluster cluster, Path workDirectory) throws InterruptedException {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                cluster.close();
                Directories.deleteRecursively(workDirectory);
            } catch (IOException exception) {
                output.printProgress("cannot delete %s: %s".formatted(workDirectory, exception));
            }
        }));
        new CountDownLatch(1).await();
    }
}
