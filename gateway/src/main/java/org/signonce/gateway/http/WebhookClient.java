package org.signonce.gateway.http;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.apache.hc.client5.http.DnsResolver;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.LenientHttpResponseParser;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.impl.routing.DefaultRoutePlanner;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.CharArrayBuffer;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.webhook.DestinationPolicy;

/**
 * Posts webhook messages, with blocking calls. Thread-safe. It follows no redirect and uses no proxy, and it connects only to
 * the addresses that the {@link DestinationPolicy} has just permitted, so a name that changes its address gains nothing.
 */
final class WebhookClient implements AutoCloseable {
    /** A response of at most this size is read to its end, so that its connection can be used again. */
    private static final int MAX_RESPONSE_BYTES = 8192;

    /** An attempt has time to connect to this many addresses that do not answer. */
    private static final int ADDRESSES_PER_ATTEMPT = 3;

    private static final int MAX_ERROR_LENGTH = 300;

    /** A busy connection is replaced after this time, so that it follows its host name to a new address. */
    private static final Duration CONNECTION_LIFETIME = Duration.ofSeconds(30);

    /** The final status that the running attempt has read, or 0. */
    private static final ScopedValue<AtomicInteger> STATUS = ScopedValue.newInstance();

    private final Duration timeout;
    private final AddressOrder addressOrder = new AddressOrder();
    private final CloseableHttpClient tlsClient;
    private final CloseableHttpClient plainClient;

    /** {@code timeout} bounds one attempt as a whole. */
    WebhookClient(DestinationPolicy policy, DnsResolver resolver, Duration timeout) {
        this(policy, resolver, timeout, CONNECTION_LIFETIME);
    }

    WebhookClient(DestinationPolicy policy, DnsResolver resolver, Duration timeout, Duration connectionLifetime) {
        this.timeout = timeout;
        tlsClient = createClient(
                new GuardedResolver(policy, resolver, addressOrder, /* usesTls= */ true), connectionLifetime);
        plainClient = createClient(
                new GuardedResolver(policy, resolver, addressOrder, /* usesTls= */ false), connectionLifetime);
    }

    /** Returns the cause of the failure, or empty for a status from 200 to 299. */
    Optional<String> postMessage(URI url, Map<String, String> headers, byte[] body) {
        var request = new HttpPost(url);
        headers.forEach(request::setHeader);
        request.setEntity(new ByteArrayEntity(body, ContentType.create("application/json")));
        var timer = new CompletableFuture<Boolean>().completeOnTimeout(true, timeout.toMillis(), TimeUnit.MILLISECONDS);
        var _ = timer.thenRunAsync(request::cancel, Thread::startVirtualThread);
        CloseableHttpClient client = "https".equals(url.getScheme()) ? tlsClient : plainClient;
        var status = new AtomicInteger();
        try {
            ClassicHttpResponse response =
                    ScopedValue.where(STATUS, status).call(() -> client.executeOpen(null, request, null));
            discardBody(request, response);
            return describeStatus(response.getCode());
        } catch (IOException | RuntimeException exception) {
            if (status.get() != 0) {
                return describeStatus(status.get());
            }
            addressOrder.skipAddresses(url.getHost());
            String cause = timer.isDone()
                    ? "no response within %d s".formatted(timeout.toSeconds())
                    : describeFailure(exception);
            return Optional.of(cause.substring(0, Math.min(cause.length(), MAX_ERROR_LENGTH)));
        } finally {
            timer.cancel(false);
        }
    }

    @Override
    public void close() {
        tlsClient.close(CloseMode.IMMEDIATE);
        plainClient.close(CloseMode.IMMEDIATE);
    }

    private static Optional<String> describeStatus(int status) {
        return status / 100 == 2 ? Optional.empty() : Optional.of("HTTP status " + status);
    }

    /** The status has decided the attempt, so a failure here only costs the connection. */
    private static void discardBody(HttpPost request, ClassicHttpResponse response) {
        try {
            HttpEntity entity = response.getEntity();
            if (entity != null && entity.getContent().readNBytes(MAX_RESPONSE_BYTES + 1).length > MAX_RESPONSE_BYTES) {
                request.cancel();
            }
            response.close();
        } catch (IOException | RuntimeException _) {
            request.cancel();
        }
    }

    /** Other messages of the library may quote resolved addresses or the bytes of a response. */
    private static String describeFailure(Exception exception) {
        return switch (exception) {
            case UnknownHostException _, SSLException _ ->
                String.valueOf(exception.getMessage()).replaceAll("[^ -~]", "?");
            case ConnectException _, SocketTimeoutException _ -> "cannot connect";
            default -> "the connection ended without a valid HTTP response";
        };
    }

