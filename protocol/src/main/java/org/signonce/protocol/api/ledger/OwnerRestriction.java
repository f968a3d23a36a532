package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Whether an owner is frozen, recovered, both or neither.
 *
 * @param complianceHeight the batch in which the issuer first named a compliance key if the owner is frozen, otherwise 0
 * @param newOwner the account that receives the money of a recovered owner
 */
public record OwnerRestriction(
        long complianceHeight, @Nullable PublicKey newOwner) implements Encodable {
    public static final OwnerRestriction NONE = new OwnerRestriction(0, null);

    public static OwnerRestriction readFrom(ByteReader reader) {
        return new OwnerRestriction(reader.readVarint(), reader.readOptional(PublicKey::readFrom));
    }

    public boolean isFrozen() {
        return complianceHeight > 0;
    }

    public boolean isRecovered() {
        return newOwner != null;
    }

    /** Returns whether the owner's key has lost the authority over its account and its return balances. */
    public boolean isRestricted() {
        return isFrozen() || isRecovered();
    }

    /** Returns whether the ledger recalls a lock of the owner that batch {@code creationHeight} has created. */
    public boolean coversLock(long creationHeight) {
        return isRecovered() || (isFrozen() && creationHeight > complianceHeight);
    }

    /** Returns a sentence without a period for the owner or its support. */
    public String describe() {
        if (newOwner == null) {
            return isFrozen()
                    ? "the key is frozen, and its money stays until the network's compliance office unfreezes it"
                    : "the key is neither frozen nor recovered";
        }
        return "the key is recovered and never pays again; its money goes to account %s%s"
                .formatted(newOwner.toChecksummedHex(), isFrozen() ? " once the key is unfrozen" : "");
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(complianceHeight).writeOptional(newOwner);
    }
}
