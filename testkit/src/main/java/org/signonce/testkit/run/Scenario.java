package org.signonce.testkit.run;

import java.util.Set;
import org.signonce.testkit.report.FaultEvent;

/**
 * Activity that runs beside the honest traffic, such as cheating senders. A run calls the methods in the order below,
 * for all scenarios in parallel, on ordinary threads that may block. An exception fails the run. A scenario reports
 * through {@link RunContext#getCounters} and {@link RunContext#createHistoryWriter}.
 */
public interface Scenario {
    /** Returns false for an observer of the whole network, which runs only on the first worker. */
    default boolean runsOnEveryWorker() {
        return true;
    }

    /** Runs before a private cluster's nodes start, and not at all for an existing cluster. */
    default void configureCluster(RunContext context) throws Exception {}

    /** Funds wallets and opens connections, while the honest wallets are funded. */
    default void prepare(RunContext context) throws Exception {}

    /** Runs when the warm-up of the honest traffic begins. */
    default void beginWarmup() throws Exception {}

    /** Runs when the measured interval begins. It may block until the scenario's own work is done. */
    default void start() throws Exception {}

    /** Runs on any thread, possibly during {@link #start}, when the nodes of a fault are ready again. */
    default void onFaultHealed(FaultEvent fault) {}

    /** Runs when the measured interval is over and {@link #start} has returned; blocks until all is submitted. */
    default void stop() throws Exception {}

    /** Runs after the ledger has confirmed everything, before the history is closed. */
    default void finish() throws Exception {}

    /** Returns the operators that this scenario makes unreliable, so that random faults leave a quorum of others. */
    default Set<Integer> listUnhealthyOperators() {
        return Set.of();
    }
}
