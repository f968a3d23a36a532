package org.signonce.testkit.ledger;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.signonce.checker.ParallelTasks;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** Makes ledger calls from ordinary threads. Thread-safe, but not for use on the environment's own event loop. */
public final class BlockingLedgerClient {
    /** Long enough to outlast a ledger node's restart on a loaded machine. */
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);

    private final ProductionEnvironment environment;
    private final NetworkDirectory directory;
    private final LedgerClient client;

    /** One call of a {@link LedgerClient} method. */
    @FunctionalInterface
    public interface Call<R> extends BiConsumer<LedgerClient, Consumer<CallResult<R>>> {}

    public BlockingLedgerClient(ProductionEnvironment environment, NetworkDirectory directory, SigningKey readerKey) {
        this.environment = environment;
        this.directory = directory;
        this.client = new LedgerClient(environment, directory, RETRY_TIMEOUT).setReaderKey(() -> readerKey);
    }

    public NetworkDirectory getDirectory() {
        return directory;
    }

    public LedgerRouting getRouting() {
        return client.getRouting();
    }

    /** Starts a call and returns at once. */
    public <R> CompletableFuture<CallResult<R>> startCall(Call<R> call) {
        return environment.submit(callback -> call.accept(client, callback));
    }

    /** Returns the call's value, or throws {@link org.signonce.runtime.rpc.CallFailedException}. */
    public <R> R runCall(Call<R> call) throws InterruptedException {
        return awaitValue(startCall(call));
    }

    public static <R> R awaitValue(CompletableFuture<CallResult<R>> result) throws InterruptedException {
        try {
            return result.get().getOrThrow();
        } catch (ExecutionException e) {
            throw new IllegalStateException("a ledger call did not complete", e);
        }
    }

    /** Runs {@code calls} for each of {@code items}, at most {@code maxConcurrency} at a time, and throws the first failure. */
    static <T> void runConcurrently(List<T> items, int maxConcurrency, ParallelTasks.Task<T> calls)
            throws InterruptedException {
        try {
            ParallelTasks.runAll(items, maxConcurrency, calls);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public SignedOperation signOperation(Operation operation, SigningKey signerKey) {
        return SignedOperation.sign(
                directory.parameters().networkId(),
                operation,
                ThreadLocalRandom.current().nextLong(),
                signerKey);
    }

    public List<Decision> submitOperations(List<SignedOperation> operations) throws InterruptedException {
        return runCall((ledger, callback) -> ledger.submitOperations(operations, callback));
    }

    public long fetchSealedHeight() throws InterruptedException {
        return this.<PartitionStatus>runCall(
                        (ledger, callback) -> ledger.getStatus(LedgerRouting.COORDINATOR_PARTITION, callback))
                .getSealedHeight();
    }

    /** Returns the ledger time of the newest sealed batch. */
    public long fetchTimeMillis() throws InterruptedException {
        return directory.parameters().getBatchTimeMillis(fetchSealedHeight());
    }

    public void awaitSealed(int partition, long height) throws InterruptedException {
        this.<PartitionStatus>runCall((ledger, callback) -> ledger.awaitSealed(partition, height, callback));
    }

    public void awaitConfirmed(int partition, long height) throws InterruptedException {
        this.<PartitionStatus>runCall((ledger, callback) -> ledger.awaitConfirmed(partition, height, callback));
    }
}
