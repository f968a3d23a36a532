package org.signonce.gateway.settlement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.replication.PaymentIdDecider;
import org.signonce.gateway.reversal.LedgerOutcomes;
import org.signonce.gateway.reversal.ReversalService;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.CoinUseRequest;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.CoinUse;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Serves reversals, refunds and status queries, independently of the transport. Used on the event loop.
 *
 * <p>Each method passes one outcome per request to its callback, possibly inside the call.
 */
public final class SettlementService {
    /** Refunds and status queries that await the ledger. */
    private static final int MAX_OPEN_REQUESTS = 1024;

    private final Environment environment;
    private final NetworkId networkId;
    private final Authorizer authorizer;
    private final Supplier<SigningKey> reversalKey;
    private final LedgerClient ledger;
    private final ReversalService reversals;
    private final AcceptanceNotes acceptances;
    private final FairShareLimiter<PublicKey> openRequests = new FairShareLimiter<>();
    private final TapFinder taps;

    /** {@code ledger} must make one attempt per call, because clients repeat their requests. */
    public SettlementService(
            Environment environment,
            NetworkId networkId,
            Authorizer authorizer,
            Supplier<SigningKey> reversalKey,
            LedgerClient ledger,
            ReversalService reversals,
            PaymentIdDecider paymentIds) {
        this.environment = environment;
        this.networkId = networkId;
        this.authorizer = authorizer;
        this.reversalKey = reversalKey;
        this.ledger = ledger;
        this.reversals = reversals;
        this.taps = new TapFinder(environment, ledger.getMerchantQueries(), paymentIds);
        this.acceptances = new AcceptanceNotes(environment, networkId, authorizer, reversalKey, ledger);
    }

    public AcceptanceNotes getAcceptances() {
        return acceptances;
    }

    /** See {@link ReversalService#reverseTaps}. A debt is looked up again, because a repeated request gets a stored outcome. */
    public void reverseTaps(List<NamedReversal> requests, Consumer<List<SettlementOutcome>> callback) {
        List<Spend> spends = requests.stream()
                .map(named -> named.request().signedSpend().spend())
                .toList();
        reversals.reverseTaps(
                requests, outcomes -> fetchAmounts(spends, outcomes, outcome -> outcome.owedAmount() > 0, callback));
    }

    public void refundPayments(List<RefundRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<RefundRequest, Validation> check =
                request -> request.credential().isMerchantWide()
                        ? authorizer.checkPayee(request.credential(), request.spend())
                        : Validation.ofRefusal(RefusalCode.UNAUTHENTICATED);
        serveRequests(requests, request -> request.credential().merchant(), check, this::submitRefunds, callback);
    }

    /**
     * Asks the ledger whether {@code spend} has a refund with {@code refundId}, by ordering one that exceeds the price. The outcome is
     * always a refusal: {@code REFUND_ID_REUSED} if that refund exists, and {@code REFUND_LIMIT_EXCEEDED} if it does not. The latter
     * uses up the ID, so probe only one that no new refund may have.
     */
    public void probeRefundId(
            GatewayCredential credential, Spend spend, long refundId, Consumer<SettlementOutcome> callback) {
        refundPayments(
                List.of(new RefundRequest(credential, spend, refundId, spend.amount() + 1)),
                outcomes -> callback.accept(outcomes.getFirst()));
    }

    public void getPaymentStatuses(List<StatusRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        Function<StatusRequest, Validation> check =
                request -> authorizer.checkPayee(request.credential(), request.spend());
        BiConsumer<List<StatusRequest>, Consumer<List<SettlementOutcome>>> work = (admitted, onAnswered) ->
                fetchStatuses(admitted.stream().map(StatusRequest::spend).toList(), onAnswered);
        serveRequests(requests, request -> request.credential().merchant(), check, work, callback);
    }

    /**
     * Returns the payment that {@code query} selects among those that {@code credential} may see. See {@link GatewayMethods#FIND_PAYMENT} for the failures.
     */
    public void findPayment(
            GatewayCredential credential, PaymentQuery query, Consumer<CallResult<PaymentHistory>> callback) {
        serveQuery(
                credential,
                onResult ->
                        taps.findPayment(credential.merchant(), query, spend -> isVisible(credential, spend), onResult),
                callback);
    }

    /** See {@link GatewayMethods#GET_COIN_USE}. */
    public void getCoinUse(CoinUseRequest request, Consumer<CallResult<CoinUse>> callback) {
        serveQuery(
                request.credential(),
                onResult -> {
                    if (isVisible(request.credential(), request.signedSpend().spend())) {
                        ledger.getCoinUse(request.signedSpend(), onResult);
                    } else {
                        onResult.accept(new CallResult.Failure<>(
                                ErrorCode.FORBIDDEN,
                                "the spend pays another merchant or terminal than the credential names"));
                    }
                },
                callback);
    }

