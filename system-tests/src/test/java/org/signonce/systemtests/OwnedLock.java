package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** A proven lock of a new owner in committee 0, and that owner's connection. It uses only methods of the previous release. */
final class OwnedLock implements AutoCloseable {
    final NetworkDirectory network;
    final NetworkId networkId;
    final SigningKey ownerKey = ClusterExtension.generateKey();
    final ProductionEnvironment environment;
    private final LedgerClient ledger;
    private final LedgerClient issuerLedger;
    private final Lock lock;

    OwnedLock(Deployment deployment, long amount) throws Exception {
        network = NetworkDirectory.read(deployment.getNetworkFile());
        networkId = network.parameters().networkId();
        environment = ProductionEnvironment.builder("owner", network).build();
        ledger = new LedgerClient(environment, network).setReaderKey(() -> ownerKey);
        SigningKey issuerKey = deployment.readIssuerKey();
        issuerLedger = new LedgerClient(environment, network).setReaderKey(() -> issuerKey);
        var terms = new LockTerms(
                ownerKey.getPublicKey(),
                0,
                System.currentTimeMillis() + network.parameters().lockLifetimeMillis());
        submitOperation(new Operation.Issue(ownerKey.getPublicKey(), amount), issuerKey);
        lock = submitOperation(new Operation.FundLocks(List.of(new LockOrder(terms, amount))), ownerKey)
                .getFundedLocks(networkId)
                .getFirst();
        ClusterExtension.waitUntil(
                "the lock has a proof",
                () -> fetchStatus() instanceof CallResult.Success<LockStatus>(LockStatus status)
                        && status.proof() != null);
    }

    Spend createSpend(long offset, long amount, PublicKey payee, PaymentId paymentId) {
        return new Spend(
                networkId,
                lock.owner(),
                0,
                List.of(new Input(lock.computeId(networkId), offset, amount)),
                new Payee.Account(payee),
                paymentId);
    }

    SignedOperation submitOperation(Operation operation, SigningKey signerKey) throws Exception {
        SignedOperation signed = SignedOperation.sign(networkId, operation, 1, signerKey);
        Decision decision = environment
                .<CallResult<Decision>>await(callback -> ledger.submitOperation(signed, callback))
                .getOrThrow();
        assertThat(decision.outcome()).isIn(Outcome.APPLIED, Outcome.VOIDED);
        return signed;
    }

    CallResult<LockStatus> fetchStatus() throws Exception {
        return environment.await(callback -> ledger.getLock(0, lock.owner(), lock.computeId(networkId), callback));
    }

    long fetchBalance(PublicKey account) throws Exception {
        return environment
                .<CallResult<AccountStatus>>await(callback -> issuerLedger.getAccount(account, callback))
                .getOrThrow()
                .balance();
    }

    @Override
    public void close() {
        environment.close();
    }
}
