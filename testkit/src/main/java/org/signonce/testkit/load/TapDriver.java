package org.signonce.testkit.load;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.checker.history.TapOutcome;
import org.signonce.client.Invoice;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TapStages;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.load.ShopperModel.Purchase;
import org.signonce.testkit.report.ReportBuilder;
import org.signonce.testkit.report.RunCounters;
import org.signonce.testkit.report.StageLatencies;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.terminal.LoadTerminal;
import org.signonce.testkit.terminal.TerminalListener;
import org.signonce.testkit.terminal.TerminalPool;
import org.signonce.testkit.workload.TrafficSpec;

/** Takes purchases through one load thread's terminals and records each outcome. Runs on one event loop. */
final class TapDriver implements TerminalListener {

    private static final long MAX_ABORT_DELAY_NANOS = 20_000_000;
    private static final Duration TRANSFER_RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_TRANSFER_ATTEMPTS = 20;

    /** The collaborators that belong to one load thread. */
    record ThreadState(
            WalletPool wallets,
            ShopperModel shoppers,
            IncomingFunds incoming,
            LatencyRecorder recorder,
            HistoryWriter history) {}

    private final Environment environment;
    private final NetworkDirectory directory;
    private final TrafficSpec traffic;
    private final RunCounters counters;
    private final ThreadState state;
    private final TerminalPool terminals;
    private final TerminalHost transferHost;
    private final RefundDriver refunds;
    private final HoldDriver holds;
    private final ForgeryDriver forgeries;
    private final Int2LongOpenHashMap paymentSizeCounts = new Int2LongOpenHashMap();
    private final ByteWriter sizeWriter = new ByteWriter();
    private final StageLatencies measuredStages = new StageLatencies();
    /** Takes the samples of the warm-up, so that it runs the same code. */
    private final StageLatencies unmeasuredStages = new StageLatencies();

    private int openAttemptCount;
    private long measuredTapCount;
    private long measuredRequestCount;

    TapDriver(
            Environment environment,
            RunContext context,
            ThreadState state,
            Function<TerminalListener, TerminalPool> poolFactory) {
        this.environment = environment;
        this.directory = context.getDirectory();
        this.traffic = context.getWorkload().traffic();
        this.counters = context.getCounters();
        this.state = state;
        this.terminals = poolFactory.apply(this);
        this.transferHost = terminals.getSharedHost().getHost();
        this.refunds = new RefundDriver(environment, context, transferHost, state.history());
        this.holds = new HoldDriver(environment, context, state, terminals);
        this.forgeries = new ForgeryDriver(environment, context, state);
    }

    TerminalPool getTerminals() {
        return terminals;
    }

    /** Returns the unfinished attempts, refunds and reversals, plus the wallets that expect money. */
    int countUnfinished() {
        return openAttemptCount
                + terminals.countPendingReversals()
                + refunds.countUnfinished()
                + holds.countUnfinished()
                + state.incoming().countUnfinished();
    }

    /** Returns a new map with the counts of the measured interval. */
    Map<String, Long> getCounters() {
        Map<String, Long> counts = new HashMap<>(measuredStages.toCounters());
        paymentSizeCounts.forEach((size, count) -> counts.put(ReportBuilder.PAYMENT_BYTES_PREFIX + size, count));
        counts.put(ReportBuilder.TAP_COUNTER, measuredTapCount);
        counts.put(ReportBuilder.REQUEST_COUNTER, measuredRequestCount);
        return counts;
    }

