package org.signonce.client.wallet;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.dispatch.GatewayRouter;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CompletionRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

/** Hands voided spends to a gateway, in case the one that reversed them has lost them. */
final class CompletionRequester {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_ATTEMPTS = 3;

    private final GatewayRouter router;
    private final GatewayClient client;
    private final SpendSigner signer;

    CompletionRequester(Environment environment, GatewayRouter router, SpendSigner signer) {
        this.router = router;
        this.client = new GatewayClient(environment);
        this.signer = signer;
    }

    /** Never fails: the next synchronization repeats every spend that still has no certificate. */
    CompletableFuture<?> completeSpends(List<Spend> spends) {
        return Futures.collect(spends.stream().map(signer::release).toList()).thenCompose(payments -> {
            Map<Long, List<Payment>> paymentsByKey = payments.stream()
                    .collect(Collectors.groupingBy(
                            payment -> payment.spend().partitionKey(), TreeMap::new, Collectors.toList()));
            return Futures.collect(paymentsByKey.values().stream()
                    .map(group -> attemptCompletion(group, List.of()))
                    .toList());
        });
    }

    private CompletableFuture<Void> attemptCompletion(List<Payment> payments, List<Endpoint> failedGateways) {
        Endpoint gateway = payments.isEmpty() || failedGateways.size() == MAX_ATTEMPTS
                ? null
                : router.selectGateway(payments.getFirst().spend().partitionKey(), failedGateways);
        if (gateway == null) {
            return CompletableFuture.completedFuture(null);
        }
        List<CompletableFuture<SettlementOutcome>> outcomes = payments.stream()
                .map(_ -> new CompletableFuture<SettlementOutcome>())
                .toList();
        client.completeSpends(
                gateway,
                payments.stream()
                        .map(payment -> new CompletionRequest(payment.signedSpend(), payment.locks()))
                        .toList(),
                TIMEOUT,
                (index, outcome) -> outcomes.get(index).complete(outcome));
        return Futures.collect(outcomes)
                .thenCompose(answers -> attemptCompletion(
                        IntStream.range(0, payments.size())
                                .filter(index -> isRetryable(answers.get(index)))
                                .mapToObj(payments::get)
                                .toList(),
                        Stream.concat(failedGateways.stream(), Stream.of(gateway))
                                .toList()));
    }

    private static boolean isRetryable(SettlementOutcome outcome) {
        RefusalCode refusal = outcome.refusal();
        return refusal != null && refusal.isRetryable();
    }
}
