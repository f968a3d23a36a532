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

/**
 * Restores payment IDs from the ledger, one payment at a time, while {@link RecentSpends#isComplete} is false. Once it has read the
 * {@link SettledPaymentIds}, a payment with a new ID needs no lookup, and so no ledger.
 */
public final class PaymentIdFetcher {
    private static final int MAX_CALLS = 32;
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);
    private static final PaymentId PROBE_ID = new PaymentId(0, 0, 1);

    private final Environment environment;
    private final LedgerClient ledger;
    private final RecentSpends recentSpends;

    /** Merchants take turns. */
    private final SequencedMap<PublicKey, SequencedSet<Query>> unsentQueriesByMerchant = new LinkedHashMap<>();

    private final MerchantRegistry merchants;
    private final int requiredIdCount;
    private SettledPaymentIds settledIds;
    private long gapCount;
    private int callCount;
    private boolean hasProbeFailed;

    /** {@code ledger} must make one attempt per call. The ledger mixes the payments of the acquirer's {@code groupCount} groups. */
    public PaymentIdFetcher(
            Environment environment,
            LedgerClient ledger,
            RecentSpends recentSpends,
            MerchantRegistry merchants,
            int groupCount) {
        this.environment = environment;
        this.ledger = ledger;
        this.recentSpends = recentSpends;
        this.merchants = merchants;
        this.requiredIdCount = groupCount * RecentSpends.MIN_PAYMENT_IDS;
        this.settledIds = new SettledPaymentIds(environment, ledger, recentSpends::computePaymentKey, requiredIdCount);
    }

    public void start() {
        environment.schedule(CHECK_INTERVAL, this::scanPeriodically);
    }

    /** Returns whether {@code spend} needs {@link #fetchPaymentId} before it may be accepted. */
    public boolean needsFetch(Spend spend) {
        return !recentSpends.isComplete()
                && spend.isMerchantPayment()
                && getSettledIds().mayContainPaymentId(spend);
    }

    /** Returns whether every payment to a merchant needs a lookup, and the ledger answers none. */
    public boolean isWaitingForLedger() {
        return hasProbeFailed && !recentSpends.isComplete() && !getSettledIds().hasFinishedScan();
    }

    private SettledPaymentIds getSettledIds() {
        if (gapCount != recentSpends.getGapCount()) {
            gapCount = recentSpends.getGapCount();
            resetSettledIds();
        }
        return settledIds;
    }

    private void resetSettledIds() {
        settledIds.cancelScan();
        settledIds = new SettledPaymentIds(environment, ledger, recentSpends::computePaymentKey, requiredIdCount);
    }

    private void scanPeriodically() {
        if (recentSpends.isComplete() || !recentSpends.isLoaded()) {
            resetSettledIds();
            finishCheck(false, 0);
            return;
        }
        List<PublicKey> registered = merchants.listRegisteredMerchants();
        getSettledIds().scanMerchants(registered);
        if (registered.isEmpty() || settledIds.hasFinishedScan()) {
            finishCheck(false, registered.size());
        } else {
            ledger.getMerchantQueries()
                    .findPayments(
                            new PaymentQuery(registered.getFirst(), List.of(), List.of(PROBE_ID), true),
                            result -> finishCheck(result instanceof CallResult.Failure, registered.size()));
        }
    }

    private void finishCheck(boolean isProbeFailure, int merchantCount) {
        hasProbeFailed = isProbeFailure;
        environment.schedule(
                CHECK_INTERVAL.plus(MerchantListPoller.getPacingDelay(merchantCount)), this::scanPeriodically);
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
