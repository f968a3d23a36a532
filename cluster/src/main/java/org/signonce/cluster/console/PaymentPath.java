package org.signonce.cluster.console;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One payment as the ledger records it. Amounts are decimal strings, because they may exceed 2^53.
 *
 * @param votes each member of the committee, and whether the settled certificate holds its vote
 * @param outcome null, like {@code height}, while the ledger has no certificate
 * @param otherSpendIds other spends with the payment ID that was looked up
 */
record PaymentPath(
        Hash spendId,
        PublicKey owner,
        PublicKey payee,
        String amount,
        String terminalId,
        List<InputView> inputs,
        int committeeId,
        int threshold,
        List<VoteView> votes,
        @Nullable String outcome,
        @Nullable Long height,
        Settlement settlement,
        List<Hash> otherSpendIds) {
    record InputView(Hash lockId, String start, String end) {}

    /** Where the amount had gone when batch {@code confirmedHeight} was the newest confirmed one. The amounts are those of {@link SpendDetails}. */
    record Settlement(
            long confirmedHeight,
            boolean reversed,
            String lockPaidAmount,
            String bondPaidAmount,
            String outstandingAmount,
            String returnedAmount,
            String refundedAmount,
            String refundOwedAmount) {
        static Settlement fromDetails(SpendDetails details) {
            SpendDetails.Refunds refunds = details.refunds();
            return new Settlement(
                    details.status().confirmedHeight(),
                    details.status().reversal() != null,
                    Long.toString(details.lockPaidAmount()),
                    Long.toString(details.bondPaidAmount()),
                    Long.toString(details.outstandingAmount()),
                    Long.toString(details.returnedAmount()),
                    Long.toString(refunds.receivedAmount() + refunds.inTransitAmount()),
                    Long.toString(refunds.owedAmount()));
        }
    }

    record VoteView(String operator, boolean voted) {}
}
