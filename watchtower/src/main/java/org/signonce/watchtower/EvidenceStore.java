package org.signonce.watchtower;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.watchtower.EvidenceId;
import org.signonce.protocol.api.watchtower.FeedCursor;
import org.signonce.protocol.api.watchtower.FeedPage;
import org.signonce.protocol.api.watchtower.FeedQuery;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.RecordLog;

/** The durable list of verified evidence and its long polls. A log record is one encoded {@link Evidence}. */
final class EvidenceStore {
    static final String LOG_NAME = "evidence";
    private static final int MAX_POLLS = 16_384;

    private final Environment environment;
    private final RecordLog log;
    private final int maxEvidencePerOperator;
    private final long feedId;
    private final Set<EvidenceId> loggedIds = new HashSet<>();
    private final Map<PublicKey, Integer> loggedCountByOperator = new HashMap<>();
    private final List<Evidence> published = new ArrayList<>();
    private final List<Evidence> convictions = new ArrayList<>();
    private final List<RecordLog.Entry> durableEntries = new ArrayList<>();
    private final Set<Poll> polls = new LinkedHashSet<>();

    private record Poll(boolean convictionsOnly, int firstIndex, Responder<FeedPage> responder) {}

    EvidenceStore(Environment environment, NetworkId networkId, int maxEvidencePerOperator) {
        this.environment = environment;
        this.log = environment.getStorage().openLog(LOG_NAME);
        this.maxEvidencePerOperator = maxEvidencePerOperator;
        this.feedId = environment.getRandom().nextLong() | 1;
        log.replay(log.getStartPosition(), entry -> {
            Evidence evidence = Evidence.CODEC.decode(networkId, entry.payload());
            durableEntries.add(entry);
            loggedIds.add(EvidenceId.of(evidence));
            publish(evidence, loggedCountByOperator.merge(evidence.operator(), 1, Integer::sum) == 1);
        });
    }

    /** Logs verified evidence and publishes it once it is durable. Returns false if it is known or over the limit. */
    boolean add(Evidence evidence) {
        int loggedCount = loggedCountByOperator.getOrDefault(evidence.operator(), 0);
        if (loggedCount >= maxEvidencePerOperator || !loggedIds.add(EvidenceId.of(evidence))) {
            return false;
        }
        loggedCountByOperator.put(evidence.operator(), loggedCount + 1);
        var entry = new RecordLog.Entry(log.getEndPosition(), evidence.encode());
        log.append(entry.payload(), () -> {
            durableEntries.add(entry);
            publish(evidence, loggedCount == 0);
        });
        return true;
    }

    /** Writes the records from {@code position} on again, from memory. */
    void repairLog(long position) {
        Objects.requireNonNull(environment.getStorage().getOpenLogs().get(LOG_NAME))
                .rewrite(
                        durableEntries.stream()
                                .filter(entry -> entry.position() >= position)
                                .toList(),
                        () -> {});
    }

    void awaitDurable(Runnable onDurable) {
        log.awaitDurable(onDurable);
    }

    void read(FeedQuery query, Responder<FeedPage> responder) {
        List<Evidence> entries = getEntries(query.convictionsOnly());
        FeedCursor cursor = query.cursor();
        boolean valid = cursor.feedId() == feedId && cursor.index() <= entries.size();
        Poll poll = new Poll(query.convictionsOnly(), valid ? (int) cursor.index() : 0, responder);
        if (poll.firstIndex() < entries.size() || query.waitMillis() == 0) {
            respond(poll);
        } else if (polls.size() >= MAX_POLLS) {
            responder.fail(ErrorCode.OVERLOADED, "the feed has " + MAX_POLLS + " open polls");
        } else {
            polls.add(poll);
            environment.schedule(Duration.ofMillis(query.waitMillis()), () -> {
                if (polls.remove(poll)) {
                    respond(poll);
                }
            });
        }
    }

    int getEvidenceCount() {
        return published.size();
    }

    /** Returns the first evidence against each operator. */
    List<Evidence> listConvictions() {
        return List.copyOf(convictions);
    }

    private List<Evidence> getEntries(boolean convictionsOnly) {
        return convictionsOnly ? convictions : published;
    }

    private void publish(Evidence evidence, boolean firstOfOperator) {
        published.add(evidence);
        if (firstOfOperator) {
            convictions.add(evidence);
        }
        if (!polls.isEmpty()) {
            // Deferred, so that one response carries all the evidence of a group commit.
            environment.execute(this::completePolls);
        }
    }

    private void completePolls() {
        List<Poll> ready = polls.stream()
                .filter(poll ->
                        poll.firstIndex() < getEntries(poll.convictionsOnly()).size())
                .toList();
        ready.forEach(polls::remove);
        ready.forEach(this::respond);
    }

    private void respond(Poll poll) {
        int endIndex = Math.min(getEntries(poll.convictionsOnly()).size(), poll.firstIndex() + FeedPage.MAX_ENTRIES);
        poll.responder()
                .respond(new FeedPage(
                        List.copyOf(getEntries(poll.convictionsOnly()).subList(poll.firstIndex(), endIndex)),
                        new FeedCursor(feedId, endIndex)));
    }
}
