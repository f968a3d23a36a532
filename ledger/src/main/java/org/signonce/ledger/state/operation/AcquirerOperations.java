package org.signonce.ledger.state.operation;

import org.signonce.ledger.state.acquirer.Acquirer;
import org.signonce.ledger.state.acquirer.Acquirers;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;

/** Decides, in partition 0, the operations that change an acquirer or bind an account to one. */
final class AcquirerOperations {
    private final Acquirers acquirers;
    private final OpenBatch batch;

    AcquirerOperations(PartitionData data) {
        acquirers = data.acquirers();
        batch = data.batch();
    }

    Outcome bindAccount(PublicKey account, Operation.RegisterReversalKey registration) {
        PublicKey key = registration.reversalKey();
        if (acquirers.isRevoked(key)) {
            return Outcome.INVALID_TERMS;
        }
        Acquirer bound = acquirers.findByAccount(account);
        if (batch.isVersion3() && bound != null && !isDefunct(bound)) {
            return bound.getCurrentKey().equals(key) ? Outcome.APPLIED : Outcome.ALREADY_REGISTERED;
        }
        // Under version 1, a key that is replaced in the batch of its registration never has authority.
        if (batch.isVersion2()) {
            acquirers.appendPendingKey(account, key, batch.getHeight());
        }
        return publishChange(account, registration, 0);
    }

    Outcome revokeKey(PublicKey key, Operation.RevokeReversalKey revocation) {
        if (!batch.isVersion3()) {
            return batch.isVersion2() ? publishChange(key, revocation, 0) : Outcome.INVALID_TERMS;
        }
        Acquirer acquirer = acquirers.findByReversalKey(key);
        if (acquirer == null || !acquirer.getCurrentKey().equals(key)) {
            return Outcome.UNAUTHORIZED;
        }
        return acquirers.isRevoked(key) ? Outcome.APPLIED : publishChange(key, revocation, 0);
    }

    Outcome registerAcquirer(PublicKey issuerKey, Operation.RegisterAcquirer registration) {
        Acquirer acquirer = acquirers.findByReversalKey(registration.reversalKey());
        if (acquirer != null && acquirer.getIdentityKey() != null) {
            return registration.identityKey().equals(acquirer.getIdentityKey())
                    ? Outcome.APPLIED
                    : Outcome.ALREADY_REGISTERED;
        }
        return acquirers.findByIdentityKey(registration.identityKey()) == null
                ? publishChange(issuerKey, registration, 0)
                : Outcome.ALREADY_REGISTERED;
    }

    Outcome rotateKey(PublicKey identityKey, Operation.RotateReversalKey rotation) {
        Acquirer acquirer = acquirers.findByIdentityKey(identityKey);
        if (acquirer == null) {
            return Outcome.UNAUTHORIZED;
        }
        PublicKey newKey = rotation.newKey();
        if (!acquirer.getCurrentKey().equals(rotation.currentKey()) || acquirers.isRevoked(newKey)) {
            return Outcome.INVALID_TERMS;
        }
        if (newKey.equals(rotation.currentKey())) {
            return Outcome.APPLIED;
        }
        if (acquirers.findStatus(newKey) != null) {
            return Outcome.ALREADY_REGISTERED;
        }
        // The other partitions rely on the extension until they learn of its end, during the next batch.
        return publishChange(identityKey, rotation, Math.max(batch.getWindowEndHeight(), batch.getHeight() + 1));
    }

    /** The merchants of a key that was revoked under rules version 2 were expected to register its successor. */
    private boolean isDefunct(Acquirer acquirer) {
        return acquirers.isRevoked(acquirer.getCurrentKey())
                && !acquirer.awaitsRotation()
                && acquirer.getIdentityKey() == null;
    }

    private Outcome publishChange(PublicKey signer, Operation operation, long extensionEndHeight) {
        if (batch.isVersion3()) {
            var change = new Credit.AcquirerChange(signer, operation, extensionEndHeight);
            acquirers.apply(change, batch.getHeight());
            batch.broadcast(change);
        } else {
            batch.broadcast(new Credit.Registration(signer, operation));
        }
        return Outcome.APPLIED;
    }
}
