package org.signonce.guarantor.member;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/** What a process can contribute to the successor of a configuration. The order of the constants is the wire format. */
public enum MemberState implements Encodable {
    /** It lacks the install record that the configuration names for its node. */
    NOT_INSTALLED,
    /** It is the named process and may still acknowledge writes, so a read of it is incomplete. */
    SERVING,
    /** It is the named process and has sealed, so it holds every record that got or will get a vote. */
    SEALED,
    /** It is a later process with the named install record. Its disk may have been rolled back. */
    RESTARTED;

    public static final Codec<MemberState> CODEC = Codec.of(MemberState::readFrom);

    static MemberState readFrom(ByteReader reader) {
        return values()[reader.readBoundedInt("member state", values().length - 1)];
    }

    /**
     * Returns whether reading distinct members in {@code states} yields every record that {@code parent} voted for: one
     * sealed member does, and so do two restarted ones, since at most one disk is rolled back. A shard that is configured
     * without backups has only its one disk.
     */
    public static boolean areSufficient(ShardConfiguration parent, Collection<MemberState> states) {
        return parent.isGenesis()
                || states.contains(SEALED)
                || Collections.frequency(states, RESTARTED) >= getRequiredRestartedCount(parent);
    }

    public static int getRequiredRestartedCount(ShardConfiguration parent) {
        return parent.members().size() == 1 ? 1 : 2;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(List.of(values()).indexOf(this));
    }
}
