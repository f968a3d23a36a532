package org.signonce.client.deferred;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Environment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The offline part of one terminal: it decides which taps to defer, stores them and has them collected. Used on the event loop. See
 * docs/offline.md.
 */
public final class OfflineGate {
    /** Bounds memory, about 1 kB each. */
    private static final int MAX_PENDING_TAPS = 100_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(OfflineGate.class);

    /** A terminal without limits only collects what it has deferred earlier. */
    private record Settings(OfflineLimits limits, PolicyPoller policy) {}

    /** The terminal's reversals. */
    public interface Reverser {
        /** Returns whether an earlier process has logged the reversal of {@code payment}. */
        boolean hasReversal(Payment payment);

        /** Runs {@code onDurable} once the reversal is logged, and before it is sent. */
        void reversePayment(Payment payment, Runnable onDurable);
    }

    private static final DeferredOutcome LOST_TO_CONFLICT =
            new DeferredOutcome(DeferredOutcome.Status.LOST, RefusalCode.CONFLICT, null);

    private final NetworkParameters parameters;
    private final SpendValidator validator;
    private final DeferredLog log;
    private final DeferredSender sender;
    private final Reverser reverser;
    private final @Nullable Settings settings;

    private OfflineGate(
            Environment environment,
            NetworkParameters parameters,
            GatewayRouter router,
            GatewayCredential credential,
            @Nullable OfflineLimits limits,
            Reverser reverser) {
        this.reverser = reverser;
        this.parameters = parameters;
        validator = new SpendValidator(parameters);
        log = new DeferredLog(environment, parameters.networkId());
        sender = new DeferredSender(environment, router, credential, this::finishTaps);
        for (OfflinePayment payment : List.copyOf(log.getPending())) {
            Spend spend = payment.spend();
            if (!spend.payee().key().equals(credential.merchant())
                    || spend.paymentId().terminalId() != credential.terminalId()) {
                throw new IllegalArgumentException(
                        "the log holds a deferred tap of merchant=%s terminalId=%d, which has no credential"
                                .formatted(
                                        spend.payee().key(), spend.paymentId().terminalId()));
            }
            if (reverser.hasReversal(payment.payment())) {
                recordOutcomes(List.of(new DeferredTap(payment, LOST_TO_CONFLICT)));
            } else {
                sender.add(payment);
            }
        }
        settings = limits == null ? null : new Settings(limits, new PolicyPoller(environment, router, credential));
    }

    /** Resumes the collection of the stored taps. Returns null for a terminal that has no {@code limits} and never had any. */
    public static @Nullable OfflineGate open(
            Environment environment,
            NetworkParameters parameters,
            GatewayRouter router,
            GatewayCredential credential,
            @Nullable OfflineLimits limits,
            Reverser reverser) {
        return limits == null && !DeferredLog.exists(environment)
                ? null
                : new OfflineGate(environment, parameters, router, credential, limits, reverser);
    }

    /** Returns whether the terminal is offline and would defer a tap of {@code amount}. */
    public boolean canDefer(long amount) {
        return settings != null && settings.policy().isOffline() && checkLimits(amount) == null;
    }

    /** Returns the end of the consent that an invoice asks for. Requires {@link #canDefer}. */
    public long computeConsentEndMillis() {
        Settings present = Objects.requireNonNull(settings);
        return present.policy().getTimeBoundMillis()
                + present.limits().consentDuration().toMillis();
    }

    /** Notes the coins of an online tap, which no offline tap may use again. A forgery must not block the true owner's coins. */
    public void recordOnlineTap(Payment payment) {
        if (settings != null && isValid(payment)) {
            log.appendSeenCoins(payment.spend());
        }
    }

    /** Runs {@code onDurable} once the coins of all taps so far would be seen after a power loss. */
    public void awaitSeenCoins(Runnable onDurable) {
        log.awaitRecords(onDurable);
    }

    public void recordOnlineOutcome(PaymentOutcome outcome) {
        if (settings != null) {
            settings.policy().recordOutcome(outcome);
        }
    }

    /**
     * Decides a payment that matches its invoice. Returns null if the tap is deferred, and then runs {@code onDurable} once it is stored.
     */
    public @Nullable OfflineRefusal deferTap(OfflinePayment payment, Runnable onDurable) {
        if (!isValid(payment.payment())) {
            return OfflineRefusal.INVALID_PAYMENT;
        }
        if (log.hasSeenCoins(payment.spend())) {
            return OfflineRefusal.COINS_SEEN;
        }
        OfflineRefusal refusal = checkLimits(payment.spend().amount());
        refusal = refusal != null ? refusal : checkTerms(payment);
        if (refusal == null) {
            log.appendTap(payment, () -> {
                sender.add(payment);
                onDurable.run();
            });
        } else {
            // Its reversal will take the coins.
            log.appendSeenCoins(payment.spend());
        }
        return refusal;
    }

