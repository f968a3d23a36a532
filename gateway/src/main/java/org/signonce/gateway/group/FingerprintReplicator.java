package org.signonce.gateway.group;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Streams the entries of some tables to the peers, in the background. A peer that restarts gets all of them again. */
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

    private final Environment environment;
    private final GroupMembership membership;
    private final List<FingerprintTable> tables;
    private final long incarnation;
    private final Map<Integer, PeerStream> streamsByMember = new TreeMap<>();
    private final Map<Integer, Long> incarnationsByMember = new HashMap<>();

    FingerprintReplicator(Environment environment, GroupMembership membership, List<FingerprintTable> tables) {
        this.environment = environment;
        this.membership = membership;
        this.tables = tables;
        this.incarnation = environment.getRandom().nextLong();
        membership.listPeerIndexes().forEach(member -> streamsByMember.put(member, new PeerStream(member)));
    }

    void start() {
        environment.getNetwork().register(SHARE, (_, message, responder) -> {
            handleMessage(message);
            responder.respond(Empty.INSTANCE);
        });
        sendPeriodically();
    }

    /** Sends the new entries now, to each peer that has no call in flight. */
    void sendEntries() {
        streamsByMember.values().forEach(PeerStream::sendPages);
    }

    private void sendPeriodically() {
        sendEntries();
        environment.schedule(SEND_INTERVAL, this::sendPeriodically);
    }

    private void handleMessage(FingerprintMessage message) {
        for (int table = 0; table < Math.min(tables.size(), message.pages().size()); table++) {
            tables.get(table).addPage(message.pages().get(table));
        }
        int member = message.memberIndex();
        if (streamsByMember.containsKey(member)
                && !Objects.equals(incarnationsByMember.put(member, message.incarnation()), message.incarnation())) {
            PeerStream stream = new PeerStream(member);
            streamsByMember.put(member, stream);
            stream.sendPages();
        }
    }

    /** What one process of a peer has received. Newer entries of other gateways reach it from them. */
    private final class PeerStream {
        private final int member;
        private final long[] nextSequences = new long[tables.size()];
        private final long[] localOnlySequences =
                tables.stream().mapToLong(FingerprintTable::getEndSequence).toArray();
        private boolean isAcknowledged;
        private boolean isBusy;

        PeerStream(int member) {
            this.member = member;
        }

        void sendPages() {
            if (isBusy || streamsByMember.get(member) != this) {
                return;
            }
            List<FingerprintTable.Page> pages = IntStream.range(0, tables.size())
                    .mapToObj(table -> tables.get(table)
                            .readPage(
                                    nextSequences[table],
                                    localOnlySequences[table],
                                    FingerprintMessage.MAX_PAGE_ENTRIES))
                    .toList();
            List<long[]> entries =
                    pages.stream().map(FingerprintTable.Page::keysAndValues).toList();
            int maxLength = entries.stream().mapToInt(page -> page.length).max().orElseThrow();
            if (maxLength == 0 && isAcknowledged) {
                advance(pages);
                return;
            }
            isBusy = true;
            FingerprintMessage message = new FingerprintMessage(membership.ownIndex(), incarnation, entries);
            environment.getNetwork().call(membership.members().get(member), SHARE, message, CALL_TIMEOUT, result -> {
                if (result instanceof CallResult.Success) {
                    advance(pages);
                    isAcknowledged = true;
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
            Arrays.setAll(nextSequences, table -> pages.get(table).endSequence());
        }
    }
}
