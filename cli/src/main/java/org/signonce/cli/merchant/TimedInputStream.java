package org.signonce.cli.merchant;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Fails a read that gets no byte in time. The timeout of the JDK's HTTP client ends with the head of a response. */
final class TimedInputStream extends InputStream {
    private final InputStream source;
    private final Duration timeout;

    TimedInputStream(InputStream source, Duration timeout) {
        this.source = source;
        this.timeout = timeout;
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        var task = new FutureTask<>(() -> source.read(buffer, offset, length));
        Thread.startVirtualThread(task);
        try {
            return task.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException exception) {
            throw new IOException(
                    "the response failed, or was silent for %d s".formatted(timeout.toSeconds()), exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("the read was interrupted", exception);
        } finally {
            task.cancel(true);
        }
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
