package org.signonce.guarantor.benchmark;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.function.Consumer;
import org.signonce.guarantor.map.ShardMap;
import org.signonce.guarantor.map.ShardMapStore;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** A shard map in a file, which one process writes and all read. */
record FileMapStore(Path dataDirectory, ProductionEnvironment environment) implements ShardMapStore {
    private static final NetworkId NETWORK_ID = OperatorBenchmark.createNetwork().networkId;

    ShardMap readMap() {
        try {
            return new ByteReader(NETWORK_ID, Files.readAllBytes(dataDirectory.resolve("map")))
                    .readFully(ShardMap::readFrom);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    void writeMap(ShardMap map) {
        try {
            Path temporaryFile = Files.write(dataDirectory.resolve("map.partial"), map.encode());
            Files.move(temporaryFile, dataDirectory.resolve("map"), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void read(Consumer<CallResult<ShardMap>> callback) {
        environment.execute(() -> callback.accept(new CallResult.Success<>(readMap())));
    }

    @Override
    public void compareAndSet(ShardMap next, Consumer<CallResult<Boolean>> callback) {
        boolean isNext = readMap().version() + 1 == next.version();
        if (isNext) {
            writeMap(next);
        }
        environment.execute(() -> callback.accept(new CallResult.Success<>(isNext)));
    }

    @Override
    public void subscribe(Consumer<ShardMap> listener) {
        listener.accept(readMap());
        environment.schedule(Duration.ofSeconds(1), () -> subscribe(listener));
    }
}
