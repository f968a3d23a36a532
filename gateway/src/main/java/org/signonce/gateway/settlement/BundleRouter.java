package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRelay;
import org.signonce.client.ledger.RelayRotation;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.CertificateEffect;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends certificate bundles to one ledger partition: directly, or through relays while this gateway is cut off from it.
 *
 * <p>The gateway is cut off if a direct probe fails that began after a relay's probe had succeeded. So the end of a ledger
 * outage sends no bundle through a relay. See journal/bugs/certificates-of-cut-off-gateways.md.
 */
final class BundleRouter {
    private static final Logger LOGGER = LoggerFactory.getLogger(BundleRouter.class);

    /** The least time between two checks of the route, and the wait for a receipt that starts one. */
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    private final Environment environment;
    private final NetworkParameters parameters;
    private final LedgerClient ledger;
    private final RelayFinder relays;
    private final int partition;
    private final Set<Submission> directSubmissions = new LinkedHashSet<>();
    private boolean isCutOff;
    private boolean isChecking;
    private boolean isCheckRequested;

    private static final class Submission {
        final byte[] bundle;
        final Consumer<CallResult<Receipt>> callback;

        Submission(byte[] bundle, Consumer<CallResult<Receipt>> callback) {
            this.bundle = bundle;
            this.callback = callback;
        }
    }

    /** {@code ledger} must make one attempt per call. */
    BundleRouter(
            Environment environment,
            NetworkParameters parameters,
            LedgerClient ledger,
            RelayFinder relays,
            int partition) {
        this.environment = environment;
        this.parameters = parameters;
        this.ledger = ledger;
        this.relays = relays;
        this.partition = partition;
    }

    boolean isCutOff() {
        return isCutOff;
    }

    /** Passes a verified receipt or a failure to {@code callback}, once. */
    void submitBundle(byte[] bundle, Consumer<CallResult<Receipt>> callback) {
        Submission submission = new Submission(bundle, callback);
        if (isCutOff) {
            relaySubmission(submission);
            return;
        }
        directSubmissions.add(submission);
        Cancellable checkTimer = environment.schedule(CHECK_INTERVAL, this::checkRoute);
        ledger.submitBundle(partition, bundle, result -> {
            if (result instanceof CallResult.Success && !isCutOff) {
                checkTimer.cancel();
                relays.clearRelays();
            }
            if (directSubmissions.remove(submission)) {
                callback.accept(result);
            }
        });
    }

    private void checkRoute() {
        isCheckRequested = isChecking;
        if (isChecking) {
            return;
        }
        isChecking = true;
        boolean hadRelay = relays.hasRelay();
        ledger.getTimeMillis(partition, result -> {
            boolean isUnreachable =
                    result instanceof CallResult.Failure<Long> failure && failure.code() != ErrorCode.OVERLOADED;
            if (!isUnreachable) {
                isCutOff = false;
                relays.clearRelays();
            } else {
                // The known relays may all be dishonest, so the search continues.
                relays.probeCandidates();
                if (hadRelay && !isCutOff) {
                    switchToRelays();
                }
            }
            environment.schedule(CHECK_INTERVAL, () -> {
                isChecking = false;
                if (isCheckRequested || isCutOff || (isUnreachable && !directSubmissions.isEmpty())) {
                    checkRoute();
                }
            });
        });
    }

    private void switchToRelays() {
        LOGGER.warn(
                "ledger partition {} is unreachable from this gateway; other nodes relay its certificates", partition);
        isCutOff = true;
        directSubmissions.forEach(this::relaySubmission);
        directSubmissions.clear();
    }

    private void relaySubmission(Submission submission) {
        environment.offload(() -> readCommitteeIds(submission.bundle), committeeIds -> {
            RelayRotation.Candidate relay = relays.selectRelay(committeeIds);
            if (relay != null) {
                relayBundle(relay, submission);
                return;
            }
            isCutOff &= relays.hasRelay();
            // This code moves the bundle behind those of other committees, which may have a relay.
            submission.callback.accept(new CallResult.Failure<>(
                    ErrorCode.FAILED_PRECONDITION, "no relay serves committees " + committeeIds));
        });
    }

    /** The ledger sees only the relay's certificate, so a claim needs the endorsement to rank first. */
    private void relayBundle(RelayRotation.Candidate relay, Submission submission) {
        Consumer<CallResult<Receipt>> callback = result -> {
            relays.finishCall(relay, result instanceof CallResult.Success);
            submission.callback.accept(result);
        };
        callRelay(
                relay.endpoint(),
                RelayMethods.SUBMIT_CERTIFICATES,
                submission.bundle,
                submission.bundle,
                CallResult.forwardFailure(callback, receipt -> {
                    Endorsement endorsement = ledger.endorseClaims(submission.bundle, receipt);
                    if (endorsement == null) {
                        callback.accept(new CallResult.Success<>(receipt));
                    } else {
                        callRelay(
                                relay.endpoint(),
                                RelayMethods.SUBMIT_ENDORSED_CERTIFICATES,
                                endorsement,
                                endorsement.encode(),
                                result -> callback.accept(result.map(_ -> receipt)));
                    }
                }));
    }

    /** @param submitted the bytes that the receipt must cover */
    private <Q> void callRelay(
            Endpoint relay,
            Method<RelayMethods.Request<Q>, Receipt> method,
            Q request,
            byte[] submitted,
            Consumer<CallResult<Receipt>> callback) {
        environment
                .getNetwork()
                .call(
                        relay,
                        method,
                        new RelayMethods.Request<>(partition, request),
                        LedgerRelay.SUBMISSION_TIMEOUT,
                        result -> {
                            if (result instanceof CallResult.Success<Receipt>(Receipt receipt)
                                    && receipt.verify(parameters, submitted)) {
                                // The failure's code moves the bundle behind the others, in case the relay is honest.
                                callback.accept(
                                        receipt.decisions().stream().allMatch(BundleRouter::isConclusive)
                                                ? result
                                                : new CallResult.Failure<>(
                                                        ErrorCode.FAILED_PRECONDITION,
                                                        "relay %s returned a receipt without a conclusive decision"
                                                                .formatted(relay)));
                                return;
                            }
                            boolean isOverloaded = result instanceof CallResult.Failure<Receipt> failure
                                    && failure.code() == ErrorCode.OVERLOADED;
                            callback.accept(new CallResult.Failure<>(
                                    isOverloaded ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE,
                                    "relay %s returned no valid receipt".formatted(relay)));
                        });
    }

    /**
     * Returns whether only the certificate's own partition gives {@code decision}, and never changes it. A receipt names neither its
     * partition, its method nor its time, so a relay can get any other decision from the wrong partition or method, or replay it.
     */
    private static boolean isConclusive(Decision decision) {
        return decision.outcome().getCertificateEffect() != CertificateEffect.NONE
                || decision.outcome() == Outcome.LOCK_RECLAIMED;
    }

    private Set<Integer> readCommitteeIds(byte[] bundle) {
        return CertificateBundle.readSpends(new ByteReader(parameters.networkId(), bundle)).stream()
                .map(signed -> signed.spend().committeeId())
                .collect(Collectors.toSet());
    }
}
