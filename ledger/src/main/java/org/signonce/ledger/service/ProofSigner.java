package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.CallerQueue;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;

/**
 * Signs the answers of queries on worker threads. Callers take turns. The {@link QueryScheduler} bounds the queue, because a
 * query is outstanding until it is signed.
 */
final class ProofSigner {
    /** Leaves the other cores to the event loop and the verification of certificates. */
    private static final int MAX_WORKERS = 2;

    /** A worker takes answers until it has this many signatures, about 10 ms of work. */
    private static final int SIGNATURES_PER_TASK = 256;

    /** {@code signer} runs on a worker thread, and returns the task that delivers its result. */
    private record Job(int signatureCount, long deadlineMillis, Supplier<Runnable> signer, Runnable onExpired) {}

    private final Environment environment;
    private final CallerQueue<Job> jobs = new CallerQueue<>();
    private int workerCount;

    ProofSigner(Environment environment) {
        this.environment = environment;
    }

    /** Passes the result of {@code signer} to {@code reply}, or {@code OVERLOADED} if no worker is free in time. */
    <R> void signAnswer(Caller caller, int signatureCount, Supplier<R> signer, Consumer<CallResult<R>> reply) {
        jobs.addItem(
                caller,
                new Job(
                        signatureCount,
                        environment.getMonotonicMillis() + QueryScheduler.MAX_WAIT_MILLIS,
                        () -> {
                            R answer = signer.get();
                            return () -> reply.accept(new CallResult.Success<>(answer));
                        },
                        () -> reply.accept(
                                new CallResult.Failure<>(ErrorCode.OVERLOADED, "too many proofs await a signature"))));
        startWorkers();
    }

    private void startWorkers() {
        while (workerCount < MAX_WORKERS && !jobs.isEmpty()) {
            List<Job> taken = takeJobs();
            workerCount++;
            environment.offload(
                    () -> taken.stream().map(job -> job.signer.get()).toList(), deliveries -> {
                        workerCount--;
                        startWorkers();
                        deliveries.forEach(Runnable::run);
                    });
        }
    }

    private List<Job> takeJobs() {
        List<Job> taken = new ArrayList<>();
        int signatureCount = 0;
        while (!jobs.isEmpty() && signatureCount < SIGNATURES_PER_TASK) {
            Job job = jobs.removeNext();
            if (environment.getMonotonicMillis() > job.deadlineMillis) {
                job.onExpired.run();
            } else {
                taken.add(job);
                signatureCount += Math.max(1, job.signatureCount);
            }
        }
        return taken;
    }
}
