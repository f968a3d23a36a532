package org.signonce.testkit.load;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.load.ShopperModel.Purchase;
import org.signonce.testkit.report.RunCounters;
import org.signonce.testkit.run.Merchants;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.TrafficSpec;

/** Takes purchases through a production {@link TerminalHost} and records each outcome. Runs on one event loop. */
final class TapDriver implements TerminalObserver {
    /** Taps start once per tick. The log may be written more often, so that their intents do not wait a second time. */
    private static final int WRITES_PER_TICK = 4;

    private static final int GATES_PER_MERCHANT = 2;
    private static final long MAX_ABORT_DELAY_NANOS = 20_000_000;
    private static final Duration TRANSFER_RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_TRANSFER_ATTEMPTS = 20;

    /** The collaborators that belong to one load thread; {@code threadId} is unique among all workers. */
    record ThreadState(
            long threadId,
            WalletPool wallets,
            ShopperModel shoppers,
            LatencyRecorder recorder,
            HistoryWriter history) {}

    private final Environment environment;
    private final NetworkDirectory directory;
    private final TrafficSpec traffic;
    private final Merchants merchants;
    private final RunCounters counters;
    private final ThreadState state;
    private final TerminalHost terminals;
    private final GatewayClient duplicateSender;
    private final @Nullable GatewayCredential[] credentials;
    private int openAttemptCount;

    TapDriver(Environment environment, RunContext context, ThreadState state) {
        this.environment = environment;
        this.directory = context.getDirectory();
        this.traffic = context.getWorkload().traffic();
        this.merchants = context.getMerchants();
        this.counters = context.getCounters();
        this.state = state;
        this.duplicateSender = new GatewayClient(environment);
        this.credentials = new GatewayCredential[merchants.getCount() * GATES_PER_MERCHANT];
        TerminalConfig config = TerminalConfig.DEFAULT
                .withFlushIntervalMicros(traffic.terminalFlushIntervalMicros() / WRITES_PER_TICK)
                .withThrottle(traffic.terminalThrottle());
        this.terminals = TerminalHost.open(environment, directory, config, (_, _) -> null, this);
    }

    /** Returns the attempts without a final outcome plus the reversals without a receipt. */
    int countUnfinished() {
        return openAttemptCount + terminals.getPendingReversalCount();
    }

    /** Starts a purchase whose scheduled send time has passed; {@code timeout} is what remains of the tap timeout. */
    void startPurchase(Purchase purchase, long scheduledNanos, Duration timeout) {
        openAttemptCount++;
        if (purchase.retryCount() == 0 && state.shoppers().drawBoolean(traffic.walletToWalletRatio())) {
            startTransfer(purchase, scheduledNanos, timeout);
            return;
        }
        if (!terminals.hasCapacity()) {
            refuseBeforeInvoice(purchase, scheduledNanos);
            return;
        }
        GatewayCredential credential = getCredential(purchase);
        Tap tap = terminals.beginTap(credential, purchase.amount());
        Payment payment = signPayment(
                purchase,
                new Payee.Account(credential.merchant()),
                tap.getInvoice().paymentId());
        // A shopper who walks away does not wait for an answer, so the tap is checked but not measured.
        boolean isMeasured = !state.shoppers().drawBoolean(traffic.abortRatio());
        terminals.submit(tap, payment, timeout, result -> {
            if (isMeasured) {
                recordResult(scheduledNanos, result.isAccepted(), result.refusal());
            }
            finishTap(purchase, payment, result);
        });
        if (isMeasured) {
            state.recorder().getStatistics(scheduledNanos).recordAttempt();
        } else {
            long delayNanos = environment.getRandom().nextLong(MAX_ABORT_DELAY_NANOS);
            environment.schedule(Duration.ofNanos(delayNanos), () -> terminals.abort(tap));
        }
    }

    @Override
    public void onSent(Tap tap, Payment payment) {
        if (!state.shoppers().drawBoolean(traffic.duplicateRatio())) {
            return;
        }
        int groupIndex = directory.getGatewayGroupIndex(payment.spend().partitionKey());
        List<Endpoint> gateways = directory.gatewayGroups().get(groupIndex).members();
        var request = PaymentRequest.ofTerminal(
                tap.getCredential(), payment, tap.getInvoice().amount(), traffic.tapTimeoutMillis());
        duplicateSender.submitPayments(
                gateways.get(environment.getRandom().nextInt(gateways.size())),
                List.of(request),
                (_, _) -> counters.increment("duplicates"));
    }

    @Override
    public void onReversalFinished(SignedSpend signedSpend, SettlementOutcome outcome) {
        if (outcome.isReversed()) {
            state.history().recordReversalReceipt(signedSpend.spend().encode(), environment.getWallMillis());
        } else {
            counters.increment("refused_reversals");
        }
    }

