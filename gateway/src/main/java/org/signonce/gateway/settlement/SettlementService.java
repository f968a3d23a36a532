package org.signonce.gateway.settlement;

import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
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
 * Serves refunds and status queries, independently of the transport. Used on the event loop.
 *
 * <p>Each method passes one outcome per request to its callback, possibly inside the call.
 */
public final class SettlementService {

    private final Environment environment;
    private final NetworkId networkId;
    private final Authorizer authorizer;
    private final SigningKey reversalKey;
    private final LedgerClient ledger;
    private final ReversalService reversals;
    private final RequestLimiter<PublicKey> orderLimiter;
    private final RequestLimiter<PublicKey> queryLimiter;

    /** {@code ledger} must make one attempt per call, because clients repeat their requests. */
    public SettlementService(
            Environment environment,
            NetworkId networkId,
            Authorizer authorizer,
            SigningKey reversalKey,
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

    /** A reversal is answered once it has the ledger's receipt and, if voided, its completion is durably queued. */
    public void reversePayments(List<ReversalRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        reversals.reversePayments(requests, false, callback);
    }

    public void refundPayments(List<RefundRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<RefundRequest, @Nullable RefusalCode> check =
                request -> request.credential().isMerchantWide()
                        ? authorizer.checkPayee(request.credential(), request.spend())
                        : RefusalCode.UNAUTHENTICATED;
        RequestLimiter.Work<RefundRequest> work = (admitted, onDecided) -> submitOperations(
                admitted,
                request -> signOperation(new Operation.Refund(request.spend(), request.amount()), request.refundId()),
                onDecided);
        orderLimiter.serveRequests(requests, request -> request.credential().merchant(), check, work, callback);
    }

    public void getPaymentStatuses(List<StatusRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<StatusRequest, @Nullable RefusalCode> check =
                request -> authorizer.checkPayee(request.credential(), request.spend());
        RequestLimiter.Work<StatusRequest> work = (admitted, onAnswered) -> ledger.getSpendStatuses(
                admitted.stream().map(StatusRequest::spend).toList(),
                result -> onAnswered.accept(translateResult(result, admitted.size(), LedgerOutcomes::fromStatus)));
        queryLimiter.serveRequests(requests, request -> request.credential().merchant(), check, work, callback);
    }

    /** Returns whether this gateway can reverse and refund the payments to {@code account}. */
    public boolean isReversalKeyRegistered(AccountStatus account) {
        return reversalKey.getPublicKey().equals(account.reversalKey());
    }

    private <Q> void submitOperations(
            List<Q> requests, Function<Q, SignedOperation> signer, Consumer<List<SettlementOutcome>> callback) {
        environment.offload(
                () -> requests.stream().map(signer).toList(),
                operations -> ledger.submitOperations(
                        operations,
                        result -> callback.accept(
                                translateResult(result, requests.size(), LedgerOutcomes::fromDecision))));
    }

    private SignedOperation signOperation(Operation operation, long nonce) {
        return SignedOperation.sign(networkId, operation, nonce, reversalKey);
    }

    private static <R> List<SettlementOutcome> translateResult(
            CallResult<List<R>> result, int count, Function<R, SettlementOutcome> translator) {
        return result instanceof CallResult.Success<List<R>>(List<R> answers)
                ? answers.stream().map(translator).toList()
                : Collections.nCopies(count, LedgerOutcomes.UNAVAILABLE);
    }
}
