package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;

/**
 * Compares ways to ask and to hedge, in virtual time, for journal/decisions/ask-all-or-hedge.md and journal/decisions/hedge-after-the-others.md. Each
 * operator answers in 2 ms plus an exponential 3 ms, and stalls for 100 ms in 1% of its answers. A fault begins after the first
 * tenth of the payments. In the cases with three sites the operators are 0 to 30 ms away, and each instead pauses for 80 ms about
 * every 5 s. In the loaded ones, each answer takes an exponential 8 ms, and all share a further delay that changes every 200 ms.
 */
public final class HedgingExperiment {
    private static final int PAYMENT_COUNT = 10_000;
    private static final Duration PAYMENT_INTERVAL = Duration.ofMillis(5);

    /** An operator is in the quorum of a window of this many payments if it is asked for most of them. */
    private static final int WINDOW_PAYMENT_COUNT = 20;

    private interface Fault {
        void apply(GatewayFixture fixture, List<ScriptedGuarantor> busiestFirst);
    }

    private HedgingExperiment() {}

    /** {@code arguments} are k, n, and optionally {@code ask-all}. */
    public static void main(String[] arguments) {
        int threshold = Integer.parseInt(arguments[0]);
        int size = Integer.parseInt(arguments[1]);
        boolean askAll = List.of(arguments).contains("ask-all");
        Map<String, Fault> faults = new LinkedHashMap<>();
        faults.put("healthy", (_, _) -> {});
        faults.put("one slow by 150 ms", (_, busiest) -> busiest.getFirst().delay = Duration.ofMillis(150));
        for (Behavior behavior : List.of(Behavior.SILENT, Behavior.FALSE_REFUSALS)) {
            faults.put("n-k " + behavior, (_, guarantors) -> {
                List<ScriptedGuarantor> shuffled = new ArrayList<>(guarantors);
                Collections.shuffle(shuffled, new SplittableRandom(1));
                shuffled.subList(threshold, size).forEach(guarantor -> guarantor.behavior = behavior);
            });
        }
        faults.put(
                "one stalls in 4%",
                (_, busiest) -> {
                    RandomGenerator random = new SplittableRandom(1);
                    busiest.getFirst().randomDelay = () -> Duration.ofMillis(random.nextInt(25) == 0 ? 400 : 3);
                });
        faults.put("three sites", (_, guarantors) -> spreadOverSites(guarantors));
        faults.put("saturated", (_, guarantors) -> {
            RandomGenerator random = new SplittableRandom(1);
            guarantors.forEach(guarantor -> guarantor.randomDelay =
                    () -> Duration.ofNanos((long) (1e6 * (30 + 25 * random.nextExponential()))));
        });
        faults.put("loaded sites", HedgingExperiment::loadSites);
        faults.put("loaded, pauses", (fixture, guarantors) -> {
            loadSites(fixture, guarantors);
            pauseInTurn(fixture.simulation.addClientMachine("faults").boot(), guarantors);
        });
        faults.put("loaded, k usable", (fixture, guarantors) -> {
            loadSites(fixture, guarantors);
            guarantors.getFirst().delay = Duration.ofMillis(100);
            // The operators of the second site go first, then others.
            List<ScriptedGuarantor> lost = IntStream.range(1, size)
                    .boxed()
                    .sorted(Comparator.comparing(index -> index % 3 != 1))
                    .limit(size - threshold)
                    .map(guarantors::get)
                    .toList();
            fixture.simulation
                    .addClientMachine("faults")
                    .boot()
                    .schedule(
                            Duration.ofSeconds(20),
                            () -> lost.forEach(guarantor -> guarantor.behavior = Behavior.SILENT));
        });
        faults.entrySet().parallelStream()
                .map(fault -> "%-20s %s"
                        .formatted(
                                fault.getKey(),
                                runScenario(new TestNetwork(1, threshold, size), askAll, fault.getValue())))
                .forEachOrdered(System.out::println);
    }

    private static void loadSites(GatewayFixture fixture, List<ScriptedGuarantor> guarantors) {
        RandomGenerator random = new SplittableRandom(1);
        int[] roundTripsMillis = {2, 20, 30};
        for (int index = 0; index < guarantors.size(); index++) {
            guarantors.get(index).delay = Duration.ofMillis(roundTripsMillis[index % 3]);
            guarantors.get(index).randomDelay = () -> {
                double sharedMillis = 20 * new SplittableRandom(fixture.getNowMillis() / 200).nextExponential();
                return Duration.ofNanos((long) (1e6 * (6 + Math.min(sharedMillis, 80) + 8 * random.nextExponential())));
            };
        }
    }

    /** Pauses one operator for 50 ms to 3 s, and the next one 0.5 s after it resumes. */
    private static void pauseInTurn(Environment environment, List<ScriptedGuarantor> guarantors) {
        RandomGenerator random = new SplittableRandom(2);
        long startMillis = 3_000;
        while (startMillis < PAYMENT_COUNT * PAYMENT_INTERVAL.toMillis()) {
            ScriptedGuarantor guarantor = guarantors.get(random.nextInt(guarantors.size()));
            Duration pause = Duration.ofMillis((long) (50 * Math.pow(60, random.nextDouble())));
            environment.schedule(Duration.ofMillis(startMillis), () -> guarantor.stall(pause));
            startMillis += pause.toMillis() + 500;
        }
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

    private static String runScenario(TestNetwork keys, boolean askAll, Fault fault) {
        GatewayFixture fixture = new GatewayFixture(1, Map.of("ask_all_guarantors", askAll), 1, keys);
        RandomGenerator random = fixture.simulation.getRandom();
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.randomDelay = () -> Duration.ofNanos(
                    (long) (1e6 * (2 + 3 * random.nextExponential() + (random.nextInt(100) == 0 ? 100 : 0))));
        }
        List<Payer> payers = Stream.generate(fixture::createPayer).limit(16).toList();
        List<Long> latenciesMillis = new ArrayList<>();
        int[] previousCounts = new int[fixture.guarantors.size()];
        BitSet quorum = new BitSet();
        int entryCount = 0;
        for (int index = 0; index < PAYMENT_COUNT; index++) {
            for (int member = 0; index % WINDOW_PAYMENT_COUNT == 0 && member < previousCounts.length; member++) {
                int requestedCount = fixture.guarantors.get(member).requestedCount;
                boolean isInQuorum = requestedCount - previousCounts[member] > WINDOW_PAYMENT_COUNT / 2;
                entryCount += isInQuorum && !quorum.get(member) && index > PAYMENT_COUNT / 10 ? 1 : 0;
                quorum.set(member, isInQuorum);
                previousCounts[member] = requestedCount;
            }
            if (index == PAYMENT_COUNT / 10) {
                fault.apply(
                        fixture,
                        fixture.guarantors.stream()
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
        return "accepted %d, votes per payment %.2f, p50 %d, p99 %d, p99.9 %d, max %d ms, quorum entries %d, hedged rounds %d"
                .formatted(
                        acceptedCount,
                        (double) fixture.countRequestedVotes() / PAYMENT_COUNT,
                        latenciesMillis.get(acceptedCount / 2),
                        latenciesMillis.get(acceptedCount * 99 / 100),
                        latenciesMillis.get(acceptedCount * 999 / 1000),
                        latenciesMillis.getLast(),
                        entryCount,
                        fixture.metricsByGateway
                                .get(0)
                                .getCounter("signonce_receiver_hedged_rounds_total", "")
                                .getValue());
    }
}
