package org.signonce.runtime.access;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.StorageScrubber;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.storage.CorruptDataException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges the copy of the other node of a ledger pair. A confirmed change is on both disks and at most one of them is old
 * or new, so the node has every confirmed change after the first merge.
 */
final class PeerSynchronization {
    private static final Logger LOG = LoggerFactory.getLogger(PeerSynchronization.class);

    static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final Environment environment;
    private final @Nullable Endpoint peer;
    private boolean isDone;

    /** {@code peer} is null unless this node belongs to a ledger pair. */
    PeerSynchronization(Environment environment, @Nullable Endpoint peer) {
        this.environment = environment;
        this.peer = peer;
        isDone = peer == null;
    }

    /** Polls the peer with {@code fetcher}, which reports whether it has answered. */
    void start(BiConsumer<Endpoint, Consumer<Boolean>> fetcher) {
        if (peer != null) {
            fetcher.accept(peer, hasAnswered -> {
                isDone |= hasAnswered;
                environment.schedule(POLL_INTERVAL, () -> start(fetcher));
            });
        }
    }

    /** Reads the stored copy. If it is damaged and a peer has another, it is replaced by {@code initialContent}. */
    Optional<byte[]> readSnapshot(String name, byte[] initialContent) {
        try {
            return environment.getStorage().readSnapshot(name);
        } catch (CorruptDataException exception) {
            if (peer == null) {
                throw exception;
            }
            LOG.error("snapshot {} is damaged, and is copied from {}", name, peer, exception);
            StorageScrubber.getDamageCounter(environment.getMetrics()).increment();
            environment.getStorage().writeSnapshotBlocking(name, initialContent);
            return Optional.of(initialContent);
        }
    }

    boolean isDone() {
        return isDone;
    }

    /** Returns a handler that serves a possibly outdated copy only to ledger nodes. */
    <Q, R> Handler<Q, R> restrictUntilDone(Handler<Q, R> handler) {
        return (caller, request, responder) -> {
            if (isDone || (peer != null && peer.organization().equals(caller.organization()))) {
                handler.handle(caller, request, responder);
            } else {
                responder.fail(
                        ErrorCode.UNAVAILABLE, "this ledger node has not reached %s since it started".formatted(peer));
            }
        };
    }
}
