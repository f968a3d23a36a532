package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The decisions on one spend, and where its value is.
 *
 * @param lockPaidAmount what the payee has received from the locks
 * @param bondPaidAmount what the payee has received from bonds, if the spend is a claim
 * @param outstandingAmount the part of a claim that is neither paid nor cancelled by a reversal
 * @param isPriorityClaim whether the spend is a claim that bonds pay first
 * @param returnedAmount what the certificate of a voided spend has moved from the locks to the owner's account, or what a closed hold has returned
 * @param reservedUntilHeight the last batch of the reversal window, or 0 if the payment was never reserved. For an open or expired hold, the batch of its expiry
 */
public record SpendDetails(
        SpendStatus status,
        long lockPaidAmount,
        long bondPaidAmount,
        long outstandingAmount,
        boolean isPriorityClaim,
        long returnedAmount,
        Refunds refunds,
        long reservedUntilHeight)
        implements Encodable {
    /**
     * What refunds and the reversal have ordered the payee to pay back, in three disjoint parts.
     *
     * @param receivedAmount is in the owner's account
     * @param inTransitAmount is funded, and reaches the owner's account by the end of the next batch
     * @param owedAmount is a debt, which the payee's available balance pays when it can
     */
    public record Refunds(long receivedAmount, long inTransitAmount, long owedAmount) implements Encodable {
        public static final Refunds NONE = new Refunds(0, 0, 0);

        static Refunds readFrom(ByteReader reader) {
            return new Refunds(reader.readVarint(), reader.readVarint(), reader.readVarint());
        }

        public long getOrderedAmount() {
            return receivedAmount + inTransitAmount + owedAmount;
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(receivedAmount).writeVarint(inTransitAmount).writeVarint(owedAmount);
        }
    }

    public static SpendDetails readFrom(ByteReader reader) {
        return new SpendDetails(
                SpendStatus.readFrom(reader),
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarint(),
                reader.readBoolean(),
                reader.readVarint(),
                Refunds.readFrom(reader),
                reader.readVarint());
    }

    /** Returns what the payee has received, which is the limit of all refunds and the reversal together. */
    public long getPaidAmount() {
        return lockPaidAmount + bondPaidAmount;
    }

    /** A claim of rules version 1, which has no reserve, has priority whoever submitted it. */
    public boolean isClaimFromGateway() {
        return isPriorityClaim && reservedUntilHeight > 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(status)
                .writeVarint(lockPaidAmount)
                .writeVarint(bondPaidAmount)
                .writeVarint(outstandingAmount);
        writer.writeBoolean(isPriorityClaim)
                .writeVarint(returnedAmount)
                .write(refunds)
                .writeVarint(reservedUntilHeight);
    }
}
