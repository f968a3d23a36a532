package org.signonce.client.wallet;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.signonce.client.Invoice;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Challenge;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;

/**
 * A wallet as a state machine. Its methods run on the event loop, and their futures complete there. A future fails with
 * {@link WalletException} for a refusal and with {@link CallFailedException} if the ledger is unreachable.
 *
 * <p>{@link #pay} needs no network, except once after a restore. A wallet with an empty log finds its locks on the ledger, so restoring from the key
 * is {@link #open}, {@link #recordKeyOrigin} and {@link #refresh}.
 */
public final class WalletAgent {
    private static final Duration LEDGER_RETRY_TIMEOUT = Duration.ofSeconds(10);

    private final WalletContext context;
    private final WalletStore store;
    private final WalletState state;
    private final SpendSigner signer;
    private final RequestIndex requests;
    private final LockFunder funder;
    private final FundingRestorer earlierFundings;
    private final CommitteeFinder finder;
    private final WalletRefresher refresher;
    private final Maintenance maintenance;
    private final SpendableFunds funds;
    private final TransferService transfers;
    private final RestoreBarrier restoreBarrier;
    private final Redeemer redeemer;
    private final long maxConsentMillis;

    private WalletAgent(Environment environment, NetworkDirectory directory, SigningKey key, WalletConfig config) {
        NetworkParameters parameters = directory.parameters();
        LedgerClient ledger = new LedgerClient(environment, directory, LEDGER_RETRY_TIMEOUT).setReaderKey(() -> key);
        var committees = new CommitteeSelector(directory.committees());
        store = new WalletStore(environment, parameters, key.getPublicKey());
        state = store.state;
        maxConsentMillis = config.maxConsentDuration().toMillis();
        context = new WalletContext(environment, key, ledger, store, new LockSchedule(parameters), committees);
        signer = new SpendSigner(environment, store, key);
        requests = new RequestIndex(store, signer);
        var timer = new OverdueTimer(environment, store, config.releaseDelay(), parameters.batchIntervalMillis());
        var poller = new CommitteePoller(environment, directory, key, store, committees);
        var router = new GatewayRouter(environment, directory, null);
        earlierFundings = new FundingRestorer(context);
        var sharedIds = new SharedIdSupport(context);
        funder = new LockFunder(context, earlierFundings, sharedIds);
        finder = new CommitteeFinder(state, committees, poller, config.preferredCommitteeId());
        refresher = new WalletRefresher(context, timer, poller, funder, finder, earlierFundings);
        var registry = new TransferRegistry(context, refresher.getRestorer(), sharedIds, config.isOnlyCopy());
        var sender = new TransferSender(context, router, signer, registry);
        var recovery = new RangeRecovery(context, timer, router);
        restoreBarrier = new RestoreBarrier(context, refresher, recovery);
        maintenance = new Maintenance(
                context,
                config,
                refresher,
                recovery,
                new LockMaintainer(context, config.topUpThreshold(), timer, refresher, funder, finder, signer, sender));
        funds = new SpendableFunds(context, refresher, maintenance);
        transfers = new TransferService(context, signer, requests, refresher, finder, sender, registry, funds);
        redeemer = new Redeemer(context, refresher, maintenance, funds, signer, sender);
    }

    /** Recovers the wallet from its log, or creates the log, and, if so configured, starts its maintenance. */
    public static WalletAgent open(
            Environment environment, NetworkDirectory directory, SigningKey key, WalletConfig config) {
        WalletAgent agent = new WalletAgent(environment, directory, key, config);
        agent.maintenance.scheduleRound(0);
        return agent;
    }

    /**
     * Call this in the turn of {@link #open}; it has an effect only on an empty log. Unless the key is new, the wallet reads its
     * earlier spends from the ledger before it pays or sends.
     */
    public WalletAgent recordKeyOrigin(boolean isKeyNew) {
        if (store.wasEmpty) {
            state.lacksEarlierTransfers = !isKeyNew;
            state.mayBeOlderCopy = !isKeyNew;
            state.nextTransferHeight = isKeyNew ? 1 : WalletState.UNREAD_HEIGHT;
            store.saveCheckpoint();
        }
        return this;
    }

    public Balance getBalance() {
        return BalanceCalculator.computeBalance(context);
    }

    /**
     * Signs the next unsigned ranges once their offsets are durable. Paying an invoice again returns the same bytes while
     * the wallet tracks the spend, and afterwards fails with {@code PAYMENT_ID_REUSED}.
     */
    public CompletableFuture<Payment> pay(Invoice invoice) {
        return payInvoice(invoice, /* givesConsent= */ false);
    }

    /** Like {@link #pay}, with a consent that is durable before it is signed. The wallet releases none of the coins before its end. */
    public CompletableFuture<OfflinePayment> payOffline(Invoice invoice) {
        if (!invoice.isOffline()) {
            return CompletableFuture.failedFuture(new IllegalArgumentException("invoice is not offline; use pay"));
        }
        return payInvoice(invoice, /* givesConsent= */ true)
                .thenApply(payment -> OfflinePayment.sign(
                        payment,
                        Objects.requireNonNull(state.openSpends.get(invoice.paymentId())).consentEndMillis,
                        context.key()));
    }

