package org.signonce.guarantor.store;

import java.util.List;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.rpc.Network;

/** One record of a node's log. Replaying the entries in order rebuilds its {@link LockStore}. */
public sealed interface LogEntry extends Encodable {
    int FORMAT_VERSION = 1;

    /** One group commit of a primary. {@code timeSeconds} is its wall clock. */
    final class Spends implements LogEntry {
        private static final int TAG = 1;

        private final long floorMillis;
        private final long timeSeconds;
        private final List<SpendRecord> spends;
        /** The same bytes go to the primary's log, to the backups and to their logs. */
        private final byte[] encoded;

        public Spends(long floorMillis, long timeSeconds, List<SpendRecord> spends) {
            this.floorMillis = floorMillis;
            this.timeSeconds = timeSeconds;
            this.spends = spends;
            Encodable fields = writer ->
                    writer.writeVarint(floorMillis).writeVarint(timeSeconds).writeList(spends);
            encoded = fields.encode();
        }

        private Spends(ByteReader reader) {
            int startPosition = reader.getPosition();
            floorMillis = reader.readVarint();
            timeSeconds = reader.readVarint();
            spends = reader.readList("spend count", Integer.MAX_VALUE, SpendRecord::readFrom);
            encoded = reader.copySince(startPosition);
        }

        public static Spends readFrom(ByteReader reader) {
            return new Spends(reader);
        }

        public long floorMillis() {
            return floorMillis;
        }

        public long timeSeconds() {
            return timeSeconds;
        }

        public List<SpendRecord> spends() {
            return spends;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeRaw(encoded);
        }
    }

    /** A part of a table, copied from another node or rewritten by a checkpoint. */
    sealed interface Page extends LogEntry {
        long floorMillis();

        int lockCount();

        byte[] content();

        static Page readFrom(ByteReader reader) {
            long floorMillis = reader.readVarint();
            long lockCount = reader.readVarint();
            if (lockCount > ClosedLocks.COUNT_MARKER) {
                throw new DecodeException("lock count must be at most 2^31, got " + lockCount);
            }
            byte[] content = reader.readBytes("lock page", Network.MAX_MESSAGE_BYTES);
            return lockCount == ClosedLocks.COUNT_MARKER
                    ? new ClosedLocks(floorMillis, content)
                    : new Locks(floorMillis, (int) lockCount, content);
        }
    }

    /** The encoded states of some locks. */
    record Locks(long floorMillis, int lockCount, byte[] content) implements Page {
        private static final int TAG = 7;
        /** The tag before 0.4.0, whose encoding lacks blocked records. Such a page needs {@link PageRepair}. */
        private static final int UNREPAIRED_TAG = 2;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(floorMillis).writeVarint(lockCount).writeBytes(content);
        }
    }

    /** Some chunks of the set of closed locks. */
    record ClosedLocks(long floorMillis, byte[] content) implements Page {
        /** Replaces the lock count. A decoder that lacks closed locks rejects it, and so cannot copy a shard without them. */
        private static final long COUNT_MARKER = 1L << 31;

        @Override
        public int lockCount() {
            return 0;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(floorMillis).writeVarint(COUNT_MARKER).writeBytes(content);
        }
    }

    /** Shrinks or closes locks. {@code timeSeconds} is the wall clock of the member that asked the ledger. */
    record Settlements(long timeSeconds, List<LockSettlement> locks) implements LogEntry {
        private static final int TAG = 6;

        public static Settlements readFrom(ByteReader reader) {
            return new Settlements(
                    reader.readVarint(),
                    reader.readList("settlement count", Integer.MAX_VALUE, LockSettlement::readFrom));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(timeSeconds).writeList(locks);
        }
    }

    /** Adds an install record. */
    record Install(InstallRecord installRecord) implements LogEntry {
        private static final int TAG = 3;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(installRecord);
        }
    }

    /** Deletes the locks of {@code range} and every install record that overlaps it. */
    record Deletion(KeyRange range) implements LogEntry {
        private static final int TAG = 4;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(range);
        }
    }

    /** Completes a checkpoint: the entries from {@code startPosition} on suffice to rebuild the store. */
    record Checkpoint(long startPosition, long floorMillis, List<InstallRecord> installRecords) implements LogEntry {
        private static final int TAG = 5;

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(startPosition).writeVarint(floorMillis).writeList(installRecords);
        }
    }

    /** Writes the format version, the entry's tag and the entry. */
    static void writeTagged(ByteWriter writer, LogEntry entry) {
        int tag = switch (entry) {
            case Spends _ -> Spends.TAG;
            case Page _ -> Locks.TAG;
            case Settlements _ -> Settlements.TAG;
            case Install _ -> Install.TAG;
            case Deletion _ -> Deletion.TAG;
            case Checkpoint _ -> Checkpoint.TAG;
        };
        writer.writeByte(FORMAT_VERSION).writeByte(tag).write(entry);
    }

    /** Like {@link #readTagged}, but returns no spend and no lock of a page, and so decodes neither. */
    static LogEntry readWithoutRecords(NetworkId networkId, byte[] payload) {
        ByteReader header = new ByteReader(networkId, payload);
        if (header.readByte() == FORMAT_VERSION && header.readByte() == Spends.TAG) {
            return new Spends(header.readVarint(), header.readVarint(), List.of());
        }
        LogEntry entry = new ByteReader(networkId, payload).readFully(LogEntry::readTagged);
        return entry instanceof Locks locks ? new Locks(locks.floorMillis(), 0, new byte[0]) : entry;
    }

    static LogEntry readTagged(ByteReader reader) {
        reader.expectVersion("guarantor log entry", FORMAT_VERSION);
        int tag = reader.readByte();
        return switch (tag) {
            case Spends.TAG -> Spends.readFrom(reader);
            case Locks.TAG -> Page.readFrom(reader);
            case Locks.UNREPAIRED_TAG -> PageRepair.repairPage(reader.getNetworkId(), Page.readFrom(reader));
            case Settlements.TAG -> Settlements.readFrom(reader);
            case Install.TAG -> new Install(InstallRecord.readFrom(reader));
            case Deletion.TAG -> new Deletion(KeyRange.readFrom(reader));
            case Checkpoint.TAG ->
                new Checkpoint(
                        reader.readVarint(),
                        reader.readVarint(),
                        reader.readList("install record count", Integer.MAX_VALUE, InstallRecord::readFrom));
            default -> throw new DecodeException("unknown guarantor log entry tag " + tag);
        };
    }
}
