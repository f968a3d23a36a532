package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behaviour;
import org.signonce.protocol.api.gateway.PaymentRequest;

/**
 * Compares asking all operators with asking a quorum and hedging, in virtual time, for journal/ask-all-or-hedge.md. Each
 * operator answers in 2 ms plus an exponential 3 ms, and stalls for 100 ms in 1% of its answers. A fault begins after
 * the first tenth of the payments.
 */
public final class HedgingExperiment {
    private static final int PAYMENT_COUNT = 3_000;
    private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(5);

    private HedgingExperiment() {}

    public static void main(String[] arguments) {
        Map<String, Consumer<List<ScriptedGuarantor>>> faults = new LinkedHashMap<>();
        faults.put("healthy", _ -> {});
        faults.put("one slow by 150 ms", busiest -> busiest.getFirst().delay = Duration.ofMillis(150));
        for (Behaviour behaviour : EnumSet.complementOf(EnumSet.of(Behaviour.HONEST))) {
            faults.put("two " + behaviour, busiest -> busiest.subList(0, 2).forEach(g -> g.behaviour = behaviour));
        }
        faults.forEach((name, fault) -> {
            System.out.printf("%-22s all:   %s%n", name, runScenario(true, fault));
            System.out.printf("%-22s hedge: %s%n", name, runScenario(false, fault));
        });
    }

    private static String runScenario(boolean askAll, Consumer<List<ScriptedGuarantor>> fault) {
        GatewayFixture fixture = new GatewayFixture(1, Map.of("ask_all_guarantors", askAll));
        RandomGenerator random = fixture.simulation.getRandom();
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.randomDelay = () -> Duration.ofNanos(
                    (long) (1e6 * (2 + 3 * random.nextExponential() + (random.nextInt(100) == 0 ? 100 : 0))));
        }
        List<Payer> payers = Stream.generate(fixture::createPayer).limit(16).toList();
        List<Long> latenciesMillis = new ArrayList<>();
        for (int index = 0; index < PAYMENT_COUNT; index++) {
            if (index == PAYMENT_COUNT / 10) {
                fault.accept(fixture.guarantors.stream()
                        .sorted(Comparator.comparingInt(guarantor -> -guarantor.requestedCount))
                        .toList());
            }
            long startMillis = fixture.getNowMillis();
            PaymentRequest request =
                    fixture.createRequest(payers.get(index % payers.size()).signPayment());
            fixture.client.submitPayments(fixture.getGateway(0), List.of(request), (_, outcome) -> {
                if (outcome.isAccepted()) {
                    latenciesMillis.add(fixture.getNowMillis() - startMillis);
                }
            });
            fixture.simulation.runFor(PAYMENT_INTERVAL);
        }
        fixture.runBatches(1);
        Collections.sort(latenciesMillis);
        int acceptedCount = latenciesMillis.size();
        return "accepted %d, votes per payment %.2f, p50 %d, p99 %d, p99.9 %d ms"
                .formatted(
                        acceptedCount,
                        (double) fixture.countRequestedVotes() / PAYMENT_COUNT,
                        latenciesMillis.get(acceptedCount / 2),
                        latenciesMillis.get(acceptedCount * 99 / 100),
                        latenciesMillis.get(acceptedCount * 999 / 1000));
    }
}
