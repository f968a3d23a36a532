package org.signonce.cli.common;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.IntSupplier;
import org.signonce.runtime.config.AtomicFiles;

/**
 * One execution of a command. It holds its locks until the command has ended, and deletes the files that identify an unfinished
 * operation as its last step, after the result is written and every resource is closed.
 */
public final class CommandExecution implements AutoCloseable {
    private static final ScopedValue<CommandExecution> CURRENT = ScopedValue.newInstance();
    /** Each lock is one byte of this empty file. It is never deleted, because two processes could then lock different files. */
    private static final String LOCK_FILE = ".retry.lock";

    private final List<FileChannel> lockChannels = new ArrayList<>();
    private final List<Path> completedFiles = new ArrayList<>();

    /** Fails with exit code 3 if another command holds the lock {@code name} of {@code directory}. {@code holder} describes that command. */
    public static void acquireLock(Path directory, String name, String holder) throws IOException {
        AtomicFiles.createDirectories(directory);
        FileChannel channel =
                FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        CURRENT.get().lockChannels.add(channel);
        int position =
                UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).hashCode() >>> 2;
        if (!tryLockByte(channel, position)) {
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "command_running",
                    "nothing was changed, because %s is still running in %s; wait for its result"
                            .formatted(holder, directory));
        }
    }

    /** Like {@link #acquireLock}. Two runs that read one cursor would both list what follows it. */
    public static void lockCursorFile(Path cursorFile) throws IOException {
        Path path = Files.exists(cursorFile) ? cursorFile.toRealPath() : cursorFile.toAbsolutePath();
        acquireLock(
                Objects.requireNonNull(path.getParent(), "directory of the cursor file"),
                "cursor " + path.getFileName(),
                "a command with the cursor file " + path.getFileName());
    }

    /** Declares that the result of the operation that {@code file} identifies is written. The run deletes the file when it ends. */
    public static void completeOperation(Path file) {
        CURRENT.get().completedFiles.add(file);
    }

    /** Returns the exit code of {@code command}. A failure after a written result does not make the operation a failed one. */
    public int executeCommand(IntSupplier command, PrintWriter errorWriter) {
        try {
            return ScopedValue.where(CURRENT, this).call(command::getAsInt);
        } catch (RuntimeException exception) {
            if (!hasCompletedOperation()) {
                throw exception;
            }
            errorWriter.println("warning: the command has succeeded, but its clean-up failed: "
                    + Objects.requireNonNullElse(exception.getCause(), exception));
            return ExitCode.OK;
        }
    }

    public boolean hasCompletedOperation() {
        return !completedFiles.isEmpty();
    }

    /** Makes the next run of the command a new operation. */
    public void deleteCompletedFiles() throws IOException {
        for (Path file : completedFiles) {
            AtomicFiles.deleteFile(file);
        }
    }

    @Override
    public void close() throws IOException {
        for (FileChannel channel : lockChannels) {
            channel.close();
        }
    }

    private static boolean tryLockByte(FileChannel channel, long position) throws IOException {
        try {
            return channel.tryLock(position, 1, /* shared= */ false) != null;
        } catch (OverlappingFileLockException heldInThisProcess) {
            return false;
        }
    }
}
