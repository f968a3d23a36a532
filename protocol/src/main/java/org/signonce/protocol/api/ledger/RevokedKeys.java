package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/** The ledger's signed statement that the voting {@code keys} are revoked. A revocation is permanent, so the statement needs no nonce. */
public record RevokedKeys(List<PublicKey> keys, Signature signature) implements Encodable {
    public static final Codec<List<PublicKey>> KEYS_CODEC =
            Codec.of(PublicKey::readFrom).toListCodec("revoked key count", OperatorIdentity.MAX_COUNT);

    private static final Domain DOMAIN = new Domain("ledger/revoked-keys");

    public RevokedKeys {
        keys = List.copyOf(keys);
    }

    public static RevokedKeys sign(NetworkId networkId, List<PublicKey> keys, SigningKey ledgerKey) {
        return new RevokedKeys(keys, ledgerKey.sign(computeDigest(networkId, keys)));
    }

    public static RevokedKeys readFrom(ByteReader reader) {
        return new RevokedKeys(KEYS_CODEC.read(reader), Signature.readFrom(reader));
    }

    private static Hash computeDigest(NetworkId networkId, List<PublicKey> keys) {
        return networkId.hash(DOMAIN, new ByteWriter().writeList(keys));
    }

    public boolean verify(NetworkParameters parameters) {
        return parameters.ledgerKey().verify(computeDigest(parameters.networkId(), keys), signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(keys).write(signature);
    }
}
