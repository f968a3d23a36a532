package org.signonce.guarantor.control.ratis;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.guarantor.map.NodeEntry;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Opens the Ratis files that an earlier release wrote: a snapshot and the log after it. The group has one voter, so no
 * socket is opened. Never replace a released archive; after a format change, add the one from {@code target}.
 */
@Timeout(value = 3, unit = MINUTES)
class StoredShardMapTest {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final NodeEntry NODE = new NodeEntry("n0", new Endpoint("operator", "127.0.0.1", 7000), false);
    private static final ShardMap GENESIS = ShardMap.createGenesis(List.of(NODE), List.of(0, 1), 2);
    private static final RaftSettings SETTINGS = new RaftSettings(Duration.ofMillis(200), Duration.ofMinutes(1), 8);
    private static final long LAST_VERSION = 12;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void opensTheDataOfEachVersion(int version) throws Exception {
        checkArchive(Path.of("src/test/resources/stored-shard-map-%d.zip".formatted(version)));
    }

    @Test
    void opensTheDataOfTheCurrentCode() throws Exception {
        Path dataDirectory = directory.resolve("written");
        try (ProductionEnvironment environment = createEnvironment(dataDirectory)) {
            environment.runOnLoop(() -> RatisShardMapStore.initializeGenesis(environment.getStorage(), GENESIS));
            try (RatisShardMapStore store = startStore(environment, dataDirectory)) {
                while (readMap(environment, store).version() < LAST_VERSION) {
                    ShardMap next = readMap(environment, store).withNodes(List.of(NODE));
                    environment.<CallResult<Boolean>>await(callback -> store.compareAndSet(next, callback));
                }
            }
        }
        Path archive = Path.of("target/stored-shard-map.zip");
        Files.deleteIfExists(archive);
        try (FileSystem files = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            copyTree(dataDirectory, files.getPath("/"));
        }
        checkArchive(archive);
    }

    @Test
    void storesAndReopensTheLargestMap() throws Exception {
        ShardMap largest = RaftEntrySizeTest.createLargestMap(NODE.endpoint().host());
        try (ProductionEnvironment environment = createEnvironment(directory)) {
            environment.runOnLoop(() -> RatisShardMapStore.initializeGenesis(
                    environment.getStorage(), GENESIS.withAllShardsLost(largest.version() - 1)));
            try (RatisShardMapStore store = startStore(environment, directory)) {
                readMap(environment, store);
                assertThat(environment
                                .<CallResult<Boolean>>await(callback -> store.compareAndSet(largest, callback))
                                .getOrThrow())
                        .isTrue();
            }
        }

        try (ProductionEnvironment environment = createEnvironment(directory);
                RatisShardMapStore store = startStore(environment, directory)) {
            assertThat(readMap(environment, store).version()).isEqualTo(largest.version());
        }
    }

    private void checkArchive(Path archive) throws Exception {
        Path dataDirectory = directory.resolve("read");
        try (FileSystem files = FileSystems.newFileSystem(archive)) {
            copyTree(files.getPath("/"), dataDirectory);
        }
        try (ProductionEnvironment environment = createEnvironment(dataDirectory);
                RatisShardMapStore store = startStore(environment, dataDirectory)) {
            assertThat(readMap(environment, store))
                    .isEqualTo(new ShardMap(LAST_VERSION, GENESIS.nodes(), GENESIS.shards()));
        }
    }

    private static ProductionEnvironment createEnvironment(Path dataDirectory) {
        return ProductionEnvironment.builder("n0", NETWORK_ID)
                .createDataDirectory(dataDirectory)
                .build();
    }

    private static RatisShardMapStore startStore(ProductionEnvironment environment, Path dataDirectory) {
        return environment.callOnLoop(() -> {
            var store = new RatisShardMapStore(
                    environment, NETWORK_ID, NODE, dataDirectory, SETTINGS, GrowthWitnesses.NONE);
            store.start();
            return store;
        });
    }

    private static ShardMap readMap(ProductionEnvironment environment, RatisShardMapStore store) throws Exception {
        while (true) {
            if (environment.<CallResult<ShardMap>>await(store::read) instanceof CallResult.Success<ShardMap>(var map)) {
                return map;
            }
            Thread.sleep(10);
        }
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Path copy = target.resolve(source.relativize(path).toString());
                if (Files.isDirectory(path)) {
                    Files.createDirectories(copy);
                } else if (!path.endsWith("in_use.lock")) {
                    Files.copy(path, copy);
                }
            }
        }
    }
}
