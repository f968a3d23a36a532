package org.signonce.client.ledger;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.NoteQuery;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** The queries of a merchant's back office. {@link LedgerClient#getMerchantQueries} returns an instance. */
public final class MerchantQueries {
    private final Environment environment;
    private final LedgerRouting routing;
    private final PrimaryCaller caller;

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
                result -> callback.accept(result.map(MerchantQueries::groupBySpend)));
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
        new PartitionedCall<Integer, R>(
                        IntStream.range(0, routing.getPartitionCount()).boxed().toList(),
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
