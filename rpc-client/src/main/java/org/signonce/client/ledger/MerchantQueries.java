package org.signonce.client.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AcquirerFeedMethods;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.ContinuedPaymentQuery;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.NoteQuery;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** The queries of a merchant's back office. {@link LedgerClient#getMerchantQueries} returns an instance. */
public final class MerchantQueries {
    /** These two bound the memory of the lookups whose events exceed one answer. */
    private static final int MAX_CONTINUED_LOOKUPS = 4;

    private static final int MAX_CONTINUATIONS = 16;

    private final Environment environment;
    private final LedgerRouting routing;
    private final PrimaryCaller caller;
    private int continuedLookupCount;

    MerchantQueries(Environment environment, LedgerRouting routing, PrimaryCaller caller) {
        this.environment = environment;
        this.routing = routing;
        this.caller = caller;
    }

    /** Returns the matching spends of all partitions: first those that are not reversed, and otherwise the oldest first. */
    public void findPayments(PaymentQuery query, Consumer<CallResult<List<PaymentHistory>>> callback) {
        callAllPartitions(
                LedgerMethods.FIND_PAYMENTS,
                _ -> query,
                CallResult.forwardFailure(
                        callback,
                        answers ->
                                continueLookup(query, new ArrayList<>(answers), new ArrayList<>(answers), callback)));
    }

    /** Returns whether the ledger has the certificate of {@code spend}, which pays a merchant, from a gateway. */
    public void checkSubmittedByGateway(Spend spend, Consumer<CallResult<Boolean>> callback) {
        caller.call(
                routing.getSpendPartition(spend),
                LedgerMethods.FIND_GATEWAY_SPENDS,
                new PaymentQuery(spend.payee().key(), List.of(spend.id()), List.of(), /* includesCertificates= */ true),
                result -> callback.accept(result.map(spendIds -> spendIds.contains(spend.id()))));
    }

    /** Adds to {@code answers} until no partition's last answer is full. */
    private void continueLookup(
            PaymentQuery query,
            List<List<PaymentEvent>> lastAnswerByPartition,
            List<List<PaymentEvent>> answers,
            Consumer<CallResult<List<PaymentHistory>>> callback) {
        int partition = lastAnswerByPartition.stream().map(List::size).toList().indexOf(PaymentQuery.MAX_EVENTS);
        if (partition < 0) {
            callback.accept(new CallResult.Success<>(groupBySpend(answers)));
        } else if (answers.size() - lastAnswerByPartition.size() == MAX_CONTINUATIONS) {
            callback.accept(new CallResult.Failure<>(
                    ErrorCode.TOO_LARGE,
                    "the query matches over %d events".formatted(MAX_CONTINUATIONS * PaymentQuery.MAX_EVENTS)));
        } else if (continuedLookupCount == MAX_CONTINUED_LOOKUPS) {
            callback.accept(new CallResult.Failure<>(ErrorCode.OVERLOADED, "too many large lookups are in progress"));
        } else {
            var continued = new ContinuedPaymentQuery(
                    query, lastAnswerByPartition.get(partition).getLast().position());
            continuedLookupCount++;
            caller.call(partition, LedgerMethods.FIND_MORE_PAYMENTS, continued, result -> {
                continuedLookupCount--;
                switch (result) {
                    case CallResult.Success<List<PaymentEvent>>(List<PaymentEvent> events) -> {
                        lastAnswerByPartition.set(partition, events);
                        answers.add(events);
                        continueLookup(query, lastAnswerByPartition, answers, callback);
                    }
                    case CallResult.Failure<List<PaymentEvent>> failure -> callback.accept(failure.cast());
                }
            });
        }
    }

