package org.signonce.testkit.load;

import java.time.Duration;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.runtime.Environment;
import org.signonce.testkit.report.RunCounters;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.terminal.LoadTerminal;
import org.signonce.testkit.terminal.TerminalPool;
import org.signonce.testkit.workload.HoldSpec;

/** Captures each accepted hold at the merchant's other terminal, as an exit gate would. Runs on one event loop. */
final class HoldDriver {
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_ATTEMPTS = 120;
    private static final String CAPTURE_ID = "exit";

    private final Environment environment;
    private final RunCounters counters;
    private final HoldSpec spec;
    private final TapDriver.ThreadState state;
    private final TerminalPool terminals;
    private int unfinishedCount;

    HoldDriver(Environment environment, RunContext context, TapDriver.ThreadState state, TerminalPool terminals) {
        this.environment = environment;
        this.state = state;
        this.terminals = terminals;
        counters = context.getCounters();
        spec = context.getWorkload().traffic().holds();
    }

    int countUnfinished() {
        return unfinishedCount;
    }

    /** A wallet that watches its funds identifies each return by its amount and its start, so only the others' holds expire. */
    void scheduleCapture(ShopperModel.Purchase purchase, Payment payment) {
        if (!state.incoming().isRespending(purchase.walletRank())
                && state.shoppers().drawBoolean(spec.expiryRatio())) {
            counters.increment("uncaptured_holds");
            return;
        }
        Spend hold = payment.spend();
        long amount = hold.amount() == 1 ? 1 : environment.getRandom().nextLong(1, hold.amount());
        LoadTerminal exitGate = terminals.getTerminal(terminals.findOtherTerminalIndex(purchase.terminalIndex()));
        unfinishedCount++;
        environment.schedule(Duration.ofMillis(spec.captureDelayMillis()), () -> {
            state.history().recordCapture(hold.encode(), amount, /* acknowledged= */ false);
            IncomingFunds.Expectation rest = amount == hold.amount()
                    ? IncomingFunds.Expectation.NONE
                    : state.incoming().expectReturn(purchase.walletRank(), payment, hold.amount() - amount);
            sendCapture(exitGate, Capture.of(hold, CAPTURE_ID, amount), rest, 1);
        });
    }

    private void sendCapture(LoadTerminal exitGate, Capture capture, IncomingFunds.Expectation rest, int attemptCount) {
        exitGate.captureHold(capture, refusal -> {
            if (refusal != null && refusal.isRetryable() && attemptCount < MAX_ATTEMPTS) {
                environment.schedule(RETRY_DELAY, () -> sendCapture(exitGate, capture, rest, attemptCount + 1));
                return;
            }
            unfinishedCount--;
            rest.recordAnswer(refusal == null);
            if (refusal == null) {
                state.history().recordCapture(capture.getHold().encode(), capture.amount(), /* acknowledged= */ true);
            }
            counters.increment(refusal == null ? "captures" : "refused_captures." + refusal.getExternalName());
        });
    }
}
