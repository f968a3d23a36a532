package org.signonce.protocol.api.ledger;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * What one partition, or the whole ledger, knows of the authority over an owner's money.
 *
 * @param isKnown whether the owner has a live lock, a return balance or a recovery key, or its account has held money
 * @param recoveryKey the current one. Another partition than 0 names it only for a restricted owner, and while it reaches partition 0
 * @param recalledAmount for a restricted owner, the unspent coins of its recalled locks, and otherwise 0
 * @param uncoveredAmount for a frozen owner, the unspent coins of the locks that the freeze does not cover, and otherwise 0
 */
public record OwnerStatus(
        PublicKey owner,
        OwnerRestriction restriction,
        boolean isKnown,
        @Nullable PublicKey recoveryKey,
        @Nullable PublicKey complianceKey,
        long recalledAmount,
        long uncoveredAmount)
        implements Encodable {

    public static OwnerStatus readFrom(ByteReader reader) {
        return new OwnerStatus(
                PublicKey.readFrom(reader),
                OwnerRestriction.readFrom(reader),
                reader.readBoolean(),
                reader.readOptional(PublicKey::readFrom),
                reader.readOptional(PublicKey::readFrom),
                reader.readVarint(),
                reader.readVarint());
    }

    public OwnerStatus withRecoveryKey(@Nullable PublicKey key) {
        return new OwnerStatus(owner, restriction, isKnown, key, complianceKey, recalledAmount, uncoveredAmount);
    }

    /** Adds the locks and accounts of another partition to this answer of partition 0. */
    public OwnerStatus addPartition(OwnerStatus other) {
        return new OwnerStatus(
                owner,
                restriction,
                isKnown || other.isKnown,
                recoveryKey,
                complianceKey,
                recalledAmount + other.recalledAmount,
                uncoveredAmount + other.uncoveredAmount);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(owner).write(restriction).writeBoolean(isKnown);
        writer.writeOptional(recoveryKey).writeOptional(complianceKey);
        writer.writeVarint(recalledAmount).writeVarint(uncoveredAmount);
    }
}
