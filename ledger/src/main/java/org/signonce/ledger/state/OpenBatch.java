package org.signonce.ledger.state;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.signonce.client.ledger.LedgerRouting;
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
final class OpenBatch {
    private static final int PAGE_BYTES = 128 << 10;

    /** Keeps a block within one export page. The entries of a whole certificate bundle are always smaller. */
    private static final int MAX_BLOCK_BYTES = 1 << 20;

    /** Credits to one account are summed until this many accounts are pending. */
    private static final int MAX_PENDING_ACCOUNTS = 1 << 15;

    /** What remains of a batch once it takes no more operations. */
    record Closure(Hash operationsHash, LongArrayList blockPointers, List<LongArrayList> pagePointersByTarget) {}

    private final LedgerRouting routing;
    private final NetworkParameters parameters;
    private final HistoryFile history;
    private final AccountHistory accountHistory;
    private final ByteWriter scratch = new ByteWriter();
    private final ByteWriter pendingEntries = new ByteWriter();
    /** By the row of the account in {@link #accountHistory}. */
    private final Int2LongLinkedOpenHashMap pendingAccountCredits = new Int2LongLinkedOpenHashMap();

    private final List<ByteWriter> pendingPages;
    private List<LongArrayList> pagePointersByTarget;
    private EntrySection section;
    private long height = 1;
    private long netSent;

    OpenBatch(LedgerRouting routing, HistoryFile history, AccountHistory accountHistory) {
        this.routing = routing;
        this.parameters = routing.directory().parameters();
        this.history = history;
        this.accountHistory = accountHistory;
        pendingPages = Stream.generate(ByteWriter::new)
                .limit(routing.getPartitionCount())
                .toList();
        pagePointersByTarget = createPointerLists();
        section = new EntrySection(parameters.networkId(), history);
    }

    long getHeight() {
        return height;
    }

    long getTimeMillis() {
        return parameters.getBatchTimeMillis(height);
    }

    Decision decide(Outcome outcome) {
        return new Decision(outcome, height);
    }

    /** Returns the value of all credits sent minus that of all credits received, since genesis. */
    long getNetSent() {
        return netSent;
    }

    void recordReceived(Credit credit) {
        netSent -= credit.getValue();
    }

    void addEntry(Encodable entry) {
        Entries.writeFramed(pendingEntries, scratch, entry);
        if (pendingEntries.size() >= MAX_BLOCK_BYTES) {
            flushEntries();
        }
    }

    /** Stores the entries added since the last call as one block. */
    void flushEntries() {
        if (pendingEntries.size() > 0) {
            flushEntries(ExportBlock.INLINE, pendingEntries.toByteArray());
        }
    }

    /** Stores the entries added since the last call as a reference to the command at {@code logPosition}. */
    void flushEntries(long logPosition, byte[] data) {
        section.add(new ExportBlock(pendingEntries.size(), logPosition, data), pendingEntries.getBuffer());
        pendingEntries.reset();
    }

    /** Records a change that the caller has applied to a local account. */
    void recordMovement(PublicKey account, AccountMovement movement) {
        accountHistory.add(account, height, new StoredMovement.Inline(movement));
    }

    void creditAccount(PublicKey account, AccountMovement movement) {
        creditAccount(account, new StoredMovement.Inline(movement));
    }

    void creditAccount(PublicKey account, StoredMovement movement) {
        pendingAccountCredits.addTo(accountHistory.add(account, height, movement), movement.getSignedAmount());
        if (pendingAccountCredits.size() >= MAX_PENDING_ACCOUNTS) {
            flushAccountCredits();
        }
    }

    void createLock(Lock lock) {
        send(routing.getLockPartition(lock.committeeId(), lock.owner()), new Credit.NewLock(lock));
    }

    void requestRefund(Spend spend, long amount) {
        PublicKey payer = spend.payee().key();
        send(routing.getAccountPartition(payer), new Credit.RefundRequest(spend.id(), payer, spend.owner(), amount));
    }

    void sendToBonds(Credit credit) {
        send(LedgerRouting.COORDINATOR_PARTITION, credit);
    }

    void broadcast(Credit credit) {
        for (int target = 0; target < pendingPages.size(); target++) {
            send(target, credit);
        }
    }

    /** Ends this batch and starts the next. */
    Closure close() {
        flushEntries();
        flushAccountCredits();
        for (int target = 0; target < pendingPages.size(); target++) {
            flushPage(target);
        }
        Closure closure = new Closure(section.finishHash(), section.getBlockPointers(), pagePointersByTarget);
        section = new EntrySection(parameters.networkId(), history);
        pagePointersByTarget = createPointerLists();
        height++;
        return closure;
    }

    /** Requires that nothing has been added since {@link #close}. */
    void save(ByteWriter writer) {
        writer.writeVarint(height).writeLong(netSent);
    }

    void restore(ByteReader reader) {
        height = reader.readVarint();
        netSent = reader.readLong();
    }

    private void send(int target, Credit credit) {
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
