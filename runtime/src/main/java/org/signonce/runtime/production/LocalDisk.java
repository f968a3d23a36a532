package org.signonce.runtime.production;

import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.storage.DirectoryLockedException;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;
import org.signonce.runtime.storage.MissingDataException;
import org.signonce.runtime.storage.StorageException;

/** A directory on the local file system. A data directory is locked against other processes while it is open. */
public final class LocalDisk implements Disk, Closeable {
    private static final String LOCK_FILE_NAME = "LOCK";
    private static final Set<OpenOption> OPEN_OPTIONS =
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);

    /** The JDK copies a heap buffer through a direct buffer of the same size, which each thread then retains. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final Path directory;
    private final @Nullable DirectoryLock lock;
    private final Set<Closeable> resources = ConcurrentHashMap.newKeySet();
    private final Set<FileChannel> openChannels = ConcurrentHashMap.newKeySet();

    /** The file system's block size, or 0 while it is unknown. */
    private volatile int blockBytes;

    private LocalDisk(Path directory, @Nullable DirectoryLock lock) {
        this.directory = directory;
        this.lock = lock;
    }

    public static LocalDisk openUnlocked(Path directory) {
        return new LocalDisk(directory, null);
    }

    static LocalDisk lockDirectory(Path path) throws IOException {
        if (!Files.isDirectory(path)) {
            throw new MissingDataException("data directory %s does not exist; run init first".formatted(path));
        }
        Path directory = path.toRealPath();
        DirectoryLock lock = DirectoryLock.tryAcquire(directory);
        if (lock != null) {
            LocalDisk disk = new LocalDisk(directory, lock);
            boolean isLocked = false;
            try {
                // This lock also excludes other machines on a network file system, and the first release.
                isLocked = disk.openChannel(LOCK_FILE_NAME).tryLock() != null;
            } catch (IOException exception) {
                throw new IOException(
                        "cannot lock %s: %s; the data directory must be writable, and on a file system with locks"
                                .formatted(directory.resolve(LOCK_FILE_NAME), exception),
                        exception);
            } finally {
                if (!isLocked) {
                    disk.close();
                }
            }
            if (isLocked) {
                return disk;
            }
        }
        throw new DirectoryLockedException("data directory %s is locked by another process".formatted(path));
    }

    @Override
    public DiskFile open(String fileName) throws IOException {
        return new LocalFile(openChannel(fileName));
    }

    @Override
    public @Nullable DiskFile openExisting(String fileName) throws IOException {
        try {
            FileChannel channel = FileChannel.open(directory.resolve(fileName));
            openChannels.add(channel);
            return new LocalFile(channel);
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    @Override
    public @Nullable DiskFile openUncached(String fileName) throws IOException {
        try {
            if (blockBytes == 0) {
                blockBytes = Math.toIntExact(Files.getFileStore(directory).getBlockSize());
            }
            return new DirectFile(directory.resolve(fileName), blockBytes);
        } catch (IOException | UnsupportedOperationException _) {
            // The file is missing, the file system has no direct I/O, or another volume is mounted here.
            blockBytes = 0;
            return openExisting(fileName);
        }
    }

    @Override
    public Disk resolveDirectory(String path) {
        try {
            if (Files.isSameFile(directory, directory.resolve(path))) {
                throw new StorageException("%s must not be the data directory %s".formatted(path, directory));
            }
        } catch (IOException _) {
            // The directory may appear later.
        }
        LocalDisk resolved = openUnlocked(directory.resolve(path));
        attachResource(resolved);
        return resolved;
    }

    @Override
    public String getPath() {
        return directory.toString();
    }

    @Override
    public void attachResource(Closeable resource) {
        resources.add(resource);
    }

    private FileChannel openChannel(String fileName) throws IOException {
        FileChannel channel = FileChannel.open(
                directory.resolve(fileName),
                OPEN_OPTIONS,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        openChannels.add(channel);
        return channel;
    }

    @Override
    public boolean exists(String fileName) {
        // A file whose status is unknown counts as existing, so that opening it reports the error.
        return !Files.notExists(directory.resolve(fileName));
    }

    @Override
    public List<String> listFiles() throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> !Files.isDirectory(path))
                    .map(path -> path.getFileName().toString())
                    .filter(fileName -> !fileName.equals(LOCK_FILE_NAME))
                    .sorted()
                    .toList();
        }
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        Files.move(directory.resolve(sourceName), directory.resolve(targetName), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void delete(String fileName) throws IOException {
        Files.deleteIfExists(directory.resolve(fileName));
    }

    @Override
    public void syncDirectory() throws IOException {
        AtomicFiles.syncPath(directory);
    }

    @Override
    public long getFreeBytes() {
        File file = directory.toFile();
        return file.getTotalSpace() == 0 ? Long.MAX_VALUE : file.getUsableSpace();
    }

    /** Closes all files and releases the lock. */
    @Override
    public void close() throws IOException {
        try {
            for (Closeable resource : resources) {
                resource.close();
            }
            for (FileChannel channel : openChannels) {
                channel.close();
            }
        } finally {
            if (lock != null) {
                lock.close();
            }
        }
    }

    @Override
    public String toString() {
        return directory.toString();
    }

    private final class LocalFile implements DiskFile {
        private final FileChannel channel;

        private LocalFile(FileChannel channel) {
            this.channel = channel;
        }

        @Override
        public void read(long offset, ByteBuffer target) throws IOException {
            long position = offset;
            while (target.hasRemaining()) {
                int byteCount = channel.read(sliceTransfer(target), position);
                if (byteCount < 0) {
                    return;
                }
                target.position(target.position() + byteCount);
                position += byteCount;
            }
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            long position = offset;
            while (source.hasRemaining()) {
                int byteCount = channel.write(sliceTransfer(source), position);
                source.position(source.position() + byteCount);
                position += byteCount;
            }
        }

        private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
            return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
        }

        @Override
        public long getSize() throws IOException {
            return channel.size();
        }

        @Override
        public void truncate(long size) throws IOException {
            channel.truncate(size);
        }

        @Override
        public void sync() throws IOException {
            channel.force(false);
        }

        @Override
        public void close() throws IOException {
            openChannels.remove(channel);
            channel.close();
        }
    }
}
