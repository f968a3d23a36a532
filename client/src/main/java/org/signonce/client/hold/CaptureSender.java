package org.signonce.client.hold;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Sends captures, and repeats each at other gateways until its outcome is final or its timeout has passed. The captures of one turn of the
 * event loop share a request to each gateway. It stores nothing, so the caller keeps a capture until its outcome is final.
 */
public final class CaptureSender {
    private static final long CALL_TIMEOUT_MILLIS = 3_000;
    private static final Duration FIRST_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_DELAY = Duration.ofSeconds(2);

    private final Environment environment;
    private final GatewayRouter router;
    private final GatewayClient client;
    private final Backoff backoff;
    private List<Attempt> dueAttempts = new ArrayList<>();
    private List<Attempt> delayedAttempts = new ArrayList<>();

    private record Attempt(
            CaptureRequest request, long deadlineMillis, int index, Consumer<SettlementOutcome> callback) {}

    public CaptureSender(Environment environment, GatewayRouter router) {
        this.environment = environment;
        this.router = router;
        client = new GatewayClient(environment);
        backoff = new Backoff(FIRST_DELAY, MAX_DELAY, environment.getRandom());
    }

    /** The callback runs once, at most 5 s after {@code timeout}. After a retryable outcome, the capture may or may not have run. */
    public void captureHold(CaptureRequest request, Duration timeout, Consumer<SettlementOutcome> callback) {
        if (dueAttempts.isEmpty()) {
            environment.execute(() -> {
                List<Attempt> attempts = dueAttempts;
                dueAttempts = new ArrayList<>();
                sendAttempts(attempts);
            });
        }
        dueAttempts.add(new Attempt(request, environment.getMonotonicMillis() + timeout.toMillis(), 0, callback));
    }

    /** Like {@link #captureHold}, with one outcome for each of {@code requests}. */
    public void captureHolds(
            List<CaptureRequest> requests, Duration timeout, Consumer<List<SettlementOutcome>> callback) {
        Map<Integer, SettlementOutcome> outcomesByIndex = new TreeMap<>();
        if (requests.isEmpty()) {
            environment.execute(() -> callback.accept(List.of()));
        }
        for (int index = 0; index < requests.size(); index++) {
            int outcomeIndex = index;
            captureHold(requests.get(index), timeout, outcome -> {
                outcomesByIndex.put(outcomeIndex, outcome);
                if (outcomesByIndex.size() == requests.size()) {
                    callback.accept(List.copyOf(outcomesByIndex.values()));
                }
            });
        }
    }

    private void sendAttempts(List<Attempt> attempts) {
        Map<Endpoint, List<Attempt>> attemptsByGateway = new LinkedHashMap<>();
        for (Attempt attempt : attempts) {
            Endpoint gateway =
                    router.selectGateway(attempt.request().capture().getHold().partitionKey(), attempt.index());
            attemptsByGateway.computeIfAbsent(gateway, _ -> new ArrayList<>()).add(attempt);
        }
        attemptsByGateway.forEach((gateway, batch) -> client.captureHolds(
                gateway,
                batch.stream().map(Attempt::request).toList(),
                Duration.ofMillis(CALL_TIMEOUT_MILLIS),
                (index, outcome) -> handleOutcome(batch.get(index), outcome)));
    }

    private void handleOutcome(Attempt attempt, SettlementOutcome outcome) {
        if (!outcome.isRetryable()) {
            backoff.reset();
        }
        if (!outcome.isRetryable() || environment.getMonotonicMillis() >= attempt.deadlineMillis()) {
            attempt.callback().accept(outcome);
            return;
        }
        // The repetitions share one timer, so that an outage causes few requests however many captures wait.
        if (delayedAttempts.isEmpty()) {
            environment.schedule(backoff.nextDelay(), () -> {
                List<Attempt> attempts = delayedAttempts;
                delayedAttempts = new ArrayList<>();
                sendAttempts(attempts);
            });
        }
        // Another gateway would get the same answer about a certificate that has not reached the ledger.
        int nextIndex = outcome.refusal() == RefusalCode.NOT_SETTLED ? attempt.index() : attempt.index() + 1;
        delayedAttempts.add(new Attempt(attempt.request(), attempt.deadlineMillis(), nextIndex, attempt.callback()));
    }
}
