package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.AcquirerSecrets;
import org.signonce.protocol.Committee;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.common.Counters;

/** What all parts of one run share: the simulation, the keys, the directory and the hosts that faults may hit. */
public final class Testbed {
    static final String ACQUIRER = "acquirer";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(700);

    public final Simulation simulation;
    public final RandomGenerator random;
    public final NetworkScenario scenario;
    public final NetworkId networkId;
    public final SigningKey ledgerKey;
    public final SigningKey issuerKey;
    public final List<SigningKey> operatorKeys;
    public final AcquirerSecrets acquirerSecrets;
    public final NetworkDirectory directory;
    public final List<Host> hosts = new ArrayList<>();
    public final Counters counters = new Counters();
    final FaultHistory faultHistory;

    /** The key that the gateways hold. */
    public SigningKey reversalKey;

    /** In a run without random faults, the node that is down during the traffic. If null, a watchtower may be. */
    @Nullable
    String stoppedHostName;

    /** If not empty, random faults hit only these nodes. Two gateways, a watchtower and the equivocators must remain. */
    Set<String> faultTargetNames = Set.of();

    /** If set, each of the random faults hits one node and ends before the next, so that no target has to remain. */
    boolean areFaultsSequential;

    /** Whether the run has a third merchant, whose taps are holds. */
    public boolean hasHotel;

    /** Whether money enters and leaves by bank reference during the traffic. */
    public boolean hasBank;
    /** Whether the run has further shoppers, which are recovered and frozen. */
    public boolean hasSupportDesk;

    /** Present once a run with {@link #hasSupportDesk} has started. */
    @Nullable
    SupportDesk supportDesk;

    /** Whether each colluder also sends the messages of an {@link OperatorFuzzer}. */
    boolean hasOperatorFuzzer;
    /** Whether the issuer sets a largest lock before the traffic. */
    public boolean hasLockLimit;

    /** If set, the watchtowers forget a vote after a second, as they do after 15 s at the peak rate. */
    boolean hasShortVoteRetention;

    /** Wraps the environment of each process on a {@link Host}, so that a test can inject a defect. */
    public BiFunction<Endpoint, Environment, Environment> environmentDecorator = (_, environment) -> environment;

    public Testbed(long seed, Function<RandomGenerator, NetworkScenario> scenarioSource) {
        networkId = new NetworkId(Hash.createRandom(new SplittableRandom(seed)));
        simulation = new Simulation(seed, networkId);
        random = simulation.getRandom();
        faultHistory = new FaultHistory(simulation);
        scenario = scenarioSource.apply(random);
        ledgerKey = SigningKey.generate(random);
        issuerKey = SigningKey.generate(random);
        operatorKeys = Stream.generate(() -> SigningKey.generate(random))
                .limit(scenario.operators().getCount())
                .toList();
        byte[] tokenSecret = TokenAuthority.generateSecret(random);
        reversalKey = SigningKey.generate(random);
        acquirerSecrets = new AcquirerSecrets(tokenSecret, () -> reversalKey);
        directory = createDirectory();
    }

    private NetworkDirectory createDirectory() {
        List<PublicKey> keys =
                operatorKeys.stream().map(SigningKey::getPublicKey).toList();
        return new NetworkDirectory(
                new NetworkParameters(
                        networkId,
                        ledgerKey.getPublicKey(),
                        issuerKey.getPublicKey(),
                        Simulation.START_WALL_MILLIS,
                        NetworkScenario.BATCH_INTERVAL_MILLIS,
                        scenario.settings().confirmationDepth(),
                        NetworkScenario.ACCEPT_MARGIN_MILLIS,
                        scenario.settings().lockLifetimeMillis()),
                List.of(),
                IntStream.range(0, keys.size())
                        .mapToObj(index -> new NetworkDirectory.Operator(
                                "operator-" + index,
                                keys.get(index),
                                createEndpoints(
                                        "operator-" + index,
                                        "guarantor-" + index,
                                        isDishonest(keys.get(index)) ? 1 : 4)))
                        .toList(),
                IntStream.range(0, scenario.operators().committeeCount())
                        .mapToObj(id -> new Committee(
                                id,
                                keys.subList(id, id + scenario.operators().committeeSize()),
                                scenario.operators().threshold()))
                        .toList(),
                IntStream.range(0, scenario.settings().ledgerPartitionCount())
                        .mapToObj(index -> createEndpoints("ledger", "ledger-" + index, 2))
                        .map(pair -> new NetworkDirectory.LedgerPartition(pair.getFirst(), pair.getLast()))
                        .toList(),
                Stream.of("gateway", "gateway-b")
                        .limit(scenario.settings().gatewayGroupCount())
                        .map(prefix -> new NetworkDirectory.GatewayGroup(createEndpoints(ACQUIRER, prefix, 3)))
                        .toList(),
                List.of(new NetworkDirectory.WatchtowerGroup(createEndpoints("watchtower", "watchtower", 2))));
    }

    private static List<Endpoint> createEndpoints(String organization, String hostPrefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Endpoint(organization, hostPrefix + "-" + index, 7000))
                .toList();
    }

    public SimulatedMachine getMachine(Endpoint endpoint) {
        return Objects.requireNonNull(simulation.getMachines().get(endpoint), () -> "no machine serves " + endpoint);
    }

    boolean isDishonest(PublicKey operator) {
        return listColluders().contains(operator);
    }

    List<PublicKey> listColluders() {
        return operatorKeys.stream()
                .limit(scenario.operators().colluderCount())
                .map(SigningKey::getPublicKey)
                .toList();
    }

    List<Endpoint> listGateways() {
        return directory.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .toList();
    }

    List<Host> listHosts(Predicate<Endpoint> condition) {
        return hosts.stream()
                .filter(host -> condition.test(host.machine.getEndpoint()))
                .toList();
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    Duration drawDelay(long maxMillis) {
        return Duration.ofNanos(random.nextLong(maxMillis * 1_000_000));
    }

    /** Polls until {@code check} returns null; fails with its last description of a mismatch after {@code timeout}. */
    void awaitMatch(Duration timeout, Supplier<@Nullable String> check) {
        long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
        for (String mismatch = check.get(); mismatch != null; mismatch = check.get()) {
            if (simulation.getNowNanos() > deadlineNanos) {
                throw simulation.createFailure(mismatch + " (after waiting " + timeout + ")", null);
            }
            simulation.runFor(POLL_INTERVAL);
        }
    }

    /** Runs {@code action} at random times, {@code meanGapMillis} apart, for the duration of the traffic. */
    void repeatDuringTraffic(long meanGapMillis, Runnable action) {
        Duration end = Duration.ofMillis(NetworkScenario.TRAFFIC_MILLIS);
        for (Duration delay = drawDelay(2 * meanGapMillis);
                delay.compareTo(end) < 0;
                delay = delay.plus(drawDelay(2 * meanGapMillis))) {
            simulation.schedule(delay, action);
        }
    }

    /** Fails the run unless {@code condition} holds. */
    void require(boolean condition, Supplier<String> violation) {
        if (!condition) {
            throw simulation.createFailure(violation.get(), null);
        }
    }

    /** Returns whether random faults can make the ledger unavailable, which suspends the deadlines that depend on it. */
    boolean canLedgerFail() {
        return !scenario.faults().isEmpty()
                && (faultTargetNames.isEmpty()
                        || faultTargetNames.stream().anyMatch(name -> name.startsWith("ledger")));
    }
}
