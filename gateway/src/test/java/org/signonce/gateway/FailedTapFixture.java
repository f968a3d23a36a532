package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;

/** Production terminals and gateways by default with batches of 30 s. It records each failed tap and counts each request. */
final class FailedTapFixture {
    private static final int TERMINAL_COUNT = 100;
    private static final int PAYER_COUNT = 200;
    private static final Duration TAP_TIMEOUT = Duration.ofMillis(GatewayFixture.TIMEOUT_MILLIS);

    final GatewayFixture network;
    final List<Payer> payers = new ArrayList<>();
    final List<FailedTap> failedTaps = new ArrayList<>();
    int acceptedCount;

    private final int deadlineBatchCount;
    private final RandomGenerator random;
    private final List<Gate> gates = new ArrayList<>();
    private final Map<Integer, Long> requestCountsByMethodId = new HashMap<>();

    private record Gate(TerminalHost host, GatewayCredential credential) {}

    /** @param deadlineHeight the second batch that begins after the failure, or the one that completes 15 s of shorter ones */
    record FailedTap(Spend spend, long deadlineHeight) {}

    /** The terminals ignore the gateways' advice. */
    FailedTapFixture(long seed, int groupCount, int threshold, int committeeSize) {
        this(seed, groupCount, threshold, committeeSize, 30_000);
    }

    FailedTapFixture(long seed, int groupCount, int threshold, int committeeSize, long batchIntervalMillis) {
        deadlineBatchCount = (int) Math.max(2, Math.ceilDiv(15_000, batchIntervalMillis));
        network = new GatewayFixture(
                seed, Map.of(), groupCount, new TestNetwork(seed, threshold, committeeSize), batchIntervalMillis);
        network.takesForwards = true;
        random = network.simulation.getRandom();
        fundPayers();
        for (int index = 0; index < TERMINAL_COUNT; index++) {
            GatewayCredential credential =
                    network.tokens.issueTerminalCredential(network.merchant.getPublicKey(), index);
            TerminalHost host = TerminalHost.open(
                    network.simulation.addClientMachine("terminal-" + index).boot(),
                    network.directory,
                    TerminalConfig.DEFAULT.withThrottle(false),
                    (_, _) -> credential,
                    TerminalObserver.NONE);
            network.simulation.<Integer>await(host::connect);
            gates.add(new Gate(host, credential));
        }
        network.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest()) {
                requestCountsByMethodId.merge(message.request().method().id(), 1L, Long::sum);
            }
        });
    }

    /** Starts taps at random times and gates. */
    void runTaps(int ratePerSecond, int durationSeconds) {
        runAtRandomTimes(ratePerSecond, durationSeconds, () -> startTap(_ -> {}));
    }

    void runAtRandomTimes(int ratePerSecond, int durationSeconds, Runnable task) {
        Duration duration = Duration.ofSeconds(durationSeconds);
        for (int index = 0; index < ratePerSecond * durationSeconds; index++) {
            network.simulation.schedule(Duration.ofNanos(random.nextLong(duration.toNanos())), task);
        }
        network.simulation.runFor(duration);
    }

    /** Passes the payment to {@code onSigned} before the terminal submits it. */
    void startTap(Consumer<Payment> onSigned) {
        Gate gate = gates.get(random.nextInt(TERMINAL_COUNT));
        Tap tap = gate.host.beginTap(gate.credential, GatewayFixture.PRICE);
        Payment payment = payers.get(random.nextInt(PAYER_COUNT)).signInvoice(tap.getInvoice());
        onSigned.accept(payment);
        gate.host.submit(tap, payment, TAP_TIMEOUT, result -> {
            if (result.isAccepted()) {
                acceptedCount++;
            } else {
                long openHeight =
                        network.directory.parameters().getFirstHeightAtOrAfter(network.simulation.getWallMillis());
                failedTaps.add(new FailedTap(payment.spend(), openHeight + deadlineBatchCount));
            }
        });
    }

    /** Runs until every deadline has passed, and returns how many failed taps were not paid back by theirs. */
    long countLateReturns() {
        network.runBatches(deadlineBatchCount + 1);
        List<Spend> spends = failedTaps.stream().map(FailedTap::spend).toList();
        List<SpendStatus> statuses = network.simulation
                .<CallResult<List<SpendStatus>>>await(callback -> network.ledger.getSpendStatuses(spends, callback))
                .getOrThrow();
        assertThat(failedTaps).isNotEmpty();
        return IntStream.range(0, spends.size())
                .filter(index -> !isInTime(statuses.get(index).certificate(), failedTaps.get(index))
                        || !isInTime(statuses.get(index).reversal(), failedTaps.get(index)))
                .count();
    }

    void resetCounts() {
        requestCountsByMethodId.clear();
    }

    long countRequests(Method<?, ?>... methods) {
        return Stream.of(methods)
                .mapToLong(method -> requestCountsByMethodId.getOrDefault(method.id(), 0L))
                .sum();
    }

    private static boolean isInTime(Decision decision, FailedTap tap) {
        return decision != null && decision.height() <= tap.deadlineHeight;
    }

    private void fundPayers() {
        List<SigningKey> keys =
                Stream.generate(network.keys::createKey).limit(PAYER_COUNT).toList();
        long fallbackTimeMillis = network.simulation.getWallMillis() + GatewayFixture.LOCK_LIFETIME_MILLIS;
        List<LockOrder> orders = keys.stream()
                .map(key -> new LockOrder(
                        new LockTerms(key.getPublicKey(), 0, fallbackTimeMillis), GatewayFixture.LOCK_AMOUNT))
                .toList();
        List<Lock> locks = network.submitOperation(new Operation.FundLocks(orders), network.keys.issuerKey)
                .getFundedLocks(network.keys.networkId);
        network.runBatches(3);
        for (int index = 0; index < PAYER_COUNT; index++) {
            SigningKey key = keys.get(index);
            Hash lockId = locks.get(index).computeId(network.keys.networkId);
            LockStatus status = network.simulation
                    .<CallResult<LockStatus>>await(
                            callback -> network.ledger.getLock(0, key.getPublicKey(), lockId, callback))
                    .getOrThrow();
            payers.add(network.new Payer(key, new ProvenLock(status.lock(), status.proof())));
        }
    }
}
