package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.watchtower.FeedCursor;
import org.signonce.protocol.api.watchtower.FeedPage;
import org.signonce.protocol.api.watchtower.FeedQuery;
import org.signonce.runtime.Environment;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.run.Scenario;

/** Reads the raw feed of every watchtower, verifies each entry itself and records when it arrived. */
final class EvidenceSubscriber implements Scenario {
    private static final int POLL_WAIT_MILLIS = 5_000;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    static final Duration EVIDENCE_DEADLINE = Duration.ofSeconds(5);

    private final Duration finalWait;
    private @Nullable ProductionEnvironment environment;
    private boolean isFinished;

    /** If evidence is expected, the last equivocation of the run gets its whole deadline. */
    EvidenceSubscriber(boolean expectsEvidence) {
        this.finalWait = expectsEvidence ? EVIDENCE_DEADLINE : Duration.ZERO;
    }

    @Override
    public boolean runsOnEveryWorker() {
        return false;
    }

    @Override
    public void prepare(RunContext context) {
        ProductionEnvironment created = context.createEnvironment("evidence_subscriber");
        environment = created;
        HistoryWriter history = context.createHistoryWriter("evidence");
        created.execute(() -> {
            var client = new WatchtowerClient(created, context.getDirectory());
            client.listWatchtowers()
                    .forEach(watchtower ->
                            new FeedReader(created, client, watchtower, history).readPage(FeedCursor.START));
        });
    }

    @Override
    public void finish() throws InterruptedException {
        Thread.sleep(finalWait);
        Objects.requireNonNull(environment).runOnLoop(() -> isFinished = true);
    }

    private final class FeedReader {
        private final Environment loop;
        private final WatchtowerClient client;
        private final Endpoint watchtower;
        private final HistoryWriter history;

        FeedReader(Environment loop, WatchtowerClient client, Endpoint watchtower, HistoryWriter history) {
            this.loop = loop;
            this.client = client;
            this.watchtower = watchtower;
            this.history = history;
        }

        private void recordEvidence(Evidence evidence, long timeMillis) {
            byte[] spend = evidence.firstSpend().encode();
            switch (evidence) {
                case Evidence.DoubleVote votes ->
                    history.recordEvidence(
                            spend,
                            votes.secondSpend().encode(),
                            evidence.operator().encode(),
                            evidence.verify(),
                            timeMillis);
                case Evidence.DeniedVote denial ->
                    history.recordDenialEvidence(spend, denial.statement().encode(), evidence.verify(), timeMillis);
            }
        }

        void readPage(FeedCursor cursor) {
            client.readFeed(watchtower, new FeedQuery(cursor, false, POLL_WAIT_MILLIS), result -> {
                if (isFinished) {
                    return;
                }
                if (result instanceof CallResult.Success<FeedPage>(FeedPage page)) {
                    long timeMillis = System.currentTimeMillis();
                    page.evidence().forEach(evidence -> recordEvidence(evidence, timeMillis));
                    readPage(page.nextCursor());
                } else {
                    loop.schedule(RETRY_DELAY, () -> readPage(cursor));
                }
            });
        }
    }
}
