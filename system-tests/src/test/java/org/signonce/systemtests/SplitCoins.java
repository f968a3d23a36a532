package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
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
import org.signonce.runtime.rpc.Endpoint;

/** A lock whose coins have two voided spends, each with half of the votes. It uses only methods of the previous release to create them. */
final class SplitCoins implements AutoCloseable {
    private static final long AMOUNT = 100;

    private final NetworkDirectory network;
    private final NetworkId networkId;
    private final SigningKey ownerKey = ClusterExtension.generateKey();
    private final ProductionEnvironment environment;
    private final LedgerClient ledger;
    private final Lock lock;

    SplitCoins(Deployment deployment) throws Exception {
        network = NetworkDirectory.read(deployment.getNetworkFile());
        networkId = network.parameters().networkId();
        environment = ProductionEnvironment.builder("owner", network).build();
        ledger = new LedgerClient(environment, network).setReaderKey(() -> ownerKey);
        var terms = new LockTerms(
                ownerKey.getPublicKey(),
                0,
                System.currentTimeMillis() + network.parameters().lockLifetimeMillis());
        submitOperation(new Operation.Issue(ownerKey.getPublicKey(), AMOUNT), deployment.readIssuerKey());
        lock = submitOperation(new Operation.FundLocks(List.of(new LockOrder(terms, AMOUNT))), ownerKey)
                .getFundedLocks(networkId)
                .getFirst();
        ClusterExtension.waitUntil(
                "the lock has a proof",
                () -> fetchLock() instanceof CallResult.Success<LockStatus>(LockStatus status)
                        && status.proof() != null);
        List<PublicKey> operators = network.committees().getFirst().operators();
        voteForVoidedSpend(1, operators.subList(0, operators.size() / 2));
        voteForVoidedSpend(2, operators.subList(operators.size() / 2, operators.size()));
    }

    ReleaseOutcome requestRelease() throws Exception {
        var orders =
                List.of(ReleaseOrder.sign(networkId, fetchLock().getOrThrow().getProvenLock(), 0, AMOUNT, ownerKey));
        Endpoint gateway = network.gatewayGroups().getFirst().members().getFirst();
        return environment.await(callback -> new GatewayClient(environment)
                .releaseCoins(gateway, orders, ClusterExtension.TIMEOUT, (_, outcome) -> callback.accept(outcome)));
    }

    void assertReleased() throws Exception {
        ClusterExtension.waitUntil("the coins are released", () -> requestRelease() == ReleaseOutcome.CONSUMED);
        assertThat(fetchLock().getOrThrow().spentAmount()).isEqualTo(AMOUNT);
    }

    private void voteForVoidedSpend(long nonce, List<PublicKey> operators) throws Exception {
        Spend spend = new Spend(
                networkId,
                lock.owner(),
                0,
                List.of(new Input(lock.computeId(networkId), 0, AMOUNT)),
                new Payee.Account(lock.owner()),
                new PaymentId(0, 0, nonce));
        var payments = List.of(new Payment(
                spend.sign(ownerKey), List.of(fetchLock().getOrThrow().getProvenLock())));
        for (PublicKey operator : operators) {
            assertThat(environment.<List<VoteOutcome>>await(callback -> new GuarantorClient(environment, network)
                            .requestVotes(operator, payments, ClusterExtension.TIMEOUT, callback)))
                    .singleElement()
                    .isInstanceOf(VoteOutcome.Voted.class);
        }
        submitOperation(new Operation.Reverse(spend), ownerKey);
    }

    private SignedOperation submitOperation(Operation operation, SigningKey signerKey) throws Exception {
        SignedOperation signed = SignedOperation.sign(networkId, operation, 1, signerKey);
        Decision decision = environment
                .<CallResult<Decision>>await(callback -> ledger.submitOperation(signed, callback))
                .getOrThrow();
        assertThat(decision.outcome()).isIn(Outcome.APPLIED, Outcome.VOIDED);
        return signed;
    }

    private CallResult<LockStatus> fetchLock() throws Exception {
        return environment.await(callback -> ledger.getLock(0, lock.owner(), lock.computeId(networkId), callback));
    }

    @Override
    public void close() {
        environment.close();
    }
}
