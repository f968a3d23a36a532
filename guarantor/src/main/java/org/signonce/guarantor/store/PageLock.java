package org.signonce.guarantor.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.NetworkId;

/** One lock of a page. Its {@link LockValue} is {@code length} bytes of {@code array}, from {@code offset} on. */
record PageLock(
        LockKey key, long fallbackTimeMillis, long nextOffset, long coveredAmount, byte[] array, int offset, int length)
        implements Encodable {
    static List<PageLock> listLocks(NetworkId networkId, LogEntry.Locks page) {
        List<PageLock> locks = new ArrayList<>();
        forEachLock(networkId, page, locks::add);
        return locks;
    }

    static void forEachLock(NetworkId networkId, LogEntry.Locks page, Consumer<PageLock> consumer) {
        ByteReader reader = new ByteReader(networkId, page.content());
        for (int index = 0; index < page.lockCount(); index++) {
            consumer.accept(readLock(reader, page.content()));
        }
    }

    /** See {@link RecordTable#splitPage}. The result has at least one page, which carries the floor. */
    static List<LogEntry.Page> splitPage(NetworkId networkId, LogEntry.Locks page, int maxBytes) {
        List<LogEntry.Page> parts = new ArrayList<>();
        ByteReader reader = new ByteReader(networkId, page.content());
        int remainingCount = page.lockCount();
        do {
            int startPosition = reader.getPosition();
            int lockCount = 0;
            for (; lockCount < remainingCount && reader.getPosition() - startPosition < maxBytes; lockCount++) {
                readLock(reader, page.content());
            }
            parts.add(new LogEntry.Locks(page.floorMillis(), lockCount, reader.copySince(startPosition)));
            remainingCount -= lockCount;
        } while (remainingCount > 0);
        return parts;
    }

    private static PageLock readLock(ByteReader reader, byte[] content) {
        LockKey key = LockKey.readFrom(reader);
        long fallbackTimeMillis = reader.readVarint();
        long nextOffset = reader.readVarint();
        long coveredAmount = reader.readVarint();
        int length = reader.readBoundedInt("lock value length", reader.getRemaining());
        int offset = reader.getPosition();
        reader.skip(length);
        return new PageLock(key, fallbackTimeMillis, nextOffset, coveredAmount, content, offset, length);
    }

    /** Replaces {@code state} by this lock's, and returns it. */
    LockState readState(NetworkId networkId, LockState state) {
        LockValue.readState(new ByteReader(networkId, array, offset, length), state);
        return state;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        key.writeTo(writer);
        writer.writeVarint(fallbackTimeMillis)
                .writeVarint(nextOffset)
                .writeVarint(coveredAmount)
                .writeVarint(length)
                .writeRaw(array, offset, length);
    }
}