    /**
     * Returns whether the terminal reverses a payment after {@code refusal}, so that its wallet need not wait for the end of the consent. The
     * reversal of coins that were seen before would return them to their owner, and so lose the earlier tap.
     */
    public static boolean needsReversal(OfflineRefusal refusal) {
        return refusal != OfflineRefusal.WRONG_INVOICE
                && refusal != OfflineRefusal.INVALID_PAYMENT
                && refusal != OfflineRefusal.COINS_SEEN;
    }

    public OfflineStatus getStatus() {
        return new OfflineStatus(
                settings != null && settings.policy().isOffline(),
                settings != null && settings.policy().hasPolicy(),
                log.getPending().size(),
                log.getPendingAmount(),
                sender.getBlockedCount(),
                log.getLostCount(),
                log.getLostAmount());
    }

    /** Returns the latest lost taps and then the pending ones, each the oldest first. */
    public List<DeferredTap> listTaps() {
        return Stream.concat(
                        log.listLosses().stream(),
                        log.getPending().stream()
                                .map(payment -> new DeferredTap(payment, sender.getLastOutcome(payment))))
                .toList();
    }

    /** Stops collecting, and runs {@code onDurable} once the log is durable and sealed. */
    public void close(Runnable onDurable) {
        sender.stop();
        log.awaitDurable(onDurable);
    }

    private boolean isValid(Payment payment) {
        return !(validator.validatePayment(payment) instanceof Validation.Refused);
    }

    /** A blocked tap counts like a lost one. Otherwise one cheater could use up the total until the fallback time of its lock. */
    private @Nullable OfflineRefusal checkLimits(long amount) {
        if (settings == null || !settings.policy().hasPolicy()) {
            return OfflineRefusal.NO_POLICY;
        }
        if (amount > settings.limits().maxTapAmount()) {
            return OfflineRefusal.TAP_LIMIT;
        }
        long remainingAmount =
                settings.limits().maxTotalAmount() - (log.getPendingAmount() - sender.getBlockedAmount());
        return amount > remainingAmount || log.getPending().size() >= MAX_PENDING_TAPS
                ? OfflineRefusal.TOTAL_LIMIT
                : null;
    }

    private @Nullable OfflineRefusal checkTerms(OfflinePayment payment) {
        PolicyPoller policy = Objects.requireNonNull(settings).policy();
        long minEndMillis = policy.getTimeBoundMillis()
                + settings.limits().consentDuration().toMillis() / 2;
        if (!payment.verifyConsent()) {
            return OfflineRefusal.INVALID_CONSENT;
        } else if (policy.isDenied(payment.spend().owner())) {
            return OfflineRefusal.OWNER_DENIED;
        } else if (!policy.acceptsCommittee(payment.spend().committeeId())) {
            return OfflineRefusal.COMMITTEE_NOT_ACCEPTED;
        } else if (payment.consentEndMillis() < minEndMillis) {
            return OfflineRefusal.CONSENT_TOO_SHORT;
        }
        long lastAcceptMillis = payment.payment().getEarliestFallbackTimeMillis() - parameters.acceptMarginMillis();
        return payment.consentEndMillis() < lastAcceptMillis ? null : OfflineRefusal.LOCK_EXPIRES;
    }

    private void finishTaps(List<DeferredTap> taps) {
        List<DeferredTap> finished = new ArrayList<>();
        for (DeferredTap tap : taps) {
            if (tap.outcome().equals(DeferredOutcome.NEEDS_REVERSAL)) {
                reverser.reversePayment(
                        tap.payment().payment(),
                        () -> recordOutcomes(List.of(new DeferredTap(tap.payment(), LOST_TO_CONFLICT))));
            } else {
                finished.add(tap);
            }
        }
        recordOutcomes(finished);
    }

    private void recordOutcomes(List<DeferredTap> finished) {
        log.appendOutcomes(finished);
        for (DeferredTap tap : finished) {
            if (tap.outcome().status() == DeferredOutcome.Status.LOST) {
                Spend spend = tap.payment().spend();
                LOGGER.info(
                        "A deferred tap is lost: paymentId={} amount={} code={}",
                        spend.paymentId(),
                        spend.amount(),
                        tap.outcome().code());
            }
        }
    }
}
