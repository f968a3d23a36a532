package org.signonce.simulator.network;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Infers the honest operators' records from their answers, to tell which coins no release can return. */
final class RecordMonitor {
    /** The ID of coins that an operator holds only as an interval. */
    private static final Hash INTERVAL = Hash.ZERO;

    private record LockKey(PublicKey operator, Hash lockId) {}

    private record Request(String host, Input range, Hash recordId) {}

    private final Testbed testbed;

    /** The newest observation is last. */
    private final Map<LockKey, SequencedMap<Input, Hash>> recordIds = new HashMap<>();

    private final Map<LockKey, Set<Request>> requests = new HashMap<>();

    private final Map<LockKey, Set<Spend>> requestedSpends = new HashMap<>();
    private final List<Spend> decidedSpends = new ArrayList<>();

    RecordMonitor(Testbed testbed) {
        this.testbed = testbed;
    }

    /** Notes that the node on {@code host} was asked to record {@code ranges} under {@code recordId}. */
    void addRequest(PublicKey operator, String host, List<Input> ranges, Hash recordId) {
        ranges.forEach(range -> requests.computeIfAbsent(new LockKey(operator, range.lockId()), _ -> new HashSet<>())
                .add(new Request(host, range, recordId)));
    }

    void addVoteRequest(PublicKey operator, String host, Spend spend) {
        addRequest(operator, host, spend.inputs(), spend.id());
        spend.inputs()
                .forEach(input -> requestedSpends
                        .computeIfAbsent(new LockKey(operator, input.lockId()), _ -> new HashSet<>())
                        .add(spend));
    }

    void addDecidedSpend(Spend spend) {
        decidedSpends.add(spend);
    }

    void addVote(PublicKey operator, Spend spend) {
        spend.inputs().forEach(input -> putRecord(operator, input.lockId(), input.offset(), input.end(), spend.id()));
    }

    /** An operator fills every gap before it signs, so a coin without an entry lies in an interval. */
    void addStatement(Statement statement) {
        Input range = statement.range();
        List<Statement.Entry> entries = statement.entries();
        long end = entries.size() == Statement.MAX_ENTRIES ? entries.getLast().end() : range.end();
        putRecord(statement.operator(), range.lockId(), range.offset(), end, INTERVAL);
        entries.forEach(
                entry -> putRecord(statement.operator(), range.lockId(), entry.start(), entry.end(), entry.spendId()));
    }

    /**
     * Returns whether more than n - k members withhold their statements, hold only an interval at {@code coin}, or hold
     * there one and the same spend for which {@code blocksRelease} is true.
     */
    boolean isBlocked(int committeeId, Hash lockId, long coin, Predicate<Hash> blocksRelease) {
        Committee committee = testbed.directory.committees().get(committeeId);
        // Colluders sign no statements.
        int silentCount = testbed.scenario.operators().countColluders(committeeId);
        Map<Hash, Integer> holderCounts = new HashMap<>();
        for (PublicKey operator : committee.operators()) {
            LockKey key = new LockKey(operator, lockId);
            Hash recordId = findRecordId(key, coin);
            if (INTERVAL.equals(recordId)) {
                silentCount += mayHaveMergedReplicas(key, coin) || mayHaveMergedSettledSpend(key, coin) ? 1 : 0;
            } else if (recordId != null && !recordId.equals(Statement.RELEASED) && blocksRelease.test(recordId)) {
                holderCounts.merge(recordId, 1, Integer::sum);
            }
        }
        return silentCount + holderCounts.values().stream().reduce(0, Math::max)
                > committee.size() - committee.threshold();
    }

    /** No run reaches the bounds on records, so only a union of different records may put unspent coins in an interval. */
    private boolean mayHaveMergedReplicas(LockKey key, long coin) {
        Set<Request> lockRequests = requests.getOrDefault(key, Set.of());
        return !testbed.scenario.faults().isEmpty()
                && lockRequests.stream()
                        .filter(request -> request.range.overlaps(new Input(key.lockId, coin, 1)))
                        .anyMatch(request -> lockRequests.stream()
                                .anyMatch(other -> other.range.overlaps(request.range)
                                        && !other.host.equals(request.host)
                                        && !other.recordId.equals(request.recordId)));
    }

    /** An operator that follows the ledger merges each settled spend with the records that it overlaps. */
    private boolean mayHaveMergedSettledSpend(LockKey key, long coin) {
        Input coinRange = new Input(key.lockId, coin, 1);
        return testbed.scenario.operators().getQuorumOverlap() < NetworkScenario.SAFE_QUORUM_OVERLAP
                && requestedSpends.getOrDefault(key, Set.of()).stream()
                        .filter(spend -> spend.inputs().stream().anyMatch(coinRange::overlaps))
                        .anyMatch(spend -> decidedSpends.stream().anyMatch(spend::conflictsWith));
    }

    private @Nullable Hash findRecordId(LockKey key, long coin) {
        return recordIds.getOrDefault(key, new LinkedHashMap<>()).reversed().entrySet().stream()
                .filter(entry ->
                        entry.getKey().offset() <= coin && coin < entry.getKey().end())
                .map(Map.Entry::getValue)
                .findFirst()
                .orElse(null);
    }

    private void putRecord(PublicKey operator, Hash lockId, long start, long end, Hash recordId) {
        recordIds
                .computeIfAbsent(new LockKey(operator, lockId), _ -> new LinkedHashMap<>())
                .putLast(new Input(lockId, start, end - start), recordId);
    }
}
