package org.signonce.testkit.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.runtime.Environment;
import org.signonce.runtime.storage.RecordLog;

/**
 * The log file that the separate terminals of one load thread share, so that each of their writes waits for a real fsync.
 * Nothing reads it: {@link TerminalLog} keeps what a restarted terminal needs.
 */
final class SharedLog {
    /** Bounds the generator's fsyncs, which compete with those of the servers on one machine. */
    private static final long MIN_WRITE_INTERVAL_NANOS = 5_000_000;

    private final Environment environment;
    private final RecordLog log;
    private final ByteWriter record = new ByteWriter();
    private List<Runnable> callbacks = new ArrayList<>();
    private long nextWriteNanos;

    SharedLog(Environment environment) {
        this.environment = environment;
        this.log = environment.getStorage().createLog("terminals");
        this.nextWriteNanos = environment.getMonotonicNanos();
    }

    /** Runs {@code onDurable} when {@code payload} is fsynced. Callbacks run in call order. */
    void append(byte[] payload, Runnable onDurable) {
        if (callbacks.isEmpty()) {
            long delayNanos = Math.max(0, nextWriteNanos - environment.getMonotonicNanos());
            environment.schedule(Duration.ofNanos(delayNanos), this::writeRecord);
        }
        record.writeRaw(payload);
        callbacks.add(onDurable);
    }

    private void writeRecord() {
        List<Runnable> written = callbacks;
        callbacks = new ArrayList<>();
        nextWriteNanos = environment.getMonotonicNanos() + MIN_WRITE_INTERVAL_NANOS;
        log.append(record.toByteArray(), () -> {
            written.forEach(Runnable::run);
            log.deleteBefore(log.getDurablePosition());
        });
        record.reset();
    }
}
