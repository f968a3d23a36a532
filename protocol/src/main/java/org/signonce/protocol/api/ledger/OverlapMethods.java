package org.signonce.protocol.api.ledger;

import java.util.List;
import java.util.stream.IntStream;
import org.signonce.protocol.Input;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The query with which a watchtower compares every reported spend with the settled ones. */
public final class OverlapMethods {
    public static final int MAX_RANGES = 1024;

    /** One input of the spend with {@code spendId}. */
    public record VotedRange(Hash spendId, Input input) implements Encodable {
        public static VotedRange readFrom(ByteReader reader) {
            return new VotedRange(Hash.readFrom(reader), Input.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(spendId).write(input);
        }
    }

    /** The index of a range in its request. */
    public record RangeIndex(int value) implements Encodable {
        public static RangeIndex readFrom(ByteReader reader) {
            return new RangeIndex(reader.readBoundedInt("range index", MAX_RANGES - 1));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(value);
        }
    }

    /**
     * Returns every range that a certificate of another spend overlaps, and perhaps others. Both nodes of a partition answer, each
     * also while the other is down.
     */
    public static final Method<List<VotedRange>, List<RangeIndex>> FIND_OVERLAPS = new Method<>(
            375,
            "ledger.find_overlaps",
            Access.PUBLIC,
            Codec.of(VotedRange::readFrom).toListCodec("range count", MAX_RANGES),
            Codec.of(RangeIndex::readFrom).toListCodec("index count", MAX_RANGES));

    private OverlapMethods() {}

    /** Returns the answer to {@link #FIND_OVERLAPS}, given for each range of the request whether it is overlapped. */
    public static List<RangeIndex> listOverlapped(List<Boolean> isOverlapped) {
        return IntStream.range(0, isOverlapped.size())
                .filter(isOverlapped::get)
                .mapToObj(RangeIndex::new)
                .toList();
    }
}
