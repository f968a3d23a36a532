package org.signonce.client.guarantor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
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
    private final NetworkId networkId;
    private final KnownLocks knownLocks;
    private final OperatorRouter router;
    private final VoteBatch batch;
    private final long deadlineMillis;
    private final Consumer<VoteAnswer> callback;

    @SuppressWarnings("ArrayRecordComponent")
    private record ShardRequest(int[] indexes, boolean[] omitsProofs, long routingVersion, int attempt) {}

    VoteCall(
            Environment environment,
            NetworkId networkId,
            KnownLocks knownLocks,
            OperatorRouter router,
            VoteBatch batch,
            Duration timeout,
            Consumer<VoteAnswer> callback) {
        this.environment = environment;
        this.networkId = networkId;
        this.knownLocks = knownLocks;
        this.router = router;
        this.batch = batch;
        this.deadlineMillis = environment.getMonotonicMillis() + timeout.toMillis();
        this.callback = callback;
    }

    void start(int[] indexes) {
        sendByShard(indexes, 1);
    }

    private void sendByShard(int[] indexes, int attempt) {
        // The shard index is in the upper half and the batch index in the lower. A receiver's batch is already sorted.
        long[] routes = new long[indexes.length];
        for (int position = 0; position < indexes.length; position++) {
            long shardIndex = router.findShardIndex(batch.getPartitionKey(indexes[position]));
            routes[position] = (shardIndex << Integer.SIZE) | indexes[position];
        }
        Arrays.sort(routes);
        int start = 0;
        for (int end = 1; end <= routes.length; end++) {
            long shardIndex = routes[start] >> Integer.SIZE;
            if (end == routes.length
                    || end - start == VoteRequest.MAX_PAYMENTS
                    || (routes[end] >> Integer.SIZE) != shardIndex) {
                int[] shardIndexes = new int[end - start];
                for (int position = start; position < end; position++) {
                    shardIndexes[position - start] = (int) routes[position];
                }
                sendRequest(router.getEndpoint((int) shardIndex), shardIndexes, attempt);
                start = end;
            }
        }
    }

    private void sendRequest(Endpoint endpoint, int[] indexes, int attempt) {
        boolean[] omitsProofs = new boolean[indexes.length];
        if (router.allowsProofOmission()) {
            long[] holderMasks = batch.getLockHolderMasks(knownLocks);
            for (int position = 0; position < indexes.length; position++) {
                omitsProofs[position] = (holderMasks[indexes[position]] & router.getHolderBit()) != 0;
            }
        }
        ShardRequest request = new ShardRequest(indexes, omitsProofs, router.getVersion(), attempt);
        EncodedRequest<VoteResponse> encoded = batch.encodeRequest(request.routingVersion, indexes, omitsProofs);
        Duration timeout = Duration.ofMillis(Math.max(1, deadlineMillis - environment.getMonotonicMillis()));
        environment.getNetwork().call(endpoint, encoded, timeout, result -> {
            switch (result) {
                case CallResult.Success<VoteResponse>(VoteResponse response) -> handleResponse(request, response);
                case CallResult.Failure<VoteResponse> failure -> {
                    router.refresh();
                    boolean overloaded = failure.code() == ErrorCode.OVERLOADED;
                    callback.accept(VoteAnswer.ofRefusals(
                            indexes, overloaded ? RefusalCode.OVERLOADED : RefusalCode.UNAVAILABLE));
                }
            }
        });
    }

    private void handleResponse(ShardRequest request, VoteResponse response) {
        if (response.routingTable() != null) {
            router.update(response.routingTable());
        }
        List<VoteRefusal> refusals = response.refusals();
        Signature signature = response.signature();
        List<VoteOutcome.Refused> refused = new ArrayList<>();
        int[] votedIndexes = new int[request.indexes.length];
        int[] retryIndexes = new int[refusals.size()];
        int votedCount = 0;
        int retryCount = 0;
        int refusalCount = 0;
        boolean retriesAtOnce = router.getVersion() > request.routingVersion;
        for (int position = 0; position < request.indexes.length; position++) {
            int index = request.indexes[position];
            if (refusalCount < refusals.size() && refusals.get(refusalCount).index() == position) {
                VoteRefusal refusal = refusals.get(refusalCount++);
                if (refusal.code() == RefusalCode.WRONG_SHARD || refusal.code() == RefusalCode.UNAVAILABLE) {
                    retryIndexes[retryCount++] = index;
                } else if (refusal.code() == RefusalCode.PROOF_REQUIRED && request.omitsProofs[position]) {
                    router.suspendProofOmission();
                    retryIndexes[retryCount++] = index;
                    retriesAtOnce = true;
                } else {
                    refused.add(new VoteOutcome.Refused(index, refusal.code(), refusal.conflictingSpendId()));
                }
            } else if (signature == null) {
                refused.add(new VoteOutcome.Refused(index, RefusalCode.UNAVAILABLE, null));
            } else {
                votedIndexes[votedCount++] = index;
                if (!request.omitsProofs[position]) {
                    knownLocks.addHolder(batch.getPayment(index), router.getHolderBit());
                }
            }
        }
        if (votedCount < votedIndexes.length) {
            votedIndexes = Arrays.copyOf(votedIndexes, votedCount);
        }
        SignedRoot root = signature == null || votedCount == 0
                ? null
                : new SignedRoot(router.getOperatorKey(), batch.getOrBuildTree(networkId, votedIndexes), signature);
        if (retryCount < request.indexes.length) {
            callback.accept(new VoteAnswer(root, votedIndexes, refused));
        }
        if (retryCount > 0) {
            retryPayments(Arrays.copyOf(retryIndexes, retryCount), retriesAtOnce, request.attempt);
        }
    }

    /** Without a redirect or a missing proof the shard is between two configurations, so the delay doubles. */
    private void retryPayments(int[] indexes, boolean atOnce, int attempt) {
        long delayMillis = atOnce ? 0 : FIRST_RETRY_DELAY_MILLIS << (attempt - 1);
        if (!atOnce) {
            router.refresh();
        }
        if (attempt >= MAX_ATTEMPTS || environment.getMonotonicMillis() + delayMillis >= deadlineMillis) {
            callback.accept(VoteAnswer.ofRefusals(indexes, RefusalCode.UNAVAILABLE));
        } else {
            environment.schedule(Duration.ofMillis(delayMillis), () -> sendByShard(indexes, attempt + 1));
        }
    }
}
