package org.signonce.ledger.state.batch;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.acquirer.Acquirers;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The batch that takes this partition's operations: its entries, and the credits that they send. Credits wait in the
 * history file in pages, so a batch of any size needs little memory.
 */
public final class OpenBatch {
    private static final int PAGE_BYTES = 128 << 10;

    /** Keeps a block within one export page. The entries of a whole certificate bundle are always smaller. */
    private static final int MAX_BLOCK_BYTES = 1 << 20;

    /** Credits to one account are summed until this many accounts are pending. */
    private static final int MAX_PENDING_ACCOUNTS = 1 << 15;

    /** What remains of a batch once it takes no more operations. */
    public record Closure(Hash operationsHash, LongArrayList blockPointers, List<LongArrayList> pagePointersByTarget) {}

    private final LedgerRouting routing;
    private final NetworkParameters parameters;
    private final HistoryFile history;
    private final AccountHistory accountHistory;
    private final ByteWriter scratch = new ByteWriter();
    private final ByteWriter pendingEntries = new ByteWriter();
    /** By the row of the account in {@link #accountHistory}. */
    private final Int2LongLinkedOpenHashMap pendingAccountCredits = new Int2LongLinkedOpenHashMap();

    /** Like {@link #pendingAccountCredits}, for the credits that are reserved until {@link #windowEndHeight}. */
    private final Int2LongLinkedOpenHashMap pendingReservedCredits = new Int2LongLinkedOpenHashMap();

    private final Rules rules;
    private final Acquirers acquirers;
    private final List<ByteWriter> pendingPages;
    private List<LongArrayList> pagePointersByTarget;
    private EntrySection section;
    private long height = 1;
    private long netSent;
    private long windowEndHeight;

    public OpenBatch(
            LedgerRouting routing,
            HistoryFile history,
            AccountHistory accountHistory,
            Rules rules,
            Acquirers acquirers) {
        this.routing = routing;
        this.rules = rules;
        this.acquirers = acquirers;
        this.parameters = routing.directory().parameters();
        this.history = history;
        this.accountHistory = accountHistory;
        pendingPages = Stream.generate(ByteWriter::new)
                .limit(routing.getPartitionCount())
                .toList();
        pagePointersByTarget = createPointerLists();
        section = new EntrySection(parameters.networkId(), history);
    }

    public long getHeight() {
        return height;
    }

    public LongArrayList getBlockPointers() {
        return section.getBlockPointers();
    }

    public long getTimeMillis() {
        return parameters.getBatchTimeMillis(height);
    }

    public boolean isVersion2() {
        return rules.isVersion2(height);
    }

    public boolean isVersion6() {
        return rules.isVersion6(height);
    }

    public boolean isVersion5() {
        return rules.isVersion5(height);
    }

    public boolean isVersion4() {
        return rules.isVersion4(height);
    }

    public boolean isVersion3() {
        return rules.isVersion3(height);
    }

    /** Returns the release height that a reserve of {@code account} has in this batch, given its original one. */
    public long getReleaseHeight(PublicKey account, long originalHeight) {
        return originalHeight > 0
                        && originalHeight < height
                        && acquirers.isReserveExtended(account, originalHeight, height)
                ? height
                : originalHeight;
    }

    /** Returns the last batch of the reversal window of this batch's payments, or 0 if they have none. */
    public long getWindowEndHeight() {
        return windowEndHeight;
    }

    public Decision decide(Outcome outcome) {
        return new Decision(outcome, height);
    }

    /** Returns the value of all credits sent minus that of all credits received, since genesis. */
    public long getNetSent() {
        return netSent;
    }

    public void recordReceived(Credit credit) {
        netSent -= credit.getValue();
    }

    public void addEntry(Encodable entry) {
        Entries.writeFramed(pendingEntries, scratch, entry);
        if (pendingEntries.size() >= MAX_BLOCK_BYTES) {
            flushEntries();
        }
    }

    /** Stores the entries added since the last flush as one block. */
    public void flushEntries() {
        if (pendingEntries.size() > 0) {
            flushBlock(ExportBlock.INLINE, pendingEntries.toByteArray());
        }
    }

    /** Stores the spend entries added since the last flush as a reference to the command at {@code logPosition}. */
    public void flushSpendEntries(long logPosition, byte[] outcomeIds) {
        if (pendingEntries.size() > 0) {
            flushBlock(logPosition, outcomeIds);
        }
    }

    public void addReturnedTaps(List<Spend> taps) {
        flushEntries();
        flushBlock(ExportBlock.RETURNED_TAPS, new ByteWriter().writeList(taps).toByteArray());
    }

    /** Records a change that the caller has applied to a local account. */
    public void recordMovement(PublicKey account, AccountMovement movement) {
        recordMovement(account, new StoredMovement.Inline(movement));
    }

    public void recordMovement(PublicKey account, StoredMovement movement) {
        accountHistory.add(account, height, movement);
    }

