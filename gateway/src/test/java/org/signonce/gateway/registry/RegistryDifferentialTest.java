package org.signonce.gateway.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.SourceMutant;
import org.signonce.gateway.table.TableReplicator;
import org.signonce.gateway.table.VersionedTable;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.RecordLog;

/**
 * Sends random requests to the registries of simulated gateways while they crash, lose disks and are cut off, and compares what
 * each gateway enforces with a plain map. A request is repeated until it succeeds, and old requests are replayed.
 */
class RegistryDifferentialTest {
    private static final int STEP_COUNT = 60;
    /** With its name, each terminal has two entries, so this many exceed one page. */
    private static final int BULK_SIZE = 1100;

    private record Request(String id, List<AcquirerRegistry.Change> changes) {}

    private record State(String name, long maxAmount, boolean isRevoked, long keyVersion) {}

    private final class Gateway {
        final TokenAuthority tokens = new TokenAuthority(new byte[TokenAuthority.SECRET_BYTES]);
        final Map<CredentialScope, Long> revocationCounts = new HashMap<>();
        final TableReplicator replicator;
        final AcquirerRegistry registry;
        final VersionedTable table;
        boolean isReady;

        Gateway(Environment environment, Endpoint self) {
            var directory = new NetworkDirectory(
                    keys.parameters,
                    List.of(),
                    List.of(),
                    List.of(keys.committee),
                    List.of(new NetworkDirectory.LedgerPartition(Endpoint.parse("ledger@ledger:1"), null)),
                    List.of(),
                    List.of());
            var merchants = new MerchantRegistry(
                    environment, directory, new LedgerClient(environment, directory), keys.issuerKey::getPublicKey);
            table = new VersionedTable(environment, keys.networkId);
            registry = new AcquirerRegistry(table, tokens, merchants, this::addRevocations);
            replicator = new TableReplicator(environment, table, self, endpoints);
            replicator.start(() -> false, () -> isReady = true);
        }

        private void addRevocations(List<CredentialScope> scopes) {
            scopes.stream()
                    .collect(Collectors.groupingBy(scope -> scope, Collectors.counting()))
                    .forEach((scope, count) -> revocationCounts.merge(scope, count, Math::max));
            tokens.setRevocations(revocationCounts.entrySet().stream()
                    .flatMap(entry -> Collections.nCopies(entry.getValue().intValue(), entry.getKey()).stream())
                    .toList());
        }
    }

    private final TestNetwork keys = new TestNetwork(1);
    private final List<PublicKey> merchantKeys =
            Stream.generate(() -> keys.createKey().getPublicKey()).limit(3).toList();
    private final Map<CredentialScope, State> model = new HashMap<>();
    private final Map<Endpoint, Gateway> gateways = new HashMap<>();
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final List<Request> history = new ArrayList<>();
    private Simulation simulation;
    private RandomGenerator random;

    @ParameterizedTest
    @CsvSource({"1, 3", "2, 3", "3, 3", "4, 6", "5, 6", "6, 9"})
    void everyGatewayEnforcesTheAcknowledgedRequests(long seed, int gatewayCount) {
        runScenario(seed, gatewayCount);
    }

    @Test
    void eitherOfTwoGroupsSufficesAndASmallerPartDoesNot() {
        startGateways(1, 6);
        simulation.getNetwork().isolate(endpoints.subList(0, 3));
        assertThat(tryRequest(endpoints.get(4), createRequest(1))).isTrue();
        simulation.getNetwork().isolate(endpoints.subList(0, 1));
        assertThat(tryRequest(endpoints.get(1), createRequest(1))).isFalse();
    }

    @Test
    void gatewayStartsWithAChangeAlthoughOneHolderIsDownAndTheOtherHasLostItsDisk() {
        startGateways(1, 3);
        List<SimulatedMachine> machines =
                endpoints.stream().map(simulation.getMachines()::get).toList();
        machines.get(2).losePower();
        Request request = createRequest(1);
        assertThat(tryRequest(endpoints.getFirst(), request)).isTrue();
        machines.subList(0, 2).forEach(SimulatedMachine::losePower);
        machines.get(1).replaceDisk(new SimulatedDisk());

        endpoints.subList(1, 3).forEach(this::bootGateway);
        simulation.runFor(Duration.ofSeconds(10));

        Gateway gateway = gateways.get(endpoints.get(2));
        boolean isSafe = !gateway.isReady || gateway.registry.findRequestDigest(request.id()) != null;
        expectFailure(
                "gateways that start without every holder of a change lack it",
                () -> assertThat(isSafe).isTrue());
    }

