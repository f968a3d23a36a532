package org.signonce.watchtower;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.CorruptDataException;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.RepairableLog;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of one source's part of the {@link VoteIndex}, for the next start. The other watchtowers have the same votes, so no
 * report waits for it, and it drops records rather than stop the node for a slow, full or damaged disk.
 */
final class VoteLog {
    private static final Logger LOG = LoggerFactory.getLogger(VoteLog.class);
    private static final int VERSION = 1;
    private static final Duration FLUSH_DELAY = Duration.ofMillis(100);
    private static final int MAX_PENDING_BYTES = 16 << 20;

    /** Leaves space for evidence. */
    private static final long MIN_FREE_BYTES = 256 << 20;

    /** {@code indexes} selects the spends of the bundle, or the entries of the statement, that were indexed at {@code tick}. */
    record Entry(long tick, boolean isVerified, boolean isStatement, BitSet indexes, byte[] encoded)
            implements Encodable {
        static Entry readFrom(ByteReader reader) {
            reader.expectVersion("watchtower votes", VERSION);
            return new Entry(
                    reader.readVarint(),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    BitSet.valueOf(reader.readBytes("indexes", RecordLog.MAX_RECORD_BYTES)),
                    reader.readBytes("bundle", RecordLog.MAX_RECORD_BYTES));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(VERSION).writeVarint(tick).writeBoolean(isVerified).writeBoolean(isStatement);
            writer.writeBytes(indexes.toByteArray()).writeBytes(encoded);
        }
    }

    private final Environment environment;
    private final String name;
    private final RepairableLog log;
    private final IoQueue spaceQueries;
    private final List<Entry> bufferedEntries = new ArrayList<>();
    private final TreeMap<Long, Long> firstPositionsByTick = new TreeMap<>();
    private long freeBytes;

    VoteLog(Environment environment, String name) {
        this.environment = environment;
        this.name = name;
        log = openLog(environment.getStorage(), name);
        spaceQueries = environment.getStorage().createIoQueue();
        freeBytes = environment.getStorage().getDisk().getFreeBytes();
    }

    String getName() {
        return name;
    }

    /** Passes the entries before any damage to {@code consumer}, and returns the last tick. Blocks. */
    long replayEntries(NetworkId networkId, Consumer<Entry> consumer) {
        try {
            log.replay(log.getStartPosition(), record -> {
                Entry entry = new ByteReader(networkId, record.payload()).readFully(Entry::readFrom);
                firstPositionsByTick.putIfAbsent(entry.tick(), record.position());
                consumer.accept(entry);
            });
        } catch (CorruptDataException | DecodeException exception) {
            LOG.warn("Discarding the damaged log {}: {}", name, exception.getMessage());
            discardRecords();
        }
        return firstPositionsByTick.isEmpty() ? 0 : firstPositionsByTick.lastKey();
    }

    void appendEntry(Entry entry) {
        if (bufferedEntries.isEmpty()) {
            environment.schedule(FLUSH_DELAY, this::flushEntries);
        }
        bufferedEntries.add(entry);
    }

    void deleteBeforeTick(long tick) {
        firstPositionsByTick.headMap(tick).clear();
        log.deleteBefore(
                firstPositionsByTick.isEmpty()
                        ? log.getEndPosition()
                        : firstPositionsByTick.firstEntry().getValue());
    }

    /** Has no effect during a write, so the scrubber repeats it. */
    void discardRecords() {
        log.trySkipTo(log.getEndPosition() + 1);
    }

    void awaitDurable(Runnable onDurable) {
        flushEntries();
        log.awaitDurable(onDurable);
    }

    private void flushEntries() {
        if (log.getPendingBytes() < MAX_PENDING_BYTES) {
            if (freeBytes >= MIN_FREE_BYTES) {
                bufferedEntries.forEach(
                        entry -> firstPositionsByTick.putIfAbsent(entry.tick(), log.append(entry.encode())));
            }
            spaceQueries.submit(environment.getStorage().getDisk()::getFreeBytes, byteCount -> freeBytes = byteCount);
        }
        bufferedEntries.clear();
    }

    private static RepairableLog openLog(Storage storage, String name) {
        try {
            storage.openLog(name);
        } catch (MissingDataException | CorruptDataException _) {
            storage.deleteLog(name);
            storage.createLog(name);
        }
        return Objects.requireNonNull(storage.getOpenLogs().get(name));
    }
}
