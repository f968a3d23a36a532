package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.batch.BatchArchive;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.ExportBlock;
import org.signonce.ledger.state.batch.StoredMovement;
import org.signonce.ledger.state.batch.StoredMovementPage;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.spend.SpendAnnotation;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Derives from the batches of rules version 1 what version 2 tracks and a snapshot of the first release lacks: the payers
 * of bonds, the claims, what bonds paid of them, and the debts. It runs once, as the first batch of version 2 closes.
 *
 * <p>It blocks the event loop, and reads one small record per certificate bundle of each batch that it cannot skip. A
 * network that had no bond and no equivocation skips all.
 */
final class RulesMigration {
    private final NetworkId networkId;
    private final PartitionData data;
    private final HistoryFile history;

    /** The scan changes nothing, and continues from {@link #scannedHeight} after it has waited for history. */
    private final List<Runnable> changes = new ArrayList<>();

    private final Set<Hash> claimedSpendIds = new LinkedHashSet<>();
    private long scannedHeight;
    private boolean hadBonds;

    RulesMigration(NetworkId networkId, PartitionData data, HistoryFile history) {
        this.networkId = networkId;
        this.data = data;
        this.history = history;
    }

    void migrateState() {
        for (; scannedHeight < data.archive().getSealedHeight(); scannedHeight++) {
            scanBatch(scannedHeight + 1);
            history.clearReadSet();
        }
        DataNotLoaded.forEach(claimedSpendIds, data.spends()::findAnnotation);
        data.accounts().announceDebts();
        changes.forEach(Runnable::run);
    }

    private void scanBatch(long height) {
        BatchArchive.Contents contents = data.archive().readContents(height);
        boolean mayHaveClaims = data.evidenceFeed().getSize() > 0;
        boolean hasBonds = contents.summaries()
                        .get(LedgerRouting.COORDINATOR_PARTITION)
                        .totals()
                        .bonds()
                > 0;
        List<Runnable> batchChanges = new ArrayList<>();
        if (mayHaveClaims || hadBonds || hasBonds) {
            data.archive().visitBlocks(contents, block -> scanBlock(block, height, batchChanges));
        }
        changes.addAll(batchChanges);
        hadBonds = hasBonds;
    }

    private void scanBlock(ExportBlock block, long height, List<Runnable> output) {
        if (block.logPosition() == ExportBlock.INLINE) {
            block.visitInlineEntries(networkId, entry -> scanEntry(entry, height, output));
            return;
        }
        List<SignedSpend> spends = null;
        for (int index = 0; index < block.data().length; index++) {
            if (block.data()[index] == Outcome.CLAIMED.getId()) {
                if (spends == null) {
                    spends = StoredMovementPage.readSpends(networkId, history.readCommand(block.logPosition()));
                }
                Spend spend = spends.get(index).spend();
                int bundleIndex = index;
                claimedSpendIds.add(spend.id());
                output.add(() -> addClaim(spend, block.logPosition(), bundleIndex));
            }
        }
    }

    private void scanEntry(ByteReader entry, long height, List<Runnable> output) {
        int tag = entry.readByte();
        if (tag == Entries.BOND_POSTING_TAG || tag == Entries.CLAIM_PAYMENT_TAG) {
            Hash id = Hash.readFrom(entry);
            PublicKey source = PublicKey.readFrom(entry);
            PublicKey target = PublicKey.readFrom(entry);
            long amount = entry.readVarint();
            if (tag == Entries.BOND_POSTING_TAG) {
                output.add(() -> data.batch().sendToBonds(new Credit.BondPayer(target, source, amount, height)));
            } else {
                output.add(() -> data.batch().broadcast(new Credit.ClaimPaymentNotice(id, target, amount)));
            }
        }
    }

    private void addClaim(Spend spend, long logPosition, int bundleIndex) {
        SpendAnnotation annotation = Objects.requireNonNull(data.spends().findAnnotation(spend.id()));
        annotation.isPriorityClaim = true;
        data.spends().replaceAnnotation(spend.id(), annotation);
        data.claims()
                .addToTotals(
                        spend.payee().key(),
                        new ClaimTotals(1, spend.amount(), 0, annotation.getOutstandingAmount(spend)));
        switch (spend.payee()) {
            case Payee.Account(PublicKey account) ->
                data.batch()
                        .recordMovement(
                                account,
                                new StoredMovement.Payment(0, logPosition, bundleIndex, /* isClaimed= */ true));
            case Payee.NewLock _ -> {}
        }
    }
}
