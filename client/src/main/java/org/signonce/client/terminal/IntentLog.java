package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.LogSeal;
import org.signonce.runtime.storage.RecordLog;

/**
 * The durable set of intents: spends that may have left the terminal and are neither accepted nor reversed.
 *
 * <p>A record is a version byte and a sequence of entries, each {@code OPEN signedSpend} or {@code CLOSE intentId}. An
 * intent's ID is the log position of its entry, so the oldest open ID also bounds what may be deleted.
 */
final class IntentLog {
    private static final String LOG_NAME = "intents";
    private static final int VERSION = 1;
    private static final int OPEN_TAG = 1;
    private static final int CLOSE_TAG = 2;

    private final Environment environment;
    private final LogSeal seal;
    private final RecordLog log;
    private final long flushIntervalNanos;
    private final SequencedSet<Long> openIds = new LinkedHashSet<>();
    private final ByteWriter record = new ByteWriter();
    private List<Runnable> callbacks = new ArrayList<>();
    private long nextFlushNanos;

    IntentLog(Environment environment, long flushIntervalMicros) {
        this.environment = environment;
        this.seal = new LogSeal(environment, LOG_NAME);
        this.log = seal.getLog();
        this.flushIntervalNanos = flushIntervalMicros * 1_000;
        this.nextFlushNanos = environment.getMonotonicNanos();
    }

    /** Returns the intents that earlier processes left open, by ID. */
    Map<Long, SignedSpend> recover(NetworkId networkId) {
        Map<Long, SignedSpend> intents = new LinkedHashMap<>();
        log.replay(log.getStartPosition(), entry -> {
            ByteReader reader = new ByteReader(networkId, entry.payload());
            reader.expectVersion("intent record", VERSION);
            while (reader.getRemaining() > 0) {
                long intentId = entry.position() + reader.getPosition();
                int tag = reader.readByte();
                switch (tag) {
                    case OPEN_TAG -> intents.put(intentId, SignedSpend.readFrom(reader));
                    case CLOSE_TAG -> intents.remove(reader.readVarint());
                    default -> throw new DecodeException("intent entry tag must be 1 or 2, got " + tag);
                }
            }
        });
        openIds.addAll(intents.keySet());
        return intents;
    }

    /** Returns the new intent's ID. */
    long openIntent(SignedSpend signedSpend, Runnable onDurable) {
        beginEntry(onDurable);
        long intentId = log.getEndPosition() + record.size();
        record.writeByte(OPEN_TAG).write(signedSpend);
        openIds.add(intentId);
        return intentId;
    }

    void closeIntent(long intentId, Runnable onDurable) {
        beginEntry(onDurable);
        record.writeByte(CLOSE_TAG).writeVarint(intentId);
        openIds.remove(intentId);
    }

    /** Runs {@code onDurable} when all entries so far are durable and sealed. */
    void awaitDurable(Runnable onDurable) {
        flush();
        seal.update(onDurable);
    }

    private void beginEntry(Runnable onDurable) {
        if (callbacks.isEmpty()) {
            record.reset().writeByte(VERSION);
            long delayNanos = nextFlushNanos - environment.getMonotonicNanos();
            if (delayNanos > 0) {
                environment.schedule(Duration.ofNanos(delayNanos), this::flush);
            } else {
                environment.execute(this::flush);
            }
        }
        callbacks.add(onDurable);
    }

    private void flush() {
        if (callbacks.isEmpty()) {
            return;
        }
        List<Runnable> flushed = callbacks;
        callbacks = new ArrayList<>(flushed.size());
        nextFlushNanos = environment.getMonotonicNanos() + flushIntervalNanos;
        long retainedPosition = openIds.isEmpty() ? log.getEndPosition() : openIds.getFirst();
        log.append(record.toByteArray(), () -> {
            flushed.forEach(Runnable::run);
            log.deleteBefore(retainedPosition);
        });
        seal.scheduleUpdate();
    }
}
