package org.signonce.ledger.state.reversal;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.ExportBlock;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.EarlyReversalPage;
import org.signonce.protocol.api.ledger.PageRequest;
import org.signonce.protocol.crypto.Hash;

/**
 * Lists the reversals for which guarantors may hold no mark: in a network that began under rules version 1, those before
 * version 3 whose locks may still be live.
 *
 * @param blockPointers returns those of a batch that is sealed, closed or open
 */
public record EarlyReversalScanner(
        NetworkParameters parameters, PartitionData data, LongFunction<LongArrayList> blockPointers) {
    /** Bounds the time for which one page occupies the event loop. */
    private static final int MAX_READS = 256;

    public EarlyReversalPage readPage(PageRequest request) {
        // The ledger creates no lock whose fallback time is more than two lifetimes ahead.
        long oldestHeight = data.batch().getHeight()
                - 2 * Math.ceilDiv(parameters.lockLifetimeMillis(), parameters.batchIntervalMillis())
                - 2;
        long height = Math.max(request.height(), Math.max(1, oldestHeight));
        int cursor = height == request.height() ? request.cursor() : 0;
        List<Hash> spendIds = new ArrayList<>();
        for (int readCount = 0; isEarly(height); height++, cursor = 0) {
            if (readCount++ >= MAX_READS) {
                return new EarlyReversalPage(spendIds, new PageRequest(height, cursor));
            }
            for (LongArrayList pointers = blockPointers.apply(height); cursor < pointers.size(); cursor++) {
                // One block has far fewer entries than half a page.
                if (readCount++ >= MAX_READS || spendIds.size() >= EarlyReversalPage.MAX_SPEND_IDS / 2) {
                    return new EarlyReversalPage(spendIds, new PageRequest(height, cursor));
                }
                addSpendIds(data.archive().readBlock(pointers.getLong(cursor)), spendIds);
            }
        }
        return new EarlyReversalPage(spendIds, null);
    }

    private boolean isEarly(long height) {
        return !data.rules().isVersion2(1)
                && !data.rules().isVersion3(height)
                && height <= data.batch().getHeight();
    }

    private void addSpendIds(ExportBlock block, List<Hash> spendIds) {
        block.visitInlineEntries(parameters.networkId(), entry -> {
            if (entry.readByte() == Entries.REVERSAL_TAG) {
                // The outcome and the refund's amount precede the spend.
                entry.skip(1);
                entry.readVarint();
                spendIds.add(Spend.readFrom(entry).id());
            }
        });
    }
}
