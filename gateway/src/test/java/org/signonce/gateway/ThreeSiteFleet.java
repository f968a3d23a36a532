package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.replication.HomeMethods;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.CpuCosts;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedEnvironment;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/**
 * The full-size network with a hundredth of its terminals: six lanes in three sites, production gateways and
 * SDK terminals, and a tenth of the terminals without the SDK. Each terminal taps as often as a real one, and the latencies and the
 * gateways' utilization are those of journal/measurements/where-the-time-goes.md. Gateway i is in lane i / 3 and in site i mod 3.
 */
final class ThreeSiteFleet {
    static final int SITE_COUNT = 3;
    static final int LANE_COUNT = Integer.getInteger("signonce.gateway.lanes", 6);

    private static final int TERMINAL_COUNT = 150;
    private static final int PLAIN_TERMINAL_COUNT = TERMINAL_COUNT / 10;
    private static final double TAPS_PER_TERMINAL_SECOND = 8.6;
    private static final int PAYERS_PER_LANE = 3;
    private static final Duration TAP_TIMEOUT = Duration.ofMillis(GatewayFixture.TIMEOUT_MILLIS);
    private static final double RETRY_RATIO = 0.8;
    private static final int MAX_RETRIES = 2;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** A gateway is about 45% busy with its own share of the taps. */
    private static final CpuCosts GATEWAY_COSTS = new CpuCosts(60_000, 700, 20_000);

    private static final CpuCosts COLD_GATEWAY_COSTS = new CpuCosts(120_000, 1_400, 40_000);

    /** The third of five such delays has a median of 49 ms and a 99th percentile of 97 ms. */
    private static final double MEDIAN_VOTE_MILLIS = 48;

    private static final double VOTE_LOG_DEVIATION = 0.55;

    final GatewayFixture fixture;
    final Simulation simulation;

    private final RandomGenerator random;
    private final Map<Endpoint, Integer> sitesByEndpoint = new HashMap<>();
    private final List<Payer> payers = new ArrayList<>();
    private final List<Gate> gates = new ArrayList<>();
    private final List<Attempt> attempts = new ArrayList<>();
    private final Map<String, Integer> requestCountsByMethod = new TreeMap<>();
    private final long startMillis;

    @FunctionalInterface
    private interface Gate {
        /** Runs one of the two tasks. */
        void submitTap(Payer payer, Runnable onAccepted, Runnable onFailed);
    }

    /** A tap or its retry. {@code startMillis} counts from the start of the load. */
    record Attempt(int site, boolean usesSdk, long startMillis, long latencyMillis, boolean isAccepted) {}

