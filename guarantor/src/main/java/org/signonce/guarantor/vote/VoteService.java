package org.signonce.guarantor.vote;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.feed.SettlementFollower;
import org.signonce.guarantor.feed.SpendFollower;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.guarantor.store.LockState;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.RestrictionRecords;
import org.signonce.guarantor.store.ReversalMarks;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.guarantor.store.TableLevel;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.MarkRequest;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/**
 * Serves votes and reversal marks. A vote passes through validation, then the conflict check and the record in one step of the
 * event loop, then the write to all members, and only then is signed. A retry takes the same path.
 */
public final class VoteService {
    private final Environment environment;
    private final NetworkParameters parameters;
    private final SigningKey operatorKey;
    private final LockStore store;
    private final ReplicaSet replicas;
    private final SpendFollower follower;
    private final SettlementFollower settlements;
    private final ValidationQueue gatewayQueue;
    /** Anyone can send payments that fail their validation, so other callers take neither the gateways' space nor their workers. */
    private final ValidationQueue publicQueue;

    private final SealedShardQueue sealedQueue;
    private final List<String> acquirers;

    private final LockAdmission admission;
    private final Counter voteCounter;
    private final Map<RefusalCode, Counter> refusalCounters = new EnumMap<>(RefusalCode.class);
    private final Histogram requestSpends;
    private int openRequestCount;
    private boolean stopped;

    /** A request in progress. A payment whose entry in {@code refusals} is null is still a candidate for a vote. */
    private record PendingRequest(
            VoteRequest request,
            boolean isReversed,
            Runnable retry,
            List<SpendRecord> spends,
            long[][] lockNumbers,
            Responder<VoteResponse> responder,
            @Nullable VoteRefusal[] refusals) {
        int[] getCandidateIndexes() {
            int[] indexes = new int[refusals.length];
            int count = 0;
            for (int index = 0; index < refusals.length; index++) {
                if (refusals[index] == null) {
                    indexes[count++] = index;
                }
            }
            return count == indexes.length ? indexes : Arrays.copyOf(indexes, count);
        }

        Payment getPayment(int index) {
            return request.payments().get(index);
        }

        void refuse(int index, @Nullable RefusalCode code) {
            if (code != null) {
                refusals[index] = new VoteRefusal(index, code, null);
            }
        }
    }

    public VoteService(
            Environment environment,
            GuarantorConfig config,
            NetworkDirectory directory,
            SigningKey operatorKey,
            LockStore store,
            ReplicaSet replicas,
            SpendFollower follower,
            SettlementFollower settlements) {
        this.environment = environment;
        this.parameters = directory.parameters();
        this.operatorKey = operatorKey;
        this.store = store;
        this.replicas = replicas;
        this.follower = follower;
        this.settlements = settlements;
        this.acquirers = directory.listAcquirers();
        this.gatewayQueue = new ValidationQueue(environment, config, parameters, config.validationParallelism());
        this.publicQueue = new ValidationQueue(
                environment, config, parameters, acquirers.isEmpty() ? config.validationParallelism() : 1);

        this.sealedQueue = new SealedShardQueue(environment, config.maxQueuedSpends());
        this.admission = new LockAdmission(directory, operatorKey.getPublicKey(), store);
        Metrics metrics = environment.getMetrics();
        this.voteCounter = metrics.getCounter("signonce_guarantor_votes_total", "Votes cast.");
        this.requestSpends = metrics.getHistogram("signonce_guarantor_request_spends", "Spends in one vote request.");
    }

    public void start() {
        replicas.setMapListener(sealedQueue::retryRequests);
        Network network = environment.getNetwork();
        network.register(
                GuarantorMethods.VOTE, (caller, request, responder) -> handleVote(caller, request, null, responder));
        network.register(
                GuarantorMethods.MARK_REVERSED,
                (caller, request, responder) -> handleVote(caller, request.voteRequest(), request, responder));
    }

    public void stop() {
        stopped = true;
    }

    /** Returns whether a full batch of spends awaits validation. */
    public boolean hasBacklog() {
        return gatewayQueue.hasBacklog() || (acquirers.isEmpty() && publicQueue.hasBacklog());
    }

    public boolean isIdle() {
        return openRequestCount == 0;
    }

