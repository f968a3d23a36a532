package org.signonce.cluster.process;

import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.cluster.local.PortReservation;
import org.signonce.cluster.node.NodeContext;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.crypto.SignatureSupport;
import org.signonce.runtime.production.ProductionEnvironment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM compile a node's payment path before the node reports ready. Interpreted, that code carries a few percent of
 * its usual load. A guarantor or gateway therefore runs payments through a {@link WarmUpNetwork} first. The node itself
 * serves meanwhile, so a warm-up never prolongs an outage. A gateway that joins a busy lane uses the lane's payments instead, while its
 * weight rises slowly. See journal/decisions/warm-up.md.
 */
public final class WarmUp {
    /** The system property that limits the warm-up, in seconds; 0 skips it. */
    public static final String TIMEOUT_PROPERTY = "signonce.warmUpSeconds";

    static final Duration TIMEOUT = Duration.ofSeconds(Math.max(0, Integer.getInteger(TIMEOUT_PROPERTY, 45)));

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final String DIRECTORY_NAME = "warm-up";

    /** Enough for the code of a payment to reach the optimizing compiler. That of a batch follows under real load. */
    private static final int PAYMENT_COUNT = 16_000;

    /** Large rounds share the cost of messages and commits. Small ones keep the compiler from assuming large batches. */
    private static final List<Integer> ROUND_SIZES = List.of(64, 1, 128, 16, 96, 3, 160);

    /** Between rounds while the compiler works off its queue. They rerun code that a new class or branch has invalidated. */
    private static final long ROUND_INTERVAL_MILLIS = 100;

    private static final int MAX_PACED_ROUND_SIZE = 16;

    /** The faults follow this share of the payments and then all of them, because the JVM profiles only code that has run often. */
    private static final int FIRST_FAULTS_DIVISOR = 4;

    private static final Duration STALL_DURATION = Duration.ofMillis(400);

    /** The peers of a gateway take its work over after 1 s. */
    private static final Duration CRASH_DURATION = Duration.ofMillis(1_300);

    private static final long READY_POLL_INTERVAL_MILLIS = 50;

    /** The time in which the weight of a gateway that was cold rises to 100. Until then its compiler has not seen all hot code. */
    private static final Duration SLOW_START_DURATION = Duration.ofSeconds(10);

    private static final String WEIGHT_GAUGE = "signonce_gateway_weight_percent";

    private WarmUp() {}

