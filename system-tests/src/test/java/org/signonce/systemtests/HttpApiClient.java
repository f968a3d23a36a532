package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.tls.Pem;

/** Calls the HTTP API of a cluster's gateways, and checks every response against the OpenAPI document. */
final class HttpApiClient implements AutoCloseable {
    static final OpenApiDocument DOCUMENT = new OpenApiDocument();

    private final List<NodeSpec> gateways;
    private final HttpClient client;
    private final Set<String> successfulOperationIds = new HashSet<>();

    record Reply(int status, String text) {
        JsonNode parseBody() {
            return Json.parse("response", text, JsonNode.class);
        }

        JsonNode requireSuccess() {
            assertThat(status).as(text).isEqualTo(200);
            return parseBody();
        }

        void requireError(int expectedStatus, String expectedCode, @Nullable String expectedParam) {
            assertThat(status).as(text).isEqualTo(expectedStatus);
            assertThat(parseBody().at("/error/code").asText()).isEqualTo(expectedCode);
            assertThat(parseBody().at("/error/param").textValue()).isEqualTo(expectedParam);
        }
    }

    HttpApiClient(Deployment deployment) throws IOException, GeneralSecurityException {
        gateways = deployment.listNodes(Role.GATEWAY);
        client =
                HttpClient.newBuilder().sslContext(createTlsContext(deployment)).build();
    }

    static SSLContext createTlsContext(Deployment deployment) throws IOException, GeneralSecurityException {
        KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
        authorities.load(null, null);
        String pem = deployment.readNetworkDirectory().getCaCertificates().get(Deployment.ACQUIRER_ORGANIZATION);
        authorities.setCertificateEntry("acquirer", Pem.parseCertificate(Objects.requireNonNull(pem)));
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(authorities);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return context;
    }

    static Map<String, Object> createSubmission(Payment payment) {
        return new HashMap<>(Map.of(
                "payment", HexFormat.of().formatHex(payment.encode()),
                "payment_id", payment.spend().paymentId().toString(),
                "amount", payment.spend().amount()));
    }

    static Map<String, Object> createReversal(Payment payment, PaymentId paymentId) {
        return Map.of("payment", HexFormat.of().formatHex(payment.encode()), "payment_id", paymentId.toString());
    }

    Set<String> getSuccessfulOperationIds() {
        return successfulOperationIds;
    }

    /** Sends a GET if {@code body} is null, and otherwise a POST. Retries as a client should. A string is sent as it is. */
    Reply sendRequest(int gatewayIndex, String apiKey, String path, @Nullable Object body) throws Exception {
        HttpRequest.Builder builder = createRequest(gatewayIndex, apiKey, path);
        if (body != null) {
            builder.POST(HttpRequest.BodyPublishers.ofString(body instanceof String text ? text : Json.format(body)));
        }
        return sendRequest(builder, path, body);
    }

    /** Returns the status of one attempt, which may be 503. */
    int postOnce(int gatewayIndex, String apiKey, String path, Object body) throws Exception {
        HttpRequest request = createRequest(gatewayIndex, apiKey, path)
                .POST(HttpRequest.BodyPublishers.ofString(Json.format(body)))
                .build();
        return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }

    Reply sendDeletion(int gatewayIndex, String apiKey, String path) throws Exception {
        return sendRequest(createRequest(gatewayIndex, apiKey, path).DELETE(), path, null);
    }

    private Reply sendRequest(HttpRequest.Builder builder, String path, @Nullable Object body) throws Exception {
        List<Reply> replies = new ArrayList<>();
        ClusterExtension.waitUntil(path + " gives a status below 503 or a reason", () -> {
            HttpResponse<String> response = client.send(builder.build(), HttpResponse.BodyHandlers.ofString());
            Reply reply = new Reply(response.statusCode(), response.body());
            if (reply.status() == 200) {
                successfulOperationIds.add(DOCUMENT.checkSuccess(
                        response,
                        body == null || body instanceof String
                                ? null
                                : Json.getMapper().valueToTree(body),
                        path.contains("/report") ? null : reply.parseBody()));
            } else {
                DOCUMENT.checkValue("/components/schemas/Error", reply.parseBody());
            }
            replies.add(reply);
            return reply.status() < 503 || reply.parseBody().path("error").has("reason");
        });
        return replies.getLast();
    }

