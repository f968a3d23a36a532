package org.signonce.ledger.store;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Function;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;

/** Writes and reads the parts of a snapshot that are not tables. */
public final class SnapshotParts {
    private SnapshotParts() {}

    public static void writePointers(ByteWriter writer, LongList pointers) {
        writer.writeVarint(pointers.size());
        pointers.forEach((long pointer) -> writer.writeVarint(pointer));
    }

    public static LongArrayList readPointers(ByteReader reader) {
        LongArrayList pointers = new LongArrayList();
        readEach(reader, () -> pointers.add(reader.readVarint()));
        return pointers;
    }

    /** Reads a count and runs {@code elementReader} that many times. */
    public static void readEach(ByteReader reader, Runnable elementReader) {
        for (long remaining = reader.readVarint(); remaining > 0; remaining--) {
            elementReader.run();
        }
    }

    public static <T> List<T> readAll(ByteReader reader, Function<ByteReader, T> elementReader) {
        return reader.readList("element count", Integer.MAX_VALUE, elementReader);
    }

    public static int readInt(ByteReader reader) {
        return reader.readBoundedInt("value", Integer.MAX_VALUE);
    }
}
