package org.signonce.simulator.network;

import java.time.Duration;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.simulator.common.ByteMutator;

/** An anonymous client that resends corrupted copies of real requests. No node may halt, and no promise may break. */
final class RequestFuzzer {
    static final String HOST = "fuzzer";
    private static final double COPY_PROBABILITY = 0.03;

    private final Testbed testbed;
    private final SimulatedMachine machine;
    private final Environment environment;

    RequestFuzzer(Testbed testbed) {
        this.testbed = testbed;
        this.machine = testbed.simulation.addClientMachine(HOST);
        this.environment = machine.boot();
    }

    void start() {
        testbed.simulation.schedule(
                Duration.ofMillis(NetworkScenario.TRAFFIC_MILLIS),
                testbed.simulation.getNetwork().addObserver(this::copyRequest)::cancel);
    }

    private void copyRequest(Message message) {
        // A refund or capture holds a bearer token, so a copy with another amount would be authorized.
        if (!message.isRequest()
                || message.source().equals(machine.getEndpoint())
                || message.hasMethod(GatewayMethods.REFUND_PAYMENTS)
                || message.hasMethod(GatewayMethods.CAPTURE_HOLDS)
                || testbed.random.nextDouble() >= COPY_PROBABILITY) {
            return;
        }
        EncodedRequest<?> request = new EncodedRequest<>(
                message.request().method(), ByteMutator.mutate(message.request().body(), testbed.random));
        environment.schedule(
                testbed.drawDelay(5),
                () -> environment
                        .getNetwork()
                        .call(message.destination(), request, Duration.ofSeconds(10), this::countResult));
    }

    private void countResult(CallResult<?> result) {
        if (result instanceof CallResult.Failure<?> failure) {
            testbed.counters.increment("corrupt_request", failure.code());
        } else {
            testbed.counters.increment("corrupt_request.answered");
        }
    }
}
