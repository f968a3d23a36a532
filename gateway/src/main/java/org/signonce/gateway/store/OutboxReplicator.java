package org.signonce.gateway.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Copies this gateway's records to its peers and sends them heartbeats.
 *
 * <p>A record goes to the nearest peer in another site. If it is not durable in two sites after a short delay, or that peer
 * fails, it goes to the others too, so neither a slow peer nor a slow local disk delays it for long. Later records do not wait
 * for that delay again while the slow one is {@linkplain WriteLatency late}, and go to both peers while the nearest one has recently been.
 *
 * <p>In a group with two sites, one site has a single gateway. So that it is not indispensable, a record that is durable on both
 * gateways of the other site may take the ledger's receipt in place of a copy there.
 */
final class OutboxReplicator {
    static final Method<OutboxRecord, Empty> REPLICATE = new Method<>(
            410,
            "gateway.replicate_certificates",
            Access.SAME_ORGANIZATION,
            Codec.of(OutboxRecord::readFrom),
            Empty.CODEC);

    static final Method<Heartbeat, Empty> HEARTBEAT = new Method<>(
            411,
            "gateway.heartbeat_certificates",
            Access.SAME_ORGANIZATION,
            Codec.of(Heartbeat::readFrom),
            Empty.CODEC);

    private static final int LOCAL_SITE = 0;

    /** Stands for the ledger, and differs from the site of every member. */
    private static final int LEDGER_SITE = Byte.MAX_VALUE;

    /** Peers whose round trips differ by less keep their order of preference, which spreads the copies evenly. */
    private static final long ROUND_TRIP_TOLERANCE_MILLIS = 4;

    static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final List<Peer> peers;
    private final int requiredSiteCount;
    private final WriteLatency localLatency = new WriteLatency();

    private static final class Peer {
        final Endpoint endpoint;
        final int site;
        final WriteLatency latency = new WriteLatency();
        boolean isReachable;

        /** Follows a faster heartbeat at once and a slower one by 1 ms, so that a pause does not count as distance. */
        long roundTripMillis;

        Peer(Endpoint endpoint, int site) {
            this.site = site;
            this.endpoint = endpoint;
        }
    }

    /** {@code sitesByPeer} is in order of preference. Without peers, the local copy suffices. */
    OutboxReplicator(Environment environment, SequencedMap<Endpoint, Integer> sitesByPeer) {
        this.environment = environment;
        this.peers = sitesByPeer.entrySet().stream()
                .map(entry -> new Peer(entry.getKey(), entry.getValue()))
                .toList();
        this.requiredSiteCount = peers.isEmpty() ? 1 : 2;
    }

    /** Returns whether a new record can be expected to get its copies. */
    boolean isAvailable(boolean expectsReceipts) {
        return peers.isEmpty()
                || countReachablePeers() > 0
                || (expectsReceipts && peers.stream().anyMatch(peer -> peer.isReachable));
    }

    /** Counts only the peers in other sites. */
    int countReachablePeers() {
        int count = 0;
        for (Peer peer : peers) {
            count += peer.isReachable && peer.site != LOCAL_SITE ? 1 : 0;
        }
        return count;
    }

    void sendHeartbeat(Heartbeat heartbeat) {
        long startMillis = environment.getMonotonicMillis();
        for (Peer peer : peers) {
            environment.getNetwork().call(peer.endpoint, HEARTBEAT, heartbeat, CALL_TIMEOUT, result -> {
                if (recordResult(peer, result)) {
                    peer.roundTripMillis =
                            Math.min(peer.roundTripMillis + 1, environment.getMonotonicMillis() - startMillis);
                }
            });
        }
    }

    /**
     * Starts replicating {@code record} and returns the task to run when the local copy is durable. {@code callback}
     * learns once whether enough copies became durable.
     *
     * @param receiptRequester submits the record to the ledger, and reports once whether a receipt has arrived in time
     */
    Runnable replicate(OutboxRecord record, Consumer<Consumer<Boolean>> receiptRequester, Consumer<Boolean> callback) {
        Replication replication = new Replication(record, receiptRequester, callback);
        replication.start();
        return () -> replication.finishWrite(replication.localWrite, LOCAL_SITE, true);
    }

    private static boolean recordResult(Peer peer, CallResult<?> result) {
        peer.isReachable = result instanceof CallResult.Success;
        return peer.isReachable;
    }

