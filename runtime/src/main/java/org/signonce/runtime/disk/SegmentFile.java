package org.signonce.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.storage.Disk;
import org.signonce.runtime.storage.DiskFile;

/** The file of a segment, which after {@link #closeWhenIdle} holds a descriptor only during an operation or until a sync. Thread-safe. */
final class SegmentFile implements DiskFile {
    private final Disk disk;
    private final String fileName;
    private @Nullable DiskFile file;
    private int operationCount;
    private boolean closesWhenIdle;
    private boolean isClosed;

    /** Only the descriptor that wrote is sure to learn of a failed write-back. */
    private volatile boolean hasUnsyncedWrites;

    @FunctionalInterface
    private interface Operation {
        void run(DiskFile file) throws IOException;
    }

    SegmentFile(Disk disk, String fileName) throws IOException {
        this.disk = disk;
        this.fileName = fileName;
        this.file = disk.open(fileName);
    }

    synchronized void closeWhenIdle() throws IOException {
        closesWhenIdle = true;
        closeIfIdle();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
        runOperation(opened -> opened.read(offset, target));
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
        hasUnsyncedWrites = true;
        runOperation(opened -> opened.write(offset, source));
    }

    @Override
    public long getSize() throws IOException {
        long[] size = {0};
        runOperation(opened -> size[0] = opened.getSize());
        return size[0];
    }

    @Override
    public void truncate(long size) throws IOException {
        hasUnsyncedWrites = true;
        runOperation(opened -> opened.truncate(size));
    }

    @Override
    public void sync() throws IOException {
        runOperation(opened -> {
            hasUnsyncedWrites = false;
            opened.sync();
        });
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        if (file != null) {
            file.close();
        }
    }

    private void runOperation(Operation operation) throws IOException {
        DiskFile opened = acquireFile();
        try {
            operation.run(opened);
        } finally {
            closeFile();
        }
    }

    private synchronized DiskFile acquireFile() throws IOException {
        if (file == null) {
            if (isClosed) {
                throw new ClosedChannelException();
            }
            if (!disk.exists(fileName)) {
                throw new NoSuchFileException(fileName);
            }
            file = disk.open(fileName);
        }
        operationCount++;
        return file;
    }

    private synchronized void closeFile() throws IOException {
        operationCount--;
        closeIfIdle();
    }

    private void closeIfIdle() throws IOException {
        if (closesWhenIdle && !isClosed && operationCount == 0 && !hasUnsyncedWrites && file != null) {
            file.close();
            file = null;
        }
    }
}
