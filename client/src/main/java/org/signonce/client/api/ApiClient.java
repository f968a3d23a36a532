package org.signonce.client.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Calls the HTTP API, and tries the gateways in turn while they are unavailable. Every request may be repeated.
 * Methods block, retry for 30 s and then throw {@link ApiCallException}. Not thread-safe.
 */
public final class ApiClient implements AutoCloseable {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RESPONSE_TIMEOUT = RETRY_TIMEOUT.dividedBy(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    /** Exceeds the 90 s for which a gateway's report waits for the ledger. */
    private static final Duration DOWNLOAD_IDLE_TIMEOUT = Duration.ofMinutes(2);

    private static final int HTTP_PORT_OFFSET = 2;

    /** A later release may add fields. The gateway has checked each key's curve point, which would cost more than all the rest. */
    private static final ObjectMapper RESPONSE_MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .addModule(new SimpleModule().addDeserializer(PublicKey.class, new JsonDeserializer<>() {
                @Override
                public PublicKey deserialize(JsonParser parser, DeserializationContext context) throws IOException {
                    return new PublicKey(Hash.fromHex(parser.getText()));
                }
            }))
            .build();

    private final List<URI> urls;
    private final CloseableHttpClient client;
    private final String apiKey;
    private final Consumer<String> onProgress;
    private final Duration responseTimeout;
    private boolean retries = true;
    private int urlIndex;

    private interface BodyReader<T> {
        T readBody(InputStream body) throws IOException;
    }

    /** An answer that another attempt at the same URL would get too. */
    private static final class InvalidUrlException extends IOException {
        private static final long serialVersionUID = 1;

        InvalidUrlException(String message) {
            super(message);
        }
    }

    ApiClient(
            List<URI> urls,
            CloseableHttpClient client,
            String apiKey,
            Consumer<String> onProgress,
            Duration responseTimeout) {
        this.urls = urls;
        this.client = client;
        this.apiKey = apiKey;
        this.onProgress = onProgress;
        this.responseTimeout = responseTimeout;
    }

    /** Calls the gateways of the network's only acquirer. */
    public static ApiClient open(NetworkDirectory network, String apiKey) throws IOException {
        return open(network, null, List.of(), apiKey, _ -> {});
    }

    /**
     * Without {@code urls}, it calls the gateways of {@code acquirer}, or of the only one. A given URL may be that of a
     * proxy, so the JVM's trust store then counts besides the acquirer's CA.
     */
    public static ApiClient open(
            NetworkDirectory network,
            @Nullable String acquirer,
            List<URI> urls,
            String apiKey,
            Consumer<String> onProgress)
            throws IOException {
        urls.forEach(ApiClient::requireBaseUrl);
        List<String> acquirers = acquirer == null && !urls.isEmpty()
                ? network.listAcquirers()
                : List.of(network.resolveAcquirer(acquirer));
        List<URI> gatewayUrls = network.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .filter(gateway -> acquirers.contains(gateway.organization()))
                .map(gateway -> new Endpoint(gateway.organization(), gateway.host(), gateway.port() + HTTP_PORT_OFFSET))
                .map(service -> URI.create("https://" + service.toAddress()))
                .toList();
        List<String> caCertificates = acquirers.stream()
                .map(name -> Objects.requireNonNull(network.getCaCertificates().get(name)))
                .toList();
        return new ApiClient(
                urls.isEmpty() ? gatewayUrls : urls,
                HttpsClients.createClient(caCertificates, !urls.isEmpty(), SystemDefaultDnsResolver.INSTANCE),
                apiKey,
                onProgress,
                RESPONSE_TIMEOUT);
    }

    /** Returns a client that tries each gateway only once. It shares the connections of this one, so only this one is closed. */
    public ApiClient withoutRetries() {
        var copy = new ApiClient(urls, client, apiKey, _ -> {}, responseTimeout);
        copy.retries = false;
        return copy;
    }

    public static String encodeComponent(String text) {
        return URLEncoder.encode(text, StandardCharsets.UTF_8);
    }

    /** Returns the text that appends a query parameter, which is empty for a null {@code value}. */
    public static String formatParameter(String name, @Nullable Object value) {
        return value == null ? "" : "&" + name + "=" + encodeComponent(value.toString());
    }

    /** Sends a GET if {@code body} is null, and otherwise a POST. */
    public JsonNode fetchJson(String path, @Nullable Object body) throws InterruptedException {
        return sendRequest(selectMethod(body), path, body, responseTimeout, input -> {
            JsonNode json = readJson(input);
            if (!json.isObject()) {
                throw new IOException("the response is incomplete, or no JSON object");
            }
            return json;
        });
    }

    public InputStream openResponse(String path, @Nullable Object body) throws InterruptedException {
        return sendRequest(selectMethod(body), path, body, DOWNLOAD_IDLE_TIMEOUT, input -> input);
    }

    <T> T fetchValue(String method, String path, @Nullable Object body, Class<T> type) throws InterruptedException {
        return sendRequest(method, path, body, responseTimeout, input -> {
            try (input) {
                return RESPONSE_MAPPER.readValue(input.readAllBytes(), type);
            }
        });
    }

    private static String selectMethod(@Nullable Object body) {
        return body == null ? "GET" : "POST";
    }

    @Override
    public void close() {
        client.close(CloseMode.IMMEDIATE);
    }

    private static void requireBaseUrl(URI url) {
        if (!"https".equals(url.getScheme())
                || url.getRawAuthority() == null
                || url.getRawUserInfo() != null
                || url.getRawQuery() != null
                || url.getRawFragment() != null) {
            throw new IllegalArgumentException(
                    "a URL must start with https://, and have the form https://HOST[:PORT][/PATH], got " + url);
        }
    }

    /** Returns a missing node if {@code body} is no JSON. */
    private static JsonNode readJson(InputStream body) throws IOException {
        try (body) {
            return Json.getMapper().readTree(body.readAllBytes());
        } catch (JsonProcessingException _) {
            return MissingNode.getInstance();
        }
    }

    private <T> T sendRequest(
            String method, String path, @Nullable Object body, Duration idleTimeout, BodyReader<T> reader)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Map<URI, String> failuresByUrl = new LinkedHashMap<>();
        Set<URI> invalidUrls = new HashSet<>();
        for (int attempt = 0; ; attempt++) {
            URI url = urls.get(urlIndex);
            boolean hasUntriedUrl = attempt + 1 < urls.size();
            try {
                return reader.readBody(openBody(createRequest(method, url, path, body, idleTimeout), hasUntriedUrl));
            } catch (IOException exception) {
                String certificateDefect = findCertificateDefect(exception);
                if (certificateDefect != null || exception instanceof InvalidUrlException) {
                    invalidUrls.add(url);
                }
                String cause = Objects.requireNonNullElse(exception.getMessage(), exception.toString());
                failuresByUrl.put(url, url + ": " + Objects.requireNonNullElse(certificateDefect, cause));
            }
            String failures = String.join("; ", failuresByUrl.values());
            if (invalidUrls.containsAll(urls)) {
                throw new ApiCallException(ApiCallException.Kind.INVALID, "invalid_url", failures, null);
            }
            if (retries ? System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos() : !hasUntriedUrl) {
                throw new ApiCallException(
                        ApiCallException.Kind.RETRYABLE,
                        "unavailable",
                        failures + "; it is safe to repeat the request",
                        null);
            }
            if (attempt == 0) {
                onProgress.accept("Retrying for up to %d s: %s".formatted(RETRY_TIMEOUT.toSeconds(), failures));
            }
            urlIndex = (urlIndex + 1) % urls.size();
            Thread.sleep(retries ? RETRY_DELAY : Duration.ZERO);
        }
    }

