package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.outbox.CertificateStore;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.ledger.ReversalStatus;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.CallResult;

/** One attempt to mark reversed spends of one committee at its guarantors, and to certify or release their coins. */
final class CompletionRound {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);

    /** After this time, a spend that k operators have answered without a quorum is released, although others may still vote. */
    private static final Duration RELEASE_DELAY = Duration.ofMillis(300);

    private final Context context;
    private final CompletionWindow.Slot slot;
    private final Listener listener;
    private final List<RoundRequest> requests = new ArrayList<>();
    private int lockFetchCount;
    private int answeredCount;
    private int undecidedCount;
    private long startMillis;

    /** What all rounds of one gateway share. {@code ledger} must make one attempt per call. */
    record Context(
            Environment environment,
            Receiver receiver,
            LedgerClient ledger,
            LockFetcher locks,
            CertificateStore certificates,
            ReleaseService releases,
            List<CompletionForwarder> forwarders) {
        /** Forwards a reversal once, to each other group. If all their queues are full, a later round offers it again. */
        void forwardReversal(Item item) {
            if (!item.reversal.isForwarded) {
                for (CompletionForwarder forwarder : forwarders) {
                    if (!forwarder.isFull()) {
                        item.reversal.isForwarded = true;
                        forwarder.addReversal(
                                item.reversal, new CompletionRequest(item.spend.signedSpend(), item.spend.locks()));
                    }
                }
            }
        }

        Counter getAbandonedCounter(RefusalCode reason) {
            return environment
                    .getMetrics()
                    .getCounter(
                            "signonce_gateway_abandoned_completions_total",
                            "Reversed spends with neither a quorum nor a release, which are left to their wallets.",
                            "code",
                            reason.getExternalName());
        }
    }

    record Item(Reversal reversal, ReversedSpend spend) {}

    /** Receives the result for each reversal of the round. */
    @FunctionalInterface
    interface Listener {
        /** {@code obstacle} is null if another round would change nothing. */
        void onResult(Reversal reversal, @Nullable Obstacle obstacle);
    }

    CompletionRound(Context context, CompletionWindow.Slot slot, Listener listener) {
        this.context = context;
        this.slot = slot;
        this.listener = listener;
    }

    void start(List<Item> items) {
        List<Spend> spends =
                items.stream().map(item -> item.spend.signedSpend().spend()).toList();
        context.ledger.proveReversals(spends, result -> {
            if (result instanceof CallResult.Success<List<ReversalStatus>>(List<ReversalStatus> statuses)) {
                lockFetchCount = items.size();
                for (int index = 0; index < items.size(); index++) {
                    fetchLocks(items.get(index), statuses.get(index));
                }
            } else {
                slot.release();
                items.forEach(context::forwardReversal);
                items.forEach(item -> listener.onResult(item.reversal, Obstacle.LEDGER));
            }
        });
    }

    private void fetchLocks(Item item, ReversalStatus status) {
        boolean needsCertificate = status.status().certificate() == null;
        if (item.reversal.isInherited() && !needsCertificate) {
            // Recovery also returns finished entries, and a caller that needs the marks repeats its request.
            listener.onResult(item.reversal, null);
            finishLockFetch();
            return;
        }
        context.locks.fetchMissingLocks(item.spend, locks -> {
            ReversalProof proof = status.proof();
            if (locks == null || proof == null) {
                listener.onResult(item.reversal, Obstacle.PROOFS);
            } else {
                requests.add(
                        new RoundRequest(item, new Payment(item.spend.signedSpend(), locks), proof, needsCertificate));
            }
            finishLockFetch();
        });
    }

    private void finishLockFetch() {
        if (--lockFetchCount > 0) {
            return;
        }
        if (requests.isEmpty()) {
            slot.release();
            return;
        }
        startMillis = context.environment.getMonotonicMillis();
        undecidedCount = requests.size();
        List<ReversalProof> proofs =
                requests.stream().map(request -> request.proof).distinct().toList();
        context.receiver.collectCertificates(
                requests, new CollectionPurpose.Completion(proofs), VOTE_TIMEOUT, this::handleResults);
        context.environment.schedule(RELEASE_DELAY, this::releaseContestedSpends);
    }

    private void releaseContestedSpends() {
        for (RoundRequest request : requests) {
            if (!request.isDecided && request.needsCertificate && request.hasQuorumOfAnswers) {
                request.releaseCoins(outcome -> request.needsCertificate &= outcome != ReleaseOutcome.CONSUMED);
            }
        }
    }

    private void handleResults(List<CollectionResult<RoundRequest>> decided) {
        undecidedCount -= decided.size();
        if (undecidedCount == 0) {
            slot.release();
        }
        List<CollectionResult.Certified<RoundRequest>> certified = new ArrayList<>();
        List<Item> unproven = new ArrayList<>();
        for (CollectionResult<RoundRequest> result : decided) {
            Item item = result.request().item;
            result.request().isDecided = true;
            switch (result) {
                case CollectionResult.Certified<RoundRequest> quorum
                when quorum.request().needsCertificate -> certified.add(quorum);
                case CollectionResult.Certified<RoundRequest> _ -> listener.onResult(item.reversal, null);
                case CollectionResult.Refused<RoundRequest> refused
                when hasInvalidSuppliedLocks(refused) ->
                    unproven.add(new Item(item.reversal, new ReversedSpend(item.spend.signedSpend(), List.of())));
                case CollectionResult.Refused<RoundRequest> refused -> handleRefusal(refused);
            }
        }
        context.certificates.storeCertificates(
                certified,
                _ -> false,
                (stored, result) -> stored.forEach(request -> listener.onResult(
                        request.item.reversal, result == CertificateStore.Result.DURABLE ? null : Obstacle.PEERS)));
        if (!unproven.isEmpty()) {
            new CompletionRound(context, slot, listener).start(unproven);
        }
    }

    private static boolean hasInvalidSuppliedLocks(CollectionResult.Refused<RoundRequest> refused) {
        return !refused.request().item.spend.locks().isEmpty()
                && !refused.code().isRetryable()
                && refused.finalRefusalCount() == 0
                && refused.code() != RefusalCode.INVALID_SIGNATURE;
    }

    private void handleRefusal(CollectionResult.Refused<RoundRequest> refused) {
        RoundRequest request = refused.request();
        Reversal reversal = request.item.reversal;
        Obstacle obstacle = new Obstacle(
                refused.finalRefusalCount() > 0 ? Obstacle.Kind.CONTESTED : Obstacle.Kind.OPERATORS,
                refused.answeredMembers());
        boolean isRetryable = refused.code().isRetryable();
        if (isRetryable && request.needsCertificate && !request.hasQuorumOfAnswers) {
            context.forwardReversal(request.item);
        }
        boolean isContested = request.needsCertificate
                && refused.finalRefusalCount() > 0
                && (isRetryable
                        || refused.code() == RefusalCode.CONFLICT
                        || (refused.code() == RefusalCode.LOCK_EXPIRED
                                && request.payment.locks().size() > 1));
        if (isContested && reversal.obstacle != null && reversal.obstacle.kind() != Obstacle.Kind.CONTESTED) {
            // Uncontested reversals may be queued behind this one, so its result does not wait for the release.
            request.releaseCoins(_ -> {});
            listener.onResult(reversal, obstacle);
        } else if (isContested) {
            request.releaseCoins(outcome -> {
                boolean needsRound = switch (outcome) {
                    case UNAVAILABLE -> true;
                    // The reversal of the other spend, or the wallet, starts the next release.
                    case HELD -> isRetryable;
                    case CONSUMED, INVALID, LOCK_CLOSED -> isRetryable && !reversal.isMarked();
                };
                listener.onResult(reversal, needsRound ? obstacle : null);
            });
        } else if (isRetryable && (request.needsCertificate || !reversal.isMarked())) {
            listener.onResult(reversal, obstacle);
        } else {
            if (request.needsCertificate) {
                context.getAbandonedCounter(refused.code()).increment();
            }
            listener.onResult(reversal, null);
        }
    }

    /** One spend of the round. */
    private final class RoundRequest implements CertificateRequest {
        final Item item;
        final Payment payment;
        final ReversalProof proof;

        /** A spend whose coins the ledger has consumed needs only the marks. */
        boolean needsCertificate;

        boolean isDecided;
        boolean hasQuorumOfAnswers;

        RoundRequest(Item item, Payment payment, ReversalProof proof, boolean needsCertificate) {
            this.item = item;
            this.payment = payment;
            this.proof = proof;
            this.needsCertificate = needsCertificate;
        }

        void releaseCoins(Consumer<ReleaseOutcome> callback) {
            context.releases.releasePayment(new ReleaseRequest.ReversedPayment(payment, proof), callback);
        }

        @Override
        public Payment getPayment() {
            return payment;
        }

        /** A quorum of answers shows the guarantors' latency even if they are refusals. */
        @Override
        public void onQuorumAnswered() {
            long nowMillis = context.environment.getMonotonicMillis();
            hasQuorumOfAnswers = true;
            item.reversal.recordMarks(nowMillis);
            if (answeredCount++ == 0) {
                slot.recordLatency(nowMillis - startMillis);
            }
            if (answeredCount == requests.size()) {
                slot.release();
            }
        }
    }
}
