package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.RefundIds;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;

/** Sends refunds with few IDs and amounts, inside and after the reversal window, and compares each outcome with a plain map. */
class RefundIdDifferentialTest {
    private static final long PRICE = 100;
    private static final List<Long> AMOUNTS = List.of(10L, 35L, 80L, PRICE + 1);

    private record FirstRequest(long amount, Outcome outcome) {}

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final SigningKey reversalKey = ledger.keys.createKey();
    private final Map<Long, FirstRequest> requestsById = new HashMap<>();
    private long refundedAmount;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void firstRequestDecidesARefundId(long seed) {
        var random = new SplittableRandom(seed);
        ledger.apply(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchant);
        SignedSpend payment = ledger.createSpend(ledger.fundLock(PRICE), 0, PRICE, merchant);
        long height = ledger.submit(ledger.certify(payment)).height();
        compareRefund(payment.spend(), 0, PRICE + 1, true, random);
        compareRefund(payment.spend(), 1, 10, true, random);
        ledger.awaitConfirmed(height + SimulatedLedger.REVERSAL_WINDOW_BATCHES + 2);
        ledger.apply(new Operation.Transfer(reversalKey.getPublicKey(), PRICE - refundedAmount), merchant);

        for (int step = 0; step < 60; step++) {
            if (step == 20) {
                ledger.awaitConfirmed(
                        ledger.apply(new Operation.Issue(merchant.getPublicKey(), 10_000), ledger.keys.issuerKey) + 1);
            }
            if (random.nextInt(10) == 0) {
                ledger.restartAll();
            }
            long amount = AMOUNTS.get(random.nextInt(AMOUNTS.size()));
            compareRefund(payment.spend(), random.nextLong(4 + step / 4), amount, step >= 20, random);
        }

        assertThat(requestsById.values())
                .map(FirstRequest::outcome)
                .contains(Outcome.APPLIED, Outcome.LIMIT_EXCEEDED, Outcome.INSUFFICIENT_FUNDS);
    }

    private void compareRefund(Spend spend, long refundId, long amount, boolean isFunded, SplittableRandom random) {
        FirstRequest first =
                requestsById.computeIfAbsent(refundId, _ -> new FirstRequest(amount, decideRefund(amount, isFunded)));
        // A number and the hash of its text are one ID.
        long nonce =
                random.nextBoolean() ? refundId : RefundIds.hashText(ledger.keys.networkId, Long.toString(refundId));

        Decision decision = ledger.submit(SignedOperation.sign(
                ledger.keys.networkId,
                new Operation.Refund(spend, amount),
                nonce,
                random.nextBoolean() ? merchant : reversalKey));

        assertThat(decision.outcome())
                .as("refundId=%d amount=%d after %s", refundId, amount, first)
                .isEqualTo(first.amount() == amount ? first.outcome() : Outcome.REFUND_ID_REUSED);
    }

    private Outcome decideRefund(long amount, boolean isFunded) {
        if (refundedAmount + amount > PRICE) {
            return Outcome.LIMIT_EXCEEDED;
        }
        refundedAmount += isFunded ? amount : 0;
        return isFunded ? Outcome.APPLIED : Outcome.INSUFFICIENT_FUNDS;
    }
}
