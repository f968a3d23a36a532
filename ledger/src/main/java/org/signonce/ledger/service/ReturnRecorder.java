package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.ledger.state.reversal.ReleasedTaps;
import org.signonce.ledger.state.reversal.ReturnChecks;
import org.signonce.ledger.store.ReadSet;
import org.signonce.protocol.codec.Empty;
import org.signonce.runtime.rpc.CallResult;

/** Runs the {@link ReturnChecks}, and executes the commands that they yield. Submissions do not wait for the history that it reads. */
final class ReturnRecorder {
    private final Partition partition;
    private final List<Runnable> idleCallbacks = new ArrayList<>();
    private int runningCount;

    ReturnRecorder(Partition partition) {
        this.partition = partition;
    }

    /** Returns whether the open batch has every event that it is going to get for its commands so far. */
    boolean isIdle() {
        return runningCount == 0 && getChecks().isEmpty();
    }

    /** Runs the checks that the last command has added. After a failure, the repetition of that command adds them again. */
    void recordReturns(ReadSet readSet, Consumer<CallResult<Empty>> callback) {
        runChecks(getChecks().takeWork(), readSet, callback);
    }

    /**
     * Runs all checks, and then {@code onIdle}. The caller applies no submission meanwhile. A check whose history neither node can read
     * is dropped, because anyone could otherwise stop the ledger with the release of an archived lock.
     */
    void finishBatch(Runnable onIdle) {
        idleCallbacks.add(onIdle);
        runChecks(getChecks().takeAllWork(), partition.createReadSet(), _ -> {});
    }

    private void runChecks(ReturnChecks.Work work, ReadSet readSet, Consumer<CallResult<Empty>> callback) {
        runningCount++;
        partition.compute(
                readSet,
                () -> {
                    ReleasedTaps taps = partition.getState().getReleasedTaps();
                    taps.listFinishingCommands(taps.listAffectedSpends(work)).forEach(partition::execute);
                    return Empty.INSTANCE;
                },
                result -> {
                    runningCount--;
                    callback.accept(result);
                    while (runningCount == 0 && !idleCallbacks.isEmpty()) {
                        idleCallbacks.removeFirst().run();
                    }
                });
    }

    private ReturnChecks getChecks() {
        return partition.getState().getReturnChecks();
    }
}
