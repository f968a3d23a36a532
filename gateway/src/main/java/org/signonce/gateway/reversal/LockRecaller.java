package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.function.Consumer;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.runtime.Environment;

/**
 * Releases the coins of one recalled lock, from left to right. The first pass takes the coins without a spend, usually in one step. If
 * coins remain, the second pass lists the spends too, which releases voided spends and split votes.
 */
final class LockRecaller {
    /** Enough for both passes over a full lock with one statement in each step. It ends a recall that a dishonest operator prolongs. */
    private static final int MAX_STEPS = 4_096;

    private static final int MAX_ATTEMPTS_PER_STEP = 4;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    private final Environment environment;
    private final ReleaseService releases;
    private final RecallStep firstStep;
    private final Runnable onFinished;
    private int stepCount;

    LockRecaller(Environment environment, ReleaseService releases, RecallStep firstStep, Runnable onFinished) {
        this.environment = environment;
        this.releases = releases;
        this.firstStep = firstStep;
        this.onFinished = onFinished;
    }

    /** {@code onFirstOutcome} receives the outcome of the first step. Only {@code HELD} is followed by more steps. */
    void start(Consumer<ReleaseOutcome> onFirstOutcome) {
        releases.runRecallStep(
                firstStep,
                /* isFirst= */ true,
                result -> {
                    onFirstOutcome.accept(result.outcome());
                    if (result.outcome() == ReleaseOutcome.HELD) {
                        startNextStep(firstStep, result);
                    } else {
                        onFinished.run();
                    }
                });
    }

    private void startNextStep(RecallStep step, ReleaseRound.Result result) {
        if (result.outcome() == ReleaseOutcome.HELD && !result.suffixes().isEmpty() && ++stepCount < MAX_STEPS) {
            runStep((RecallStep) result.suffixes().getFirst(), 1);
        } else if (!step.listsSpends()
                && (result.outcome() == ReleaseOutcome.HELD || result.outcome() == ReleaseOutcome.CONSUMED)) {
            runStep(new RecallStep(firstStep.recall(), /* listsSpends= */ true, firstStep.restriction()), 1);
        } else {
            onFinished.run();
        }
    }

    private void runStep(RecallStep step, int attempt) {
        releases.runRecallStep(
                step,
                /* isFirst= */ false,
                result -> {
                    if (result.outcome() == ReleaseOutcome.UNAVAILABLE && attempt < MAX_ATTEMPTS_PER_STEP) {
                        environment.schedule(RETRY_DELAY, () -> runStep(step, attempt + 1));
                    } else {
                        startNextStep(step, result);
                    }
                });
    }
}
