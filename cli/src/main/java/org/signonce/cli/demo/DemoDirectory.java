package org.signonce.cli.demo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.cluster.local.LaunchOptions;
import org.signonce.cluster.local.LocalCluster;

/**
 * The demo's temporary directory. Until it is closed, a signal interrupts the thread that created it, waits for that
 * thread to release its resources, and deletes the directory. Closing it deletes nothing, so a failure leaves the logs.
 */
final class DemoDirectory implements AutoCloseable {
    private static final long CLOSE_TIMEOUT_SECONDS = 60;

    private final Path path = Files.createTempDirectory("signonce-demo-");
    private final Path clusterDirectory = path.resolve("cluster");
    private final Thread ownerThread = Thread.currentThread();
    private final Thread shutdownHook = new Thread(this::handleSignal, "demo-cleanup");
    private final CompletableFuture<Void> closed = new CompletableFuture<>();
    private final Consumer<String> progress;

    DemoDirectory(Consumer<String> progress) throws IOException {
        this.progress = progress;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    Path getPath() {
        return path;
    }

    /** A signal waits for this method, because its parallel writers would outlive an interruption. */
    synchronized LocalCluster createCluster(Topology topology) throws IOException {
        LocalCluster cluster = LocalCluster.create(clusterDirectory, topology);
        var options = new LaunchOptions(LaunchOptions.DEFAULT.mainClass(), List.of(JvmOptions.NO_WARM_UP), List.of());
        cluster.getDeployment().nodes().forEach(node -> cluster.setLaunchOptions(node, options));
        return cluster;
    }

    /** After a signal this never returns, so the interruption is not reported as an error. */
    @Override
    public void close() {
        closed.complete(null);
        try {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        } catch (IllegalStateException shutdownInProgress) {
            new CompletableFuture<Void>().join();
        }
    }

    private void handleSignal() {
        synchronized (this) {
            ownerThread.interrupt();
        }
        closed.completeOnTimeout(null, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        try {
            if (Deployment.exists(clusterDirectory)) {
                // An interrupted thread does not wait for the nodes to exit.
                LocalCluster.attach(clusterDirectory).delete();
            }
            Directories.deleteRecursively(path);
        } catch (IOException | InterruptedException exception) {
            progress.accept("cannot delete %s: %s".formatted(path, exception));
        }
    }
}
