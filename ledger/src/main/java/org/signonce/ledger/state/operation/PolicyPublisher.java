package org.signonce.ledger.state.operation;

import java.util.List;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.bond.Bonds;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.registry.RegistryReplica;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.Outcome;

/** Decides, in the partition that holds the bonds, which committees meet the policy, and tells the other partitions. */
public final class PolicyPublisher {
    private final RegistryReplica registry;
    private final Bonds bonds;
    private final OpenBatch batch;

    public PolicyPublisher(PartitionData data) {
        registry = data.registry();
        bonds = data.bonds();
        batch = data.batch();
    }

    boolean permitsCommittee(Committee committee) {
        Credit.Policy policy = registry.getPolicy();
        return !batch.isVersion2()
                || (committee.getQuorumOverlap() >= policy.minQuorumOverlap() && isBonded(committee, policy.minBond()));
    }

    Outcome setMinQuorumOverlap(int quorumOverlap) {
        Credit.Policy policy = registry.getPolicy();
        // The floor cannot be lowered again, so one that no committee can reach would end the network.
        return quorumOverlap < policy.minQuorumOverlap() || quorumOverlap > Committee.MAX_SIZE
                ? Outcome.INVALID_TERMS
                : publishPolicy(quorumOverlap, policy.minBond());
    }

    Outcome setMinBond(long minBond) {
        return publishPolicy(registry.getPolicy().minQuorumOverlap(), minBond);
    }

    /** Closes and opens the committees whose bonds have crossed the minimum. */
    public void refreshPolicy() {
        setMinBond(registry.getPolicy().minBond());
    }

    private Outcome publishPolicy(int minQuorumOverlap, long minBond) {
        if (!batch.isVersion2()) {
            return Outcome.INVALID_TERMS;
        }
        List<Integer> underbondedIds = registry.getCommitteesById().values().stream()
                .filter(committee -> !isBonded(committee, minBond))
                .map(Committee::id)
                .toList();
        Credit.Policy policy = new Credit.Policy(minQuorumOverlap, minBond, underbondedIds);
        if (!policy.equals(registry.getPolicy())) {
            registry.setPolicy(policy);
            batch.broadcast(policy);
        }
        return Outcome.APPLIED;
    }

    private boolean isBonded(Committee committee, long minBond) {
        return committee.operators().stream().allMatch(operator -> bonds.getAmount(operator) >= minBond);
    }
}
