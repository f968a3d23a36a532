package org.signonce.ledger.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.signonce.runtime.storage.StorageException;

/**
 * Keys in a RocksDB database. Its native memory is one block cache, which also holds the filters, and two write buffers.
 *
 * <p>RocksDB opens a damaged or outdated MANIFEST without the tables that it omits, and still replays the newest writes. So each
 * write adds a marker, its sequence number, and a database that lacks a marker does not open.
 */
final class RocksKeys implements SortedKeys {
    private static final String DIRECTORY_NAME = "/ledger-index";
    private static final long CACHE_BYTES = 256 << 20;
    private static final long WRITE_BUFFER_BYTES = 32 << 20;
    private static final int FILTER_BITS_PER_KEY = 10;

    /** Shorter than a prefix, so that no search finds it. */
    private static final byte[] LABEL_KEY = {0};

    private static final byte[] WRITE_COUNT_KEY = {0, 0};

    private static final byte[] EMPTY_VALUE = {};

    private final LRUCache cache;
    private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);
    private final Options options = new Options();
    private final ReadOptions searchOptions = new ReadOptions().setPrefixSameAsStart(true);
    private final WriteOptions writeOptions = new WriteOptions();
    private final RocksDB database;
    private long writeCount;

    private RocksKeys(String path, long cacheBytes, boolean isSynced, boolean discardsContent) throws IOException {
        cache = new LRUCache(cacheBytes);
        writeOptions.setSync(isSynced);
        options.setCreateIfMissing(true)
                .useFixedLengthPrefixExtractor(PREFIX_BYTES)
                .setWriteBufferSize(WRITE_BUFFER_BYTES)
                .setMemtablePrefixBloomSizeRatio(0.05)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setMaxOpenFiles(512)
                .setAllowFAllocate(false)
                // Gradual writeback keeps a compaction from delaying the fsyncs of the log.
                .setBytesPerSync(1 << 20)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2)
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(cache)
                        .setFilterPolicy(filter)
                        .setWholeKeyFiltering(false)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true)
                        .setCacheIndexAndFilterBlocks(true));
        try {
            if (discardsContent) {
                RocksDB.destroyDB(path, options);
            }
            database = RocksDB.open(options, path);
        } catch (RocksDBException exception) {
            closeOptions();
            throw new IOException(exception);
        }
        try {
            verifyMarkers();
        } catch (RocksDBException exception) {
            close();
            throw new IOException(exception);
        }
    }

    static RocksKeys open(String dataDirectory, boolean discardsContent) throws IOException {
        loadLibrary(dataDirectory);
        return new RocksKeys(dataDirectory + DIRECTORY_NAME, CACHE_BYTES, /* isSynced= */ true, discardsContent);
    }

    /** Opens a database at {@code path} whose writes cause no fsync, and which is seldom read. */
    static RocksKeys openUnsynced(String dataDirectory, String path, boolean discardsContent) throws IOException {
        loadLibrary(dataDirectory);
        return new RocksKeys(path, CACHE_BYTES / 8, /* isSynced= */ false, discardsContent);
    }

    private void verifyMarkers() throws RocksDBException {
        byte[] storedCount = database.get(WRITE_COUNT_KEY);
        writeCount = storedCount == null ? 0 : ByteBuffer.wrap(storedCount).getLong();
        for (long sequence = 1; sequence <= writeCount; sequence++) {
            if (database.get(encodeMarker(sequence)) == null) {
                throw new RocksDBException(
                        "%s has lost write %d of %d".formatted(database.getName(), sequence, writeCount));
            }
        }
    }

    /** A marker is a bare prefix, so it sorts before the start of every search within that prefix. */
    private static byte[] encodeMarker(long sequence) {
        return ByteBuffer.allocate(PREFIX_BYTES).putLong(sequence).array();
    }

    /** Throws {@link StorageException} if the native library can run from neither {@code dataDirectory} nor the temporary directory. */
    static void loadLibrary(String dataDirectory) {
        try {
            // In the temporary directory, each killed process would leave its own copy of the library.
            NativeLibraryLoader.getInstance().loadLibrary(dataDirectory);
        } catch (IOException | RuntimeException | UnsatisfiedLinkError _) {
            // The data directory is full or mounted noexec, and the next call uses the temporary directory.
        }
        try {
            RocksDB.loadLibrary();
        } catch (RuntimeException | UnsatisfiedLinkError error) {
            // RocksDB wraps the IOException of a full or read-only directory.
            throw new StorageException(
                    "cannot load RocksDB from %s or %s (%s). It needs a directory that is writable, has 20 MB free and is not mounted noexec: add -Djava.io.tmpdir=DIRECTORY to SIGNONCE_JAVA_OPTS"
                            .formatted(
                                    dataDirectory,
                                    System.getProperty("java.io.tmpdir"),
                                    Objects.requireNonNullElse(error.getCause(), error)),
                    error);
        }
    }

    @Override
    public synchronized void addAll(List<byte[]> keys, byte[] label) throws IOException {
        try (WriteBatch batch = new WriteBatch()) {
            for (byte[] key : keys) {
                batch.put(key, EMPTY_VALUE);
            }
            batch.put(LABEL_KEY, label);
            byte[] marker = encodeMarker(writeCount + 1);
            batch.put(marker, EMPTY_VALUE);
            batch.put(WRITE_COUNT_KEY, marker);
            database.write(writeOptions, batch);
            writeCount++;
        } catch (RocksDBException exception) {
            throw new IOException(exception);
        }
    }

    @Override
    public byte @Nullable [] readLabel() throws IOException {
        try {
            return database.get(LABEL_KEY);
        } catch (RocksDBException exception) {
            throw new IOException(exception);
        }
    }

    @Override
    public byte @Nullable [] findCeiling(byte[] key) throws IOException {
        try (RocksIterator iterator = database.newIterator(searchOptions)) {
            iterator.seek(key);
            iterator.status();
            return iterator.isValid() ? iterator.key() : null;
        } catch (RocksDBException exception) {
            throw new IOException(exception);
        }
    }

    @Override
    public void visitKeys(byte[] prefix, KeyVisitor visitor) throws IOException {
        try (RocksIterator iterator = database.newIterator(searchOptions)) {
            for (iterator.seek(Arrays.copyOf(prefix, PREFIX_BYTES + 1)); iterator.isValid(); iterator.next()) {
                visitor.visitKey(iterator.key());
            }
            iterator.status();
        } catch (RocksDBException exception) {
            throw new IOException(exception);
        }
    }

    @Override
    public long verify() throws IOException {
        try {
            database.verifyChecksum();
            return database.getLongProperty("rocksdb.total-sst-files-size");
        } catch (RocksDBException exception) {
            throw new IOException(exception);
        }
    }

    @Override
    public void close() {
        database.close();
        closeOptions();
    }

    private void closeOptions() {
        writeOptions.close();
        searchOptions.close();
        options.close();
        filter.close();
        cache.close();
    }
}
