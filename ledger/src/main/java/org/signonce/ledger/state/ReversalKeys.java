package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.ReversalKeyPage;
import org.signonce.protocol.api.ledger.ReversalKeyQuery;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One partition's copy of the accounts' reversal keys, and of the replaced keys that may still reverse. A revoked key
 * stays in the maps, and every lookup omits it.
 */
final class ReversalKeys {
    private record Grant(PublicKey account, PublicKey key) {}

    /** The accounts whose current key is one key. */
    private static final class AccountSet {
        private final TreeSet<PublicKey> accounts = new TreeSet<>();
        private long checksum;
    }

    private final Map<PublicKey, PublicKey> keysByAccount = new LinkedHashMap<>();
    private final Map<PublicKey, AccountSet> accountSetsByKey = new HashMap<>();
    private final Map<Grant, Long> graceEndHeights = new LinkedHashMap<>();
    private final Set<PublicKey> revokedKeys = new LinkedHashSet<>();

    /** Only queries read these. They are in no snapshot, and no decision may depend on them. */
    private final Map<PublicKey, PendingReversalKey> pendingKeysByAccount = new HashMap<>();

    ReversalKeyPage getAccounts(ReversalKeyQuery query, long sealedHeight) {
        AccountSet set = isRevoked(query.reversalKey())
                ? new AccountSet()
                : accountSetsByKey.getOrDefault(query.reversalKey(), new AccountSet());
        List<PublicKey> accounts = new ArrayList<>();
        Iterator<PublicKey> remaining = (query.previousAccount() == null
                        ? set.accounts
                        : set.accounts.tailSet(query.previousAccount(), false))
                .iterator();
        while (accounts.size() < query.limit() && remaining.hasNext()) {
            accounts.add(remaining.next());
        }
        return new ReversalKeyPage(accounts, set.checksum, sealedHeight);
    }

    @Nullable
    PublicKey findKey(PublicKey account) {
        PublicKey key = keysByAccount.get(account);
        return key == null || isRevoked(key) ? null : key;
    }

    /** Returns the account's key once all registrations that are known to be committed have taken effect. */
    @Nullable
    PublicKey findNewestKey(PublicKey account) {
        PendingReversalKey pending = findPendingKey(account);
        if (pending == null) {
            return findKey(account);
        }
        return isRevoked(pending.key()) ? null : pending.key();
    }

    @Nullable
    PendingReversalKey findPendingKey(PublicKey account) {
        return pendingKeysByAccount.get(account);
    }

    /** Records a registration that this partition has just ordered in batch {@code height}. */
    void appendPendingKey(PublicKey account, PublicKey key, long height) {
        PendingReversalKey previous = findPendingKey(account);
        int index = previous != null && previous.height() == height ? previous.index() + 1 : 0;
        addPendingKey(new PendingReversalKey(account, key, height, index));
    }

    void addPendingKey(PendingReversalKey pending) {
        pendingKeysByAccount.merge(pending.account(), pending, (known, added) -> added.isAfter(known) ? added : known);
    }

    /** Requires that all registrations of batch {@code height} have arrived. */
    void removePendingKeys(long height) {
        pendingKeysByAccount.values().removeIf(pending -> pending.height() <= height);
    }

    boolean isRevoked(PublicKey key) {
        return revokedKeys.contains(key);
    }

    void revoke(PublicKey key) {
        revokedKeys.add(key);
    }

    /** Returns the last batch of the grace period of a replaced {@code key}, or 0 if it has none. */
    long getGraceEndHeight(PublicKey account, PublicKey key) {
        return isRevoked(key) ? 0 : graceEndHeights.getOrDefault(new Grant(account, key), 0L);
    }

    /** @param graceEndHeight for the key that this one replaces, or 0 if that loses its authority at once */
    void register(PublicKey account, PublicKey key, long graceEndHeight) {
        PublicKey previousKey = keysByAccount.put(account, key);
        if (previousKey != null) {
            AccountSet previousSet = Objects.requireNonNull(accountSetsByKey.get(previousKey));
            previousSet.accounts.remove(account);
            previousSet.checksum -= account.point().word0();
            if (previousSet.accounts.isEmpty()) {
                accountSetsByKey.remove(previousKey);
            }
            if (graceEndHeight > 0 && !previousKey.equals(key)) {
                graceEndHeights.merge(new Grant(account, previousKey), graceEndHeight, Math::max);
            }
        }
        AccountSet set = accountSetsByKey.computeIfAbsent(key, _ -> new AccountSet());
        set.accounts.add(account);
        set.checksum += account.point().word0();
    }

    void save(ByteWriter writer) {
        writer.writeVarint(keysByAccount.size());
        keysByAccount.forEach((account, key) -> writer.write(account).write(key));
    }

    void restore(ByteReader reader) {
        SnapshotParts.readEach(reader, () -> register(PublicKey.readFrom(reader), PublicKey.readFrom(reader), 0));
    }

    void saveFormerKeys(ByteWriter writer) {
        writer.writeList(List.copyOf(revokedKeys)).writeVarint(graceEndHeights.size());
        graceEndHeights.forEach((grant, height) ->
                writer.write(grant.account()).write(grant.key()).writeVarint(height));
    }

    void restoreFormerKeys(ByteReader reader) {
        revokedKeys.addAll(SnapshotParts.readAll(reader, PublicKey::readFrom));
        SnapshotParts.readEach(
                reader,
                () -> graceEndHeights.put(
                        new Grant(PublicKey.readFrom(reader), PublicKey.readFrom(reader)), reader.readVarint()));
    }
}
