package org.signonce.client.wallet;

import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.SpendDetails;

/** Lists a wallet's history from its tracked spends and its {@link HistoryLog}. */
record WalletHistory(WalletContext context) {
    static final int MAX_LIMIT = 10_000;

    /** Returns the newest records first. A spend that the wallet still tracks is pending. */
    CompletableFuture<List<HistoryRecord>> readRecords(int limit) {
        Arguments.requireInRange("limit", limit, 1, MAX_LIMIT);
        WalletStore store = context.store();
        long nowMillis = store.clock.estimateTimeMillis(context.environment());
        List<HistoryRecord> tracked = store.state.openSpends.reversed().values().stream()
                .map(open -> HistoryRecord.ofSpend(
                        open,
                        open.isPromised(store.clock.ledgerTimeMillis())
                                ? HistoryEntry.State.DEFERRED
                                : HistoryEntry.State.PENDING,
                        nowMillis))
                .filter(HistoryRecord::isListed)
                .limit(limit)
                .toList();
        return store.history.readNewest(limit).thenApply(finished -> {
            Map<List<Object>, HistoryRecord> records = new LinkedHashMap<>();
            Stream.concat(tracked.stream(), finished.stream())
                    .forEach(record -> records.put(
                            List.of(record.entry().kind(), record.entry().id()), record));
            return records.values().stream()
                    .sorted(Comparator.comparingLong(record -> -record.entry().timeMillis()))
                    .limit(limit)
                    .toList();
        });
    }

    /** Adds what the ledger has decided since the records were written, such as a later refund. */
    CompletableFuture<List<HistoryRecord>> updateRecords(List<HistoryRecord> records) {
        List<Spend> spends = records.stream()
                .flatMap(record -> Stream.ofNullable(record.spend()))
                .toList();
        return Futures.<List<SpendDetails>>call(callback -> context.ledger().getSpendDetails(spends, callback))
                .thenApply(details -> {
                    Iterator<SpendDetails> iterator = details.iterator();
                    return records.stream()
                            .map(record -> record.spend() == null ? record : record.applyDetails(iterator.next()))
                            .toList();
                });
    }

    /** Returns the total of the holds that the ledger has not closed, those of the key's other devices included. */
    CompletableFuture<Long> fetchHeldAmount() {
        return updateRecords(context.store().history.listHolds())
                .thenApply(records -> records.stream()
                        .filter(HistoryRecord::isHeld)
                        .mapToLong(record -> record.entry().amount())
                        .sum());
    }

    /** Frees the evicted holds that the ledger has closed. The result never fails, because the next call repeats the query. */
    CompletableFuture<?> forgetClosedHolds() {
        HistoryLog log = context.store().history;
        return updateRecords(log.listEvictedHolds())
                .thenAccept(records ->
                        records.stream().filter(record -> !record.isHeld()).forEach(log::forgetHold))
                .exceptionally(_ -> null);
    }

    static List<HistoryEntry> listEntries(List<HistoryRecord> records) {
        return records.stream().map(HistoryRecord::toListedEntry).toList();
    }
}
