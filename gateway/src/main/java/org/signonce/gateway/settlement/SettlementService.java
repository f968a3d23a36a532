package org.signonce.gateway.settlement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.payment.FairShareLimiter;
import org.signonce.gateway.payment.RecentReversals;
import org.signonce.gateway.payment.ReversalKeyCache;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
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
 * Serves reversals, refunds and status queries, independently of the transport. Used on the event loop.
 *
 * <p>Each method passes one outcome per request to its callback, possibly inside the call. The work is bounded, shared
 * fairly between merchants, and slows down while payments are short of capacity: every payment refused for overload
 * comes back as a reversal, which costs more than the payment would have.
 */
public final class SettlementService {
    private static final int MAX_IN_FLIGHT = 1024;
    private static final int MAX_IN_FLIGHT_WHILE_CONGESTED = 64;

    private final Environment environment;
    private final NetworkId networkId;
    private final Authorizer authorizer;
    private final SigningKey reversalKey;
    private final LedgerClient ledger;
    private final SpendCompleter completer;
    private final RecentReversals reversals;
    private final ReversalKeyCache reversalKeys;
    private final BooleanSupplier isCongested;
    private final FairShareLimiter<PublicKey> orderLimiter = new FairShareLimiter<>();
    private final FairShareLimiter<PublicKey> queryLimiter = new FairShareLimiter<>();

    /** Serves requests that are authorized and admitted. */
    @FunctionalInterface
    private interface Work<Q> {
        void run(List<Q> requests, Consumer<List<SettlementOutcome>> callback);
    }

    /** {@code ledger} must make one attempt per call, because clients repeat their requests. */
    public SettlementService(
            Environment environment,
            NetworkId networkId,
            Authorizer authorizer,
            SigningKey reversalKey,
            LedgerClient ledger,
            SpendCompleter completer,
            RecentReversals reversals,
            ReversalKeyCache reversalKeys,
            BooleanSupplier isCongested) {
        this.environment = environment;
        this.networkId = networkId;
        this.authorizer = authorizer;
        this.reversalKey = reversalKey;
        this.ledger = ledger;
        this.completer = completer;
        this.reversals = reversals;
        this.reversalKeys = reversalKeys;
        this.isCongested = isCongested;
    }

    /** A reversal is answered once it has the ledger's receipt and, if voided, its completion is durably queued. */
    public void reversePayments(List<ReversalRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<ReversalRequest, @Nullable RefusalCode> check = request -> {
            RefusalCode refusal = authorizer.checkPayee(
                    request.credential(), request.signedSpend().spend());
            return refusal == null && !completer.isWritable() ? RefusalCode.UNAVAILABLE : refusal;
        };
        serveRequests(requests, ReversalRequest::credential, check, orderLimiter, this::submitReversals, callback);
    }

    public void refundPayments(List<RefundRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<RefundRequest, @Nullable RefusalCode> check =
                request -> request.credential().isMerchantWide()
                        ? authorizer.checkPayee(request.credential(), request.spend())
                        : RefusalCode.UNAUTHENTICATED;
        Work<RefundRequest> work = (admitted, onDecided) -> submitOperations(
                admitted,
                request -> signOperation(new Operation.Refund(request.spend(), request.amount()), request.refundId()),
                onDecided);
        serveRequests(requests, RefundRequest::credential, check, orderLimiter, work, callback);
    }

    public void getPaymentStatuses(List<StatusRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<StatusRequest, @Nullable RefusalCode> check =
                request -> authorizer.checkPayee(request.credential(), request.spend());
        Work<StatusRequest> work = (admitted, onAnswered) -> ledger.getSpendStatuses(
                admitted.stream().map(StatusRequest::spend).toList(),
                result -> onAnswered.accept(translateResult(result, admitted.size(), LedgerOutcomes::fromStatus)));
        serveRequests(requests, StatusRequest::credential, check, queryLimiter, work, callback);
    }

    /** Returns whether this gateway can reverse and refund the payments to {@code account}. */
    public boolean isReversalKeyRegistered(AccountStatus account) {
        return reversalKey.getPublicKey().equals(account.reversalKey());
    }

    private <Q> void serveRequests(
            List<Q> requests,
            Function<Q, GatewayCredential> credentials,
            Function<Q, @Nullable RefusalCode> check,
            FairShareLimiter<PublicKey> limiter,
            Work<Q> work,
            Consumer<List<SettlementOutcome>> callback) {
        int limit = isCongested.getAsBoolean() ? MAX_IN_FLIGHT_WHILE_CONGESTED : MAX_IN_FLIGHT;
        SettlementOutcome[] outcomes = new SettlementOutcome[requests.size()];
        List<Integer> admittedIndexes = new ArrayList<>();
        for (int index = 0; index < requests.size(); index++) {
            Q request = requests.get(index);
            RefusalCode refusal = limiter.getTotalCount() < limit ? check.apply(request) : RefusalCode.OVERLOADED;
            if (refusal == null && limiter.tryAcquire(credentials.apply(request).merchant(), limit)) {
                admittedIndexes.add(index);
            } else {
                outcomes[index] = SettlementOutcome.ofRefusal(refusal == null ? RefusalCode.OVERLOADED : refusal);
            }
        }
        if (admittedIndexes.isEmpty()) {
            callback.accept(Arrays.asList(outcomes));
            return;
        }
        List<Q> admitted = admittedIndexes.stream().map(requests::get).toList();
        work.run(admitted, results -> {
            for (int position = 0; position < admitted.size(); position++) {
                limiter.release(credentials.apply(admitted.get(position)).merchant());
                outcomes[admittedIndexes.get(position)] = results.get(position);
            }
            callback.accept(Arrays.asList(outcomes));
        });
    }

    private void submitReversals(List<ReversalRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        // The ledger may apply a reversal whose receipt is lost, so it counts from its submission.
        requests.forEach(request -> reversals.add(request.signedSpend().spend()));
        Function<ReversalRequest, SignedOperation> signer = request ->
                signOperation(new Operation.Reverse(request.signedSpend().spend()), 0);
        submitOperations(requests, signer, outcomes -> {
            List<ReversedSpend> voided = new ArrayList<>();
            for (int index = 0; index < requests.size(); index++) {
                ReversalRequest request = requests.get(index);
                if (outcomes.get(index).state() == SettlementOutcome.State.VOIDED) {
                    voided.add(new ReversedSpend(request.signedSpend(), request.locks()));
                } else if (outcomes.get(index).refusal() == RefusalCode.REVERSAL_KEY_UNREGISTERED) {
                    reversalKeys.recordMissingKey(request.credential().merchant());
                }
            }
            completer.addSpends(
                    voided,
                    isDurable -> callback.accept(
                            isDurable ? outcomes : Collections.nCopies(requests.size(), LedgerOutcomes.UNAVAILABLE)));
        });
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
