package org.signonce.gateway.store;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.runtime.Environment;

/**
 * Holds the indexed records of other incarnations: those of peers, and this gateway's own from before a restart. It
 * acknowledges a record when its creator reports it finished, and takes it over when the creator is silent or stalled.
 */
final class OutboxReplica {
    /** A stalled peer usually means that the ledger is down, so only this many of its records are tried at once. */
    private static final int MAX_PROBING_ENTRIES = 64;

    /** Applies once the peer's records fill the index, where they would delay this gateway's own. */
    private static final int MAX_PROBING_ENTRIES_WHILE_SPILLING = 1024;

    private final Environment environment;
    private final OutboxStore store;
    private final long takeoverDelayMillis;
    private final Consumer<OutboxEntry> takeoverListener;
    private final Map<Long, Creator> creatorsByIncarnation = new LinkedHashMap<>();

    private static final class Creator {
        final TreeMap<Long, OutboxEntry> entriesBySequence = new TreeMap<>();
        final List<OutboxEntry> probingEntries = new ArrayList<>();
        Heartbeat heartbeat = new Heartbeat(0, false, 0, List.of());
        long lastContactMillis;

        Creator(long nowMillis) {
            lastContactMillis = nowMillis;
        }
    }

    OutboxReplica(
            Environment environment,
            OutboxStore store,
            long takeoverDelayMillis,
            Consumer<OutboxEntry> takeoverListener) {
        this.environment = environment;
        this.store = store;
        this.takeoverDelayMillis = takeoverDelayMillis;
        this.takeoverListener = takeoverListener;
    }

    void holdEntry(OutboxEntry entry) {
        Creator creator = getCreator(entry.id.incarnation());
        if (creator.heartbeat.isFinished(entry.id.sequence())) {
            store.acknowledge(entry);
        } else {
            creator.entriesBySequence.put(entry.id.sequence(), entry);
        }
    }

    void recordContact(long incarnation) {
        getCreator(incarnation).lastContactMillis = environment.getMonotonicMillis();
    }

    void handleHeartbeat(Heartbeat heartbeat) {
        recordContact(heartbeat.incarnation());
        Creator creator = getCreator(heartbeat.incarnation());
        creator.heartbeat = heartbeat;
        Iterator<OutboxEntry> entries = creator.entriesBySequence
                .headMap(heartbeat.sequenceLimit())
                .values()
                .iterator();
        while (entries.hasNext()) {
            OutboxEntry entry = entries.next();
            if (heartbeat.isFinished(entry.id.sequence())) {
                entries.remove();
                store.acknowledge(entry);
            }
        }
    }

    /** Passes the entries of silent and stalled creators to the listener, which then owns their acknowledgment. */
    void takeOverEntries() {
        long nowMillis = environment.getMonotonicMillis();
        Iterator<Creator> creators = creatorsByIncarnation.values().iterator();
        while (creators.hasNext()) {
            Creator creator = creators.next();
            if (nowMillis - creator.lastContactMillis >= takeoverDelayMillis) {
                creator.entriesBySequence.values().forEach(takeoverListener);
                creator.entriesBySequence.clear();
                // Its spilled records must not wait for the takeover delay again.
                if (!store.hasSpilledRecords()) {
                    creators.remove();
                }
            } else if (creator.heartbeat.isStalled()) {
                takeOverOldestEntries(creator);
            }
        }
    }

    /** Restarts the takeover delay, because silence during this process's own pause says nothing about a creator. */
    void resetContactTimes() {
        creatorsByIncarnation.keySet().forEach(this::recordContact);
    }

    private void takeOverOldestEntries(Creator creator) {
        creator.probingEntries.removeIf(
                entry -> entry.isAcknowledged || creator.heartbeat.isFinished(entry.id.sequence()));
        int maxCount = store.hasSpilledRecords() ? MAX_PROBING_ENTRIES_WHILE_SPILLING : MAX_PROBING_ENTRIES;
        while (creator.probingEntries.size() < maxCount && !creator.entriesBySequence.isEmpty()) {
            OutboxEntry entry = creator.entriesBySequence.pollFirstEntry().getValue();
            creator.probingEntries.add(entry);
            takeoverListener.accept(entry);
        }
    }

    private Creator getCreator(long incarnation) {
        return creatorsByIncarnation.computeIfAbsent(incarnation, _ -> new Creator(environment.getMonotonicMillis()));
    }
}