    private HttpUriRequestBase createRequest(
            String method, URI url, String path, @Nullable Object body, Duration idleTimeout) {
        var request = new HttpUriRequestBase(method, URI.create(url.toString().replaceFirst("/+$", "") + path));
        request.setConfig(RequestConfig.custom()
                .setResponseTimeout(Timeout.of(idleTimeout))
                .setAuthenticationEnabled(false)
                .build());
        request.setHeader("Authorization", "Bearer " + apiKey);
        if (body != null) {
            request.setEntity(new StringEntity(Json.format(body), ContentType.APPLICATION_JSON));
        }
        return request;
    }

    /** Returns the body of a success. Throws {@link IOException} for an error that is worth another attempt or URL. */
    private InputStream openBody(HttpUriRequestBase request, boolean hasUntriedUrl) throws IOException {
        ClassicHttpResponse response = awaitHead(request);
        InputStream content = response.getEntity() == null
                ? InputStream.nullInputStream()
                : response.getEntity().getContent();
        // Closing the content itself would first read the rest of it.
        InputStream body = new FilterInputStream(content) {
            @Override
            public void close() {
                request.cancel();
            }
        };
        int status = response.getCode();
        if (status == 200) {
            return body;
        }
        JsonNode error = readJson(body).path("error");
        if (!error.path("code").isTextual()) {
            String message =
                    "HTTP status %d for %s, which is no answer of a gateway".formatted(status, request.getPath());
            throw status >= 500 || status == 408 || status == 429
                    ? new IOException(message)
                    : new InvalidUrlException(message + "; check the URL and the proxy");
        }
        String code = error.path("code").asText();
        String message = error.path("message").asText("HTTP status " + status);
        // After a rotation, another gateway may have the new reversal key already.
        if (status >= 500 || (hasUntriedUrl && code.equals("reversal_key_unregistered"))) {
            throw new IOException(message);
        }
        ApiCallException.Kind finalKind = status == 400 ? ApiCallException.Kind.INVALID : ApiCallException.Kind.REFUSED;
        throw new ApiCallException(
                error.path("retryable").asBoolean() ? ApiCallException.Kind.RETRYABLE : finalKind,
                code,
                message,
                error.path("param").textValue());
    }

    /** The library has one timeout for the head and the body, and a download needs a longer one than its head. */
    private ClassicHttpResponse awaitHead(HttpUriRequestBase request) throws IOException {
        var timer = new CompletableFuture<Boolean>()
                .completeOnTimeout(true, responseTimeout.toMillis(), TimeUnit.MILLISECONDS);
        var _ = timer.thenRun(request::cancel);
        try {
            return client.executeOpen(null, request, null);
        } catch (IOException | IllegalStateException exception) {
            if (timer.isDone()) {
                throw new IOException("no response within %d s".formatted(responseTimeout.toSeconds()), exception);
            }
            throw exception;
        } finally {
            timer.cancel(false);
        }
    }

    private static @Nullable String findCertificateDefect(IOException exception) {
        for (Throwable cause = exception; cause != null; cause = cause.getCause()) {
            if (cause instanceof CertificateException) {
                return "the server's certificate is not accepted (%s). It must name the URL's host, and come from the acquirer's CA or, for a URL that you name, from the JVM's trust store, which -Djavax.net.ssl.trustStore=FILE selects (for a command, in SIGNONCE_JAVA_OPTS)"
                        .formatted(cause.getMessage());
            }
        }
        return null;
    }
}
