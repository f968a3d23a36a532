package org.signonce.protocol.api.watchtower;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;

/**
 * Votes that a receiver obtained, verified or not.
 *
 * @param conflictRefused whether a guarantor refused each of these spends for a conflict; the watchtower then asks the
 *     ledger for the overlapping certificates
 * @param encodedBundle an encoded {@code CertificateBundle} whose certificates may hold any number of votes
 */
public record VoteReport(boolean conflictRefused, byte[] encodedBundle) implements Encodable {
    public static final int MAX_BUNDLE_BYTES = 4 << 20;
    public static final Codec<VoteReport> CODEC = Codec.of(VoteReport::readFrom);

    public static VoteReport readFrom(ByteReader reader) {
        return new VoteReport(reader.readBoolean(), reader.readBytes("bundle length", MAX_BUNDLE_BYTES));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeBoolean(conflictRefused).writeBytes(encodedBundle);
    }
}
