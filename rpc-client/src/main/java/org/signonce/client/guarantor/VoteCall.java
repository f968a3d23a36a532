package org.signonce.client.guarantor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** One request for the votes of one operator: splits the payments by shard and follows redirects. */
final class VoteCall {
    private static final int MAX_ATTEMPTS = 5;
    private static final long FIRST_RETRY_DELAY_MILLIS = 10;

    private final Environment environment;
    private final KnownLocks knownLocks;
    private final OperatorRouter router;
    private final VoteBatch batch;
    private final long deadlineMillis;
    private final Consumer<VoteAnswer> callback;

    VoteCall(
            Environment environment,
            KnownLocks knownLocks,
            OperatorRouter router,
            VoteBatch batch,
            Duration timeout,
            Consumer<VoteAnswer> callback) {
        this.environment = environment;
        this.knownLocks = knownLocks;
        this.router = router;
        this.batch = batch;
        this.deadlineMillis = environment.getMonotonicMillis() + timeout.toMillis();
        this.callback = callback;
    }

    void start(BitSet indexes) {
        sendByShard(indexes, 1);
    }

    private void sendByShard(BitSet indexes, int attempt) {
        int firstShardIndex = router.findShardIndex(batch.getMinPartitionKey());
        if (firstShardIndex == router.findShardIndex(batch.getMaxPartitionKey())) {
            sendToShard(firstShardIndex, indexes, attempt);
            return;
        }
        Map<Integer, BitSet> indexesByShard = new TreeMap<>();
        for (int start = indexes.nextSetBit(0); start >= 0; ) {
            // A receiver's batch is sorted by key, so each shard has one run of indexes.
            int shardIndex = router.findShardIndex(batch.getPartitionKey(start));
            BitSet shardIndexes = indexesByShard.computeIfAbsent(shardIndex, _ -> new BitSet());
            do {
                shardIndexes.set(start);
                start = indexes.nextSetBit(start + 1);
            } while (start >= 0 && router.findShardIndex(batch.getPartitionKey(start)) == shardIndex);
        }
        indexesByShard.forEach((shardIndex, shardIndexes) -> sendToShard(shardIndex, shardIndexes, attempt));
    }

    private void sendToShard(int shardIndex, BitSet indexes, int attempt) {
        if (indexes.cardinality() > VoteRequest.MAX_PAYMENTS) {
            int endIndex =
                    indexes.stream().skip(VoteRequest.MAX_PAYMENTS).findFirst().orElseThrow();
            BitSet remaining = (BitSet) indexes.clone();
            remaining.clear(0, endIndex);
            sendRequest(router.getEndpoint(shardIndex), indexes.get(0, endIndex), attempt);
            sendToShard(shardIndex, remaining, attempt);
        } else if (!indexes.isEmpty()) {
            sendRequest(router.getEndpoint(shardIndex), indexes, attempt);
        }
    }

    private void sendRequest(Endpoint endpoint, BitSet indexes, int attempt) {
        var content = new VoteBatch.RequestContent(
                router.getVersion(),
                indexes,
                router.allowsProofOmission()
                        ? batch.selectHeldIndexes(knownLocks, router.getHolderBit(), indexes)
                        : new BitSet(),
                router.getFeatureLevels().getLevel(endpoint) >= GuarantorMethods.COMPACT_ENTRY_LEVEL);
        long sentNanos = environment.getMonotonicNanos();
        Duration timeout = Duration.ofMillis(Math.max(1, deadlineMillis - environment.getMonotonicMillis()));
        var redirect = new Redirect(endpoint, indexes, attempt);
        environment.getNetwork().call(endpoint, batch.beginRequest(content), timeout, result -> {
            if (redirect.tryCancel()) {
                switch (result) {
                    case CallResult.Success<VoteResponse>(VoteResponse response) -> {
                        router.recordVoteResponse();
                        router.getMetrics().recordLatency(environment.getMonotonicNanos() - sentNanos);
                        handleResponse(endpoint, content, attempt, response);
                    }
                    case CallResult.Failure<VoteResponse> failure -> handleFailure(endpoint, indexes, failure.code());
                }
            }
            batch.finishRequest(knownLocks);
        });
    }

    private void handleFailure(Endpoint endpoint, BitSet indexes, ErrorCode code) {
        router.recordFailure();
        if (code == ErrorCode.MALFORMED) {
            // The node may have returned to an older release.
            router.getFeatureLevels().forgetLevel(endpoint);
        }
        if (code == ErrorCode.TIMEOUT) {
            router.getMetrics().countTimeout();
            callback.accept(VoteAnswer.ofRefusals(indexes, RefusalCode.UNAVAILABLE));
        } else {
            deliverAnswer(VoteAnswer.ofRefusals(
                    indexes, code == ErrorCode.OVERLOADED ? RefusalCode.OVERLOADED : RefusalCode.UNAVAILABLE));
        }
    }

