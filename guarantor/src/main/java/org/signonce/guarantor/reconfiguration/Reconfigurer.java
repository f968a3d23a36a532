package org.signonce.guarantor.reconfiguration;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.protocol.Arguments;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/**
 * Drives the one procedure by which configurations are replaced: seal the parents, read them into each new member, have
 * it install, and activate with a compare-and-set. The members check every step themselves, so any number of drivers may
 * run at once, and each may stop at any point.
 */
public final class Reconfigurer {
    private final Environment environment;
    private final ShardMapStore store;
    private final ActivationQueue activations;

    /** The node from which each node has last failed to copy. */
    private final Map<String, String> failedSourcesByTarget = new HashMap<>();

    public Reconfigurer(Environment environment, ShardMapStore store) {
        this.environment = environment;
        this.store = store;
        this.activations = new ActivationQueue(store);
    }

    /** Makes one attempt. {@code onFinished} runs once, unless the attempt is cancelled first. */
    public Cancellable reconfigure(
            ReconfigurationPlan plan,
            Consumer<ReconfigurationProgress> onProgress,
            Consumer<ReconfigurationResult> onFinished) {
        Attempt attempt = new Attempt(environment, failedSourcesByTarget, onProgress, onFinished);
        new Reconfiguration(attempt, store, activations, plan).start();
        return attempt;
    }

    /**
     * Replaces parents whose records are lost by empty shards that serve only locks created from {@code minLockHeight} on.
     * The caller must have stopped or sealed the parents' members, and then have obtained a height that the ledger had not
     * yet reached: no vote for such a lock can exist. The attempt fails if a parent turns out to be readable.
     */
    public Cancellable reopen(
            ReconfigurationPlan plan,
            long minLockHeight,
            Consumer<ReconfigurationProgress> onProgress,
            Consumer<ReconfigurationResult> onFinished) {
        Arguments.requirePositive("minLockHeight", minLockHeight);
        Attempt attempt = new Attempt(environment, failedSourcesByTarget, onProgress, onFinished);
        new Reconfiguration(attempt, store, activations, plan).startReopen(minLockHeight);
        return attempt;
    }
}
