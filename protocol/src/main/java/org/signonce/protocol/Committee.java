package org.signonce.protocol;

import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** An immutable set of operators of which {@code threshold} must vote for a spend. */
public record Committee(int id, List<PublicKey> operators, int threshold) implements Encodable {
    public static final int MAX_ID = (1 << 24) - 1;
    public static final int MAX_SIZE = MemberSet.CAPACITY;

    /** The largest committee that version 0.2.0 decodes. */
    private static final int MAX_NARROW_SIZE = 31;

    public Committee {
        operators = List.copyOf(operators);
        Arguments.requireInRange("committee id", id, 0, MAX_ID);
        Arguments.requireInRange("operator count", operators.size(), 1, MAX_SIZE);
        // A strict majority makes any two quorums share an operator.
        Arguments.requireInRange("threshold", threshold, operators.size() / 2 + 1, operators.size());
        if (new HashSet<>(operators).size() != operators.size()) {
            throw new IllegalArgumentException("committee " + id + " lists an operator twice");
        }
    }

    public static Committee readFrom(ByteReader reader) {
        return new Committee(
                readId(reader),
                reader.readList("operator count", MAX_SIZE, PublicKey::readFrom),
                reader.readBoundedInt("threshold", MAX_SIZE));
    }

    public static int readId(ByteReader reader) {
        return reader.readBoundedInt("committee id", MAX_ID);
    }

    public int size() {
        return operators.size();
    }

    /** Returns whether programs of version 0.2.0 can decode this committee. */
    public boolean fitsNarrowFormat() {
        return size() <= MAX_NARROW_SIZE;
    }

    public MemberSet getMembers() {
        return MemberSet.ofAll(size());
    }

    /** Returns the members whose key satisfies {@code predicate}. */
    public MemberSet findMembers(Predicate<PublicKey> predicate) {
        return getMembers().filter(member -> predicate.test(operators.get(member)));
    }

    /** Returns 2k - n: the number of operators that must equivocate for two conflicting certificates to exist. */
    public int getQuorumOverlap() {
        return 2 * threshold - size();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(id).writeList(operators).writeVarint(threshold);
    }
}