    /**
     * Returns up to {@code limit} events of the payments to {@code payee}, up to batch {@code maxHeight}.
     *
     * @param kind null selects all kinds
     * @param start one position for each partition
     */
    public void readFeed(
            PublicKey payee,
            PaymentEvent.@Nullable Kind kind,
            List<PaymentEvent.Position> start,
            long maxHeight,
            int limit,
            Consumer<CallResult<PaymentFeed>> callback) {
        int partitionLimit = Math.ceilDiv(limit, routing.getPartitionCount());
        callAllPartitions(
                LedgerMethods.READ_PAYMENT_FEED,
                partition -> new PaymentFeedQuery(payee, kind, start.get(partition), partitionLimit),
                result -> callback.accept(result.map(pages -> PaymentFeed.mergePages(pages, maxHeight, limit))));
    }

    /** Returns one text for each of any number of {@code subjects}; it is empty if there is no note. */
    public void getNotes(PublicKey account, List<Hash> subjects, Consumer<CallResult<List<String>>> callback) {
        int accountPartition = routing.getAccountPartition(account);
        new PartitionedCall<Hash, String>(
                        subjects,
                        _ -> 1,
                        NoteQuery.MAX_SUBJECTS,
                        (partition, chunk, onAnswered) -> caller.call(
                                partition, LedgerMethods.GET_NOTES, new NoteQuery(account, chunk), onAnswered),
                        callback)
                .start(environment, _ -> accountPartition);
    }

    /** Returns an encoded page from each partition that {@code queries} names, in the order of that map. */
    public void readAcquirerFeed(
            SequencedMap<Integer, AcquirerFeedQuery> queries, Consumer<CallResult<List<byte[]>>> callback) {
        callPartitions(
                List.copyOf(queries.keySet()),
                AcquirerFeedMethods.READ_ACQUIRER_FEED,
                partition -> Objects.requireNonNull(queries.get(partition)),
                callback);
    }

    /** Returns the answer to each of any number of {@code queries}, about merchants of one acquirer. */
    public void getManyNotes(List<NoteQuery> queries, Consumer<CallResult<List<List<String>>>> callback) {
        new PartitionedCall<NoteQuery, List<String>>(
                        queries,
                        query -> query.subjects().size(),
                        AcquirerFeedMethods.MAX_SUBJECTS - NoteQuery.MAX_SUBJECTS,
                        (partition, chunk, onAnswered) ->
                                caller.call(partition, AcquirerFeedMethods.GET_MANY_NOTES, chunk, onAnswered),
                        callback)
                .start(environment, query -> routing.getAccountPartition(query.account()));
    }

    public void getBonds(List<PublicKey> operators, Consumer<CallResult<List<BondStatus>>> callback) {
        new PartitionedCall<PublicKey, BondStatus>(
                        operators,
                        _ -> 1,
                        1,
                        (partition, chunk, onAnswered) -> caller.call(
                                partition,
                                LedgerMethods.GET_BOND,
                                chunk.getFirst(),
                                result -> onAnswered.accept(result.map(List::of))),
                        callback)
                .start(environment, _ -> LedgerRouting.COORDINATOR_PARTITION);
    }

    /** Passes the answers to {@code callback} in partition order. */
    <Q, R> void callAllPartitions(
            Method<Q, R> method, IntFunction<Q> requests, Consumer<CallResult<List<R>>> callback) {
        callPartitions(IntStream.range(0, routing.getPartitionCount()).boxed().toList(), method, requests, callback);
    }

    private <Q, R> void callPartitions(
            List<Integer> partitions,
            Method<Q, R> method,
            IntFunction<Q> requests,
            Consumer<CallResult<List<R>>> callback) {
        new PartitionedCall<Integer, R>(
                        partitions,
                        _ -> 1,
                        1,
                        (partition, _, onAnswered) -> caller.call(
                                partition,
                                method,
                                requests.apply(partition),
                                result -> onAnswered.accept(result.map(List::of))),
                        callback)
                .start(environment, Integer::intValue);
    }

    private static List<PaymentHistory> groupBySpend(List<List<PaymentEvent>> answers) {
        return answers.stream()
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(PaymentEvent::spend, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(PaymentHistory::new)
                .sorted(Comparator.comparing(PaymentHistory::isReversed)
                        .thenComparing(history -> history.events().getFirst().position()))
                .toList();
    }
}
