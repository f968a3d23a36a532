package org.signonce.gateway.outbox;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;

/**
 * Holds the records of other incarnations: those of peers, and this gateway's own from before a restart. It releases a
 * record when its creator reports it finished, and takes it over when the creator is silent or stalled.
 */
final class OutboxReplica {
    /** A stalled peer usually means that the ledger is down, so only this many of its records are tried at once. */
    private static final int MAX_PROBING_ENTRIES = 64;

    private final Environment environment;
    private final OutboxStore store;
    private final long takeoverDelayMillis;
    private final Consumer<OutboxEntry> takeoverListener;
    private final Map<Long, Creator> creatorsByIncarnation = new LinkedHashMap<>();

    private static final class Creator {
        final TreeMap<Long, OutboxEntry> entriesBySequence = new TreeMap<>();
        final List<OutboxEntry> probingEntries = new ArrayList<>();
        long lastContactMillis;
        boolean isStalled;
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
        recordContact(entry.id.incarnation()).entriesBySequence.put(entry.id.sequence(), entry);
    }

    void handleRecord(OutboxRecord record, Responder<Empty> responder) {
        recordContact(record.incarnation());
        if (!store.contains(record.getId())) {
            if (!store.hasCapacity()) {
                responder.fail(ErrorCode.OVERLOADED, "the outbox is full");
                return;
            }
            holdEntry(store.append(record, OutboxEntry.Origin.REPLICATED));
        }
        store.awaitDurable(() -> responder.respond(Empty.INSTANCE));
    }

    void handleHeartbeat(Heartbeat heartbeat, Responder<Empty> responder) {
        Creator creator = recordContact(heartbeat.incarnation());
        creator.isStalled = heartbeat.isStalled();
        Set<Long> liveSequences = new HashSet<>(heartbeat.liveSequences());
        Iterator<OutboxEntry> entries = creator.entriesBySequence
                .headMap(heartbeat.sequenceLimit())
                .values()
                .iterator();
        while (entries.hasNext()) {
            OutboxEntry entry = entries.next();
            if (!liveSequences.contains(entry.id.sequence())) {
                entries.remove();
                store.release(entry);
            }
        }
        if (store.hasCapacity()) {
            responder.respond(Empty.INSTANCE);
        } else {
            responder.fail(ErrorCode.OVERLOADED, "the outbox is full");
        }
    }

    /** Passes the entries of silent and stalled creators to the listener, which then owns their release. */
    void takeOverEntries() {
        long nowMillis = environment.getMonotonicMillis();
        Iterator<Creator> creators = creatorsByIncarnation.values().iterator();
        while (creators.hasNext()) {
            Creator creator = creators.next();
            if (nowMillis - creator.lastContactMillis >= takeoverDelayMillis) {
                creators.remove();
                creator.entriesBySequence.values().forEach(takeoverListener);
            } else if (creator.isStalled) {
                takeOverOldestEntries(creator);
            }
        }
    }

    /** Restarts the takeover delay, because silence during this process's own pause says nothing about a creator. */
    void resetContactTimes() {
        creatorsByIncarnation.keySet().forEach(this::recordContact);
    }

    private void takeOverOldestEntries(Creator creator) {
        creator.probingEntries.removeIf(entry -> entry.isReleased);
        while (creator.probingEntries.size() < MAX_PROBING_ENTRIES && !creator.entriesBySequence.isEmpty()) {
            OutboxEntry entry = creator.entriesBySequence.pollFirstEntry().getValue();
            creator.probingEntries.add(entry);
            takeoverListener.accept(entry);
        }
    }

    private Creator recordContact(long incarnation) {
        Creator creator = creatorsByIncarnation.computeIfAbsent(incarnation, _ -> new Creator());
        creator.lastContactMillis = environment.getMonotonicMillis();
        return creator;
    }
}
