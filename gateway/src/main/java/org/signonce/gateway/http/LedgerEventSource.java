package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.ledger.MerchantQueries;
import org.signonce.client.ledger.PaymentFeed;
import org.signonce.gateway.feed.EncodedEvent;
import org.signonce.gateway.feed.EventCursor;
import org.signonce.gateway.feed.EventSource;
import org.signonce.protocol.api.ledger.AcquirerFeedMethods;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.NoteQuery;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedPage;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.IoQueue;

/** Reads events and their notes from the ledger. It decodes and encodes them on threads that verify no payment. */
final class LedgerEventSource implements EventSource {
    private static final int THREAD_COUNT = 3;
    /** A page is encoded in parts of this size, which run in parallel. */
    private static final int EVENTS_PER_TASK = 512;

    private record Batch(PaymentFeed feed, List<NoteQuery> noteQueries) {}

    private final LedgerClient ledger;
    private final Supplier<PublicKey> reversalKey;
    private final List<IoQueue> queues;
    private int queueIndex;

    LedgerEventSource(Environment environment, LedgerClient ledger, Supplier<PublicKey> reversalKey) {
        this.ledger = ledger;
        this.reversalKey = reversalKey;
        queues = Stream.generate(environment.getStorage()::createIoQueue)
                .limit(THREAD_COUNT)
                .toList();
    }

    @Override
    public void readMerchantEvents(PublicKey merchant, Query query, Consumer<CallResult<Page>> callback) {
        MerchantQueries queries = ledger.getMerchantQueries();
        Consumer<PaymentFeed> onFeed = feed -> {
            List<Hash> subjects = MerchantNotes.listSubjects(
                    List.of(),
                    feed.items().stream().map(PaymentFeed.Item::event).toList());
            Consumer<List<String>> onTexts = texts -> encodePage(
                    feed, Map.of(merchant, new MerchantNotes.Texts(new HashMap<>()).addAll(subjects, texts)), callback);
            queries.getNotes(merchant, subjects, CallResult.forwardFailure(callback, onTexts));
        };
        queries.readFeed(
                merchant,
                query.kind(),
                query.start().positions(),
                query.maxHeight(),
                query.limit(),
                CallResult.forwardFailure(callback, onFeed));
    }

    @Override
    public void readAcquirerEvents(
            List<PublicKey> merchants, @Nullable Integer partition, Query query, Consumer<CallResult<Page>> callback) {
        List<PaymentEvent.Position> start = query.start().positions();
        int limit = partition == null ? Math.ceilDiv(query.limit(), start.size()) : query.limit();
        SequencedMap<Integer, AcquirerFeedQuery> queries = new LinkedHashMap<>();
        for (int index = 0; index < start.size(); index++) {
            if (partition == null || partition == index) {
                queries.put(
                        index,
                        new AcquirerFeedQuery(reversalKey.get(), merchants, query.kind(), start.get(index), limit));
            }
        }
        NetworkId networkId = ledger.getRouting().directory().parameters().networkId();
        Consumer<List<byte[]>> onPages = encodedPages -> mapInParallel(
                encodedPages,
                bytes -> AcquirerFeedMethods.PAGE_CODEC.decode(networkId, bytes),
                pages -> runTask(() -> mergePages(query, queries.keySet(), pages), batch -> addNotes(batch, callback)));
        ledger.getMerchantQueries().readAcquirerFeed(queries, CallResult.forwardFailure(callback, onPages));
    }

    @Override
    public void findRecentCursor(Consumer<CallResult<EventCursor>> callback) {
        ledger.getStatus(
                LedgerRouting.COORDINATOR_PARTITION,
                result -> callback.accept(result.map(
                        status -> EventCursor.createStartOfBatch(ledger.getRouting(), status.getSealedHeight()))));
    }

    <T> void runTask(IoQueue.Task<T> task, Consumer<T> callback) {
        queueIndex = (queueIndex + 1) % queues.size();
        queues.get(queueIndex).submit(task, callback);
    }

