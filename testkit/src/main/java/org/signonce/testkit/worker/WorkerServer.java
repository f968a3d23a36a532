package org.signonce.testkit.worker;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.signonce.testkit.run.WorkerList;

/**
 * Lets the other machines of a run read what this worker has published. It is read-only: {@code /values/NAME} answers
 * with JSON, or with status 204 if that is not published within a second; {@code /buckets/INDEX} with the checker's
 * events; and {@code /time} with the Unix time in milliseconds.
 */
final class WorkerServer implements AutoCloseable {
    static final String VALUES_PATH = "/values/";
    static final String BUCKETS_PATH = "/buckets/";
    static final String TIME_PATH = "/time";

    private static final Duration POLL_DURATION = Duration.ofSeconds(1);
    /** Every server of a large network polls the first worker. */
    private static final int ACCEPT_BACKLOG = 1_024;

    static {
        // Otherwise the end of a response waits for the delayed acknowledgment of its start.
        System.setProperty("sun.net.httpserver.nodelay", "true");
    }

    private final PublishedValues values;
    private final HttpServer server = HttpServer.create();
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("worker-server-", 0).daemon().factory());
    private volatile WorkerGroup.@Nullable BucketReader buckets;

    WorkerServer(WorkerList.Worker worker, PublishedValues values) throws IOException {
        this.values = values;
        InetAddress address =
                worker.host().matches("127\\.[0-9.]+|localhost") ? InetAddress.getByName(worker.host()) : null;
        try {
            server.bind(new InetSocketAddress(address, worker.port()), ACCEPT_BACKLOG);
        } catch (IOException e) {
            server.stop(0);
            throw new IOException(
                    "cannot listen on worker port %d; an earlier run may still be active: %s"
                            .formatted(worker.port(), e.getMessage()),
                    e);
        }
        server.setExecutor(threads);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    void serveBuckets(WorkerGroup.BucketReader reader) {
        buckets = reader;
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            int statusCode;
            byte[] body;
            try {
                body = createBody(
                        exchange.getRequestMethod(), exchange.getRequestURI().getPath());
                statusCode = body == null ? 204 : 200;
            } catch (IOException | InterruptedException | RuntimeException e) {
                body = String.valueOf(e.getMessage()).getBytes(StandardCharsets.UTF_8);
                statusCode = e instanceof RuntimeException ? 400 : 500;
            }
            exchange.sendResponseHeaders(statusCode, body == null || body.length == 0 ? -1 : body.length);
            if (body != null && body.length > 0) {
                exchange.getResponseBody().write(body);
            }
        }
    }

    private byte @Nullable [] createBody(String method, String path) throws IOException, InterruptedException {
        WorkerGroup.BucketReader reader = buckets;
        if (!method.equals("GET")) {
            throw new IllegalArgumentException("only GET is supported");
        } else if (path.startsWith(VALUES_PATH)) {
            return values.awaitValue(path.substring(VALUES_PATH.length()), POLL_DURATION);
        } else if (path.startsWith(BUCKETS_PATH) && reader != null) {
            return reader.readBucket(Integer.parseInt(path.substring(BUCKETS_PATH.length())));
        } else if (path.equals(TIME_PATH)) {
            return Long.toString(System.currentTimeMillis()).getBytes(StandardCharsets.UTF_8);
        }
        throw new IllegalArgumentException("nothing is published at path " + path);
    }
}
