package org.signonce.ledger.state.batch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** One section of a batch while it is written: the running hash of its entries and the pointers to their blocks. */
final class EntrySection {
    private final HistoryFile history;
    private final MessageDigest digest;
    private final LongArrayList blockPointers = new LongArrayList();

    EntrySection(NetworkId networkId, HistoryFile history) {
        this.history = history;
        try {
            digest = MessageDigest.getInstance("SHA-256", "SUN");
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK lacks SHA-256", exception);
        }
        // This is NetworkId.hash for input that does not fit in memory.
        digest.update(
                new ByteWriter().write(networkId).writeString("ledger/entries").toByteArray());
    }

    /** Adds {@code block}, whose expansion is the first {@code block.entryBytes()} bytes of {@code entries}. */
    void add(ExportBlock block, byte[] entries) {
        digest.update(entries, 0, block.entryBytes());
        blockPointers.add(history.append(block.encode()));
    }

    LongArrayList getBlockPointers() {
        return blockPointers;
    }

    Hash finishHash() {
        return Hash.fromBytes(digest.digest(), 0);
    }
}