    /** Starts a purchase whose scheduled send time has passed; {@code timeout} is what remains of the tap timeout. */
    void startPurchase(Purchase purchase, long scheduledNanos, Duration timeout) {
        openAttemptCount++;
        boolean isInInterval = state.recorder().isMeasured(scheduledNanos);
        measuredTapCount += isInInterval ? 1 : 0;
        if (purchase.retryCount() == 0 && state.shoppers().drawBoolean(traffic.walletToWalletRatio())) {
            startTransfer(purchase, scheduledNanos, timeout);
            return;
        }
        LoadTerminal terminal = terminals.getTerminal(purchase.terminalIndex());
        forgeries.sendForgeries(purchase, terminal);
        if (!terminal.hasCapacity()) {
            refuseBeforeInvoice(purchase, scheduledNanos);
            return;
        }
        Function<Invoice, Payment> wallet = invoice -> {
            Payment payment = signPayment(purchase, new Payee.Account(invoice.merchant()), invoice.paymentId());
            if (isInInterval) {
                payment.writeTo(sizeWriter.reset());
                paymentSizeCounts.addTo(sizeWriter.size(), 1);
            }
            return payment;
        };
        // A shopper who walks away does not wait for an answer, so the tap is checked but not measured.
        boolean isMeasured = !state.shoppers().drawBoolean(traffic.abortRatio());
        long sendTimeMillis = environment.getWallMillis();
        Runnable abort = terminal.submitTap(purchase.amount(), wallet, timeout, (payment, result) -> {
            if (isMeasured) {
                recordResult(scheduledNanos, result.isAccepted(), result.refusal());
            }
            finishTap(purchase, payment, sendTimeMillis, result);
        });
        selectStages().recordDuration("generator", state.recorder().getElapsedNanos() - scheduledNanos);
        if (isMeasured) {
            state.recorder().getStatistics(scheduledNanos).recordAttempt();
        } else {
            long delayNanos = environment.getRandom().nextLong(MAX_ABORT_DELAY_NANOS);
            environment.schedule(Duration.ofNanos(delayNanos), abort);
        }
    }

    @Override
    public void onSent(GatewayCredential credential, Payment payment) {
        if (!state.shoppers().drawBoolean(traffic.duplicateRatio())) {
            return;
        }
        int groupIndex = directory.getGatewayGroupIndex(payment.spend().partitionKey());
        List<Endpoint> gateways = directory.gatewayGroups().get(groupIndex).members();
        var request =
                PaymentRequest.ofTerminal(credential, payment, payment.spend().amount(), traffic.tapTimeoutMillis());
        terminals
                .getSharedHost()
                .getClient()
                .submitPayments(
                        gateways.get(environment.getRandom().nextInt(gateways.size())),
                        List.of(request),
                        (_, _) -> counters.increment("duplicates"));
    }

    @Override
    public void onAccepted(TapStages stages) {
        StageLatencies latencies = selectStages();
        latencies.recordDuration("intent_log", stages.intentLogNanos());
        latencies.recordDuration("round_trip", stages.roundTripNanos());
        latencies.recordDuration("acceptance_log", stages.acceptanceLogNanos());
    }

    private StageLatencies selectStages() {
        return state.recorder().isMeasured(state.recorder().getElapsedNanos()) ? measuredStages : unmeasuredStages;
    }

    @Override
    public void onRequestsSent(int count) {
        if (count > 0 && state.recorder().isMeasured(state.recorder().getElapsedNanos())) {
            measuredRequestCount += count;
        }
    }

    @Override
    public void countEvent(String counterName) {
        counters.increment(counterName);
    }

    @Override
    public void onReversalFinished(SignedSpend signedSpend, boolean isReversed) {
        if (isReversed) {
            state.history().recordReversalReceipt(signedSpend.spend().encode(), environment.getWallMillis());
        } else if (signedSpend.spend().owner().verify(signedSpend.id(), signedSpend.signature())) {
            counters.increment("refused_reversals");
        } else {
            counters.increment("refused_reversals_of_forgeries");
        }
    }

    /** An overloaded terminal issues no invoice, so nothing is signed. The attempt counts as refused. */
    private void refuseBeforeInvoice(Purchase purchase, long scheduledNanos) {
        openAttemptCount--;
        state.recorder().getStatistics(scheduledNanos).recordAttempt();
        recordResult(scheduledNanos, false, RefusalCode.OVERLOADED);
        recordTerminalRefusal(purchase);
        scheduleRetry(purchase);
    }

    private void recordTerminalRefusal(Purchase purchase) {
        counters.increment("taps_refused_by_terminal");
        state.history()
                .recordTerminalRefusal(
                        state.wallets().getCommitteeId(purchase.walletRank()), environment.getWallMillis());
    }

