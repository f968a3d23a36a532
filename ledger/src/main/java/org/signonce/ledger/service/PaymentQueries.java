package org.signonce.ledger.service;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.BlockLocation;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.history.PaymentIndex;
import org.signonce.ledger.state.StoredPaymentEvent;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.ledger.store.HistorySource;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.ContinuedPaymentQuery;
import org.signonce.protocol.api.ledger.FundingPage;
import org.signonce.protocol.api.ledger.MovementPage;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedPage;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.TransferPage;
import org.signonce.protocol.api.ledger.TransferQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Answers lookups and feed queries from the {@link PaymentIndex}. An answer covers all that preceded its query. */
final class PaymentQueries {
    /** Bounds the work for one page of a payee whose payments are a small part of each block. */
    private static final int MAX_DECODED_EVENTS = 32_768;

    private record StoredPage(List<StoredPaymentEvent> events, PaymentEvent.Position next, boolean hasMore) {}

    @FunctionalInterface
    private interface PageReader {
        StoredPage readPage(Supplier<HistorySource> sources, PaymentEvent.Position end) throws IOException;
    }

    @FunctionalInterface
    private interface BlockFinder {
        @Nullable
        BlockLocation findBlock(PaymentEvent.Kind kind, PaymentEvent.Position start, PaymentEvent.Position end)
                throws IOException;
    }

    /** Selects the oldest {@code limit} events from {@code start} on that pass {@code filter}. */
    private record Feed(
            BlockFinder finder,
            List<PaymentEvent.Kind> kinds,
            Predicate<PaymentEvent> filter,
            PaymentEvent.Position start,
            int limit) {}

    private final Partition partition;
    private final NetworkId networkId;
    private final PaymentIndex index;
    private final PaymentIndexer indexer;
    private final HistoryLoader lookupLoader;

    /** Separate, so that long feeds cannot delay lookups. */
    private final HistoryLoader feedLoader;

    PaymentQueries(Environment environment, Partition partition, QueryScheduler scheduler) {
        this.partition = partition;
        networkId = partition.getParameters().networkId();
        index = new PaymentIndex(partition.getStore());
        partition.getStore().getLocalDisk().attachResource(index);
        indexer = new PaymentIndexer(environment, partition, index);
        lookupLoader = partition.createLoader(scheduler);
        feedLoader = partition.createLoader(scheduler);
    }

    void startIndexing() {
        indexer.start();
    }

    void findPayments(PaymentQuery query, Consumer<CallResult<List<PaymentEvent>>> reply) {
        findMorePayments(new ContinuedPaymentQuery(query, PaymentEvent.Position.createStartOfBatch(0)), reply);
    }

    void findMorePayments(ContinuedPaymentQuery query, Consumer<CallResult<List<PaymentEvent>>> reply) {
        runQuery(
                lookupLoader,
                (sources, end) -> new StoredPage(findEvents(sources, query, _ -> true, end), end, false),
                result -> reply.accept(result.map(PaymentFeedPage::events)));
    }

    void findGatewaySpends(PaymentQuery query, Consumer<CallResult<List<Hash>>> reply) {
        var continued = new ContinuedPaymentQuery(query, PaymentEvent.Position.createStartOfBatch(0));
        runQuery(
                lookupLoader,
                (sources, end) -> new StoredPage(
                        findEvents(sources, continued, StoredPaymentEvent::isFromGateway, end), end, false),
                result -> reply.accept(result.map(page ->
                        page.events().stream().map(event -> event.spend().id()).toList())));
    }

    void readFeed(PaymentFeedQuery query, Consumer<CallResult<PaymentFeedPage>> reply) {
        var feed = new Feed(
                (kind, start, end) -> index.findFeedBlock(query.payee(), kind, start, end),
                query.kind() == null ? List.of(PaymentEvent.Kind.values()) : List.of(query.kind()),
                query::matchesEvent,
                query.start(),
                query.limit());
        runQuery(
                feedLoader,
                (sources, end) -> readFeedPage(sources, feed, end),
                CallResult.forwardFailure(reply, page -> feedLoader.query(() -> removeRepetitions(page), reply)));
    }

    private CallResult<PaymentFeedPage> removeRepetitions(PaymentFeedPage page) {
        List<PaymentEvent> events = new ArrayList<>();
        DataNotLoaded.forEach(page.events(), event -> {
            if (!partition.getState().getReleasedTaps().isRepetition(event)) {
                events.add(event);
            }
        });
        return new CallResult.Success<>(new PaymentFeedPage(events, page.next(), page.hasMore()));
    }

    void readTransfers(TransferQuery query, Consumer<CallResult<TransferPage>> reply) {
        var feed = new Feed(
                (kind, start, end) -> index.findTransferBlock(query.owner(), kind, start, end),
                TransferQuery.KINDS,
                query::matchesEvent,
                query.start(),
                TransferPage.MAX_SPENDS);
        runQuery(
                feedLoader,
                (sources, end) -> readFeedPage(sources, feed, end),
                result -> reply.accept(result.map(page -> new TransferPage(
                        page.events().stream().map(PaymentEvent::spend).toList(), page.next(), page.hasMore()))));
    }

