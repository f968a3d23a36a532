package org.signonce.runtime.production;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * An exclusive {@code flock} on a directory, which excludes every other thread and process, whatever path they use. The
 * JDK's file locks are not enough: a process loses them when it closes any descriptor of the file, as a backup does.
 */
final class DirectoryLock implements Closeable {
    private static final int O_RDONLY = 0;
    private static final int LOCK_EX = 2;
    private static final int LOCK_NB = 4;
    private static final int LOCK_UN = 8;
    private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle FLOCK = linkFunction("flock", JAVA_INT, JAVA_INT);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);

    private final int descriptor;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private DirectoryLock(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Returns null if the directory is locked. */
    static @Nullable DirectoryLock tryAcquire(Path directory) throws IOException {
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            Charset fileNameCharset = Charset.forName(System.getProperty("sun.jnu.encoding"));
            byte[] name = (directory + "\0").getBytes(fileNameCharset);
            descriptor = callFunction(OPEN, arena.allocateFrom(JAVA_BYTE, name), O_RDONLY);
        }
        if (descriptor < 0) {
            throw new IOException("cannot open data directory " + directory);
        }
        if (callFunction(FLOCK, descriptor, LOCK_EX | LOCK_NB) != 0) {
            callFunction(CLOSE, descriptor);
            return null;
        }
        return new DirectoryLock(descriptor);
    }

    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            // A child process that is just starting shares the descriptor, so closing alone may not release the lock.
            callFunction(FLOCK, descriptor, LOCK_UN);
            callFunction(CLOSE, descriptor);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }

    private static int callFunction(MethodHandle function, Object... arguments) {
        try {
            return (int) function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("calling " + function + " failed", e);
        }
    }
}