    public void creditAccount(PublicKey account, AccountMovement movement) {
        creditAccount(account, new StoredMovement.Inline(movement), 0);
    }

    /** Sends a credit that stays reserved until the end of batch {@code originalReleaseHeight}, or of its extension. */
    public void creditAccount(PublicKey account, StoredMovement movement, long originalReleaseHeight) {
        long releaseHeight = getReleaseHeight(account, originalReleaseHeight);
        int row = accountHistory.add(account, height, movement);
        long amount = movement.getSignedAmount();
        if (releaseHeight < height) {
            pendingAccountCredits.addTo(row, amount);
        } else if (releaseHeight == windowEndHeight) {
            pendingReservedCredits.addTo(row, amount);
        } else {
            sendToReserve(account, amount, releaseHeight);
        }
        if (pendingAccountCredits.size() + pendingReservedCredits.size() >= MAX_PENDING_ACCOUNTS) {
            flushAccountCredits();
        }
    }

    public void createLock(Lock lock) {
        send(routing.getLockPartition(lock.committeeId(), lock.owner()), new Credit.NewLock(lock));
    }

    public void requestRefund(Credit.RefundRequest request) {
        send(routing.getAccountPartition(request.payer()), request);
    }

    public void requestFundedRefund(Credit.RefundRequest request, long releaseHeight) {
        sendToPayer(request, new Credit.FundedRefund(request, releaseHeight));
    }

    /** Debits the payer in this batch, for a refund that the caller has added to a return balance. */
    public void debitRefund(Credit.RefundRequest request, long releaseHeight) {
        recordMovement(
                request.payer(),
                AccountMovement.of(AccountMovement.Kind.REFUND_PAID, request.amount(), request.spendId()));
        sendToPayer(request, new Credit.RefundDebit(request, releaseHeight));
    }

    /** Sends the payer's pending reserved credits first, because they may be what funds the refund. */
    private void sendToPayer(Credit.RefundRequest request, Credit credit) {
        long pendingAmount = pendingReservedCredits.remove(accountHistory.findRow(request.payer()));
        if (pendingAmount > 0) {
            sendToReserve(request.payer(), pendingAmount, windowEndHeight);
        }
        send(routing.getAccountPartition(request.payer()), credit);
    }

    public void sendToBonds(Credit credit) {
        send(LedgerRouting.COORDINATOR_PARTITION, credit);
    }

    public void broadcast(Credit credit) {
        for (int target = 0; target < pendingPages.size(); target++) {
            send(target, credit);
        }
    }

    /** Ends this batch and starts the next. */
    public Closure close() {
        flushEntries();
        flushAccountCredits();
        for (int target = 0; target < pendingPages.size(); target++) {
            flushPage(target);
        }
        Closure closure = new Closure(section.finishHash(), section.getBlockPointers(), pagePointersByTarget);
        section = new EntrySection(parameters.networkId(), history);
        pagePointersByTarget = createPointerLists();
        height++;
        windowEndHeight = rules.getWindowEndHeight(height);
        return closure;
    }

    /** Requires that nothing has been added since {@link #close}. */
    public void save(ByteWriter writer) {
        writer.writeVarint(height).writeLong(netSent);
    }

    /** Requires that the rules are restored. */
    public void restore(ByteReader reader) {
        height = reader.readVarint();
        netSent = reader.readLong();
        windowEndHeight = rules.getWindowEndHeight(height);
    }

    private void flushBlock(long logPosition, byte[] data) {
        section.add(new ExportBlock(pendingEntries.size(), logPosition, data), pendingEntries.getBuffer());
        pendingEntries.reset();
    }

    public void send(int target, Credit credit) {
        netSent += credit.getValue();
        Entries.writeFramed(pendingPages.get(target), scratch, credit);
        if (pendingPages.get(target).size() >= PAGE_BYTES) {
            flushPage(target);
        }
    }

    private void flushAccountCredits() {
        pendingAccountCredits.int2LongEntrySet().fastForEach(entry -> {
            PublicKey account = accountHistory.getAccount(entry.getIntKey());
            send(routing.getAccountPartition(account), new Credit.ToAccount(account, entry.getLongValue()));
        });
        pendingAccountCredits.clear();
        pendingReservedCredits
                .int2LongEntrySet()
                .fastForEach(entry -> sendToReserve(
                        accountHistory.getAccount(entry.getIntKey()), entry.getLongValue(), windowEndHeight));
        pendingReservedCredits.clear();
    }

    private void sendToReserve(PublicKey account, long amount, long releaseHeight) {
        send(routing.getAccountPartition(account), new Credit.ToReserve(account, amount, releaseHeight));
    }

    private void flushPage(int target) {
        ByteWriter page = pendingPages.get(target);
        if (page.size() > 0) {
            pagePointersByTarget.get(target).add(history.append(page));
            page.reset();
        }
    }

    private List<LongArrayList> createPointerLists() {
        return Stream.generate(LongArrayList::new)
                .limit(routing.getPartitionCount())
                .toList();
    }
}
