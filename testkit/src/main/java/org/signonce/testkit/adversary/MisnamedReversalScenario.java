package org.signonce.testkit.adversary;

import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.signonce.checker.history.SenderKind;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.testkit.adversary.TargetTerminal.Purchase;
import org.signonce.testkit.workload.CheatingSpec;

/**
 * An owner shows an accepted payment at a later tap of the same terminal. That tap fails, and the terminal asks to
 * reverse the bytes that it was shown: in the binary protocol, over HTTP, and over HTTP without naming the tap.
 */
final class MisnamedReversalScenario extends PeriodicScenario {
    MisnamedReversalScenario(CheatingSpec.Rate spec) {
        super("misnamed_reversals", spec.ratePerSecond());
    }

    @Override
    boolean sharesRounds() {
        return false;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        CoinPool pool = CoinPool.fundLastingLocks(attacker, 1);
        var http = new GatewayHttpClient(
                attacker.getContext().getCluster().getDeployment(),
                attacker.getContext().getDirectory());
        return new Attack() {
            @Override
            public void runRound(int attemptCount) throws InterruptedException {
                Purchase purchase = attacker.getTerminal().beginPurchase(pool.allocateCoins());
                if (attacker.getTerminal().runTap(purchase, SenderKind.HONEST).isAccepted()) {
                    reverseLaterTap(attacker, http, purchase.payment());
                }
            }

            @Override
            public void finishAttack() {
                http.close();
            }
        };
    }

    private static void reverseLaterTap(Attacker attacker, GatewayHttpClient http, Payment payment)
            throws InterruptedException {
        TargetTerminal terminal = attacker.getTerminal();
        PaymentId laterId = PaymentId.createRandom(payment.spend().paymentId().terminalId(), attacker.getRandom());
        int gatewayIndex = attacker.getRandom().nextInt(terminal.countGateways());
        SettlementOutcome outcome = terminal.reverseTap(terminal.getCredential(), laterId, payment, gatewayIndex);
        Enum<?> label = outcome.refusal() != null ? outcome.refusal() : outcome.state();
        recordAnswer(attacker, "binary", label.name().toLowerCase(Locale.ROOT), outcome.isReversed());

        String hex = HexFormat.of().formatHex(payment.encode());
        for (Map<String, String> body :
                List.of(Map.of("payment", hex, "payment_id", laterId.toString()), Map.of("payment", hex))) {
            int status = http.postJson(gatewayIndex, terminal.getCredential(), "/v1/reversals", body);
            recordAnswer(
                    attacker,
                    body.containsKey("payment_id") ? "http" : "http_unnamed",
                    "status_" + status,
                    status == 200);
        }
        attacker.addCount("misnamed_reversals", 1);
    }

    private static void recordAnswer(Attacker attacker, String requestKind, String answer, boolean isReversed) {
        attacker.getHistory().recordInvalidRequest("a reversal of another tap (" + requestKind + ")", isReversed);
        attacker.addCount("misnamed_reversals." + requestKind + "." + answer, 1);
    }
}
