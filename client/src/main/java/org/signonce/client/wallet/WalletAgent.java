package org.signonce.client.wallet;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.signonce.client.Invoice;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;

/**
 * A wallet as a state machine. Its methods run on the event loop, and their futures complete there. A future fails with
 * {@link WalletException} for a refusal and with {@link CallFailedException} if the ledger is unreachable.
 *
 * <p>{@link #pay} needs no network. A wallet with an empty log finds its locks on the ledger, so restoring from the key
 * is {@link #open} and {@link #refresh}.
 */
public final class WalletAgent {
    private static final Duration LEDGER_RETRY_TIMEOUT = Duration.ofSeconds(10);

    private final Environment environment;
    private final WalletConfig config;
    private final LockSchedule schedule;
    private final WalletStore store;
    private final WalletState state;
    private final CommitteeSelector committees;
    private final SpendSigner signer;
    private final LedgerReader reader;
    private final LockFunder funder;
    private final OffsetRecovery offsetRecovery;
    private final RangeRecovery rangeRecovery;
    private final CommitteeFinder finder;
    private final CompletionRequester completer;
    private final TransferSender transfers;
    private final TransferService transferService;
    private CompletableFuture<?> lastLedgerTask = CompletableFuture.completedFuture(null);
    private long lastMaintenanceMillis;

    private WalletAgent(Environment environment, NetworkDirectory directory, SigningKey key, WalletConfig config) {
        LedgerClient ledger = new LedgerClient(environment, directory, LEDGER_RETRY_TIMEOUT).setReaderKey(() -> key);
        this.environment = environment;
        this.config = config;
        this.schedule = new LockSchedule(directory.parameters());
        this.store = new WalletStore(environment, directory.parameters(), key.getPublicKey());
        this.state = store.state;
        this.committees = new CommitteeSelector(directory.committees());
        this.signer = new SpendSigner(environment, store, key);
        CommitteePoller poller = new CommitteePoller(environment, directory, key, state, committees);
        GatewayRouter router = new GatewayRouter(environment, directory, null);
        this.reader = new LedgerReader(environment, ledger, store, schedule, committees, poller);
        this.funder = new LockFunder(ledger, store, key);
        this.offsetRecovery = new OffsetRecovery(state, committees, poller);
        this.rangeRecovery = new RangeRecovery(store, schedule, signer, reader, committees, poller);
        this.finder = new CommitteeFinder(state, committees, poller, config.preferredCommitteeId());
        this.completer = new CompletionRequester(environment, router, signer);
        this.transfers = new TransferSender(environment, router, store, signer);
        this.transferService = new TransferService(
                store, schedule, signer, reader, finder, transfers, this::selectInputs, this::refresh);
    }

    /** Recovers the wallet from its log, or creates the log, and, if so configured, starts its maintenance. */
    public static WalletAgent open(
            Environment environment, NetworkDirectory directory, SigningKey key, WalletConfig config) {
        WalletAgent agent = new WalletAgent(environment, directory, key, config);
        if (config.automaticMaintenance()) {
            environment.execute(agent::runMaintenance);
        }
        return agent;
    }

    public Balance getBalance() {
        return BalanceCalculator.computeBalance(state, schedule, signer.estimateTimeMillis());
    }

    /**
     * Signs the next unsigned ranges once their offsets are durable. Paying an invoice again returns the same bytes while
     * the wallet tracks the spend, and afterwards fails with {@code PAYMENT_ID_REUSED}.
     */
    public CompletableFuture<Payment> pay(Invoice invoice) {
        return run(() -> {
            Payee payee = new Payee.Account(invoice.merchant());
            OpenSpend earlier = state.openSpends.get(invoice.paymentId());
            if (earlier == null && store.hasPaid(invoice.merchant(), invoice.paymentId())) {
                throw new WalletException(
                        WalletException.Code.PAYMENT_ID_REUSED,
                        "paymentId=%s of merchant=%s is already paid; a new payment needs a new invoice"
                                .formatted(invoice.paymentId(), invoice.merchant()));
            }
            if (earlier == null) {
                return signer.release(signer.createPayment(selectInputs(invoice.amount()), payee, invoice.paymentId()));
            }
            if (!earlier.spend().payee().equals(payee)
                    || earlier.spend().amount() != invoice.amount()
                    || !state.holdsLocks(earlier.spend())) {
                throw new WalletException(
                        WalletException.Code.PAYMENT_ID_REUSED,
                        "paymentId=%s is already used by spend %s"
                                .formatted(invoice.paymentId(), earlier.spend().id()));
            }
            return signer.release(earlier.spend());
        });
    }

    /** Pays another wallet with a new lock. It is irreversible, and the wallet repeats it while it is pending. */
    public CompletableFuture<Transfer> send(PublicKey recipient, long amount) {
        return run(() -> transferService.send(recipient, amount, null));
    }

