package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionPurpose;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.admission.ReturnBudget;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.ReturnObstacle;
import org.signonce.protocol.api.ledger.ReversalStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * One attempt to mark reversed spends of one committee and ledger partition at the guarantors, and to return the coins of the voided ones
 * through a certificate or a release. It stores nothing, because the ledger lists each spend until its coins are consumed.
 */
final class CompletionRound {
    private static final Duration VOTE_TIMEOUT = Duration.ofSeconds(2);

    /** A spend that k operators have answered without a quorum is released this long after the others could have answered too. */
    private static final Duration RELEASE_DELAY = Duration.ofMillis(300);

    private final Context context;
    private final Listener listener;
    private final int committeeId;
    private final List<RoundRequest> requests = new ArrayList<>();
    private int answeredCount;
    private int undecidedCount;
    private long startMillis;

    /** What all rounds of one gateway share. {@code ledger} must make one attempt per call. */
    record Context(
            Environment environment,
            Receiver receiver,
            LedgerClient ledger,
            ReleaseService releases,
            ReturnBudget budget,
            BooleanSupplier usesCompactBundles) {}

    /** @param reversal null for a spend whose marks no caller needs */
    record Item(ReversedSpend reversed, @Nullable Reversal reversal) {
        Spend getSpend() {
            return reversed.signedSpend().spend();
        }
    }

    interface Listener {
        /** Runs when the coins of {@code item} have not returned. A release may still follow, and with it a second call. */
        void onObstacle(Item item, ReturnObstacle obstacle);

        /** Runs once for each item. {@code isCompleted} if another round would return no more of its coins. */
        void onFinished(Item item, boolean isCompleted);

        /** Runs once, when every vote is in or overdue. {@code hasQuorum} if k operators have answered for any item. */
        void onVotesCollected(int committeeId, boolean hasQuorum);
    }

    CompletionRound(Context context, Listener listener, int committeeId) {
        this.committeeId = committeeId;
        this.context = context;
        this.listener = listener;
    }

    void start(List<Item> items) {
        List<Spend> spends = items.stream().map(Item::getSpend).toList();
        context.ledger.proveReversals(spends, result -> {
            if (result instanceof CallResult.Success<List<ReversalStatus>>(List<ReversalStatus> statuses)) {
                fetchLocks(items, statuses);
            } else {
                context.budget.recordFailedRound(committeeId);
                items.forEach(item -> failItem(item, ReturnObstacle.LEDGER));
            }
        });
    }

    private void fetchLocks(List<Item> items, List<ReversalStatus> statuses) {
        List<Hash> lockIds = items.stream()
                .filter(item -> item.reversed.locks().isEmpty())
                .flatMap(item -> item.getSpend().inputs().stream())
                .map(Input::lockId)
                .distinct()
                .toList();
        int partition =
                context.ledger.getRouting().getSpendPartition(items.getFirst().getSpend());
        context.ledger.proveLocks(partition, lockIds, result -> {
            Map<Hash, ProvenLock> locksById = new HashMap<>();
            if (result instanceof CallResult.Success<List<Optional<ProvenLock>>>(List<Optional<ProvenLock>> locks)) {
                IntStream.range(0, locks.size())
                        .forEach(index -> locks.get(index).ifPresent(lock -> locksById.put(lockIds.get(index), lock)));
            } else {
                context.budget.recordFailedRound(committeeId);
            }
            for (int index = 0; index < items.size(); index++) {
                addRequest(items.get(index), statuses.get(index), locksById);
            }
            collectVotes();
        });
    }

    private void addRequest(Item item, ReversalStatus status, Map<Hash, ProvenLock> locksById) {
        List<ProvenLock> locks = item.reversed.locks().isEmpty()
                ? item.getSpend().inputs().stream()
                        .map(input -> locksById.get(input.lockId()))
                        .filter(Objects::nonNull)
                        .toList()
                : item.reversed.locks();
        ReversalProof proof = status.proof();
        boolean needsCertificate = status.status().certificate() == null;
        if (item.reversal == null && !needsCertificate) {
            listener.onFinished(item, /* isCompleted= */ true);
        } else if (proof == null || locks.size() < item.getSpend().inputs().size()) {
            failItem(item, ReturnObstacle.LEDGER);
        } else {
            requests.add(
                    new RoundRequest(item, new Payment(item.reversed.signedSpend(), locks), proof, needsCertificate));
        }
    }

    private void collectVotes() {
        if (requests.isEmpty()) {
            return;
        }
        // A slow ledger is no reason for fewer returns: only they empty its list.
        startMillis = context.environment.getMonotonicMillis();
        undecidedCount = requests.size();
        context.budget.addVotingSpends(committeeId, undecidedCount);
        List<ReversalProof> proofs =
                requests.stream().map(request -> request.proof).distinct().toList();
        context.receiver.collectCertificates(
                requests, new CollectionPurpose.Completion(proofs), VOTE_TIMEOUT, this::handleResults);
    }

    /** In an overload the missing votes are probably only late, and a release costs a message to every operator. */
    private void releaseContestedSpends() {
        if (context.budget.isCongested()) {
            return;
        }
        for (RoundRequest request : requests) {
            if (!request.isDecided && request.needsCertificate && request.hasQuorumOfAnswers) {
                request.releaseCoins(result -> request.needsCertificate &= result.outcome() != ReleaseOutcome.CONSUMED);
            }
        }
    }

