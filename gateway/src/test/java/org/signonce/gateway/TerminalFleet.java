package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.simulated.CpuCosts;

/** Open-loop shoppers at separate production terminals, against three gateways and scripted guarantors. */
final class TerminalFleet {
    private static final int TERMINAL_COUNT = 300;
    private static final int PAYER_COUNT = 150;

    private static final Duration TAP_TIMEOUT = Duration.ofMillis(GatewayFixture.TIMEOUT_MILLIS);
    private static final double RETRY_RATIO = 0.8;
    private static final int MAX_RETRIES = 2;
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    final GatewayFixture fixture;

    private final int capacityPerSecond;
    private final RandomGenerator random;
    private final List<Payer> payers = new ArrayList<>();
    private final List<Gate> gates = new ArrayList<>();
    private Interval interval = new Interval(1);

    /** The tier whose CPU limits the throughput. */
    @SuppressWarnings("ImmutableEnumChecker")
    enum Bottleneck {
        GATEWAYS(1_600, new CpuCosts(100_000, 400, 20_000), CpuCosts.NONE),
        GUARANTORS(1_000, new CpuCosts(25_000, 100, 5_000), new CpuCosts(100_000, 4_000, 0));

        final int capacityPerSecond;
        private final CpuCosts gatewayCosts;
        private final CpuCosts guarantorCosts;

        Bottleneck(int capacityPerSecond, CpuCosts gatewayCosts, CpuCosts guarantorCosts) {
            this.capacityPerSecond = capacityPerSecond;
            this.gatewayCosts = gatewayCosts;
            this.guarantorCosts = guarantorCosts;
        }

        void applyCosts(GatewayFixture fixture) {
            fixture.gatewayMachines.forEach(machine -> machine.setCpuCosts(gatewayCosts));
            fixture.guarantors.forEach(guarantor ->
                    fixture.simulation.getMachines().get(guarantor.endpoint).setCpuCosts(guarantorCosts));
        }
    }

    private record Gate(TerminalHost host, GatewayCredential credential) {}

    /** The attempts that started in one interval, including retries. They are decided one tap timeout after its end. */
    static final class Interval {
        private final int durationSeconds;
        private int attemptedCount;
        private int acceptedCount;
        private final List<Long> latenciesMillis = new ArrayList<>();

        private Interval(int durationSeconds) {
            this.durationSeconds = durationSeconds;
        }

        double getSuccessRatio() {
            return (double) acceptedCount / attemptedCount;
        }

        double getGoodputPerSecond() {
            return (double) acceptedCount / durationSeconds;
        }

        /** Returns the latency within which {@code share} of the accepted taps were decided. */
        long getLatencyMillis(double share) {
            return latenciesMillis.stream()
                    .sorted()
                    .skip((long) (share * Math.max(0, acceptedCount - 1)))
                    .findFirst()
                    .orElse(0L);
        }

        @Override
        public String toString() {
            return "%d of %d taps failed, p50 %d ms, p99 %d ms, max %d ms"
                    .formatted(
                            attemptedCount - acceptedCount,
                            attemptedCount,
                            getLatencyMillis(0.5),
                            getLatencyMillis(0.99),
                            getLatencyMillis(1));
        }
    }

    /** Busy guarantors are all asked, so that their capacity does not depend on how evenly gateways choose among them. */
    TerminalFleet(Bottleneck bottleneck, double ignoreAdviceShare) {
        this(
                new GatewayFixture(1, Map.of("ask_all_guarantors", bottleneck == Bottleneck.GUARANTORS)),
                bottleneck.capacityPerSecond,
                ignoreAdviceShare);
        bottleneck.applyCosts(fixture);
    }

    /** Without CPU costs. {@code capacityPerSecond} is then only the unit of the load. */
    TerminalFleet(GatewayFixture fixture, int capacityPerSecond, double ignoreAdviceShare) {
        this(fixture, capacityPerSecond, ignoreAdviceShare, _ -> fixture.directory);
    }

    TerminalFleet(
            GatewayFixture fixture,
            int capacityPerSecond,
            double ignoreAdviceShare,
            IntFunction<NetworkDirectory> directoryByTerminal) {
        this.fixture = fixture;
        fixture.takesForwards = true;
        this.capacityPerSecond = capacityPerSecond;
        random = fixture.simulation.getRandom();
        // Equally many payers prefer each gateway, so that the capacity does not depend on the seed.
        while (payers.size() < PAYER_COUNT) {
            Payer payer = fixture.createPayer();
            if (fixture.directory.getRangeIndex(payer.signPayment().spend().partitionKey(), 3) == payers.size() % 3) {
                payers.add(payer);
            }
        }
        for (int index = 0; index < TERMINAL_COUNT; index++) {
            GatewayCredential credential =
                    fixture.tokens.issueTerminalCredential(fixture.merchant.getPublicKey(), index);
            TerminalHost host = TerminalHost.open(
                    fixture.simulation.addClientMachine("terminal-" + index).boot(),
                    directoryByTerminal.apply(index),
                    TerminalConfig.DEFAULT.withThrottle(index >= ignoreAdviceShare * TERMINAL_COUNT),
                    (_, _) -> credential,
                    TerminalObserver.NONE);
            fixture.simulation.<Integer>await(host::connect);
            gates.add(new Gate(host, credential));
        }
    }

    /** Lets new shoppers arrive at {@code load} times the capacity. Their retries add to that rate. */
    Interval runLoad(double load, int durationSeconds) {
        interval = new Interval(durationSeconds);
        Duration duration = Duration.ofSeconds(durationSeconds);
        for (int index = 0; index < load * capacityPerSecond * durationSeconds; index++) {
            fixture.simulation.schedule(
                    Duration.ofNanos(random.nextLong(duration.toNanos())),
                    () -> startTap(random.nextInt(TERMINAL_COUNT), 0));
        }
        fixture.simulation.runFor(duration);
        return interval;
    }

    int countPendingReversals() {
        return gates.stream()
                .mapToInt(gate -> gate.host.getPendingReversalCount())
                .sum();
    }

    private void startTap(int gateIndex, int retryCount) {
        Interval startInterval = interval;
        startInterval.attemptedCount++;
        Gate gate = gates.get(gateIndex);
        if (!gate.host.hasCapacity()) {
            scheduleRetry(gateIndex, retryCount);
            return;
        }
        Tap tap = gate.host.beginTap(gate.credential, GatewayFixture.PRICE);
        Payment payment = payers.get(random.nextInt(PAYER_COUNT)).signInvoice(tap.getInvoice());
        long startMillis = fixture.getNowMillis();
        gate.host.submit(tap, payment, TAP_TIMEOUT, result -> {
            if (result.isAccepted()) {
                startInterval.acceptedCount++;
                startInterval.latenciesMillis.add(fixture.getNowMillis() - startMillis);
            } else {
                scheduleRetry(gateIndex, retryCount);
            }
        });
    }

    /** Half of the retries are at the adjacent gate. */
    private void scheduleRetry(int gateIndex, int retryCount) {
        if (retryCount < MAX_RETRIES && random.nextDouble() < RETRY_RATIO) {
            fixture.simulation.schedule(RETRY_DELAY, () -> startTap(gateIndex ^ random.nextInt(2), retryCount + 1));
        }
    }
}
