package org.signonce.simulator.network;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** Checks {@link Rule#LIABLE_BONDS} against the export of the partition that holds the bonds. */
record LiabilityAudit(Testbed testbed, BlockingLedger ledger, ReceiptMonitor receipts) {
    private static final int RANKED_CLAIM_TAG = 43;
    private static final int CLAIM_EXTENSION_TAG = 52;

    /** Requires that every claim window has ended. */
    void checkClaims() {
        List<Spend> claims = receipts.getDecidedSpends().stream()
                .filter(decided -> decided.decision().outcome() == Outcome.CLAIMED)
                .map(ReceiptMonitor.DecidedSpend::spend)
                .toList();
        // A receipt that a fault has lost could hide a certificate.
        if (claims.isEmpty() || !testbed.scenario.faults().isEmpty()) {
            return;
        }
        Map<Hash, Set<PublicKey>> operatorsBySpendId = readLiableOperators();
        List<SpendDetails> details = ledger.getSpendDetails(claims);
        for (int index = 0; index < claims.size(); index++) {
            if (details.get(index).outstandingAmount() > 0) {
                Spend claim = claims.get(index);
                checkClaim(claim, operatorsBySpendId.getOrDefault(claim.id(), Set.of()));
            }
        }
    }

    private void checkClaim(Spend claim, Set<PublicKey> liableOperators) {
        for (ReceiptMonitor.DecidedSpend paid : receipts.listPaidConflicts(claim)) {
            // The ledger has kept one of the paid spend's certificates, and no receipt says which.
            if (receipts.listVoterSets(paid.spend()).size() > 1) {
                continue;
            }
            Set<PublicKey> paidVoters = receipts.listVoterSets(paid.spend()).getFirst();
            receipts.listVoterSets(claim).stream()
                    .flatMap(Set::stream)
                    .filter(paidVoters::contains)
                    .forEach(equivocator -> testbed.require(
                            liableOperators.contains(equivocator),
                            () -> Rule.LIABLE_BONDS.describeViolation(
                                    "operator %s voted for spend %s, but is not liable for the unpaid claim of spend %s",
                                    equivocator, paid.spend().id(), claim.id())));
        }
    }

    private Map<Hash, Set<PublicKey>> readLiableOperators() {
        Map<Hash, Set<PublicKey>> operatorsBySpendId = new HashMap<>();
        long lastHeight = receipts.getSealedHeight();
        for (long height = 1; height <= lastHeight; height++) {
            for (ByteReader entry : ledger.readEntries(LedgerRouting.COORDINATOR_PARTITION, height, 0)) {
                int tag = entry.readByte();
                if (tag == RANKED_CLAIM_TAG || tag == CLAIM_EXTENSION_TAG) {
                    Set<PublicKey> operators =
                            operatorsBySpendId.computeIfAbsent(Hash.readFrom(entry), _ -> new HashSet<>());
                    // The payee and the amount.
                    PublicKey.readFrom(entry);
                    entry.readVarint();
                    for (long remaining = entry.readVarint(); remaining > 0; remaining--) {
                        operators.add(PublicKey.readFrom(entry));
                    }
                    testbed.counters.add("claim_extensions", tag == CLAIM_EXTENSION_TAG ? 1 : 0);
                }
            }
        }
        return operatorsBySpendId;
    }
}
