package org.signonce.testkit.terminal;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.dispatch.TapThrottle;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TapStages;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.SpendText;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.Json;

/**
 * A terminal that follows "What a terminal must do" in docs/integration-guide.md. It prefers the nearest gateway, and avoids
 * one that was unavailable or silent until a hedge. One that ignores advice retries after a fixed short delay, without backoff or {@code Retry-After}, and never
 * refuses a tap.
 */
final class HttpTerminal implements SeparateTerminal {
    private static final Duration FIXED_RETRY_DELAY = Duration.ofMillis(10);
    private static final Duration HEDGE_DELAY = Duration.ofMillis(150);
    private static final long AVOIDANCE_MILLIS = 5_000;
    private static final Duration INITIAL_BACKOFF = Duration.ofMillis(50);
    private static final Duration MAX_BACKOFF = Duration.ofSeconds(5);
    private static final Duration RESPONSE_MARGIN = Duration.ofSeconds(1);
    private static final Duration REVERSAL_TIMEOUT = Duration.ofSeconds(5);
    private static final int NO_GATEWAY = -1;
    private static final int MAX_REVERSAL_BATCH_SIZE = 64;
    private static final long MAX_TIMEOUT_MILLIS = 10_000;
    private static final Set<String> UNAVAILABLE_CODES =
            Set.of(RefusalCode.UNAVAILABLE.getExternalName(), RefusalCode.NO_TIME_BOUND.getExternalName());
    private static final Map<String, RefusalCode> REFUSALS_BY_NAME =
            Arrays.stream(RefusalCode.values()).collect(Collectors.toMap(RefusalCode::getExternalName, code -> code));

    private final Environment environment;
    private final TerminalListener listener;
    private final GatewayCredential credential;
    private final SharedLog log;
    private final List<HttpConnectionPool> pools;
    private final boolean ignoresAdvice;
    private final int holdSeconds;
    private final boolean followsAdmitPercent;
    private final ArrayDeque<Submission> reversals = new ArrayDeque<>(2);
    private final Backoff reversalBackoff;
    private final TapThrottle throttle;
    private final long[] avoidanceEndMillis;

    /** {@code pools} has one element for each gateway, in the order of preference. */
    HttpTerminal(
            TerminalContext context,
            GatewayCredential credential,
            SharedLog log,
            List<HttpConnectionPool> pools,
            boolean ignoresAdvice) {
        this.environment = context.environment();
        this.listener = context.listener();
        this.credential = credential;
        this.log = log;
        this.pools = pools;
        this.avoidanceEndMillis = new long[pools.size()];
        Arrays.fill(avoidanceEndMillis, Long.MIN_VALUE);
        this.ignoresAdvice = ignoresAdvice;
        this.holdSeconds = context.traffic().holds().durationSeconds();
        this.followsAdmitPercent = !ignoresAdvice && context.traffic().terminalThrottle();
        this.throttle = new TapThrottle(environment);
        this.reversalBackoff = createBackoff();
    }

    @Override
    public boolean hasCapacity() {
        return throttle.tryAdmit();
    }

    @Override
    public Runnable submitTap(
            long amount, Function<Invoice, Payment> wallet, Duration timeout, BiConsumer<Payment, TapResult> callback) {
        PaymentId paymentId = PaymentId.createRandom(credential.terminalId(), environment.getRandom());
        var invoice = new Invoice(
                credential.merchant(), amount, holdSeconds == 0 ? paymentId : paymentId.toHoldId(holdSeconds));
        var submission = new Submission(invoice, wallet.apply(invoice), timeout, callback);
        log.append(submission.paymentBytes, submission::start);
        return submission::abort;
    }

    @Override
    public void captureHold(Capture capture, Consumer<@Nullable RefusalCode> callback) {
        post(
                selectGatewayIndex(NO_GATEWAY),
                "/v1/holds/" + SpendText.formatSpend(capture.getHold()) + "/capture",
                "{\"capture_id\":\"" + capture.captureId() + "\",\"amount\":" + capture.amount() + "}",
                REVERSAL_TIMEOUT,
                response -> callback.accept(
                        switch (response.status()) {
                            case 200 -> null;
                            case 0 -> RefusalCode.UNAVAILABLE;
                            default ->
                                REFUSALS_BY_NAME.getOrDefault(
                                        parseError(response).path("code").asText(), RefusalCode.UNAVAILABLE);
                        }));
    }

    /** The load generator sends only payments, captures and reversals over HTTP. */
    @Override
    public void queryStatus(Spend spend, Runnable onAnswered) {}

    /** A gateway closes a connection without a first request, so the terminal connects at its first tap. */
    @Override
    public void connect(Runnable onFinished) {
        environment.execute(onFinished);
    }

    @Override
    public void closeConnections() {
        pools.forEach(HttpConnectionPool::closeConnections);
    }

    @Override
    public int countConnections() {
        return pools.stream().mapToInt(HttpConnectionPool::countConnections).sum();
    }

