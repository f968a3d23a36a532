package org.signonce.watchtower;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Vote;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Votes whose conflicting certificates have yet to be fetched. An owner decides what the query for its spend costs, so repeated
 * votes wait once, owners take turns, and each is in one query at a time.
 */
final class ConflictQueue {
    private static final int OWNER_SHARE_DIVISOR = 4;

    private record Key(Hash spendId, Set<PublicKey> voters) {}

    private final int maxSize;
    /** In the order of their turns. */
    private final SequencedMap<PublicKey, SequencedMap<Key, Certificate>> certificatesByOwner = new LinkedHashMap<>();

    private final Set<PublicKey> busyOwners = new HashSet<>();
    private int size;

    ConflictQueue(int maxSize) {
        this.maxSize = maxSize;
    }

    /** Returns false if the queue, or the share of the spend's owner, is full. */
    boolean tryAdd(Certificate certificate) {
        PublicKey owner = certificate.spend().owner();
        SequencedMap<Key, Certificate> certificates = certificatesByOwner.getOrDefault(owner, new LinkedHashMap<>());
        if (size >= maxSize || certificates.size() >= maxSize / OWNER_SHARE_DIVISOR) {
            return false;
        }
        var key = new Key(
                certificate.id(),
                certificate.votes().stream().map(Vote::operator).collect(Collectors.toSet()));
        size += certificates.putIfAbsent(key, certificate) == null ? 1 : 0;
        certificatesByOwner.put(owner, certificates);
        return true;
    }

    /** Removes up to {@code maxCount} entries. Their owners get no other turn until {@link #finishBatch}. */
    List<Certificate> takeBatch(int maxCount) {
        List<Certificate> batch = new ArrayList<>();
        List<Map.Entry<PublicKey, SequencedMap<Key, Certificate>>> turns = certificatesByOwner.entrySet().stream()
                .filter(entry -> !busyOwners.contains(entry.getKey()))
                .limit(maxCount)
                .map(Map.Entry::copyOf)
                .toList();
        for (var turn : turns) {
            SequencedMap<Key, Certificate> certificates = turn.getValue();
            for (int count = 0; count < maxCount / turns.size() && !certificates.isEmpty(); count++) {
                batch.add(certificates.pollFirstEntry().getValue());
            }
            busyOwners.add(turn.getKey());
            certificatesByOwner.remove(turn.getKey());
            if (!certificates.isEmpty()) {
                certificatesByOwner.put(turn.getKey(), certificates);
            }
        }
        size -= batch.size();
        return batch;
    }

    void finishBatch(List<Certificate> batch) {
        batch.forEach(certificate -> busyOwners.remove(certificate.spend().owner()));
    }
}
