package org.signonce.ledger.state.registry;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** One partition's copy of the operators, committees, convictions and policy. Every update is idempotent. */
public final class RegistryReplica {
    /** A wallet adds the lifetime to an upper bound of ledger time, so the limit has to exceed one lifetime. */
    public static final int MAX_LOCK_LIFETIMES = 2;

    private final NetworkParameters parameters;
    private final Set<PublicKey> genesisOperators = new LinkedHashSet<>();
    private final Map<PublicKey, OperatorRecord> joinedOperators = new LinkedHashMap<>();
    private final Map<Integer, Long> retirementHeights = new TreeMap<>();
    private final Map<PublicKey, Evidence> convictions = new LinkedHashMap<>();
    private final OperatorIdentities identities = new OperatorIdentities();
    private final OpenBatch batch;

    /** It is in no snapshot and affects no decision. */
    private final Map<Integer, Long> registrationHeights = new TreeMap<>();

    private Map<Integer, Committee> committeesById = Map.of();

    private Credit.Policy policy;
    private LockLimit lockLimit = LockLimit.NONE;

    public RegistryReplica(NetworkDirectory directory, OpenBatch batch) {
        this.parameters = directory.parameters();
        this.batch = batch;
        int weakestOverlap = directory.committees().stream()
                .mapToInt(Committee::getQuorumOverlap)
                .min()
                .orElseThrow();
        policy = new Credit.Policy(weakestOverlap, 0, List.of());
    }

    /** Returns an immutable map, which worker threads may read. */
    public Map<Integer, Committee> getCommitteesById() {
        return committeesById;
    }

    /** Returns the committees of which a lock may still be spendable. */
    public List<Committee> listActiveCommittees() {
        return committeesById.values().stream()
                .filter(committee -> batch.getHeight() < getLiabilityEndHeight(committee.id()))
                .toList();
    }

    public OperatorIdentities getIdentities() {
        return identities;
    }

    /** Lists as retired every committee that is not active, so that wallets of every release leave it. */
    public Registry describe() {
        return createRegistry(committeesById.values().stream()
                .filter(committee -> !isActive(committee))
                .map(Committee::id)
                .toList());
    }

    public long countActiveCommittees() {
        return committeesById.values().stream().filter(this::isActive).count();
    }

    /** Returns whether {@code committee} is open and has k unrevoked members. */
    private boolean isActive(Committee committee) {
        return getState(committee) == NetworkPolicy.CommitteeState.OPEN
                && committee.size()
                                - committee.findMembers(identities::isRevoked).size()
                        >= committee.threshold();
    }

    public NetworkPolicy.CommitteeState getState(Committee committee) {
        if (retirementHeights.containsKey(committee.id())) {
            return NetworkPolicy.CommitteeState.RETIRED;
        }
        if (batch.isVersion2() && committee.getQuorumOverlap() < policy.minQuorumOverlap()) {
            return NetworkPolicy.CommitteeState.BELOW_FLOOR;
        }
        return policy.underbondedCommitteeIds().contains(committee.id())
                ? NetworkPolicy.CommitteeState.UNDERBONDED
                : NetworkPolicy.CommitteeState.OPEN;
    }

    public Credit.Policy getPolicy() {
        return policy;
    }

    public void setPolicy(Credit.Policy policy) {
        this.policy = policy;
    }

    public List<PublicKey> getGenesisOperators() {
        return List.copyOf(genesisOperators);
    }

    public void initialize(List<PublicKey> operators, List<Committee> committees) {
        genesisOperators.addAll(operators);
        for (Committee committee : committees) {
            genesisOperators.addAll(committee.operators());
            addCommittee(committee);
        }
    }

    /** Returns whether a whole batch has passed since the committee's registration, in which receivers poll the registry. */
    public boolean isCommitteeAnnounced(int committeeId) {
        Long height = registrationHeights.get(committeeId);
        return height == null ? committeesById.containsKey(committeeId) : batch.getHeight() > height + 1;
    }

    public boolean isOperator(PublicKey key) {
        return genesisOperators.contains(key) || joinedOperators.containsKey(key);
    }

    public boolean isOrganizationTaken(String organization) {
        return joinedOperators.values().stream()
                .anyMatch(operator -> operator.organization().equals(organization));
    }

    public boolean isConvicted(PublicKey operator) {
        return convictions.containsKey(operator);
    }