    /** Each webhook has at most one request open, so the pool needs no limit that slow endpoints could use up. */
    private CloseableHttpClient createClient(DnsResolver resolver, Duration connectionLifetime) {
        return HttpClients.custom()
                .setConnectionManager(PoolingHttpClientConnectionManagerBuilder.create()
                        .setDnsResolver(resolver)
                        .setMaxConnTotal(Integer.MAX_VALUE)
                        .setMaxConnPerRoute(Integer.MAX_VALUE)
                        .setConnectionFactory(ManagedHttpClientConnectionFactory.builder()
                                .http1Config(StatusParser.LIMITS)
                                .responseParserFactory(_ -> new StatusParser())
                                .build())
                        .setDefaultConnectionConfig(ConnectionConfig.custom()
                                .setConnectTimeout(Timeout.of(timeout.dividedBy(ADDRESSES_PER_ATTEMPT)))
                                .setTimeToLive(TimeValue.of(connectionLifetime))
                                .setValidateAfterInactivity(TimeValue.ofSeconds(1))
                                .setIdleTimeout(Timeout.ofSeconds(30))
                                .build())
                        .build())
                .setRoutePlanner(new DefaultRoutePlanner(null))
                .evictExpiredConnections()
                .setUserAgent("signonce-webhooks")
                .disableRedirectHandling()
                .disableAutomaticRetries()
                .disableAuthCaching()
                .disableContentCompression()
                .disableCookieManagement()
                .build();
    }

    /** Records the status before the library reads the headers, which may be malformed or exceed the limits. */
    private static final class StatusParser extends LenientHttpResponseParser {
        static final Http1Config LIMITS = Http1Config.custom()
                .setMaxLineLength(MAX_RESPONSE_BYTES)
                .setMaxHeaderCount(100)
                .build();

        StatusParser() {
            super(LIMITS);
        }

        @Override
        protected @Nullable ClassicHttpResponse createMessage(CharArrayBuffer line) throws IOException {
            ClassicHttpResponse response = super.createMessage(line);
            if (response != null && response.getCode() >= 200) {
                STATUS.get().set(response.getCode());
            }
            return response;
        }
    }

    /** The address at which each host's next connection starts. Hosts may share a slot, which changes only their order. */
    private static final class AddressOrder {
        private final AtomicIntegerArray failureCounts = new AtomicIntegerArray(4096);

        void skipAddresses(String host) {
            failureCounts.incrementAndGet(getSlotIndex(host));
        }

        InetAddress[] rotateAddresses(String host, InetAddress[] addresses) {
            InetAddress[] rotated = addresses.clone();
            int skippedCount = ADDRESSES_PER_ATTEMPT * failureCounts.get(getSlotIndex(host));
            if (addresses.length % ADDRESSES_PER_ATTEMPT == 0) {
                // An address that accepts connections and never answers would otherwise always be first again.
                skippedCount += skippedCount / addresses.length;
            }
            Collections.rotate(Arrays.asList(rotated), -skippedCount);
            return rotated;
        }

        private int getSlotIndex(String host) {
            return Math.floorMod(host.toLowerCase(Locale.ROOT).hashCode(), failureCounts.length());
        }
    }

    /** The library asks it for every new connection, also for a literal address. */
    private record GuardedResolver(DestinationPolicy policy, DnsResolver delegate, AddressOrder order, boolean usesTls)
            implements DnsResolver {
        /** The system's resolver would block the carrier of a virtual thread, and with it other webhooks. */
        private static final ExecutorService LOOKUP_THREADS = Executors.newCachedThreadPool(
                Thread.ofPlatform().name("webhook-resolver").daemon().factory());

        @Override
        public InetAddress[] resolve(String host) throws UnknownHostException {
            InetAddress[] addresses;
            try {
                addresses = LOOKUP_THREADS.submit(() -> delegate.resolve(host)).get();
            } catch (ExecutionException _) {
                throw new UnknownHostException("cannot resolve " + host);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new UnknownHostException("the lookup of " + host + " was interrupted");
            }
            if (addresses == null
                    || addresses.length == 0
                    || !Stream.of(addresses).allMatch(address -> policy.permitsAddress(address, usesTls))) {
                throw new UnknownHostException(DestinationPolicy.describeRefusal(host, usesTls));
            }
            return order.rotateAddresses(host, addresses);
        }

        @Override
        public String resolveCanonicalHostname(String host) {
            return host;
        }
    }
}
