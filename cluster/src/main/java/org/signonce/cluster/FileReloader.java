package org.signonce.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a node's file again once a second, off the event loop. While the file is invalid, the last content stays in use. */
public final class FileReloader {
    private static final Logger LOG = LoggerFactory.getLogger(FileReloader.class);
    private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(1);

    private FileReloader() {}

    public static <T> void watchFile(Environment environment, Supplier<T> reader, Consumer<T> listener) {
        watchFile(environment, environment.getStorage().createIoQueue(), reader, listener);
    }

    public static <T> void watchFile(Environment environment, IoQueue queue, Supplier<T> reader, Consumer<T> listener) {
        environment.schedule(
                RELOAD_INTERVAL,
                () -> queue.submit(() -> tryRead(reader), content -> {
                    content.ifPresent(listener);
                    watchFile(environment, queue, reader, listener);
                }));
    }

    private static <T> Optional<T> tryRead(Supplier<T> reader) {
        try {
            return Optional.of(reader.get());
        } catch (ConfigException exception) {
            LOG.warn("Keeping the previous content: {}", exception.getMessage());
            return Optional.empty();
        }
    }
}
