package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** Calls the HTTP API, and tries the gateways in turn while they are unavailable. Every request may be repeated. */
final class ApiClient implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RESPONSE_TIMEOUT = RETRY_TIMEOUT.dividedBy(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    /** Exceeds the 90 s for which a gateway's report waits for the ledger. */
    private static final Duration DOWNLOAD_IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final int HTTP_PORT_OFFSET = 2;

    private final List<URI> urls;
    private final GatewayCredential credential;
    private final Output output;
    private final HttpClient client;
    private int urlIndex;

    private interface BodyReader<T> {
        T readBody(InputStream body) throws IOException;
    }

    /** Without {@code urls}, it calls the gateways of {@code acquirer}, or of the only one. */
    ApiClient(
            NetworkDirectory network,
            @Nullable String acquirer,
            List<URI> urls,
            GatewayCredential credential,
            Output output)
            throws IOException {
        List<String> acquirers = acquirer == null && !urls.isEmpty()
                ? network.listAcquirers()
                : List.of(network.resolveAcquirer(acquirer));
        List<Endpoint> gateways = network.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .filter(gateway -> acquirers.contains(gateway.organization()))
                .toList();
        this.urls = !urls.isEmpty()
                ? urls
                : gateways.stream()
                        .map(gateway ->
                                new Endpoint(gateway.organization(), gateway.host(), gateway.port() + HTTP_PORT_OFFSET))
                        .map(service -> URI.create("https://" + service.toAddress()))
                        .toList();
        if (!this.urls.stream().allMatch(url -> "https".equals(url.getScheme()))) {
            throw new IllegalArgumentException("--url must start with https://, got " + urls);
        }
        this.credential = credential;
        this.output = output;
        client = HttpClient.newBuilder()
                .sslContext(createTlsContext(network, gateways))
                .connectTimeout(CONNECT_TIMEOUT)
                .build();
    }

    static String encodeComponent(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }

    /** Sends a GET if {@code body} is null, and otherwise a POST. */
    JsonNode fetchJson(String path, @Nullable Object body) throws InterruptedException {
        return sendRequest(path, body, ApiClient::readJson);
    }

    InputStream openResponse(String path, @Nullable Object body) throws InterruptedException {
        return sendRequest(path, body, input -> new TimedInputStream(input, DOWNLOAD_IDLE_TIMEOUT));
    }

    private static JsonNode readJson(InputStream body) throws IOException {
        try (var input = new TimedInputStream(body, RESPONSE_TIMEOUT)) {
            return Json.getMapper().readValue(input, JsonNode.class);
        }
    }

    private <T> T sendRequest(String path, @Nullable Object body, BodyReader<T> reader) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (int attempt = 0; ; attempt++) {
            String failure;
            try {
                HttpResponse<InputStream> response =
                        client.send(createRequest(path, body), HttpResponse.BodyHandlers.ofInputStream());
                if (response.statusCode() == 200) {
                    return reader.readBody(response.body());
                }
                failure = readServerFailure(response, attempt + 1 < urls.size());
            } catch (IOException _) {
                failure = "no valid answer from " + urls.get(urlIndex);
            }
            if (System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE, "unavailable", failure + "; it is safe to repeat this command");
            }
            if (attempt == 0) {
                output.printProgress("Retrying for up to %d s: %s".formatted(RETRY_TIMEOUT.toSeconds(), failure));
            }
            urlIndex = (urlIndex + 1) % urls.size();
            Thread.sleep(RETRY_DELAY);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private HttpRequest createRequest(String path, @Nullable Object body) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(urls.get(urlIndex).resolve(path))
                .timeout(RESPONSE_TIMEOUT)
                .header("Authorization", "Bearer " + credential.toApiKey());
        return body == null
                ? builder.build()
                : builder.header("Content-Type", "application/json")
                        .POST(HttpRequest.BodyPublishers.ofString(Json.format(body)))
                        .build();
    }

    /** Returns the message of an error that is worth another attempt, and throws any other. */
    private static String readServerFailure(HttpResponse<InputStream> response, boolean hasUntriedUrl)
            throws IOException {
        JsonNode error = readJson(response.body()).path("error");
        String message = error.path("message").asText("HTTP status " + response.statusCode());
        // After a rotation, another gateway may have the new reversal key already.
        if (response.statusCode() >= 500
                || (hasUntriedUrl && error.path("code").asText().equals("reversal_key_unregistered"))) {
            return message;
        }
        int finalExitCode = response.statusCode() == 400 ? ExitCode.USAGE : ExitCode.REFUSED;
        throw new CommandException(
                error.path("retryable").asBoolean() ? ExitCode.UNAVAILABLE : finalExitCode,
                error.path("code").asText(),
                message);
    }

    private static SSLContext createTlsContext(NetworkDirectory network, List<Endpoint> gateways) throws IOException {
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Endpoint gateway : gateways) {
                byte[] pem = Objects.requireNonNull(network.getCaCertificates().get(gateway.organization()))
                        .getBytes(StandardCharsets.UTF_8);
                for (var certificate :
                        CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem))) {
                    authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
                }
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(authorities);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException exception) {
            throw new ConfigException("cannot use the acquirer's CA certificate: " + exception.getMessage(), exception);
        }
    }
}
