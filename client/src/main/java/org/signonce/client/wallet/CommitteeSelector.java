package org.signonce.client.wallet;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;

/** The committees that a wallet knows, and which of them contain an operator that equivocated. */
final class CommitteeSelector {
    private final Map<Integer, Committee> committees = new TreeMap<>();
    private final Set<Integer> retiredIds = new HashSet<>();
    private final Set<PublicKey> convictedOperators = new HashSet<>();

    CommitteeSelector(List<Committee> genesisCommittees) {
        genesisCommittees.forEach(committee -> committees.put(committee.id(), committee));
    }

    void update(Registry registry) {
        registry.committees().forEach(committee -> committees.put(committee.id(), committee));
        retiredIds.addAll(registry.retiredCommitteeIds());
        for (Evidence evidence : registry.convictions()) {
            if (!convictedOperators.contains(evidence.operator()) && evidence.verify()) {
                convictedOperators.add(evidence.operator());
            }
        }
    }

    Collection<Committee> listCommittees() {
        return committees.values();
    }

    Committee getCommittee(int committeeId) {
        return Objects.requireNonNull(committees.get(committeeId), "committee");
    }

    long countConvictions(int committeeId) {
        Committee committee = committees.get(committeeId);
        return committee == null
                ? 0
                : committee.operators().stream()
                        .filter(convictedOperators::contains)
                        .count();
    }

    /**
     * Returns the committee for new locks. Among the open ones with the fewest convictions it takes the preferred one,
     * else the one that holds most of the wallet's funds, else one by the owner's hash, which spreads wallets evenly.
     */
    int selectCommittee(WalletState state, @Nullable Integer preferredId) {
        Comparator<Integer> rank =
                Comparator.<Integer, Boolean>comparing(retiredIds::contains).thenComparingLong(this::countConvictions);
        int bestId = committees.keySet().stream().min(rank).orElseThrow();
        List<Integer> candidates = committees.keySet().stream()
                .filter(id -> rank.compare(id, bestId) == 0)
                .toList();
        if (preferredId != null && candidates.contains(preferredId)) {
            return preferredId;
        }
        Map<Integer, Long> fundsByCommittee = new HashMap<>();
        for (HeldLock held : state.locks.values()) {
            fundsByCommittee.merge(held.lock.committeeId(), held.getUnsignedAmount(), Long::sum);
        }
        return candidates.stream()
                .filter(fundsByCommittee::containsKey)
                .max(Comparator.comparing(id -> fundsByCommittee.getOrDefault(id, 0L)))
                .orElse(candidates.get((int) (PartitionKey.hashKey(state.networkId, state.owner) % candidates.size())));
    }
}
