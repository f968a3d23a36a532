package org.signonce.client.receiver;

import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AnnouncementTable;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Metrics;

/**
 * Turns payments into certificates, trusting no guarantor: it verifies the lock proofs, the owner's signature and every
 * vote itself, keeps an upper bound on ledger time, and streams all votes to the watchtowers. Neither the ledger nor a
 * watchtower is on the payment path. The caller stores each certificate durably and submits it to the ledger.
 *
 * <p>Used on the environment's event loop.
 */
public final class Receiver {
    /** Calls outlast short deadlines, so that late votes still reach the watchtowers. */
    private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final NetworkDirectory directory;
    private final BatchValidator validator;
    private final LedgerTimeBound timeBound;
    private final TimeBoundPoller timePoller;
    private final CommitteeRegistry registry;
    private final RevocationPoller revocationPoller;
    private final GuarantorClient guarantors;
    private final WatchtowerClient watchtowers;
    private final VoteRound.Context roundContext;
    private final Map<Integer, VoteRound.CommitteeState> statesByCommitteeId = new HashMap<>();
    private final int minQuorumOverlap;

    private record SingleRequest(Payment payment) implements CertificateRequest {
        @Override
        public Payment getPayment() {
            return payment;
        }
    }

    /** The time rule at one instant. */
    @FunctionalInterface
    public interface TimeCheck {
        /** Checks that {@code payment} may be accepted at that instant. */
        Validation validatePayment(Payment payment);

        /**
         * Returns null if {@code payment} may be accepted at that instant.
         *
         * @deprecated use {@link #validatePayment}
         */
        @Deprecated
        default @Nullable RefusalCode checkPayment(Payment payment) {
            return Validation.toRefusalCode(validatePayment(payment));
        }
    }

    public Receiver(Environment environment, NetworkDirectory directory, ReceiverOptions options) {
        this.environment = environment;
        this.directory = directory;
        this.minQuorumOverlap = options.minQuorumOverlap();
        this.validator = new BatchValidator(environment, directory.parameters());
        this.guarantors = new GuarantorClient(environment, directory);
        this.watchtowers = new WatchtowerClient(environment, directory);
        LedgerClient ledger = new LedgerClient(environment, directory, Duration.ZERO);
        this.timeBound = new LedgerTimeBound(environment);
        this.timePoller = new TimeBoundPoller(environment, directory, ledger, options.trustedGateways(), timeBound);
        this.registry = new CommitteeRegistry(environment, directory, ledger, this::addOperator);
        this.revocationPoller =
                new RevocationPoller(environment, directory, options.trustedGateways(), guarantors, registry);
        Metrics metrics = environment.getMetrics();
        this.roundContext = new VoteRound.Context(
                environment,
                options,
                guarantors,
                registry,
                new VoteReporter(environment, directory, watchtowers),
                metrics.getCounter("signonce_receiver_requested_votes_total", "Votes requested from operators."),
                metrics.getCounter("signonce_receiver_invalid_votes_total", "Votes with an invalid signature."),
                metrics.getCounter("signonce_receiver_hedged_rounds_total", "Batches that outlasted the hedge delay."));
    }

    /** Starts following the ledger's time, registry, revocations and announcements, and the watchtowers' convictions. */
    public void start() {
        timePoller.startPolling();
        registry.startPolling();
        revocationPoller.startPolling();
        getAnnouncements()
                .addListener(announcement ->
                        guarantors.prefetch(announcement.operator().key()));
        getAnnouncements().startPolling();
        watchtowers.subscribeToConvictions(registry::addConviction, registry::addReadFeed);
    }

    /** Connects to the operators of {@code committee}, so that its first payment need not. */
    public void connectToCommittee(Committee committee) {
        committee.operators().forEach(guarantors::prefetch);
    }

    public AnnouncementTable getAnnouncements() {
        return guarantors.getAnnouncements();
    }

    public LedgerTimeBound getTimeBound() {
        return timeBound;
    }

    public GuarantorClient getGuarantors() {
        return guarantors;
    }

    public CommitteeRegistry getRegistry() {
        return registry;
    }

