package org.signonce.client;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.wallet.Futures;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;

/**
 * Ledger access for issuers and merchants. Thread-safe. Methods block, retry for 30 s and then throw {@link
 * CallFailedException}.
 */
public final class Ledger implements AutoCloseable {
    private final BlockingLoop loop;
    private final LedgerClient client;

    /** The operations of {@link #apply} that got no decision. */
    private final Queue<SignedOperation> undecidedOperations = new ConcurrentLinkedQueue<>();

    private Ledger(ProductionEnvironment environment, NetworkDirectory network) {
        this.loop = new BlockingLoop(environment);
        this.client = new LedgerClient(environment, network);
    }

    /** Connects as the holder of {@code readerKey}, which decides what a private network lets this client read. */
    public static Ledger connect(NetworkDirectory network, SigningKey readerKey) {
        Ledger ledger = connect(network);
        ledger.loop.initialize(() -> ledger.client.setReaderKey(() -> readerKey));
        return ledger;
    }

    /** Connects anonymously: on a private network, for submissions and public data only. */
    public static Ledger connect(NetworkDirectory network) {
        return new Ledger(
                ProductionEnvironment.builder("ledger-client", network).build(), network);
    }

    /** Signs an operation with a fresh nonce. The ledger runs the result once, however often it is submitted. */
    public SignedOperation sign(Operation operation, SigningKey signerKey) {
        if (operation instanceof Operation.Issue issue) {
            issue.account().requireValidPoint();
        } else if (operation instanceof Operation.Transfer transfer) {
            transfer.payee().requireValidPoint();
        }
        return loop.environment().callOnLoop(() -> client.signOperation(operation, signerKey));
    }

    /** Returns the ledger's decision, which may be a refusal. After an exception, submit the same value again. */
    public Decision submit(SignedOperation operation) {
        return call(callback -> client.submitOperation(operation, callback));
    }

    /**
     * Signs and submits an operation, and throws {@link CallFailedException} if the ledger refuses it. After a retryable
     * exception, the next call of this object with equal arguments completes the same operation. To retry across a restart,
     * store the result of {@link #sign}.
     */
    public Decision apply(Operation operation, SigningKey signerKey) {
        SignedOperation signed = takeUndecidedOrSign(operation, signerKey);
        try {
            return apply(signed);
        } catch (CallFailedException exception) {
            if (exception.getCode().isRetryable()) {
                undecidedOperations.add(signed);
            }
            throw exception;
        }
    }

    /** Like {@link #submit(SignedOperation)}, but throws {@link CallFailedException} for a refusal. */
    public Decision apply(SignedOperation signed) {
        Decision decision = submit(signed);
        if (decision.outcome().isRefusal()) {
            throw new CallFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "the ledger refused %s: %s"
                            .formatted(
                                    signed.operation().getClass().getSimpleName(),
                                    decision.outcome().getExternalName()));
        }
        return decision;
    }

    /** Submits a certificate. Gateways do this for the payments that they accept. */
    public Decision submit(Certificate certificate) {
        return call(callback ->
                client.submitCertificates(List.of(certificate), result -> callback.accept(result.map(List::getFirst))));
    }

    /** As an acquirer, lets {@code account} register although the ledger takes no more registrations from keys without money. */
    public void approveMerchant(PublicKey account, SigningKey reversalKey) {
        this.<Empty>call(callback -> client.approveMerchant(account, reversalKey, callback));
    }

    public AccountStatus getAccount(PublicKey account) {
        return call(callback -> client.getAccount(account, callback));
    }

    public AccountDetails getAccountDetails(PublicKey account) {
        return call(callback -> client.getAccountDetails(account, callback));
    }

    /** Returns the sum of all refunds, reversals and releases that have reached the return balances of {@code owner}. */
    public long getReturnedTotal(PublicKey owner) {
        return this.<Registry>call(callback -> client.getRegistry(0, callback)).committees().stream()
                .map(committee -> new FundsQuery(committee.id(), owner, List.of(), 0, 0))
                .mapToLong(query -> this.<Funds>call(callback -> client.watchFunds(query, callback))
                        .returnedTotal())
                .sum();
    }

    /** Returns whether {@code owner} has an account balance or a live lock. */
    public boolean holdsFunds(PublicKey owner) {
        return getAccount(owner).balance() > 0
                || this.<Registry>call(callback -> client.getRegistry(0, callback)).committees().stream()
                        .anyMatch(committee -> !this.<List<LockStatus>>call(
                                        callback -> client.getLocks(committee.id(), owner, callback))
                                .isEmpty());
    }

    public ClaimTotals getClaimTotals(PublicKey payee) {
        return call(callback -> client.getClaimTotals(payee, callback));
    }

    /** Takes an acquirer's identity key, or its current or an earlier reversal key. */
    public Optional<AcquirerStatus> findAcquirer(PublicKey key) {
        CallResult<AcquirerStatus> result = loop.environment().await(callback -> client.getAcquirer(key, callback));
        return result instanceof CallResult.Failure<AcquirerStatus> failure && failure.code() == ErrorCode.NOT_FOUND
                ? Optional.empty()
                : Optional.of(result.getOrThrow());
    }

    public NetworkPolicy getPolicy() {
        return call(callback -> client.getPolicy(callback));
    }

    public BondDetails getBondDetails(PublicKey operator) {
        return call(callback -> client.getBondDetails(operator, callback));
    }

    public SpendDetails getSpendDetails(Spend spend) {
        return call(callback -> client.getSpendDetails(spend, callback));
    }

    public SpendStatus getSpendStatus(Spend spend) {
        return call(callback -> client.getSpendStatus(spend, callback));
    }

    /** Waits until every partition knows that batch {@code height} is confirmed. */
    public void awaitConfirmed(long height, Duration timeout) {
        awaitSealed(height + client.getRouting().directory().parameters().confirmationDepth() - 1, timeout);
    }

    /** Waits until batch {@code height} is sealed in every partition. */
    public void awaitSealed(long height, Duration timeout) {
        loop.await(
                () -> Futures.collect(IntStream.range(0, client.getRouting().getPartitionCount())
                        .mapToObj(partition -> Futures.<PartitionStatus>call(
                                callback -> client.awaitSealed(partition, height, callback)))
                        .toList()),
                timeout);
    }

    /** Waits until the spend's certificate is in a confirmed batch, and returns the decision on it. */
    public Decision awaitConfirmed(Spend spend, Duration timeout) {
        long startNanos = System.nanoTime();
        while (true) {
            SpendStatus status = getSpendStatus(spend);
            Decision decision = status.certificate();
            long height = decision != null ? decision.height() : status.confirmedHeight() + 1;
            awaitConfirmed(height, timeout.minusNanos(System.nanoTime() - startNanos));
            if (decision != null) {
                return decision;
            }
        }
    }

    @Override
    public void close() {
        loop.environment().close();
    }

    private SignedOperation takeUndecidedOrSign(Operation operation, SigningKey signerKey) {
        for (SignedOperation signed : List.copyOf(undecidedOperations)) {
            if (signed.operation().equals(operation)
                    && signed.signer().equals(signerKey.getPublicKey())
                    && undecidedOperations.remove(signed)) {
                return signed;
            }
        }
        return sign(operation, signerKey);
    }

    private <R> R call(Consumer<Consumer<CallResult<R>>> starter) {
        return loop.environment().await(starter).getOrThrow();
    }
}
