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
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntUnaryOperator;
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
    private static final int EWOULDBLOCK = System.getProperty("os.name").equals("Linux") ? 11 : 35;
    private static final StructLayout CALL_STATE = Linker.Option.captureStateLayout();
    private static final long ERRNO_OFFSET = CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
    private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
    private static final MethodHandle FLOCK = linkFunction("flock", JAVA_INT, JAVA_INT);
    private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);

    private static final Set<Object> LOCKED_FILE_KEYS = ConcurrentHashMap.newKeySet();

    private final int descriptor;
    private final Object fileKey;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    private DirectoryLock(int descriptor, Object fileKey) {
        this.fileKey = fileKey;
        this.descriptor = descriptor;
    }

    /**
     * Returns null if the directory is locked. Where the file system has no such locks, the result excludes only other
     * threads of this process, and the caller's lock file has to exclude other processes.
     */
    static @Nullable DirectoryLock tryAcquire(Path directory) throws IOException {
        return tryAcquire(directory, descriptor -> callFunction(FLOCK, descriptor, LOCK_EX | LOCK_NB));
    }

    /** {@code flock} returns 0, or the negated {@code errno}. */
    static @Nullable DirectoryLock tryAcquire(Path directory, IntUnaryOperator flock) throws IOException {
        Object fileKey = Objects.requireNonNullElse(
                Files.readAttributes(directory, BasicFileAttributes.class).fileKey(), directory);
        int descriptor;
        try (Arena arena = Arena.ofConfined()) {
            Charset fileNameCharset = Charset.forName(System.getProperty("sun.jnu.encoding"));
            byte[] name = (directory + "\0").getBytes(fileNameCharset);
            descriptor = callFunction(OPEN, arena.allocateFrom(JAVA_BYTE, name), O_RDONLY);
        }
        if (descriptor < 0) {
            throw new IOException("cannot open data directory %s: %s".formatted(directory, describeError(-descriptor)));
        }
        if (flock.applyAsInt(descriptor) == -EWOULDBLOCK || !LOCKED_FILE_KEYS.add(fileKey)) {
            callFunction(CLOSE, descriptor);
            return null;
        }
        return new DirectoryLock(descriptor, fileKey);
    }

    @Override
    public void close() {
        if (!isClosed.getAndSet(true)) {
            LOCKED_FILE_KEYS.remove(fileKey);
            // A child process that is just starting shares the descriptor, so closing alone may not release the lock.
            callFunction(FLOCK, descriptor, LOCK_UN);
            callFunction(CLOSE, descriptor);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name),
                FunctionDescriptor.of(JAVA_INT, parameters),
                Linker.Option.captureCallState("errno"));
    }

    @SuppressWarnings("restricted")
    private static String describeError(int errorNumber) {
        Linker linker = Linker.nativeLinker();
        MethodHandle function = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT));
        return ((MemorySegment) invokeFunction(function, errorNumber))
                .reinterpret(Integer.MAX_VALUE)
                .getString(0);
    }

    /** Returns the function's result, or the negated {@code errno} if it fails. */
    private static int callFunction(MethodHandle function, Object... arguments) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment state = arena.allocate(CALL_STATE);
            int result = (int) invokeFunction(function.bindTo(state), arguments);
            return result < 0 ? -state.get(JAVA_INT, ERRNO_OFFSET) : result;
        }
    }

    private static Object invokeFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("calling " + function + " failed", e);
        }
    }
}
