package org.signonce.gateway.settlement;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.signonce.client.ledger.MerchantQueries;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.gateway.replication.PaymentIdDecider;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.RoundRobinQueue;
import org.signonce.runtime.rpc.CallResult;

/**
 * Finds the spend of a tap on the ledger. A shopper can settle any spend under a payment ID that it has seen, so a spend stands for its
 * ID only if it is the only one, the ID's home has chosen no other, and the merchant's side has named it: the home has chosen it, a
 * gateway has settled it, or it is reversed. See {@link GatewayMethods#FIND_PAYMENT} for the failures.
 */
final class TapFinder {
    /** The ledger reads its log for each lookup and serves them in order, so the others wait here, where merchants take turns. */
    private static final int MAX_RUNNING_LOOKUPS = 24;

    private static final long HOME_TIMEOUT_MILLIS = 500;

    private final Environment environment;
    private final MerchantQueries ledger;
    private final PaymentIdDecider paymentIds;
    private final RoundRobinQueue<PublicKey, Lookup<?>> waitingLookups = new RoundRobinQueue<>();
    private int runningLookupCount;

    private record Lookup<R>(Consumer<Consumer<CallResult<R>>> call, Consumer<CallResult<R>> callback) {}

    TapFinder(Environment environment, MerchantQueries ledger, PaymentIdDecider paymentIds) {
        this.environment = environment;
        this.ledger = ledger;
        this.paymentIds = paymentIds;
    }

    /** The caller bounds the number of open calls. */
    void findPayment(
            PublicKey merchant,
            PaymentQuery query,
            Predicate<Spend> isVisible,
            Consumer<CallResult<PaymentHistory>> callback) {
        this.<List<PaymentHistory>>queueLookup(
                merchant,
                onResult -> ledger.findPayments(query, onResult),
                CallResult.forwardFailure(callback, found -> {
                    List<PaymentHistory> visible = found.stream()
                            .filter(payment -> isVisible.test(payment.getSpend()))
                            .toList();
                    if (visible.isEmpty()) {
                        callback.accept(createNotFound());
                    } else if (visible.size() > 1) {
                        callback.accept(new CallResult.Failure<>(
                                ErrorCode.FAILED_PRECONDITION,
                                "%d spends have this payment_id; name one by its spend_id, such as %s or %s"
                                        .formatted(
                                                visible.size(),
                                                visible.getFirst().getSpend().id(),
                                                visible.getLast().getSpend().id())));
                    } else if (query.paymentIds().isEmpty()) {
                        callback.accept(new CallResult.Success<>(visible.getFirst()));
                    } else {
                        checkHome(visible.getFirst(), callback);
                    }
                }));
    }

    private void checkHome(PaymentHistory payment, Consumer<CallResult<PaymentHistory>> callback) {
        long deadlineMillis = environment.getMonotonicMillis() + HOME_TIMEOUT_MILLIS;
        paymentIds.inspectPaymentId(payment.getSpend(), deadlineMillis, decision -> {
            switch (decision) {
                case THIS_SPEND -> callback.accept(new CallResult.Success<>(payment));
                // The tap's own spend has not reached the ledger yet.
                case OTHER_SPEND -> callback.accept(createNotFound());
                case UNASSIGNED -> {
                    if (payment.isReversed()) {
                        callback.accept(new CallResult.Success<>(payment));
                    } else {
                        checkOrigin(payment, createUnverified(payment.getSpend()), callback);
                    }
                }
                // Only a certificate that a gateway has settled shows that no other spend of the ID is accepted.
                case UNDECIDED -> checkOrigin(payment, createUndecided(payment.getSpend()), callback);
            }
        });
    }

    /** Passes {@code payment} to {@code callback} if a gateway has settled it, and otherwise {@code failure}. */
    private void checkOrigin(
            PaymentHistory payment, CallResult<PaymentHistory> failure, Consumer<CallResult<PaymentHistory>> callback) {
        Spend spend = payment.getSpend();
        if (!payment.isCredited()) {
            callback.accept(failure);
            return;
        }
        this.<Boolean>queueLookup(
                spend.payee().key(),
                onResult -> ledger.checkSubmittedByGateway(spend, onResult),
                CallResult.forwardFailure(
                        callback,
                        isFromGateway -> callback.accept(isFromGateway ? new CallResult.Success<>(payment) : failure)));
    }

    /** {@code NOT_FOUND} would be wrong for an accepted tap that another caller settled first, once its home has forgotten it. */
    private static CallResult<PaymentHistory> createUnverified(Spend spend) {
        return new CallResult.Failure<>(
                ErrorCode.FAILED_PRECONDITION,
                ("spend_id=%s with amount=%d has this payment_id, but no gateway settled it, so it may not be the tap's;"
                                + " name the spend_id of the tap's own answer")
                        .formatted(spend.id(), spend.amount()));
    }

    private static CallResult<PaymentHistory> createUndecided(Spend spend) {
        return new CallResult.Failure<>(
                ErrorCode.UNAVAILABLE,
                "no gateway settled spend_id=%s, and the home of its payment_id has not answered; repeat the request, or name the spend_id"
                        .formatted(spend.id()));
    }

    private static CallResult<PaymentHistory> createNotFound() {
        return new CallResult.Failure<>(ErrorCode.NOT_FOUND, "the ledger holds no such payment for this credential");
    }

    private <R> void queueLookup(
            PublicKey merchant, Consumer<Consumer<CallResult<R>>> call, Consumer<CallResult<R>> callback) {
        waitingLookups.addItem(merchant, new Lookup<>(call, callback));
        startLookups();
    }

    private void startLookups() {
        while (runningLookupCount < MAX_RUNNING_LOOKUPS && waitingLookups.getSize() > 0) {
            runningLookupCount++;
            runLookup(waitingLookups.removeNext());
        }
    }

    private <R> void runLookup(Lookup<R> lookup) {
        lookup.call.accept(result -> {
            runningLookupCount--;
            lookup.callback.accept(result);
            // Otherwise the queue would wait through one timeout per window while a partition is silent.
            if (result instanceof CallResult.Failure<R> failure && failure.code() == ErrorCode.TIMEOUT) {
                for (int count = waitingLookups.getSize(); count > 0; count--) {
                    waitingLookups.removeNext().callback.accept(failure.cast());
                }
            }
            startLookups();
        });
    }
}