    /** Adds their nonces to the fundings among {@code movements}. This needs no payment index. */
    void selectFundings(MovementPage movements, Consumer<CallResult<FundingPage>> reply) {
        feedLoader.query(
                () -> new CallResult.Success<>(new FundingPage(
                        DataNotLoaded.mapEach(movements.entries(), this::findFunding).stream()
                                .flatMap(Optional::stream)
                                .toList(),
                        movements.newestIndex() - movements.entries().size())),
                reply);
    }

    /** The records of early releases have no nonce. */
    private Optional<FundingPage.Funding> findFunding(MovementPage.Entry entry) {
        AccountMovement movement = entry.movement();
        return movement.kind() == AccountMovement.Kind.LOCKS_FUNDED
                ? Optional.ofNullable(partition.getState().findOperationNonce(movement.reference()))
                        .map(nonce ->
                                new FundingPage.Funding(movement.reference(), nonce, movement.amount(), entry.height()))
                : Optional.empty();
    }

    private void runQuery(HistoryLoader loader, PageReader reader, Consumer<CallResult<PaymentFeedPage>> reply) {
        indexer.awaitIndexed(CallResult.forwardFailure(
                reply,
                end -> loader.<StoredPage>readHistory(
                        sources -> reader.readPage(sources, end),
                        CallResult.forwardFailure(reply, page -> loader.query(() -> resolveNonces(page), reply)))));
    }

    private CallResult<PaymentFeedPage> resolveNonces(StoredPage page) {
        List<PaymentEvent> events =
                DataNotLoaded.mapEach(page.events(), event -> event.resolveNonce(partition.getState()));
        return new CallResult.Success<>(new PaymentFeedPage(events, page.next(), page.hasMore()));
    }

    private List<StoredPaymentEvent> findEvents(
            Supplier<HistorySource> sources,
            ContinuedPaymentQuery continued,
            Predicate<StoredPaymentEvent> filter,
            PaymentEvent.Position end)
            throws IOException {
        PaymentQuery query = continued.query();
        return index.findBlocks(query, end).stream()
                .filter(block -> continued.after().isBefore(block.getEnd()))
                .flatMap(block ->
                        StoredPaymentEvent.readBlock(networkId, sources.get(), block, query.includesCertificates())
                                .stream())
                .filter(stored -> query.matchesSpend(stored.event().spend()))
                .filter(stored -> continued.after().isBefore(stored.event().position()))
                .filter(filter)
                .limit(PaymentQuery.MAX_EVENTS)
                .toList();
    }

    private StoredPage readFeedPage(Supplier<HistorySource> sources, Feed query, PaymentEvent.Position end)
            throws IOException {
        Map<PaymentEvent.Kind, BlockLocation> nextBlocks = new EnumMap<>(PaymentEvent.Kind.class);
        for (PaymentEvent.Kind kind : query.kinds()) {
            seekBlock(nextBlocks, query.finder(), kind, query.start(), end);
        }
        List<StoredPaymentEvent> events = new ArrayList<>();
        int decodedCount = 0;
        while (!nextBlocks.isEmpty()) {
            BlockLocation block = Collections.min(nextBlocks.values(), Comparator.comparing(BlockLocation::getEnd));
            // The index grows meanwhile, so past the end one kind could be seen without an older event of another.
            if (end.isBefore(block.getEnd())) {
                break;
            }
            if (decodedCount >= MAX_DECODED_EVENTS || events.size() == query.limit()) {
                return new StoredPage(events, block.getPosition(0), true);
            }
            for (StoredPaymentEvent stored :
                    StoredPaymentEvent.readBlock(networkId, sources.get(), block, /* includesCertificates= */ true)) {
                decodedCount++;
                if (query.filter().test(stored.event())) {
                    if (events.size() == query.limit()) {
                        return new StoredPage(events, stored.event().position(), true);
                    }
                    events.add(stored);
                }
            }
            for (PaymentEvent.Kind kind : PaymentEvent.Kind.values()) {
                if (block.equals(nextBlocks.get(kind))) {
                    seekBlock(nextBlocks, query.finder(), kind, block.getEnd(), end);
                }
            }
        }
        return new StoredPage(events, end.isBefore(query.start()) ? query.start() : end, false);
    }

    private static void seekBlock(
            Map<PaymentEvent.Kind, BlockLocation> nextBlocks,
            BlockFinder finder,
            PaymentEvent.Kind kind,
            PaymentEvent.Position start,
            PaymentEvent.Position end)
            throws IOException {
        BlockLocation block = finder.findBlock(kind, start, end);
        if (block == null) {
            nextBlocks.remove(kind);
        } else {
            nextBlocks.put(kind, block);
        }
    }
}