    /** Returns the number of convicted operators that are in a committee that is not retired. */
    public long countConvictedMembers() {
        return convictions.keySet().stream()
                .filter(operator -> getLiabilityEndHeight(operator) == Long.MAX_VALUE)
                .count();
    }

    /** Returns the first batch in which no evidence against {@code operator} from a timely certificate can arrive. */
    public long getLiabilityEndHeight(PublicKey operator) {
        return committeesById.values().stream()
                .filter(committee -> committee.operators().contains(operator))
                .mapToLong(committee -> getLiabilityEndHeight(committee.id()))
                .reduce(1, Math::max);
    }

    public LockLimit getLockLimit() {
        return lockLimit;
    }

    public void setLockLimit(LockLimit lockLimit) {
        this.lockLimit = lockLimit;
    }

    /** Returns whether the open batch may create a lock with {@code terms} and {@code amount}. */
    public boolean permitsLock(LockTerms terms, long amount) {
        return amount <= lockLimit.maxAmount() && permitsTerms(terms);
    }

    /** Returns whether the open batch may create a lock with {@code terms}. */
    public boolean permitsTerms(LockTerms terms) {
        long nowMillis = batch.getTimeMillis();
        Committee committee = committeesById.get(terms.committeeId());
        return terms.fallbackTimeMillis() > nowMillis
                && terms.fallbackTimeMillis() <= getMaxFallbackTimeMillis(nowMillis)
                && committee != null
                && getState(committee) == NetworkPolicy.CommitteeState.OPEN;
    }

    /** Returns whether the operator was not convicted before. */
    public boolean convict(Evidence evidence) {
        return convictions.putIfAbsent(evidence.operator(), evidence) == null;
    }

    public void apply(Credit.Registration registration, long height) {
        switch (registration.operation()) {
            case Operation.RegisterOperator(OperatorRecord operator) -> joinedOperators.put(operator.key(), operator);
            case Operation.RegisterCommittee(Committee committee) -> {
                addCommittee(committee);
                registrationHeights.put(committee.id(), height);
            }
            case Operation.RetireCommittee(int committeeId) -> retirementHeights.putIfAbsent(committeeId, height);
            case Operation.OperatorKeyChange change -> identities.applyChange(change, height);
            default -> throw new IllegalArgumentException("not a registry operation: " + registration.operation());
        }
    }

    public void save(ByteWriter writer) {
        writer.write(createRegistry(List.copyOf(retirementHeights.keySet())));
        retirementHeights.values().forEach(writer::writeVarint);
        writer.writeList(List.copyOf(genesisOperators));
    }

    public void restore(ByteReader reader) {
        Registry registry = Registry.readFrom(reader);
        registry.committees().forEach(this::addCommittee);
        registry.retiredCommitteeIds().forEach(committeeId -> retirementHeights.put(committeeId, reader.readVarint()));
        registry.joinedOperators().forEach(operator -> joinedOperators.put(operator.key(), operator));
        registry.convictions().forEach(evidence -> convictions.put(evidence.operator(), evidence));
        genesisOperators.addAll(SnapshotParts.readAll(reader, PublicKey::readFrom));
    }

    private Registry createRegistry(List<Integer> retiredCommitteeIds) {
        return new Registry(
                List.copyOf(committeesById.values()),
                retiredCommitteeIds,
                List.copyOf(joinedOperators.values()),
                List.copyOf(convictions.values()));
    }

    private long getMaxFallbackTimeMillis(long nowMillis) {
        return Math.addExact(nowMillis, Math.multiplyExact(MAX_LOCK_LIFETIMES, parameters.lockLifetimeMillis()));
    }

    /**
     * A message that one partition sends in batch {@code h} reaches the others while {@code h + 1} is open. That applies
     * to the retirement, and to a conviction in the batch that reaches the last lock's fallback time.
     */
    private long getLiabilityEndHeight(int committeeId) {
        Long retirementHeight = retirementHeights.get(committeeId);
        if (retirementHeight == null) {
            return Long.MAX_VALUE;
        }
        long lastFallbackTimeMillis = getMaxFallbackTimeMillis(parameters.getBatchTimeMillis(retirementHeight + 1));
        return parameters.getFirstHeightAtOrAfter(lastFallbackTimeMillis) + 2;
    }

    private void addCommittee(Committee committee) {
        Map<Integer, Committee> extended = new TreeMap<>(committeesById);
        extended.put(committee.id(), committee);
        committeesById = Collections.unmodifiableMap(extended);
    }
}
