package org.signonce.guarantor.member;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.guarantor.store.TableLevel;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Histogram;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Writes the records of one activated configuration to all of its members. The local fsync and the backups' run in
 * parallel. A few group commits may be in flight, and records that arrive meanwhile form the next one.
 */
public final class ShardPrimary {
    /** The outcome of a write. Only {@code DURABLE} permits a vote. */
    public enum WriteResult {
        DURABLE,
        SEALED,
        FAILED
    }

    private static final int MAX_COMMITS_IN_FLIGHT = 3;
    private static final int MAX_SPENDS_PER_COMMIT = 4096;
    private static final long STALL_THRESHOLD_MILLIS = 1_000;
    private static final Duration PROBE_DELAY = Duration.ofMillis(50);
    private static final long NOT_FAILING = Long.MAX_VALUE;

    private record Write(long sequence, List<SpendRecord> spends, Consumer<WriteResult> callback) {}

    /** Waits for the writes with sequence numbers below {@code endSequence}. */
    private record Barrier(long endSequence, Runnable onReplicated) {}

    private static final class Commit {
        final List<Write> writes = new ArrayList<>();
        final BitSet pendingMembers = new BitSet();
        long startNanos;
        long firstAcknowledgementNanos = Long.MAX_VALUE;
        long previousAcknowledgementNanos;
        long floorMillis;
        int recordCount;
    }

    private final Environment environment;
    private final GuarantorConfig config;
    private final LockStore store;
    private final DelayMeter delayMeter;
    private final Replica replica;
    private final ShardConfiguration shard;
    private final List<Endpoint> endpoints;
    private final Histogram commitSeconds;
    private final Deque<Write> queuedWrites = new ArrayDeque<>();
    private final List<Commit> commits = new ArrayList<>();
    private final Deque<Barrier> barriers = new ArrayDeque<>();
    private final SortedMap<TableLevel, Long> expiryMillisByBackupLevel = new TreeMap<>();
    private final RecentSpendIds writtenSpendIds = new RecentSpendIds();

    /** Their records are in the table, so they are sent again once all members answer. Votes stop meanwhile. */
    private final List<Write> failedWrites = new ArrayList<>();

    /** The writes with records that are queued, in flight or failed. */
    private final LongSortedSet unreplicatedSequences = new LongAVLTreeSet();
    /** For each member, when its current series of failed writes began. */
    private final long[] failingSinceMillis;

    private int queuedSpendCount;
    private long nextSequence;
    private long voteCount;
    private boolean probeScheduled;
    private boolean remembersSpends;
    private long sealMillis = Long.MAX_VALUE;

    ShardPrimary(
            Environment environment,
            GuarantorConfig config,
            LockStore store,
            DelayMeter delayMeter,
            Replica replica,
            ShardConfiguration shard,
            ShardMap map) {
        this.environment = environment;
        this.config = config;
        this.store = store;
        this.delayMeter = delayMeter;
        this.replica = replica;
        this.shard = shard;
        this.endpoints = shard.getNodeIds().stream().map(map::getEndpoint).toList();
        this.failingSinceMillis = new long[endpoints.size()];
        Arrays.fill(failingSinceMillis, NOT_FAILING);
        this.commitSeconds = environment
                .getMetrics()
                .getHistogram(
                        "signonce_guarantor_commit_seconds", "Time until a group commit is durable on all members.");
    }

    public ShardConfiguration getConfiguration() {
        return shard;
    }

    public boolean isSealed() {
        return replica.isSealed();
    }

    /** Returns the monotonic time of the seal; requires {@link #isSealed}. */
    public long getSealMillis() {
        return sealMillis;
    }

    /** Returns false while a backup is failing or the queue is full, so that callers can refuse before they validate. */
    public boolean isWritable() {
        return queuedSpendCount < config.maxQueuedSpends() && !isAnyMemberFailing();
    }

    /** Returns the highest level that a backup has recently reported. */
    public TableLevel getBackupLevel() {
        long nowMillis = environment.getMonotonicMillis();
        expiryMillisByBackupLevel.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
        return expiryMillisByBackupLevel.isEmpty() ? TableLevel.HAS_ROOM : expiryMillisByBackupLevel.lastKey();
    }

    void recordBackupLevel(TableLevel level) {
        expiryMillisByBackupLevel.put(level, environment.getMonotonicMillis() + TableLevelReporter.VALIDITY.toMillis());
    }

