package org.signonce.protocol.api.ledger;

import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The ledger's signed statement that no batch above {@code height} was sealed when it saw {@code nonce}. While a batch
 * is being sealed, {@code height} already counts it.
 */
public record TimeReply(long height, Signature signature) implements Encodable {
    private static final Domain DOMAIN = new Domain("ledger/time");

    public static TimeReply sign(NetworkId networkId, Hash nonce, long height, SigningKey ledgerKey) {
        return new TimeReply(height, ledgerKey.sign(computeDigest(networkId, nonce, height)));
    }

    public static TimeReply readFrom(ByteReader reader) {
        return new TimeReply(reader.readVarint(), Signature.readFrom(reader));
    }

    private static Hash computeDigest(NetworkId networkId, Hash nonce, long height) {
        return networkId.hash(DOMAIN, new ByteWriter().write(nonce).writeVarint(height));
    }

    public boolean verify(NetworkParameters parameters, Hash nonce) {
        return parameters.ledgerKey().verify(computeDigest(parameters.networkId(), nonce, height), signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(height).write(signature);
    }
}