    private void finishTap(Purchase purchase, Payment payment, long sendTimeMillis, TapResult result) {
        openAttemptCount--;
        TapOutcome outcome = switch (result.status()) {
            case ACCEPTED -> TapOutcome.ACCEPTED;
            case REFUSED -> TapOutcome.REFUSED;
            case TIMED_OUT -> TapOutcome.TIMED_OUT;
            case ABORTED -> TapOutcome.ABORTED;
        };
        // A spend that the terminal refused without sending it is unknown to the network and needs no reversal.
        if (result.isAccepted() || result.reversing()) {
            recordTap(payment, sendTimeMillis, outcome);
        } else if (outcome == TapOutcome.REFUSED) {
            recordTerminalRefusal(purchase);
        }
        if (result.reversing()) {
            state.incoming().expectReturn(purchase.walletRank(), payment);
        }
        if (result.isAccepted() && payment.spend().isHold()) {
            holds.scheduleCapture(purchase, payment);
        } else if (result.isAccepted()
                && state.shoppers().drawBoolean(traffic.refunds().ratio())) {
            refunds.scheduleRefund(
                    terminals.getMerchantIndex(purchase.terminalIndex()),
                    payment.spend(),
                    () -> state.incoming().expectReturn(purchase.walletRank(), payment));
        }
        if (state.shoppers().drawBoolean(traffic.statusQueryRatio())) {
            terminals
                    .getTerminal(purchase.terminalIndex())
                    .queryStatus(payment.spend(), () -> counters.increment("status_queries"));
        }
        if (!result.isAccepted()) {
            counters.increment(outcome.name().toLowerCase(Locale.ROOT) + "_taps");
            scheduleRetry(purchase);
        }
    }

    private void scheduleRetry(Purchase failed) {
        Purchase retry = state.shoppers().drawRetry(terminals, failed);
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
        int recipientRank = state.shoppers().drawUniformWalletRank();
        var payee = new Payee.NewLock(state.wallets().getLockTerms(recipientRank));
        Payment payment = signPayment(purchase, payee, PaymentId.createRandom(0, environment.getRandom()));
        counters.increment("wallet_to_wallet_transfers");
        IncomingFunds.Expectation expectation = state.incoming()
                .expectTransfer(
                        recipientRank, Objects.requireNonNull(payment.spend().getPayeeLock()));
        state.recorder().getStatistics(scheduledNanos).recordAttempt();
        long sendTimeMillis = environment.getWallMillis();
        transferHost.submitTransfer(payment, timeout, outcome -> {
            recordResult(scheduledNanos, outcome.isAccepted(), outcome.refusal());
            continueTransfer(payment, sendTimeMillis, expectation, outcome, 1);
        });
    }

    /** A transfer to a new lock is irreversible, so its wallet resends the same bytes until one attempt is accepted. */
    private void continueTransfer(
            Payment payment,
            long sendTimeMillis,
            IncomingFunds.Expectation expectation,
            PaymentOutcome outcome,
            int attemptCount) {
        if (outcome.isAccepted() || attemptCount == MAX_TRANSFER_ATTEMPTS) {
            openAttemptCount--;
            expectation.recordAnswer(outcome.isAccepted());
            recordTap(payment, sendTimeMillis, outcome.isAccepted() ? TapOutcome.ACCEPTED : TapOutcome.PENDING);
            return;
        }
        environment.schedule(
                TRANSFER_RETRY_DELAY,
                () -> transferHost.submitTransfer(
                        payment,
                        Duration.ofMillis(traffic.tapTimeoutMillis()),
                        nextOutcome ->
                                continueTransfer(payment, sendTimeMillis, expectation, nextOutcome, attemptCount + 1)));
    }

    private Payment signPayment(Purchase purchase, Payee payee, PaymentId paymentId) {
        ProvenLock receivedLock = purchase.receivedLock();
        if (receivedLock != null) {
            return state.wallets().signWholeLock(purchase.walletRank(), receivedLock, payee, paymentId);
        }
        return state.wallets()
                .signPayment(purchase.walletRank(), purchase.amount(), purchase.inputCount(), payee, paymentId);
    }

    private void recordResult(long scheduledNanos, boolean isAccepted, @Nullable RefusalCode refusal) {
        if (isAccepted) {
            state.recorder().recordAccepted(scheduledNanos);
        } else if (refusal != null) {
            state.recorder().getStatistics(scheduledNanos).recordRefused();
            counters.increment("refusal." + refusal.name().toLowerCase(Locale.ROOT));
            counters.add("max_refusal_time_ms." + refusal.getExternalName(), environment.getWallMillis());
        }
    }

    private void recordTap(Payment payment, long sendTimeMillis, TapOutcome outcome) {
        state.history()
                .recordHonestTap(
                        payment.spend().encode(),
                        payment.spend().amount(),
                        outcome,
                        sendTimeMillis,
                        environment.getWallMillis());
    }
}
