package org.signonce.testkit.adversary;

import java.util.List;
import org.signonce.checker.history.SenderKind;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.testkit.adversary.TargetTerminal.Purchase;
import org.signonce.testkit.workload.CheatingSpec;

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
    Attack createAttack(Attacker attacker) throws InterruptedException {
        CoinPool pool = CoinPool.fundLastingLocks(attacker, 1);
        return attemptCount -> {
            for (Coins coins : pool.allocateCoins(attemptCount)) {
                Purchase purchase = attacker.getTerminal().beginPurchase(coins);
                if (attacker.getTerminal().runTap(purchase, SenderKind.HONEST).isAccepted()) {
                    replayPayment(attacker, coins, purchase);
                }
            }
        };
    }

    private static void replayPayment(Attacker attacker, Coins coins, Purchase purchase) throws InterruptedException {
        TargetTerminal terminal = attacker.getTerminal();
        Payment payment = purchase.payment();
        terminal.runTap(purchase, SenderKind.INVALID);
        terminal.runTap(new Purchase(terminal.beginPurchase(coins).tap(), payment), SenderKind.INVALID);
        for (int merchantIndex : List.of(0, attacker.getContext().getMerchants().getCount() - 1)) {
            GatewayCredential otherTerminal = terminal.issueOtherCredential(merchantIndex);
            PaymentRequest request = terminal.createRequest(otherTerminal, payment, coins.amount());
            boolean isAccepted = Attacker.awaitResult(
                            terminal.sendToGateway(request, attacker.getRandom().nextInt(3)))
                    .isAccepted();
            attacker.getHistory().recordInvalidRequest("a payment replayed for another terminal", isAccepted);
            attacker.getHistory()
                    .recordInvalidRequest(
                            "a reversal by another terminal",
                            terminal.reverseTap(otherTerminal, payment.spend().paymentId(), payment, 0)
                                    .isReversed());
        }
        // Votes from another request make a certificate with other bytes, which must still settle only once.
        CertificateBuilder builder = attacker.createResponsiveBuilder(payment);
        attacker.getVoteCollector().collectVotes(List.of(builder));
        attacker.submitToLedger(List.of(builder));
        attacker.addCount("replays", 1);
        if (attacker.getRandom().nextInt(4) == 0) {
            repeatRefund(attacker, payment.spend());
        }
    }

    /** The checker verifies that the refunds of the spend add up to its amount, and no more. */
    private static void repeatRefund(Attacker attacker, Spend spend) throws InterruptedException {
        boolean isAcknowledged = false;
        for (int attempt = 0; attempt < MAX_REFUND_ATTEMPTS && !isAcknowledged; attempt++) {
            Thread.sleep(attempt * 200L);
            isAcknowledged = attacker.getTerminal().refundPayment(spend, 1).refusal() == null;
        }
        attacker.getTerminal().refundPayment(spend, 1);
        attacker.getTerminal().refundPayment(spend, 2);
        attacker.getHistory().recordRefund(spend.encode(), isAcknowledged);
        attacker.addCount(isAcknowledged ? "replays.refunds" : "replays.unacknowledged_refunds", 1);
    }
}
