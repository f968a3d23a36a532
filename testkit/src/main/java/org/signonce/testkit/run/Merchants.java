package org.signonce.testkit.run;

import java.util.List;
import java.util.stream.IntStream;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.testkit.ledger.BlockingLedgerClient;

/** The merchants of a run. All workers derive the same ones from the acquirer's secret. Thread-safe. */
public final class Merchants {
    private static final Domain DOMAIN = new Domain("bench/merchant");

    private final NetworkId networkId;
    private final Hash secret;
    private final TokenAuthority tokens;
    private final List<PublicKey> accounts;

    public Merchants(NetworkId networkId, byte[] tokenSecret, int count) {
        this.networkId = networkId;
        this.secret = networkId.hash(DOMAIN, tokenSecret);
        this.tokens = new TokenAuthority(tokenSecret);
        this.accounts = IntStream.range(0, count)
                .parallel()
                .mapToObj(index -> deriveSigningKey(index).getPublicKey())
                .toList();
    }

    public int getCount() {
        return accounts.size();
    }

    public synchronized GatewayCredential issueTerminalCredential(int merchantIndex, long terminalId) {
        return tokens.issueTerminalCredential(accounts.get(merchantIndex), terminalId);
    }

    public synchronized GatewayCredential issueMerchantCredential(int merchantIndex) {
        return tokens.issueMerchantCredential(accounts.get(merchantIndex));
    }

    /** Registers the acquirer's reversal key for this worker's share of the merchants; it applies from the next batch. */
    public void registerReversalKey(BlockingLedgerClient ledger, PublicKey reversalKey, WorkerShare share)
            throws InterruptedException {
        List<SignedOperation> operations = IntStream.range(0, getCount())
                .filter(index -> index % share.count() == share.index())
                .parallel()
                .mapToObj(index ->
                        ledger.signOperation(new Operation.RegisterReversalKey(reversalKey), deriveSigningKey(index)))
                .toList();
        for (Decision decision : ledger.submitOperations(operations)) {
            if (decision.outcome().isRefusal() && decision.outcome() != Outcome.ALREADY_REGISTERED) {
                throw new IllegalStateException("the ledger refused a reversal key: "
                        + decision.outcome().getExternalName());
            }
        }
    }

    private SigningKey deriveSigningKey(int index) {
        return SigningKey.fromSeed(
                networkId.hash(DOMAIN, secret, new Hash(0, 0, 0, index)).encode());
    }
}
