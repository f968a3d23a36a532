package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The sums over a set of claims, each of which counts once. Claims are not bounded by the money supply, so the sums
 * saturate at {@link Long#MAX_VALUE}.
 *
 * @param claimedAmount what the locks did not pay
 * @param bondPaidAmount what bonds have paid of that
 * @param outstandingAmount what is neither paid nor cancelled by a reversal
 */
public record ClaimTotals(long claimCount, long claimedAmount, long bondPaidAmount, long outstandingAmount)
        implements Encodable {
    public static final ClaimTotals ZERO = new ClaimTotals(0, 0, 0, 0);

    public static ClaimTotals readFrom(ByteReader reader) {
        return new ClaimTotals(reader.readVarint(), reader.readVarint(), reader.readVarint(), reader.readVarint());
    }

    /** Returns the sums of both; {@code other.outstandingAmount} may be negative. */
    public ClaimTotals add(ClaimTotals other) {
        return new ClaimTotals(
                addSaturated(claimCount, other.claimCount),
                addSaturated(claimedAmount, other.claimedAmount),
                addSaturated(bondPaidAmount, other.bondPaidAmount),
                addSaturated(outstandingAmount, other.outstandingAmount));
    }

    private static long addSaturated(long total, long delta) {
        return total + Math.clamp(delta, -total, Long.MAX_VALUE - total);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(claimCount)
                .writeVarint(claimedAmount)
                .writeVarint(bondPaidAmount)
                .writeVarint(outstandingAmount);
    }
}
