package org.signonce.client.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.WeightedOutcomes;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

/** Gateways that record what they receive and answer as a test tells them to. */
final class ScriptedGateways {
    static final List<Endpoint> ENDPOINTS = createEndpoints(3);

    record Submission(Endpoint gateway, Hash spendId) {}

    final List<Submission> submissions = new ArrayList<>();
    final List<ReversalRequest> reversals = new ArrayList<>();
    final Map<Endpoint, Duration> delayByGateway = new HashMap<>();
    final Map<Endpoint, PaymentOutcome> outcomeByGateway = new HashMap<>();
    final Map<Endpoint, SettlementOutcome> reversalOutcomeByGateway = new HashMap<>();
    final Map<Endpoint, Integer> admitPercentByGateway = new HashMap<>();
    final Set<Endpoint> coldGateways = new HashSet<>();
    final Set<GatewayCredential> revokedCredentials = new HashSet<>();
    PaymentOutcome paymentOutcome = PaymentOutcome.ACCEPTED;
    SettlementOutcome reversalOutcome = SettlementOutcome.ofState(SettlementOutcome.State.VOIDED);
    int submitCallCount;
    int admitPercent = AdvisedOutcomes.ADMIT_ALL;

    /** The error of each lookup by payment ID. */
    ErrorCode lookupError = ErrorCode.UNAVAILABLE;

    boolean lacksReversalMethod;
    boolean allowsHedges = true;

    /** Null for gateways of a release without weights. */
    Map<Endpoint, Integer> weightPercentByGateway;

    ScriptedGateways(Simulation simulation, List<Endpoint> endpoints) {
        endpoints.forEach(
                endpoint -> serve(endpoint, simulation.addMachine(endpoint).boot()));
    }

    static List<Endpoint> createEndpoints(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Endpoint("acquirer", "gateway-" + index, 1))
                .toList();
    }

    static NetworkDirectory createDirectory(TestNetwork network, List<Endpoint> endpoints) {
        return new NetworkDirectory(
                network.parameters,
                List.of(),
                List.of(),
                List.of(network.committee),
                List.of(new NetworkDirectory.LedgerPartition(Endpoint.parse("ledger@ledger:1"), null)),
                endpoints.stream()
                        .gather(Gatherers.windowFixed(3))
                        .map(NetworkDirectory.GatewayGroup::new)
                        .toList(),
                List.of());
    }

    void serve(Endpoint endpoint, Environment environment) {
        environment.getNetwork().register(GatewayMethods.SUBMIT_PAYMENTS, (_, requests, responder) -> {
            if (requests.isEmpty() && coldGateways.contains(endpoint)) {
                responder.fail(ErrorCode.OVERLOADED, "the scripted gateway is warming up");
            } else {
                handlePayments(endpoint, environment, requests, responder::respond);
            }
        });
        environment
                .getNetwork()
                .register(
                        GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE,
                        (_, advised, responder) -> handlePayments(
                                endpoint,
                                environment,
                                advised.requests(),
                                outcomes -> responder.respond(new AdvisedOutcomes(
                                        outcomes, admitPercentByGateway.getOrDefault(endpoint, admitPercent)))));
        environment.getNetwork().register(GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS, (_, advised, responder) -> {
            if (weightPercentByGateway == null) {
                responder.fail(ErrorCode.UNKNOWN_METHOD, "the scripted gateway lacks the method");
                return;
            }
            handlePayments(
                    endpoint,
                    environment,
                    advised.requests(),
                    outcomes -> responder.respond(new WeightedOutcomes(
                            new AdvisedOutcomes(outcomes, admitPercent), listWeights(), allowsHedges)));
        });
        environment.getNetwork().register(GatewayMethods.GET_PENDING_REASONS, (_, spends, responder) -> {
            PaymentOutcome outcome = outcomeByGateway.getOrDefault(endpoint, paymentOutcome);
            responder.respond(Collections.nCopies(spends.size(), Optional.ofNullable(outcome.reason())));
        });
        for (var method : List.of(GatewayMethods.FIND_PAYMENT, GatewayMethods.FIND_ACCEPTANCE)) {
            environment
                    .getNetwork()
                    .register(method, (_, _, responder) -> responder.fail(lookupError, "scripted failure"));
        }
        environment.getNetwork().register(GatewayMethods.REVERSE_PAYMENTS, (_, requests, responder) -> {
            if (lacksReversalMethod) {
                responder.fail(ErrorCode.UNKNOWN_METHOD, "the scripted gateway lacks the method");
                return;
            }
            requests.forEach(reversal -> reversals.add(reversal.request()));
            responder.respond(requests.stream()
                    .map(reversal ->
                            revokedCredentials.contains(reversal.request().credential())
                                    ? SettlementOutcome.ofRefusal(RefusalCode.UNAUTHENTICATED)
                                    : reversalOutcomeByGateway.getOrDefault(endpoint, reversalOutcome))
                    .toList());
        });
    }

    List<Hash> listSubmittedIds() {
        return submissions.stream().map(Submission::spendId).toList();
    }

    List<Hash> listReversedIds() {
        return reversals.stream().map(request -> request.signedSpend().id()).toList();
    }

    private List<GatewayWeight> listWeights() {
        return weightPercentByGateway.entrySet().stream()
                .map(entry -> new GatewayWeight(
                        GatewayWeight.computeGatewayId(entry.getKey().toAddress()), entry.getValue()))
                .toList();
    }

    private void handlePayments(
            Endpoint endpoint,
            Environment environment,
            List<PaymentRequest> requests,
            Consumer<List<PaymentOutcome>> onReply) {
        submitCallCount++;
        requests.forEach(request ->
                submissions.add(new Submission(endpoint, request.payment().id())));
        List<PaymentOutcome> outcomes =
                Collections.nCopies(requests.size(), outcomeByGateway.getOrDefault(endpoint, paymentOutcome));
        environment.schedule(delayByGateway.getOrDefault(endpoint, Duration.ZERO), () -> onReply.accept(outcomes));
    }
}
