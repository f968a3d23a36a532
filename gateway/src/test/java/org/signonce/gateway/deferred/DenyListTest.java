package org.signonce.gateway.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.deferred.DoubleSpendProof;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** Four gateways' deny lists converge to a plain model, through power losses, lost disks and lost messages. */
class DenyListTest {
    /** Above the size of a page, which is 256. */
    private static final int CAPACITY = 300;

    private TestNetwork keys;
    private Simulation simulation;
    private final List<Gateway> gateways = new ArrayList<>();

    private final class Gateway {
        final SimulatedMachine machine;
        DenyList list;
        DenyListReplicator replicator;

        Gateway(int index) {
            machine = simulation.addMachine(new Endpoint("acquirer", "gateway-" + index, 1));
        }

        void restartAfterPowerLoss() {
            machine.losePower();
            Environment environment = machine.boot();
            list = new DenyList(environment, keys.networkId, CAPACITY);
            replicator = new DenyListReplicator(
                    environment,
                    list,
                    gateways.stream()
                            .filter(other -> !other.equals(this))
                            .map(other -> other.machine.getEndpoint())
                            .toList());
            replicator.start();
        }

        /** Reads as a terminal does, in small pages. */
        List<DoubleSpendReport> readReports() {
            List<DoubleSpendReport> reports = new ArrayList<>();
            var page = new DenyList.Page(List.of(), OfflinePolicy.Cursor.START, true);
            while (page.hasMore()) {
                page = list.readPage(page.cursor(), 70);
                reports.addAll(page.reports());
            }
            assertThat(list.readPage(page.cursor(), 70).reports()).isEmpty();
            return reports;
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void listsConvergeToTheReportsThatLapseLast(long seed) {
        startGateways(seed);
        RandomGenerator random = new SplittableRandom(seed);
        SigningKey owner = keys.createKey();
        ProvenLock lock = keys.createLock(owner, 10);
        NavigableMap<Long, DoubleSpendReport> model = new TreeMap<>();
        for (int round = 0; round < 12; round++) {
            List<DoubleSpendReport> reports = new ArrayList<>();
            for (int count = random.nextInt(1, 100); count > 0; count--) {
                SignedSpend spend = keys.createPayment(owner, lock, 0, 1).signedSpend();
                reports.add(new DoubleSpendReport(new DoubleSpendProof(spend, spend), random.nextLong(1, 1L << 50)));
                model.put(reports.getLast().endMillis(), reports.getLast());
            }
            while (model.size() > CAPACITY) {
                model.pollFirstEntry();
            }
            Gateway origin = gateways.get(random.nextInt(gateways.size()));
            simulation.getNetwork().setLossProbability(0.5);
            simulation.awaitCompletion(onDurable -> origin.replicator.publishReports(reports, onDurable));
            origin.restartAfterPowerLoss();
            Gateway victim = gateways.get(random.nextInt(gateways.size()));
            if (!victim.equals(origin)) {
                simulation.runFor(Duration.ofMillis(random.nextInt(3_000)));
                victim.machine.losePower();
                victim.machine.replaceDisk(new SimulatedDisk());
                victim.restartAfterPowerLoss();
            }
            simulation.getNetwork().setLossProbability(0);
            simulation.runFor(Duration.ofSeconds(20));

            for (Gateway gateway : gateways) {
                assertThat(Set.copyOf(gateway.readReports())).isEqualTo(Set.copyOf(model.values()));
            }
        }
        assertThat(model).hasSize(CAPACITY);
        long middleMillis = List.copyOf(model.keySet()).get(CAPACITY / 2);
        gateways.getFirst().list.expireReports(middleMillis);
        gateways.getLast().restartAfterPowerLoss();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(Set.copyOf(gateways.getFirst().readReports()))
                .isEqualTo(Set.copyOf(model.tailMap(middleMillis, false).values()));
    }

    @Test
    void emptyListCausesNoMessage() {
        startGateways(1);
        List<Message> messages = new ArrayList<>();
        simulation.getNetwork().addObserver(messages::add);
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(messages).isEmpty();
    }

    private void startGateways(long seed) {
        keys = new TestNetwork(seed);
        simulation = new Simulation(seed, keys.networkId);
        IntStream.range(0, 4).forEach(index -> gateways.add(new Gateway(index)));
        gateways.forEach(Gateway::restartAfterPowerLoss);
    }
}
