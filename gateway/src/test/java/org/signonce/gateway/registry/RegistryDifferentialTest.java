package org.signonce.gateway.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.SourceMutant;
import org.signonce.gateway.replication.AcquirerGroups;
import org.signonce.gateway.replication.PaymentIdHomes;
import org.signonce.gateway.replication.PeerTransport;
import org.signonce.gateway.replication.RegistryDecider;
import org.signonce.gateway.replication.TableReplicator;
import org.signonce.gateway.store.Fingerprints;
import org.signonce.gateway.store.PaymentIdLimits;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.gateway.table.VersionedTable;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Cancellable;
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
        final PaymentIdHomes homes;
        final TableReplicator replicator;
        final AcquirerRegistry registry;
        final RegistryDecider decider;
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
            homes = new PaymentIdHomes(
                    environment,
                    keys.networkId,
                    new AcquirerGroups(listGroups(), self),
                    new Fingerprints(77),
                    new PaymentIdStore(
                            environment, keys.networkId, new PaymentIdLimits(1L << 40, 1L << 40, 200, 3, 1 << 20)),
                    new PeerTransport(environment.getNetwork()),
                    _ -> GatewayWeight.FULL_PERCENT);
            homes.start();
            decider = new RegistryDecider(environment, homes.getNameAssigner(), registry);
            replicator = new TableReplicator(environment, table, homes);
            replicator.start(() -> isReady = true);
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
    void changeDuringTheOutageOfAGroupIsEnforcedAtOnceAndConfirmedAfterwards() {
        startGateways(1, 6);
        simulation.getNetwork().isolate(endpoints.subList(0, 3));
        Request request = createRequest(1);
        addToModel(request);

        assertThat(tryRequest(endpoints.get(4), request)).isFalse();
        endpoints.subList(3, 6).forEach(this::assertMatchesModel);
        assertThat(simulation.await(gateways.get(endpoints.get(4)).replicator::refreshTable))
                .isTrue();

        healAndAwaitRecovery();
        assertThat(tryRequest(endpoints.get(4), request)).isTrue();
        simulation.getNetwork().isolate(endpoints.subList(0, 1));
        assertThat(simulation.await(gateways.get(endpoints.getFirst()).replicator::refreshTable))
                .isFalse();
    }

    @Test
    void gatewaysDoNotStartWhileOneHolderIsDownAndTheOtherHasLostItsDisk() {
        startGateways(1, 3);
        stopGateway(endpoints.get(2));
        addToModel(createRequest(1));
        assertThat(tryRequest(endpoints.getFirst(), history.getLast())).isTrue();
        stopGateway(endpoints.getFirst());
        wipeGateway(endpoints.get(1));

        endpoints.subList(1, 3).forEach(this::bootGateway);
        assertStartsAreSafeAndLive(endpoints.subList(1, 3));

        bootGateway(endpoints.getFirst());
        healAndAwaitRecovery();
        endpoints.forEach(this::assertMatchesModel);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void gatewayRestartsFromItsHolderOnlyIfThatHasItsChanges(boolean canHolderReadTables) {
        restartFromHolder(canHolderReadTables);
    }

    void restartFromHolderThatCannotReadTables() {
        restartFromHolder(false);
    }

    /** The holder misses a change that the other two confirm. Its peer then restarts with a new disk while the third is down. */
    private void restartFromHolder(boolean canHolderReadTables) {
        startGateways(1, 3);
        Cancellable loss = simulation
                .getNetwork()
                .dropMessages(message ->
                        message.source().equals(endpoints.get(2)) && message.hasMethod(TableReplicator.GET_CHANGES));
        addToModel(createRequest(1));
        assertThat(tryRequest(endpoints.getFirst(), history.getLast())).isTrue();
        stopGateway(endpoints.getFirst());
        if (canHolderReadTables) {
            loss.cancel();
        }
        simulation.runFor(Duration.ofSeconds(10));

        wipeGateway(endpoints.get(1));
        bootGateway(endpoints.get(1));

        assertStartsAreSafeAndLive(endpoints.subList(1, 2));
        assertThat(gateways.get(endpoints.get(1)).isReady).isEqualTo(canHolderReadTables);
    }

    /** A new process numbers its entries from 1, below the position that the third gateway has reached in the earlier one. */
    @Test
    void positionInAnEarlierProcessSkipsNoChange() {
        startGateways(1, 3);
        for (int round = 0; round < 6; round++) {
            completeRequest(createRequest(BULK_SIZE));
        }
        simulation.runFor(Duration.ofSeconds(5));
        simulation.getNetwork().isolate(endpoints.subList(2, 3));
        simulation.runFor(Duration.ofSeconds(5));
        wipeGateway(endpoints.getFirst());
        bootGateway(endpoints.getFirst());
        assertStartsAreSafeAndLive(endpoints.subList(0, 1));
        addToModel(createRequest(BULK_SIZE));
        assertThat(tryRequest(endpoints.getFirst(), history.getLast())).isTrue();

        stopGateway(endpoints.get(1));
        simulation.getNetwork().heal();
        simulation.runFor(Duration.ofSeconds(10));

        assertMatchesModel(endpoints.get(2));
    }

    /** The second gateway can restart from its holder alone, so a change that the holder lacks must not count on it. */
    @Test
    void boundGatewayConfirmsOnlyWithItsHolder() {
        for (int coordinatorIndex = 0; coordinatorIndex < 2; coordinatorIndex++) {
            var test = new RegistryDifferentialTest();
            test.startGateways(1, 3);
            test.simulation.getNetwork().isolate(test.endpoints.subList(0, 1));
            test.simulation.runFor(Duration.ofSeconds(5));
            test.simulation.getNetwork().heal();
            test.simulation.getNetwork().isolate(test.endpoints.subList(2, 3));

            assertThat(test.tryRequest(test.endpoints.get(coordinatorIndex), test.createRequest(1)))
                    .as("the confirmation differs from the model")
                    .isFalse();
        }
    }

    @Test
    void newGroupStartsOnlyWithTheChangesOfAnOlderOne() {
        startGateways(1, 3);
        stopGateway(endpoints.get(2));
        addToModel(createRequest(1));
        assertThat(tryRequest(endpoints.getFirst(), history.getLast())).isTrue();
        endpoints.subList(0, 2).forEach(this::stopGateway);
        bootGateway(endpoints.get(2));

        addMachines(3);
        endpoints.subList(3, 6).forEach(this::bootGateway);
        simulation.runFor(Duration.ofSeconds(10));
        endpoints.subList(3, 6).stream()
                .filter(endpoint -> gateways.get(endpoint).isReady)
                .forEach(this::assertMatchesModel);

        endpoints.subList(0, 2).forEach(this::bootGateway);
        simulation.runUntil(
                () -> gateways.values().stream().allMatch(gateway -> gateway.isReady), Duration.ofMinutes(1));
        endpoints.forEach(this::assertMatchesModel);
    }

    @Test
    void gatewayWithALeaseHasEveryConfirmedRevocation() {
        for (long seed = 1; seed <= 4; seed++) {
            new RegistryDifferentialTest().revokeKeysWhileGatewaysAreSilent(seed);
        }
    }

    /** The silent gateways are cut off, paused, or only unable to read tables, and resume at a random time around the confirmation. */
    private void revokeKeysWhileGatewaysAreSilent(long seed) {
        startGateways(seed, seed % 2 == 0 ? 6 : 3);
        for (int step = 0; step < 12; step++) {
            List<Endpoint> silent = listGroups().stream()
                    .map(group -> group.get(random.nextInt(3)))
                    .toList();
            Gateway coordinator = gateways.get(endpoints.stream()
                    .filter(endpoint -> !silent.contains(endpoint))
                    .findFirst()
                    .orElseThrow());
            Cancellable fault = startSilence(silent, step % 3);
            simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
            var request = new Request(
                    "revocation " + step,
                    List.of(new AcquirerRegistry.Change(
                            new CredentialScope(merchantKeys.getFirst(), 1L), null, null, null, null, true)));
            addToModel(request);
            assertThat(simulation.await(coordinator.replicator::refreshTable)).isTrue();
            coordinator.registry.applyChanges(request.id(), "digest", request.changes());
            assertThat(simulation.await(coordinator.replicator::publishRevocations))
                    .isTrue();

            fault.cancel();
            for (int millis = 0; millis < 3_000; millis += 5) {
                for (Endpoint endpoint : endpoints) {
                    if (gateways.get(endpoint).replicator.hasLease()) {
                        assertMatchesModel(endpoint);
                    } else {
                        assertThat(silent).contains(endpoint);
                    }
                }
                simulation.runFor(Duration.ofMillis(5));
            }
            healAndAwaitRecovery();
            assertThat(gateways.values()).allMatch(gateway -> gateway.replicator.hasLease());
        }
    }

    private Cancellable startSilence(List<Endpoint> silent, int kind) {
        if (kind == 0) {
            simulation.getNetwork().isolate(silent);
            return simulation.getNetwork()::heal;
        } else if (kind == 1) {
            silent.forEach(endpoint -> simulation.getMachines().get(endpoint).pause());
            return () -> silent.forEach(
                    endpoint -> simulation.getMachines().get(endpoint).resume());
        }
        return simulation
                .getNetwork()
                .dropMessages(message -> message.isRequest()
                        && silent.contains(message.source())
                        && message.hasMethod(TableReplicator.GET_CHANGES));
    }

    @Test
    void onlyAPeerOfTheOwnGroupGrantsTheLease() {
        startGateways(1, 6);
        endpoints.subList(0, 2).forEach(this::stopGateway);
        stopGateway(endpoints.get(3));
        simulation.runFor(Duration.ofSeconds(4));

        for (int step = 0; step < 1_000; step++) {
            assertThat(Stream.of(2, 4, 5)
                            .map(index -> gateways.get(endpoints.get(index))
                                    .replicator
                                    .hasLease()))
                    .as("the lease differs from the model")
                    .containsExactly(false, true, true);
            simulation.runFor(Duration.ofMillis(10));
        }
    }

    /** Each round sends attempts that compete for an ID, an outcome or a reference to two gateways, at nearly the same time. */
    @Test
    void competingAttemptsAgree() {
        startGateways(1, 6);
        simulation
                .getMachines()
                .values()
                .forEach(machine -> machine.setWallClockOffset(Duration.ofSeconds(random.nextInt(-25, 25))));
        Set<RegistryDecider.Verdict> seen = EnumSet.noneOf(RegistryDecider.Verdict.class);
        for (int round = 0; round < 90; round++) {
            int kind = round % 3;
            List<RegistryDecider.Verdict> verdicts = new ArrayList<>();
            for (int index = 0; index < 2; index++) {
                var change = new AcquirerRegistry.Change(
                        new CredentialScope(merchantKeys.get(kind == 1 ? 0 : index), null),
                        kind == 2 ? "shop-" + round : null,
                        "name",
                        null,
                        null,
                        false);
                gateways.get(endpoints.get(random.nextInt(endpoints.size())))
                        .decider
                        .decideRequest(
                                round + (kind == 2 ? "-" + index : ""),
                                change.toString(),
                                List.of(change),
                                kind == 1 && index == round % 2,
                                verdicts::add);
                simulation.runFor(Duration.ofMillis(random.nextInt(2)));
            }
            simulation.runUntil(() -> verdicts.size() == 2, Duration.ofSeconds(10));
            seen.addAll(verdicts);
            simulation.runFor(Duration.ofSeconds(4));

            int appliedCount = Collections.frequency(verdicts, RegistryDecider.Verdict.APPLY);
            assertThat(
                            kind == 1
                                    ? appliedCount > 0 && verdicts.contains(RegistryDecider.Verdict.REFUSE)
                                    : appliedCount > 1)
                    .as("round %d with %s differs from the model", round, verdicts)
                    .isFalse();
        }
        assertThat(seen)
                .containsExactlyInAnyOrderElementsOf(
                        EnumSet.complementOf(EnumSet.of(RegistryDecider.Verdict.APPLY_REVOCATIONS)));
    }

    @ParameterizedTest
    @CsvSource({", true, APPLY", "shop, true, APPLY_REVOCATIONS", ", false, UNDECIDED", "shop, false, UNDECIDED"})
    void onlyARevocationAppliesWithoutItsHome(String reference, boolean replacesKey, RegistryDecider.Verdict expected) {
        startGateways(1, 6);
        endpoints.subList(0, 3).forEach(this::stopGateway);
        var change = new AcquirerRegistry.Change(
                new CredentialScope(merchantKeys.getFirst(), null), reference, null, null, null, replacesKey);

        RegistryDecider.Verdict verdict = simulation.await(callback -> gateways.get(endpoints.getLast())
                .decider
                .decideRequest("id", "digest", List.of(change), false, callback));

        assertThat(verdict).isEqualTo(expected);
    }

    @Test
    void revocationThatPrecedesItsRequestReplacesTheKeyOnceAndSetsNothingElse() {
        startGateways(1, 3);
        var holder = new CredentialScope(merchantKeys.getFirst(), null);
        var changes = List.of(new AcquirerRegistry.Change(holder, "shop", "name", null, null, true));
        Gateway first = gateways.get(endpoints.getFirst());
        first.registry.applyRevocations("id", "digest", changes);
        first.registry.applyRevocations("id", "digest", changes);
        assertThat(simulation.await(first.replicator::publishRevocations)).isTrue();
        AcquirerRegistry last = gateways.get(endpoints.getLast()).registry;
        assertThat(last.getHolder(holder)).isEqualTo(new AcquirerRegistry.Holder(holder, "", "", null, false, 1));
        assertThat(last.findRequest("id")).isNull();

        last.applyChanges("id", "digest", changes);

        assertThat(last.getHolder(holder))
                .isEqualTo(new AcquirerRegistry.Holder(holder, "shop", "name", null, false, 1));
    }

    /** A gateway has either merged the move before it writes the repetition, or merges it afterward. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repetitionOfAReferenceDoesNotUndoItsMove(boolean isMoveKnown) {
        startGateways(1, 3);
        List<AcquirerRegistry.Change> creation = List.of(createReferenceChange(0, "shop"));
        completeRequest(new Request("creation", creation));
        simulation.runFor(Duration.ofSeconds(5));
        AcquirerRegistry repeater = gateways.get(endpoints.getFirst()).registry;
        gateways.get(endpoints.getLast())
                .registry
                .applyChanges(
                        "move", "digest", List.of(createReferenceChange(0, ""), createReferenceChange(1, "shop")));
        simulation.runFor(Duration.ofSeconds(isMoveKnown ? 5 : 0));

        // Two writes outrank the move's revision of the entry.
        for (String requestId : List.of("first", "second")) {
            repeater.applyChanges(requestId, "digest", repeater.omitUnchangedReferences(creation));
        }

        simulation.runFor(Duration.ofSeconds(5));
        assertThat(repeater.listMerchants("", 10))
                .filteredOn(holder -> holder.reference().equals("shop"))
                .extracting(holder -> holder.scope().merchant())
                .as("the reference differs from the model")
                .containsExactly(merchantKeys.get(1));
    }

    void repeatReferenceAroundItsMove() {
        new RegistryDifferentialTest().repetitionOfAReferenceDoesNotUndoItsMove(false);
        new RegistryDifferentialTest().repetitionOfAReferenceDoesNotUndoItsMove(true);
    }

    @Test
    void limitAppliesWithoutItsHome() {
        startGateways(1, 6);
        endpoints.subList(0, 3).forEach(this::stopGateway);
        var change = new AcquirerRegistry.Change(
                new CredentialScope(merchantKeys.getFirst(), null), null, null, OptionalLong.of(0), null, false);

        assertThat(decideRequest("id", List.of(change))).isEqualTo(RegistryDecider.Verdict.APPLY);
    }

    @Test
    void requestMovesAReferenceDuringItsReservation() {
        startGateways(1, 3);
        List<AcquirerRegistry.Change> creation = List.of(createReferenceChange(0, "shop"));
        assertThat(decideRequest("creation", creation)).isEqualTo(RegistryDecider.Verdict.APPLY);
        completeRequest(new Request("creation", creation));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(decideRequest("move", List.of(createReferenceChange(0, ""), createReferenceChange(1, "shop"))))
                .isEqualTo(RegistryDecider.Verdict.APPLY);
        assertThat(decideRequest("rival", List.of(createReferenceChange(0, ""), createReferenceChange(2, "shop"))))
                .isEqualTo(RegistryDecider.Verdict.UNDECIDED);
    }

    private AcquirerRegistry.Change createReferenceChange(int merchantIndex, String reference) {
        return new AcquirerRegistry.Change(
                new CredentialScope(merchantKeys.get(merchantIndex), null), reference, null, null, null, false);
    }

    private RegistryDecider.Verdict decideRequest(String requestId, List<AcquirerRegistry.Change> changes) {
        return simulation.await(callback -> gateways.get(endpoints.getLast())
                .decider
                .decideRequest(requestId, changes.toString(), changes, false, callback));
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
                "replication/TableReplicator.java|groups.stream().allMatch(|groups.stream().anyMatch(|runThreeSeeds",
                "replication/TableReplicator.java|start.sessionId() == sessionId ? start.sequence() : 0|start.sequence()|positionInAnEarlierProcessSkipsNoChange",
                "table/VersionedTable.java|log.append(RECORD_CODEC.encode(part));|{}|runThreeSeeds",
                "replication/TableReplicator.java|!homes.isRecovered()|false|gatewaysDoNotStartWhileOneHolderIsDownAndTheOtherHasLostItsDisk",
                "replication/TableReplicator.java|!homes.isNewGroup()|true|newGroupStartsOnlyWithTheChangesOfAnOlderOne",
                "replication/TableReplicator.java|LEASE_EXPIRY_MILLIS = 3_100|LEASE_EXPIRY_MILLIS = 0|gatewayWithALeaseHasEveryConfirmedRevocation",
                "replication/TableReplicator.java|isRecovered && ownGroup.contains(endpoint)|isRecovered|onlyAPeerOfTheOwnGroupGrantsTheLease",
                "replication/RegistryDecider.java|isRefused ? List.of() : changes|List.of()|competingAttemptsAgree",
                "replication/RegistryDecider.java|idName, digest,|idName, \"\",|competingAttemptsAgree",
                "replication/RegistryDecider.java|isRefused == isFirstFinding|isRefused|competingAttemptsAgree",
                "registry/AcquirerRegistry.java|change.omitReference()|change|repeatReferenceAroundItsMove",
                "registry/AcquirerRegistry.java|requestDigest, remaining,|requestDigest, changes,|repeatReferenceAroundItsMove",
                "replication/PaymentIdHomes.java|replica.attachTable(table);|{}|restartFromHolderThatCannotReadTables",
                "replication/PaymentIdHomes.java|replica.mayDecideWith(groups.getMembership().members().indexOf(peer))|true|boundGatewayConfirmsOnlyWithItsHolder"
            })
    void mutantFails(String file, String original, String replacement, String scenario, @TempDir Path directory)
            throws Exception {
        Class<?> mutant = new SourceMutant(directory, List.of(new SourceMutant.Edit(file, original, replacement)))
                .reloadClass(RegistryDifferentialTest.class);
        assertThatThrownBy(() -> SourceMutant.runScenario(mutant, scenario))
                .hasMessageContaining("differs from the model");
    }

    void runThreeSeeds() {
        for (long seed = 1; seed <= 3; seed++) {
            new RegistryDifferentialTest().runScenario(seed, seed == 1 ? 6 : 3);
        }
    }

    private void runScenario(long seed, int gatewayCount) {
        startGateways(seed, gatewayCount);
        for (int step = 0; step < STEP_COUNT; step++) {
            // Up to one gateway of each group is cut off, and it may receive the request first.
            simulation.getNetwork().isolate(selectOnePerGroup());
            Endpoint coordinator = random.nextInt(4) == 0 && !history.isEmpty()
                    ? sendUntilSuccess(history.get(random.nextInt(history.size())))
                    : completeRequest(createRequest(random.nextInt(20) == 0 ? BULK_SIZE : 1));
            assertMatchesModel(coordinator);
            injectFault(coordinator);
            healAndAwaitRecovery();
            if (gatewayCount > 3 && step % 10 == 0) {
                changeWhileAGroupIsDown();
            }
            if (step % 5 == 0) {
                simulation.runFor(Duration.ofSeconds(10));
                endpoints.forEach(this::assertMatchesModel);
            }
        }
    }

    /** A new disk is rebuilt with all links healed, because one disk is lost at a time. */
    private void injectFault(Endpoint coordinator) {
        switch (random.nextInt(5)) {
            case 0 -> {
                simulation.getMachines().values().forEach(SimulatedMachine::losePower);
                endpoints.forEach(this::bootGateway);
            }
            case 1 -> {
                wipeGateway(coordinator);
                simulation.getNetwork().heal();
                bootGateway(coordinator);
                simulation.runUntil(() -> gateways.get(coordinator).isReady, Duration.ofMinutes(1));
                assertMatchesModel(coordinator);
            }
            case 2 -> {
                endpoints.forEach(this::stopGateway);
                selectOnePerGroup().forEach(this::wipeGateway);
                simulation.getNetwork().heal();
                Map<Boolean, List<Endpoint>> byIsStarted =
                        endpoints.stream().collect(Collectors.partitioningBy(_ -> random.nextInt(4) > 0));
                byIsStarted.get(true).forEach(this::bootGateway);
                assertStartsAreSafeAndLive(byIsStarted.get(true));
                byIsStarted.get(false).forEach(this::bootGateway);
            }
            default -> {}
        }
    }

    /** The group then starts while all others are down. It must have the change if that was confirmed. */
    private void changeWhileAGroupIsDown() {
        List<Endpoint> group = listGroups().get(random.nextInt(listGroups().size()));
        List<Endpoint> others =
                endpoints.stream().filter(endpoint -> !group.contains(endpoint)).toList();
        group.forEach(this::stopGateway);
        Request request = createRequest(1);
        boolean isConfirmed = tryRequest(others.getFirst(), request);
        if (isConfirmed) {
            addToModel(request);
        }
        others.forEach(this::stopGateway);
        group.forEach(this::bootGateway);
        assertStartsAreSafeAndLive(group);
        others.forEach(this::bootGateway);
        healAndAwaitRecovery();
        if (!isConfirmed) {
            completeRequest(request);
        }
    }

    /** Exactly the gateways that can decide payment IDs authenticate callers, and they lack no confirmed change. */
    private void assertStartsAreSafeAndLive(List<Endpoint> started) {
        simulation.runFor(Duration.ofSeconds(10));
        for (Endpoint endpoint : started) {
            Gateway gateway = gateways.get(endpoint);
            if (gateway.isReady) {
                assertMatchesModel(endpoint);
            }
            assertThat(gateway.isReady).isEqualTo(gateway.homes.isRecovered());
        }
    }

    private void healAndAwaitRecovery() {
        simulation.getNetwork().heal();
        simulation.runUntil(
                () -> listGroups().stream()
                        .allMatch(group -> group.stream()
                                .map(gateways::get)
                                .allMatch(gateway -> gateway.isReady
                                        && !gateway.homes.isNewGroup()
                                        && gateway.homes.canReplacePeer()
                                        && group.stream().allMatch(gateway.homes::mayDecideWith))),
                Duration.ofMinutes(1));
    }

    private List<List<Endpoint>> listGroups() {
        return endpoints.stream().gather(Gatherers.windowFixed(3)).toList();
    }

    private List<Endpoint> selectOnePerGroup() {
        return listGroups().stream()
                .filter(_ -> random.nextBoolean())
                .map(group -> group.get(random.nextInt(group.size())))
                .toList();
    }

    private void startGateways(long seed, int gatewayCount) {
        simulation = new Simulation(seed, keys.networkId);
        random = new SplittableRandom(seed);
        addMachines(gatewayCount);
        endpoints.forEach(this::bootGateway);
        healAndAwaitRecovery();
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void addMachines(int machineCount) {
        for (int index = 0; index < machineCount; index++) {
            endpoints.add(Endpoint.parse("acquirer@gateway-" + endpoints.size() + ":1"));
            SimulatedMachine machine = simulation.addMachine(endpoints.getLast());
            machine.setSegmentBytes(256 << 10);
            machine.setWallClockOffset(Duration.ofHours(random.nextInt(-5, 5)));
        }
    }

    private void stopGateway(Endpoint endpoint) {
        simulation.getMachines().get(endpoint).losePower();
    }

    private void wipeGateway(Endpoint endpoint) {
        stopGateway(endpoint);
        simulation.getMachines().get(endpoint).replaceDisk(new SimulatedDisk());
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
        addToModel(request);
        return sendUntilSuccess(request);
    }

    private void addToModel(Request request) {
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
    }

    private Endpoint sendUntilSuccess(Request request) {
        for (int attempt = 0; attempt < 100; attempt++) {
            Endpoint endpoint = endpoints.get(random.nextInt(endpoints.size()));
            if (tryRequest(endpoint, request)) {
                return endpoint;
            }
        }
        throw new AssertionError("100 attempts have not confirmed " + request.id());
    }

    private boolean tryRequest(Endpoint endpoint, Request request) {
        Gateway gateway = gateways.get(endpoint);
        if (!simulation.await(gateway.replicator::refreshTable)) {
            return false;
        }
        if (gateway.registry.findRequest(request.id()) == null) {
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
