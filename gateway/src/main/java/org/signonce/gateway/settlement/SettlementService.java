package org.signonce.gateway.settlement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Serves reversals, refunds and status queries, independently of the transport. Used on the event loop.
 *
 * <p>Each method passes one outcome per request to its callback, possibly inside the call.
 */
public final class SettlementService {
    private final Environment environment;
    private final NetworkId networkId;
    private final Authorizer authorizer;
    private final Supplier<SigningKey> reversalKey;
    private final LedgerClient ledger;
    private final ReversalService reversals;
    private final RequestLimiter<PublicKey> orderLimiter;
    private final RequestLimiter<PublicKey> queryLimiter;

    /** {@code ledger} must make one attempt per call, because clients repeat their requests. */
    public SettlementService(
            Environment environment,
            NetworkId networkId,
            Authorizer authorizer,
            Supplier<SigningKey> reversalKey,
            LedgerClient ledger,
            ReversalService reversals,
            BooleanSupplier isCongested) {
        this.environment = environment;
        this.networkId = networkId;
        this.authorizer = authorizer;
        this.reversalKey = reversalKey;
        this.ledger = ledger;
        this.reversals = reversals;
        this.orderLimiter = new RequestLimiter<>(isCongested);
        this.queryLimiter = new RequestLimiter<>(isCongested);
    }

    /** Refuses each spend that is not of its named tap. All reversals await finality if one of them asks for it. */
    public void reverseTaps(List<NamedReversal> requests, Consumer<List<SettlementOutcome>> callback) {
        List<@Nullable SettlementOutcome> refusals = new ArrayList<>(requests.size());
        for (NamedReversal request : requests) {
            refusals.add(request.matchesSpend() ? null : SettlementOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID));
        }
        RequestLimiter.serveRemaining(requests, refusals, this::submitReversals, callback);
    }

    public void refundPayments(List<RefundRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<RefundRequest, Validation> check =
                request -> request.credential().isMerchantWide()
                        ? authorizer.checkPayee(request.credential(), request.spend())
                        : Validation.ofRefusal(RefusalCode.UNAUTHENTICATED);
        orderLimiter.serveRequests(
                requests, request -> request.credential().merchant(), check, this::submitRefunds, callback);
    }

    public void getPaymentStatuses(List<StatusRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<StatusRequest, Validation> check =
                request -> authorizer.checkPayee(request.credential(), request.spend());
        RequestLimiter.Work<StatusRequest> work = (admitted, onAnswered) ->
                fetchStatuses(admitted.stream().map(StatusRequest::spend).toList(), onAnswered);
        queryLimiter.serveRequests(requests, request -> request.credential().merchant(), check, work, callback);
    }

    /** Returns whether this gateway can reverse and refund the payments to {@code account}. */
    public boolean isReversalKeyRegistered(AccountStatus account) {
        return reversalKey.get().getPublicKey().equals(account.reversalKey());
    }

    private void submitReversals(List<NamedReversal> requests, Consumer<List<SettlementOutcome>> callback) {
        List<Spend> spends = requests.stream()
                .map(named -> named.request().signedSpend().spend())
                .toList();
        reversals.reversePayments(
                requests.stream().map(NamedReversal::request).toList(),
                requests.stream().anyMatch(NamedReversal::awaitsFinality),
                outcomes -> fetchAmounts(spends, outcomes, callback));
    }

    private void submitRefunds(List<RefundRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        List<Spend> spends = requests.stream().map(RefundRequest::spend).toList();
        environment.offload(
                () -> requests.stream().map(this::signRefund).toList(),
                operations -> ledger.submitOperations(
                        operations,
                        result -> fetchAmounts(
                                spends,
                                translateResult(result, requests.size(), LedgerOutcomes::fromDecision),
                                callback)));
    }

    private SignedOperation signRefund(RefundRequest request) {
        return SignedOperation.sign(
                networkId,
                new Operation.Refund(request.spend(), request.amount()),
                request.refundId(),
                reversalKey.get());
    }

    /** Adds what is paid back and what is owed to each of {@code outcomes} that orders a repayment. */
    private void fetchAmounts(
            List<Spend> spends, List<SettlementOutcome> outcomes, Consumer<List<SettlementOutcome>> callback) {
        List<Integer> indexes = IntStream.range(0, outcomes.size())
                .filter(index -> LedgerOutcomes.ordersRepayment(outcomes.get(index)))
                .boxed()
                .toList();
        if (indexes.isEmpty()) {
            callback.accept(outcomes);
            return;
        }
        fetchStatuses(indexes.stream().map(spends::get).toList(), statuses -> {
            List<SettlementOutcome> completed = new ArrayList<>(outcomes);
            Iterator<SettlementOutcome> remaining = statuses.iterator();
            indexes.forEach(
                    index -> completed.set(index, LedgerOutcomes.addAmounts(outcomes.get(index), remaining.next())));
            callback.accept(completed);
        });
    }

    private void fetchStatuses(List<Spend> spends, Consumer<List<SettlementOutcome>> callback) {
        ledger.getSpendDetails(
                spends, result -> callback.accept(translateResult(result, spends.size(), LedgerOutcomes::fromDetails)));
    }

    private static <R> List<SettlementOutcome> translateResult(
            CallResult<List<R>> result, int count, Function<R, SettlementOutcome> translator) {
        return result instanceof CallResult.Success<List<R>>(List<R> answers)
                ? answers.stream().map(translator).toList()
                : Collections.nCopies(count, LedgerOutcomes.UNAVAILABLE);
    }
}
