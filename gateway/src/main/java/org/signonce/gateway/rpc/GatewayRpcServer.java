package org.signonce.gateway.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.client.receiver.LedgerTimeBound;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.health.HealthReporter;
import org.signonce.gateway.health.WeightTable;
import org.signonce.gateway.lane.LaneMethods;
import org.signonce.gateway.lane.LaneMethods.ForwardReply;
import org.signonce.gateway.lane.LaneMethods.ForwardedPayment;
import org.signonce.gateway.lane.LaneMethods.GatewayState;
import org.signonce.gateway.lane.PaymentForwarder;
import org.signonce.gateway.lane.ReversalForwarder;
import org.signonce.gateway.payment.PaymentListener;
import org.signonce.gateway.payment.PaymentOrigin;
import org.signonce.gateway.payment.PaymentService;
import org.signonce.gateway.payment.PaymentTimeline;
import org.signonce.gateway.replication.PaymentIdHomes;
import org.signonce.gateway.reversal.ReleaseService;
import org.signonce.gateway.reversal.ReversalService;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.AdvisedPayments;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.WeightedOutcomes;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Serves the gateway's binary protocol. */
public final class GatewayRpcServer {
    private final Environment environment;
    private final Duration replyLinger;
    private final PaymentForwarder paymentForwarder;
    private final ReversalForwarder reversalForwarder;
    private final PaymentService payments;
    private final ReversalService reversals;
    private final SettlementService settlements;
    private final ReleaseService releases;
    private final LedgerTimeBound timeBound;
    private final PaymentIdHomes homes;
    private final WeightTable weights;
    private final HealthReporter health;
    private final PendingReasons pendingReasons = new PendingReasons();

    public GatewayRpcServer(
            Environment environment,
            GatewayConfig config,
            PaymentForwarder paymentForwarder,
            ReversalForwarder reversalForwarder,
            PaymentService payments,
            ReversalService reversals,
            SettlementService settlements,
            ReleaseService releases,
            LedgerTimeBound timeBound,
            PaymentIdHomes homes,
            WeightTable weights,
            HealthReporter health) {
        this.environment = environment;
        this.replyLinger = Duration.ofMillis(config.replyLingerMillis());
        this.paymentForwarder = paymentForwarder;
        this.reversalForwarder = reversalForwarder;
        this.payments = payments;
        this.reversals = reversals;
        this.settlements = settlements;
        this.releases = releases;
        this.timeBound = timeBound;
        this.homes = homes;
        this.weights = weights;
        this.health = health;
    }

    public void registerMethods() {
        Network network = environment.getNetwork();
        network.register(
                GatewayMethods.SUBMIT_PAYMENTS,
                (caller, requests, responder) -> handlePayments(
                        caller, requests, PaymentOrigin.UNSTATED_PERCENT, responder, responder::respond));
        network.register(
                GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE,
                (caller, advised, responder) -> handlePayments(
                        caller,
                        advised.requests(),
                        advised.followedPercent(),
                        responder,
                        outcomes ->
                                responder.respond(new AdvisedOutcomes(outcomes, paymentForwarder.getAdmitPercent()))));
        network.register(GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS, this::handleWeightedPayments);
        network.register(
                GatewayMethods.GET_PENDING_REASONS,
                (_, spends, responder) -> responder.respond(pendingReasons.listReasons(spends)));
        network.register(
                GatewayMethods.REVERSE_PAYMENTS,
                (_, requests, responder) -> reversalForwarder.reverseTaps(requests, responder::respond));
        network.register(LaneMethods.FORWARD_PAYMENTS, this::handleForwardedPayments);
        network.register(
                LaneMethods.FORWARD_REVERSALS,
                (_, requests, responder) -> settlements.reverseTaps(requests, responder::respond));
        network.register(
                GatewayMethods.COMPLETE_SPENDS,
                (caller, requests, responder) ->
                        reversals.completeSpends(caller.connectionId(), requests, responder::respond));
        network.register(
                GatewayMethods.RELEASE_COINS,
                (caller, orders, responder) ->
                        releases.releaseCoins(caller.connectionId(), orders, responder::respond));
        network.register(
                GatewayMethods.REFUND_PAYMENTS,
                (_, requests, responder) -> settlements.refundPayments(requests, responder::respond));
        network.register(
                GatewayMethods.GET_PAYMENT_STATUS,
                (_, requests, responder) -> settlements.getPaymentStatuses(requests, responder::respond));
        network.register(
                GatewayMethods.FIND_PAYMENT,
                (_, lookup, responder) -> settlements.findPayment(
                        lookup.credential(),
                        new PaymentQuery(lookup.credential().merchant(), List.of(), List.of(lookup.paymentId()), true),
                        result -> result.map(PaymentHistory::getSpend).sendTo(responder)));
        network.register(
                GatewayMethods.GET_COIN_USE,
                (_, request, responder) -> settlements.getCoinUse(request, result -> result.sendTo(responder)));
        network.register(
                GatewayMethods.RECORD_ACCEPTANCE,
                (_, tap, responder) ->
                        settlements.getAcceptances().recordAcceptance(tap, result -> result.sendTo(responder)));
        network.register(
                GatewayMethods.FIND_ACCEPTANCE,
                (_, tap, responder) ->
                        settlements.getAcceptances().findAcceptance(tap, result -> result.sendTo(responder)));
        network.register(
                GatewayMethods.GET_TIME_BOUND,
                (_, _, responder) -> timeBound
                        .getBoundMillis()
                        .ifPresentOrElse(
                                responder::respond,
                                () -> responder.fail(
                                        ErrorCode.UNAVAILABLE, RefusalCode.NO_TIME_BOUND.getDescription())));
    }

