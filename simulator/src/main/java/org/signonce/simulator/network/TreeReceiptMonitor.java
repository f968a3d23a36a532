package org.signonce.simulator.network;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.simulated.Message;

/** Checks {@link Rule#TREE_RECEIPTS}. It compares with submissions, because a crash can lose the answer to one that took effect. */
final class TreeReceiptMonitor {
    /** A submitted tree is pruned, so its leaves are compared by the ranges that their paths select in a tree of this size. */
    private static final int PATH_COUNT = 1 << 10;

    private record Leaf(Spend spend, BitSet paths) {}

    private final Testbed testbed;
    private final Map<TreeReceipt.TreeId, List<Leaf>> leavesByTree = new HashMap<>();
    private final Map<Hash, IntervalSet> submittedCoinsByLock = new HashMap<>();
    private final Set<Hash> reclaimedLockIds = new HashSet<>();

    /** The ledger reclaims their locks by itself. */
    private final Set<PublicKey> restrictedOwners = new HashSet<>();

    TreeReceiptMonitor(Testbed testbed) {
        this.testbed = testbed;
    }

    void start() {
        testbed.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest()) {
                observeRequest(message);
            }
            message.findResponse(SettlementFeedMethods.READ_SETTLEMENT_FEED)
                    .ifPresent(page -> page.receipts().forEach(this::checkReceipt));
        });
    }

    private void observeRequest(Message message) {
        try {
            if (message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES)) {
                addBundle(message.decodeRequest(LedgerMethods.SUBMIT_CERTIFICATES));
            } else if (message.hasMethod(EndorsementMethods.SUBMIT_CERTIFICATES)) {
                addBundle(message.decodeRequest(EndorsementMethods.SUBMIT_CERTIFICATES)
                        .subject());
            } else if (message.hasMethod(LedgerMethods.SUBMIT_RELEASES)) {
                CoinRelease.LIST_CODEC
                        .decode(testbed.networkId, message.decodeRequest(LedgerMethods.SUBMIT_RELEASES))
                        .forEach(release -> addCoins(release.getRange()));
            } else if (message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS)) {
                for (SignedOperation signed : SignedOperation.LIST_CODEC.decode(
                        testbed.networkId, message.decodeRequest(LedgerMethods.SUBMIT_OPERATIONS))) {
                    if (signed.operation() instanceof Operation.Reclaim reclaim) {
                        reclaimedLockIds.add(reclaim.lockId());
                    } else if (signed.operation() instanceof Operation.RecoverOwner order) {
                        restrictedOwners.add(order.owner());
                    } else if (signed.operation() instanceof Operation.SetFrozen order) {
                        restrictedOwners.add(order.owner());
                    }
                }
            }
        } catch (DecodeException _) {
            // The ledger refuses a malformed submission as a whole.
        }
    }

    private void addBundle(byte[] bundle) {
        for (Certificate certificate :
                CertificateBundle.CODEC.decode(testbed.networkId, bundle).certificates()) {
            certificate.spend().inputs().forEach(this::addCoins);
            certificate.forEachLeaf((tree, leafIndex) -> {
                BitSet leaf = new BitSet();
                leaf.set(leafIndex);
                leavesByTree
                        .computeIfAbsent(TreeReceipt.TreeId.of(tree.getRoot()), _ -> new ArrayList<>())
                        .add(new Leaf(
                                certificate.spend(), VoteTree.decodeLeafSet(tree.encodeLeafSet(leaf), PATH_COUNT)));
            });
        }
    }

    private void addCoins(Input range) {
        submittedCoinsByLock.put(range.lockId(), getSubmittedCoins(range).add(range.offset(), range.end()));
    }

    private IntervalSet getSubmittedCoins(Input range) {
        return submittedCoinsByLock.getOrDefault(range.lockId(), IntervalSet.EMPTY);
    }

    private void checkReceipt(TreeReceipt receipt) {
        testbed.counters.increment("tree_receipts");
        boolean canLocksExpire =
                testbed.scenario.settings().lockLifetimeMillis() < NetworkScenario.LONG_LOCK_LIFETIME_MILLIS;
        BitSet unexplainedPaths = receipt.listLeaves(PATH_COUNT);
        for (Leaf leaf : leavesByTree.getOrDefault(receipt.treeId(), List.of())) {
            if (leaf.spend.inputs().stream()
                    .allMatch(input -> reclaimedLockIds.contains(input.lockId())
                            || (canLocksExpire && restrictedOwners.contains(leaf.spend.owner()))
                            || getSubmittedCoins(input).contains(0, input.end()))) {
                unexplainedPaths.andNot(leaf.paths);
            }
        }
        testbed.require(
                unexplainedPaths.isEmpty(),
                () -> Rule.TREE_RECEIPTS.describeViolation(
                        "the receipt of %s names a spend whose lock has unspent coins below its end",
                        receipt.treeId()));
    }
}
