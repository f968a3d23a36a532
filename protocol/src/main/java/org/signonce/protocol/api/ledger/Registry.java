package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The committees and operators of the network.
 *
 * @param committees all committees, including the genesis and retired ones
 * @param retiredCommitteeIds the committees of which the ledger creates no locks, where {@link NetworkPolicy} says why, and
 *     those with fewer than k unrevoked members
 * @param joinedOperators the operators registered after genesis; the network directory lists the others
 * @param convictions one piece of evidence for each convicted operator
 */
public record Registry(
        List<Committee> committees,
        List<Integer> retiredCommitteeIds,
        List<OperatorRecord> joinedOperators,
        List<Evidence> convictions)
        implements Encodable {
    private static final int MAX_COUNT = 1 << 16;

    public Registry {
        committees = List.copyOf(committees);
        retiredCommitteeIds = List.copyOf(retiredCommitteeIds);
        joinedOperators = List.copyOf(joinedOperators);
        convictions = List.copyOf(convictions);
    }

    public static Registry readFrom(ByteReader reader) {
        return new Registry(
                reader.readList("committee count", MAX_COUNT, Committee::readFrom),
                reader.readList("retired committee count", MAX_COUNT, Committee::readId),
                reader.readList("operator count", MAX_COUNT, OperatorRecord::readFrom),
                reader.readList("conviction count", MAX_COUNT, Evidence::readFrom));
    }

    /** Returns this registry without the committees and convictions that programs of version 0.2.0 cannot decode. */
    public Registry toNarrowFormat() {
        return new Registry(
                committees.stream().filter(Committee::fitsNarrowFormat).toList(),
                retiredCommitteeIds,
                joinedOperators,
                convictions.stream()
                        .filter(Evidence.DoubleVote.class::isInstance)
                        .toList());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(committees).writeList(retiredCommitteeIds, (output, id) -> output.writeVarint(id));
        writer.writeList(joinedOperators).writeList(convictions);
    }
}