    @Override
    public int countExtraHttpConnections() {
        return pools.stream()
                .mapToInt(pool -> Math.max(0, pool.countConnections() - 1))
                .sum();
    }

    @Override
    public int countPendingReversals() {
        return reversals.size();
    }

    /** Returns the first gateway that is not avoided, or else the one whose avoidance ends first. */
    private int selectGatewayIndex(int excludedIndex) {
        long nowMillis = environment.getMonotonicMillis();
        return IntStream.range(0, pools.size())
                .filter(index -> index != excludedIndex)
                .boxed()
                .min(Comparator.comparingLong(index -> Math.max(nowMillis, avoidanceEndMillis[index])))
                .orElse(excludedIndex);
    }

    private void avoidGateway(int gatewayIndex) {
        avoidanceEndMillis[gatewayIndex] = environment.getMonotonicMillis() + AVOIDANCE_MILLIS;
    }

    /** If all connections to the gateway are busy, the request gets no response. */
    private void post(
            int gatewayIndex, String path, String json, Duration timeout, Consumer<HttpLink.Response> callback) {
        Consumer<HttpLink.Response> handler = response -> {
            if (isGatewayUnavailable(response)) {
                avoidGateway(gatewayIndex);
            }
            callback.accept(response);
        };
        HttpLink link = pools.get(gatewayIndex).findIdleLink();
        if (link == null) {
            environment.execute(() -> handler.accept(HttpLink.Response.NONE));
        } else {
            link.setFollowedPercent(throttle.getAdmitPercent());
            link.post(path, json, timeout, handler);
        }
    }

    /** One request at a time carries the oldest reversals. */
    private void sendReversal() {
        List<Submission> batch =
                reversals.stream().limit(MAX_REVERSAL_BATCH_SIZE).toList();
        String items =
                batch.stream().map(submission -> submission.formatBody("")).collect(Collectors.joining(","));
        boolean isSingle = batch.size() == 1;
        post(
                selectGatewayIndex(NO_GATEWAY),
                isSingle ? "/v1/reversals" : "/v1/reversal-batches",
                isSingle ? items : "{\"reversals\":[" + items + "]}",
                REVERSAL_TIMEOUT,
                response -> {
                    int pendingCount = reversals.size();
                    if (isSingle && isReversalDone(response)) {
                        finishReversal(batch.getFirst(), response.status() == 200);
                    } else if (!isSingle && response.status() == 200) {
                        finishReversals(
                                batch,
                                Json.parse("the gateway's response", response.body(), JsonNode.class)
                                        .path("results"));
                    }
                    if (reversals.size() == pendingCount) {
                        environment.schedule(getRetryDelay(reversalBackoff, response), this::sendReversal);
                    } else if (!reversals.isEmpty()) {
                        sendReversal();
                    }
                });
    }

    private void finishReversals(List<Submission> batch, JsonNode results) {
        for (int index = 0; index < batch.size(); index++) {
            JsonNode result = results.path(index);
            if (!result.path("error").path("retryable").asBoolean()) {
                finishReversal(batch.get(index), result.has("payment"));
            }
        }
    }

    private void finishReversal(Submission submission, boolean isReversed) {
        reversalBackoff.reset();
        reversals.remove(submission);
        log.append(submission.invoice.paymentId().encode(), () -> {});
        listener.onReversalFinished(submission.payment.signedSpend(), isReversed);
    }

    private static boolean isGatewayUnavailable(HttpLink.Response response) {
        return response.equals(HttpLink.Response.NONE)
                || (response.status() == 503
                        && UNAVAILABLE_CODES.contains(
                                parseError(response).path("code").asText()));
    }

    private static boolean isReversalDone(HttpLink.Response response) {
        return switch (response.status()) {
            case 200, 402, 413 -> true;
            case 400 -> parseError(response).path("param").asText().equals("payment");
            case 404 -> parseError(response).path("code").asText().equals("payment_not_found");
            default -> false;
        };
    }

    private Duration getRetryDelay(Backoff backoff, HttpLink.Response response) {
        return ignoresAdvice ? FIXED_RETRY_DELAY : backoff.nextDelay().plus(response.retryAfter());
    }

    private Backoff createBackoff() {
        return new Backoff(INITIAL_BACKOFF, MAX_BACKOFF, environment.getRandom());
    }

    private static JsonNode parseError(HttpLink.Response response) {
        return Json.parse("the gateway's response", response.body(), JsonNode.class)
                .path("error");
    }

    /** One tap, from the logging of its payment until its outcome. */
    private final class Submission {
        final Invoice invoice;
        final Payment payment;
        final byte[] paymentBytes;
        private final long deadlineMillis;
        private final Duration silenceTimeout;
        private final BiConsumer<Payment, TapResult> callback;
        private final Backoff backoff = createBackoff();
        private Cancellable deadlineTimer = Cancellable.NONE;
        private Cancellable retryTimer = Cancellable.NONE;
        private @Nullable RefusalCode lastRefusal;
        private final long submitNanos = environment.getMonotonicNanos();
        private long sendNanos;
        private int requestCount;
        /** The gateway that has not answered the latest request yet. */
        private int silentGatewayIndex = NO_GATEWAY;

