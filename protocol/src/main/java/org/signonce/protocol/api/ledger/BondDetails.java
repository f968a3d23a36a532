package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * An operator's bond and the accounts to which it returns.
 *
 * @param priorityClaimAmount the part of {@code status.pendingClaimAmount()} that is paid first
 * @param releasableHeight the first batch that can release the bond unless a claim is pending, or 0 while one of the
 *     operator's committees is not retired or the ledger does not report it
 * @param payers the {@link #MAX_PAYERS} largest shares, in descending order
 */
public record BondDetails(BondStatus status, long priorityClaimAmount, long releasableHeight, List<Payer> payers)
        implements Encodable {
    public static final int MAX_PAYERS = 256;

    /** @param amount what a release would return to {@code account} now */
    public record Payer(PublicKey account, long amount) implements Encodable {
        static Payer readFrom(ByteReader reader) {
            return new Payer(PublicKey.readFrom(reader), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(account).writeVarint(amount);
        }
    }

    public BondDetails {
        payers = List.copyOf(payers);
    }

    public static BondDetails readFrom(ByteReader reader) {
        return new BondDetails(
                BondStatus.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readList("payer count", MAX_PAYERS, Payer::readFrom));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(status)
                .writeVarint(priorityClaimAmount)
                .writeVarint(releasableHeight)
                .writeList(payers);
    }
}
