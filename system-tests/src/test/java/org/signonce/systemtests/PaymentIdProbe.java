package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Pays new payment IDs during an upgrade, and sends second spends of new and old IDs to the gateways of every group. It reverses
 * none of them, so the merchant's balance shows one that is charged. It also resubmits payments whose reversal is final.
 */
final class PaymentIdProbe implements AutoCloseable {
    private static final long FUNDS = 1_000_000;
    private static final int TIMEOUT_MILLIS = 5_000;

    private record Acceptance(Payment payment, int group) {}

    private final OwnedLock lock;
    private final GatewayCredential credential;
    private final List<NodeSpec> gateways;
    private final Random random;
    private final List<Acceptance> acceptances = new ArrayList<>();
    private final ProvenLock provenLock;
    private long nextOffset;
    private int reversalCount;

    PaymentIdProbe(PublishedVersion oldVersion, Deployment deployment, Path directory, long seed) throws Exception {
        credential = oldVersion.createTerminal(deployment, Files.createDirectories(directory));
        lock = new OwnedLock(deployment, FUNDS);
        provenLock = lock.fetchStatus().getOrThrow().getProvenLock();
        gateways = new ArrayList<>(deployment.listNodes(Role.GATEWAY));
        random = new Random(seed);
    }

    /** Pays a new ID, and then reuses that one and a random earlier one. Then it reverses another payment. */
    void runRound() throws Exception {
        Payment payment = signPayment(PaymentId.createRandom(credential.terminalId(), random));
        ClusterExtension.waitUntil("a gateway accepts " + payment.spend().paymentId(), () -> {
            NodeSpec gateway = gateways.get(random.nextInt(gateways.size()));
            var acceptance = new Acceptance(payment, gateway.group());
            return submitPayment(gateway, payment).isAccepted() && acceptances.add(acceptance);
        });
        reusePaymentId(acceptances.getLast());
        reusePaymentId(acceptances.get(random.nextInt(acceptances.size())));
        reverseAndResubmit();
    }

    /** Requires that every gateway is upgraded and running. */
    void assertBalances() throws Exception {
        for (Acceptance acceptance : acceptances) {
            reusePaymentId(acceptance);
            assertThat(submitPayment(gateways.getFirst(), acceptance.payment()).refusal())
                    .as("the refusal of the retry of %s", acceptance)
                    .matches(refusal -> refusal == null || refusal.isRetryable());
        }
        Thread.sleep(3 * lock.network.parameters().batchIntervalMillis());
        assertThat(lock.fetchBalance(credential.merchant())).isEqualTo(acceptances.size());
        assertThat(lock.fetchStatus().getOrThrow().spentAmount())
                .as("the accepted and the returned coins")
                .isEqualTo(acceptances.size() + reversalCount);
    }

    @Override
    public void close() {
        lock.close();
    }

    private void reusePaymentId(Acceptance first) throws Exception {
        Collections.shuffle(gateways, random);
        for (NodeSpec gateway : gateways) {
            PaymentOutcome outcome =
                    submitPayment(gateway, signPayment(first.payment().spend().paymentId()));
            assertThat(outcome.isAccepted())
                    .as("%s accepts a second spend for the ID of %s", gateway.name(), first)
                    .isFalse();
        }
    }

    private void reverseAndResubmit() throws Exception {
        Payment payment = signPayment(PaymentId.createRandom(credential.terminalId(), random));
        var requests = List.of(new ReversalRequest(credential, payment));
        ClusterExtension.waitUntil("the reversal of %s is final".formatted(payment.id()), () -> {
            Endpoint gateway = gateways.get(random.nextInt(gateways.size())).toEndpoint();
            return lock.environment
                    .<SettlementOutcome>await(callback -> new GatewayClient(lock.environment)
                            .reversePayments(
                                    gateway,
                                    requests,
                                    Duration.ofMillis(TIMEOUT_MILLIS),
                                    (_, outcome) -> callback.accept(outcome)))
                    .isReversed();
        });
        reversalCount++;
        for (NodeSpec gateway : gateways) {
            assertThat(submitPayment(gateway, payment).isAccepted())
                    .as("%s accepts the reversed spend %s", gateway.name(), payment.id())
                    .isFalse();
        }
    }

    private Payment signPayment(PaymentId paymentId) {
        Spend spend = lock.createSpend(nextOffset++, 1, credential.merchant(), paymentId);
        return new Payment(spend.sign(lock.ownerKey), List.of(provenLock));
    }

    private PaymentOutcome submitPayment(NodeSpec gateway, Payment payment) throws Exception {
        var requests = List.of(PaymentRequest.ofTerminal(credential, payment, 1, TIMEOUT_MILLIS));
        return lock.environment.await(callback -> new GatewayClient(lock.environment)
                .submitPayments(gateway.toEndpoint(), requests, (_, outcome) -> callback.accept(outcome)));
    }
}
