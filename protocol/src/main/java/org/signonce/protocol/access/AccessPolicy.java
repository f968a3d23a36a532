package org.signonce.protocol.access;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Whether a network enforces {@link AccessTable}, and the grants of its issuer.
 *
 * @param serial a policy replaces those with a lower serial
 */
public record AccessPolicy(long serial, boolean isPrivate, List<PublicKey> auditors, List<Watchtower> watchtowers)
        implements Encodable {
    public static final Codec<AccessPolicy> CODEC = Codec.of(AccessPolicy::readFrom);

    private static final int VERSION = 1;
    private static final int MAX_GRANTS = 256;
    private static final int MAX_TEXT_BYTES = 8192;

    /** An organization whose nodes may look up conflicts, and the PEM certificate of its CA. */
    public record Watchtower(String organization, String caCertificate) implements Encodable {
        static Watchtower readFrom(ByteReader reader) {
            return new Watchtower(
                    reader.readString("organization", MAX_TEXT_BYTES),
                    reader.readString("caCertificate", MAX_TEXT_BYTES));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeString(organization).writeString(caCertificate);
        }
    }

    public AccessPolicy {
        auditors = List.copyOf(auditors);
        watchtowers = List.copyOf(watchtowers);
        Arguments.requireInRange("auditor count", auditors.size(), 0, MAX_GRANTS);
        Arguments.requireInRange("watchtower count", watchtowers.size(), 0, MAX_GRANTS);
    }

    public static AccessPolicy readFrom(ByteReader reader) {
        reader.expectVersion("access policy", VERSION);
        return new AccessPolicy(
                reader.readVarint(),
                reader.readBoolean(),
                reader.readList("auditor count", MAX_GRANTS, PublicKey::readFrom),
                reader.readList("watchtower count", MAX_GRANTS, Watchtower::readFrom));
    }

    /** Returns {@code private} or {@code public}, as status pages and commands print it. */
    public String getMode() {
        return isPrivate ? "private" : "public";
    }

    public List<String> listWatchtowerNames() {
        return watchtowers.stream().map(Watchtower::organization).toList();
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).writeVarint(serial).writeBoolean(isPrivate);
        writer.writeList(auditors).writeList(watchtowers);
    }
}
