package org.signonce.testkit.worker;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.signonce.testkit.run.WorkerList;

/** Reads from the {@link WorkerServer} of one other worker, and detects that it is gone. Thread-safe. */
final class WorkerClient {
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final int CLOCK_SAMPLE_COUNT = 5;

    private final HttpClient http;
    private final int workerIndex;
    private final WorkerList.Worker worker;
    private final WorkerGroup.Timeouts timeouts;
    private volatile boolean hasAnswered;

    WorkerClient(HttpClient http, int workerIndex, WorkerList.Worker worker, WorkerGroup.Timeouts timeouts) {
        this.http = http;
        this.workerIndex = workerIndex;
        this.worker = worker;
        this.timeouts = timeouts;
    }

    /** Waits, for as long as the worker answers, until it has published {@code path}. */
    byte[] fetchBody(String path) throws IOException, InterruptedException {
        while (true) {
            HttpResponse<byte[]> response = sendWithRetries(path);
            if (response.statusCode() == 200) {
                return response.body();
            }
            if (response.statusCode() != 204) {
                throw new IOException("%s answered %s with status %d: %s"
                        .formatted(
                                this,
                                path,
                                response.statusCode(),
                                new String(response.body(), StandardCharsets.UTF_8)));
            }
        }
    }

    /** Returns a lower bound on the absolute difference between the worker's clock and this machine's. */
    long measureClockOffsetMillis() throws IOException, InterruptedException {
        long offsetMillis = 0;
        for (int sample = 0; sample < CLOCK_SAMPLE_COUNT; sample++) {
            long sendTimeMillis = System.currentTimeMillis();
            long timeMillis = Long.parseLong(new String(fetchBody(WorkerServer.TIME_PATH), StandardCharsets.UTF_8));
            offsetMillis = Math.max(
                    offsetMillis, Math.max(sendTimeMillis - timeMillis, timeMillis - System.currentTimeMillis()));
        }
        return offsetMillis;
    }

    @Override
    public String toString() {
        return worker.describe(workerIndex);
    }

    private HttpResponse<byte[]> sendWithRetries(String path) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create("http://%s:%d%s".formatted(worker.host(), worker.port(), path)))
                .timeout(timeouts.response())
                .build();
        long startNanos = System.nanoTime();
        while (true) {
            boolean hadAnswered = hasAnswered;
            try {
                HttpResponse<byte[]> response = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
                hasAnswered = true;
                return response;
            } catch (IOException e) {
                if (hadAnswered && e instanceof ConnectException) {
                    throw new IOException(
                            this + " accepts no more connections; its process or its machine has ended", e);
                }
                Duration timeout = hadAnswered ? timeouts.response() : timeouts.start();
                if (System.nanoTime() - startNanos >= timeout.toNanos()) {
                    throw new IOException(
                            "%s did not %s within %d s: %s"
                                    .formatted(this, hadAnswered ? "answer" : "start", timeout.toSeconds(), e),
                            e);
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }
}