    /** Makes {@code spends}, which are already in the lock table, durable on all members. */
    public void write(List<SpendRecord> spends, Consumer<WriteResult> callback) {
        write(spends, List.of(), callback);
    }

    /** Also makes {@code refusingRecords} durable, which get no vote and may be single ranges of their spends. */
    public void write(
            List<SpendRecord> spends, Collection<SpendRecord> refusingRecords, Consumer<WriteResult> callback) {
        if (remembersSpends) {
            spends.forEach(spend -> writtenSpendIds.add(spend.spendId()));
        }
        List<SpendRecord> records = refusingRecords.isEmpty()
                ? spends
                : Stream.concat(spends.stream(), refusingRecords.stream()).toList();
        enqueueWrite(new Write(nextSequence++, records, result -> {
            voteCount += result == WriteResult.DURABLE ? spends.size() : 0;
            callback.accept(result);
        }));
    }

    /** Enables {@link #hasRecentlyWritten}, which costs a cache miss for each vote and up to 8 MiB. */
    public void rememberWrittenSpends() {
        remembersSpends = true;
    }

    /**
     * Returns true only if {@link #write} has taken all ranges of this spend. The lock table cannot tell, because it may
     * hold records of an earlier configuration that the other members never received.
     */
    public boolean hasRecentlyWritten(Hash spendId) {
        return writtenSpendIds.contains(spendId);
    }

    /**
     * Like {@link #write}, for records that await no vote. Runs {@code onReplicated} once these and all earlier records
     * are durable on all members, and never if the configuration is sealed first.
     */
    public void writeWithoutVote(List<SpendRecord> spends, Runnable onReplicated) {
        for (int start = 0; start < spends.size(); start += MAX_SPENDS_PER_COMMIT) {
            List<SpendRecord> part = spends.subList(start, Math.min(spends.size(), start + MAX_SPENDS_PER_COMMIT));
            enqueueWrite(new Write(nextSequence++, part, _ -> {}));
        }
        barriers.add(new Barrier(nextSequence, onReplicated));
        completeBarriers();
    }

    /** Sends a commit without records, which carries the floor and tests the backups. */
    void writeEmpty() {
        if (queuedWrites.isEmpty()) {
            write(List.of(), _ -> {});
        }
    }

    /** Fails every write that is not yet durable on all members. */
    void abortWrites() {
        sealMillis = Math.min(sealMillis, environment.getMonotonicMillis());
        List<Write> writes = new ArrayList<>();
        commits.forEach(commit -> writes.addAll(commit.writes));
        writes.addAll(queuedWrites);
        commits.clear();
        queuedWrites.clear();
        queuedSpendCount = 0;
        writes.forEach(write -> write.callback().accept(WriteResult.SEALED));
    }

    long getVoteCount() {
        return voteCount;
    }

    List<String> getStalledNodeIds() {
        long thresholdMillis = environment.getMonotonicMillis() - STALL_THRESHOLD_MILLIS;
        return IntStream.range(0, endpoints.size())
                .filter(index -> failingSinceMillis[index] <= thresholdMillis
                        || commits.stream()
                                .anyMatch(commit ->
                                        commit.pendingMembers.get(index) && getStartMillis(commit) <= thresholdMillis))
                .mapToObj(index -> shard.members().get(index).nodeId())
                .toList();
    }

    private void enqueueWrite(Write write) {
        if (replica.isSealed()) {
            write.callback().accept(WriteResult.SEALED);
            return;
        }
        if (!write.spends().isEmpty()) {
            unreplicatedSequences.add(write.sequence());
        }
        queuedWrites.add(write);
        queuedSpendCount += write.spends().size();
        if (queuedWrites.size() == 1) {
            // The other requests of the same validation batch join this commit.
            environment.execute(this::startCommits);
        }
    }

    private void completeBarriers() {
        while (!barriers.isEmpty()
                && !replica.isSealed()
                && (unreplicatedSequences.isEmpty()
                        || unreplicatedSequences.firstLong()
                                >= barriers.element().endSequence())) {
            environment.execute(barriers.remove().onReplicated());
        }
    }

