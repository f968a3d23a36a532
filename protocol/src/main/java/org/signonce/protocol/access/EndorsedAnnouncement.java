package org.signonce.protocol.access;

import java.util.List;
import org.signonce.protocol.NetworkParameters;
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
 * An announcement that the ledger has stored. Every node of an operator can sign an announcement, a revoked one too, so
 * only this form may be taken from a node other than the ledger's.
 */
public record EndorsedAnnouncement(OperatorAnnouncement announcement, Signature ledgerSignature) implements Encodable {
    public static final Codec<List<EndorsedAnnouncement>> LIST_CODEC =
            Codec.of(EndorsedAnnouncement::readFrom).toListCodec("announcement count", 1 << 16);

    private static final Domain DOMAIN = new Domain("ledger/announcement");

    public static EndorsedAnnouncement sign(
            NetworkId networkId, OperatorAnnouncement announcement, SigningKey ledgerKey) {
        return new EndorsedAnnouncement(announcement, ledgerKey.sign(computeDigest(networkId, announcement)));
    }

    public static EndorsedAnnouncement readFrom(ByteReader reader) {
        return new EndorsedAnnouncement(OperatorAnnouncement.readFrom(reader), Signature.readFrom(reader));
    }

    public boolean verify(NetworkParameters parameters) {
        return parameters.ledgerKey().verify(computeDigest(parameters.networkId(), announcement), ledgerSignature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(announcement).write(ledgerSignature);
    }

    private static Hash computeDigest(NetworkId networkId, OperatorAnnouncement announcement) {
        return networkId.hash(DOMAIN, new ByteWriter().write(announcement));
    }
}
