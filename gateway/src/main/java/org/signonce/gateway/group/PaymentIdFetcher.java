package org.signonce.gateway.group;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Restores payment IDs from the ledger, one payment at a time, while {@link RecentSpends#isComplete} is false. */
public final class PaymentIdFetcher {
    private static final int MAX_CALLS = 32;

    private final Environment environment;
    private final LedgerClient ledger;
    private final RecentSpends recentSpends;

    /** Merchants take turns. */
    private final SequencedMap<PublicKey, SequencedSet<Query>> unsentQueriesByMerchant = new LinkedHashMap<>();

    private int callCount;

    /** {@code ledger} must make one attempt per call. */
    public PaymentIdFetcher(Environment environment, LedgerClient ledger, RecentSpends recentSpends) {
        this.environment = environment;
        this.ledger = ledger;
        this.recentSpends = recentSpends;
    }

    /** Returns whether {@code spend} needs {@link #fetchPaymentId} before it may be accepted. */
    public boolean needsFetch(Spend spend) {
        return !recentSpends.isComplete() && spend.isMerchantPayment();
    }

    /**
     * Assigns the payment ID of {@code spend} to the oldest spend that has it on the ledger and is not reversed. {@code callback}
     * learns whether the ledger answered within {@code timeout}. The caller bounds the number of queries.
     */
    public void fetchPaymentId(Spend spend, Duration timeout, Consumer<Boolean> callback) {
        SequencedSet<Query> queue =
                unsentQueriesByMerchant.computeIfAbsent(spend.payee().key(), _ -> new LinkedHashSet<>());
        Query query = new Query(spend.paymentId(), callback);
        query.timer = environment.schedule(timeout, () -> {
            queue.remove(query);
            query.finish(false);
        });
        queue.add(query);
        sendQueries();
    }

    private void sendQueries() {
        while (callCount < MAX_CALLS && !unsentQueriesByMerchant.isEmpty()) {
            Map.Entry<PublicKey, SequencedSet<Query>> next = unsentQueriesByMerchant.pollFirstEntry();
            List<Query> queries =
                    next.getValue().stream().limit(PaymentQuery.MAX_IDS).toList();
            queries.forEach(next.getValue()::remove);
            if (!next.getValue().isEmpty()) {
                unsentQueriesByMerchant.put(next.getKey(), next.getValue());
            }
            if (!queries.isEmpty()) {
                callLedger(next.getKey(), queries);
            }
        }
    }

    private void callLedger(PublicKey merchant, List<Query> queries) {
        callCount++;
        List<PaymentId> paymentIds =
                queries.stream().map(query -> query.paymentId).distinct().toList();
        ledger.getMerchantQueries().findPayments(new PaymentQuery(merchant, List.of(), paymentIds, true), result -> {
            callCount--;
            if (result instanceof CallResult.Success<List<PaymentHistory>>(List<PaymentHistory> payments)) {
                payments.stream()
                        .filter(payment -> !payment.isReversed())
                        .forEach(payment -> recentSpends.tryAssignPaymentId(payment.getSpend()));
            }
            queries.forEach(query -> query.finish(result instanceof CallResult.Success));
            sendQueries();
        });
    }

    private static final class Query {
        final PaymentId paymentId;
        final Consumer<Boolean> callback;
        Cancellable timer = Cancellable.NONE;
        boolean isFinished;

        Query(PaymentId paymentId, Consumer<Boolean> callback) {
            this.paymentId = paymentId;
            this.callback = callback;
        }

        void finish(boolean isAnswered) {
            if (!isFinished) {
                isFinished = true;
                timer.cancel();
                callback.accept(isAnswered);
            }
        }
    }
}
