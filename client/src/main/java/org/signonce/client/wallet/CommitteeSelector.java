package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.RegistryDetails;
import org.signonce.protocol.crypto.PublicKey;

/** The committees that a wallet knows, and which of them are fit to guard its funds. */
public final class CommitteeSelector {
    /** Exceeds any number of convictions. */
    private static final long RETIRED_PENALTY = 1_000;

    /** Between that of a retired committee and that of one that cannot certify. */
    private static final long SILENT_PENALTY = 1_500;

    private final Map<Integer, Committee> committees = new TreeMap<>();

    /** The registry also lists here the committees that are below the floor or lack a bond, which may change. */
    private final Set<Integer> retiredIds = new HashSet<>();

    /** The committees that have not answered their last query with a quorum. */
    private final Set<Integer> silentIds = new HashSet<>();

    private final Set<PublicKey> convictedOperators = new HashSet<>();
    private @Nullable RegistryDetails details;

    public CommitteeSelector(List<Committee> genesisCommittees) {
        genesisCommittees.forEach(committee -> committees.put(committee.id(), committee));
    }

    public void update(RegistryDetails details) {
        this.details = details;
        Registry registry = details.registry();
        registry.committees().forEach(committee -> committees.put(committee.id(), committee));
        retiredIds.clear();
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

    List<Integer> listCommitteeIds() {
        return List.copyOf(committees.keySet());
    }

    Committee getCommittee(int committeeId) {
        return Objects.requireNonNull(committees.get(committeeId), "committee");
    }

    /** Returns whether k members of the spend's committee have a valid vote in {@code certificate}. */
    boolean hasQuorum(Certificate certificate) {
        Committee committee = committees.get(certificate.spend().committeeId());
        return committee != null && certificate.findVoters(committee).size() >= committee.threshold();
    }

    private long countConvictions(int committeeId) {
        Committee committee = committees.get(committeeId);
        return committee == null
                ? 0
                : committee.operators().stream()
                        .filter(convictedOperators::contains)
                        .count();
    }

    /**
     * Returns the positive penalties, by committee ID. A payment prefers the lowest: convictions cost spare votes, a
     * retired committee may be below the gateways' floor, a silent one is probably still down, and one that cannot certify is always refused.
     */
    Map<Integer, Long> computePenalties() {
        Map<Integer, Long> penalties = new TreeMap<>();
        for (int id : committees.keySet()) {
            long retirementPenalty = retiredIds.contains(id) ? RETIRED_PENALTY : 0;
            long closurePenalty = silentIds.contains(id) ? SILENT_PENALTY + retirementPenalty / 4 : retirementPenalty;
            long penalty = countConvictions(id) + (canCertify(id) ? closurePenalty : 2 * RETIRED_PENALTY);
            if (penalty > 0) {
                penalties.put(id, penalty);
            }
        }
        return penalties;
    }

    /** The stored result of {@link #computePenalties} also keeps the silence of a committee through a restart. */
    void restoreSilentIds(Map<Integer, Long> penalties) {
        penalties.forEach(
                (id, penalty) -> recordQuorum(id, penalty < SILENT_PENALTY || penalty >= 2 * RETIRED_PENALTY));
    }

    /** Returns whether that has changed the penalties. */
    boolean recordQuorum(int committeeId, boolean hasQuorum) {
        return hasQuorum ? silentIds.remove(committeeId) : silentIds.add(committeeId);
    }

    List<Committee> listSilentCommittees() {
        return committees.values().stream()
                .filter(committee -> silentIds.contains(committee.id()))
                .toList();
    }

    /** Returns the members whose votes receivers count. */
    List<PublicKey> listUnconvictedOperators(Committee committee) {
        return committee.operators().stream()
                .filter(operator -> !convictedOperators.contains(operator))
                .toList();
    }

    /** Returns whether enough unconvicted members remain for a certificate. */
    boolean canCertify(int committeeId) {
        Committee committee = committees.get(committeeId);
        return committee == null || committee.size() - countConvictions(committeeId) >= committee.threshold();
    }

    /**
     * Returns whether funds leave {@code sourceId} for {@code targetId} before their renewal. A few convictions in a wide
     * committee are no reason, since all of its wallets would move at once.
     */
    public boolean shouldMove(long keyHash, int sourceId, int targetId) {
        return (details != null && details.isMigrationDue(sourceId, keyHash))
                || (isCompromised(sourceId)
                        && (!isCompromised(targetId) || countConvictions(sourceId) > countConvictions(targetId)));
    }

    /**
     * Returns the committees that take new locks, best first: those that are not compromised, and then by the fewest
     * convictions. Among equals the preferred one is first, then the one that holds most of the wallet's funds, then
     * one by the owner's hash, which spreads wallets evenly.
     */
    List<Integer> rankCommittees(WalletState state, @Nullable Integer preferredId) {
        Map<Integer, Long> fundsByCommittee = new HashMap<>();
        for (HeldLock held : state.locks.values()) {
            fundsByCommittee.merge(held.lock.committeeId(), held.getUnsignedAmount(), Long::sum);
        }
        return rankCommittees(PartitionKey.hashKey(state.networkId, state.owner), fundsByCommittee, preferredId);
    }

    public List<Integer> rankCommittees(
            long keyHash, Map<Integer, Long> fundsByCommittee, @Nullable Integer preferredId) {
        Comparator<Integer> health =
                Comparator.comparing(this::isCompromised).thenComparingLong(this::countConvictions);
        Map<Integer, List<Integer>> idsByHealth = new TreeMap<>(health);
        for (int id : committees.keySet()) {
            if (!retiredIds.contains(id) && canCertify(id)) {
                idsByHealth.computeIfAbsent(id, _ -> new ArrayList<>()).add(id);
            }
        }
        List<Integer> rankedIds = new ArrayList<>();
        for (List<Integer> ids : idsByHealth.values()) {
            Collections.rotate(ids, -(int) (keyHash % ids.size()));
            ids.sort(Comparator.<Integer, Boolean>comparing(id -> !id.equals(preferredId))
                    .thenComparingLong(id -> -fundsByCommittee.getOrDefault(id, -1L)));
            rankedIds.addAll(ids);
        }
        return rankedIds;
    }

    /** Returns whether one more conviction would reach 2k - n, or leave fewer than k members that can vote. */
    private boolean isCompromised(int committeeId) {
        Committee committee = committees.get(committeeId);
        long convictionCount = countConvictions(committeeId);
        return committee != null
                && convictionCount > 0
                && (convictionCount + 1 >= committee.getQuorumOverlap()
                        || convictionCount >= committee.size() - committee.threshold());
    }
}
