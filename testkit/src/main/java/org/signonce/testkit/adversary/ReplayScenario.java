package org.signonce.testkit.adversary;

import java.util.List;
import org.signonce.checker.history.SenderKind;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.testkit.adversary.CheaterGate.Purchase;

/**
 * After an accepted payment, its owner presents it again at a terminal, at gateways and at the ledger. Another
 * terminal tries to reverse it, and for every fourth payment the merchant's refund is repeated.
 */
final class ReplayScenario extends PeriodicScenario {
    private static final int MAX_REFUND_ATTEMPTS = 10;

    ReplayScenario(CheatingSpec.Rate spec) {
        super("replays", spec.ratePerSecond());
    }

    @Override
    Attack createAttack(Cheater cheater) throws InterruptedException {
        CoinPool pool = CoinPool.fundLastingLocks(cheater, 1);
        return attemptCount -> {
            for (Coins coins : pool.allocateCoins(attemptCount)) {
                Purchase purchase = cheater.getGate().beginPurchase(coins);
                if (cheater.getGate().runTap(purchase, SenderKind.HONEST).isAccepted()) {
                    replayPayment(cheater, coins, purchase);
                }
            }
        };
    }

    private static void replayPayment(Cheater cheater, Coins coins, Purchase purchase) throws InterruptedException {
        CheaterGate gate = cheater.getGate();
        Payment payment = purchase.payment();
        gate.runTap(purchase, SenderKind.INVALID);
        gate.runTap(new Purchase(gate.beginPurchase(coins).tap(), payment), SenderKind.INVALID);
        for (int merchantIndex : List.of(0, cheater.getContext().getMerchants().getCount() - 1)) {
            GatewayCredential otherTerminal = gate.issueOtherCredential(merchantIndex);
            PaymentRequest request = gate.createRequest(otherTerminal, payment, coins.amount());
            boolean isAccepted = Cheater.awaitResult(
                            gate.sendToGateway(request, cheater.getRandom().nextInt(3)))
                    .isAccepted();
            cheater.getHistory().recordInvalidRequest("a payment replayed for another terminal", isAccepted);
            cheater.getHistory()
                    .recordInvalidRequest(
                            "a reversal by another terminal",
                            gate.reverseAs(otherTerminal, payment).isReversed());
        }
        // Votes from another request make a certificate with other bytes, which must still settle only once.
        Ballot ballot = cheater.createResponsiveBallot(payment);
        cheater.getVoteCollector().collectVotes(List.of(ballot));
        cheater.submitToLedger(List.of(ballot));
        cheater.addCount("replays", 1);
        if (cheater.getRandom().nextInt(4) == 0) {
            repeatRefund(cheater, payment.spend());
        }
    }

    /** The checker verifies that the refunds of the spend add up to its amount, and no more. */
    private static void repeatRefund(Cheater cheater, Spend spend) throws InterruptedException {
        boolean isAcknowledged = false;
        for (int attempt = 0; attempt < MAX_REFUND_ATTEMPTS && !isAcknowledged; attempt++) {
            Thread.sleep(attempt * 200L);
            isAcknowledged = cheater.getGate().refundPayment(spend, 1).state() == SettlementOutcome.State.REFUNDED;
        }
        cheater.getGate().refundPayment(spend, 1);
        cheater.getGate().refundPayment(spend, 2);
        cheater.getHistory().recordRefund(spend.encode(), isAcknowledged);
        cheater.addCount(isAcknowledged ? "replays.refunds" : "replays.unacknowledged_refunds", 1);
    }
}
