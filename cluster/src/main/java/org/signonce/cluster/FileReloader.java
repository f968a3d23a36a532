package org.signonce.cluster;

import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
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
        scheduleReload(environment, queue, new Reader<>(reader), listener);
    }

    private static <T> void scheduleReload(
            Environment environment, IoQueue queue, Reader<T> reader, Consumer<T> listener) {
        environment.schedule(
                RELOAD_INTERVAL,
                () -> queue.submit(reader::tryRead, content -> {
                    content.ifPresent(listener);
                    scheduleReload(environment, queue, reader, listener);
                }));
    }

    /** Logs a failure once until it changes. */
    private static final class Reader<T> {
        private final Supplier<T> source;
        private @Nullable String lastFailure;

        Reader(Supplier<T> source) {
            this.source = source;
        }

        Optional<T> tryRead() {
            try {
                T content = source.get();
                lastFailure = null;
                return Optional.of(content);
            } catch (ConfigException exception) {
                if (!Objects.equals(exception.getMessage(), lastFailure)) {
                    lastFailure = exception.getMessage();
                    LOG.warn("Keeping the previous content: {}", lastFailure);
                }
                return Optional.empty();
            }
        }
    }
}
