package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.guarantor.map.Member;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.guarantor.store.InstallRecord;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.guarantor.store.StoreLoader;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/** Delivers shard maps at any point of a replay, and compares the store with the list of the written spends. */
class StoreLoaderTest {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final Endpoint ENDPOINT = new Endpoint("operator", "self", 7000);
    private static final List<KeyRange> RANGES =
            List.of(new KeyRange(0, 10), new KeyRange(10, 20), new KeyRange(20, PartitionKey.LIMIT));

    private final Simulation simulation = new Simulation(1, NETWORK_ID);
    private final SimulatedMachine machine = simulation.addMachine(ENDPOINT);
    private final List<SpendRecord> spends = new ArrayList<>();
    private final List<InstallRecord> installRecords = new ArrayList<>();
    private final List<Consumer<ShardMap>> listeners = new ArrayList<>();
    private final List<LockStore> loadedStores = new ArrayList<>();
    private SplittableRandom random = new SplittableRandom(1);

    static LongStream listSeeds() {
        return LongStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryRecordThatTheLatestMapOrAnInstallRecordNeeds(long seed) {
        random = new SplittableRandom(seed);
        writeLog(4);
        startLoader(random.nextInt(8) == 0 ? Long.MAX_VALUE : 0);
        ShardMap map = createMap(1, 0b111);
        for (int version = 2; version < 8 && loadedStores.isEmpty(); version++) {
            map = createMap(version, random.nextInt(8));
            publishMap(map);
            long eventCount = simulation.getEventCount() + random.nextInt(60);
            simulation.runUntil(
                    () -> !loadedStores.isEmpty() || simulation.getEventCount() >= eventCount, Duration.ofMinutes(1));
        }

        assertKeepsNeededRecords(awaitStore(), map);
        simulation.runFor(Duration.ofSeconds(1));
        machine.losePower();
        assertKeepsNeededRecords(LockStore.open(machine.boot(), NETWORK_ID), map);
    }

    @Test
    void loadsNoLockOfAShardThatHasFailedOver() {
        writeLog(1);
        startLoader(0);

        publishMap(createMap(2, 0));

        LockStore store = awaitStore();
        assertThat(store.getTable().getReservedValueBytes()).isZero();
        assertThat(store.getInstallRecords()).isEmpty();
    }

    /** A shard that the node has skipped must have no install record, or it would count as a complete source. */
    private void assertKeepsNeededRecords(LockStore store, ShardMap map) {
        for (int index = 0; index < RANGES.size(); index++) {
            ShardConfiguration shard = map.shards().get(index);
            InstallRecord installRecord = installRecords.get(index);
            if (!shard.excludesNode("self") || installRecord.shardId().epoch() > shard.epoch()) {
                assertThat(store.getInstallRecords()).contains(installRecord);
            }
            if (store.getInstallRecords().contains(installRecord)) {
                assertThat(spends.stream().map(spend -> spend.ranges().getFirst()))
                        .filteredOn(range -> shard.range().contains(range.lock().partitionKey()))
                        .allMatch(range -> store.getTable().findConflictingLock(range, Hash.ZERO) != null);
            }
        }
    }

    private void writeLog(int maxEpoch) {
        LockStore.initialize(machine.boot().getStorage());
        machine.kill();
        LockStore store = LockStore.open(machine.boot(), NETWORK_ID);
        for (int index = 0; index < 60; index++) {
            var key = new LockKey(random.nextInt(30), 1, random.nextInt(2));
            spends.add(new SpendRecord(
                    Hash.createRandom(random), List.of(new SpendRecord.Range(key, 1L << 40, index, index + 1))));
            store.write(new LogEntry.Spends(0, 0, List.of(spends.getLast())));
            if (index % 10 == 0) {
                store.append(
                        store.readPage(KeyRange.ALL, 0, ScanCursor.START, 200).locks());
            }
        }
        for (KeyRange range : RANGES) {
            installRecords.add(new InstallRecord(new ShardId(range, 1 + random.nextInt(maxEpoch)), 1));
            store.write(new LogEntry.Install(installRecords.getLast()));
        }
        simulation.runFor(Duration.ofSeconds(1));
        machine.losePower();
    }

    private void startLoader(long maxBlockingBytes) {
        Environment environment = machine.boot();
        var mapStore = new ShardMapStore() {
            @Override
            public void read(Consumer<CallResult<ShardMap>> callback) {}

            @Override
            public void compareAndSet(ShardMap next, Consumer<CallResult<Boolean>> callback) {}

            @Override
            public void subscribe(Consumer<ShardMap> listener) {
                listeners.add(listener);
            }
        };
        new StoreLoader(environment, NETWORK_ID, "self", 1 << random.nextInt(6, 13), Long.MAX_VALUE, loadedStores::add)
                .start(mapStore, maxBlockingBytes);
    }

    private void publishMap(ShardMap map) {
        listeners.forEach(listener -> listener.accept(map));
    }

    private LockStore awaitStore() {
        simulation.runUntil(() -> !loadedStores.isEmpty(), Duration.ofMinutes(1));
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(loadedStores).hasSize(1);
        return loadedStores.getFirst();
    }

    /** Bit {@code i} of {@code memberBits} makes this node the member of shard {@code i}. */
    private static ShardMap createMap(long version, int memberBits) {
        return new ShardMap(
                version,
                List.of(new NodeEntry("self", ENDPOINT, false), new NodeEntry("other", ENDPOINT, false)),
                IntStream.range(0, RANGES.size())
                        .mapToObj(index -> new ShardConfiguration(
                                RANGES.get(index),
                                version,
                                List.of(new Member((memberBits >> index & 1) == 1 ? "self" : "other", 1)),
                                0))
                        .toList());
    }
}
