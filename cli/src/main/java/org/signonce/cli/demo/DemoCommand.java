package org.signonce.cli.demo;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.Topology;
import org.signonce.cluster.console.ConsoleServer;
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

    @Option(
            names = "--keep-running",
            description =
                    "Keep the cluster, its console and a wallet and a till page up, with light traffic, until Ctrl-C.")
    private boolean keepsRunning;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (clusterDirectory != null && keepsRunning) {
            throw new IllegalArgumentException(
                    "--keep-running applies to the demo's own cluster; omit it or --cluster");
        }
        try (var directory = new DemoDirectory(output::printProgress)) {
            if (clusterDirectory != null) {
                runScript(Deployment.load(clusterDirectory), directory.getPath());
            } else {
                runOnNewCluster(directory);
            }
            Directories.deleteRecursively(directory.getPath());
        }
        return ExitCode.OK;
    }

    private void runOnNewCluster(DemoDirectory directory) throws IOException, InterruptedException {
        Topology topology =
                Topology.builder().batchIntervalMillis(BATCH_INTERVAL_MILLIS).build();
        try (LocalCluster cluster = directory.createCluster(topology)) {
            Deployment deployment = cluster.getDeployment();
            output.printProgress("Starting %d processes in %s, with a ledger batch every %d s"
                    .formatted(deployment.nodes().size(), deployment.directory(), BATCH_INTERVAL_MILLIS / 1000));
            cluster.startAll(output::printProgress);
            try (var console = new ConsoleServer(deployment)) {
                output.printProgress("Console: " + console.getUrl());
                runScript(deployment, directory.getPath());
                if (keepsRunning) {
                    keepRunning(deployment, directory.getPath(), console.getUrl());
                }
                output.printProgress("To keep the cluster and its console up, run 'signonce demo --keep-running'.");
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

    private static String describeNextSteps(Deployment deployment, String consoleUrl) {
        return """

                Console: %2$s

                The cluster keeps running, with about 20 payments a second, until Ctrl-C.
                Open the console, and try these in another shell:
                  export SIGNONCE_CLUSTER=%1$s
                  ./signonce cluster kill operator-2-1            # kill a node; its shards fail over
                  ./signonce cluster restart operator-2-1         # start it again
                  ./signonce shard split 0 --operator operator-3  # split a shard while it signs
                  ./signonce demo --cluster "$SIGNONCE_CLUSTER"   # try a double spend""".formatted(deployment.directory(), consoleUrl);
    }

    /** Ends only when a signal interrupts this thread. */
    private void keepRunning(Deployment deployment, Path workDirectory, String consoleUrl) throws InterruptedException {
        try (var _ = new BackgroundTraffic(deployment, workDirectory, output::printProgress)) {
            output.printProgress(describeNextSteps(deployment, consoleUrl));
            output.printProgress("Building the wallet and till pages");
            Path sdkDirectory = Path.of(System.getProperty("signonce.home", "."), "sdk", "typescript");
            try (var pages = DemoPages.start(deployment, sdkDirectory, workDirectory.resolve("pages"))) {
                output.printProgress("Wallet: %s%nTill:   %s".formatted(pages.walletUrl(), pages.tillUrl()));
                new CountDownLatch(1).await();
            } catch (IOException exception) {
                output.printProgress("The pages need Node.js 20.19 or later and npm: " + exception.getMessage());
                new CountDownLatch(1).await();
            }
        }
    }
}
