package org.signonce.simulator.network;

import java.time.Duration;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;

/** Revokes and rotates the reversal key. The time until the gateways have the new key counts as a fault. */
final class AcquirerAdmin {
    private final Testbed testbed;
    private final SigningKey identityKey;
    private final Environment environment;
    private final LedgerClient ledger;
    private boolean isKeyValid = true;

    AcquirerAdmin(Testbed testbed) {
        this.testbed = testbed;
        identityKey = SigningKey.generate(testbed.random);
        environment = testbed.simulation.addClientMachine("acquirer-admin").boot();
        ledger = new LedgerClient(environment, testbed.directory, Duration.ofHours(1));
    }

    Operation createRegistration() {
        return new Operation.RegisterAcquirer(identityKey.getPublicKey(), testbed.reversalKey.getPublicKey());
    }

    /** Rotates the key, in half of the cases some time after revoking it. */
    void replaceKey() {
        if (!isKeyValid) {
            return;
        }
        if (testbed.random.nextBoolean()) {
            rotateKey(() -> {});
        } else {
            revokeKey(() -> environment.schedule(testbed.drawDelay(3_000), () -> rotateKey(() -> {})));
        }
    }

    void revokeKey(Runnable onRevoked) {
        testbed.counters.increment("reversal_key_revocations");
        submitOperation(new Operation.RevokeReversalKey(), testbed.reversalKey, onRevoked);
    }

    void rotateKey(Runnable onRotated) {
        testbed.counters.increment("reversal_key_rotations");
        SigningKey newKey = SigningKey.generate(testbed.random);
        var rotation = new Operation.RotateReversalKey(testbed.reversalKey.getPublicKey(), newKey.getPublicKey());
        submitOperation(
                rotation,
                identityKey,
                () -> environment.schedule(testbed.drawDelay(2_000), () -> {
                    testbed.reversalKey = newKey;
                    isKeyValid = true;
                    testbed.faultHistory.endFault();
                    onRotated.run();
                }));
    }

    private void submitOperation(Operation operation, SigningKey signer, Runnable onApplied) {
        if (isKeyValid) {
            isKeyValid = false;
            testbed.faultHistory.beginFault();
        }
        ledger.submitOperation(ledger.signOperation(operation, signer), result -> {
            testbed.require(
                    !result.getOrThrow().outcome().isRefusal(),
                    () -> "the ledger refused %s: %s".formatted(operation, result));
            onApplied.run();
        });
    }
}
