package org.signonce.testkit.load;

import java.time.Duration;
import java.util.function.Supplier;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.runtime.Environment;
import org.signonce.testkit.run.RunContext;

/** Refunds accepted payments in full, as a merchant's back office would. Runs on one event loop. */
final class RefundDriver {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(9);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_ATTEMPTS = 120;
    private static final long REFUND_ID = 1;

    private final Environment environment;
    private final RunContext context;
    private final TerminalHost host;
    private final HistoryWriter history;
    private int unfinishedCount;

    RefundDriver(Environment environment, RunContext context, TerminalHost host, HistoryWriter history) {
        this.environment = environment;
        this.context = context;
        this.host = host;
        this.history = history;
    }

    int countUnfinished() {
        return unfinishedCount;
    }

    /** Calls {@code onRequested} when the first request is sent. */
    void scheduleRefund(int merchantIndex, Spend spend, Supplier<IncomingFunds.Expectation> onRequested) {
        unfinishedCount++;
        history.recordRefund(spend.encode(), /* acknowledged= */ false);
        var request = new RefundRequest(
                context.getMerchants().issueMerchantCredential(merchantIndex), spend, REFUND_ID, spend.amount());
        environment.schedule(
                Duration.ofMillis(context.getWorkload().traffic().refunds().delayMillis()),
                () -> sendRefund(request, onRequested.get(), 1));
    }

    private void sendRefund(RefundRequest request, IncomingFunds.Expectation expectation, int attemptCount) {
        host.refund(request, CALL_TIMEOUT, outcome -> {
            if (outcome.isRetryable() && attemptCount < MAX_ATTEMPTS) {
                environment.schedule(RETRY_DELAY, () -> sendRefund(request, expectation, attemptCount + 1));
                return;
            }
            unfinishedCount--;
            expectation.recordAnswer(outcome.refusal() == null);
            if (outcome.refusal() == null) {
                history.recordRefund(request.spend().encode(), /* acknowledged= */ true);
            }
            context.getCounters().increment(outcome.refusal() == null ? "refunds" : "refused_refunds");
        });
    }
}