    ThreeSiteFleet(long seed) {
        fixture = new GatewayFixture(
                seed, Map.of("ask_all_guarantors", true, "batch_interval_micros", 20_000), LANE_COUNT);
        fixture.takesForwards = true;
        simulation = fixture.simulation;
        random = simulation.getRandom();
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.recordsSpends = false;
            guarantor.randomDelay = () -> Duration.ofNanos(
                    (long) (1e6 * MEDIAN_VOTE_MILLIS * Math.exp(VOTE_LOG_DEVIATION * random.nextGaussian())));
        }
        for (int index = 0; index < fixture.gateways.length; index++) {
            sitesByEndpoint.put(fixture.getGateway(index), index % SITE_COUNT);
            getGatewayMachine(index).setCpuCosts(GATEWAY_COSTS);
            getGatewayMachine(index).setSegmentBytes(1 << 18);
            getGatewayMachine(index).setDiskLatency(DelayRange.ofMillis(1, 5));
            getGatewayMachine(index).setOffloadLatency(DelayRange.ofMillis(1, 5));
        }
        connectSites(0, 1, 10);
        connectSites(0, 2, 20);
        connectSites(1, 2, 30);
        // This takes long enough for the gateways to learn their round trips.
        createPayers();
        IntStream.range(0, TERMINAL_COUNT).forEach(this::addTerminal);
        startMillis = fixture.getNowMillis();
        simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.source().host().startsWith("terminal")) {
                requestCountsByMethod.merge(message.request().method().name(), 1, Integer::sum);
            } else if (message.isRequest() && message.hasMethod(HomeMethods.DECIDE)) {
                boolean isInSite =
                        sitesByEndpoint.get(message.source()).equals(sitesByEndpoint.get(message.destination()));
                requestCountsByMethod.merge(
                        isInSite ? "decisions in the site" : "decisions elsewhere", 1, Integer::sum);
            }
        });
    }

    private void createPayers() {
        int[] countsByLane = new int[LANE_COUNT];
        while (payers.size() < PAYERS_PER_LANE * LANE_COUNT) {
            Payer payer = fixture.createPayer();
            int lane =
                    fixture.directory.getRangeIndex(payer.signPayment().spend().partitionKey(), LANE_COUNT);
            if (countsByLane[lane]++ < PAYERS_PER_LANE) {
                payers.add(payer);
            }
        }
    }

    private void connectSites(int firstSite, int secondSite, int roundTripMillis) {
        simulation
                .getNetwork()
                .delayMessages(
                        message -> {
                            int source = sitesByEndpoint.getOrDefault(message.source(), -1);
                            int destination = sitesByEndpoint.getOrDefault(message.destination(), -1);
                            return Math.min(source, destination) == firstSite
                                    && Math.max(source, destination) == secondSite;
                        },
                        Duration.ofMillis(roundTripMillis).dividedBy(2));
    }

    private void addTerminal(int index) {
        SimulatedMachine machine = simulation.addClientMachine("terminal-" + index);
        machine.setDiskLatency(DelayRange.ofMillis(2, 10));
        sitesByEndpoint.put(machine.getEndpoint(), index % SITE_COUNT);
        GatewayCredential credential = fixture.tokens.issueTerminalCredential(fixture.merchant.getPublicKey(), index);
        gates.add(
                index < PLAIN_TERMINAL_COUNT
                        ? createPlainGate(machine.boot(), credential, index)
                        : createSdkGate(machine.boot(), credential));
    }

    private Gate createPlainGate(Environment environment, GatewayCredential credential, int index) {
        List<Endpoint> members = new ArrayList<>(fixture.directory
                .gatewayGroups()
                .get(index / SITE_COUNT % LANE_COUNT)
                .members());
        Collections.rotate(members, -index);
        return new PlainTerminal(environment, credential, members)::submitTap;
    }

    private Gate createSdkGate(Environment environment, GatewayCredential credential) {
        TerminalHost host = TerminalHost.open(
                environment, fixture.directory, TerminalConfig.DEFAULT, (_, _) -> credential, TerminalObserver.NONE);
        simulation.<Integer>await(host::connect);
        return (payer, onAccepted, onFailed) -> {
            if (host.hasCapacity()) {
                Tap tap = host.beginTap(credential, GatewayFixture.PRICE);
                host.submit(
                        tap,
                        payer.signInvoice(tap.getInvoice()),
                        TAP_TIMEOUT,
                        result -> (result.isAccepted() ? onAccepted : onFailed).run());
            } else {
                onFailed.run();
            }
        };
    }

    /** Lets shoppers arrive for {@code durationSeconds}. The last of their taps are undecided until {@link #finishTaps}. */
    void runLoad(int durationSeconds) {
        Duration duration = Duration.ofSeconds(durationSeconds);
        for (int index = 0; index < TERMINAL_COUNT * TAPS_PER_TERMINAL_SECOND * durationSeconds; index++) {
            simulation.schedule(
                    Duration.ofNanos(random.nextLong(duration.toNanos())),
                    () -> startTap(random.nextInt(TERMINAL_COUNT), 0));
        }
        simulation.runFor(duration);
    }

    void finishTaps() {
        simulation.runFor(TAP_TIMEOUT.plus(RETRY_DELAY).multipliedBy(MAX_RETRIES + 1));
    }

    private void startTap(int gateIndex, int retryCount) {
        long tapMillis = fixture.getNowMillis();
        gates.get(gateIndex)
                .submitTap(
                        payers.get(random.nextInt(payers.size())), () -> addAttempt(gateIndex, tapMillis, true), () -> {
                            addAttempt(gateIndex, tapMillis, false);
                            if (retryCount < MAX_RETRIES && random.nextDouble() < RETRY_RATIO) {
                                simulation.schedule(RETRY_DELAY, () -> startTap(gateIndex, retryCount + 1));
                            }
                        });
    }

    private void addAttempt(int gateIndex, long tapMillis, boolean isAccepted) {
        attempts.add(new Attempt(
                gateIndex % SITE_COUNT,
                gateIndex >= PLAIN_TERMINAL_COUNT,
                tapMillis - startMillis,
                fixture.getNowMillis() - tapMillis,
                isAccepted));
    }

    /** Returns the attempts that started from {@code fromSeconds} until {@code toSeconds} after the start of the load. */
    List<Attempt> listAttempts(int fromSeconds, int toSeconds) {
        return attempts.stream()
                .filter(attempt ->
                        attempt.startMillis >= 1_000L * fromSeconds && attempt.startMillis < 1_000L * toSeconds)
                .toList();
    }

    void resetRequestCounts() {
        requestCountsByMethod.clear();
        fixture.guarantors.forEach(guarantor -> guarantor.requestedCount = 0);
    }

    /** Returns how many requests the terminals have sent, and how many decisions and votes the gateways have requested, since the last reset. */
    Map<String, Integer> getRequestCountsByMethod() {
        Map<String, Integer> counts = new TreeMap<>(requestCountsByMethod);
        counts.put("votes at one operator", fixture.guarantors.getFirst().requestedCount);
        return counts;
    }

    /** Returns the mean time that the accepted payments have spent in {@code stage}. */
    double computeStageMillis(String stage) {
        return 1e3
                * sumMetric("signonce_gateway_stage_seconds_sum{stage=\"" + stage + "\"}")
                / sumMetric("signonce_gateway_stage_seconds_count{stage=\"" + stage + "\"}");
    }

    private double sumMetric(String sampleName) {
        return fixture.metricsByGateway.values().stream()
                .mapToDouble(metrics -> metrics.collectSamples().getOrDefault(sampleName, 0.0))
                .sum();
    }

    static double computeSuccessRatio(Stream<Attempt> selected) {
        return selected.mapToInt(attempt -> attempt.isAccepted ? 1 : 0)
                .average()
                .orElseThrow();
    }

    static String describeAttempts(List<Attempt> selected) {
        long[] latenciesMillis = selected.stream()
                .filter(Attempt::isAccepted)
                .mapToLong(Attempt::latencyMillis)
                .sorted()
                .toArray();
        return "%d of %d failed (%d without the SDK), mean %.0f ms, p99 %d ms"
                .formatted(
                        selected.size() - latenciesMillis.length,
                        selected.size(),
                        selected.stream()
                                .filter(Predicate.not(Attempt::isAccepted).and(attempt -> !attempt.usesSdk))
                                .count(),
                        Arrays.stream(latenciesMillis).average().orElseThrow(),
                        latenciesMillis[latenciesMillis.length * 99 / 100]);
    }

    SimulatedMachine getGatewayMachine(int index) {
        return fixture.gatewayMachines.get(index);
    }

    /** Pauses the gateways of {@code site}. Without its operators, a quorum takes 15 ms longer. */
    Cancellable pauseSite(int site) {
        List<SimulatedMachine> machines = IntStream.range(0, LANE_COUNT)
                .mapToObj(lane -> getGatewayMachine(SITE_COUNT * lane + site))
                .toList();
        machines.forEach(SimulatedMachine::pause);
        Cancellable voteDelay = delayVotes(15);
        return () -> {
            machines.forEach(SimulatedMachine::resume);
            voteDelay.cancel();
        };
    }

    Cancellable delayVotes(int delayMillis) {
        fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ofMillis(delayMillis));
        return () -> fixture.guarantors.forEach(guarantor -> guarantor.delay = Duration.ZERO);
    }

    /** Starts a stopped gateway, which has half of its speed for {@code warmUpSeconds}. */
    void startColdGateway(int index, int warmUpSeconds) {
        SimulatedMachine machine = getGatewayMachine(index);
        machine.setCpuCosts(COLD_GATEWAY_COSTS);
        fixture.startGateway(index);
        SimulatedEnvironment environment = machine.getEnvironment();
        environment.setWarm(false);
        simulation.schedule(Duration.ofSeconds(warmUpSeconds), () -> {
            machine.setCpuCosts(GATEWAY_COSTS);
            environment.setWarm(true);
        });
    }

    /** Makes the host withhold {@code withheldShare} of a gateway's CPU time, in slices of a twentieth to all of {@code maxSliceMillis}. */
    Cancellable starveGateway(int index, double withheldShare, int maxSliceMillis) {
        boolean[] isCancelled = {false};
        scheduleSlice(getGatewayMachine(index), withheldShare, 1_000L * maxSliceMillis, isCancelled);
        return () -> isCancelled[0] = true;
    }

    private void scheduleSlice(SimulatedMachine machine, double withheldShare, long maxMicros, boolean[] isCancelled) {
        if (!isCancelled[0]) {
            long pausedMicros = random.nextLong(maxMicros / 20, maxMicros);
            long runningMicros =
                    (long) (random.nextLong(maxMicros / 20, maxMicros) * (1 - withheldShare) / withheldShare);
            machine.pause();
            simulation.schedule(Duration.ofNanos(1_000 * pausedMicros), machine::resume);
            simulation.schedule(
                    Duration.ofNanos(1_000 * (pausedMicros + runningMicros)),
                    () -> scheduleSlice(machine, withheldShare, maxMicros, isCancelled));
        }
    }
}
