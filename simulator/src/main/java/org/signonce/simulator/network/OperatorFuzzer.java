package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.signonce.protocol.access.AccessRule;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.simulator.common.ByteMutator;

/**
 * The messages of a colluder beyond those of {@link DishonestOperator}. With its certificate it sends copies of real requests to any
 * node of their role, and as a relay or a source of statements it returns the genuine answers to other requests. Many are corrupted.
 */
final class OperatorFuzzer {
    private static final double COPY_PROBABILITY = 0.03;
    private static final Codec<byte[]> RAW =
            new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));

    private final Testbed testbed;
    private final Environment server;
    private final Environment caller;
    private final Map<Integer, List<byte[]>> responsesByMethodId = new HashMap<>();

    OperatorFuzzer(Testbed testbed, NetworkDirectory.Operator colluder) {
        this.testbed = testbed;
        SimulatedMachine machine = Objects.requireNonNull(
                testbed.simulation.getMachines().get(colluder.seedEndpoints().getFirst()));
        server = Objects.requireNonNull(machine.getEnvironment());
        caller = testbed.simulation
                .addMachine(new Endpoint(colluder.organization(), RequestFuzzer.HOST, 1))
                .boot();
    }

    void start() {
        serveOtherAnswers(RelayMethods.SUBMIT_CERTIFICATES, LedgerMethods.SUBMIT_CERTIFICATES);
        serveOtherAnswers(RelayMethods.SUBMIT_ENDORSED_CERTIFICATES, LedgerMethods.SUBMIT_CERTIFICATES);
        serveOtherAnswers(RelayMethods.GET_TIME, LedgerMethods.GET_TIME);
        serveOtherAnswers(RelayMethods.GET_REVOKED_KEYS, RevocationMethods.GET_REVOKED_KEYS);
        serveOtherAnswers(GuarantorMethods.REQUEST_STATEMENTS, GuarantorMethods.REQUEST_STATEMENTS);
        serveOtherAnswers(GuarantorMethods.GET_FEATURE_LEVEL, GuarantorMethods.GET_FEATURE_LEVEL);
        testbed.simulation.schedule(
                Duration.ofMillis(NetworkScenario.TRAFFIC_MILLIS),
                testbed.simulation.getNetwork().addObserver(this::copyMessage)::cancel);
    }

    /** Answers {@code method} with what another node has answered to any request of {@code sourceMethod}. */
    private void serveOtherAnswers(Method<?, ?> method, Method<?, ?> sourceMethod) {
        List<byte[]> responses = responsesByMethodId.computeIfAbsent(sourceMethod.id(), _ -> new ArrayList<>());
        server.getNetwork()
                .register(
                        new Method<>(method.id(), method.name(), method.access(), method.requestCodec(), RAW),
                        (_, _, responder) -> {
                            testbed.counters.increment("operator_response." + method.name());
                            if (responses.isEmpty()) {
                                responder.fail(testbed.drawElement(List.of(ErrorCode.values())), "no answer to copy");
                            } else {
                                byte[] response = testbed.drawElement(responses);
                                // The monitors decode every statement, and take it as its signer's.
                                responder.respond(
                                        method.equals(GuarantorMethods.REQUEST_STATEMENTS)
                                                ? response
                                                : drawCopy(response));
                            }
                        });
    }

    private void copyMessage(Message message) {
        Method<?, ?> method = message.request().method();
        List<byte[]> responses = responsesByMethodId.get(method.id());
        if (responses != null && message.reply() instanceof CallResult.Success<byte[]>(byte[] body)) {
            responses.add(body);
        }
        AccessRule<?, ?> rule = AccessTable.findRule(method);
        // An operator never sees a terminal's API key.
        if (!message.isRequest()
                || message.source().host().equals(RequestFuzzer.HOST)
                || (rule != null && rule.kind() == AccessRule.Kind.TERMINAL)
                || testbed.random.nextDouble() >= COPY_PROBABILITY) {
            return;
        }
        String role = message.destination().host().split("-", 2)[0];
        List<Endpoint> peers = testbed.hosts.stream()
                .map(host -> host.machine.getEndpoint())
                .filter(endpoint -> endpoint.host().startsWith(role))
                .toList();
        Endpoint node =
                peers.isEmpty() || testbed.random.nextBoolean() ? message.destination() : testbed.drawElement(peers);
        EncodedRequest<?> request =
                new EncodedRequest<>(method, drawCopy(message.request().body()));
        caller.schedule(
                testbed.drawDelay(2_000),
                () -> caller.getNetwork().call(node, request, Duration.ofSeconds(10), this::countResult));
    }

    private byte[] drawCopy(byte[] body) {
        return testbed.random.nextBoolean() ? body : ByteMutator.mutate(body, testbed.random);
    }

    private void countResult(CallResult<?> result) {
        if (result instanceof CallResult.Failure<?> failure) {
            testbed.counters.increment("operator_request", failure.code());
        } else {
            testbed.counters.increment("operator_request.answered");
        }
    }
}
