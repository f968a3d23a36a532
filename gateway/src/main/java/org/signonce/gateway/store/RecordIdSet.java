package org.signonce.gateway.store;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/** A set of record IDs, stored as a bounded number of ranges. Once it is full, it omits an ID that extends no range. */
final class RecordIdSet implements Encodable {
    static final int MAX_ENCODED_RANGES = 4096;

    private final int maxRangeCount;
    private final TreeMap<RecordId, Long> endSequencesByFirstId = new TreeMap<>();

    RecordIdSet(int maxRangeCount) {
        this.maxRangeCount = maxRangeCount;
    }

    static RecordIdSet readFrom(ByteReader reader) {
        RecordIdSet ids = new RecordIdSet(MAX_ENCODED_RANGES);
        for (int count = reader.readCount("range count", MAX_ENCODED_RANGES); count > 0; count--) {
            RecordId firstId = RecordId.readFrom(reader);
            if (ids.endSequencesByFirstId.ceilingKey(firstId) != null) {
                throw new DecodeException("record ID ranges must be sorted, got " + firstId);
            }
            ids.endSequencesByFirstId.put(firstId, reader.readVarint());
        }
        return ids;
    }

    boolean contains(RecordId id) {
        Map.Entry<RecordId, Long> range = endSequencesByFirstId.floorEntry(id);
        return range != null && range.getKey().incarnation() == id.incarnation() && id.sequence() < range.getValue();
    }

    void add(RecordId id) {
        if (contains(id)) {
            return;
        }
        RecordId previousId = new RecordId(id.incarnation(), id.sequence() - 1);
        Long nextEndSequence = endSequencesByFirstId.remove(new RecordId(id.incarnation(), id.sequence() + 1));
        long endSequence = nextEndSequence == null ? id.sequence() + 1 : nextEndSequence;
        if (contains(previousId)) {
            endSequencesByFirstId.put(endSequencesByFirstId.floorKey(previousId), endSequence);
        } else if (endSequencesByFirstId.size() < maxRangeCount) {
            endSequencesByFirstId.put(id, endSequence);
        }
    }

    void clear() {
        endSequencesByFirstId.clear();
    }

    /** Returns a set that can be encoded, with the longest ranges of this one. */
    RecordIdSet copyLongestRanges() {
        RecordIdSet copy = new RecordIdSet(MAX_ENCODED_RANGES);
        endSequencesByFirstId.entrySet().stream()
                .sorted(Comparator.comparingLong(range -> range.getKey().sequence() - range.getValue()))
                .limit(MAX_ENCODED_RANGES)
                .forEach(range -> copy.endSequencesByFirstId.put(range.getKey(), range.getValue()));
        return copy;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(endSequencesByFirstId.size());
        endSequencesByFirstId.forEach(
                (firstId, endSequence) -> writer.write(firstId).writeVarint(endSequence));
    }
}
