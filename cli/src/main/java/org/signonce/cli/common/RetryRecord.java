package org.signonce.cli.common;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;

/**
 * Makes the repetition of a command the same operation. A file holds what the command chose, such as its nonce, from before
 * its first effect until it has reported a success or a refusal. One run at a time uses a record.
 */
public final class RetryRecord {
    private static final Set<String> WRONG_KEY_CODES = Set.of("unauthorized", "unauthenticated", "forbidden");

    private final Path file;
    private final boolean isResumed;
    private final ObjectNode values;
    private boolean isHalfDone;

    /** The part of a command that has effects and prints the result. */
    public interface Action<E extends Exception> {
        void run(RetryRecord retry) throws IOException, E;
    }

    private RetryRecord(Path file) {
        this.file = file;
        isResumed = Files.exists(file);
        values =
                isResumed ? Json.read(file, ObjectNode.class) : Json.getMapper().createObjectNode();
    }

    /** Runs {@code action} with the record in {@code directory} that the text of {@code arguments} identifies. */
    public static <E extends Exception> void runOnce(Path directory, List<?> arguments, Output output, Action<E> action)
            throws IOException, E {
        UUID digest = UUID.nameUUIDFromBytes(arguments.toString().getBytes(StandardCharsets.UTF_8));
        CommandExecution.acquireLock(directory, digest.toString(), "an equal command");
        RetryRecord retry = new RetryRecord(directory.resolve(".retry-v1-" + digest + ".json"));
        if (retry.isResumed) {
            output.printProgress("Resuming an unfinished run of this command; together they have one effect.");
        }
        try {
            action.run(retry);
        } catch (RuntimeException exception) {
            if (retry.isFinalFailure(ErrorReporter.classifyFailure(exception))) {
                retry.discardValues();
            }
            throw exception;
        }
        CommandExecution.completeOperation(retry.file);
    }

    /** Declares that the operation has had an effect, so that only a success of this run ends it. */
    public void markHalfDone() {
        isHalfDone = true;
    }

    /** Forgets an attempt that is certain to have no effect. */
    public void discardValues() throws IOException {
        values.removeAll();
        AtomicFiles.deleteFile(file);
    }

    /** An invalid input or a wrong key says nothing about the effect of an earlier run. */
    private boolean isFinalFailure(CommandException failure) {
        boolean concernsOnlyThisRun =
                failure.getExitCode() == ExitCode.USAGE || WRONG_KEY_CODES.contains(failure.getCode());
        return !isHalfDone && (concernsOnlyThisRun ? !isResumed : failure.getExitCode() == ExitCode.REFUSED);
    }

    /** Returns whether an earlier run ended without an outcome. */
    public boolean isResumed() {
        return isResumed;
    }

    /** Returns a random number that is the same in every run. */
    public long getNonce() {
        return storeIfAbsent("nonce", Long.class, new SecureRandom().nextLong(Long.MAX_VALUE));
    }

    public <T> Optional<T> findValue(String name, Class<T> type) {
        return Optional.ofNullable(values.get(name)).map(value -> Json.convert(file.toString(), value, type));
    }

    /** Lets the next {@link #storeIfAbsent} replace the value. */
    public void removeValue(String name) {
        values.remove(name);
    }

    /** Returns what an earlier run stored under {@code name}, or else {@code value} once it is durable. */
    public <T> T storeIfAbsent(String name, Class<T> type, T value) {
        return findValue(name, type).orElseGet(() -> {
            values.set(name, Json.getMapper().valueToTree(value));
            try {
                Json.write(file, values);
            } catch (ConfigException exception) {
                throw new CommandException(ExitCode.ERROR, "io_error", String.valueOf(exception.getMessage()));
            }
            return value;
        });
    }
}
