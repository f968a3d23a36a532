package org.signonce.protocol.api.guarantor;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The locks of {@code owner} that the batches {@code minHeight} to {@code maxHeight} have created. The ledger recalls exactly these,
 * and guarantors give them no new vote. An unfreeze does not end it and a later order only widens it, so restrictions merge by union.
 *
 * @param expiryTimeMillis no such lock has a later fallback time
 */
public record LockRestriction(PublicKey owner, long minHeight, long maxHeight, long expiryTimeMillis)
        implements Encodable {
    private static final Domain DOMAIN = new Domain("ledger/restriction");

    /** A restriction that a node may take from any caller. */
    public record Signed(LockRestriction restriction, Signature signature) implements Encodable {
        public static Signed readFrom(ByteReader reader) {
            return new Signed(LockRestriction.readFrom(reader), Signature.readFrom(reader));
        }

        public boolean verify(NetworkParameters parameters) {
            return parameters.ledgerKey().verify(parameters.networkId().hash(DOMAIN, restriction), signature);
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(restriction).write(signature);
        }
    }

    public LockRestriction {
        Arguments.requireInRange("maxHeight", maxHeight, 0, Integer.MAX_VALUE);
        Arguments.requireInRange("minHeight", minHeight, 0, maxHeight);
    }

    public static LockRestriction readFrom(ByteReader reader) {
        return new LockRestriction(
                PublicKey.readFrom(reader), reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    public boolean coversLock(long creationHeight) {
        return minHeight <= creationHeight && creationHeight <= maxHeight;
    }

    public LockRestriction mergeWith(LockRestriction other) {
        return new LockRestriction(
                owner,
                Math.min(minHeight, other.minHeight),
                Math.max(maxHeight, other.maxHeight),
                Math.max(expiryTimeMillis, other.expiryTimeMillis));
    }

    public Signed sign(NetworkId networkId, SigningKey ledgerKey) {
        return new Signed(this, ledgerKey.sign(networkId.hash(DOMAIN, this)));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(owner).writeVarint(minHeight).writeVarint(maxHeight).writeVarint(expiryTimeMillis);
    }
}