    /** Like {@link #send(PublicKey, long)}. All calls with one {@code requestId} pay once. */
    public CompletableFuture<Transfer> send(PublicKey recipient, long amount, String requestId) {
        return run(() -> {
            String requestKey = RequestTable.createKey(requestId);
            return recordAnswer(requestKey, transferService.send(recipient, amount, requestKey), Transfer::isAccepted);
        });
    }

    /**
     * Moves {@code amount} from the account into a new lock, which is pending until its batch is confirmed. After a failure
     * with an unknown outcome, a call with the same amount returns that lock, unless the wallet has paid from it.
     */
    public CompletableFuture<Lock> fund(long amount) {
        return runLedgerTask(() -> {
            String requestKey = "amount=" + amount;
            funder.forgetFinishedFunding(requestKey);
            return fundOnce(amount, requestKey).thenCompose(lock -> {
                state.requests.removeRequest(requestKey);
                store.saveCheckpoint();
                return store.awaitDurable().thenApply(_ -> lock);
            });
        });
    }

    /** Like {@link #fund(long)}. All calls with one {@code requestId} create one lock. */
    public CompletableFuture<Lock> fund(long amount, String requestId) {
        return runLedgerTask(() -> {
            String requestKey = RequestTable.createKey(requestId);
            return recordAnswer(requestKey, fundOnce(amount, requestKey), _ -> true);
        });
    }

    /** Reads the wallet's locks and account from the ledger. It starts no spend or operation. */
    public CompletableFuture<Balance> refresh() {
        return runLedgerTask(() -> readLedger().thenApply(_ -> getBalance()));
    }

    /** Refreshes, then recovers unused ranges, renews and moves locks, repeats transfers, reclaims and tops up. */
    public CompletableFuture<Balance> synchronize() {
        return runLedgerTask(() -> readLedger()
                .thenCompose(_ -> rangeRecovery.recoverRanges())
                .thenCompose(reversedSpends -> CompletableFuture.allOf(
                        sendActiveTransfers(), completer.completeSpends(reversedSpends), maintainLocks()))
                .thenApply(_ -> getBalance()));
    }

    /** Queues the reclaim of every confirmed lock, so that its rest returns at the fallback time with the wallet off. */
    public CompletableFuture<Balance> reclaim() {
        return runLedgerTask(() -> readLedger()
                .thenCompose(_ -> funder.queueReclaims(List.copyOf(state.locks.values())))
                .thenApply(_ -> getBalance()));
    }

    /** Waits for a batch that the last refresh has not seen, then refreshes. */
    public CompletableFuture<Balance> refreshAfterNextBatch() {
        return reader.awaitNextBatch().thenCompose(_ -> refresh());
    }

    /** Completes when every change so far is durable and sealed. Call it before closing. */
    public CompletableFuture<Void> awaitDurable() {
        return store.sealLog();
    }

    private List<Input> selectInputs(long amount) {
        // If the wall clock has stepped forward, only the last ledger time finds the locks that are still spendable.
        long spendableAmount = 0;
        for (long timeMillis : new long[] {signer.estimateTimeMillis(), store.clock.ledgerTimeMillis()}) {
            List<HeldLock> locks = state.locks.values().stream()
                    .filter(held -> held.isReady() && schedule.isSpendable(held.lock, timeMillis))
                    .sorted(Comparator.comparingLong(
                            held -> state.committeePenalties.getOrDefault(held.lock.committeeId(), 0L)))
                    .toList();
            List<Input> inputs = InputSelector.selectInputs(locks, amount);
            if (!inputs.isEmpty()) {
                return inputs;
            }
            spendableAmount = InputSelector.sumUnsigned(locks);
        }
        if (spendableAmount < amount) {
            throw new WalletException(
                    WalletException.Code.INSUFFICIENT_FUNDS,
                    "amount=%d exceeds spendable=%d; pending=%d can pay once confirmed, and awaitingReclaim=%d after its fallback time"
                            .formatted(
                                    amount,
                                    spendableAmount,
                                    getBalance().pending(),
                                    getBalance().awaitingReclaim()));
        }
        throw new WalletException(
                WalletException.Code.FRAGMENTED_FUNDS,
                "amount=%d needs more than %d locks or more than one committee; synchronize the wallet"
                        .formatted(amount, Spend.MAX_INPUTS));
    }

    private CompletableFuture<Lock> fundOnce(long amount, String requestKey) {
        Arguments.requirePositive("amount", amount);
        return readLedger()
                .thenCompose(_ -> funder.repeatFunding(requestKey, amount)
                        .orElseGet(() -> finder.requireCommittee(state.owner, _ -> false)
                                .thenApply(committeeId ->
                                        schedule.createTerms(state.owner, committeeId, store.clock.ledgerTimeMillis()))
                                .thenCompose(terms -> funder.fundLock(terms, amount, requestKey))));
    }

