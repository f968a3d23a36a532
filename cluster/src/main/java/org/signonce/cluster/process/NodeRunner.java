package org.signonce.cluster.process;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.signonce.cluster.NodeConfig;
import org.signonce.cluster.Role;
import org.signonce.cluster.node.LogConfigurator;
import org.signonce.cluster.node.NodeContext;
import org.signonce.cluster.node.NodeInitializer;
import org.signonce.ledger.history.PointerIndex;
import org.signonce.runtime.Node;
import org.signonce.runtime.production.ProductionEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole of this process, until a signal or a fatal error ends it. */
public final class NodeRunner {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRunner.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

    private NodeRunner() {}

    /** Runs the node that {@code factory} creates on the event loop. Returns only while the JVM shuts down. */
    public static void run(Path configFile, BiFunction<NodeContext, ProductionEnvironment, Node> factory) {
        run(NodeContext.load(configFile), factory);
    }

    public static void run(NodeContext context, BiFunction<NodeContext, ProductionEnvironment, Node> factory) {
        NodeConfig config = context.config();
        NodeInitializer.requireInitialized(context);
        try (ProductionEnvironment environment = context.createEnvironmentBuilder(config.name())
                        .exitOnHalt()
                        .build();
                AdminServer adminServer = new AdminServer(context, environment)) {
            LogConfigurator.switchToJson(config.name());
            environment.setWarm(WarmUp.TIMEOUT.isZero());
            adminServer.setWarmingUp(!WarmUp.TIMEOUT.isZero());
            if (config.role() == Role.LEDGER) {
                // Otherwise a host that cannot run the library would halt a ready node at its first lookup.
                PointerIndex.loadLibrary(context.getDataDirectory().toString());
            }
            Node node = context.startNode(environment, factory);
            adminServer.setNode(node);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(environment, adminServer, node), "stop"));
            LOG.info("Started {} on {}", config.role(), context.getEndpoint());
            WarmUp.runWarmUp(context, environment);
            environment.setWarm(true);
            adminServer.setWarmingUp(false);
            environment.getTermination().join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void stopNode(ProductionEnvironment environment, AdminServer adminServer, Node node) {
        LOG.info("Stopping");
        adminServer.markStopping();
        try {
            environment
                    .<Boolean>submit(done -> node.stop(() -> done.accept(true)))
                    .get(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
            environment.close();
            LOG.info("Stopped");
        } catch (ExecutionException | TimeoutException e) {
            LOG.warn("Exiting without finishing the work in progress", e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
