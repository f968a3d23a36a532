package org.signonce.ledger.state.account;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** The frozen and the recovered owners, and the compliance key. Every partition has a copy. */
public final class Restrictions {
    /** The order that has recovered an owner, and its batch. */
    public record Recovery(Hash operationId, PublicKey recoveryKey, PublicKey newOwner, long height)
            implements Encodable {
        static Recovery readFrom(ByteReader reader) {
            return new Recovery(
                    Hash.readFrom(reader), PublicKey.readFrom(reader), PublicKey.readFrom(reader), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(operationId).write(recoveryKey).write(newOwner).writeVarint(height);
        }
    }

    private final Set<PublicKey> frozenOwners = new LinkedHashSet<>();
    private final Map<PublicKey, Recovery> recoveriesByOwner = new LinkedHashMap<>();

    /** The recovered owners whose movable money may have grown in the open batch. It is empty at a snapshot. */
    private final NavigableSet<PublicKey> unsweptOwners = new TreeSet<>();

    private @Nullable PublicKey complianceKey;
    private long complianceHeight;

    /** Returns whether the key of {@code owner} may neither debit its money nor receive a lock. */
    public boolean isRestricted(PublicKey owner) {
        return frozenOwners.contains(owner) || recoveriesByOwner.containsKey(owner);
    }

    public boolean isFrozen(PublicKey owner) {
        return frozenOwners.contains(owner);
    }

    public OwnerRestriction getRestriction(PublicKey owner) {
        Recovery recovery = recoveriesByOwner.get(owner);
        return new OwnerRestriction(
                frozenOwners.contains(owner) ? complianceHeight : 0, recovery == null ? null : recovery.newOwner());
    }

    public Stream<PublicKey> streamRestrictedOwners() {
        return Stream.concat(frozenOwners.stream(), recoveriesByOwner.keySet().stream())
                .distinct();
    }

    public @Nullable Recovery findRecovery(PublicKey owner) {
        return recoveriesByOwner.get(owner);
    }

    public @Nullable PublicKey findComplianceKey() {
        return complianceKey;
    }

    public void setComplianceKey(PublicKey key, long height) {
        complianceKey = key;
        complianceHeight = complianceHeight == 0 ? height : complianceHeight;
    }

    public void setFrozen(PublicKey owner, boolean isFrozen) {
        if (isFrozen) {
            frozenOwners.add(owner);
        } else {
            frozenOwners.remove(owner);
            markFunded(owner);
        }
    }

    public void addRecovery(PublicKey owner, Recovery recovery) {
        recoveriesByOwner.put(owner, recovery);
        markFunded(owner);
    }

    /** Call this whenever the available balance or a return balance of {@code owner} may have grown. */
    public void markFunded(PublicKey owner) {
        if (recoveriesByOwner.containsKey(owner)) {
            unsweptOwners.add(owner);
        }
    }

    /** Returns, in ascending order, the marked owners that are not frozen, and removes all marks. */
    public List<PublicKey> takeUnsweptOwners() {
        List<PublicKey> owners = unsweptOwners.stream()
                .filter(owner -> !frozenOwners.contains(owner))
                .toList();
        unsweptOwners.clear();
        return owners;
    }

    public void save(ByteWriter writer) {
        writer.writeOptional(complianceKey).writeVarint(complianceHeight).writeList(List.copyOf(frozenOwners));
        writer.writeVarint(recoveriesByOwner.size());
        recoveriesByOwner.forEach((owner, recovery) -> writer.write(owner).write(recovery));
    }

    public void restore(ByteReader reader) {
        complianceKey = reader.readOptional(PublicKey::readFrom);
        complianceHeight = reader.readVarint();
        frozenOwners.addAll(SnapshotParts.readAll(reader, PublicKey::readFrom));
        SnapshotParts.readEach(
                reader, () -> recoveriesByOwner.put(PublicKey.readFrom(reader), Recovery.readFrom(reader)));
    }
}
