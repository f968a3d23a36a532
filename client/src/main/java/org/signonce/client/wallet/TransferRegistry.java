package org.signonce.client.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.RegisteredTransferQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** Lets the ledger decide which spend pays a request, among those that any stores of the key have created for it. */
final class TransferRegistry {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    enum Registration {
        THIS_SPEND,
        OTHER_SPEND,
        /** The ledger has not answered in time. */
        UNDECIDED,
        /** The ledger has registered this spend, but has not answered whether an unregistered one has paid the request. */
        UNVERIFIED
    }

    private final WalletContext context;
    private final TransferRestorer restorer;
    private final SharedIdSupport sharedIds;
    private final boolean isOptional;
    private final List<Operation.RegisterTransfer> queuedOperations = new ArrayList<>();
    private CompletableFuture<List<Registration>> nextSubmission = CompletableFuture.completedFuture(List.of());

    TransferRegistry(WalletContext context, TransferRestorer restorer, SharedIdSupport sharedIds, boolean isOptional) {
        this.sharedIds = sharedIds;
        this.isOptional = isOptional;
        this.context = context;
        this.restorer = restorer;
    }

    /** Returns whether a transfer proceeds while its registration is {@link Registration#UNDECIDED}: see {@link WalletConfig#isOnlyCopy}. */
    boolean isOptional() {
        return isOptional;
    }

    /** Completes with whether a spend with {@code paymentId} is registered under it. Never fails, and completes with false if the ledger does not answer promptly. */
    CompletableFuture<Boolean> isRegistered(PaymentId paymentId) {
        var query = new RegisteredTransferQuery(context.store().state.owner, paymentId);
        return Futures.<CallResult<Spend>>capture(callback -> context.ledger().getRegisteredTransfer(query, callback))
                .thenApply(result -> result instanceof CallResult.Success<Spend>(Spend spend)
                        && spend.paymentId().equals(paymentId))
                .applyToEither(
                        Futures.delay(context.environment(), TIMEOUT).thenApply(_ -> false), Function.identity());
    }

    /** Never fails, and does not reveal the signature of {@code payment}. The calls of one event loop turn share a submission. */
    CompletableFuture<Registration> registerTransfer(Payment payment) {
        int index = queuedOperations.size();
        if (index == 0) {
            nextSubmission = Futures.delay(context.environment(), Duration.ZERO).thenCompose(_ -> submitQueued());
        }
        OpenSpend open = context.store().state.openSpends.get(payment.spend().paymentId());
        queuedOperations.add(new Operation.RegisterTransfer(
                payment.spend(), payment.locks().getFirst(), open == null ? null : open.sharedId));
        return nextSubmission.thenApply(registrations -> registrations.get(index));
    }

    /**
     * Like {@link #registerTransfer}, for a spend that was signed earlier. Another store may since have paid its request without a
     * registration, as a supposed only copy or with an earlier release, so this also reads the key's transfers.
     */
    CompletableFuture<Registration> verifyRegistration(Payment payment) {
        Spend spend = payment.spend();
        CompletableFuture<?> read = restorer.readCurrentTransfers();
        return registerTransfer(payment)
                .thenCompose(registration -> switch (registration) {
                    case THIS_SPEND -> read.thenApply(_ -> registration).exceptionallyCompose(_ -> verifyPaid(spend));
                    case UNDECIDED -> restorer.awaitPages(read).thenApply(_ -> registration);
                    case OTHER_SPEND, UNVERIFIED -> CompletableFuture.completedFuture(registration);
                })
                .thenCompose(registration -> isPaidByOtherSpend(spend)
                        .thenApply(isPaid -> isPaid ? Registration.OTHER_SPEND : registration));
    }

    /** The submission of a paid spend only fetches its certificate. */
    private CompletableFuture<Registration> verifyPaid(Spend spend) {
        return Futures.<SpendStatus>call(callback -> context.ledger().getSpendStatus(spend, callback))
                .thenApply(status -> HistoryRecord.isPaid(status) ? Registration.THIS_SPEND : Registration.UNVERIFIED)
                .exceptionally(_ -> Registration.UNVERIFIED);
    }

    private CompletableFuture<Boolean> isPaidByOtherSpend(Spend spend) {
        return context.store()
                .history
                .findTransfer(spend.paymentId())
                .map(read -> read.thenApply(record ->
                        record.entry().state() == HistoryEntry.State.COMPLETED && !spend.equals(record.spend())))
                .orElseGet(() -> CompletableFuture.completedFuture(false));
    }

    /** Returns the registered transfer of the request of {@code spend}, unless that is {@code spend} itself. */
    CompletableFuture<Optional<Spend>> fetchOtherTransfer(Spend spend) {
        int partition = context.ledger().getRouting().getAccountPartition(spend.owner());
        return Futures.<NetworkPolicy>call(callback -> context.ledger().getPolicy(partition, callback))
                .thenCompose(policy -> policy.rulesVersion() < Operation.RegisterTransfer.RULES_VERSION
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : queryOtherTransfer(spend));
    }

    private CompletableFuture<Optional<Spend>> queryOtherTransfer(Spend spend) {
        var query = new RegisteredTransferQuery(spend.owner(), spend.paymentId());
        return Futures.<CallResult<Spend>>capture(callback -> context.ledger().getRegisteredTransfer(query, callback))
                .thenApply(result ->
                        result instanceof CallResult.Failure<Spend> failure && failure.code() == ErrorCode.NOT_FOUND
                                ? Optional.empty()
                                : Optional.of(result.getOrThrow()).filter(first -> !first.equals(spend)));
    }

    private CompletableFuture<List<Registration>> submitQueued() {
        List<Operation.RegisterTransfer> operations = List.copyOf(queuedOperations);
        queuedOperations.clear();
        List<Registration> undecided = Collections.nCopies(operations.size(), Registration.UNDECIDED);
        CompletableFuture<List<Registration>> answer = signOperations(operations)
                .thenCompose(signed -> Futures.<List<Decision>>call(
                        callback -> context.ledger().submitOperations(signed, callback)))
                .thenApply(decisions ->
                        decisions.stream().map(TransferRegistry::mapDecision).toList())
                .exceptionally(_ -> undecided);
        // A required registration gets the ledger client's own timeout, or a slow link would never complete one.
        return isOptional
                ? answer.applyToEither(
                        Futures.delay(context.environment(), TIMEOUT).thenApply(_ -> undecided), Function.identity())
                : answer;
    }

    private CompletableFuture<List<SignedOperation>> signOperations(List<Operation.RegisterTransfer> operations) {
        CompletableFuture<Boolean> support = operations.stream().anyMatch(operation -> operation.sharedId() != null)
                ? sharedIds.checkSupport()
                : CompletableFuture.completedFuture(false);
        return support.thenApply(isSupported -> operations.stream()
                .map(operation ->
                        isSupported ? operation : new Operation.RegisterTransfer(operation.spend(), operation.lock()))
                .map(operation -> SignedOperation.sign(context.store().state.networkId, operation, 0, context.key()))
                .toList());
    }

    private static Registration mapDecision(Decision decision) {
        return switch (decision.outcome()) {
            case APPLIED -> Registration.THIS_SPEND;
            case ALREADY_REGISTERED -> Registration.OTHER_SPEND;
            default -> Registration.UNDECIDED;
        };
    }
}
