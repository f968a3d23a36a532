package org.signonce.ledger.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;

/**
 * Serves the signed list of revoked voting keys. The answer does not wait for the mirror: a revocation that is not committed yet has the
 * identity key's signature too, and gateways need an answer to keep accepting.
 */
final class RevokedKeyService {
    private final Environment environment;
    private final Partition partition;
    private @Nullable RevokedKeys signedKeys;

    RevokedKeyService(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
    }

    void register() {
        environment.getNetwork().register(RevocationMethods.GET_REVOKED_KEYS, (_, _, responder) -> {
            if (partition.admitUncommitted(responder)) {
                responder.respond(getSignedKeys());
            }
        });
    }

    private RevokedKeys getSignedKeys() {
        List<PublicKey> keys = OperatorIdentity.listRevokedKeys(
                partition.getView().getRegistry().getIdentities().listIdentities());
        if (signedKeys == null || !signedKeys.keys().equals(keys)) {
            signedKeys = RevokedKeys.sign(
                    partition.getParameters().networkId(),
                    keys,
                    partition.getSetup().ledgerKey());
        }
        return signedKeys;
    }
}
