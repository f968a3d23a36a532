package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

/** Three gateways that record what they receive and answer as a test tells them to. */
final class ScriptedGateways {
    static final List<Endpoint> ENDPOINTS = List.of(
            Endpoint.parse("acquirer@gateway-0:1"),
            Endpoint.parse("acquirer@gateway-1:1"),
            Endpoint.parse("acquirer@gateway-2:1"));

    record Submission(Endpoint gateway, Hash spendId) {}

    final List<Submission> submissions = new ArrayList<>();
    final List<ReversalRequest> reversals = new ArrayList<>();
    final Map<Endpoint, Duration> delayByGateway = new HashMap<>();
    PaymentOutcome paymentOutcome = PaymentOutcome.ACCEPTED;
    SettlementOutcome reversalOutcome = SettlementOutcome.ofState(SettlementOutcome.State.VOIDED);
    int submitCallCount;
    int admitPercent = AdvisedOutcomes.ADMIT_ALL;

    boolean lacksReversalMethod;

    ScriptedGateways(Simulation simulation) {
        ENDPOINTS.forEach(
                endpoint -> serve(endpoint, simulation.addMachine(endpoint).boot()));
    }

    void serve(Endpoint endpoint, Environment environment) {
        environment
                .getNetwork()
                .register(
                        GatewayMethods.SUBMIT_PAYMENTS,
                        (_, requests, responder) ->
                                handlePayments(endpoint, environment, requests, responder::respond));
        environment
                .getNetwork()
                .register(
                        GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE,
                        (_, advised, responder) -> handlePayments(
                                endpoint,
                                environment,
                                advised.requests(),
                                outcomes -> responder.respond(new AdvisedOutcomes(outcomes, admitPercent))));
        environment.getNetwork().register(GatewayMethods.REVERSE_PAYMENTS, (_, requests, responder) -> {
            if (lacksReversalMethod) {
                responder.fail(ErrorCode.UNKNOWN_METHOD, "the scripted gateway lacks the method");
                return;
            }
            requests.forEach(reversal -> reversals.add(reversal.request()));
            responder.respond(Collections.nCopies(requests.size(), reversalOutcome));
        });
    }

    List<Hash> listSubmittedIds() {
        return submissions.stream().map(Submission::spendId).toList();
    }

    List<Hash> listReversedIds() {
        return reversals.stream().map(request -> request.signedSpend().id()).toList();
    }

    private void handlePayments(
            Endpoint endpoint,
            Environment environment,
            List<PaymentRequest> requests,
            Consumer<List<PaymentOutcome>> onReply) {
        submitCallCount++;
        requests.forEach(request ->
                submissions.add(new Submission(endpoint, request.payment().id())));
        List<PaymentOutcome> outcomes = Collections.nCopies(requests.size(), paymentOutcome);
        environment.schedule(delayByGateway.getOrDefault(endpoint, Duration.ZERO), () -> onReply.accept(outcomes));
    }
}