    /** Returns whether the ledger or a trusted gateway has listed the revoked voting keys since the start. */
    public boolean hasReadRevocations() {
        return revocationPoller.hasAnswer();
    }

    /** Returns whether that list is recent enough for accepting payments. */
    public boolean hasCurrentRevocations() {
        return revocationPoller.isCurrent();
    }

    /** Applies {@link #checkMembers} and {@link #checkFloors}. */
    public Validation checkCommittee(Spend spend, int extraVotes) {
        return checkMembers(spend, extraVotes) instanceof Validation.Refused refused ? refused : checkFloors(spend);
    }

    /**
     * Checks that the committee of {@code spend} is known and has enough members whose votes count for {@code extraVotes}. The
     * refusal of an unknown committee is final only after {@link CommitteeRegistry#resolveUnknownCommittee}.
     */
    public Validation checkMembers(Spend spend, int extraVotes) {
        Committee committee = registry.findCommittee(spend.committeeId());
        if (committee == null) {
            return Validation.ofRefusal(registry.isCurrent() ? RefusalCode.UNKNOWN_COMMITTEE : RefusalCode.UNAVAILABLE);
        }
        int eligibleCount = registry.countEligibleMembers(committee, spend.isToOwner());
        return Validation.require(committee.threshold() + extraVotes <= eligibleCount, RefusalCode.INSUFFICIENT_VOTES);
    }

    /** Returns the committees whose payments to a merchant pass {@link #checkCommittee} without extra votes. */
    public List<Integer> listAcceptedCommitteeIds() {
        return registry.listCommittees().stream()
                .filter(committee -> committee.getQuorumOverlap() >= minQuorumOverlap
                        && registry.countEligibleMembers(committee, /* isSpendToOwner= */ false)
                                >= committee.threshold())
                .map(Committee::id)
                .toList();
    }

    /** Returns whether {@code extraVotes} needs more members than the committee of {@code spend} has, which never changes. */
    public boolean exceedsCommitteeSize(Spend spend, int extraVotes) {
        Committee committee = registry.findCommittee(spend.committeeId());
        return committee != null && committee.threshold() + extraVotes > committee.size();
    }

    /**
     * Checks that the committee of {@code spend} meets this receiver's floor on 2k - n. A spend to its owner is exempt, so
     * that funds can leave a weak committee. The network's floor applies only to new locks, and the ledger enforces it.
     *
     * <p>Convictions do not lower 2k - n: a certificate of k unconvicted members shares that many with any other.
     */
    public Validation checkFloors(Spend spend) {
        Committee committee = registry.findCommittee(spend.committeeId());
        return Validation.require(
                (committee != null && committee.getQuorumOverlap() >= minQuorumOverlap) || spend.isToOwner(),
                RefusalCode.INSUFFICIENT_VOTES);
    }

    /**
     * Returns the rule for this instant: the time bound, the accept margin and {@code backlogAgeMillis} must together
     * stay below every input's fallback time, and the list of revoked voting keys must be current. Check before collecting votes, and again at the moment of acceptance.
     *
     * @param backlogAgeMillis how long the caller's oldest certificate has waited for the ledger's receipt
     */
    public TimeCheck createTimeCheck(long backlogAgeMillis) {
        OptionalLong boundMillis = timeBound.getBoundMillis();
        if (boundMillis.isEmpty()) {
            return _ -> Validation.ofRefusal(RefusalCode.NO_TIME_BOUND);
        }
        if (!hasCurrentRevocations()) {
            return _ -> Validation.ofRefusal(RefusalCode.UNAVAILABLE);
        }
        long horizonMillis = boundMillis.getAsLong() + directory.parameters().acceptMarginMillis() + backlogAgeMillis;
        long wallClockExcessMillis = timeBound.getWallClockExcessMillis();
        return payment -> {
            long fallbackTimeMillis = payment.getEarliestFallbackTimeMillis();
            if (horizonMillis < fallbackTimeMillis) {
                return Validation.VALID;
            }
            if (horizonMillis - wallClockExcessMillis >= fallbackTimeMillis) {
                return Validation.ofRefusal(RefusalCode.LOCK_EXPIRED);
            }
            // Only a step of the wall clock stands in the way, and a fresh answer will undo it.
            timePoller.refreshBound();
            return Validation.ofRefusal(RefusalCode.NO_TIME_BOUND);
        };
    }

