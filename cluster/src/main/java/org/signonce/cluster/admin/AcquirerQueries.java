package org.signonce.cluster.admin;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.TokenFiles;
import org.signonce.cluster.node.KeyRevocationService;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** The blocking queries of an acquirer's administrator. */
public final class AcquirerQueries implements AutoCloseable {
    private static final Duration LEDGER_TIMEOUT = Duration.ofSeconds(5);

    private final AdminSession session;

    public AcquirerQueries(Deployment deployment) {
        session = new AdminSession(deployment, Deployment.ACQUIRER_ORGANIZATION, LEDGER_TIMEOUT, _ -> {});
    }

    /** Returns the API key revocations of all gateways that answer, or empty if none does. */
    public Optional<List<CredentialScope>> fetchRevocations() {
        List<CompletableFuture<CallResult<List<CredentialScope>>>> calls =
                KeyRevocationService.listGateways(session.directory, session.organization).stream()
                        .map(gateway -> session.environment.<CallResult<List<CredentialScope>>>submit(
                                callback -> KeyRevocationService.fetchRevocations(
                                        session.environment, gateway, Hash.ZERO, callback)))
                        .toList();
        return calls.stream()
                .map(CompletableFuture::join)
                .filter(CallResult.Success.class::isInstance)
                .map(CallResult::getOrThrow)
                .reduce(TokenFiles::mergeRevocations);
    }

    /** Returns true only if the ledger shows that {@code account} is no merchant of this acquirer. */
    public boolean isForeignAccount(PublicKey account) {
        SigningKey key = session.keys.readSigningKey();
        LedgerClient ledger =
                new LedgerClient(session.environment, session.directory, LEDGER_TIMEOUT).setReaderKey(() -> key);
        CallResult<AcquirerStatus> acquirer =
                session.environment.await(callback -> ledger.getAcquirer(key.getPublicKey(), callback));
        if (!(acquirer instanceof CallResult.Success<AcquirerStatus>(AcquirerStatus status))
                || status.isRevoked()
                || !status.reversalKey().equals(key.getPublicKey())) {
            return false;
        }
        CallResult<AccountDetails> result =
                session.environment.await(callback -> ledger.getAccountDetails(account, callback));
        return switch (result) {
            case CallResult.Success<AccountDetails>(AccountDetails details) ->
                !key.getPublicKey().equals(details.status().reversalKey());
            // A private ledger shows the current reversal key only the accounts of its merchants.
            case CallResult.Failure<AccountDetails> failure -> failure.code() == ErrorCode.FORBIDDEN;
        };
    }

    @Override
    public void close() {
        session.close();
    }
}