    int getGatewayCount() {
        return gateways.size();
    }

    /** Makes one attempt, and checks nothing. Thread-safe. */
    Reply postOnce(int gatewayIndex, String apiKey, String path, Object body, Duration timeout)
            throws IOException, InterruptedException {
        HttpRequest request = createRequest(gatewayIndex, apiKey, path)
                .timeout(timeout)
                .POST(HttpRequest.BodyPublishers.ofString(Json.format(body)))
                .build();
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        return new Reply(response.statusCode(), response.body());
    }

    /** Returns the rows of the settlement report. {@code query} is empty or starts with a question mark. */
    List<Map<String, String>> readReport(int gatewayIndex, String apiKey, String query) throws Exception {
        Reply reply = sendRequest(gatewayIndex, apiKey, "/v1/settlement/report" + query, null);
        assertThat(reply.status()).as(reply.text()).isEqualTo(200);
        try (MappingIterator<Map<String, String>> rows = new CsvMapper()
                .readerForMapOf(String.class)
                .with(CsvSchema.emptySchema().withHeader())
                .readValues(reply.text())) {
            return rows.readAll();
        }
    }

    /** Returns the lines of the whole report as they arrive. The caller closes the stream. */
    Stream<String> openReport(int gatewayIndex, String apiKey) throws Exception {
        return client.send(
                        createRequest(gatewayIndex, apiKey, "/v1/settlement/report")
                                .build(),
                        HttpResponse.BodyHandlers.ofLines())
                .body();
    }

    /** Makes one attempt at the first gateway, and skips the slow check against the document. */
    JsonNode getUnchecked(String apiKey, String path) throws Exception {
        HttpResponse<String> response =
                client.send(createRequest(0, apiKey, path).build(), HttpResponse.BodyHandlers.ofString());
        return new Reply(response.statusCode(), response.body()).requireSuccess();
    }

    /** Reads all pages. */
    List<JsonNode> listPayments(int gatewayIndex, String apiKey, int pageSize) throws Exception {
        List<JsonNode> payments = new ArrayList<>();
        String cursorParameter = "";
        while (true) {
            JsonNode page = sendRequest(gatewayIndex, apiKey, "/v1/payments?limit=" + pageSize + cursorParameter, null)
                    .requireSuccess();
            page.get("payments").forEach(payments::add);
            if (!page.has("next_cursor")) {
                return payments;
            }
            cursorParameter = "&cursor=" + page.get("next_cursor").asText();
        }
    }

    /** Returns the lines of the evidence stream. The caller closes it. */
    Stream<String> openEvidenceStream(int gatewayIndex, String apiKey, String lastEventId) throws Exception {
        HttpResponse<Stream<String>> response = client.send(
                createRequest(gatewayIndex, apiKey, "/v1/evidence")
                        .header("Last-Event-ID", lastEventId)
                        .build(),
                HttpResponse.BodyHandlers.ofLines());
        successfulOperationIds.add(DOCUMENT.checkSuccess(response, null, null));
        return response.body();
    }

    /** Returns the status with which the gateway answers a new evidence stream, and closes that stream. */
    int probeEvidenceStream(int gatewayIndex, String apiKey) throws Exception {
        HttpResponse<InputStream> response = client.send(
                createRequest(gatewayIndex, apiKey, "/v1/evidence").build(), HttpResponse.BodyHandlers.ofInputStream());
        response.body().close();
        return response.statusCode();
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private HttpRequest.Builder createRequest(int gatewayIndex, String apiKey, String path) {
        NodeSpec gateway = gateways.get(gatewayIndex);
        return HttpRequest.newBuilder(URI.create("https://" + gateway.host() + ":" + gateway.servicePort() + path))
                .timeout(ClusterExtension.TIMEOUT)
                .header("Authorization", "Bearer " + apiKey);
    }
}
