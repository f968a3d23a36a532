package org.signonce.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.signonce.runtime.config.Json;

/** A receiver on a loopback port, which verifies each message with the reference library of Standard Webhooks. */
final class WebhookReceiver implements AutoCloseable {
    private final HttpServer server;
    private final CompletableFuture<String> secret = new CompletableFuture<>();
    private final CountDownLatch closed = new CountDownLatch(1);
    private final List<JsonNode> events = new CopyOnWriteArrayList<>();
    private final List<Throwable> defects = new CopyOnWriteArrayList<>();
    private final List<String> messageIds = new CopyOnWriteArrayList<>();
    private volatile int status;

    /** With {@code status} 0, it never answers. */
    WebhookReceiver(int status) throws IOException {
        this.status = status;
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::handleRequest);
        server.start();
    }

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/events?tenant=1");
    }

    void setSecret(String text) {
        secret.complete(text);
    }

    void setStatus(int value) {
        status = value;
    }

    /** Returns the {@code webhook-id} of every attempt. */
    List<String> listMessageIds() {
        return messageIds;
    }

    /** Returns the acknowledged events, with repetitions. */
    List<JsonNode> listEvents() {
        assertThat(defects).isEmpty();
        return events;
    }

    @Override
    public void close() {
        closed.countDown();
        server.stop(0);
    }

    private void handleRequest(HttpExchange exchange) {
        try (exchange) {
            int answer = status;
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            new com.standardwebhooks.Webhook(secret.get())
                    .verify(body, java.net.http.HttpHeaders.of(exchange.getRequestHeaders(), (_, _) -> true));
            JsonNode message = Json.parse("message", body, JsonNode.class);
            HttpApiClient.DOCUMENT.checkValue("/components/schemas/WebhookMessage", message);
            messageIds.add(exchange.getRequestHeaders().getFirst("webhook-id"));
            if (answer == 0) {
                closed.await();
                return;
            }
            if (answer == 204) {
                message.at("/data/events").forEach(events::add);
            }
            exchange.sendResponseHeaders(answer, -1);
        } catch (IOException _) {
            // A gateway was killed during the request.
        } catch (Exception | AssertionError defect) {
            defects.add(defect);
        }
    }
}
