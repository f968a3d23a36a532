package org.signonce.guarantor.map;

import java.util.List;
import java.util.Optional;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The processes that serve one key range in one epoch.
 *
 * @param epoch exceeds that of every earlier configuration of any key in {@code range}; 0 if there was none
 * @param members the primary first; empty in epoch 0 and for a range whose records are all lost
 * @param minLockHeight locks created in an earlier batch are refused; above 0 only after a total loss
 */
public record ShardConfiguration(KeyRange range, long epoch, List<Member> members, long minLockHeight)
        implements Encodable {
    public static final int MAX_MEMBERS = 9;

    public ShardConfiguration {
        members = List.copyOf(members);
        Arguments.requireInRange("member count", members.size(), 0, epoch == 0 ? 0 : MAX_MEMBERS);
        if (members.stream().map(Member::nodeId).distinct().count() != members.size()) {
            throw new IllegalArgumentException("members must be on distinct nodes, got " + members);
        }
    }

    public static ShardConfiguration readFrom(ByteReader reader) {
        return new ShardConfiguration(
                KeyRange.readFrom(reader),
                reader.readVarint(),
                reader.readList("member count", MAX_MEMBERS, Member::readFrom),
                reader.readVarint());
    }

    public ShardId getId() {
        return new ShardId(range, epoch);
    }

    /** Returns whether no configuration of this range has ever been activated, so that there are no records. */
    public boolean isGenesis() {
        return epoch == 0;
    }

    /** Returns the keys of this shard that are in {@code other}, which must overlap it. */
    public KeyRange intersect(KeyRange other) {
        return new KeyRange(Math.max(range.start(), other.start()), Math.min(range.end(), other.end()));
    }

    public List<String> getNodeIds() {
        return members.stream().map(Member::nodeId).toList();
    }

    /** Returns whether the records are on other nodes only. */
    public boolean excludesNode(String nodeId) {
        return !members.isEmpty() && findMember(nodeId).isEmpty();
    }

    public Optional<Member> findMember(String nodeId) {
        return members.stream().filter(member -> member.nodeId().equals(nodeId)).findFirst();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(range).writeVarint(epoch).writeList(members).writeVarint(minLockHeight);
    }
}