    private void handleVote(
            Caller caller, VoteRequest request, @Nullable MarkRequest markRequest, Responder<VoteResponse> responder) {
        List<Payment> payments = request.payments();
        List<SpendRecord> spends = new ArrayList<>(payments.size());
        for (Payment payment : payments) {
            spends.add(SpendRecord.of(payment));
        }
        PendingRequest pending = new PendingRequest(
                request,
                markRequest != null,
                () -> {
                    openRequestCount--;
                    handleVote(caller, request, markRequest, responder);
                },
                spends,
                new long[payments.size()][],
                responder,
                new VoteRefusal[payments.size()]);
        openRequestCount++;
        requestSpends.record(payments.size());
        ShardPrimary primary = findFirstPrimary(payments);
        if (primary == null) {
            refuseCandidates(pending, RefusalCode.WRONG_SHARD);
            return;
        }
        if (primary.isSealed()) {
            awaitSuccessor(pending, primary, pending.getCandidateIndexes());
            return;
        }
        if (stopped || !primary.isWritable()) {
            failRequest(pending);
            return;
        }
        store.getTable().prefetchProvenNumbers(spends);
        IntPredicate isSuspended = follower.getSuspendedCommittees(primary);
        List<Payment> candidates = new ArrayList<>(payments.size());
        // These show whether a lock has paid before, so only a payment that its owner has signed gets one.
        @Nullable RefusalCode[] deferredRefusals = new RefusalCode[payments.size()];
        for (int index = 0; index < payments.size(); index++) {
            Payment payment = payments.get(index);
            long[] provenNumbers = findProvenNumbers(payment, spends.get(index));
            long[] lockNumbers = provenNumbers == null ? readLockNumbers(payment) : provenNumbers;
            RefusalCode refusal = isSuspended.test(payment.spend().committeeId())
                    ? RefusalCode.UNAVAILABLE
                    : admission.checkShard(
                            primary.getConfiguration(), payment.spend().partitionKey(), lockNumbers);
            pending.lockNumbers()[index] = lockNumbers;
            if (refusal == RefusalCode.PROOF_REQUIRED || refusal == RefusalCode.LOCK_EXPIRED) {
                deferredRefusals[candidates.size()] = refusal;
            } else {
                pending.refuse(index, refusal);
            }
            if (pending.refusals()[index] == null) {
                candidates.add(
                        provenNumbers != null && VoteRequest.hasProofs(payment)
                                ? VoteRequest.withoutProofs(payment)
                                : payment);
            }
        }
        int[] indexes = pending.getCandidateIndexes();
        selectQueue(caller).submit(caller.connectionId(), candidates, deferredRefusals, markRequest, result -> {
            switch (result) {
                case ValidationQueue.Overloaded _ -> refuseCandidates(pending, RefusalCode.OVERLOADED);
                case ValidationQueue.InvalidProof _ -> {
                    responder.fail(ErrorCode.INVALID_ARGUMENT, "every payment needs a valid proof of its reversal");
                    openRequestCount--;
                }
                case ValidationQueue.Validated(RefusalCode[] codes, VoteTree tree) -> {
                    for (int position = 0; position < indexes.length; position++) {
                        pending.refuse(indexes[position], codes[position]);
                    }
                    recordCandidates(pending, primary, tree);
                }
            }
        });
    }

    /** In a network without gateways, any receiver with a certificate counts as one. */
    private ValidationQueue selectQueue(Caller caller) {
        return !caller.isAnonymous() && (acquirers.isEmpty() || acquirers.contains(caller.organization()))
                ? gatewayQueue
                : publicQueue;
    }

    private @Nullable ShardPrimary findFirstPrimary(List<Payment> payments) {
        for (Payment payment : payments) {
            ShardPrimary primary = replicas.findPrimary(payment.spend().partitionKey());
            if (primary != null) {
                return primary;
            }
        }
        return null;
    }

    /**
     * Returns the numbers of the locks of {@code spend} if this process has verified a proof of each, otherwise null.
     * Records alone do not replace a proof, because they may be the remains of a closed lock.
     */
    private long @Nullable [] findProvenNumbers(Payment payment, SpendRecord spend) {
        long[] lockNumbers = new long[spend.ranges().size()];
        for (int index = 0; index < lockNumbers.length; index++) {
            lockNumbers[index] = store.getTable()
                    .getProvenNumber(
                            spend.ranges().get(index).lock(),
                            payment.spend().inputs().get(index).lockId());
            if (lockNumbers[index] == LockNumber.NONE) {
                return null;
            }
        }
        return lockNumbers;
    }

