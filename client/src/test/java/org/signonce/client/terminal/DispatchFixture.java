package org.signonce.client.terminal;

import java.time.Duration;
import java.util.List;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.protocol.Payment;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** One client's router, and groups of three scripted gateways. */
final class DispatchFixture {
    private final TestNetwork keys = new TestNetwork(1);
    private final SigningKey owner = keys.createKey();

    final Payment payment = keys.createPayment(owner, keys.createLock(owner, 1_000), 0, 280);
    final GatewayCredential credential =
            new GatewayCredential(payment.spend().payee().key(), 7, Hash.ZERO);
    final List<Endpoint> endpoints;
    final Simulation simulation;
    final ScriptedGateways gateways;
    final Environment environment;
    final GatewayRouter router;

    DispatchFixture(long seed, int groupCount) {
        endpoints = ScriptedGateways.createEndpoints(3 * groupCount);
        simulation = new Simulation(seed, keys.networkId);
        gateways = new ScriptedGateways(simulation, endpoints);
        environment = simulation.addClientMachine("terminal").boot();
        router = new GatewayRouter(environment, ScriptedGateways.createDirectory(keys, endpoints), null);
    }

    /** Returns the gateway that the router now prefers for {@link #payment}. */
    Endpoint selectGateway() {
        return router.selectGateway(payment.spend().partitionKey(), 0);
    }

    SimulatedMachine getMachine(Endpoint gateway) {
        return simulation.getMachines().get(gateway);
    }

    void runMillis(long durationMillis) {
        simulation.runFor(Duration.ofMillis(durationMillis));
    }
}
