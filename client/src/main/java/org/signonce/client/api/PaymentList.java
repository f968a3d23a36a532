package org.signonce.client.api;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The payments of a period, newest first. */
public record PaymentList(List<Item> payments) {
    /** The fields are those of the HTTP API. {@code amount} includes {@code tipAmount}. */
    public record Item(
            String id,
            String spendId,
            String paymentId,
            long amount,
            String status,
            long paidAmount,
            long refundedAmount,
            long owedAmount,
            @Nullable String orderReference,
            @Nullable Long tipAmount,
            @Nullable String ledgerTime) {
        /** Returns what the merchant keeps after the refunds and a reversal. */
        public long getNetAmount() {
            return Math.max(0, paidAmount - refundedAmount - owedAmount);
        }
    }

    public long sumAmounts() {
        return payments.stream().mapToLong(Item::amount).sum();
    }

    public long sumNetAmounts() {
        return payments.stream().mapToLong(Item::getNetAmount).sum();
    }

    /** A repayment reduces a tip only once the rest of its payment is paid back. */
    public long sumTips() {
        return payments.stream()
                .mapToLong(item -> Math.min(item.getNetAmount(), Objects.requireNonNullElse(item.tipAmount(), 0L)))
                .sum();
    }
}
