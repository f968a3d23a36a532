package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.client.Invoice;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Sends payments as docs/integration-guide.md tells an HTTP terminal to, but over the binary protocol. It knows one gateway group, draws
 * random payment IDs, and takes no advice. It reverses nothing.
 */
final class PlainTerminal {
    private static final Duration HEDGE_DELAY = Duration.ofMillis(150);
    private static final long AVOIDANCE_MILLIS = 4_000;

    private final Environment environment;
    private final GatewayCredential credential;
    private final List<Endpoint> gateways;
    private final GatewayClient client;
    private final Map<Endpoint, Long> avoidedUntilMillisByGateway = new HashMap<>();

    /** {@code gateways} is in the order of preference. */
    PlainTerminal(Environment environment, GatewayCredential credential, List<Endpoint> gateways) {
        this.environment = environment;
        this.credential = credential;
        this.gateways = gateways;
        this.client = new GatewayClient(environment, /* replyMarginMillis= */ 1_000);
    }

    void submitTap(Payer payer, Runnable onAccepted, Runnable onFailed) {
        PaymentId paymentId = PaymentId.createRandom(credential.terminalId(), environment.getRandom());
        var request = PaymentRequest.ofTerminal(
                credential,
                payer.signInvoice(new Invoice(credential.merchant(), GatewayFixture.PRICE, paymentId)),
                GatewayFixture.PRICE,
                GatewayFixture.TIMEOUT_MILLIS);
        var submission = new Submission(request, onAccepted);
        submission.sendRequest();
        environment.schedule(HEDGE_DELAY, submission::sendHedge);
        environment.schedule(Duration.ofMillis(request.timeoutMillis()), () -> submission.finish(onFailed));
    }

    private void avoidGateway(Endpoint gateway) {
        avoidedUntilMillisByGateway.put(gateway, environment.getMonotonicMillis() + AVOIDANCE_MILLIS);
    }

    private final class Submission {
        private final PaymentRequest request;
        private final Runnable onAccepted;
        private final long deadlineMillis;
        private final List<Endpoint> askedGateways = new ArrayList<>();
        private final List<Endpoint> silentGateways = new ArrayList<>();
        private boolean isFinished;

        Submission(PaymentRequest request, Runnable onAccepted) {
            this.request = request;
            this.onAccepted = onAccepted;
            this.deadlineMillis = environment.getMonotonicMillis() + request.timeoutMillis();
        }

        void sendHedge() {
            silentGateways.forEach(PlainTerminal.this::avoidGateway);
            sendRequest();
        }

        void sendRequest() {
            long nowMillis = environment.getMonotonicMillis();
            if (isFinished || nowMillis >= deadlineMillis || askedGateways.size() == gateways.size()) {
                return;
            }
            Endpoint gateway = gateways.stream()
                    .filter(candidate -> !askedGateways.contains(candidate))
                    .min(Comparator.comparing(
                            candidate -> nowMillis < avoidedUntilMillisByGateway.getOrDefault(candidate, 0L)))
                    .orElseThrow();
            askedGateways.add(gateway);
            silentGateways.add(gateway);
            client.submitPayments(
                    gateway,
                    List.of(request.withTimeoutMillis((int) (deadlineMillis - nowMillis))),
                    (_, outcome) -> handleOutcome(gateway, outcome));
        }

        private void handleOutcome(Endpoint gateway, PaymentOutcome outcome) {
            silentGateways.remove(gateway);
            if (outcome.refusal() == RefusalCode.UNAVAILABLE || outcome.refusal() == RefusalCode.NO_TIME_BOUND) {
                avoidGateway(gateway);
                sendRequest();
            } else if (outcome.isAccepted()) {
                avoidedUntilMillisByGateway.remove(gateway);
                finish(onAccepted);
            }
        }

        void finish(Runnable onFinished) {
            if (!isFinished) {
                isFinished = true;
                onFinished.run();
            }
        }
    }
}