    /** Passes the results to {@code callback} in the order of {@code inputs}, and inside this call if there are none. */
    private <T, R> void mapInParallel(List<T> inputs, Function<T, R> mapper, Consumer<List<R>> callback) {
        SortedMap<Integer, R> resultsByIndex = new TreeMap<>();
        Runnable finishIfComplete = () -> {
            if (resultsByIndex.size() == inputs.size()) {
                callback.accept(List.copyOf(resultsByIndex.values()));
            }
        };
        finishIfComplete.run();
        IntStream.range(0, inputs.size())
                .forEach(index -> runTask(() -> mapper.apply(inputs.get(index)), result -> {
                    resultsByIndex.put(index, result);
                    finishIfComplete.run();
                }));
    }

    /** {@code answers} are those of {@code partitions}. Any other partition keeps its position. */
    private static Batch mergePages(Query query, Set<Integer> partitions, List<PaymentFeedPage> answers) {
        Iterator<PaymentFeedPage> remaining = answers.iterator();
        List<PaymentFeedPage> pages = new ArrayList<>();
        for (PaymentEvent.Position start : query.start().positions()) {
            pages.add(
                    partitions.contains(pages.size())
                            ? remaining.next()
                            : new PaymentFeedPage(List.of(), start, false));
        }
        PaymentFeed feed = PaymentFeed.mergePages(pages, query.maxHeight(), query.limit());
        List<NoteQuery> noteQueries = new ArrayList<>();
        feed.items().stream()
                .map(PaymentFeed.Item::event)
                .collect(Collectors.groupingBy(event -> event.spend().payee().key()))
                .forEach((merchant, events) -> MerchantNotes.listSubjects(List.of(), events).stream()
                        .gather(Gatherers.windowFixed(NoteQuery.MAX_SUBJECTS))
                        .forEach(subjects -> noteQueries.add(new NoteQuery(merchant, subjects))));
        return new Batch(feed, noteQueries);
    }

    private void addNotes(Batch batch, Consumer<CallResult<Page>> callback) {
        Consumer<List<List<String>>> onTexts = answers -> runTask(
                () -> groupTexts(batch.noteQueries(), answers), texts -> encodePage(batch.feed(), texts, callback));
        ledger.getMerchantQueries().getManyNotes(batch.noteQueries(), CallResult.forwardFailure(callback, onTexts));
    }

    private static Map<PublicKey, MerchantNotes.Texts> groupTexts(List<NoteQuery> queries, List<List<String>> answers) {
        Map<PublicKey, MerchantNotes.Texts> textsByMerchant = new HashMap<>();
        for (int index = 0; index < answers.size(); index++) {
            textsByMerchant
                    .computeIfAbsent(queries.get(index).account(), _ -> new MerchantNotes.Texts(new HashMap<>()))
                    .addAll(queries.get(index).subjects(), answers.get(index));
        }
        return textsByMerchant;
    }

    private void encodePage(
            PaymentFeed feed,
            Map<PublicKey, MerchantNotes.Texts> textsByMerchant,
            Consumer<CallResult<Page>> callback) {
        Function<PaymentFeed.Item, EncodedEvent> encodeItem = item -> {
            PublicKey merchant = item.event().spend().payee().key();
            EventView view = EventView.of(
                    ledger.getRouting(), item.event(), Objects.requireNonNull(textsByMerchant.get(merchant)));
            return new EncodedEvent(merchant, item.partition(), item.event().position(), Exchange.encodeJson(view));
        };
        mapInParallel(
                feed.items().stream()
                        .gather(Gatherers.windowFixed(EVENTS_PER_TASK))
                        .toList(),
                part -> part.stream().map(encodeItem).toList(),
                parts -> callback.accept(new CallResult.Success<>(new Page(
                        parts.stream().flatMap(List::stream).toList(), new EventCursor(feed.next()), feed.hasMore()))));
    }
}
