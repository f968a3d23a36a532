package org.signonce.protocol.api.ledger;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One creation or destruction of money.
 *
 * @param operationId {@link Hash#ZERO} for a genesis bond
 * @param signer the key that ordered it
 * @param account for a genesis bond, the operator
 * @param amount positive; {@code kind} gives the direction
 * @param reference present exactly for a mint and a redemption
 */
public record SupplyChange(
        Kind kind,
        long height,
        Hash operationId,
        PublicKey signer,
        PublicKey account,
        long amount,
        @Nullable BankReference reference)
        implements Encodable {
    /** The order is the wire and disk format. */
    public enum Kind {
        MINT,
        REDEMPTION,
        /** The issuer's own {@link Operation.Issue}, which has no bank reference. */
        ISSUE,
        GENESIS_BOND;

        private static final List<Kind> BY_ID = List.of(values());

        public String getExternalName() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static SupplyChange readFrom(ByteReader reader) {
        return new SupplyChange(
                Kind.BY_ID.get(reader.readBoundedInt("supply change kind", Kind.BY_ID.size() - 1)),
                reader.readVarint(),
                Hash.readFrom(reader),
                PublicKey.readFrom(reader),
                PublicKey.readFrom(reader),
                reader.readVarint(),
                reader.readOptional(BankReference::readFrom));
    }

    /** Returns the change of the outstanding money. */
    public long getSignedAmount() {
        return kind == Kind.REDEMPTION ? -amount : amount;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(Kind.BY_ID.indexOf(kind)).writeVarint(height).write(operationId);
        writer.write(signer).write(account).writeVarint(amount).writeOptional(reference);
    }
}
