package org.signonce.client.guarantor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.MarkRequest;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** One request for the votes of one operator: splits the payments by shard and follows redirects. */
final class VoteCall {
    private static final int MAX_ATTEMPTS = 5;
    private static final long FIRST_RETRY_DELAY_MILLIS = 10;

    private final Environment environment;
    private final RecentTrees trees;
    private final OperatorRouter router;
    private final List<Payment> payments;

    /** Empty unless the payments are to be marked as reversed. */
    private final Map<Hash, ReversalProof> proofsBySpendId;

    private final long deadlineMillis;
    private final Consumer<List<VoteOutcome>> callback;

    VoteCall(
            Environment environment,
            RecentTrees trees,
            OperatorRouter router,
            List<Payment> payments,
            Map<Hash, ReversalProof> proofsBySpendId,
            Duration timeout,
            Consumer<List<VoteOutcome>> callback) {
        this.environment = environment;
        this.trees = trees;
        this.router = router;
        this.payments = List.copyOf(payments);
        this.deadlineMillis = environment.getMonotonicMillis() + timeout.toMillis();
        this.proofsBySpendId = proofsBySpendId;
        this.callback = callback;
    }

    void start() {
        sendByShard(IntStream.range(0, payments.size()).boxed().toList(), 1);
    }

    private void sendByShard(List<Integer> indexes, int attempt) {
        Map<Integer, List<Integer>> indexesByShard = new TreeMap<>();
        for (Integer index : indexes) {
            int shardIndex = router.findShardIndex(payments.get(index).spend().partitionKey());
            indexesByShard.computeIfAbsent(shardIndex, _ -> new ArrayList<>()).add(index);
        }
        indexesByShard.forEach((shardIndex, shardIndexes) -> {
            for (int start = 0; start < shardIndexes.size(); start += VoteRequest.MAX_PAYMENTS) {
                int end = Math.min(shardIndexes.size(), start + VoteRequest.MAX_PAYMENTS);
                send(router.getEndpoint(shardIndex), shardIndexes.subList(start, end), attempt);
            }
        });
    }

    private void send(Endpoint endpoint, List<Integer> indexes, int attempt) {

        List<Payment> batch = indexes.stream().map(payments::get).toList();
        VoteRequest request =
                new VoteRequest(router.getVersion(), router.getKnownLocks().omitKnownProofs(batch));
        environment.offloadIfLarge(
                batch.size(),
                () -> encodeRequest(request),
                encoded -> call(endpoint, request, encoded, indexes, attempt));
    }

    private EncodedRequest<VoteResponse> encodeRequest(VoteRequest request) {
        if (proofsBySpendId.isEmpty()) {
            return EncodedRequest.of(GuarantorMethods.VOTE, request);
        }
        List<ReversalProof> proofs = request.payments().stream()
                .map(payment -> Objects.requireNonNull(proofsBySpendId.get(payment.id())))
                .distinct()
                .toList();
        return EncodedRequest.of(GuarantorMethods.MARK_REVERSED, new MarkRequest(request, proofs));
    }

    private void call(
            Endpoint endpoint,
            VoteRequest request,
            EncodedRequest<VoteResponse> encoded,
            List<Integer> indexes,
            int attempt) {
        Duration timeout = Duration.ofMillis(Math.max(1, deadlineMillis - environment.getMonotonicMillis()));
        environment.getNetwork().call(endpoint, encoded, timeout, result -> {
            switch (result) {
                case CallResult.Success<VoteResponse>(VoteResponse response) ->
                    environment.offloadIfLarge(
                            indexes.size(),
                            () -> buildRoot(request, response),
                            root -> handleResponse(request, response, root.orElse(null), indexes, attempt));
                case CallResult.Failure<VoteResponse> failure -> {
                    router.refresh();
                    boolean overloaded = failure.code() == ErrorCode.OVERLOADED;
                    refuseAll(indexes, overloaded ? RefusalCode.OVERLOADED : RefusalCode.UNAVAILABLE);
                }
            }
        });
    }

    /** Also verifies the signature. The root keeps the result for the caller, who must still ask for it. */
    private Optional<SignedRoot> buildRoot(VoteRequest request, VoteResponse response) {
        List<Hash> spendIds = request.payments().stream().map(Payment::id).toList();
        Optional<SignedRoot> root =
                Optional.ofNullable(response.buildSignedRoot(trees::getOrBuildTree, router.getOperatorKey(), spendIds));
        root.ifPresent(SignedRoot::verify);
        return root;
    }

    private void handleResponse(
            VoteRequest request, VoteResponse response, @Nullable SignedRoot root, List<Integer> indexes, int attempt) {
        if (response.routingTable() != null) {
            router.update(response.routingTable());
        }
        List<VoteRefusal> refusals = response.refusals();
        List<VoteOutcome> outcomes = new ArrayList<>(indexes.size());
        List<Integer> retryIndexes = new ArrayList<>();
        boolean retriesAtOnce = router.getVersion() > request.routingVersion();
        int refusalCount = 0;
        for (int position = 0; position < indexes.size(); position++) {
            int index = indexes.get(position);
            if (refusalCount < refusals.size() && refusals.get(refusalCount).index() == position) {
                VoteRefusal refusal = refusals.get(refusalCount++);
                if (refusal.code() == RefusalCode.WRONG_SHARD || refusal.code() == RefusalCode.UNAVAILABLE) {
                    retryIndexes.add(index);
                } else if (refusal.code() == RefusalCode.PROOF_REQUIRED
                        && !VoteRequest.hasProofs(request.payments().get(position))) {
                    router.getKnownLocks().suspendOmission();
                    retryIndexes.add(index);
                    retriesAtOnce = true;
                } else {
                    outcomes.add(new VoteOutcome.Refused(index, refusal.code(), refusal.conflictingSpendId()));
                }
            } else if (root == null) {
                outcomes.add(new VoteOutcome.Refused(index, RefusalCode.UNAVAILABLE, null));
            } else {
                outcomes.add(new VoteOutcome.Voted(index, root.getVote(position - refusalCount)));
                if (VoteRequest.hasProofs(request.payments().get(position))) {
                    router.getKnownLocks().addLocks(payments.get(index));
                }
            }
        }
        if (!outcomes.isEmpty()) {
            callback.accept(outcomes);
        }
        if (!retryIndexes.isEmpty()) {
            retry(retryIndexes, retriesAtOnce, attempt);
        }
    }

    /** Without a redirect or a missing proof the shard is between two configurations, so the delay doubles. */
    private void retry(List<Integer> indexes, boolean atOnce, int attempt) {
        long delayMillis = atOnce ? 0 : FIRST_RETRY_DELAY_MILLIS << (attempt - 1);
        if (!atOnce) {
            router.refresh();
        }
        if (attempt >= MAX_ATTEMPTS || environment.getMonotonicMillis() + delayMillis >= deadlineMillis) {
            refuseAll(indexes, RefusalCode.UNAVAILABLE);
        } else {
            environment.schedule(Duration.ofMillis(delayMillis), () -> sendByShard(indexes, attempt + 1));
        }
    }

    private void refuseAll(List<Integer> indexes, RefusalCode code) {
        callback.accept(indexes.stream()
                .<VoteOutcome>map(index -> new VoteOutcome.Refused(index, code, null))
                .toList());
    }
}
