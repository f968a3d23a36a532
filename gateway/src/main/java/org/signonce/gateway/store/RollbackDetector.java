package org.signonce.gateway.store;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Detects an outbox log that is shorter than a peer knows it to have been. Requests and responses both carry the sender's position, so
 * calls in either direction suffice. The peers keep the positions in memory only: a gateway recovers without one peer only from the holder
 * of its promise, which has called {@link #exchangePositions} before it accepted that promise.
 */
final class RollbackDetector {
    private static final Method<Report, Reply> REPORT = new Method<>(
            700,
            "gateway.report_outbox_position",
            Access.SAME_ORGANIZATION,
            Codec.of(Report::readFrom),
            Codec.of(Reply::readFrom));

    private static final long NO_POSITION = 0;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /**
     * @param peerIndex the server's index among the caller's peers
     * @param durablePosition replaces the positions of the caller's earlier processes, unless it is {@link #NO_POSITION}
     */
    private record Report(int peerIndex, long processId, long durablePosition) implements Encodable {
        static Report readFrom(ByteReader reader) {
            return new Report(
                    reader.readBoundedInt("peer index", Byte.MAX_VALUE), reader.readLong(), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(peerIndex).writeLong(processId).writeVarint(durablePosition);
        }
    }

    /**
     * @param earlierPosition the highest known position of the caller's earlier processes, or {@link #NO_POSITION}
     * @param durablePosition the server's own; it replaces nothing, because the server may not have compared its log yet
     */
    private record Reply(long earlierPosition, long processId, long durablePosition) implements Encodable {
        static Reply readFrom(ByteReader reader) {
            return new Reply(reader.readVarint(), reader.readLong(), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(earlierPosition).writeLong(processId).writeVarint(durablePosition);
        }
    }

    private final Environment environment;
    private final List<Endpoint> peers;
    private final long processId;
    private final LongSupplier durablePosition;
    private final long startPosition;
    private final Runnable rollbackListener;

    /** The highest position of each process ID, by the index in {@code peers}. */
    private final Map<Integer, Map<Long, Long>> positionsByPeerIndex = new HashMap<>();

    private final Set<Endpoint> comparedPeers = new HashSet<>();

    /** The compared peers to which no periodic report is in flight. */
    private final Set<Endpoint> idlePeers = new LinkedHashSet<>();

    /**
     * Requires that this process has not appended to the log yet.
     *
     * @param peers in the group's cyclic order, starting after this member
     */
    RollbackDetector(
            Environment environment,
            List<Endpoint> peers,
            long processId,
            LongSupplier durablePosition,
            Runnable rollbackListener) {
        this.environment = environment;
        this.peers = peers;
        this.processId = processId;
        this.durablePosition = durablePosition;
        this.startPosition = durablePosition.getAsLong();
        this.rollbackListener = rollbackListener;
    }

    void start() {
        environment.getNetwork().register(REPORT, (_, report, responder) -> responder.respond(handleReport(report)));
    }

    /**
     * Learns the position of {@code peer}, and at its first answer compares the log with what it knows. {@code callback} learns whether the
     * peer has answered.
     */
    void exchangePositions(Endpoint peer, Consumer<Boolean> callback) {
        sendReport(peer, NO_POSITION, result -> {
            boolean hasAnswered = !(result instanceof CallResult.Failure<Reply> failure)
                    || failure.code() == ErrorCode.UNKNOWN_METHOD;
            if (hasAnswered && comparedPeers.add(peer)) {
                if (result instanceof CallResult.Success<Reply>(Reply reply) && reply.earlierPosition > startPosition) {
                    rollbackListener.run();
                }
                idlePeers.add(peer);
            }
            callback.accept(hasAnswered);
        });
    }

    /** Requires that the log is not known to lack a record, because this overwrites the peers' evidence of that. */
    void reportPosition() {
        for (Endpoint peer : List.copyOf(idlePeers)) {
            idlePeers.remove(peer);
            sendReport(peer, durablePosition.getAsLong(), _ -> idlePeers.add(peer));
        }
    }

    private Reply handleReport(Report report) {
        // The cyclic order of the peers makes the two indexes of a pair complementary.
        Map<Long, Long> positions = getPositions(peers.size() - 1 - report.peerIndex);
        long earlierPosition = positions.entrySet().stream()
                .filter(entry -> entry.getKey() != report.processId)
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(NO_POSITION);
        if (report.durablePosition != NO_POSITION) {
            positions.keySet().retainAll(Set.of(report.processId));
            positions.merge(report.processId, report.durablePosition, Math::max);
        }
        return new Reply(earlierPosition, processId, durablePosition.getAsLong());
    }

    private void sendReport(Endpoint peer, long position, Consumer<CallResult<Reply>> callback) {
        int peerIndex = peers.indexOf(peer);
        Report report = new Report(peerIndex, processId, position);
        environment.getNetwork().call(peer, REPORT, report, CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Success<Reply>(Reply reply)) {
                getPositions(peerIndex).merge(reply.processId, reply.durablePosition, Math::max);
            }
            callback.accept(result);
        });
    }

    private Map<Long, Long> getPositions(int peerIndex) {
        return positionsByPeerIndex.computeIfAbsent(peerIndex, _ -> new HashMap<>());
    }
}
