package org.signonce.gateway.deferred;

import java.time.Duration;
import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.deferred.OfflinePolicy;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Copies a gateway's deny list to the other gateways of its acquirer. A gateway sends its own new reports to all at once. Beyond that
 * it contacts one gateway a second, in turn, which repairs lost messages and lost disks. An empty list causes no message.
 */
final class DenyListReplicator {
    private static final int MAX_PAGE_SIZE = 256;
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    /** The response is the server's epoch, once it has stored the reports. */
    private static final Method<List<DoubleSpendReport>, Long> STORE_REPORTS = new Method<>(
            437,
            "gateway.store_double_spends",
            Access.SAME_ORGANIZATION,
            Codec.of(DoubleSpendReport::readFrom).toListCodec("report count", MAX_PAGE_SIZE),
            new Codec<>(ByteWriter::writeLong, ByteReader::readLong));

    private static final class Peer {
        final Endpoint endpoint;

        /** The peer's process {@link #epoch} has the reports before this cursor. */
        OfflinePolicy.Cursor cursor = OfflinePolicy.Cursor.START;

        long epoch;
        boolean isBusy;

        Peer(Endpoint endpoint) {
            this.endpoint = endpoint;
        }
    }

    private final Environment environment;
    private final DenyList list;
    private final List<Peer> peers;
    private int nextPeerIndex;
    private boolean isRoundScheduled;

    DenyListReplicator(Environment environment, DenyList list, List<Endpoint> otherGateways) {
        this.environment = environment;
        this.list = list;
        this.peers = otherGateways.stream().map(Peer::new).toList();
    }

    void start() {
        environment
                .getNetwork()
                .register(
                        STORE_REPORTS,
                        (_, reports, responder) -> list.addReports(reports, () -> {
                            responder.respond(list.getEpoch());
                            scheduleRound();
                        }));
        scheduleRound();
    }

    /** Stores {@code reports}, and sends them to every other gateway. */
    void publishReports(List<DoubleSpendReport> reports, Runnable onDurable) {
        list.addReports(reports, onDurable);
        peers.forEach(this::sendPage);
        scheduleRound();
    }

    private void scheduleRound() {
        if (isRoundScheduled || list.size() == 0 || peers.isEmpty()) {
            return;
        }
        isRoundScheduled = true;
        environment.schedule(ROUND_INTERVAL, () -> {
            isRoundScheduled = false;
            nextPeerIndex = (nextPeerIndex + 1) % peers.size();
            sendPage(peers.get(nextPeerIndex));
            scheduleRound();
        });
    }

    private void sendPage(Peer peer) {
        if (peer.isBusy) {
            return;
        }
        peer.isBusy = true;
        DenyList.Page page = list.readPage(peer.cursor, MAX_PAGE_SIZE);
        environment.getNetwork().call(peer.endpoint, STORE_REPORTS, page.reports(), CALL_TIMEOUT, result -> {
            peer.isBusy = false;
            if (result instanceof CallResult.Success<Long>(Long epoch)) {
                // A restarted peer may have an older disk.
                boolean lacksEarlierPages = epoch != peer.epoch && peer.cursor.sequence() > 0;
                peer.epoch = epoch;
                peer.cursor = lacksEarlierPages ? OfflinePolicy.Cursor.START : page.cursor();
                if (!list.readPage(peer.cursor, 1).reports().isEmpty()) {
                    sendPage(peer);
                }
            }
        });
    }
}