    /**
     * Pays another wallet with a new lock. It is irreversible, and the wallet repeats it while it is pending. All calls with one
     * {@code requestId} pay once.
     */
    public CompletableFuture<Transfer> send(PublicKey recipient, long amount, String requestId) {
        return Futures.run(() -> {
            var payout = new Payout(recipient, amount);
            // Both wait for an unreachable ledger at the same time.
            CompletableFuture<PaymentId> paymentId =
                    transfers.selectPaymentId(RequestTable.createLiteralKey(requestId));
            return restoreBarrier
                    .awaitEarlierTransfers(() -> requests.containsTransfer(requestId))
                    .thenCompose(_ -> paymentId)
                    .thenCompose(id -> transfers.send(payout, requests.createKey(requestId, 0), id));
        });
    }

    /** Pays many wallets, and returns their results in order. All calls with one list and {@code requestId} pay each once. */
    public CompletableFuture<List<Payout.Result>> sendAll(List<Payout> payouts, String requestId) {
        return Futures.run(() -> {
            List<Payout> copy = List.copyOf(payouts);
            return restoreBarrier
                    .awaitEarlierTransfers(() -> false)
                    .thenCompose(
                            _ -> new PayoutSender(transfers, requests, copy, requests.createKey(requestId, copy.size()))
                                    .sendAll());
        });
    }

    /** Moves everything that can move now to {@code recipient}. */
    public Challenge.Response signChallenge(Challenge challenge) {
        return challenge.sign(state.networkId, context.key());
    }

    public CompletableFuture<Sweep> sweep(PublicKey recipient) {
        return Futures.run(() -> new Sweeper(context, refresher, maintenance, transfers).sweep(recipient));
    }

    /** Destroys {@code amount} for the operator to pay out. All calls with one {@code reference} redeem once. */
    public CompletableFuture<Redemption> redeem(BankReference reference, long amount) {
        return Futures.run(() -> redeemer.redeemFunds(new Operation.Redeem(reference, amount)));
    }

    /** Returns the newest entries first, without contacting the ledger. */
    public CompletableFuture<List<HistoryEntry>> getHistory(int limit) {
        return Futures.run(() -> new WalletHistory(context).readRecords(limit)).thenApply(WalletHistory::listEntries);
    }

    /** Like {@link #getHistory}, after a refresh and with the current reversals and refunds. */
    public CompletableFuture<List<HistoryEntry>> fetchHistory(int limit) {
        WalletHistory history = new WalletHistory(context);
        return refresher
                .refresh()
                .thenCompose(_ -> history.readRecords(limit))
                .thenCompose(history::updateRecords)
                .thenApply(WalletHistory::listEntries);
    }

    /**
     * Moves {@code amount} from the account into a new lock, which is pending until its batch is confirmed. After a failure
     * with an unknown outcome, a call with the same amount returns that lock, unless the wallet has paid from it.
     */
    public CompletableFuture<Lock> fund(long amount) {
        return refresher.runAfterRefresh(() -> {
            String requestKey = RequestTable.createAmountKey(amount);
            return fundOnce(
                            amount,
                            requestKey,
                            context.environment().getRandom().nextLong())
                    .thenCompose(lock -> {
                        state.requests.removeRequest(requestKey);
                        return store.commitState().thenApply(_ -> lock);
                    });
        });
    }

    /** Like {@link #fund(long)}. All calls with one {@code requestId} create one lock. */
    public CompletableFuture<Lock> fund(long amount, String requestId) {
        return Futures.run(() -> {
            String requestKey = requests.createKey(requestId, 0);
            return refresher
                    .runAfterRefresh(() -> earlierFundings
                            .readCurrentFundings()
                            .thenCompose(_ -> fundOnce(amount, requestKey, requests.selectOperationNonce(requestKey))))
                    .whenComplete((_, failure) -> {
                        if (failure == null || Futures.unwrap(failure) instanceof WalletException) {
                            state.requests.markAnswered(requestKey);
                            store.saveCheckpoint();
                        }
                    });
        });
    }

    /** Reads the wallet's locks and account from the ledger, and makes returned funds spendable. It signs no spend. */
    public CompletableFuture<Balance> refresh() {
        return refresher.refresh().thenApply(_ -> getBalance());
    }

    /** Refreshes, then releases overdue coins, renews and merges locks, repeats transfers, reclaims and tops up. */
    public CompletableFuture<Balance> synchronize() {
        return maintenance.synchronize().thenApply(_ -> getBalance());
    }

