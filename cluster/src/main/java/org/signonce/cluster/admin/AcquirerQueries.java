package org.signonce.cluster.admin;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.TokenFiles;
import org.signonce.cluster.node.KeyRevocationService;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.TlsIdentity;

/** The blocking queries of an acquirer's administrator. */
public final class AcquirerQueries implements AutoCloseable {
    private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final NetworkDirectory directory;
    private final SigningKey key;
    private final String organization;
    private final ProductionEnvironment environment;

    public enum AccountKind {
        MERCHANT,
        /** It is no merchant of this acquirer. */
        FOREIGN,
        /** The ledger does not answer, or the acquirer's key is not its current one. */
        UNKNOWN
    }

    public AcquirerQueries(NetworkDirectory directory, OrganizationDirectory keys) {
        this.directory = directory;
        key = keys.readSigningKey();
        TlsIdentity identity = keys.readAdminIdentity();
        organization = identity.getOrganization();
        environment = ProductionEnvironment.builder("admin", directory)
                .setIdentity(identity)
                .build();
    }

    /** Returns the API key revocations of all gateways that answer, or empty if none does. */
    public Optional<List<CredentialScope>> fetchRevocations() {
        List<CompletableFuture<CallResult<List<CredentialScope>>>> calls =
                KeyRevocationService.listGateways(directory, organization).stream()
                        .map(gateway -> environment.<CallResult<List<CredentialScope>>>submit(callback ->
                                KeyRevocationService.fetchRevocations(environment, gateway, Hash.ZERO, callback)))
                        .toList();
        return calls.stream()
                .map(CompletableFuture::join)
                .filter(CallResult.Success.class::isInstance)
                .map(CallResult::getOrThrow)
                .reduce(TokenFiles::mergeRevocations);
    }

    /**
     * Waits until each gateway has revoked {@code count} keys of {@code scope}, and returns the gateways that have not within {@code
     * timeout} or that fail to answer.
     */
    public List<Endpoint> awaitRevocation(CredentialScope scope, int count, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        List<Endpoint> gateways = KeyRevocationService.listGateways(directory, organization);
        List<CompletableFuture<Boolean>> results = gateways.stream()
                .map(gateway -> environment.<Boolean>submit(
                        callback -> pollRevocation(gateway, scope, count, deadlineNanos, callback)))
                .toList();
        return IntStream.range(0, gateways.size())
                .filter(index -> !results.get(index).join())
                .mapToObj(gateways::get)
                .toList();
    }

    private void pollRevocation(
            Endpoint gateway, CredentialScope scope, int count, long deadlineNanos, Consumer<Boolean> callback) {
        KeyRevocationService.fetchRevocations(environment, gateway, Hash.ZERO, result -> {
            if (!(result instanceof CallResult.Success<List<CredentialScope>>(List<CredentialScope> list))) {
                callback.accept(false);
            } else if (Collections.frequency(list, scope) >= count) {
                callback.accept(true);
            } else if (System.nanoTime() - deadlineNanos >= 0) {
                callback.accept(false);
            } else {
                environment.schedule(
                        POLL_INTERVAL, () -> pollRevocation(gateway, scope, count, deadlineNanos, callback));
            }
        });
    }

    /** Returns what the ledger shows about {@code account} and this acquirer. */
    public AccountKind classifyAccount(PublicKey account) {
        LedgerClient ledger = new LedgerClient(environment, directory, LEDGER_TIMEOUT).setReaderKey(() -> key);
        CallResult<AcquirerStatus> acquirer =
                environment.await(callback -> ledger.getAcquirer(key.getPublicKey(), callback));
        if (!(acquirer instanceof CallResult.Success<AcquirerStatus>(AcquirerStatus status))
                || status.isRevoked()
                || !status.reversalKey().equals(key.getPublicKey())) {
            return AccountKind.UNKNOWN;
        }
        CallResult<AccountDetails> result = environment.await(callback -> ledger.getAccountDetails(account, callback));
        return switch (result) {
            case CallResult.Success<AccountDetails>(AccountDetails details) ->
                key.getPublicKey().equals(details.status().reversalKey()) ? AccountKind.MERCHANT : AccountKind.FOREIGN;
            // A private ledger shows the current reversal key only the accounts of its merchants.
            case CallResult.Failure<AccountDetails> failure ->
                failure.code() == ErrorCode.FORBIDDEN ? AccountKind.FOREIGN : AccountKind.UNKNOWN;
        };
    }

    @Override
    public void close() {
        environment.close();
    }
}
