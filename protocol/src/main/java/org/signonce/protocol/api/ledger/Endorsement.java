package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.Capture;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** A certificate bundle, a list of captures or a merchant's key, for which the acquirer with {@code reversalKey} vouches. */
@SuppressWarnings("ArrayRecordComponent") // The subject is never modified or compared.
public record Endorsement(PublicKey reversalKey, Signature signature, byte[] subject) implements Encodable {
    public static final Domain BUNDLE_DOMAIN = new Domain("ledger/endorsed-bundle");
    public static final Domain MERCHANT_DOMAIN = new Domain("ledger/approved-merchant");
    public static final Domain CAPTURE_DOMAIN = new Domain("ledger/captures");
    public static final Codec<Endorsement> CODEC = Codec.of(Endorsement::readFrom);

    public static Endorsement sign(NetworkId networkId, Domain domain, byte[] subject, SigningKey reversalKey) {
        return new Endorsement(reversalKey.getPublicKey(), reversalKey.sign(networkId.hash(domain, subject)), subject);
    }

    /** @param signerKey the key of the holds' payee, or its reversal key */
    public static Endorsement signCaptures(NetworkId networkId, List<Capture> captures, SigningKey signerKey) {
        return sign(networkId, CAPTURE_DOMAIN, Capture.LIST_CODEC.encode(captures), signerKey);
    }

    public static Endorsement readFrom(ByteReader reader) {
        return new Endorsement(
                PublicKey.readFrom(reader),
                Signature.readFrom(reader),
                reader.readBytes("subject", LedgerMethods.MAX_SUBMISSION_BYTES));
    }

    public boolean verify(NetworkId networkId, Domain domain) {
        return reversalKey.verify(networkId.hash(domain, subject), signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(reversalKey).write(signature).writeBytes(subject);
    }
}
