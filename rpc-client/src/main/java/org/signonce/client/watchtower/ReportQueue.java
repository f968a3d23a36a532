package org.signonce.client.watchtower;

import java.time.Duration;
import java.util.ArrayDeque;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** The vote reports that one watchtower has not acknowledged. After a failure, one call at a time probes it. */
final class ReportQueue {
    private static final int MAX_CALLS_IN_FLIGHT = 64;
    private static final long MAX_QUEUED_BYTES = 16 << 20;
    private static final Duration LEVEL_POLL_INTERVAL = Duration.ofSeconds(5);

    private final Environment environment;
    private final NetworkId networkId;
    private final Endpoint endpoint;
    private final Backoff backoff;
    private final Counter droppedReports;
    private final ArrayDeque<EncodedRequest<Empty>> queue = new ArrayDeque<>();
    private long queuedBytes;
    private int callsInFlight;
    private boolean failing;
    private boolean backingOff;
    private long featureLevel;
    private long nextLevelPollMillis = Long.MIN_VALUE;

    ReportQueue(Environment environment, NetworkId networkId, Endpoint endpoint) {
        this.environment = environment;
        this.networkId = networkId;
        this.endpoint = endpoint;
        this.backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1), environment.getRandom());
        this.droppedReports = environment
                .getMetrics()
                .getCounter(
                        "signonce_vote_reports_dropped_total", "Vote reports that a watchtower never acknowledged.");
    }

    void add(EncodedRequest<Empty> request) {
        queue.addLast(request);
        queuedBytes += request.body().length;
        while (queuedBytes > MAX_QUEUED_BYTES) {
            removeOldest();
            droppedReports.increment();
        }
        sendQueued();
    }

    private EncodedRequest<Empty> removeOldest() {
        EncodedRequest<Empty> request = queue.removeFirst();
        queuedBytes -= request.body().length;
        return request;
    }

    private void sendQueued() {
        while (!backingOff && !queue.isEmpty() && callsInFlight < (failing ? 1 : MAX_CALLS_IN_FLIGHT)) {
            EncodedRequest<Empty> request = removeOldest();
            callsInFlight++;
            environment
                    .getNetwork()
                    .call(
                            endpoint,
                            adaptRequest(request),
                            WatchtowerClient.CALL_TIMEOUT,
                            result -> handleResult(request, result));
        }
    }

    /** Expands a compact bundle unless the watchtower has stated that it decodes those. */
    private EncodedRequest<Empty> adaptRequest(EncodedRequest<Empty> request) {
        if (featureLevel > 0 || !request.method().equals(WatchtowerMethods.REPORT_VOTES)) {
            return request;
        }
        VoteReport report = VoteReport.CODEC.decode(networkId, request.body());
        if (!CertificateBundle.isCompact(report.encodedBundle())) {
            return request;
        }
        pollFeatureLevel();
        var expanded = new CertificateBundle(CertificateBundle.CODEC
                .decode(networkId, report.encodedBundle())
                .certificates());
        return EncodedRequest.of(
                WatchtowerMethods.REPORT_VOTES, new VoteReport(report.conflictRefused(), expanded.encode()));
    }

    private void pollFeatureLevel() {
        if (environment.getMonotonicMillis() >= nextLevelPollMillis) {
            nextLevelPollMillis = environment.getMonotonicMillis() + LEVEL_POLL_INTERVAL.toMillis();
            environment
                    .getNetwork()
                    .call(
                            endpoint,
                            WatchtowerMethods.GET_FEATURE_LEVEL,
                            Empty.INSTANCE,
                            LEVEL_POLL_INTERVAL,
                            result -> {
                                if (result instanceof CallResult.Success<Long>(Long level)) {
                                    featureLevel = level;
                                }
                            });
        }
    }

    private void handleResult(EncodedRequest<Empty> request, CallResult<Empty> result) {
        callsInFlight--;
        if (!(result instanceof CallResult.Failure<Empty> failure)) {
            failing = false;
            backoff.reset();
        } else if (failure.code().isRetryable()) {
            queue.addFirst(request);
            queuedBytes += request.body().length;
            startBackoff();
        } else {
            // The watchtower may have been replaced by one of an earlier release.
            featureLevel = 0;
            droppedReports.increment();
        }
        sendQueued();
    }

    private void startBackoff() {
        failing = true;
        if (!backingOff) {
            backingOff = true;
            environment.schedule(backoff.nextDelay(), () -> {
                backingOff = false;
                sendQueued();
            });
        }
    }
}
