package org.signonce.checker;

/** The entries that name a spend's refunds only by its ID, so that a history may have them without the spend. */
final class RefundEvents {
    /** What the owner's partition ordered back because a bond paid a claim whose reversal was in transit. */
    long claimRefundAmount;
    /** What reached the payee's partition, funded or not. */
    long requestedAmount;
    /** The part of {@link #requestedAmount} that was not funded. */
    long debtAmount;

    long paidAmount;
    long lastRequestHeight;
    long lastPaymentHeight;

    void addRequest(long height, long amount, boolean isFunded) {
        requestedAmount += amount;
        debtAmount += isFunded ? 0 : amount;
        lastRequestHeight = Math.max(lastRequestHeight, height);
    }

    void addPayment(long height, long amount) {
        paidAmount += amount;
        lastPaymentHeight = Math.max(lastPaymentHeight, height);
    }

    /** Returns the batch that completed the refunds. An unpaid one counts as paid when it is due. */
    long getCompletionHeight() {
        return Math.max(lastRequestHeight + 1, lastPaymentHeight);
    }
}