    @Test
    void compactionAndRepairKeepEveryEntry() {
        startGateways(1, 3);
        Endpoint endpoint = endpoints.getFirst();
        for (int round = 0; round < 60; round++) {
            completeRequest(createRequest(BULK_SIZE));
        }
        gateways.get(endpoint).table.repairLog("acquirer-table");
        simulation.runFor(Duration.ofSeconds(2));
        SimulatedMachine machine = simulation.getMachines().get(endpoint);
        RecordLog log = machine.getEnvironment().getStorage().getOpenLogs().get("acquirer-table");
        assertThat(log.getEndPosition() - log.getStartPosition()).isLessThan(1 << 20);

        simulation.getMachines().values().forEach(SimulatedMachine::losePower);
        bootGateway(endpoint);

        assertMatchesModel(endpoint);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "table/TableReplicator.java|Math.max(2, Math.ceilDiv(gatewayCount, 2))|1",
                "table/TableReplicator.java|start.sessionId() == sessionId ? start.sequence() : 0|start.sequence()",
                "table/VersionedTable.java|log.append(RECORD_CODEC.encode(part));|{}"
            })
    void mutantFails(String file, String original, String replacement, @TempDir Path directory) throws Exception {
        Class<?> mutant = new SourceMutant(directory, List.of(new SourceMutant.Edit(file, original, replacement)))
                .reloadClass(RegistryDifferentialTest.class);
        assertThatThrownBy(() -> SourceMutant.runScenario(mutant, "runThreeSeeds"))
                .hasMessageContaining("differs from the model");
    }

    void runThreeSeeds() {
        for (long seed = 1; seed <= 3; seed++) {
            new RegistryDifferentialTest().runScenario(seed, 3);
        }
    }

    private void runScenario(long seed, int gatewayCount) {
        startGateways(seed, gatewayCount);
        for (int step = 0; step < STEP_COUNT; step++) {
            // Less than half of the gateways are cut off, and they may receive the request first.
            List<Endpoint> shuffled = new ArrayList<>(endpoints);
            Collections.shuffle(shuffled, random);
            List<Endpoint> isolated = shuffled.subList(0, random.nextInt((gatewayCount + 1) / 2));
            simulation.getNetwork().isolate(isolated);
            Endpoint coordinator = random.nextInt(4) == 0 && !history.isEmpty()
                    ? sendUntilSuccess(history.get(random.nextInt(history.size())))
                    : completeRequest(createRequest(random.nextInt(20) == 0 ? BULK_SIZE : 1));
            assertMatchesModel(coordinator);
            injectFault(coordinator);
            simulation.getNetwork().heal();
            simulation.runUntil(
                    () -> gateways.values().stream().allMatch(gateway -> gateway.isReady), Duration.ofMinutes(1));
            if (step % 5 == 0) {
                simulation.runFor(Duration.ofSeconds(10));
                endpoints.forEach(this::assertMatchesModel);
            }
        }
    }

    /** A new disk is rebuilt with all links healed, because one disk is lost at a time. */
    private void injectFault(Endpoint coordinator) {
        switch (random.nextInt(4)) {
            case 0 -> {
                simulation.getMachines().values().forEach(SimulatedMachine::losePower);
                endpoints.forEach(this::bootGateway);
            }
            case 1 -> {
                SimulatedMachine machine = simulation.getMachines().get(coordinator);
                machine.losePower();
                machine.replaceDisk(new SimulatedDisk());
                simulation.getNetwork().heal();
                bootGateway(coordinator);
                simulation.runUntil(() -> gateways.get(coordinator).isReady, Duration.ofMinutes(1));
                assertMatchesModel(coordinator);
            }
            default -> {}
        }
    }

    private void startGateways(long seed, int gatewayCount) {
        simulation = new Simulation(seed, keys.networkId);
        random = new SplittableRandom(seed);
        for (int index = 0; index < gatewayCount; index++) {
            endpoints.add(Endpoint.parse("acquirer@gateway-" + index + ":1"));
            SimulatedMachine machine = simulation.addMachine(endpoints.getLast());
            machine.setSegmentBytes(256 << 10);
            machine.setWallClockOffset(Duration.ofHours(random.nextInt(-5, 5)));
        }
        endpoints.forEach(this::bootGateway);
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void bootGateway(Endpoint endpoint) {
        gateways.put(
                endpoint, new Gateway(simulation.getMachines().get(endpoint).boot(), endpoint));
    }

    private Request createRequest(int size) {
        PublicKey merchant = merchantKeys.get(random.nextInt(merchantKeys.size()));
        List<AcquirerRegistry.Change> changes = new ArrayList<>();
        if (size > 1) {
            for (long terminalId = 0; terminalId < size; terminalId++) {
                changes.add(new AcquirerRegistry.Change(
                        new CredentialScope(merchant, terminalId), null, "bulk " + history.size(), null, null, false));
            }
        } else {
            boolean isMerchant = random.nextBoolean();
            changes.add(new AcquirerRegistry.Change(
                    new CredentialScope(merchant, isMerchant ? null : Long.valueOf(random.nextLong(3))),
                    null,
                    random.nextBoolean() ? "name " + history.size() : null,
                    isMerchant && random.nextBoolean() ? OptionalLong.of(random.nextLong(1000)) : null,
                    random.nextBoolean() ? random.nextBoolean() : null,
                    random.nextBoolean()));
        }
        return new Request("request " + history.size(), changes);
    }

    private Endpoint completeRequest(Request request) {
        history.add(request);
        for (AcquirerRegistry.Change change : request.changes()) {
            State old = model.getOrDefault(change.holder(), new State("", -1, false, 0));
            boolean isRevoked = Objects.requireNonNullElse(change.isRevoked(), old.isRevoked());
            model.put(
                    change.holder(),
                    new State(
                            Objects.requireNonNullElse(change.name(), old.name()),
                            change.maxAmount() == null
                                    ? old.maxAmount()
                                    : change.maxAmount().getAsLong(),
                            isRevoked,
                            old.keyVersion() + (change.replacesKey() || (isRevoked && !old.isRevoked()) ? 1 : 0)));
        }
        return sendUntilSuccess(request);
    }

    private Endpoint sendUntilSuccess(Request request) {
        while (true) {
            Endpoint endpoint = endpoints.get(random.nextInt(endpoints.size()));
            if (tryRequest(endpoint, request)) {
                return endpoint;
            }
        }
    }

    private boolean tryRequest(Endpoint endpoint, Request request) {
        Gateway gateway = gateways.get(endpoint);
        if (!simulation.await(gateway.replicator::refreshTable)) {
            return false;
        }
        if (gateway.registry.findRequestDigest(request.id()) == null) {
            gateway.registry.applyChanges(request.id(), "digest", request.changes());
        }
        return simulation.await(gateway.replicator::publishChanges);
    }

    private void assertMatchesModel(Endpoint endpoint) {
        Gateway gateway = gateways.get(endpoint);
        model.forEach((scope, expected) -> {
            AcquirerRegistry.Holder holder = gateway.registry.getHolder(scope);
            State merchant = model.get(new CredentialScope(scope.merchant(), null));
            var actual = new State(
                    holder.name(),
                    Objects.requireNonNullElse(holder.maxAmount(), -1L),
                    holder.isRevoked(),
                    holder.keyVersion());
            boolean isDisabled = expected.isRevoked() || (merchant != null && merchant.isRevoked());
            if (!actual.equals(expected)
                    || gateway.tokens.verify(gateway.tokens.issueCredential(scope)) == isDisabled) {
                throw new AssertionError("%s differs from the model for %s: %s, expected %s"
                        .formatted(endpoint, scope, actual, expected));
            }
        });
    }
}