    private void handleWeightedPayments(Caller caller, AdvisedPayments advised, Responder<WeightedOutcomes> responder) {
        Consumer<List<PaymentOutcome>> onReply = outcomes -> responder.respond(new WeightedOutcomes(
                new AdvisedOutcomes(outcomes, paymentForwarder.getAdmitPercent()),
                weights.listWeights(),
                health.allowsHedges()));
        if (!advised.requests().isEmpty()) {
            handlePayments(caller, advised.requests(), advised.followedPercent(), responder, onReply);
        } else if (homes.areAllGatewaysUpgraded()) {
            onReply.accept(List.of());
        } else {
            responder.fail(ErrorCode.UNAVAILABLE, "weights are off until every gateway of the acquirer is upgraded");
        }
    }

    private void handlePayments(
            Caller caller,
            List<PaymentRequest> requests,
            int followedPercent,
            Responder<?> responder,
            Consumer<List<PaymentOutcome>> onReply) {
        if (requests.isEmpty()) {
            handleProbe(responder, onReply);
            return;
        }
        var origin = new PaymentOrigin(caller.connectionId(), responder.getArrivalNanos(), followedPercent);
        PaymentBatchReply reply = new PaymentBatchReply(environment, replyLinger, requests.size(), onReply);
        for (int index = 0; index < requests.size(); index++) {
            int outcomeIndex = index;
            PaymentRequest request = requests.get(index);
            paymentForwarder.submitPayment(origin, request, outcome -> {
                pendingReasons.recordOutcome(request.payment().signedSpend(), outcome);
                return reply.setOutcome(outcomeIndex, outcome);
            });
        }
    }

    private void handleForwardedPayments(
            Caller caller, List<ForwardedPayment> forwards, Responder<ForwardReply> responder) {
        List<PaymentTimeline> timelines = new ArrayList<>();
        Consumer<List<PaymentOutcome>> onReply = outcomes -> responder.respond(new ForwardReply(
                outcomes,
                payments.getAdmitPercent(),
                getState(),
                timelines.isEmpty() ? "" : timelines.getLast().formatServerTiming()));
        if (forwards.isEmpty()) {
            onReply.accept(List.of());
            return;
        }
        PaymentBatchReply reply = new PaymentBatchReply(environment, replyLinger, forwards.size(), onReply);
        for (int index = 0; index < forwards.size(); index++) {
            int outcomeIndex = index;
            ForwardedPayment forward = forwards.get(index);
            // Each client of the forwarding gateway keeps a fair share of its own.
            long connectionId = ((caller.connectionId() + 1) << Integer.SIZE) ^ forward.connectionId();
            paymentForwarder.servePayment(
                    new PaymentOrigin(connectionId, responder.getArrivalNanos(), forward.followedPercent()),
                    forward.request(),
                    new PaymentListener() {
                        @Override
                        public void onTimeline(PaymentTimeline timeline) {
                            timelines.add(timeline);
                        }

                        @Override
                        public boolean onOutcome(PaymentOutcome outcome) {
                            return reply.setOutcome(outcomeIndex, outcome);
                        }
                    });
        }
    }

    private void handleProbe(Responder<?> responder, Consumer<List<PaymentOutcome>> onReply) {
        switch (getState()) {
            case READY -> onReply.accept(List.of());
            case DEGRADED -> responder.fail(ErrorCode.OVERLOADED, "the gateway is warming up");
            case UNAVAILABLE -> responder.fail(ErrorCode.UNAVAILABLE, "the gateway takes no payments; see its status");
        }
    }

    private GatewayState getState() {
        if (!payments.isAdmitting() || timeBound.getBoundMillis().isEmpty()) {
            return GatewayState.UNAVAILABLE;
        }
        return environment.isWarm() ? GatewayState.READY : GatewayState.DEGRADED;
    }
}
