package org.signonce.guarantor.store;

import java.io.IOException;
import java.util.List;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.signonce.guarantor.benchmark.StoreBenchmark;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** The alternative to {@link LockStore}: the same lock states in RocksDB. Takes the arguments of {@link StoreBenchmark}. */
public final class RocksLockStore implements StoreBenchmark.Store {
    private static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    private static final long BLOCK_CACHE_BYTES = 512L << 20;

    private final LockState state = new LockState();
    private final ByteWriter writer = new ByteWriter();
    private final Options options;
    private final RocksDB database;

    private RocksLockStore(String directory) {
        RocksDB.loadLibrary();
        options = new Options()
                .setCreateIfMissing(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setMaxBackgroundJobs(4)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setFilterPolicy(new BloomFilter(10))
                        .setBlockCache(new LRUCache(BLOCK_CACHE_BYTES)));
        try {
            database = RocksDB.open(options, directory);
        } catch (RocksDBException exception) {
            throw new IllegalStateException("cannot open " + directory, exception);
        }
    }

    public static void main(String[] arguments) throws IOException {
        StoreBenchmark.run(
                () -> new RocksLockStore(arguments[0]), Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    }

    @Override
    public void addSpends(List<SpendRecord> spends, boolean awaitsFsync) {
        List<byte[]> keys = spends.stream()
                .map(spend -> spend.ranges().getFirst().lock())
                .map(key -> new ByteWriter(24)
                        .writeLong(key.partitionKey())
                        .writeLong(key.idHigh())
                        .writeLong(key.idLow())
                        .toByteArray())
                .toList();
        try (WriteBatch batch = new WriteBatch();
                WriteOptions writeOptions = new WriteOptions().setSync(awaitsFsync)) {
            List<byte[]> values = database.multiGetAsList(keys);
            for (int index = 0; index < keys.size(); index++) {
                batch.put(keys.get(index), addRecord(values.get(index), spends.get(index)));
            }
            database.write(writeOptions, batch);
        } catch (RocksDBException exception) {
            throw new IllegalStateException("cannot write a batch", exception);
        }
    }

    private byte[] addRecord(byte[] value, SpendRecord spend) {
        SpendRecord.Range range = spend.ranges().getFirst();
        state.clear();
        if (value != null) {
            state.read(new ByteReader(NETWORK_ID, value));
        }
        if (state.conflictsWith(range.start(), range.end(), spend.spendId())) {
            throw new IllegalStateException("unexpected conflict for " + spend);
        }
        state.addRecord(range.start(), range.end(), spend.spendId(), 0);
        state.write(writer.reset());
        return writer.writeVarint(range.fallbackTimeMillis()).toByteArray();
    }

    @Override
    public void close() {
        database.close();
        options.close();
    }
}