    private void handleResponse(
            Endpoint endpoint, VoteBatch.RequestContent request, int attempt, VoteResponse response) {
        if (response.routingTable() != null) {
            router.update(response.routingTable());
        }
        BitSet votedIndexes = (BitSet) request.indexes().clone();
        BitSet retryIndexes = new BitSet();
        List<VoteAnswer.Refusals> refusals = new ArrayList<>();
        boolean retriesAtOnce = router.getVersion() > request.routingVersion();
        int position = 0;
        int index = request.indexes().nextSetBit(0);
        for (VoteRefusal refusal : response.refusals()) {
            for (; index >= 0 && position < refusal.index(); position++) {
                index = request.indexes().nextSetBit(index + 1);
            }
            if (index < 0) {
                break;
            }
            votedIndexes.clear(index);
            if (refusal.code() == RefusalCode.WRONG_SHARD || refusal.code() == RefusalCode.UNAVAILABLE) {
                retryIndexes.set(index);
            } else if (refusal.code() == RefusalCode.PROOF_REQUIRED
                    && request.prooflessIndexes().get(index)) {
                router.suspendProofOmission();
                retryIndexes.set(index);
                retriesAtOnce = true;
            } else {
                addRefusal(refusals, index, refusal.code(), refusal.conflictingSpendId());
            }
        }
        Signature signature = response.signature();
        VoteAnswer.Votes votes = null;
        if (!votedIndexes.isEmpty() && signature == null) {
            refusals.add(new VoteAnswer.Refusals(votedIndexes, RefusalCode.UNAVAILABLE, null));
        } else if (!votedIndexes.isEmpty() && signature != null) {
            BatchTree tree = batch.getOrBuildTree(votedIndexes);
            tree.voterBits |= router.getHolderBit();
            votes = new VoteAnswer.Votes(tree, new SignedRoot(router.getOperatorKey(), tree.getTree(), signature));
        }
        if (votes != null || !refusals.isEmpty()) {
            deliverAnswer(new VoteAnswer(votes, refusals));
        }
        if (!retryIndexes.isEmpty()) {
            retryPayments(endpoint, retryIndexes, retriesAtOnce, attempt);
        }
    }

    /** Extends the last element of {@code refusals} if it is the same refusal. */
    private static void addRefusal(
            List<VoteAnswer.Refusals> refusals, int index, RefusalCode code, @Nullable Hash conflictingSpendId) {
        if (refusals.isEmpty()
                || refusals.getLast().code() != code
                || !Objects.equals(refusals.getLast().conflictingSpendId(), conflictingSpendId)) {
            refusals.add(new VoteAnswer.Refusals(new BitSet(), code, conflictingSpendId));
        }
        refusals.getLast().indexes().set(index);
    }

    /** Without a redirect or a missing proof the shard is between two configurations, so the delay doubles. */
    private void retryPayments(Endpoint endpoint, BitSet indexes, boolean atOnce, int attempt) {
        long delayMillis = atOnce ? 0 : FIRST_RETRY_DELAY_MILLIS << (attempt - 1);
        if (!atOnce) {
            router.refresh();
        }
        if (attempt >= MAX_ATTEMPTS || environment.getMonotonicMillis() + delayMillis >= deadlineMillis) {
            deliverAnswer(VoteAnswer.ofRefusals(indexes, RefusalCode.UNAVAILABLE));
        } else {
            var redirect = new Redirect(endpoint, indexes, attempt);
            environment.schedule(Duration.ofMillis(delayMillis), () -> {
                if (redirect.tryCancel()) {
                    sendByShard(indexes, attempt + 1);
                }
            });
        }
    }

    private void deliverAnswer(VoteAnswer answer) {
        for (VoteAnswer.Refusals refused : answer.refusals()) {
            router.getMetrics().countRefusals(refused.code(), refused.indexes().cardinality());
        }
        callback.accept(answer);
    }

    /** Sends payments that wait for a node, or for their next attempt there, to their shard's new primary as soon as a table names one. */
    private final class Redirect implements Runnable {
        private final Endpoint endpoint;
        private final BitSet indexes;
        private final int attempt;
        private boolean isSent;

        Redirect(Endpoint endpoint, BitSet indexes, int attempt) {
            this.endpoint = endpoint;
            this.indexes = indexes;
            this.attempt = attempt;
            // Without a table the node is a seed, which answers or redirects by itself.
            if (attempt < MAX_ATTEMPTS && router.getVersion() > 0) {
                router.addTableListener(this);
            }
        }

        @Override
        public void run() {
            int shardIndex = router.findShardIndex(batch.getPartitionKey(indexes.nextSetBit(0)));
            if (!router.getEndpoint(shardIndex).equals(endpoint) && tryCancel()) {
                isSent = true;
                sendByShard(indexes, attempt + 1);
            }
        }

        /** Returns false if the payments have gone to another node, which then answers for them. */
        boolean tryCancel() {
            router.removeTableListener(this);
            return !isSent;
        }
    }
}
