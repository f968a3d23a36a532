package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.ReleaseOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.rpc.Endpoint;

/** A lock whose coins have two voided spends, each with half of the votes. It uses only methods of the previous release to create them. */
final class SplitCoins implements AutoCloseable {
    private static final long AMOUNT = 100;

    private final OwnedLock lock;

    SplitCoins(Deployment deployment) throws Exception {
        lock = new OwnedLock(deployment, AMOUNT);
        List<PublicKey> operators = lock.network.committees().getFirst().operators();
        voteForVoidedSpend(1, operators.subList(0, operators.size() / 2));
        voteForVoidedSpend(2, operators.subList(operators.size() / 2, operators.size()));
    }

    ReleaseOutcome requestRelease() throws Exception {
        var orders = List.of(ReleaseOrder.sign(
                lock.networkId, lock.fetchStatus().getOrThrow().getProvenLock(), 0, AMOUNT, lock.ownerKey));
        Endpoint gateway = lock.network.gatewayGroups().getFirst().members().getFirst();
        return lock.environment.await(callback -> new GatewayClient(lock.environment)
                .releaseCoins(gateway, orders, ClusterExtension.TIMEOUT, (_, outcome) -> callback.accept(outcome)));
    }

    void assertReleased() throws Exception {
        ClusterExtension.waitUntil("the coins are released", () -> requestRelease() == ReleaseOutcome.CONSUMED);
        assertThat(lock.fetchStatus().getOrThrow().spentAmount()).isEqualTo(AMOUNT);
    }

    private void voteForVoidedSpend(long nonce, List<PublicKey> operators) throws Exception {
        Spend spend = lock.createSpend(0, AMOUNT, lock.ownerKey.getPublicKey(), new PaymentId(0, 0, nonce));
        var payments = List.of(new Payment(
                spend.sign(lock.ownerKey),
                List.of(lock.fetchStatus().getOrThrow().getProvenLock())));
        for (PublicKey operator : operators) {
            assertThat(lock.environment.<List<VoteOutcome>>await(
                            callback -> new GuarantorClient(lock.environment, lock.network)
                                    .requestVotes(operator, payments, ClusterExtension.TIMEOUT, callback)))
                    .singleElement()
                    .isInstanceOf(VoteOutcome.Voted.class);
        }
        lock.submitOperation(new Operation.Reverse(spend), lock.ownerKey);
    }

    @Override
    public void close() {
        lock.close();
    }
}
