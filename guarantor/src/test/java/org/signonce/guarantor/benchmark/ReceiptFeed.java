package org.signonce.guarantor.benchmark;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SettlementFeedPage;
import org.signonce.protocol.api.ledger.TreeReceipt;
import org.signonce.runtime.production.ProductionEnvironment;

/** The settlement feed of a ledger at which every voted spend settles at once. */
final class ReceiptFeed {
    private record PendingReceipt(long partitionKey, TreeReceipt receipt) {}

    private final ProductionEnvironment environment;
    private final List<PendingReceipt> pendingReceipts = new ArrayList<>();

    ReceiptFeed(ProductionEnvironment environment) {
        this.environment = environment;
        environment.runOnLoop(() -> environment
                .getNetwork()
                .register(
                        SettlementFeedMethods.READ_SETTLEMENT_FEED,
                        (_, query, responder) -> responder.respond(takePage(query.keys()))));
    }

    /** Thread-safe. */
    void addTree(long partitionKey, VoteTree tree) {
        BitSet leafIndexes = new BitSet();
        leafIndexes.set(0, tree.getLeafCount());
        var pending = new PendingReceipt(partitionKey, TreeReceipt.of(tree, leafIndexes));
        environment.execute(() -> pendingReceipts.add(pending));
    }

    private SettlementFeedPage takePage(KeyRange keys) {
        List<TreeReceipt> receipts = new ArrayList<>();
        pendingReceipts.removeIf(pending -> receipts.size() < SettlementFeedPage.MAX_ENTRIES
                && keys.contains(pending.partitionKey())
                && receipts.add(pending.receipt()));
        return new SettlementFeedPage(receipts, List.of(), 0, receipts.size() == SettlementFeedPage.MAX_ENTRIES);
    }
}
