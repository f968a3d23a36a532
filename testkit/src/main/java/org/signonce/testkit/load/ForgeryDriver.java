package org.signonce.testkit.load;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.testkit.load.ShopperModel.Purchase;
import org.signonce.testkit.report.RunCounters;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.terminal.LoadTerminal;
import org.signonce.testkit.workload.TrafficSpec;

/** Adds forged payments to one load thread's traffic. They are checked but not measured. Runs on one event loop. */
final class ForgeryDriver {
    private final Environment environment;
    private final NetworkDirectory directory;
    private final TrafficSpec.Forgeries forgeries;
    private final Duration timeout;
    private final RunCounters counters;
    private final TapDriver.ThreadState state;
    private @Nullable GuarantorClient guarantors;

    ForgeryDriver(Environment environment, RunContext context, TapDriver.ThreadState state) {
        this.environment = environment;
        this.directory = context.getDirectory();
        this.forgeries = context.getWorkload().traffic().forgeries();
        this.timeout = Duration.ofMillis(context.getWorkload().traffic().tapTimeoutMillis());
        this.counters = context.getCounters();
        this.state = state;
    }

    /** Draws the forgeries that accompany {@code purchase}, which is about to start at {@code terminal}. */
    void sendForgeries(Purchase purchase, LoadTerminal terminal) {
        if (state.shoppers().drawBoolean(forgeries.terminalRatio()) && terminal.hasCapacity()) {
            terminal.submitTap(
                    purchase.amount(),
                    invoice -> forgePayment(purchase, new Payee.Account(invoice.merchant()), invoice.paymentId()),
                    timeout,
                    (_, result) -> recordAnswer("terminal", result.isAccepted()));
        }
        if (state.shoppers().drawBoolean(forgeries.guarantorRatio())) {
            sendToGuarantors(purchase);
        }
    }

    private void sendToGuarantors(Purchase purchase) {
        if (guarantors == null) {
            guarantors = new GuarantorClient(environment, directory);
        }
        var payee = new Payee.NewLock(state.wallets().getLockTerms(purchase.walletRank()));
        Payment payment = forgePayment(purchase, payee, PaymentId.createRandom(0, environment.getRandom()));
        for (PublicKey operator : directory
                .findCommittee(payment.spend().committeeId())
                .orElseThrow()
                .operators()) {
            guarantors.requestVotes(
                    operator,
                    List.of(payment),
                    timeout,
                    outcomes -> recordAnswer("guarantor", outcomes.getFirst() instanceof VoteOutcome.Voted));
        }
    }

    private Payment forgePayment(Purchase purchase, Payee payee, PaymentId paymentId) {
        return state.wallets().forgePayment(purchase.walletRank(), purchase.amount(), payee, paymentId);
    }

    private void recordAnswer(String recipient, boolean isAccepted) {
        counters.increment("forgeries_at_" + recipient + "s");
        state.history().recordInvalidRequest("forged_signature at a " + recipient, isAccepted);
    }
}
