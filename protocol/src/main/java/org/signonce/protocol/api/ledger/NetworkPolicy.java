package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Committee;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The requirements for committees, and the committees that meet them.
 *
 * @param rulesHeight the first batch under rules version 2, or 0 while none is scheduled
 * @param minQuorumOverlap the floor on 2k - n
 * @param minBond the least bond of each member of a committee
 * @param reversalWindowMillis the ledger time for which a new payment from this partition stays reserved
 */
public record NetworkPolicy(
        int rulesVersion,
        long rulesHeight,
        int minQuorumOverlap,
        long minBond,
        long reversalWindowMillis,
        List<CommitteeStatus> committees)
        implements Encodable {
    /** Whether the ledger creates locks of a committee. Existing locks are spendable in every state. */
    public enum CommitteeState {
        OPEN,
        RETIRED,
        /** 2k - n is below the floor. */
        BELOW_FLOOR,
        /** A member's bond is below the minimum. The committee opens again once it is topped up. */
        UNDERBONDED;

        /** The encoding is the index in this list. */
        private static final List<CommitteeState> BY_ID = List.of(OPEN, RETIRED, BELOW_FLOOR, UNDERBONDED);
    }

    /** The state of one registered committee. */
    public record CommitteeStatus(int committeeId, CommitteeState state) implements Encodable {
        static CommitteeStatus readFrom(ByteReader reader) {
            return new CommitteeStatus(
                    Committee.readId(reader),
                    CommitteeState.BY_ID.get(
                            reader.readBoundedInt("committee state", CommitteeState.BY_ID.size() - 1)));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(committeeId).writeVarint(CommitteeState.BY_ID.indexOf(state));
        }
    }

    public NetworkPolicy {
        committees = List.copyOf(committees);
    }

    /** Returns the policy under rules version 1, which has no requirements. */
    public static NetworkPolicy fromRegistry(Registry registry) {
        List<CommitteeStatus> committees = registry.committees().stream()
                .map(committee -> new CommitteeStatus(
                        committee.id(),
                        registry.retiredCommitteeIds().contains(committee.id())
                                ? CommitteeState.RETIRED
                                : CommitteeState.OPEN))
                .toList();
        return new NetworkPolicy(1, 0, 1, 0, 0, committees);
    }

    public static NetworkPolicy readFrom(ByteReader reader) {
        return new NetworkPolicy(
                reader.readBoundedInt("rules version", Integer.MAX_VALUE),
                reader.readVarint(),
                reader.readBoundedInt("quorum overlap", Integer.MAX_VALUE),
                reader.readVarint(),
                reader.readVarint(),
                reader.readList("committee count", Committee.MAX_ID, CommitteeStatus::readFrom));
    }

    /** Returns whether the ledger creates locks of the committee. */
    public boolean isOpen(int committeeId) {
        return committees.contains(new CommitteeStatus(committeeId, CommitteeState.OPEN));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(rulesVersion).writeVarint(rulesHeight).writeVarint(minQuorumOverlap);
        writer.writeVarint(minBond).writeVarint(reversalWindowMillis).writeList(committees);
    }
}
