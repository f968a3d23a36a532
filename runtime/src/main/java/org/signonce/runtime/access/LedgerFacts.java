package org.signonce.runtime.access;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** The ledger state on which access decisions depend. Used on the event loop. */
public interface LedgerFacts {
    /** The facts of a node that is not a ledger primary. */
    LedgerFacts NONE = new LedgerFacts() {};

    /** Returns false while the state is incomplete, so that a refusal could be wrong. */
    default boolean isRecovered() {
        return true;
    }

    default Collection<Committee> listCommittees() {
        return List.of();
    }

    default List<OperatorRecord> listJoinedOperators() {
        return List.of();
    }

    /** Returns the voting key of the genesis or joined operator with the name {@code organization}. */
    default Optional<PublicKey> findOperatorKey(NetworkDirectory directory, String organization) {
        return directory
                .findOperator(organization)
                .map(NetworkDirectory.Operator::key)
                .or(() -> listJoinedOperators().stream()
                        .filter(operator -> operator.organization().equals(organization))
                        .map(OperatorRecord::key)
                        .findFirst());
    }

    /** Returns whether {@code key} is a minting key that is not revoked. */
    default boolean isMinter(PublicKey key) {
        return false;
    }

    /** Takes an identity key, or a current or earlier reversal key. */
    default @Nullable AcquirerStatus findAcquirer(PublicKey key) {
        return null;
    }

    /** Returns whether {@code key} is, or was, a key of the acquirer of {@code account}. */
    default boolean isAcquirerKey(PublicKey key, PublicKey account) {
        return false;
    }
}
