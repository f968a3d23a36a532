package org.signonce.gateway.group;

import java.util.Arrays;
import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * New entries of a gateway's {@link RecentSpends}.
 *
 * @param incarnation identifies the sending process; a new one has lost its tables
 * @param pages the keys and values of each table. Since 0.4.0, a last page holds the index and the epoch of each.
 */
record FingerprintMessage(int memberIndex, long incarnation, List<long[]> pages) implements Encodable {
    static final int MAX_PAGE_ENTRIES = 8192;

    private static final int VERSION = 1;
    private static final int MAX_TABLES = 16;

    static FingerprintMessage readFrom(ByteReader reader) {
        reader.expectVersion("fingerprint message", VERSION);
        return new FingerprintMessage(
                reader.readBoundedInt("member index", Integer.MAX_VALUE),
                reader.readLong(),
                reader.readList("table count", MAX_TABLES, FingerprintMessage::readPage));
    }

    static void writePage(ByteWriter writer, long[] page) {
        writer.writeVarint(page.length / 2);
        for (long word : page) {
            writer.writeLong(word);
        }
    }

    static long[] readPage(ByteReader reader) {
        return readPage(reader, MAX_PAGE_ENTRIES);
    }

    static long[] readPage(ByteReader reader, int maxEntryCount) {
        long[] page = new long
                [2
                        * reader.readBoundedInt(
                                "entry count", Math.min(maxEntryCount, reader.getRemaining() / (2 * Long.BYTES)))];
        Arrays.setAll(page, _ -> reader.readLong());
        return page;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION)
                .writeVarint(memberIndex)
                .writeLong(incarnation)
                .writeList(pages, FingerprintMessage::writePage);
    }
}