    /** Queues the reclaim of every confirmed lock, so that its rest returns at the fallback time with the wallet off. */
    public CompletableFuture<Balance> reclaim() {
        return refresher.runAfterRefresh(() -> {
            state.locks.values().forEach(held -> held.isWithdrawn = true);
            store.saveCheckpoint();
            return funder.queueReclaims(List.copyOf(state.locks.values())).thenApply(_ -> getBalance());
        });
    }

    /** Registers the key that may move this wallet's money to a new key. Only that key can replace itself. */
    public CompletableFuture<Void> setRecoveryKey(PublicKey recoveryKey) {
        return new OwnerOrders(context.ledger(), context.key())
                .setRecoveryKey(List.of(state.owner), recoveryKey)
                .thenAccept(decisions -> {
                    Outcome outcome = decisions.getFirst().outcome();
                    if (outcome.isRefusal()) {
                        throw new WalletException(
                                outcome == Outcome.OWNER_FROZEN
                                        ? WalletException.Code.FROZEN
                                        : WalletException.Code.REFUSED,
                                OwnerOrders.describeRefusal(outcome));
                    }
                });
    }

    /** Reads the wallet's recovery key, its restriction and the network's compliance key from the ledger. */
    public CompletableFuture<OwnerStatus> fetchStatus() {
        return new OwnerOrders(context.ledger(), context.key()).fetchStatus(state.owner);
    }

    /** Waits for a batch or for funds that the last refresh has not seen, then refreshes. */
    public CompletableFuture<Balance> refreshAfterNextBatch() {
        return refresher.awaitLedgerChange().thenCompose(_ -> refresh());
    }

    /** Completes when every change so far is durable and sealed. Call it before closing. */
    public CompletableFuture<Void> awaitDurable() {
        return store.sealLog();
    }

    private CompletableFuture<Payment> payInvoice(Invoice invoice, boolean givesConsent) {
        return Futures.run(() -> state.openSpends.containsKey(invoice.paymentId())
                ? signInvoice(invoice, givesConsent)
                : restoreBarrier
                        .awaitPaidInvoices()
                        .thenCompose(
                                _ -> funds.runWithFunds(invoice.amount(), () -> signInvoice(invoice, givesConsent))));
    }

    /** A consent that ends before the last ledger time promises nothing, but must still select unexpired locks. */
    private long computeConsentEndMillis(Invoice invoice) {
        if (maxConsentMillis == 0) {
            throw new WalletException(
                    WalletException.Code.CONSENT_REFUSED,
                    "the wallet pays no offline invoice: maxConsentDuration is 0");
        }
        return Math.max(
                store.clock.ledgerTimeMillis(),
                Math.min(invoice.consentEndMillis(), signer.estimateTimeMillis() + maxConsentMillis));
    }

    private CompletableFuture<Payment> signInvoice(Invoice invoice, boolean givesConsent) {
        Payee payee = new Payee.Account(invoice.merchant());
        OpenSpend earlier = state.openSpends.get(invoice.paymentId());
        if (earlier == null && store.hasPaid(invoice.merchant(), invoice.paymentId())) {
            throw new WalletException(
                    WalletException.Code.PAYMENT_ID_REUSED,
                    "paymentId=%s of merchant=%s is already paid; a new payment needs a new invoice"
                            .formatted(invoice.paymentId(), invoice.merchant()));
        }
        if (earlier == null) {
            long consentEndMillis = givesConsent ? computeConsentEndMillis(invoice) : 0;
            List<Input> inputs = givesConsent
                    ? funds.selectLastingInputs(invoice.amount(), consentEndMillis)
                    : funds.selectInputs(invoice.amount());
            return signer.signPayment(signer.createPayment(inputs, payee, invoice.paymentId(), consentEndMillis));
        }
        if (!earlier.spend.payee().equals(payee)
                || earlier.spend.amount() != invoice.amount()
                // The coins of a spend without a consent may already be released.
                || (givesConsent && earlier.consentEndMillis == 0)
                || !state.holdsLocks(earlier.spend)) {
            throw new WalletException(
                    WalletException.Code.PAYMENT_ID_REUSED,
                    "paymentId=%s is already used by spend %s".formatted(invoice.paymentId(), earlier.spend.id()));
        }
        return signer.repeatPayment(earlier);
    }

    private CompletableFuture<Lock> fundOnce(long amount, String requestKey, long nonce) {
        Arguments.requirePositive("amount", amount);
        maintenance.scheduleRound(context.schedule().parameters().batchIntervalMillis());
        return funder.repeatFunding(requestKey, amount)
                .or(() -> earlierFundings
                        .repeatFunding(requestKey, nonce, amount)
                        .map(CompletableFuture::completedFuture))
                .orElseGet(() -> finder.requireCommittee(state.owner, _ -> false)
                        .thenApply(committeeId -> context.schedule()
                                .createTerms(state.owner, committeeId, store.clock.ledgerTimeMillis()))
                        .thenCompose(terms -> {
                            state.requireUnrestricted();
                            requests.validateNewKey(requestKey);
                            return funder.fundLock(terms, amount, requestKey, nonce);
                        }));
    }
}
