package org.signonce.gateway.settlement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.group.MerchantRegistry;
import org.signonce.gateway.group.RecentSpends;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.settlement.CompletionBatch.ReversedSpend;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Reverses payments and completes voided spends, independently of the transport. Used on the event loop. Each method
 * passes one outcome per request to its callback, possibly inside the call.
 */
public final class ReversalService {
    /** Anonymous callers must not use up the queries that the ledger allows this gateway. */
    private static final int MAX_COMPLETIONS_IN_FLIGHT = 64;

    private final Environment environment;
    private final NetworkId networkId;
    private final Authorizer authorizer;
    private final Supplier<SigningKey> reversalKey;
    private final LedgerClient ledger;
    private final SpendCompleter completer;
    private final FinalityTracker finality;
    private final RecentSpends recentSpends;
    private final MerchantRegistry merchants;
    private final RequestLimiter<PublicKey> reversalLimiter;
    private final RequestLimiter<Long> completionLimiter;

    /** {@code ledger} must make one attempt per call, because clients repeat their requests. */
    public ReversalService(
            Environment environment,
            NetworkId networkId,
            Authorizer authorizer,
            Supplier<SigningKey> reversalKey,
            LedgerClient ledger,
            SpendCompleter completer,
            FinalityTracker finality,
            RecentSpends recentSpends,
            MerchantRegistry merchants,
            BooleanSupplier isCongested) {
        this.environment = environment;
        this.networkId = networkId;
        this.authorizer = authorizer;
        this.reversalKey = reversalKey;
        this.ledger = ledger;
        this.completer = completer;
        this.finality = finality;
        this.recentSpends = recentSpends;
        this.merchants = merchants;
        this.reversalLimiter = new RequestLimiter<>(isCongested);
        this.completionLimiter = new RequestLimiter<>(MAX_COMPLETIONS_IN_FLIGHT, isCongested);
    }

    /**
     * A reversal is answered once it has the ledger's receipt and its completion is durably queued. The caller has
     * compared each spend's payment ID with that of the tap.
     *
     * @param awaitsFinality whether success must also mean that no gateway accepts a later submission of the spend. If
     *     too few guarantors answer in time, the outcome is {@code REVERSAL_NOT_FINAL}, and the money returns all the same.
     */
    public void reversePayments(
            List<ReversalRequest> requests, boolean awaitsFinality, Consumer<List<SettlementOutcome>> callback) {
        Function<ReversalRequest, Validation> check = request -> {
            Validation payee = authorizer.checkPayee(
                    request.credential(), request.signedSpend().spend());
            return payee instanceof Validation.Refused
                    ? payee
                    : Validation.require(completer.isWritable(), RefusalCode.UNAVAILABLE);
        };
        Function<ReversalRequest, PublicKey> clients =
                request -> request.credential().merchant();
        if (!awaitsFinality) {
            reversalLimiter.serveRequests(requests, clients, check, this::submitReversals, callback);
            return;
        }
        // Guarantors mark only a valid spend. The wait for them is outside the limit, which other reversals need.
        RequestLimiter.Work<ReversalRequest> work =
                requireOwnerSignatures(ReversalRequest::signedSpend, (valid, onReversed) -> {
                    valid.forEach(
                            request -> finality.trackSpend(request.signedSpend().id()));
                    submitReversals(valid, onReversed);
                });
        reversalLimiter.serveRequests(
                requests, clients, check, work, outcomes -> awaitFinality(requests, outcomes, callback));
    }

    /**
     * Queues the completion of each spend that the ledger has voided and holds no certificate for. Any caller may ask,
     * because the certificate can only credit the owner. The outcome is the spend's state on the ledger.
     */
    public void completeSpends(
            long connectionId, List<CompletionRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        completionLimiter.serveRequests(
                requests,
                _ -> connectionId,
                request -> Validation.require(
                        completer.hasSpareCapacity(request.signedSpend().spend().committeeId()),
                        RefusalCode.UNAVAILABLE),
                requireOwnerSignatures(CompletionRequest::signedSpend, this::queueVoidedSpends),
                callback);
    }

