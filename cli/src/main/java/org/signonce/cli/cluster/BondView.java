package org.signonce.cli.cluster;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.CommitteeStates;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One operator's bond, as the {@code bond} commands print it.
 *
 * @param frozen whether the operator is convicted
 * @param unretiredCommitteeIds the operator's committees that prevent a release
 * @param releasableHeight the first batch in which no lock of its committees is spendable, or null if that is not known yet
 * @param releasableTime the ledger time of that batch
 */
record BondView(
        String operator,
        PublicKey operatorKey,
        long amount,
        long minBond,
        boolean frozen,
        long pendingClaimAmount,
        long priorityClaimAmount,
        long paidClaimAmount,
        List<BondDetails.Payer> payers,
        List<Integer> unretiredCommitteeIds,
        boolean releasable,
        @Nullable Long releasableHeight,
        @Nullable String releasableTime) {

    static BondView fetch(RegistryClient registry, String operator, PublicKey operatorKey) {
        NetworkPolicy policy = registry.fetchPolicy();
        BondDetails details = registry.fetchBond(operatorKey);
        List<Integer> unretiredCommitteeIds = registry.fetchRegistry().committees().stream()
                .filter(committee -> committee.operators().contains(operatorKey))
                .map(Committee::id)
                .filter(id -> CommitteeStates.getState(policy, id) != CommitteeState.RETIRED)
                .toList();
        long height = details.releasableHeight();
        boolean hasLiabilityEnded = height != 0 && height <= registry.fetchSealedHeight() + 1;
        return new BondView(
                operator,
                operatorKey,
                details.status().amount(),
                policy.minBond(),
                details.status().isFrozen(),
                details.status().pendingClaimAmount(),
                details.priorityClaimAmount(),
                details.status().paidClaimAmount(),
                details.payers(),
                unretiredCommitteeIds,
                hasLiabilityEnded && details.status().pendingClaimAmount() == 0,
                height == 0 ? null : height,
                height == 0
                        ? null
                        : Instant.ofEpochMilli(
                                        registry.getNetwork().parameters().getBatchTimeMillis(height))
                                .truncatedTo(ChronoUnit.SECONDS)
                                .toString());
    }

    /** Completes the sentence "The bond can be released ...". */
    String describeBondRelease() {
        if (releasable) {
            return "now";
        }
        if (!unretiredCommitteeIds.isEmpty()) {
            return "after the retirement of committees " + unretiredCommitteeIds;
        }
        String condition = releasableHeight == null
                ? "after the locks of its committees have expired"
                : "from batch %d, at %s".formatted(releasableHeight, releasableTime);
        return pendingClaimAmount == 0 ? condition : condition + ", once its pending claims are paid";
    }

    static String formatTable(List<BondView> bonds) {
        var table = new TextTable("OPERATOR", "BOND", "STATE", "CLAIMS PENDING", "CLAIMS PAID", "RELEASABLE");
        var payerTable = new TextTable("OPERATOR", "RETURNS TO ACCOUNT", "AMOUNT");
        for (BondView bond : bonds) {
            String state = bond.frozen ? "frozen" : bond.amount < bond.minBond ? "below minimum" : "sufficient";
            table.addRow(
                    bond.operator,
                    bond.amount,
                    state,
                    bond.pendingClaimAmount,
                    bond.paidClaimAmount,
                    bond.describeBondRelease());
            bond.payers.forEach(payer -> payerTable.addRow(bond.operator, payer.account(), payer.amount()));
        }
        return bonds.stream().allMatch(bond -> bond.payers.isEmpty()) ? table.toString() : table + "\n" + payerTable;
    }
}
