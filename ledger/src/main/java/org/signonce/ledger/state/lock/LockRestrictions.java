package org.signonce.ledger.state.lock;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.registry.RegistryReplica;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The {@link LockRestriction} of each owner, from rules version 6 on. All partitions have the same ones once they have the credits of a
 * batch. See journal/decisions/lock-restrictions.md.
 */
public final class LockRestrictions {
    private final NetworkParameters parameters;

    /** In the order of their expiry. */
    private final SequencedMap<PublicKey, LockRestriction> restrictionsByOwner = new LinkedHashMap<>();

    private Consumer<LockRestriction> listener = _ -> {};

    LockRestrictions(NetworkParameters parameters) {
        this.parameters = parameters;
    }

    /** {@code onChanged} receives each restriction that is added or widened from now on. */
    public void setListener(Consumer<LockRestriction> onChanged) {
        listener = onChanged;
    }

    public @Nullable LockRestriction findRestriction(PublicKey owner) {
        return restrictionsByOwner.get(owner);
    }

    public Collection<LockRestriction> listRestrictions() {
        return Collections.unmodifiableCollection(restrictionsByOwner.values());
    }

    /**
     * Restricts the locks that {@code state} covers. A partition applies an order of batch {@code orderHeight} at the latest in the next
     * batch and then funds no lock for the owner, so the upper bound also covers the locks that have yet to arrive.
     */
    void addRestriction(PublicKey owner, OwnerRestriction state, long orderHeight) {
        long maxHeight = orderHeight + 1;
        var restriction = new LockRestriction(
                owner,
                state.isRecovered() ? 0 : state.complianceHeight() + 1,
                maxHeight,
                parameters.getBatchTimeMillis(maxHeight)
                        + RegistryReplica.MAX_LOCK_LIFETIMES * parameters.lockLifetimeMillis());
        restrictionsByOwner.putLast(owner, restriction);
        listener.accept(restriction);
    }

    void removeExpired(long timeMillis) {
        while (!restrictionsByOwner.isEmpty()
                && restrictionsByOwner.firstEntry().getValue().expiryTimeMillis() < timeMillis) {
            restrictionsByOwner.pollFirstEntry();
        }
    }

    public void save(ByteWriter writer) {
        writer.writeList(List.copyOf(restrictionsByOwner.values()));
    }

    public void restore(ByteReader reader) {
        SnapshotParts.readAll(reader, LockRestriction::readFrom)
                .forEach(restriction -> restrictionsByOwner.put(restriction.owner(), restriction));
    }
}
