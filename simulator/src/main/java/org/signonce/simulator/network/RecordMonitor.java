package org.signonce.simulator.network;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Infers the honest operators' records from their answers, to tell which coins no release can return. */
final class RecordMonitor {
    /** The ID of coins that an operator holds only as an interval. */
    private static final Hash INTERVAL = Hash.ZERO;

    private record LockKey(PublicKey operator, Hash lockId) {}

    private final Testbed testbed;

    /** The newest observation is last. */
    private final Map<LockKey, SequencedMap<Input, Hash>> recordIds = new HashMap<>();

    RecordMonitor(Testbed testbed) {
        this.testbed = testbed;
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
        addEntries(statement);
    }

    /** {@code statements} list consecutive parts of one range, so the last one shows where the listing ends. */
    void addRecallAnswer(RecallStep step, List<Statement> statements) {
        // Without listsSpends, a coin without an entry may still have its exact record.
        if (step.listsSpends() && !statements.isEmpty()) {
            addStatement(statements.getLast());
        }
        statements.forEach(this::addEntries);
    }

    private void addEntries(Statement statement) {
        statement
                .entries()
                .forEach(entry -> putRecord(
                        statement.operator(), statement.range().lockId(), entry.start(), entry.end(), entry.spendId()));
    }

    /**
     * Returns whether more than n - k members withhold their statements, or hold at {@code coin} one and the same spend for
     * which {@code blocksRelease} is true. An interval is no excuse, because no run reaches the bounds on records.
     */
    boolean isBlocked(int committeeId, Hash lockId, long coin, Predicate<Hash> blocksRelease) {
        Committee committee = testbed.directory.committees().get(committeeId);
        // Colluders sign no statements.
        int silentCount = testbed.scenario.operators().countColluders(committeeId);
        Map<Hash, Integer> holderCounts = new HashMap<>();
        for (PublicKey operator : committee.operators()) {
            Hash recordId = findRecordId(new LockKey(operator, lockId), coin);
            if (recordId != null
                    && !recordId.equals(INTERVAL)
                    && !recordId.equals(Statement.RELEASED)
                    && blocksRelease.test(recordId)) {
                holderCounts.merge(recordId, 1, Integer::sum);
            }
        }
        return silentCount + holderCounts.values().stream().reduce(0, Math::max)
                > committee.size() - committee.threshold();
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
