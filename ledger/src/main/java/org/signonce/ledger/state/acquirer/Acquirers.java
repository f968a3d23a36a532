package org.signonce.ledger.state.acquirer;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One partition's copy of the acquirers and of each account's binding to one. Partition 0 applies a change when it orders
 * it, and the others at the end of that batch.
 */
public final class Acquirers {
    /** @param height 0 for a binding from before rules version 3 */
    private record Binding(Acquirer acquirer, long height) {}

    private record Grant(PublicKey account, PublicKey key) {}

    private final Map<PublicKey, Acquirer> acquirersByReversalKey = new LinkedHashMap<>();
    private final Map<PublicKey, Acquirer> acquirersByIdentityKey = new HashMap<>();
    private final Map<PublicKey, Binding> bindingsByAccount = new LinkedHashMap<>();
    private final Set<PublicKey> revokedKeys = new LinkedHashSet<>();

    /** Only batches of rules version 2 read these. */
    private final Map<Grant, Long> graceEndHeights = new LinkedHashMap<>();

    /** Only queries read these. They are in no snapshot, and no decision may depend on them. */
    private final Map<PublicKey, PendingReversalKey> pendingKeysByAccount = new HashMap<>();

    public @Nullable Acquirer findByReversalKey(PublicKey key) {
        return acquirersByReversalKey.get(key);
    }

    public @Nullable Acquirer findByIdentityKey(PublicKey key) {
        return acquirersByIdentityKey.get(key);
    }

    public @Nullable Acquirer findByAccount(PublicKey account) {
        Binding binding = bindingsByAccount.get(account);
        return binding == null ? null : binding.acquirer();
    }

    public int getAccountCount() {
        return bindingsByAccount.size();
    }

    /** Returns whether {@code operations} register a new account, and would leave more than {@code maxCount} registered. */
    public boolean exceedsAccountLimit(List<SignedOperation> operations, long maxCount) {
        long newCount = operations.stream()
                .filter(signed -> signed.operation() instanceof Operation.RegisterReversalKey
                        && !bindingsByAccount.containsKey(signed.signer()))
                .count();
        return newCount > 0 && bindingsByAccount.size() + newCount > maxCount;
    }

    /** Returns the key that may reverse and refund the payments to {@code account}. */
    public @Nullable PublicKey findKey(PublicKey account) {
        Acquirer acquirer = findByAccount(account);
        return acquirer == null || isRevoked(acquirer.getCurrentKey()) ? null : acquirer.getCurrentKey();
    }

    /** Returns whether {@code reversalKey} is a current or earlier key of an acquirer that the issuer has registered. */
    public boolean isRegistered(PublicKey reversalKey) {
        Acquirer acquirer = findByReversalKey(reversalKey);
        return acquirer != null && acquirer.getIdentityKey() != null;
    }

    public boolean isRevoked(PublicKey key) {
        return revokedKeys.contains(key);
    }

    /**
     * Returns whether a reserve of {@code account} with {@code releaseHeight} still exists in the later batch {@code
     * height}. A partition that lacks the changes of the previous batch can only err towards false.
     */
    public boolean isReserveExtended(PublicKey account, long releaseHeight, long height) {
        Binding binding = bindingsByAccount.get(account);
        return binding != null
                && binding.height() <= releaseHeight
                && binding.acquirer().extendsReserves(releaseHeight, height);
    }

    /** Returns the batch that will release a reserve with {@code releaseHeight}, or 0 if that awaits a rotation. */
    public long predictReleaseHeight(PublicKey account, long releaseHeight) {
        return releaseHeight > 0 && isReserveExtended(account, releaseHeight, releaseHeight + 1)
                ? Objects.requireNonNull(bindingsByAccount.get(account))
                        .acquirer()
                        .getExtensionEndHeight()
                : releaseHeight;
    }

    public void apply(Credit.AcquirerChange change, long height) {
        PublicKey signer = change.signer();
        switch (change.operation()) {
            case Operation.RegisterReversalKey(PublicKey key) -> bindAccount(signer, key, height);
            case Operation.RevokeReversalKey _ -> {
                revokeKey(signer);
                getOrCreateAcquirer(signer).startExtension(height);
            }
            case Operation.RegisterAcquirer(PublicKey identityKey, PublicKey key) -> {
                Acquirer acquirer = getOrCreateAcquirer(key);
                acquirer.setIdentityKey(identityKey);
                indexAcquirer(acquirer);
            }
            case Operation.RotateReversalKey(PublicKey currentKey, PublicKey newKey) -> {
                revokeKey(currentKey);
                Acquirer acquirer = getOrCreateAcquirer(currentKey);
                acquirer.rotateKey(newKey, height, change.extensionEndHeight());
                indexAcquirer(acquirer);
            }
            default ->
                throw new IllegalArgumentException("operation=%s changes no acquirer".formatted(change.operation()));
        }
    }

    public void revokeKey(PublicKey key) {
        revokedKeys.add(key);
    }

    /**
     * Applies a registration from before rules version 3.
     *
     * @param graceEndHeight for the key that this one replaces, or 0 if that loses its authority at once
     */
    public void replaceKey(PublicKey account, PublicKey key, long graceEndHeight) {
        PublicKey previousKey = findKey(account);
        if (graceEndHeight > 0 && previousKey != null && !previousKey.equals(key)) {
            graceEndHeights.merge(new Grant(account, previousKey), graceEndHeight, Math::max);
        }
        bindAccount(account, key, 0);
    }

    /** Returns the last batch of the grace period of a replaced {@code key}, or 0 if it has none. */
    public long getGraceEndHeight(PublicKey account, PublicKey key) {
        return isRevoked(key) ? 0 : graceEndHeights.getOrDefault(new Grant(account, key), 0L);
    }

