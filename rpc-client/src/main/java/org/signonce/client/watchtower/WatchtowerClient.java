package org.signonce.client.watchtower;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.watchtower.FeedPage;
import org.signonce.protocol.api.watchtower.FeedQuery;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** Streams votes to watchtowers and follows their evidence feeds. Used on the environment's event loop. */
public final class WatchtowerClient {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final Environment environment;
    private final NetworkDirectory directory;
    private final Map<Endpoint, ReportQueue> voteQueueByEndpoint = new HashMap<>();

    /** Separate, so that statements neither delay nor displace votes. */
    private final Map<Endpoint, ReportQueue> statementQueueByEndpoint = new HashMap<>();

    public WatchtowerClient(Environment environment, NetworkDirectory directory) {
        this.environment = environment;
        this.directory = directory;
    }

    /**
     * Sends an encoded {@code CertificateBundle}, which may be compact, to every member of a group. Never blocks: each member has a bounded
     * queue with retries, which drops its oldest reports while the member is down.
     *
     * @param groupIndex {@link NetworkDirectory#getWatchtowerGroupIndex} of every spend in the bundle
     */
    public void reportVotes(int groupIndex, byte[] encodedBundle) {
        sendReport(groupIndex, new VoteReport(false, encodedBundle));
    }

    /** Like {@link #reportVotes}, for spends that a guarantor refused for a conflict. Their votes are indexed too. */
    public void reportConflicts(int groupIndex, byte[] encodedBundle) {
        sendReport(groupIndex, new VoteReport(true, encodedBundle));
    }

    /** Like {@link #reportVotes}, for the verified statements of {@code releases}, each to the group of its owner. */
    public void reportStatements(List<CoinRelease> releases) {
        if (directory.watchtowerGroups().isEmpty()) {
            return;
        }
        Map<Integer, List<Statement>> statementsByGroup = new TreeMap<>();
        for (CoinRelease release : releases) {
            statementsByGroup
                    .computeIfAbsent(
                            directory.getWatchtowerGroupIndex(release.computePartitionKey()), _ -> new ArrayList<>())
                    .addAll(release.statements());
        }
        statementsByGroup.forEach((groupIndex, statements) -> statements.stream()
                .gather(Gatherers.windowFixed(WatchtowerMethods.MAX_STATEMENTS))
                .forEach(report -> queueRequest(
                        statementQueueByEndpoint,
                        groupIndex,
                        EncodedRequest.of(WatchtowerMethods.REPORT_STATEMENTS, report))));
    }

    /** Passes each distinct, verified evidence of every watchtower to {@code listener}, old entries first. */
    public Cancellable subscribeToEvidence(Consumer<Evidence> listener) {
        return FeedSubscription.start(environment, this, false, listener, _ -> {});
    }

    /** Passes one verified evidence per equivocating operator to {@code listener}. */
    public Cancellable subscribeToConvictions(Consumer<Evidence> listener) {
        return subscribeToConvictions(listener, _ -> {});
    }

    /** Also passes each watchtower to {@code onRead}, once all convictions that it held at the subscription are delivered. */
    public Cancellable subscribeToConvictions(Consumer<Evidence> listener, Consumer<Endpoint> onRead) {
        return FeedSubscription.start(environment, this, true, listener, onRead);
    }

    /** Reads one page of one watchtower's feed, without verifying it. */
    public void readFeed(Endpoint watchtower, FeedQuery query, Consumer<CallResult<FeedPage>> callback) {
        Duration timeout = CALL_TIMEOUT.plusMillis(query.waitMillis());
        environment.getNetwork().call(watchtower, WatchtowerMethods.READ_FEED, query, timeout, callback);
    }

    /** Submits evidence that was found elsewhere to one watchtower. */
    public void submitEvidence(Endpoint watchtower, Evidence evidence, Consumer<CallResult<Empty>> callback) {
        environment.getNetwork().call(watchtower, WatchtowerMethods.SUBMIT_EVIDENCE, evidence, CALL_TIMEOUT, callback);
    }

    /** Returns the members of all watchtower groups. */
    public List<Endpoint> listWatchtowers() {
        return directory.watchtowerGroups().stream()
                .flatMap(group -> group.members().stream())
                .distinct()
                .toList();
    }

    private void sendReport(int groupIndex, VoteReport report) {
        queueRequest(voteQueueByEndpoint, groupIndex, EncodedRequest.of(WatchtowerMethods.REPORT_VOTES, report));
    }

    private void queueRequest(
            Map<Endpoint, ReportQueue> queueByEndpoint, int groupIndex, EncodedRequest<Empty> request) {
        for (Endpoint member : directory.watchtowerGroups().get(groupIndex).members()) {
            queueByEndpoint
                    .computeIfAbsent(
                            member,
                            endpoint -> new ReportQueue(
                                    environment, directory.parameters().networkId(), endpoint))
                    .add(request);
        }
    }
}
