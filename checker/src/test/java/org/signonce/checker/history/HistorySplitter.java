package org.signonce.checker.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Spreads the records of one history over several, as if several workers had recorded them. */
public final class HistorySplitter {
    private HistorySplitter() {}

    /** The pages of a batch stay together, and every other record goes to a random one of {@code targets}. */
    @SuppressWarnings("EnumOrdinal") // The ordinals are the file format.
    public static void splitHistory(Path source, List<Path> targets) throws IOException {
        List<BlockFileWriter> files = new ArrayList<>();
        for (Path target : targets) {
            NetworkFacts.readFrom(source).writeTo(target);
            files.add(new BlockFileWriter(target.resolve("part" + BlockFileWriter.FILE_SUFFIX)));
        }
        var random = new SplittableRandom(1);
        for (HistoryReader.Block block : HistoryReader.listBlocks(source)) {
            block.readRecords((type, fields) -> {
                long index = type == RecordType.LEDGER_PAGE ? readHeight(fields.duplicate()) : random.nextLong();
                files.get(Math.floorMod(index, files.size()))
                        .reserveBytes(1 + Integer.BYTES + fields.remaining())
                        .put((byte) type.ordinal())
                        .putInt(fields.remaining())
                        .put(fields);
            });
        }
        files.forEach(BlockFileWriter::close);
    }

    private static long readHeight(ByteBuffer pageFields) {
        HistoryReader.readByteString(pageFields);
        return pageFields.getLong(pageFields.position() + Integer.BYTES);
    }
}