    /**
     * Checks one payment against {@code terms}, the floor on 2k - n and the time rule, and collects its certificate.
     *
     * @param backlogAgeMillis as for {@link #createTimeCheck}
     */
    public void receivePayment(
            Payment payment,
            PaymentTerms terms,
            LongSupplier backlogAgeMillis,
            Duration timeout,
            Consumer<CollectionResult<CertificateRequest>> callback) {
        CertificateRequest request = new SingleRequest(payment);
        Supplier<Validation> check = () -> {
            Validation time = createTimeCheck(backlogAgeMillis.getAsLong()).validatePayment(payment);
            return time instanceof Validation.Refused ? time : checkCommittee(payment.spend(), 0);
        };
        Validation validation =
                terms.checkSpend(payment.spend()) instanceof Validation.Refused refused ? refused : check.get();
        if (validation instanceof Validation.Refused(RefusalCode refusal)) {
            Consumer<RefusalCode> refuse = code -> callback.accept(new CollectionResult.Refused<>(request, code));
            if (refusal == RefusalCode.UNKNOWN_COMMITTEE) {
                registry.resolveUnknownCommittee(payment.spend().committeeId(), timeout, refuse);
            } else {
                environment.execute(() -> refuse.accept(refusal));
            }
            return;
        }
        collectCertificates(
                List.of(request),
                CollectionPurpose.ACCEPTANCE,
                timeout,
                results -> callback.accept(
                        switch (check.get()) {
                            case Validation.Valid _ -> results.getFirst();
                            case Validation.Refused(RefusalCode code) -> new CollectionResult.Refused<>(request, code);
                        }));
    }

    /**
     * Validates a batch of payments of one committee and collects their certificates. Each result is passed to {@code
     * listener} once, as soon as it is decided, together with the others that were decided by the same answer. The
     * caller checks the payee, amount, payment ID, committee and time.
     *
     * @param timeout how long to wait for an operator; values below two seconds count as two seconds
     */
    public <T extends CertificateRequest> void collectCertificates(
            List<T> batch, CollectionPurpose purpose, Duration timeout, Consumer<List<CollectionResult<T>>> listener) {
        Arguments.requireInRange("batch size", batch.size(), 1, CertificateBundle.MAX_CERTIFICATES);
        int committeeId = batch.getFirst().getPayment().spend().committeeId();
        if (batch.stream().anyMatch(request -> request.getPayment().spend().committeeId() != committeeId)) {
            throw new IllegalArgumentException("every payment of a batch must be of committee " + committeeId);
        }
        Duration callTimeout = Collections.max(List.of(timeout, MIN_CALL_TIMEOUT));
        validator.validateRequests(
                batch, purpose, validated -> startRound(committeeId, validated, purpose, callTimeout, listener));
    }

    private <T extends CertificateRequest> void startRound(
            int committeeId,
            BatchValidator.Result<T> requests,
            CollectionPurpose purpose,
            Duration callTimeout,
            Consumer<List<CollectionResult<T>>> listener) {
        Committee committee = registry.findCommittee(committeeId);
        if (committee == null) {
            // A valid lock proof shows that the committee exists, even if the registry lags.
            requests.valid()
                    .forEach(request ->
                            requests.refused().add(new CollectionResult.Refused<>(request, RefusalCode.UNAVAILABLE)));
        } else if (!requests.valid().isEmpty()) {
            VoteRound.CommitteeState state = statesByCommitteeId.computeIfAbsent(
                    committeeId, _ -> new VoteRound.CommitteeState(committee, roundContext.options()));
            requests.valid().forEach(CertificateRequest::onValidated);
            new VoteRound<>(roundContext, state, purpose, requests.valid(), requests.batch(), callTimeout, listener)
                    .start();
        }
        if (!requests.refused().isEmpty()) {
            listener.accept(requests.refused());
        }
    }

    private void addOperator(OperatorRecord operator) {
        guarantors.addJoinedOperator(operator);
        guarantors.prefetch(operator.key());
    }
}