    /** Returns the numbers that the unverified proofs of {@code payment} state, or none if it lacks proofs. */
    private static long[] readLockNumbers(Payment payment) {
        long[] lockNumbers =
                new long[VoteRequest.hasProofs(payment) ? payment.locks().size() : 0];
        Arrays.setAll(lockNumbers, index -> payment.locks().get(index).proof().getLockNumber());
        return lockNumbers;
    }

    private void recordCandidates(PendingRequest pending, ShardPrimary primary, @Nullable VoteTree validTree) {
        if (primary.isSealed()) {
            awaitSuccessor(pending, primary, pending.getCandidateIndexes());
            return;
        }
        store.getTable().prefetchLocks(pending.spends());
        long timeSeconds = LockStore.getTimeSeconds(environment);
        List<SpendRecord> spends = new ArrayList<>();
        Set<SpendRecord> refusingRecords = new LinkedHashSet<>();
        TableLevel backupLevel = primary.getBackupLevel();
        int[] validIndexes = pending.getCandidateIndexes();
        for (int index : validIndexes) {
            Payment payment = pending.getPayment(index);
            SpendRecord spend = pending.spends().get(index);
            if (!pending.isReversed() && ReversalMarks.isMarked(store.getTable(), spend)) {
                pending.refuse(index, RefusalCode.REVERSED);
                continue;
            }
            pending.refusals()[index] = admission.isExpired(payment.getEarliestFallbackTimeMillis())
                    ? new VoteRefusal(index, RefusalCode.LOCK_EXPIRED, null)
                    : findConflict(index, spend);
            if (pending.refusals()[index] == null
                    && (admission.isAnyLockClosed(pending.lockNumbers()[index]) || isRestricted(pending, index))) {
                pending.refuse(index, RefusalCode.CONFLICT);
            }
            if (pending.refusals()[index] == null && !store.admitSpend(spend, backupLevel)) {
                pending.refuse(index, RefusalCode.OVERLOADED);
            }
            if (pending.isReversed()) {
                recordReversal(spend, pending.lockNumbers()[index], pending.refusals()[index], spends, refusingRecords);
            } else if (pending.refusals()[index] == null) {
                store.getTable().addProvenSpend(spend, pending.lockNumbers()[index], timeSeconds);
                for (int input = 0; input < spend.ranges().size(); input++) {
                    store.getTable()
                            .setProvenId(
                                    spend.ranges().get(input).lock(),
                                    payment.spend().inputs().get(input).lockId());
                }
                spends.add(spend);
            }
        }
        if (pending.isReversed() ? validIndexes.length == 0 : spends.isEmpty()) {
            signAndRespond(pending, null);
            return;
        }
        primary.write(spends, refusingRecords, result -> {
            switch (result) {
                case DURABLE -> signAndRespond(pending, validTree);
                // The refusal of a reversed spend counts only once its cause is durable.
                case SEALED ->
                    awaitSuccessor(
                            pending, primary, pending.isReversed() ? validIndexes : pending.getCandidateIndexes());
                case FAILED -> failRequest(pending);
            }
        });
    }

    /** Starts the request again once the sealed shard of {@code primary} is replaced, or else refuses {@code undecidedIndexes}. */
    private void awaitSuccessor(PendingRequest pending, ShardPrimary primary, int[] undecidedIndexes) {
        if (!primary.equals(findFirstPrimary(pending.request().payments()))) {
            environment.execute(pending.retry());
        } else if (!sealedQueue.tryAddRequest(
                primary, Math.max(1, pending.spends().size()), pending.retry())) {
            for (int index : undecidedIndexes) {
                pending.refuse(index, RefusalCode.UNAVAILABLE);
            }
            signAndRespond(pending, null);
        }
    }

    /** A reversed spend pays nobody, and its votes return its coins. */
    private boolean isRestricted(PendingRequest pending, int index) {
        return !pending.isReversed()
                && RestrictionRecords.refusesSpend(
                        store.getTable(),
                        pending.getPayment(index).spend().owner(),
                        pending.spends().get(index),
                        pending.lockNumbers()[index]);
    }

