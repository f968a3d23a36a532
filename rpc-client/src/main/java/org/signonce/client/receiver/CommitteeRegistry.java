package org.signonce.client.receiver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The committees, convicted operators and revoked voting keys that a receiver knows: those of genesis, and what the ledger and
 * the watchtowers add. Each of them only grows, so copies merge in any order.
 */
public final class CommitteeRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitteeRegistry.class);
    private static final long MIN_POLL_INTERVAL_MILLIS = 500;
    private static final long MAX_POLL_INTERVAL_MILLIS = 10_000;

    /**
     * Partition 0 learns a registration up to a batch before the others, so a small network polls it. A larger one spreads its polls,
     * because partition 0 also answers every gateway's polls for revoked keys.
     */
    private static final int MAX_PARTITIONS_OF_SMALL_NETWORK = 3;

    private static final int MAX_WAITING_CHECKS = 1024;

    /** Bounds the queries that payments of unknown committees cause. */
    private static final Duration CHECK_DELAY = Duration.ofMillis(20);

    private final Environment environment;
    private final NetworkDirectory directory;
    private final LedgerClient ledger;
    private final Consumer<OperatorRecord> operatorListener;
    private final Map<Integer, Committee> committeesById = new TreeMap<>();
    private final Map<PublicKey, OperatorRecord> joinedOperatorsByKey = new TreeMap<>();
    private final Map<PublicKey, Evidence> evidenceByOperator = new TreeMap<>();
    private final Map<Integer, MemberSet> convictedMembersByCommitteeId = new TreeMap<>();
    private final Set<PublicKey> revokedKeys = new TreeSet<>();
    private final Map<Integer, MemberSet> revokedMembersByCommitteeId = new TreeMap<>();
    private final Set<Endpoint> readFeeds = new HashSet<>();

    /** Each learns whether the ledger answered a query that was sent after its arrival. */
    private final List<Consumer<Boolean>> waitingChecks = new ArrayList<>();

    private boolean isChecking;
    private Runnable changeListener = () -> {};
    private Runnable revocationListener = () -> {};
    private final int preferredPartition;
    private int partition;
    private boolean isCurrent;
    private boolean hasLedgerAnswered;

    CommitteeRegistry(
            Environment environment,
            NetworkDirectory directory,
            LedgerClient ledger,
            Consumer<OperatorRecord> operatorListener) {
        this.environment = environment;
        this.directory = directory;
        this.ledger = ledger;
        this.operatorListener = operatorListener;
        int partitionCount = directory.ledgerPartitions().size();
        this.preferredPartition = partitionCount <= MAX_PARTITIONS_OF_SMALL_NETWORK
                ? 0
                : environment.getRandom().nextInt(partitionCount);
        this.partition = preferredPartition;
        directory.committees().forEach(committee -> committeesById.put(committee.id(), committee));
    }

    public @Nullable Committee findCommittee(int committeeId) {
        return committeesById.get(committeeId);
    }

    Collection<Committee> listCommittees() {
        return committeesById.values();
    }

    /** Returns whether the last poll of the ledger succeeded. */
    public boolean isCurrent() {
        return isCurrent;
    }

    /**
     * Passes {@code UNKNOWN_COMMITTEE} to {@code callback} if the ledger lacks the committee after this call, so that it has proved no
     * lock of it. Otherwise, and after {@code timeout}, the code is {@code UNAVAILABLE}.
     */
    public void resolveUnknownCommittee(int committeeId, Duration timeout, Consumer<RefusalCode> callback) {
        boolean[] isFinished = {false};
        Consumer<Boolean> check = isAnswered -> {
            if (!isFinished[0]) {
                isFinished[0] = true;
                callback.accept(
                        isAnswered && findCommittee(committeeId) == null
                                ? RefusalCode.UNKNOWN_COMMITTEE
                                : RefusalCode.UNAVAILABLE);
            }
        };
        boolean isAdmitted = waitingChecks.size() < MAX_WAITING_CHECKS && waitingChecks.add(check);
        environment.schedule(isAdmitted ? timeout : Duration.ZERO, () -> check.accept(false));
        scheduleChecks();
    }

    private void scheduleChecks() {
        if (!isChecking && !waitingChecks.isEmpty()) {
            isChecking = true;
            environment.schedule(CHECK_DELAY, this::runChecks);
        }
    }

    private void runChecks() {
        List<Consumer<Boolean>> checks = List.copyOf(waitingChecks);
        waitingChecks.clear();
        ledger.getRegistry(result -> {
            if (result instanceof CallResult.Success<Registry>(Registry registry)) {
                mergeRegistry(registry);
            }
            checks.forEach(check -> check.accept(result instanceof CallResult.Success));
            isChecking = false;
            scheduleChecks();
        });
    }

    /** Returns whether this process has read the convictions of {@code watchtower} to their end. */
    public boolean hasReadFeed(Endpoint watchtower) {
        return readFeeds.contains(watchtower);
    }

    void addReadFeed(Endpoint watchtower) {
        readFeeds.add(watchtower);
    }

    /** Returns whether any poll of the ledger has succeeded. */
    public boolean hasLedgerAnswered() {
        return hasLedgerAnswered;
    }

    /** {@code listener} runs when the registry has grown, and after the ledger's first answer. */
    public void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    /** Returns what to store for {@link #mergeRegistry}. It omits evidence against keys that are in no committee. */
    public Registry exportRegistry() {
        Set<PublicKey> members = new HashSet<>();
        committeesById.values().forEach(committee -> members.addAll(committee.operators()));
        return new Registry(
                List.copyOf(committeesById.values()),
                List.of(),
                List.copyOf(joinedOperatorsByKey.values()),
                evidenceByOperator.values().stream()
                        .filter(evidence -> members.contains(evidence.operator()))
                        .toList());
    }

    public List<PublicKey> listConvictedOperators() {
        return List.copyOf(evidenceByOperator.keySet());
    }

    public MemberSet getConvictedMembers(Committee committee) {
        return convictedMembersByCommitteeId.computeIfAbsent(
                committee.id(), _ -> committee.findMembers(evidenceByOperator::containsKey));
    }

    /** {@code listener} runs when a further voting key is known to be revoked. */
    public void setRevocationListener(Runnable listener) {
        revocationListener = listener;
    }

    public List<PublicKey> listRevokedKeys() {
        return List.copyOf(revokedKeys);
    }

    boolean isRevoked(PublicKey operator) {
        return revokedKeys.contains(operator);
    }

    MemberSet getRevokedMembers(Committee committee) {
        return revokedMembersByCommitteeId.computeIfAbsent(
                committee.id(), _ -> committee.findMembers(revokedKeys::contains));
    }

    /** Returns how many members' votes count. Those of revoked keys count only for a spend to its owner. */
    int countEligibleMembers(Committee committee, boolean isSpendToOwner) {
        MemberSet revoked = isSpendToOwner ? MemberSet.EMPTY : getRevokedMembers(committee);
        return committee.size() - getConvictedMembers(committee).union(revoked).size();
    }

    /** Adds revoked voting keys from a trusted source. */
    public void addRevokedKeys(List<PublicKey> keys) {
        if (revokedKeys.addAll(keys)) {
            revokedMembersByCommitteeId.clear();
            revocationListener.run();
            LOGGER.warn("voting keys {} are revoked; their votes no longer count for payments", revokedKeys);
        }
    }

    /** Stops counting an operator's votes if {@code evidence} is valid. */
    void addConviction(Evidence evidence) {
        if (!evidenceByOperator.containsKey(evidence.operator()) && evidence.verify()) {
            evidenceByOperator.put(evidence.operator(), evidence);
            convictedMembersByCommitteeId.clear();
            changeListener.run();
            LOGGER.warn("operator {} equivocated; its votes no longer count", evidence.operator());
        }
    }

    void startPolling() {
        // Several polls fit between a committee's registration and the confirmation of its first lock.
        long intervalMillis = Math.clamp(
                directory.parameters().batchIntervalMillis() / 4, MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS);
        ledger.getRegistry(partition, result -> {
            if (result instanceof CallResult.Success<Registry>(Registry registry)) {
                mergeRegistry(registry);
            }
            finishPoll(result instanceof CallResult.Success, intervalMillis);
        });
    }

    private void finishPoll(boolean isAnswered, long intervalMillis) {
        isCurrent = isAnswered;
        if (isAnswered && !hasLedgerAnswered) {
            hasLedgerAnswered = true;
            changeListener.run();
        }
        partition = isAnswered
                ? preferredPartition
                : (partition + 1) % directory.ledgerPartitions().size();
        environment.schedule(
                Duration.ofMillis(isAnswered ? intervalMillis : MIN_POLL_INTERVAL_MILLIS), this::startPolling);
    }

    /** Adds the content of a trusted copy of the registry. */
    public void mergeRegistry(Registry registry) {
        boolean isChanged = false;
        for (OperatorRecord operator : registry.joinedOperators()) {
            if (joinedOperatorsByKey.putIfAbsent(operator.key(), operator) == null) {
                isChanged = true;
                try {
                    operatorListener.accept(operator);
                } catch (IllegalArgumentException exception) {
                    LOGGER.warn("operator {} is unusable: {}", operator.key(), exception.getMessage());
                }
            }
        }
        for (Committee committee : registry.committees()) {
            isChanged |= committeesById.putIfAbsent(committee.id(), committee) == null;
        }
        registry.convictions().forEach(this::addConviction);
        if (isChanged) {
            changeListener.run();
        }
    }
}
