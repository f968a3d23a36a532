package org.signonce.ledger.state.registry;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/** One partition's copy of the operators' identity keys and revocations. No settlement depends on it. Every update is idempotent. */
public final class OperatorIdentities {
    private final Map<PublicKey, OperatorIdentity> identitiesByOperator = new LinkedHashMap<>();

    public List<OperatorIdentity> listIdentities() {
        return List.copyOf(identitiesByOperator.values());
    }

    public @Nullable PublicKey findIdentityKey(PublicKey operator) {
        OperatorIdentity identity = identitiesByOperator.get(operator);
        return identity == null ? null : identity.identityKey();
    }

    public boolean isRevoked(PublicKey operator) {
        OperatorIdentity identity = identitiesByOperator.get(operator);
        return identity != null && identity.isRevoked();
    }

    void applyChange(Operation.OperatorKeyChange change, long height) {
        switch (change) {
            case Operation.RegisterOperatorIdentity(PublicKey operator, PublicKey identityKey) ->
                identitiesByOperator.putIfAbsent(operator, new OperatorIdentity(operator, identityKey, 0));
            case Operation.RevokeVotingKey(PublicKey operator) ->
                identitiesByOperator.computeIfPresent(
                        operator,
                        (_, identity) -> identity.isRevoked()
                                ? identity
                                : new OperatorIdentity(operator, identity.identityKey(), height));
        }
    }

    public void save(ByteWriter writer) {
        writer.writeList(listIdentities());
    }

    public void restore(ByteReader reader) {
        OperatorIdentity.LIST_CODEC
                .read(reader)
                .forEach(identity -> identitiesByOperator.put(identity.operator(), identity));
    }
}
