package org.signonce.protocol.access;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/**
 * How to reach and authenticate an operator's nodes. It replaces what the network directory or the registration says.
 *
 * @param serial an announcement replaces those with a lower serial
 * @param operator its {@code caCertificate} holds two certificates while the CA is being replaced
 * @param revokedNames the common names of the certificates that no longer authenticate a node
 * @param signature by the voting key, so that the ledger and the issuer cannot change whom the operator's own nodes trust
 */
public record OperatorAnnouncement(long serial, OperatorRecord operator, List<String> revokedNames, Signature signature)
        implements Encodable {
    public static final Codec<OperatorAnnouncement> CODEC = Codec.of(OperatorAnnouncement::readFrom);
    public static final Codec<List<OperatorAnnouncement>> LIST_CODEC = CODEC.toListCodec("announcement count", 1 << 16);

    private static final Domain DOMAIN = new Domain("operator/announcement");
    private static final int VERSION = 1;
    private static final int MAX_REVOKED_NAMES = 256;
    private static final int MAX_NAME_BYTES = 64;

    public OperatorAnnouncement {
        revokedNames = List.copyOf(revokedNames);
        Arguments.requirePositive("serial", serial);
        Arguments.requireInRange(
                "count of names revoked since the last replacement of the CA",
                revokedNames.size(),
                0,
                MAX_REVOKED_NAMES);
    }

    public static OperatorAnnouncement sign(
            NetworkId networkId,
            long serial,
            OperatorRecord operator,
            List<String> revokedNames,
            SigningKey votingKey) {
        Hash digest = networkId.hash(DOMAIN, writeBody(new ByteWriter(), serial, operator, revokedNames));
        return new OperatorAnnouncement(serial, operator, revokedNames, votingKey.sign(digest));
    }

    public static OperatorAnnouncement readFrom(ByteReader reader) {
        reader.expectVersion("operator announcement", VERSION);
        return new OperatorAnnouncement(
                reader.readVarint(),
                OperatorRecord.readFrom(reader),
                reader.readList(
                        "revoked name count",
                        MAX_REVOKED_NAMES,
                        names -> names.readString("revoked name", MAX_NAME_BYTES)),
                Signature.readFrom(reader));
    }

    public String getOrganization() {
        return operator.organization();
    }

    public boolean verify(NetworkId networkId) {
        return operator.key()
                .verify(networkId.hash(DOMAIN, writeBody(new ByteWriter(), serial, operator, revokedNames)), signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writeBody(writer, serial, operator, revokedNames).write(signature);
    }

    private static ByteWriter writeBody(
            ByteWriter writer, long serial, OperatorRecord operator, List<String> revokedNames) {
        return writer.writeByte(VERSION)
                .writeVarint(serial)
                .write(operator)
                .writeList(revokedNames, ByteWriter::writeString);
    }
}
