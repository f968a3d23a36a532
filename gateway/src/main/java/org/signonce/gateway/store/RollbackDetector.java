package org.signonce.gateway.store;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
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
 * Detects an outbox log that is shorter than an earlier process reported to a peer. The peers keep the reports in memory only, which
 * suffices: a gateway recovers without one peer only if the other has run since their hand-over.
 */
final class RollbackDetector {
    /** Returns the position of the caller's previous report, or {@link #NO_POSITION}. */
    private static final Method<Report, Long> REPORT = new Method<>(
            700,
            "gateway.report_outbox_position",
            Access.SAME_ORGANIZATION,
            Codec.of(Report::readFrom),
            new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    private static final long NO_POSITION = 0;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /**
     * @param peerIndex the server's index among the caller's peers, which differs for each caller of one server
     * @param durablePosition {@link #NO_POSITION} leaves the previous report in place
     */
    private record Report(int peerIndex, long durablePosition) implements Encodable {
        static Report readFrom(ByteReader reader) {
            return new Report(reader.readBoundedInt("peer index", Byte.MAX_VALUE), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeVarint(peerIndex).writeVarint(durablePosition);
        }
    }

    private final Environment environment;
    private final List<Endpoint> peers;
    private final long startPosition;
    private final Runnable rollbackListener;
    private final Map<Integer, Long> positionsByPeerIndex = new HashMap<>();

    /** The peers whose last report has been compared, and to which no call is in flight. */
    private final Set<Endpoint> idlePeers = new LinkedHashSet<>();

    /** @param startPosition the end of the log before this process has appended to it */
    RollbackDetector(Environment environment, List<Endpoint> peers, long startPosition, Runnable rollbackListener) {
        this.environment = environment;
        this.peers = peers;
        this.startPosition = startPosition;
        this.rollbackListener = rollbackListener;
    }

    void start() {
        environment.getNetwork().register(REPORT, (_, report, responder) -> {
            responder.respond(positionsByPeerIndex.getOrDefault(report.peerIndex, NO_POSITION));
            if (report.durablePosition != NO_POSITION) {
                positionsByPeerIndex.put(report.peerIndex, report.durablePosition);
            }
        });
    }

    /** Compares the log with the last report that {@code peer} has. {@code callback} learns whether the peer has answered. */
    void comparePosition(Endpoint peer, Consumer<Boolean> callback) {
        sendReport(peer, NO_POSITION, result -> {
            if (result instanceof CallResult.Success<Long>(Long reportedPosition) && reportedPosition > startPosition) {
                rollbackListener.run();
            }
            boolean hasAnswered =
                    !(result instanceof CallResult.Failure<Long> failure) || failure.code() == ErrorCode.UNKNOWN_METHOD;
            if (hasAnswered) {
                idlePeers.add(peer);
            }
            callback.accept(hasAnswered);
        });
    }

    /** Requires that the log is not known to lack a record, because this overwrites the peers' evidence of that. */
    void reportPosition(long durablePosition) {
        for (Endpoint peer : List.copyOf(idlePeers)) {
            idlePeers.remove(peer);
            sendReport(peer, durablePosition, _ -> idlePeers.add(peer));
        }
    }

    private void sendReport(Endpoint peer, long durablePosition, Consumer<CallResult<Long>> callback) {
        environment
                .getNetwork()
                .call(peer, REPORT, new Report(peers.indexOf(peer), durablePosition), CALL_TIMEOUT, callback);
    }
}
