package org.signonce.gateway.store;

import java.util.Collections;
import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Tells a peer that an incarnation runs, and which of its records are finished. A lost, repeated or reordered heartbeat
 * only delays an acknowledgment.
 *
 * @param isStalled whether the sender cannot process its records, so that the peer should try
 * @param sequenceLimit every record below this sequence is finished unless {@code liveSequences}, which is sorted, lists it
 */
record Heartbeat(long incarnation, boolean isStalled, long sequenceLimit, List<Long> liveSequences)
        implements Encodable {
    static final int MAX_LIVE_SEQUENCES = 4096;

    static Heartbeat readFrom(ByteReader reader) {
        return new Heartbeat(
                reader.readLong(),
                reader.readBoolean(),
                reader.readVarint(),
                reader.readList("live sequence count", MAX_LIVE_SEQUENCES, ByteReader::readVarint));
    }

    boolean isFinished(long sequence) {
        return sequence < sequenceLimit && Collections.binarySearch(liveSequences, sequence) < 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeLong(incarnation)
                .writeBoolean(isStalled)
                .writeVarint(sequenceLimit)
                .writeList(liveSequences, ByteWriter::writeVarint);
    }
}