    /** An overloaded terminal issues no invoice, so nothing is signed. The attempt counts as refused. */
    private void refuseBeforeInvoice(Purchase purchase, long scheduledNanos) {
        openAttemptCount--;
        state.recorder().getStatistics(scheduledNanos).recordAttempt();
        recordResult(scheduledNanos, false, RefusalCode.OVERLOADED);
        counters.increment("taps_refused_by_terminal");
        scheduleRetry(state.shoppers().drawRetry(purchase));
    }

    private void finishTap(Purchase purchase, Payment payment, TapResult result) {
        openAttemptCount--;
        TapOutcome outcome = switch (result.status()) {
            case ACCEPTED -> TapOutcome.ACCEPTED;
            case REFUSED -> TapOutcome.REFUSED;
            case TIMED_OUT -> TapOutcome.TIMED_OUT;
            case ABORTED -> TapOutcome.ABORTED;
        };
        // A spend that the terminal refused without sending it is unknown to the network and needs no reversal.
        if (result.isAccepted() || result.reversing()) {
            recordTap(payment, outcome);
        }
        if (state.shoppers().drawBoolean(traffic.statusQueryRatio())) {
            terminals.getPaymentStatus(
                    new StatusRequest(getCredential(purchase), payment.spend()),
                    Duration.ofSeconds(3),
                    _ -> counters.increment("status_queries"));
        }
        if (!result.isAccepted()) {
            counters.increment(outcome.name().toLowerCase(Locale.ROOT) + "_taps");
            scheduleRetry(state.shoppers().drawRetry(purchase));
        }
    }

    private void scheduleRetry(@Nullable Purchase retry) {
        if (retry == null) {
            return;
        }
        openAttemptCount++;
        Duration delay = Duration.ofMillis(traffic.retries().delayMillis());
        long scheduledNanos = state.recorder().getElapsedNanos() + delay.toNanos();
        environment.schedule(delay, () -> {
            openAttemptCount--;
            if (state.wallets().canPay(retry.walletRank(), retry.amount())) {
                counters.increment("retries");
                startPurchase(retry, scheduledNanos, Duration.ofMillis(traffic.tapTimeoutMillis()));
            }
        });
    }

    private void startTransfer(Purchase purchase, long scheduledNanos, Duration timeout) {
        var payee =
                new Payee.NewLock(state.wallets().getLockTerms(state.shoppers().drawUniformWalletRank()));
        Payment payment = signPayment(purchase, payee, PaymentId.createRandom(0, environment.getRandom()));
        counters.increment("wallet_to_wallet_transfers");
        state.recorder().getStatistics(scheduledNanos).recordAttempt();
        terminals.submitTransfer(payment, timeout, outcome -> {
            recordResult(scheduledNanos, outcome.isAccepted(), outcome.refusal());
            continueTransfer(payment, outcome, 1);
        });
    }

    /** A transfer to a new lock is irreversible, so its wallet resends the same bytes until one attempt is accepted. */
    private void continueTransfer(Payment payment, PaymentOutcome outcome, int attemptCount) {
        if (outcome.isAccepted() || attemptCount == MAX_TRANSFER_ATTEMPTS) {
            openAttemptCount--;
            recordTap(payment, outcome.isAccepted() ? TapOutcome.ACCEPTED : TapOutcome.PENDING);
            return;
        }
        environment.schedule(
                TRANSFER_RETRY_DELAY,
                () -> terminals.submitTransfer(
                        payment,
                        Duration.ofMillis(traffic.tapTimeoutMillis()),
                        nextOutcome -> continueTransfer(payment, nextOutcome, attemptCount + 1)));
    }

    private Payment signPayment(Purchase purchase, Payee payee, PaymentId paymentId) {
        return state.wallets()
                .signPayment(purchase.walletRank(), purchase.amount(), purchase.inputCount(), payee, paymentId);
    }

    private void recordResult(long scheduledNanos, boolean isAccepted, @Nullable RefusalCode refusal) {
        if (isAccepted) {
            state.recorder().recordAccepted(scheduledNanos);
        } else if (refusal != null) {
            state.recorder().getStatistics(scheduledNanos).recordRefused();
            counters.increment("refusal." + refusal.name().toLowerCase(Locale.ROOT));
        }
    }

    private void recordTap(Payment payment, TapOutcome outcome) {
        state.history()
                .recordTap(
                        payment.spend().encode(),
                        payment.spend().amount(),
                        SenderKind.HONEST,
                        outcome,
                        0,
                        environment.getWallMillis());
    }

    private GatewayCredential getCredential(Purchase purchase) {
        int index = purchase.merchantIndex() * GATES_PER_MERCHANT + purchase.gateIndex();
        GatewayCredential credential = credentials[index];
        if (credential == null) {
            long terminalId = state.threadId() * GATES_PER_MERCHANT + purchase.gateIndex();
            credential = merchants.issueTerminalCredential(purchase.merchantIndex(), terminalId);
            credentials[index] = credential;
        }
        return credential;
    }
}
