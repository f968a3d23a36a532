package org.signonce.gateway.admission;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Payment;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.Simulation;

/** A simulated event loop, and requests that differ only in their caller and timeout. */
final class AdmissionFixture {
    private final TestNetwork keys = new TestNetwork(1);
    private final SigningKey owner = keys.createKey();
    private final Payment payment = keys.createPayment(owner, keys.createLock(owner, 1_000), 0, 280);

    final Simulation simulation = new Simulation(1, keys.networkId);
    final Environment environment = simulation.addClientMachine("gateway").boot();

    GatewayCredential createMerchant() {
        return new GatewayCredential(keys.createKey().getPublicKey(), 1, Hash.createRandom(keys.random));
    }

    Permit createPermit(@Nullable GatewayCredential credential, long connectionId, int timeoutMillis) {
        return new Permit(
                new PaymentRequest(credential, payment, payment.spend().amount(), timeoutMillis, 0, false),
                connectionId,
                /* followedPercent= */ 0,
                getNowMillis(),
                getNowMillis() + timeoutMillis);
    }

    long getNowMillis() {
        return environment.getMonotonicMillis();
    }

    void runMillis(long durationMillis) {
        simulation.runFor(Duration.ofMillis(durationMillis));
    }
}
