package org.signonce.gateway.group;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Streams the new local entries of some tables to the peers, in the background. {@link FingerprintCopier} fetches the earlier ones. */
final class FingerprintReplicator {
    private static final Method<FingerprintMessage, Empty> SHARE = new Method<>(
            417,
            "gateway.share_fingerprints",
            Access.SAME_ORGANIZATION,
            Codec.of(FingerprintMessage::readFrom),
            Empty.CODEC);
    private static final Duration SEND_INTERVAL = Duration.ofMillis(100);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private static final long KEEPALIVE_INTERVAL_MILLIS = 400;
    private static final long MIN_SILENCE_MILLIS = 1_000;
    private static final int MAX_CONTRADICTIONS = 1 << 14;

    private record Assignment(long key, long value) {}

    private final Environment environment;
    private final GroupMembership membership;
    private final List<FingerprintTable> tables;
    private final long incarnation;
    private final List<PeerStream> streams;

    /** The peers that have not answered since all of them were silent. */
    private final Set<PeerStream> missingPeers = new HashSet<>();

    /** The members that have streamed each assignment which contradicts the first table. */
    private final SequencedMap<Assignment, Set<Integer>> membersByContradiction = new LinkedHashMap<>();

    private boolean isIsolated;
    private long isolationCount;

    FingerprintReplicator(Environment environment, GroupMembership membership, List<FingerprintTable> tables) {
        this.environment = environment;
        this.membership = membership;
        this.tables = tables;
        this.incarnation = environment.getRandom().nextLong();
        this.streams =
                membership.listPeerIndexes().stream().map(PeerStream::new).toList();
    }

    /** The tables change no value while {@code isLoaded} is false. */
    void start(BooleanSupplier isLoaded) {
        environment.getNetwork().register(SHARE, (_, message, responder) -> {
            handleMessage(message, isLoaded.getAsBoolean());
            responder.respond(Empty.INSTANCE);
        });
        sendPeriodically();
    }

    /** Sends the new entries now, to each peer that has no call in flight. */
    void sendEntries() {
        streams.forEach(PeerStream::sendPages);
    }

    /** Returns whether the peers may have accepted payments without this gateway, and one of them has not answered since. */
    boolean mayHaveBeenIsolated() {
        detectIsolation();
        return !missingPeers.isEmpty();
    }

    /** Returns a number that grows each time that all peers fall silent. */
    long countIsolations() {
        detectIsolation();
        return isolationCount;
    }

    private void detectIsolation() {
        boolean wasIsolated = isIsolated;
        isIsolated = streams.stream().allMatch(PeerStream::isSilent);
        if (isIsolated) {
            isolationCount += wasIsolated ? 0 : 1;
            missingPeers.addAll(streams);
        }
        missingPeers.removeIf(stream -> !stream.isSilent());
    }

    private void sendPeriodically() {
        sendEntries();
        environment.schedule(SEND_INTERVAL, this::sendPeriodically);
    }

    private void handleMessage(FingerprintMessage message, boolean isLoaded) {
        detectIsolation();
        streams.stream()
                .filter(stream -> stream.member == message.memberIndex())
                .forEach(stream -> stream.lastMessageMillis = environment.getMonotonicMillis());
        List<long[]> pages = message.pages();
        long[] epochs = pages.size() > tables.size() ? pages.getLast() : new long[0];
        for (int table = 0; table < Math.min(tables.size(), pages.size()); table++) {
            if (2 * table < epochs.length) {
                tables.get(table).mergePage(epochs[2 * table + 1], pages.get(table), FingerprintTable.Source.STREAM);
                if (table == 0 && isLoaded) {
                    adoptMajorityValues(message.memberIndex(), pages.get(table));
                }
            } else {
                tables.get(table).putAllIfAbsent(pages.get(table));
            }
        }
    }

    /** Replaces an assignment that has lost a race, so that the winner keeps its majority if a disk is lost. */
    private void adoptMajorityValues(int member, long[] keysAndValues) {
        FingerprintTable table = tables.getFirst();
        for (int index = 0; index < keysAndValues.length; index += 2) {
            long key = keysAndValues[index];
            long value = keysAndValues[index + 1];
            long ownValue = table.get(key);
            if (ownValue != value && ownValue != FingerprintTable.ABSENT && value != FingerprintTable.CONTESTED) {
                Set<Integer> members =
                        membersByContradiction.computeIfAbsent(new Assignment(key, value), _ -> new HashSet<>());
                members.add(member);
                if (2 * members.size() > membership.members().size()) {
                    table.replaceValue(key, value);
                }
                if (membersByContradiction.size() > MAX_CONTRADICTIONS) {
                    membersByContradiction.pollFirstEntry();
                }
            }
        }
    }

    /** What one peer has received. */
    private final class PeerStream {
        private final int member;
        private List<FingerprintTable.Cursor> cursors =
                tables.stream().map(FingerprintTable::getEndCursor).toList();
        private long lastAnswerMillis = environment.getMonotonicMillis() - KEEPALIVE_INTERVAL_MILLIS;
        private long lastMessageMillis = environment.getMonotonicMillis();
        private boolean isBusy;

        PeerStream(int member) {
            this.member = member;
        }

        /** IDs arrive in the peer's calls, but only an answer shows that these have not just waited in a buffer. */
        boolean isSilent() {
            return environment.getMonotonicMillis() - Math.min(lastAnswerMillis, lastMessageMillis)
                    > MIN_SILENCE_MILLIS;
        }

        void sendPages() {
            if (isBusy) {
                return;
            }
            List<FingerprintTable.Page> pages = IntStream.range(0, tables.size())
                    .mapToObj(table ->
                            tables.get(table).readPage(cursors.get(table), true, FingerprintMessage.MAX_PAGE_ENTRIES))
                    .toList();
            int maxLength = pages.stream()
                    .mapToInt(page -> page.keysAndValues().length)
                    .max()
                    .orElseThrow();
            if (maxLength == 0 && environment.getMonotonicMillis() - lastAnswerMillis < KEEPALIVE_INTERVAL_MILLIS) {
                advance(pages);
                return;
            }
            isBusy = true;
            environment
                    .getNetwork()
                    .call(membership.members().get(member), SHARE, createMessage(pages), CALL_TIMEOUT, result -> {
                        if (result instanceof CallResult.Success) {
                            advance(pages);
                            detectIsolation();
                            lastAnswerMillis = environment.getMonotonicMillis();
                            detectIsolation();
                            isBusy = false;
                            if (maxLength == 2 * FingerprintMessage.MAX_PAGE_ENTRIES) {
                                sendPages();
                            }
                        } else {
                            environment.schedule(RETRY_DELAY, () -> isBusy = false);
                        }
                    });
        }

        private void advance(List<FingerprintTable.Page> pages) {
            cursors = pages.stream().map(FingerprintTable.Page::endCursor).toList();
        }

        private FingerprintMessage createMessage(List<FingerprintTable.Page> pages) {
            List<long[]> encodedPages = new ArrayList<>();
            long[] epochs = new long[2 * pages.size()];
            for (int table = 0; table < pages.size(); table++) {
                encodedPages.add(pages.get(table).keysAndValues());
                epochs[2 * table] = table;
                epochs[2 * table + 1] = pages.get(table).epoch();
            }
            encodedPages.add(epochs);
            return new FingerprintMessage(membership.ownIndex(), incarnation, encodedPages);
        }
    }
}