    private <R> void serveQuery(
            GatewayCredential credential, Consumer<Consumer<CallResult<R>>> query, Consumer<CallResult<R>> callback) {
        if (!authorizer.canAuthenticate()) {
            callback.accept(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, RefusalCode.UNAVAILABLE.getDescription()));
        } else if (!authorizer.isAuthentic(credential)) {
            callback.accept(
                    new CallResult.Failure<>(ErrorCode.UNAUTHENTICATED, RefusalCode.UNAUTHENTICATED.getDescription()));
        } else if (!openRequests.tryAcquire(credential.merchant(), MAX_OPEN_REQUESTS)) {
            callback.accept(new CallResult.Failure<>(ErrorCode.OVERLOADED, RefusalCode.OVERLOADED.getDescription()));
        } else {
            query.accept(result -> {
                openRequests.free(credential.merchant());
                callback.accept(result);
            });
        }
    }

    /** Signs {@code note} off the event loop, and passes the ledger's decision to {@code callback}. */
    public void addNote(Operation.AddNote note, Consumer<CallResult<Decision>> callback) {
        addNotes(List.of(note), result -> callback.accept(result.map(List::getFirst)));
    }

    /** Like {@link #addNote}, for at least one note of one account. */
    public void addNotes(List<Operation.AddNote> notes, Consumer<CallResult<List<Decision>>> callback) {
        PublicKey account = notes.getFirst().account();
        if (!openRequests.tryAcquire(account, MAX_OPEN_REQUESTS)) {
            callback.accept(new CallResult.Failure<>(ErrorCode.OVERLOADED, RefusalCode.OVERLOADED.getDescription()));
            return;
        }
        environment.offload(
                () -> notes.stream()
                        .map(note -> SignedOperation.sign(networkId, note, 0, reversalKey.get()))
                        .toList(),
                signed -> ledger.submitOperations(signed, result -> {
                    openRequests.free(account);
                    callback.accept(result);
                }));
    }

    public boolean isVisible(GatewayCredential credential, Spend spend) {
        return !(authorizer.checkPayeeWithoutLease(credential, spend) instanceof Validation.Refused);
    }

    public static SettlementOutcome translateDetails(Spend spend, SpendDetails details) {
        return LedgerOutcomes.fromDetails(spend, details);
    }

    /** Returns whether this gateway can reverse and refund the payments to {@code account}. */
    public boolean isReversalKeyRegistered(AccountStatus account) {
        return reversalKey.get().getPublicKey().equals(account.reversalKey());
    }

    /** Runs {@code work} on the requests that pass {@code check} and fit in their merchant's share, and refuses the others. */
    private <Q> void serveRequests(
            List<Q> requests,
            Function<Q, PublicKey> merchants,
            Function<Q, Validation> check,
            BiConsumer<List<Q>, Consumer<List<SettlementOutcome>>> work,
            Consumer<List<SettlementOutcome>> callback) {
        List<SettlementOutcome> outcomes = new ArrayList<>(
                Collections.nCopies(requests.size(), SettlementOutcome.ofRefusal(RefusalCode.OVERLOADED)));
        List<Integer> admittedIndexes = new ArrayList<>();
        for (int index = 0; index < requests.size(); index++) {
            Q request = requests.get(index);
            if (check.apply(request) instanceof Validation.Refused(RefusalCode code)) {
                outcomes.set(index, SettlementOutcome.ofRefusal(code));
            } else if (openRequests.tryAcquire(merchants.apply(request), MAX_OPEN_REQUESTS)) {
                admittedIndexes.add(index);
            }
        }
        if (admittedIndexes.isEmpty()) {
            callback.accept(outcomes);
            return;
        }
        work.accept(admittedIndexes.stream().map(requests::get).toList(), served -> {
            for (int position = 0; position < served.size(); position++) {
                int index = admittedIndexes.get(position);
                openRequests.free(merchants.apply(requests.get(index)));
                outcomes.set(index, served.get(position));
            }
            callback.accept(outcomes);
        });
    }

    private void submitRefunds(List<RefundRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        List<Spend> spends = requests.stream().map(RefundRequest::spend).toList();
        environment.offload(
                () -> requests.stream().map(this::signRefund).toList(),
                operations -> ledger.submitOperations(
                        operations,
                        result -> fetchAmounts(
                                spends,
                                LedgerOutcomes.translateResult(result, requests.size(), LedgerOutcomes::fromDecision),
                                outcome -> LedgerOutcomes.ordersRepayment(outcome)
                                        || outcome.refusal() == RefusalCode.NOT_SETTLED,
                                callback)));
    }

    private SignedOperation signRefund(RefundRequest request) {
        return SignedOperation.sign(
                networkId,
                new Operation.Refund(request.spend(), request.amount()),
                request.refundId(),
                reversalKey.get());
    }

    /** Adds what is paid back and what is owed to each of {@code outcomes} that {@code needsAmounts}. */
    private void fetchAmounts(
            List<Spend> spends,
            List<SettlementOutcome> outcomes,
            Predicate<SettlementOutcome> needsAmounts,
            Consumer<List<SettlementOutcome>> callback) {
        List<Integer> indexes = IntStream.range(0, outcomes.size())
                .filter(index -> needsAmounts.test(outcomes.get(index)))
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
        Iterator<Spend> remaining = spends.iterator();
        ledger.getSpendDetails(
                spends,
                result -> callback.accept(LedgerOutcomes.translateResult(
                        result, spends.size(), details -> translateDetails(remaining.next(), details))));
    }
}