    private void awaitFinality(
            List<ReversalRequest> requests,
            List<SettlementOutcome> outcomes,
            Consumer<List<SettlementOutcome>> callback) {
        List<SettlementOutcome> finalOutcomes = new ArrayList<>(outcomes);
        Set<Integer> waitingIndexes = IntStream.range(0, outcomes.size())
                .filter(index -> outcomes.get(index).isReversed())
                .boxed()
                .collect(Collectors.toCollection(TreeSet::new));
        if (waitingIndexes.isEmpty()) {
            callback.accept(outcomes);
        }
        for (int index : List.copyOf(waitingIndexes)) {
            finality.awaitFinality(requests.get(index).signedSpend().id(), isFinal -> {
                if (!isFinal) {
                    finalOutcomes.set(index, SettlementOutcome.ofRefusal(RefusalCode.REVERSAL_NOT_FINAL));
                }
                if (waitingIndexes.remove(index) && waitingIndexes.isEmpty()) {
                    callback.accept(finalOutcomes);
                }
            });
        }
    }

    private <Q> RequestLimiter.Work<Q> requireOwnerSignatures(
            Function<Q, SignedSpend> spends, RequestLimiter.Work<Q> work) {
        return (requests, callback) -> environment.offload(
                () -> {
                    @Nullable RefusalCode[] refusals = new RefusalCode[requests.size()];
                    SpendValidator.checkOwnerSignatures(
                            requests.stream().map(spends).toList(), refusals);
                    List<@Nullable SettlementOutcome> outcomes = new ArrayList<>();
                    for (RefusalCode refusal : refusals) {
                        outcomes.add(refusal == null ? null : SettlementOutcome.ofRefusal(refusal));
                    }
                    return outcomes;
                },
                refusals -> RequestLimiter.serveRemaining(requests, refusals, work, callback));
    }

    private void queueVoidedSpends(List<CompletionRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        List<Spend> spends =
                requests.stream().map(request -> request.signedSpend().spend()).toList();
        ledger.getSpendStatuses(spends, result -> {
            if (!(result instanceof CallResult.Success<List<SpendStatus>>(List<SpendStatus> statuses))) {
                callback.accept(Collections.nCopies(requests.size(), LedgerOutcomes.UNAVAILABLE));
                return;
            }
            List<ReversedSpend> voided = new ArrayList<>();
            for (int index = 0; index < requests.size(); index++) {
                if (statuses.get(index).reversal() != null
                        && statuses.get(index).certificate() == null) {
                    voided.add(new ReversedSpend(
                            requests.get(index).signedSpend(),
                            requests.get(index).locks()));
                }
            }
            queueCompletions(
                    voided, statuses.stream().map(LedgerOutcomes::fromStatus).toList(), callback);
        });
    }

    private void submitReversals(List<ReversalRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        // The ledger may apply a reversal whose receipt is lost, so it counts from its submission.
        recentSpends.addReversals(
                requests.stream().map(request -> request.signedSpend().spend()).toList());
        environment.offload(
                () -> requests.stream().map(this::signReversal).toList(),
                operations ->
                        ledger.submitOperations(operations, result -> handleDecisions(requests, result, callback)));
    }

    private SignedOperation signReversal(ReversalRequest request) {
        return SignedOperation.sign(
                networkId, new Operation.Reverse(request.signedSpend().spend()), 0, reversalKey.get());
    }

    private void handleDecisions(
            List<ReversalRequest> requests,
            CallResult<List<Decision>> result,
            Consumer<List<SettlementOutcome>> callback) {
        if (!(result instanceof CallResult.Success<List<Decision>>(List<Decision> decisions))) {
            callback.accept(Collections.nCopies(requests.size(), LedgerOutcomes.UNAVAILABLE));
            return;
        }
        List<SettlementOutcome> outcomes =
                decisions.stream().map(LedgerOutcomes::fromDecision).toList();
        List<ReversedSpend> reversed = new ArrayList<>();
        for (int index = 0; index < requests.size(); index++) {
            ReversalRequest request = requests.get(index);
            if (outcomes.get(index).isReversed()) {
                reversed.add(new ReversedSpend(request.signedSpend(), request.locks()));
            } else if (outcomes.get(index).refusal() == RefusalCode.REVERSAL_KEY_UNREGISTERED) {
                merchants.refreshRegistration(request.credential().merchant());
            }
        }
        queueCompletions(reversed, outcomes, callback);
    }

    /** Passes {@code outcomes} to {@code callback} once {@code spends} are durably queued. */
    private void queueCompletions(
            List<ReversedSpend> spends, List<SettlementOutcome> outcomes, Consumer<List<SettlementOutcome>> callback) {
        completer.addSpends(
                spends,
                isDurable -> callback.accept(
                        isDurable ? outcomes : Collections.nCopies(outcomes.size(), LedgerOutcomes.UNAVAILABLE)));
    }
}