    /** Blocks for about {@link #TIMEOUT} at most. A failure only leaves the node slower at first, so it is logged. */
    static void runWarmUp(NodeContext context, ProductionEnvironment environment) {
        Role role = context.config().role();
        long startNanos = System.nanoTime();
        boolean isSkipped = TIMEOUT.isZero() || role == Role.WATCHTOWER;
        if (!isSkipped) {
            SignatureSupport.warmUp();
        }
        SignatureSupport.describeSlowPaths().forEach(LOG::warn);
        if (isSkipped || role == Role.LEDGER) {
            return;
        }
        try {
            long deadlineNanos = startNanos + TIMEOUT.toNanos();
            BooleanSupplier usesLane = () -> role == Role.GATEWAY && isInBusyLane(environment);
            int paymentCount = usesLane.getAsBoolean()
                    ? 0
                    : runPayments(
                            role,
                            context.getDataDirectory().resolve(DIRECTORY_NAME),
                            PAYMENT_COUNT,
                            () -> System.nanoTime() - deadlineNanos >= 0 || usesLane.getAsBoolean());
            String source = paymentCount + " payments";
            if (usesLane.getAsBoolean()) {
                environment.setWarm(true);
                awaitCompilation(deadlineNanos);
                source = "the lane's payments";
            }
            LOG.info("Warmed up with {} in {} ms", source, (System.nanoTime() - startNanos) / 1_000_000);
        } catch (IOException | RuntimeException exception) {
            LOG.warn("The warm-up failed, so the node is slow until real payments have warmed it up", exception);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** A cold gateway has a reduced weight exactly while its lane is busy and a peer is ready. */
    private static boolean isInBusyLane(ProductionEnvironment environment) {
        return environment.callOnLoop(() -> environment.getMetrics().readGauge(WEIGHT_GAUGE))
                < GatewayWeight.FULL_PERCENT;
    }

    private static void awaitCompilation(long deadlineNanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(Math.min(SLOW_START_DURATION.toNanos(), deadlineNanos - System.nanoTime()));
        var compiler = new CompilerActivity();
        while (compiler.isBusy() && System.nanoTime() - deadlineNanos < 0) {
            Thread.sleep(READY_POLL_INTERVAL_MILLIS);
        }
    }

    /** Returns how many payments succeeded. It uses {@code directory} for the network's files, and deletes it. */
    public static int runPayments(Role role, Path directory, int minPaymentCount, long deadlineNanos)
            throws IOException, InterruptedException {
        return runPayments(role, directory, minPaymentCount, () -> System.nanoTime() - deadlineNanos >= 0);
    }

    private static int runPayments(Role role, Path directory, int minPaymentCount, BooleanSupplier mustStop)
            throws IOException, InterruptedException {
        Topology topology = WarmUpNetwork.createTopology(role);
        Directories.deleteRecursively(directory);
        try (PortReservation ports = PortReservation.reserve(NodeLayout.countNodes(topology), NodeSpec.PORT_COUNT);
                var network = new WarmUpNetwork(directory, topology, ports)) {
            boolean isGateway = role == Role.GATEWAY;
            network.startNodes(
                    isGateway
                            ? network.getDeployment().nodes()
                            : network.getDeployment().listNodes(Role.GUARANTOR, 0));
            var traffic = new WarmUpTraffic(network);
            if (isGateway) {
                traffic.registerParties();
            }
            while (!network.isReady() && !mustStop.getAsBoolean()) {
                Thread.sleep(READY_POLL_INTERVAL_MILLIS);
            }
            int paymentCount = 0;
            int roundIndex = 0;
            int nextFaultsPaymentCount = isGateway ? minPaymentCount / FIRST_FAULTS_DIVISOR : Integer.MAX_VALUE;
            var compiler = new CompilerActivity();
            while ((compiler.isBusy() || paymentCount < minPaymentCount) && !mustStop.getAsBoolean()) {
                int roundSize = ROUND_SIZES.get(roundIndex++ % ROUND_SIZES.size());
                if (paymentCount >= minPaymentCount) {
                    Thread.sleep(ROUND_INTERVAL_MILLIS);
                    roundSize = Math.min(roundSize, MAX_PACED_ROUND_SIZE);
                }
                paymentCount += isGateway ? traffic.submitTaps(roundSize) : traffic.requestVotes(roundSize);
                if (paymentCount >= nextFaultsPaymentCount && !mustStop.getAsBoolean()) {
                    nextFaultsPaymentCount = paymentCount < minPaymentCount ? minPaymentCount : Integer.MAX_VALUE;
                    runFaults(network, traffic);
                }
            }
            return paymentCount;
        } finally {
            Directories.deleteRecursively(directory);
        }
    }

    /** The compiler omits branches that have never run, and discards the code at the first real fault, when the load is highest. */
    private static void runFaults(WarmUpNetwork network, WarmUpTraffic traffic) throws InterruptedException {
        NodeSpec gateway = network.getDeployment().listNodes(Role.GATEWAY).getFirst();
        for (NodeSpec node : List.of(
                gateway, network.getDeployment().listNodes(Role.GUARANTOR).getFirst())) {
            network.stallNode(node, STALL_DURATION);
            traffic.submitTapsInOpenLoop(STALL_DURATION.plus(STALL_DURATION.dividedBy(2)));
        }
        network.crashNode(gateway);
        traffic.submitTapsInOpenLoop(CRASH_DURATION);
        network.startInitializedNode(gateway);
        traffic.submitTapsInOpenLoop(STALL_DURATION);
    }

    private static final class CompilerActivity {
        private static final long SAMPLE_MILLIS = 1_500;
        private static final double IDLE_SHARE = 0.4;

        private final CompilationMXBean compilation = ManagementFactory.getCompilationMXBean();
        private long sampleStartNanos = System.nanoTime();
        private long compilationMillis = compilation.getTotalCompilationTime();
        private boolean isBusy = true;

        boolean isBusy() {
            long elapsedMillis = (System.nanoTime() - sampleStartNanos) / 1_000_000;
            if (elapsedMillis >= SAMPLE_MILLIS) {
                isBusy = compilation.getTotalCompilationTime() - compilationMillis > IDLE_SHARE * elapsedMillis;
                sampleStartNanos = System.nanoTime();
                compilationMillis = compilation.getTotalCompilationTime();
            }
            return isBusy;
        }
    }
}
