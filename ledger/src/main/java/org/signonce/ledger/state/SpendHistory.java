package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.List;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Input;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/**
 * Finds, on disk, the settled spends that consumed a range of a lock. Memory holds only a fixed-size {@link Cursor} per
 * lock.
 *
 * <p>A lock's records form chains of {@link #CHAIN_LENGTH}, linked from newest to oldest. Full chains are the leaves of
 * an append-only interval tree, of which the cursor holds the right spine. Wallets spend from left to right, so the
 * spans barely overlap and a lookup reads a logarithmic number of blobs, even for a lock with millions of spends.
 */
final class SpendHistory {
    private static final int CHAIN_LENGTH = 32;
    private static final int FANOUT = 8;

    /** One input of a settled spend, and the certificate's location in the log. */
    record SpentRange(Hash spendId, long offset, long amount, Decision decision, long logPosition, int bundleIndex) {}

    /**
     * The end of one lock's history.
     *
     * @param start with {@code end}, bounds the coins of the newest chain
     * @param spinePointer the list of spans that covers all earlier chains
     */
    record Cursor(long chainPointer, int chainLength, long start, long end, long spinePointer) implements Encodable {
        static Cursor readFrom(ByteReader reader) {
            return new Cursor(
                    reader.readVarint(),
                    reader.readByte(),
                    reader.readVarint(),
                    reader.readVarint(),
                    reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(chainPointer)
                    .writeByte(chainLength)
                    .writeVarint(start)
                    .writeVarint(end)
                    .writeVarint(spinePointer);
        }
    }

    /** A subtree whose records lie in {@code [start, end)}: a chain at level 0, otherwise a list of spans. */
    private record Span(int level, long pointer, long start, long end) implements Encodable {
        static Span readFrom(ByteReader reader) {
            return new Span(reader.readByte(), reader.readVarint(), reader.readVarint(), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(level).writeVarint(pointer).writeVarint(start).writeVarint(end);
        }
    }

    private final NetworkId networkId;
    private final HistoryFile history;
    private final ByteWriter scratch = new ByteWriter();

    SpendHistory(NetworkId networkId, HistoryFile history) {
        this.networkId = networkId;
        this.history = history;
    }

    Cursor append(Cursor cursor, SpentRange record) {
        long end = record.offset() + record.amount();
        if (cursor.chainLength() == 0 || cursor.chainLength() == CHAIN_LENGTH) {
            long spinePointer = cursor.chainLength() == 0 ? HistoryFile.NULL_POINTER : extendSpine(cursor);
            return new Cursor(writeRecord(HistoryFile.NULL_POINTER, record), 1, record.offset(), end, spinePointer);
        }
        return new Cursor(
                writeRecord(cursor.chainPointer(), record),
                cursor.chainLength() + 1,
                Math.min(cursor.start(), record.offset()),
                Math.max(cursor.end(), end),
                cursor.spinePointer());
    }

    /** Returns up to {@code maxCount} records that overlap {@code input}, newest first. */
    List<SpentRange> findOverlaps(Cursor cursor, Input input, int maxCount) {
        List<SpentRange> found = new ArrayList<>();
        searchSpan(new Span(0, cursor.chainPointer(), cursor.start(), cursor.end()), input, maxCount, found);
        searchSpan(new Span(1, cursor.spinePointer(), 0, Long.MAX_VALUE), input, maxCount, found);
        return found;
    }

    private void searchSpan(Span span, Input input, int maxCount, List<SpentRange> found) {
        if (found.size() == maxCount || span.end() <= input.offset() || input.end() <= span.start()) {
            return;
        }
        if (span.level() > 0) {
            readSpans(span.pointer()).reversed().forEach(child -> searchSpan(child, input, maxCount, found));
            return;
        }
        long pointer = span.pointer();
        while (pointer != HistoryFile.NULL_POINTER && found.size() < maxCount) {
            ByteReader reader = new ByteReader(networkId, history.read(pointer));
            pointer = reader.readVarint();
            SpentRange record = new SpentRange(
                    Hash.readFrom(reader),
                    reader.readVarint(),
                    reader.readVarint(),
                    Decision.readFrom(reader),
                    reader.readVarint(),
                    SnapshotParts.readInt(reader));
            if (record.offset() < input.end() && input.offset() < record.offset() + record.amount()) {
                found.add(record);
            }
        }
    }

    private long writeRecord(long previousPointer, SpentRange record) {
        scratch.reset().writeVarint(previousPointer).write(record.spendId());
        scratch.writeVarint(record.offset()).writeVarint(record.amount()).write(record.decision());
        return history.append(scratch.writeVarint(record.logPosition())
                .writeVarint(record.bundleIndex())
                .toByteArray());
    }

    /** Adds the cursor's chain to its spine, and folds each full run of one level into a span of the next level. */
    private long extendSpine(Cursor cursor) {
        List<Span> spine = new ArrayList<>(readSpans(cursor.spinePointer()));
        spine.add(new Span(0, cursor.chainPointer(), cursor.start(), cursor.end()));
        while (spine.size() >= FANOUT
                && spine.get(spine.size() - FANOUT).level() == spine.getLast().level()) {
            List<Span> children = spine.subList(spine.size() - FANOUT, spine.size());
            Span parent = new Span(
                    children.getFirst().level() + 1,
                    writeSpans(children),
                    children.stream().mapToLong(Span::start).min().orElseThrow(),
                    children.stream().mapToLong(Span::end).max().orElseThrow());
            children.clear();
            spine.add(parent);
        }
        return writeSpans(spine);
    }

    private List<Span> readSpans(long pointer) {
        return pointer == HistoryFile.NULL_POINTER
                ? List.of()
                : SnapshotParts.readAll(new ByteReader(networkId, history.read(pointer)), Span::readFrom);
    }

    private long writeSpans(List<Span> spans) {
        return history.append(scratch.reset().writeList(spans).toByteArray());
    }
}
