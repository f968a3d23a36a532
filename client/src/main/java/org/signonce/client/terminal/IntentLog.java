package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.LogSeal;
import org.signonce.runtime.storage.RecordLog;

/**
 * The durable set of intents: spends that may have left the terminal and are neither reversed nor provably accepted.
 *
 * <p>A record is a version byte and a sequence of entries: {@code OPEN networkId seeds signedSpend}, {@code FAIL intentId}, {@code ACCEPT intentId} or
 * {@code CLOSE intentId}. In version 1, {@code OPEN} has only the spend. An intent's ID is the log position of its entry, so
 * the oldest open ID also bounds what may be deleted.
 *
 * <p>One record is written at a time. The report of an acceptance does not wait for the fsync of the seal, during which a crash would
 * leave the tap paid and unreported.
 */
final class IntentLog {
    private static final String LOG_NAME = "intents";
    private static final int VERSION = 2;
    private static final int OPEN_TAG = 1;
    private static final int CLOSE_TAG = 2;
    private static final int FAIL_TAG = 3;
    private static final int ACCEPT_TAG = 4;
    private static final int MAX_SEED_COUNT = 2;

    /**
     * An open intent of an earlier process.
     *
     * @param networkId null in a record of version 1
     * @param seeds those of the {@link SuccessorIds} that would prove its acceptance; empty if the tap is known to have failed
     * @param isAccepted whether the tap is accepted, and only waits for the {@link AcceptanceRecorder}
     */
    record Intent(SignedSpend signedSpend, @Nullable NetworkId networkId, List<Hash> seeds, boolean isAccepted) {}

    private final Environment environment;
    private final LogSeal seal;
    private final RecordLog log;
    private final long flushIntervalNanos;
    private final SequencedSet<Long> openIds = new LinkedHashSet<>();
    private final ByteWriter record = new ByteWriter();
    private List<Runnable> callbacks = new ArrayList<>();
    private long nextFlushNanos;
    private boolean isFlushPending;

    IntentLog(Environment environment, long flushIntervalMicros) {
        this.environment = environment;
        this.seal = new LogSeal(environment, LOG_NAME);
        this.log = seal.getLog();
        this.flushIntervalNanos = flushIntervalMicros * 1_000;
        this.nextFlushNanos = environment.getMonotonicNanos();
    }

    /** Returns the intents that earlier processes left open, by ID. */
    Map<Long, Intent> recover(NetworkId networkId) {
        Map<Long, Intent> intents = new LinkedHashMap<>();
        log.replay(log.getStartPosition(), entry -> {
            ByteReader reader = new ByteReader(networkId, entry.payload());
            int version = reader.readByte();
            if (version < 1 || version > VERSION) {
                throw new DecodeException("intent record version=%d is not in [1, %d]".formatted(version, VERSION));
            }
            while (reader.getRemaining() > 0) {
                long intentId = entry.position() + reader.getPosition();
                int tag = reader.readByte();
                switch (tag) {
                    case OPEN_TAG -> intents.put(intentId, readIntent(reader, version));
                    case CLOSE_TAG -> intents.remove(reader.readVarint());
                    case FAIL_TAG ->
                        intents.computeIfPresent(
                                reader.readVarint(),
                                (_, intent) -> new Intent(intent.signedSpend(), intent.networkId(), List.of(), false));
                    case ACCEPT_TAG ->
                        intents.computeIfPresent(
                                reader.readVarint(),
                                (_, intent) -> new Intent(intent.signedSpend(), intent.networkId(), List.of(), true));
                    default -> throw new DecodeException("intent entry tag must be in [1, 4], got " + tag);
                }
            }
        });
        openIds.addAll(intents.keySet());
        return intents;
    }

    private static Intent readIntent(ByteReader reader, int version) {
        if (version == 1) {
            return new Intent(SignedSpend.readFrom(reader), null, List.of(), false);
        }
        var networkId = new NetworkId(Hash.readFrom(reader));
        List<Hash> seeds = reader.readList("seed count", MAX_SEED_COUNT, Hash::readFrom);
        return new Intent(SignedSpend.readFrom(reader), networkId, seeds, false);
    }

    /** Returns the new intent's ID. */
    long openIntent(NetworkId networkId, SignedSpend signedSpend, List<Hash> seeds, Runnable onDurable) {
        beginEntry(onDurable);
        long intentId = log.getEndPosition() + record.size();
        record.writeByte(OPEN_TAG).write(networkId).writeList(seeds).write(signedSpend);
        openIds.add(intentId);
        return intentId;
    }

    void closeIntent(long intentId, Runnable onDurable) {
        beginEntry(onDurable);
        record.writeByte(CLOSE_TAG).writeVarint(intentId);
        openIds.remove(intentId);
    }

    /** Records the acceptance of the tap. The intent stays open. */
    void markAccepted(long intentId, Runnable onDurable) {
        beginEntry(onDurable);
        record.writeByte(ACCEPT_TAG).writeVarint(intentId);
    }

    /** Records that the tap can no longer be accepted. The intent stays open. */
    void markFailed(long intentId) {
        beginEntry(() -> {});
        record.writeByte(FAIL_TAG).writeVarint(intentId);
    }

    /** Runs {@code onDurable} when all entries so far are durable and sealed. */
    void awaitDurable(Runnable onDurable) {
        if (callbacks.isEmpty()) {
            seal.update(onDurable);
        } else {
            callbacks.add(() -> seal.update(onDurable));
        }
    }

    private void beginEntry(Runnable onDurable) {
        if (callbacks.isEmpty()) {
            record.reset().writeByte(VERSION);
        }
        callbacks.add(onDurable);
        scheduleFlush();
    }

    private void scheduleFlush() {
        if (isFlushPending || callbacks.isEmpty()) {
            return;
        }
        isFlushPending = true;
        long delayNanos = nextFlushNanos - environment.getMonotonicNanos();
        if (delayNanos > 0) {
            environment.schedule(Duration.ofNanos(delayNanos), this::flush);
        } else {
            environment.execute(this::flush);
        }
    }

    private void flush() {
        List<Runnable> flushed = callbacks;
        callbacks = new ArrayList<>(flushed.size());
        nextFlushNanos = environment.getMonotonicNanos() + flushIntervalNanos;
        long retainedPosition = openIds.isEmpty() ? log.getEndPosition() : openIds.getFirst();
        log.append(record.toByteArray());
        seal.update(() -> {
            seal.deleteBefore(retainedPosition);
            isFlushPending = false;
            scheduleFlush();
        });
        log.awaitDurable(() -> flushed.forEach(Runnable::run));
    }
}
