package org.signonce.cluster.process;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.SoftwareVersion;
import org.signonce.cluster.node.CertificateService;
import org.signonce.cluster.node.NodeContext;
import org.signonce.runtime.Node;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.production.ListenException;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves {@code /livez}, {@code /readyz}, {@code /status} and {@code /metrics} over plain HTTP. */
final class AdminServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
    private static final Duration READINESS_LOG_INTERVAL = Duration.ofSeconds(10);
    private static final Duration EVENT_LOOP_TIMEOUT = Duration.ofSeconds(5);
    private static final String TEXT = "text/plain; charset=utf-8";

    private record Page(int statusCode, String contentType, String body) {
        static final Page OK = new Page(200, TEXT, "ok\n");

        static Page createUnavailable(String reason) {
            return new Page(503, TEXT, reason + "\n");
        }
    }

    private final ProductionEnvironment environment;
    private final HttpServer server;

    /** The JDK's server reads a request on this executor without a timeout, so stalled clients could occupy a fixed pool. */
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private volatile @Nullable Node node;
    private volatile boolean stopping;
    private volatile boolean isWarmingUp;

    AdminServer(NodeContext context, ProductionEnvironment environment) throws IOException {
        this.environment = environment;
        Endpoint address = Endpoint.of(
                context.identity().getOrganization(), context.config().adminAddress());
        server = HttpServer.create();
        var socketAddress = new InetSocketAddress(address.host(), address.port());
        try {
            server.bind(socketAddress, 0);
        } catch (IOException e) {
            throw new ListenException(socketAddress, e);
        }
        server.setExecutor(threads);
        server.createContext("/", this::handleRequest);
        server.start();
        environment.runOnLoop(
                () -> registerProcessMetrics(context.getDataDirectory().toFile()));
    }

    /** Ends the recovery phase, during which the node is alive but its event loop may be blocked. */
    void setNode(Node started) {
        node = started;
        environment.execute(() -> scheduleReadinessLog(null));
    }

    /** The warm-up can outlast {@link ProductionEnvironment#isWarm}, and no peer should be restarted before it ends. */
    void setWarmingUp(boolean isWarmingUp) {
        this.isWarmingUp = isWarmingUp;
    }

    void markStopping() {
        stopping = true;
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            Page page = exchange.getRequestMethod().equals("GET")
                    ? createPage(exchange.getRequestURI().getPath())
                    : new Page(405, TEXT, "only GET is supported\n");
            byte[] body = page.body().getBytes(StandardCharsets.UTF_8);
            exchange.getResponseHeaders().set("Content-Type", page.contentType());
            exchange.sendResponseHeaders(page.statusCode(), body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private Page createPage(String path) {
        return switch (path) {
            case "/livez" -> node == null ? Page.OK : createPageOnLoop(_ -> Page.OK);
            case "/readyz" ->
                createPageOnLoop(_ -> Optional.ofNullable(findUnreadyReason())
                        .map(Page::createUnavailable)
                        .orElse(Page.OK));
            case "/status" -> createPageOnLoop(this::createStatusPage);
            case "/metrics" ->
                createPageOnLoop(_ -> new Page(
                        200, TEXT + "; version=0.0.4", environment.getMetrics().formatPrometheusText()));
            default -> new Page(404, TEXT, "the paths are /livez, /readyz, /status and /metrics\n");
        };
    }

    private Page createStatusPage(Node started) {
        Map<String, Object> status = new LinkedHashMap<>(started.getStatus());
        status.put("version", SoftwareVersion.CURRENT);
        status.compute("not_ready_reason", (_, _) -> findUnreadyReason());
        AccessGuard guard = environment.findGuard();
        if (guard != null) {
            status.put("access", guard.getPolicy().getMode());
        }
        return new Page(200, "application/json", Json.format(status) + "\n");
    }

    private Page createPageOnLoop(Function<Node, Page> function) {
        Node started = node;
        if (started == null) {
            return Page.createUnavailable("recovering");
        }
        try {
            return environment
                    .<Page>submit(callback -> callback.accept(function.apply(started)))
                    .get(EVENT_LOOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            return Page.createUnavailable("the event loop did not answer: " + e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return Page.createUnavailable("stopping");
        }
    }

    private @Nullable String findUnreadyReason() {
        Node started = node;
        if (stopping || started == null) {
            return stopping ? "stopping" : "recovering";
        }
        String certificateDefect = CertificateService.describeDefect(environment);
        if (certificateDefect != null) {
            return certificateDefect;
        }
        String reason = isWarmingUp ? "warming up" : started.findUnreadyReason();
        AccessGuard guard = environment.findGuard();
        return reason == null && guard != null ? guard.findUnreadyReason() : reason;
    }

    /** Logs each change of the reason, so that the log of a node that cannot become ready says why. */
    private void scheduleReadinessLog(@Nullable String loggedReason) {
        environment.schedule(READINESS_LOG_INTERVAL, () -> {
            String reason = findUnreadyReason();
            if (reason != null && !reason.equals(loggedReason)) {
                LOG.warn("Not ready: {}", reason);
            } else if (reason == null && loggedReason != null) {
                LOG.info("Ready");
            }
            scheduleReadinessLog(reason);
        });
    }

    private void registerProcessMetrics(File dataDirectory) {
        Metrics metrics = environment.getMetrics();
        Runtime runtime = Runtime.getRuntime();
        metrics.registerGauge("signonce_ready", "1 while /readyz succeeds.", () -> findUnreadyReason() == null ? 1 : 0);
        metrics.registerGauge("signonce_disk_free_bytes", "Usable space of the data volume.", () ->
                (double) dataDirectory.getUsableSpace());
        metrics.registerGauge("signonce_heap_used_bytes", "Heap in use.", () ->
                (double) (runtime.totalMemory() - runtime.freeMemory()));
        metrics.registerGauge("signonce_heap_limit_bytes", "Heap limit.", () -> (double) runtime.maxMemory());
        metrics.registerGauge(
                "signonce_cpu_seconds",
                "CPU time of the process since it started.",
                () -> ProcessHandle.current()
                                .info()
                                .totalCpuDuration()
                                .orElse(Duration.ZERO)
                                .toMillis()
                        / 1e3);
        metrics.registerGauge(
                "signonce_gc_seconds",
                "Garbage collection time since the process started.",
                () -> ManagementFactory.getGarbageCollectorMXBeans().stream()
                                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                                .sum()
                        / 1e3);
    }
}