    public @Nullable AcquirerStatus findStatus(PublicKey key) {
        Acquirer acquirer = acquirersByIdentityKey.getOrDefault(key, findByReversalKey(key));
        return acquirer == null
                ? null
                : new AcquirerStatus(
                        acquirer.getIdentityKey(),
                        acquirer.getCurrentKey(),
                        isRevoked(acquirer.getCurrentKey()),
                        acquirer.getAccountCount());
    }

    /** A key that was just replaced has accounts too, so that payments continue while gateways receive its successor. */
    public ReversalKeyPage listAccounts(ReversalKeyQuery query, long sealedHeight) {
        PublicKey key = query.reversalKey();
        Acquirer acquirer = findByReversalKey(key);
        return acquirer != null
                        && !isRevoked(acquirer.getCurrentKey())
                        && (!isRevoked(key) || acquirer.hasRecentlyReplaced(key, sealedHeight))
                ? acquirer.listAccounts(query, sealedHeight)
                : new ReversalKeyPage(List.of(), 0, sealedHeight);
    }

    /** Returns the account's key once all registrations that are known to be committed have taken effect. */
    public @Nullable PublicKey findNewestKey(PublicKey account) {
        PendingReversalKey pending = findPendingKey(account);
        return pending == null || isRevoked(pending.key()) ? findKey(account) : pending.key();
    }

    /** Returns whether {@code key} is a current or earlier reversal key of the acquirer that {@code account} has chosen. */
    public boolean isAcquirerKey(PublicKey key, PublicKey account) {
        Acquirer acquirer = findByAccount(account);
        return key.equals(findNewestKey(account)) || (acquirer != null && acquirer.equals(findByReversalKey(key)));
    }

    public @Nullable PendingReversalKey findPendingKey(PublicKey account) {
        return pendingKeysByAccount.get(account);
    }

    /** Records a registration that this partition has just ordered in batch {@code height}. */
    public void appendPendingKey(PublicKey account, PublicKey key, long height) {
        PendingReversalKey previous = findPendingKey(account);
        int index = previous != null && previous.height() == height ? previous.index() + 1 : 0;
        addPendingKey(new PendingReversalKey(account, key, height, index));
    }

    public void addPendingKey(PendingReversalKey pending) {
        pendingKeysByAccount.merge(pending.account(), pending, (known, added) -> added.isAfter(known) ? added : known);
    }

    /** Requires that all registrations of batch {@code height} have arrived. */
    public void removePendingKeys(long height) {
        pendingKeysByAccount.values().removeIf(pending -> pending.height() <= height);
    }

    public void save(ByteWriter writer) {
        writer.writeList(
                acquirersByReversalKey.values().stream().distinct().toList(),
                (output, acquirer) -> acquirer.save(output));
        writer.writeVarint(bindingsByAccount.size());
        bindingsByAccount.forEach((account, binding) ->
                writer.write(account).write(binding.acquirer().getCurrentKey()).writeVarint(binding.height()));
    }

    /** @param rulesVersion the newest that the writer of the snapshot knew */
    public void restore(ByteReader reader, int rulesVersion) {
        if (rulesVersion >= 3) {
            SnapshotParts.readAll(reader, Acquirer::restore).forEach(this::indexAcquirer);
        }
        SnapshotParts.readEach(
                reader,
                () -> bindAccount(
                        PublicKey.readFrom(reader),
                        PublicKey.readFrom(reader),
                        rulesVersion >= 3 ? reader.readVarint() : 0));
    }

    public void saveExtensionKeys(ByteWriter writer) {
        writer.writeList(acquirersByReversalKey.values().stream()
                .distinct()
                .filter(acquirer -> acquirer.getReversalKeys().size() > 1)
                .map(Acquirer::getExtensionKey)
                .toList());
    }

    public void restoreExtensionKeys(ByteReader reader) {
        SnapshotParts.readAll(reader, PublicKey::readFrom)
                .forEach(key -> Objects.requireNonNull(findByReversalKey(key)).setExtensionKey(key));
    }

    public void saveFormerKeys(ByteWriter writer) {
        writer.writeList(List.copyOf(revokedKeys)).writeVarint(graceEndHeights.size());
        graceEndHeights.forEach((grant, height) ->
                writer.write(grant.account()).write(grant.key()).writeVarint(height));
    }

    public void restoreFormerKeys(ByteReader reader) {
        revokedKeys.addAll(SnapshotParts.readAll(reader, PublicKey::readFrom));
        SnapshotParts.readEach(
                reader,
                () -> graceEndHeights.put(
                        new Grant(PublicKey.readFrom(reader), PublicKey.readFrom(reader)), reader.readVarint()));
    }

    private void bindAccount(PublicKey account, PublicKey key, long height) {
        Acquirer previous = findByAccount(account);
        if (previous != null) {
            previous.removeAccount(account);
            // Such an acquirer has no other state, and a snapshot from before rules version 3 omits it.
            if (previous.getAccountCount() == 0) {
                acquirersByReversalKey.remove(previous.getCurrentKey());
            }
        }
        Acquirer acquirer = getOrCreateAcquirer(key);
        acquirer.addAccount(account);
        bindingsByAccount.put(account, new Binding(acquirer, height));
    }

    private Acquirer getOrCreateAcquirer(PublicKey reversalKey) {
        return acquirersByReversalKey.computeIfAbsent(reversalKey, key -> new Acquirer(List.of(key)));
    }

    private void indexAcquirer(Acquirer acquirer) {
        acquirer.getReversalKeys().forEach(key -> acquirersByReversalKey.put(key, acquirer));
        PublicKey identityKey = acquirer.getIdentityKey();
        if (identityKey != null) {
            acquirersByIdentityKey.put(identityKey, acquirer);
        }
    }
}