    private void startCommits() {
        while (!queuedWrites.isEmpty() && commits.size() < MAX_COMMITS_IN_FLIGHT) {
            Commit commit = new Commit();
            List<SpendRecord> spends = new ArrayList<>();
            while (!queuedWrites.isEmpty() && spends.size() < MAX_SPENDS_PER_COMMIT) {
                Write write = queuedWrites.remove();
                commit.writes.add(write);
                spends.addAll(write.spends());
            }
            queuedSpendCount -= spends.size();
            sendCommit(
                    commit, new LogEntry.Spends(store.getFloorMillis(), LockStore.getTimeSeconds(environment), spends));
        }
    }

    private void sendCommit(Commit commit, LogEntry.Spends entry) {
        commit.startNanos = environment.getMonotonicNanos();
        commit.floorMillis = entry.floorMillis();
        commit.pendingMembers.set(0, endpoints.size());
        commit.recordCount = entry.spends().size();
        commits.add(commit);
        store.getTable().raiseSequences(entry.spends());
        store.append(entry);
        store.awaitDurable(() -> handleAcknowledgement(commit, 0));
        EncodedRequest<Empty> request = EncodedRequest.of(
                MemberMethods.REPLICATE,
                new ReplicateRequest(shard.getId(), shard.members(), replica.getCommittedFloorMillis(), entry));
        Duration timeout = Duration.ofMillis(config.replicationTimeoutMillis());
        for (int index = 1; index < endpoints.size(); index++) {
            int memberIndex = index;
            environment.getNetwork().call(endpoints.get(index), request, timeout, result -> {
                if (result instanceof CallResult.Failure<Empty> failure) {
                    handleFailure(commit, memberIndex, failure.code());
                } else {
                    handleAcknowledgement(commit, memberIndex);
                }
            });
        }
    }

    private void handleAcknowledgement(Commit commit, int memberIndex) {
        failingSinceMillis[memberIndex] = NOT_FAILING;
        commit.pendingMembers.clear(memberIndex);
        long nowNanos = environment.getMonotonicNanos();
        boolean isAwaitedAlone = commit.pendingMembers.isEmpty() && endpoints.size() > 1;
        delayMeter.recordAcknowledgement(
                shard.members().get(memberIndex).nodeId(),
                isAwaitedAlone ? nowNanos - commit.previousAcknowledgementNanos : 0);
        commit.previousAcknowledgementNanos = nowNanos;
        commit.firstAcknowledgementNanos = Math.min(commit.firstAcknowledgementNanos, nowNanos);
        if (commit.pendingMembers.isEmpty() && commits.remove(commit)) {
            delayMeter.recordCommit(commit.recordCount, commit.firstAcknowledgementNanos - commit.startNanos);
            commitSeconds.recordNanos(nowNanos - commit.startNanos);
            replica.raiseCommittedFloor(commit.floorMillis);
            commit.writes.forEach(write -> unreplicatedSequences.remove(write.sequence()));
            failedWrites.forEach(this::enqueueWrite);
            failedWrites.clear();
            finishCommit(commit, WriteResult.DURABLE);
            completeBarriers();
        }
    }

    private void handleFailure(Commit commit, int memberIndex, ErrorCode code) {
        failingSinceMillis[memberIndex] = Math.min(failingSinceMillis[memberIndex], getStartMillis(commit));
        if (code == ErrorCode.FAILED_PRECONDITION) {
            // The backup has sealed or restarted, so no later write can succeed either.
            replica.seal();
        }
        if (commits.remove(commit)) {
            commit.writes.stream()
                    .filter(write -> !write.spends().isEmpty())
                    .forEach(write -> failedWrites.add(new Write(write.sequence(), write.spends(), _ -> {})));
            finishCommit(commit, WriteResult.FAILED);
        }
        if (!probeScheduled && !replica.isSealed()) {
            probeScheduled = true;
            environment.schedule(PROBE_DELAY, () -> {
                probeScheduled = false;
                if (isAnyMemberFailing() || !failedWrites.isEmpty()) {
                    writeEmpty();
                }
            });
        }
    }

    private void finishCommit(Commit commit, WriteResult result) {
        startCommits();
        commit.writes.forEach(write -> write.callback().accept(result));
    }

    private boolean isAnyMemberFailing() {
        for (long sinceMillis : failingSinceMillis) {
            if (sinceMillis != NOT_FAILING) {
                return true;
            }
        }
        return false;
    }

    private static long getStartMillis(Commit commit) {
        return Math.floorDiv(commit.startNanos, 1_000_000L);
    }
}
