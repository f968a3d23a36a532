package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.PaymentRequest;

/**
 * Compares asking all operators with asking a quorum and hedging, in virtual time, for journal/ask-all-or-hedge.md. Each
 * operator answers in 2 ms plus an exponential 3 ms, and stalls for 100 ms in 1% of its answers. A fault begins after
 * the first tenth of the payments. In the case with three sites the operators are 0 to 30 ms away, and each instead
 * pauses for 80 ms about every 5 s.
 */
public final class HedgingExperiment {
    private static final int PAYMENT_COUNT = 10_000;
    private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(5);

    private HedgingExperiment() {}

    /** {@code arguments} are k, n, and optionally {@code ask-all}. */
    public static void main(String[] arguments) {
        int threshold = Integer.parseInt(arguments[0]);
        int size = Integer.parseInt(arguments[1]);
        boolean askAll = List.of(arguments).contains("ask-all");
        Map<String, Consumer<List<ScriptedGuarantor>>> faults = new LinkedHashMap<>();
        faults.put("healthy", _ -> {});
        faults.put("one slow by 150 ms", busiest -> busiest.getFirst().delay = Duration.ofMillis(150));
        for (Behavior behavior : List.of(Behavior.SILENT, Behavior.FALSE_REFUSALS)) {
            faults.put("n-k " + behavior, guarantors -> {
                List<ScriptedGuarantor> shuffled = new ArrayList<>(guarantors);
                Collections.shuffle(shuffled, new SplittableRandom(1));
                shuffled.subList(threshold, size).forEach(guarantor -> guarantor.behavior = behavior);
            });
        }
        faults.put(
                "one stalls in 4%",
                busiest -> {
                    RandomGenerator random = new SplittableRandom(1);
                    busiest.getFirst().randomDelay = () -> Duration.ofMillis(random.nextInt(25) == 0 ? 400 : 3);
                });
        faults.put("three sites", HedgingExperiment::spreadOverSites);
        faults.put("saturated", guarantors -> {
            RandomGenerator random = new SplittableRandom(1);
            guarantors.forEach(guarantor -> guarantor.randomDelay =
                    () -> Duration.ofNanos((long) (1e6 * (30 + 25 * random.nextExponential()))));
        });
        faults.entrySet().parallelStream()
                .map(fault -> "%-20s %s"
                        .formatted(
                                fault.getKey(),
                                runScenario(new TestNetwork(1, threshold, size), askAll, fault.getValue())))
                .forEachOrdered(System.out::println);
    }

    private static void spreadOverSites(List<ScriptedGuarantor> guarantors) {
        RandomGenerator random = new SplittableRandom(1);
        int[] roundTripsMillis = {10, 0, 30};
        for (int index = 0; index < guarantors.size(); index++) {
            ScriptedGuarantor guarantor = guarantors.get(index);
            guarantor.delay = Duration.ofMillis(roundTripsMillis[index % 3]);
            guarantor.randomDelay = () -> {
                if (random.nextInt(500) == 0) {
                    guarantor.stall(Duration.ofMillis(80));
                }
                return Duration.ofNanos((long) (1e6 * (4 + 3 * random.nextExponential())));
            };
        }
    }

    private static String runScenario(TestNetwork keys, boolean askAll, Consumer<List<ScriptedGuarantor>> fault) {
        GatewayFixture fixture = new GatewayFixture(1, Map.of("ask_all_guarantors", askAll), 1, keys);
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
        return "accepted %d, votes per payment %.2f, p50 %d, p99 %d, p99.9 %d ms, hedged rounds %d"
                .formatted(
                        acceptedCount,
                        (double) fixture.countRequestedVotes() / PAYMENT_COUNT,
                        latenciesMillis.get(acceptedCount / 2),
                        latenciesMillis.get(acceptedCount * 99 / 100),
                        latenciesMillis.get(acceptedCount * 999 / 1000),
                        fixture.metricsByGateway
                                .get(0)
                                .getCounter("signonce_receiver_hedged_rounds_total", "")
                                .getValue());
    }
}