        private boolean isLogged;
        private boolean isDecided;

        Submission(Invoice invoice, Payment payment, Duration timeout, BiConsumer<Payment, TapResult> callback) {
            this.invoice = invoice;
            this.payment = payment;
            this.paymentBytes = payment.encode();
            this.deadlineMillis = environment.getMonotonicMillis() + timeout.toMillis();
            this.silenceTimeout = timeout.dividedBy(2);
            this.callback = callback;
        }

        void start() {
            isLogged = true;
            if (isDecided) {
                fail(TapResult.Status.ABORTED, null);
                return;
            }
            deadlineTimer = environment.schedule(
                    Duration.ofMillis(Math.max(0, deadlineMillis - environment.getMonotonicMillis())),
                    () -> fail(
                            lastRefusal == null ? TapResult.Status.TIMED_OUT : TapResult.Status.REFUSED, lastRefusal));
            sendNanos = environment.getMonotonicNanos();
            listener.onSent(credential, payment);
            sendPayment();
        }

        void abort() {
            if (isLogged && !isDecided) {
                fail(TapResult.Status.ABORTED, null);
            }
            isDecided = true;
        }

        String formatBody(String extraFields) {
            return "{\"payment\":\"" + HexFormat.of().formatHex(paymentBytes) + "\",\"payment_id\":\""
                    + invoice.paymentId() + "\"" + extraFields + "}";
        }

        private void sendPayment() {
            long timeoutMillis = Math.min(MAX_TIMEOUT_MILLIS, deadlineMillis - environment.getMonotonicMillis());
            if (timeoutMillis <= 0) {
                return;
            }
            scheduleRetry(requestCount++ == 0 ? Collections.min(List.of(HEDGE_DELAY, silenceTimeout)) : silenceTimeout);
            if (silentGatewayIndex != NO_GATEWAY) {
                avoidGateway(silentGatewayIndex);
            }
            int gatewayIndex = selectGatewayIndex(silentGatewayIndex);
            silentGatewayIndex = gatewayIndex;
            post(
                    gatewayIndex,
                    holdSeconds == 0 ? "/v1/payments" : "/v1/holds",
                    formatBody(",\"amount\":" + invoice.amount() + ",\"timeout_millis\":" + timeoutMillis),
                    RESPONSE_MARGIN.plusMillis(timeoutMillis),
                    response -> {
                        if (silentGatewayIndex == gatewayIndex) {
                            silentGatewayIndex = NO_GATEWAY;
                        }
                        if (!isDecided && response.status() == 200) {
                            avoidanceEndMillis[gatewayIndex] = Long.MIN_VALUE;
                        }
                        handleResponse(response);
                    });
        }

        private void handleResponse(HttpLink.Response response) {
            RefusalCode reason = response.status() == 504
                    ? REFUSALS_BY_NAME.get(parseError(response).path("reason").asText())
                    : null;
            if (followsAdmitPercent && response.status() >= 500 && reason == null) {
                throttle.recordOverload();
            }
            if (throttle.needsAdvice() && !response.equals(HttpLink.Response.NONE)) {
                throttle.recordAdvice(response.admitPercent());
            }
            if (isDecided || environment.getMonotonicMillis() > deadlineMillis) {
                return;
            }
            if (response.status() == 200) {
                markDecided();
                listener.countEvent("accepted_over_http");
                long replyNanos = environment.getMonotonicNanos();
                log.append(invoice.paymentId().encode(), () -> {
                    listener.onAccepted(new TapStages(
                            sendNanos - submitNanos,
                            replyNanos - sendNanos,
                            environment.getMonotonicNanos() - replyNanos));
                    callback.accept(payment, new TapResult(TapResult.Status.ACCEPTED, null, false));
                });
                return;
            }
            if (!response.equals(HttpLink.Response.NONE)) {
                JsonNode error = parseError(response);
                lastRefusal = reason != null
                        ? reason
                        : REFUSALS_BY_NAME.get(error.path("code").asText());
                if (!error.path("retryable").asBoolean() || reason == RefusalCode.CONFLICT) {
                    fail(TapResult.Status.REFUSED, Objects.requireNonNull(lastRefusal, response.body()));
                    return;
                }
            }
            boolean hasUntriedGateway = isGatewayUnavailable(response) && requestCount < pools.size();
            scheduleRetry(hasUntriedGateway ? Duration.ZERO : getRetryDelay(backoff, response));
        }

        private void scheduleRetry(Duration delay) {
            retryTimer.cancel();
            retryTimer = environment.schedule(delay, this::sendPayment);
        }

        private void fail(TapResult.Status status, @Nullable RefusalCode refusal) {
            markDecided();
            reversals.add(this);
            if (reversals.size() == 1) {
                sendReversal();
            }
            callback.accept(payment, new TapResult(status, refusal, true));
        }

        private void markDecided() {
            isDecided = true;
            deadlineTimer.cancel();
            retryTimer.cancel();
        }
    }
}