    /**
     * Records and marks a reversed spend unless it is refused. The cause of a refusal may exist only on this member, so
     * it is written to all: a conflicting record through {@code refusingRecords}, and the floor with every commit.
     */
    private void recordReversal(
            SpendRecord spend,
            long[] lockNumbers,
            @Nullable VoteRefusal refusal,
            List<SpendRecord> spends,
            Set<SpendRecord> refusingRecords) {
        if (refusal == null) {
            var marked = new SpendRecord(spend.spendId(), spend.ranges(), /* isMarked= */ true);
            store.getTable().addSpend(marked, LockStore.getTimeSeconds(environment));
            spends.add(marked);
        } else if (refusal.code() == RefusalCode.CONFLICT) {
            recordClosedCoins(spend, lockNumbers);
            refusingRecords.add(Objects.requireNonNull(store.getTable().findRefusingRecord(spend)));
        }
    }

    /** Gives each closed lock of {@code spend} a record that refuses it, until the lock is closed again. */
    private void recordClosedCoins(SpendRecord spend, long[] lockNumbers) {
        for (int index = 0; index < lockNumbers.length; index++) {
            if (store.getTable().isClosed(lockNumbers[index])) {
                store.getTable()
                        .addSpend(
                                new SpendRecord(
                                        Hash.ZERO, List.of(spend.ranges().get(index))),
                                LockStore.getTimeSeconds(environment));
            }
        }
    }

    private @Nullable VoteRefusal findConflict(int index, SpendRecord spend) {
        for (SpendRecord.Range range : spend.ranges()) {
            LockState state = store.getTable().findConflictingLock(range, spend.spendId());
            if (state != null) {
                // Naming a spend claims that this one had no vote. The zero ID stands for forgotten spends.
                Hash otherId = state.findOverlappingSpend(range.start(), range.end());
                boolean mayHaveVoted =
                        Hash.ZERO.equals(otherId) || spend.spendId().equals(otherId);
                return new VoteRefusal(index, RefusalCode.CONFLICT, mayHaveVoted ? null : otherId);
            }
        }
        return null;
    }

    private void refuseCandidates(PendingRequest pending, RefusalCode code) {
        for (int index : pending.getCandidateIndexes()) {
            pending.refuse(index, code);
        }
        signAndRespond(pending, null);
    }

    /** Votes for every remaining candidate, whose records must be durable on all members. */
    private void signAndRespond(PendingRequest pending, @Nullable VoteTree validTree) {
        List<VoteRefusal> refusals = new ArrayList<>();
        List<SpendRecord> voted = new ArrayList<>(pending.spends().size());
        for (int index = 0; index < pending.refusals().length; index++) {
            VoteRefusal refusal = pending.refusals()[index];
            if (refusal == null) {
                voted.add(pending.spends().get(index));
            } else {
                refusals.add(refusal);
                getRefusalCounter(refusal.code()).increment();
            }
        }
        voteCounter.add(voted.size());
        RoutingTable table = replicas.getRoutingTable();
        boolean callerIsStale =
                table != null && table.version() > pending.request().routingVersion();
        pending.responder()
                .respond(new VoteResponse(
                        refusals, voted.isEmpty() ? null : signTree(voted, validTree), callerIsStale ? table : null));
        openRequestCount--;
    }

    /** Signs {@code validTree} only if it has exactly {@code leaves}, because a valid spend may have met a conflict since. */
    private Signature signTree(List<SpendRecord> leaves, @Nullable VoteTree validTree) {
        List<Hash> spendIds = new ArrayList<>(leaves.size());
        for (SpendRecord spend : leaves) {
            spendIds.add(spend.spendId());
        }
        VoteTree tree = validTree != null && validTree.hasLeaves(spendIds)
                ? validTree
                : VoteTree.build(parameters.networkId(), spendIds);
        settlements.addSignedTree(tree.getRoot(), leaves);
        return SignedRoot.sign(tree, operatorKey).signature();
    }

    /** Fails the whole call, which tells the client that a prompt retry is useless. */
    private void failRequest(PendingRequest pending) {
        getRefusalCounter(RefusalCode.UNAVAILABLE).add(pending.refusals().length);
        pending.responder().fail(ErrorCode.UNAVAILABLE, "the shard cannot write to all of its members");
        openRequestCount--;
    }

    private Counter getRefusalCounter(RefusalCode code) {
        return refusalCounters.computeIfAbsent(
                code,
                _ -> environment
                        .getMetrics()
                        .getCounter(
                                "signonce_guarantor_refusals_total",
                                "Spends refused.",
                                "code",
                                code.getExternalName()));
    }
}