    private void handleResults(List<CollectionResult<RoundRequest>> decided) {
        undecidedCount -= decided.size();
        context.budget.addVotingSpends(committeeId, -decided.size());
        if (undecidedCount == 0) {
            if (answeredCount == 0) {
                recordMissingQuorum();
            }
            listener.onVotesCollected(committeeId, answeredCount > 0);
        }
        List<CollectionResult.Certified<RoundRequest>> certified = new ArrayList<>();
        List<Item> unproven = new ArrayList<>();
        for (CollectionResult<RoundRequest> result : decided) {
            Item item = result.request().item;
            result.request().isDecided = true;
            switch (result) {
                case CollectionResult.Certified<RoundRequest> quorum
                when quorum.request().needsCertificate -> certified.add(quorum);
                case CollectionResult.Refused<RoundRequest> refused
                when hasInvalidSuppliedLocks(refused) ->
                    unproven.add(new Item(new ReversedSpend(item.reversed.signedSpend(), List.of()), item.reversal));
                case CollectionResult.Refused<RoundRequest> refused
                when refused.request().needsCertificate -> handleRefusal(refused);
                case CollectionResult.Certified<RoundRequest> _, CollectionResult.Refused<RoundRequest> _ ->
                    listener.onFinished(item, /* isCompleted= */ true);
            }
        }
        if (!certified.isEmpty()) {
            submitCertificates(certified);
        }
        if (!unproven.isEmpty()) {
            new CompletionRound(context, listener, committeeId).start(unproven);
        }
    }

    /** A round that has timed out may have used the operators' capacity all the same. */
    private void recordMissingQuorum() {
        long elapsedMillis = context.environment.getMonotonicMillis() - startMillis;
        context.budget.recordFailedRound(committeeId);
        if (elapsedMillis >= VOTE_TIMEOUT.toMillis()) {
            context.budget.recordRound(committeeId, requests.size(), elapsedMillis);
        }
    }

    private void submitCertificates(List<CollectionResult.Certified<RoundRequest>> certified) {
        List<Certificate> certificates =
                certified.stream().map(CollectionResult.Certified::certificate).toList();
        boolean isCompact = context.usesCompactBundles.getAsBoolean();
        int partition = context.ledger
                .getRouting()
                .getSpendPartition(certificates.getFirst().spend());
        context.environment.offloadIfLarge(
                certificates.size(),
                () -> new CertificateBundle(certificates).encode(isCompact),
                bundle -> context.ledger.submitBundle(partition, bundle, result -> handleReceipt(certified, result)));
    }

    private void handleReceipt(List<CollectionResult.Certified<RoundRequest>> certified, CallResult<Receipt> result) {
        for (int index = 0; index < certified.size(); index++) {
            Item item = certified.get(index).request().item;
            if (!(result instanceof CallResult.Success<Receipt>(Receipt receipt))) {
                failItem(item, ReturnObstacle.LEDGER);
            } else if (receipt.decisions().get(index).outcome().isRefusal()) {
                failItem(item, ReturnObstacle.HELD);
            } else {
                listener.onFinished(item, /* isCompleted= */ true);
            }
        }
    }

    private static boolean hasInvalidSuppliedLocks(CollectionResult.Refused<RoundRequest> refused) {
        return !refused.request().item.reversed.locks().isEmpty()
                && !refused.code().isRetryable()
                && refused.finalRefusalCount() == 0
                && refused.code() != RefusalCode.INVALID_SIGNATURE;
    }

    private void handleRefusal(CollectionResult.Refused<RoundRequest> refused) {
        RoundRequest request = refused.request();
        boolean isRetryable = refused.code().isRetryable();
        if (refused.finalRefusalCount() == 0) {
            failItem(
                    request.item,
                    isRetryable
                            ? new ReturnObstacle(ReturnObstacle.Kind.OPERATORS, refused.answeredMembers())
                            : ReturnObstacle.HELD);
            return;
        }
        // The release may outlast the spend's lease, and other spends may wait for this one's result. A final refusal
        // comes before
        // all operators have answered. Those that have differ in each round, so no two spends would share that
        // obstacle.
        listener.onObstacle(
                request.item,
                isRetryable
                        ? new ReturnObstacle(ReturnObstacle.Kind.CONTESTED, refused.answeredMembers())
                        : ReturnObstacle.RELEASING);
        if (isRetryable && !request.hasQuorumOfAnswers) {
            // A release needs the statements of k operators too.
            listener.onFinished(request.item, /* isCompleted= */ false);
            return;
        }
        request.releaseCoins(result -> {
            if (result.outcome() == ReleaseOutcome.CONSUMED || isRetryable) {
                listener.onFinished(request.item, /* isCompleted= */ result.outcome() == ReleaseOutcome.CONSUMED);
            } else if (result.outcome() == ReleaseOutcome.UNAVAILABLE) {
                failItem(request.item, new ReturnObstacle(ReturnObstacle.Kind.CONTESTED, result.statedMembers()));
            } else {
                failItem(request.item, ReturnObstacle.HELD);
            }
        });
    }

    private void failItem(Item item, ReturnObstacle obstacle) {
        listener.onObstacle(item, obstacle);
        listener.onFinished(item, obstacle.equals(ReturnObstacle.HELD));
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

        void releaseCoins(Consumer<ReleaseRound.Result> callback) {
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
            if (item.reversal != null) {
                item.reversal.recordMarks(nowMillis);
            }
            if (answeredCount++ == 0) {
                context.budget.recordRound(committeeId, requests.size(), nowMillis - startMillis);
                context.environment.schedule(
                        RELEASE_DELAY.plusMillis(nowMillis - startMillis),
                        CompletionRound.this::releaseContestedSpends);
            }
        }
    }
}