    /** Returns the nearest reachable peer in another site, after those with a lower {@code rank}. */
    private Peer selectPeer(ToIntFunction<Peer> rank) {
        long nearestMillis =
                peers.stream().mapToLong(peer -> peer.roundTripMillis).min().orElseThrow();
        return Collections.min(
                peers,
                Comparator.comparing((Peer peer) -> peer.site == LOCAL_SITE)
                        .thenComparing(peer -> !peer.isReachable)
                        .thenComparingInt(rank)
                        .thenComparingLong(
                                peer -> Math.max(nearestMillis + ROUND_TRIP_TOLERANCE_MILLIS, peer.roundTripMillis)));
    }

    /** The copies of one record. */
    private final class Replication {
        private final OutboxRecord record;
        private final Consumer<Consumer<Boolean>> receiptRequester;
        private final Consumer<Boolean> callback;
        private final List<Peer> unaskedPeers = new ArrayList<>(peers);
        private final WriteLatency.Write localWrite = localLatency.startWrite(environment.getMonotonicMillis(), 0);
        private Cancellable hedgeTimer = Cancellable.NONE;
        private int outstandingWriteCount = 1;
        private final BitSet durableSites = new BitSet();
        private boolean isDecided;

        Replication(OutboxRecord record, Consumer<Consumer<Boolean>> receiptRequester, Consumer<Boolean> callback) {
            this.receiptRequester = receiptRequester;
            this.record = record;
            this.callback = callback;
        }

        void start() {
            if (peers.isEmpty()) {
                return;
            }
            Peer firstPeer = selectPeer(peer -> peer.latency.getRank());
            Peer nearestPeer = selectPeer(_ -> 0);
            WriteLatency.Write firstWrite = send(firstPeer);
            if (localLatency.isLate()
                    || firstPeer.latency.isLate()
                    || firstPeer.latency.isUnsteady(environment.getMonotonicMillis())) {
                sendDuplicates();
            } else if (nearestPeer.latency.needsProbe(environment.getMonotonicMillis())) {
                send(nearestPeer);
            }
            Duration hedgeDelay = Collections.max(List.of(firstWrite.getHedgeDelay(), localWrite.getHedgeDelay()));
            hedgeTimer = environment.schedule(hedgeDelay, () -> {
                firstWrite.recordLateness();
                localWrite.recordLateness();
                sendToUnaskedPeers();
            });
        }

        void finishWrite(WriteLatency.Write write, int site, boolean isDurable) {
            if (isDurable) {
                write.recordSuccess(environment.getMonotonicMillis(), !isDecided);
            } else {
                write.recordFailure();
            }
            countCopy(site, isDurable);
        }

        private void countCopy(int site, boolean isDurable) {
            outstandingWriteCount--;
            if (isDecided) {
                return;
            }
            if (isDurable && site == LOCAL_SITE && durableSites.get(LOCAL_SITE)) {
                outstandingWriteCount++;
                receiptRequester.accept(hasReceipt -> countCopy(LEDGER_SITE, hasReceipt));
                return;
            }
            if (isDurable) {
                durableSites.set(site);
            } else {
                sendToUnaskedPeers();
            }
            boolean hasEnoughCopies = durableSites.cardinality() >= requiredSiteCount;
            if (hasEnoughCopies || outstandingWriteCount == 0) {
                isDecided = true;
                hedgeTimer.cancel();
                callback.accept(hasEnoughCopies);
            }
        }

        /** A silent peer gets the record only after the hedge delay. */
        private void sendDuplicates() {
            long nowMillis = environment.getMonotonicMillis();
            List.copyOf(unaskedPeers).stream()
                    .filter(peer -> !peer.latency.isSilent(nowMillis))
                    .forEach(this::send);
        }

        private void sendToUnaskedPeers() {
            List.copyOf(unaskedPeers).forEach(this::send);
        }

        private WriteLatency.Write send(Peer peer) {
            WriteLatency.Write write = peer.latency.startWrite(environment.getMonotonicMillis(), peer.roundTripMillis);
            unaskedPeers.remove(peer);
            outstandingWriteCount++;
            environment
                    .getNetwork()
                    .call(
                            peer.endpoint,
                            REPLICATE,
                            record,
                            CALL_TIMEOUT,
                            result -> finishWrite(write, peer.site, recordResult(peer, result)));
            return write;
        }
    }
}
