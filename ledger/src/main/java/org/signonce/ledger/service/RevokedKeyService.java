package org.signonce.ledger.service;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerRelay;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;

/**
 * Serves the signed list of revoked voting keys. The answer does not wait for the mirror: a revocation that is not committed yet has the
 * identity key's signature too, and gateways need an answer to keep accepting.
 */
public final class RevokedKeyService {
    private final Environment environment;
    private final Partition partition;
    private final LedgerRelay relay;
    private @Nullable RevokedKeys signedKeys;

    /** {@code relay} has a revocation before the end of its batch brings it to this partition. */
    public RevokedKeyService(Environment environment, Partition partition, LedgerRelay relay) {
        this.relay = relay;
        this.environment = environment;
        this.partition = partition;
    }

    public void register() {
        environment.getNetwork().register(RevocationMethods.GET_REVOKED_KEYS, (_, _, responder) -> {
            if (partition.admitUncommitted(responder)) {
                responder.respond(relay.selectNewest(getSignedKeys()));
            }
        });
    }

    private RevokedKeys getSignedKeys() {
        if (signedKeys == null || !signedKeys.keys().equals(listKeys(partition))) {
            signedKeys = signKeys(partition);
        }
        return signedKeys;
    }

    static RevokedKeys signKeys(Partition partition) {
        return RevokedKeys.sign(
                partition.getParameters().networkId(),
                listKeys(partition),
                partition.getSetup().ledgerKey());
    }

    private static List<PublicKey> listKeys(Partition partition) {
        return OperatorIdentity.listRevokedKeys(
                partition.getView().getRegistry().getIdentities().listIdentities());
    }
}
