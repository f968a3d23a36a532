package org.signonce.gateway.migration;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.store.OutboxRecord;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The calls with which the gateways of a group of 0.4.0 share payment IDs, which that release calls fingerprints. */
final class FingerprintMethods {

    static final Method<Update, Empty> SHARE = new Method<>(
            417, "gateway.share_fingerprints", Access.SAME_ORGANIZATION, Codec.of(Update::readFrom), Empty.CODEC);

    /** Returns the peer's assignments that contradict the entries. If there are none, the entries and the record are durable there. */
    static final Method<AssigningRecord, PaymentIdEntries> REPLICATE = new Method<>(
            418,
            "gateway.replicate_payments",
            Access.SAME_ORGANIZATION,
            Codec.of(AssigningRecord::readFrom),
            new Codec<>((writer, entries) -> entries.writeWithoutSlots(writer), PaymentIdEntries::readWithoutSlots));

    static final Method<PageRequest, Page> COPY = new Method<>(
            442,
            "gateway.copy_fingerprints",
            Access.SAME_ORGANIZATION,
            Codec.of(PageRequest::readFrom),
            Codec.of(Page::readFrom));

    /** Called by the other groups. Returns those of the entries for whose ID the gateway holds another spend. */
    static final Method<Entries, Entries> CHECK = new Method<>(
            445,
            "gateway.check_payment_ids",
            Access.SAME_ORGANIZATION,
            Codec.of(Entries::readFrom),
            Codec.of(Entries::readFrom));

    private static final int VERSION = 1;

    private FingerprintMethods() {}

    @SuppressWarnings("ArrayRecordComponent")
    record Entries(long[] keysAndValues) implements Encodable {
        static Entries readFrom(ByteReader reader) {
            return new Entries(PaymentIdEntries.readWithoutSlots(reader).keysAndValues());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writePage(writer, keysAndValues);
        }
    }

    /** New entries of each table of the sender, which also show that it runs. */
    record Update(int memberIndex, long incarnation, List<long[]> pages) implements Encodable {
        private static final int MAX_TABLES = 16;

        static Update readFrom(ByteReader reader) {
            reader.expectVersion("fingerprint message", VERSION);
            return new Update(
                    reader.readBoundedInt("member index", Integer.MAX_VALUE),
                    reader.readLong(),
                    reader.readList(
                            "table count",
                            MAX_TABLES,
                            page -> PaymentIdEntries.readWithoutSlots(page).keysAndValues()));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(VERSION)
                    .writeVarint(memberIndex)
                    .writeLong(incarnation)
                    .writeList(pages, FingerprintMethods::writePage);
        }
    }

    /** An entry whose key equals its value stands for a spend that pays no merchant. */
    record AssigningRecord(OutboxRecord record, PaymentIdEntries entries) implements Encodable {
        static AssigningRecord readFrom(ByteReader reader) {
            return new AssigningRecord(OutboxRecord.readFrom(reader), PaymentIdEntries.readWithoutSlots(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            entries.writeWithoutSlots(writer.write(record));
        }
    }

    record Cursor(long epoch, long olderCount, long newerCount) {}

    /** Table 0 has the payment IDs. The peer chooses the other fields, and starts again if {@code incarnation} is not its own. */
    record PageRequest(long incarnation, int tableIndex, Cursor cursor) implements Encodable {
        static final PageRequest FIRST = new PageRequest(0, 0, new Cursor(0, 0, 0));

        static PageRequest readFrom(ByteReader reader) {
            reader.expectVersion("fingerprint copy request", VERSION);
            return new PageRequest(
                    reader.readLong(),
                    reader.readBoundedInt("table index", Integer.MAX_VALUE),
                    new Cursor(reader.readVarint(), reader.readVarint(), reader.readVarint()));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(VERSION).writeLong(incarnation).writeVarint(tableIndex);
            writer.writeVarint(cursor.epoch).writeVarint(cursor.olderCount).writeVarint(cursor.newerCount);
        }
    }

    /** Only {@code keysAndValues} and {@code nextRequest} matter to this release. */
    @SuppressWarnings("ArrayRecordComponent")
    record Page(
            long tableIndex,
            long epoch,
            long[] keysAndValues,
            @Nullable PageRequest nextRequest,
            boolean isDiskNew,
            boolean isComplete,
            boolean wasCompleteAtLoad)
            implements Encodable {
        static Page readFrom(ByteReader reader) {
            return new Page(
                    reader.readVarint(),
                    reader.readVarint(),
                    PaymentIdEntries.readWithoutSlots(reader).keysAndValues(),
                    reader.readOptional(PageRequest::readFrom),
                    reader.readBoolean(),
                    reader.readBoolean(),
                    reader.readBoolean());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writePage(writer.writeVarint(tableIndex).writeVarint(epoch), keysAndValues);
            writer.writeOptional(nextRequest);
            writer.writeBoolean(isDiskNew).writeBoolean(isComplete).writeBoolean(wasCompleteAtLoad);
        }
    }

    private static void writePage(ByteWriter writer, long[] keysAndValues) {
        new PaymentIdEntries(keysAndValues).writeWithoutSlots(writer);
    }
}