    private <T> CompletableFuture<T> recordAnswer(
            String requestKey, CompletableFuture<T> answer, Predicate<T> isFinal) {
        return answer.whenComplete((result, failure) -> {
            boolean isAnswered = failure == null
                    ? isFinal.test(result)
                    : Futures.unwrap(failure) instanceof WalletException refusal
                            && refusal.getCode() != WalletException.Code.PAYMENT_ID_REUSED;
            if (isAnswered) {
                state.requests.markAnswered(requestKey);
                store.saveCheckpoint();
            }
        });
    }

    private CompletableFuture<Void> readLedger() {
        return funder.resubmitFundings()
                .thenCompose(_ -> reader.refresh())
                .thenCompose(_ -> offsetRecovery.recoverOffsets())
                .thenRun(() -> {
                    for (HeldLock held : state.locks.values()) {
                        held.updateOverdueOffset(store.clock.ledgerTimeMillis(), schedule.getRecoveryDelayMillis());
                    }
                    store.saveCheckpoint();
                });
    }

    private CompletableFuture<?> sendActiveTransfers() {
        return Futures.collect(state.listActiveTransfers().stream()
                .filter(open -> !state.isConsumed(open.spend()))
                .map(open -> transfers.send(open.spend(), false))
                .toList());
    }

    /** Without a committee that takes new locks and answers, funds stay where they are until the reclaim. */
    private CompletableFuture<?> maintainLocks() {
        long timeMillis = store.clock.ledgerTimeMillis();
        var reclaims = funder.queueReclaims(state.locks.values().stream()
                .filter(held -> schedule.isDueForRenewal(held.lock, timeMillis))
                .toList());
        RenewalPlanner planner = new RenewalPlanner(state, schedule, committees);
        var moves = finder.findCommittee(
                        state.owner,
                        committeeId -> !needsTopUp(getBalance())
                                && planner.planStep(committeeId, timeMillis).isEmpty())
                .thenCompose(target -> target.map(committeeId -> createLocks(planner, committeeId, timeMillis))
                        .orElseGet(() -> CompletableFuture.completedFuture(null)));
        return CompletableFuture.allOf(reclaims, moves);
    }

    private CompletableFuture<Void> createLocks(RenewalPlanner planner, int committeeId, long timeMillis) {
        LockTerms terms = schedule.createTerms(state.owner, committeeId, timeMillis);
        var renewals = planner.planStep(committeeId, timeMillis).stream()
                .map(inputs -> transfers.send(signer.createTransfer(inputs, new Payee.NewLock(terms)), false))
                .toList();
        Balance balance = getBalance();
        CompletableFuture<?> topUp = needsTopUp(balance)
                ? funder.fundLock(terms, balance.account(), null)
                : CompletableFuture.completedFuture(null);
        return CompletableFuture.allOf(Futures.collect(renewals), topUp);
    }

    private void runMaintenance() {
        lastMaintenanceMillis = environment.getMonotonicMillis();
        var _ = synchronize().whenComplete((_, failure) -> {
            Throwable cause = failure == null ? null : Futures.unwrap(failure);
            if (cause == null || cause instanceof CallFailedException || cause instanceof WalletException) {
                scheduleMaintenance(cause != null);
            } else {
                environment.halt("wallet maintenance failed", cause);
            }
        });
    }

    /** Contacts the ledger about once per batch while funds are moving, and rarely otherwise. */
    private void scheduleMaintenance(boolean retrying) {
        long intervalMillis = schedule.parameters().batchIntervalMillis();
        long delayMillis = environment.getRandom().nextLong(intervalMillis / 2, intervalMillis + 1);
        environment.schedule(Duration.ofMillis(Math.max(1, delayMillis)), () -> {
            if (retrying || isMaintenanceDue()) {
                runMaintenance();
            } else {
                scheduleMaintenance(false);
            }
        });
    }

    private boolean isMaintenanceDue() {
        Balance balance = getBalance();
        long idleMillis = environment.getMonotonicMillis() - lastMaintenanceMillis;
        return balance.pending() > 0
                || needsTopUp(balance)
                || state.locks.values().stream()
                                .filter(held -> held.getUnsignedAmount() > 0 && !held.reclaimQueued)
                                .count()
                        > Spend.MAX_INPUTS
                || !state.listActiveTransfers().isEmpty()
                || (balance.unsettled() > 0 && idleMillis >= schedule.getRecoveryDelayMillis())
                || idleMillis >= schedule.getIdleIntervalMillis();
    }

    private boolean needsTopUp(Balance balance) {
        return balance.account() > 0 && balance.spendable() + balance.pending() < config.topUpThreshold();
    }

    /** Runs tasks that read the ledger one after another, so that an older answer never overwrites a newer one. */
    private <T> CompletableFuture<T> runLedgerTask(Supplier<CompletableFuture<T>> task) {
        CompletableFuture<T> result = lastLedgerTask.handle((_, _) -> null).thenCompose(_ -> task.get());
        lastLedgerTask = result;
        return result;
    }

    /** Turns an exception of {@code task} into a failed future. */
    private static <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> task) {
        return CompletableFuture.completedFuture(null).thenCompose(_ -> task.get());
    }
}
