package org.signonce.cluster.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import org.signonce.cluster.NodeConfig;
import org.signonce.runtime.Node;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as the whole of this process, until a signal or a fatal error ends it. */
public final class NodeRunner {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRunner.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

    /** Terminals' connections take about half of a gateway's CPU time. More than eight threads outrun the event loop. */
    private static final int GATEWAY_IO_THREADS = Integer.getInteger("io", Math.clamp(Runtime.getRuntime().availableProcessors() - 1, 1, 8));

    private NodeRunner() {}

    /** Runs the node that {@code factory} creates on the event loop. Returns only while the JVM shuts down. */
    public static void run(Path configFile, BiFunction<NodeContext, ProductionEnvironment, Node> factory) {
        run(NodeContext.load(configFile), factory);
    }

    public static void run(NodeContext context, BiFunction<NodeContext, ProductionEnvironment, Node> factory) {
        NodeConfig config = context.config();
        NodeInitializer.requireInitialized(context);
        try (ProductionEnvironment environment = ProductionEnvironment.builder(config.name(), context.directory())
                        .setIdentity(context.identity())
                        .openDataDirectory(context.getDataDirectory())
                        .setIoThreadCount(config.role() == Role.GATEWAY ? GATEWAY_IO_THREADS : 0).exitOnHalt()
                        .build();
                AdminServer adminServer = new AdminServer(context, environment)) {
            LogConfigurator.switchToJson(config.name());
            Node node = environment.callOnLoop(() -> factory.apply(context, environment));
            environment.runOnLoop(node::start);
            Endpoint endpoint = context.getEndpoint();
            environment.listen(Objects.requireNonNullElse(config.listenHost(), endpoint.host()), endpoint.port());
            adminServer.setNode(node);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(environment, adminServer, node), "stop"));
            LOG.info("Started {} on {}", config.role(), endpoint);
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
