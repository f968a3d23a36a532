package org.signonce.protocol;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * An immutable set of members of one committee. It is encoded as the varint of all 64 bits.
 *
 * @param bits bit {@code i} stands for the operator at index {@code i} of the committee
 */
public record MemberSet(long bits) implements Encodable {
    public static final int CAPACITY = Long.SIZE;
    public static final MemberSet EMPTY = new MemberSet(0);

    public static MemberSet of(int member) {
        Arguments.requireInRange("member index", member, 0, CAPACITY - 1);
        return new MemberSet(1L << member);
    }

    /** Returns all members of a committee of {@code committeeSize} operators. */
    public static MemberSet ofAll(int committeeSize) {
        Arguments.requireInRange("committeeSize", committeeSize, 1, CAPACITY);
        return new MemberSet(-1L >>> (CAPACITY - committeeSize));
    }

    public static MemberSet readFrom(ByteReader reader) {
        return new MemberSet(reader.readUnsignedVarint());
    }

    public boolean contains(int member) {
        return intersects(of(member));
    }

    public boolean intersects(MemberSet other) {
        return (bits & other.bits) != 0;
    }

    public boolean isEmpty() {
        return bits == 0;
    }

    public int size() {
        return Long.bitCount(bits);
    }

    public MemberSet with(int member) {
        return union(of(member));
    }

    public MemberSet union(MemberSet other) {
        return new MemberSet(bits | other.bits);
    }

    public MemberSet intersect(MemberSet other) {
        return new MemberSet(bits & other.bits);
    }

    public MemberSet subtract(MemberSet other) {
        return new MemberSet(bits & ~other.bits);
    }

    public MemberSet filter(IntPredicate predicate) {
        return new MemberSet(
                stream().filter(predicate).mapToLong(member -> 1L << member).sum());
    }

    /** Returns the member indexes in ascending order. */
    public IntStream stream() {
        return LongStream.iterate(bits, remaining -> remaining != 0, remaining -> remaining & (remaining - 1))
                .mapToInt(Long::numberOfTrailingZeros);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeUnsignedVarint(bits);
    }

    @Override
    public String toString() {
        return stream().boxed().toList().toString();
    }
}
