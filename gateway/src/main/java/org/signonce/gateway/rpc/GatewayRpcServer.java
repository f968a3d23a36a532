package org.signonce.gateway.rpc;

import java.time.Duration;
import java.util.List;
import org.signonce.client.receiver.LedgerTimeBound;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.payment.PaymentService;
import org.signonce.gateway.settlement.ReversalService;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Serves the gateway's binary protocol. */
public final class GatewayRpcServer {
    private final Environment environment;
    private final Duration replyLinger;
    private final PaymentService payments;
    private final ReversalService reversals;
    private final SettlementService settlements;
    private final LedgerTimeBound timeBound;

    public GatewayRpcServer(
            Environment environment,
            GatewayConfig config,
            PaymentService payments,
            ReversalService reversals,
            SettlementService settlements,
            LedgerTimeBound timeBound) {
        this.environment = environment;
        this.replyLinger = Duration.ofMillis(config.replyLingerMillis());
        this.payments = payments;
        this.reversals = reversals;
        this.settlements = settlements;
        this.timeBound = timeBound;
    }

    public void registerMethods() {
        Network network = environment.getNetwork();
        network.register(GatewayMethods.SUBMIT_PAYMENTS, this::handlePayments);
        network.register(
                GatewayMethods.REVERSE_PAYMENTS,
                (_, requests, responder) -> settlements.reverseTaps(requests, responder::respond));
        network.register(
                GatewayMethods.COMPLETE_SPENDS,
                (caller, requests, responder) ->
                        reversals.completeSpends(caller.connectionId(), requests, responder::respond));
        network.register(
                GatewayMethods.REFUND_PAYMENTS,
                (_, requests, responder) -> settlements.refundPayments(requests, responder::respond));
        network.register(
                GatewayMethods.GET_PAYMENT_STATUS,
                (_, requests, responder) -> settlements.getPaymentStatuses(requests, responder::respond));
        network.register(
                GatewayMethods.GET_TIME_BOUND,
                (_, _, responder) -> timeBound
                        .getBoundMillis()
                        .ifPresentOrElse(
                                responder::respond,
                                () -> responder.fail(
                                        ErrorCode.UNAVAILABLE, RefusalCode.NO_TIME_BOUND.getDescription())));
    }

    private void handlePayments(
            Caller caller, List<PaymentRequest> requests, Responder<List<PaymentOutcome>> responder) {
        PaymentBatchReply reply = new PaymentBatchReply(environment, replyLinger, requests.size(), responder);
        if (requests.isEmpty()) {
            reply.send();
        }
        for (int index = 0; index < requests.size(); index++) {
            int outcomeIndex = index;
            payments.submitPayment(
                    caller.connectionId(), requests.get(index), outcome -> reply.setOutcome(outcomeIndex, outcome));
        }
    }
}
