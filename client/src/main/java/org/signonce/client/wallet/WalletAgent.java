package org.signonce.client.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.signonce.client.Futures;
import org.signonce.client.Invoice;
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
    private final TransferSender transfers;
    private CompletableFuture<?> lastLedgerTask = CompletableFuture.completedFuture(null);
    private long lastMaintenanceMillis;

    private WalletAgent(Environment environment, NetworkDirectory directory, SigningKey key, WalletConfig config) {
        LedgerClient ledger = new LedgerClient(environment, directory, LEDGER_RETRY_TIMEOUT);
        this.environment = environment;
        this.config = config;
        this.schedule = new LockSchedule(directory.parameters());
        this.store = new WalletStore(environment, directory.parameters(), key.getPublicKey());
        this.state = store.state;
        this.committees = new CommitteeSelector(directory.committees());
        this.signer = new SpendSigner(environment, store, key);
        this.reader = new LedgerReader(environment, ledger, store, committees);
        this.funder = new LockFunder(ledger, store, key);
        this.offsetRecovery = new OffsetRecovery(environment, directory, store, signer, committees);
        this.transfers = new TransferSender(environment, directory, store, signer);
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

    /** Signs the next unsigned ranges once their offsets are durable. Paying an invoice again returns the same bytes. */
    public CompletableFuture<Payment> pay(Invoice invoice) {
        return run(() -> {
            Payee payee = new Payee.Account(invoice.merchant());
            OpenSpend earlier = state.openSpends.get(invoice.paymentId());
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
        return run(() -> {
            Arguments.requirePositive("amount", amount);
            List<Input> inputs = selectInputs(amount);
            // A receiver accepts the spend only before this limit, which bounds the effect of a fast wall clock.
            long limitMillis = state.getLock(inputs.getFirst()).lock.fallbackTimeMillis()
                    - schedule.parameters().acceptMarginMillis();
            LockTerms terms = createTerms(recipient, Math.min(signer.estimateTimeMillis(), limitMillis));
            Spend spend = signer.createTransfer(inputs, new Payee.NewLock(terms));
            return transfers.send(spend, true).thenApply(outcome -> Transfer.of(spend, outcome));
        });
    }

    /** Moves {@code amount} from the account into a new lock, which is pending until its batch is confirmed. */
    public CompletableFuture<Lock> fund(long amount) {
        return runLedgerTask(() -> {
            Arguments.requirePositive("amount", amount);
            return readLedger()
                    .thenCompose(
                            _ -> funder.fundLock(createTerms(state.owner, store.clock.ledgerTimeMillis()), amount));
        });
    }

    /** Reads the wallet's locks and account from the ledger. It starts no spend or operation. */
    public CompletableFuture<Balance> refresh() {
        return runLedgerTask(() -> readLedger().thenApply(_ -> getBalance()));
    }

    /** Refreshes, then recovers unused ranges, renews and moves locks, repeats transfers, reclaims and tops up. */
    public CompletableFuture<Balance> synchronize() {
        return runLedgerTask(() -> readLedger()
                .thenCompose(_ -> recoverUnusedRanges())
                .thenCompose(_ -> maintainLocks())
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

    /** Completes when every change so far is durable. */
    public CompletableFuture<Void> awaitDurable() {
        return store.awaitDurable();
    }

    private List<Input> selectInputs(long amount) {
        // If the wall clock has stepped forward, only the last ledger time finds the locks that are still spendable.
        long spendableAmount = 0;
        for (long timeMillis : new long[] {signer.estimateTimeMillis(), store.clock.ledgerTimeMillis()}) {
            List<HeldLock> locks = state.locks.values().stream()
                    .filter(held -> held.isReady() && schedule.isSpendable(held.lock, timeMillis))
                    .sorted(Comparator.comparingLong(held -> committees.countConvictions(held.lock.committeeId())))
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
                    "amount=%d exceeds spendable=%d".formatted(amount, spendableAmount));
        }
        throw new WalletException(
                WalletException.Code.FRAGMENTED_FUNDS,
                "amount=%d needs more than %d locks or more than one committee".formatted(amount, Spend.MAX_INPUTS));
    }

    private LockTerms createTerms(PublicKey owner, long timeMillis) {
        return new LockTerms(
                owner,
                committees.selectCommittee(state, config.preferredCommitteeId()),
                timeMillis + schedule.parameters().lockLifetimeMillis());
    }

    private CompletableFuture<Void> readLedger() {
        return funder.resubmitFundings()
                .thenCompose(_ -> reader.refresh(offsetRecovery::addOperators))
                .thenCompose(_ -> offsetRecovery.recoverOffsets());
    }

    private CompletableFuture<?> maintainLocks() {
        long timeMillis = store.clock.ledgerTimeMillis();
        LockTerms terms = createTerms(state.owner, timeMillis);
        new RenewalPlanner(state, schedule, committees)
                .planStep(
                        terms.committeeId(),
                        timeMillis,
                        inputs -> signer.createTransfer(inputs, new Payee.NewLock(terms)));
        var sends = state.listActiveTransfers().stream()
                .filter(open -> !state.isConsumed(open.spend()))
                .map(open -> transfers.send(open.spend(), false))
                .toList();
        var reclaims = funder.queueReclaims(state.locks.values().stream()
                .filter(held -> schedule.isDueForRenewal(held.lock, timeMillis))
                .toList());
        Balance balance = getBalance();
        CompletableFuture<?> topUp = needsTopUp(balance)
                ? funder.fundLock(terms, balance.account())
                : CompletableFuture.completedFuture(null);
        return CompletableFuture.allOf(Futures.collect(sends), reclaims, topUp);
    }

    /**
     * Spends to the wallet's account each payment that had time to reach the ledger and did not. A reversed payment is
     * left to the gateway that completes it, because two spends of one range could split the votes and strand it.
     */
    private CompletableFuture<Void> recoverUnusedRanges() {
        long timeMillis = store.clock.ledgerTimeMillis();
        List<Spend> overdue = listOverduePayments(timeMillis);
        return reader.fetchReversedSpends(overdue).thenAccept(reversed -> {
            for (Spend spend : overdue) {
                if (reversed.contains(spend)) {
                    restartRecoveryDelay(spend, timeMillis);
                } else {
                    state.removeSpend(spend);
                    signer.createTransfer(spend.inputs(), new Payee.Account(state.owner));
                }
            }
            store.saveCheckpoint();
        });
    }

    /** Returns the unconsumed payments whose recovery delay has passed, and forgets the consumed ones. */
    private List<Spend> listOverduePayments(long timeMillis) {
        List<Spend> overdue = new ArrayList<>();
        for (OpenSpend open : List.copyOf(state.openSpends.values())) {
            if (open.isTransfer()) {
                continue;
            }
            if (open.releaseTimeMillis() > signer.estimateTimeMillis() + schedule.getRecoveryDelayMillis()) {
                // The estimate ran ahead of ledger time, through a clock step or a ledger stall.
                restartRecoveryDelay(open.spend(), timeMillis);
            } else if (timeMillis - open.releaseTimeMillis() >= schedule.getRecoveryDelayMillis()) {
                if (state.isConsumed(open.spend())) {
                    state.removeSpend(open.spend());
                } else {
                    overdue.add(open.spend());
                }
            }
        }
        return overdue;
    }

    private void restartRecoveryDelay(Spend payment, long timeMillis) {
        state.openSpends.put(payment.paymentId(), new OpenSpend(payment, OpenSpend.Kind.PAYMENT, timeMillis));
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
                || !state.listActiveTransfers().isEmpty()
                || (state.openSpends.values().stream().anyMatch(open -> !open.isTransfer())
                        && idleMillis >= schedule.getRecoveryDelayMillis())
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
