package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.acquirer.PendingReversalKey;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;

/**
 * Tells an account's partition of a committed reversal key registration before its receipt is signed, so that gateways
 * accept the merchant's payments at once. An announcement affects no decision and is not logged. If it is lost, the key
 * appears at the end of the batch.
 */
final class ReversalKeyAnnouncer {
    /** Bounds how long a partition that is down delays a receipt. */
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private record Announcement(List<PendingReversalKey> keys) implements Encodable {
        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeList(keys);
        }
    }

    private static final Method<Announcement, Empty> ANNOUNCE = new Method<>(
            386,
            "ledger.announce_reversal_keys",
            Access.SAME_ORGANIZATION,
            Codec.of(reader -> new Announcement(SnapshotParts.readAll(reader, PendingReversalKey::readFrom))),
            Empty.CODEC);

    private final Environment environment;
    private final Partition partition;

    ReversalKeyAnnouncer(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
    }

    void register() {
        environment.getNetwork().register(ANNOUNCE, (_, announcement, responder) -> {
            if (partition.admitUncommitted(responder)) {
                announcement.keys().forEach(partition.getState()::addPendingReversalKey);
                responder.respond(Empty.INSTANCE);
            }
        });
    }

    /** Announces the newest pending key of each account that registers one in {@code operations}, which have run. */
    void announceKeys(List<SignedOperation> operations, Runnable onFinished) {
        LedgerRouting routing = partition.getSetup().routing();
        Map<Integer, List<PendingReversalKey>> keysByPartition = new TreeMap<>();
        for (SignedOperation signed : operations) {
            PendingReversalKey pending = signed.operation() instanceof Operation.RegisterReversalKey
                    ? partition.getView().findPendingReversalKey(signed.signer())
                    : null;
            if (pending != null) {
                keysByPartition
                        .computeIfAbsent(routing.getAccountPartition(pending.account()), _ -> new ArrayList<>())
                        .add(pending);
            }
        }
        keysByPartition.remove(partition.getSetup().partition());
        if (keysByPartition.isEmpty()) {
            onFinished.run();
            return;
        }
        Set<Integer> remainingTargets = new HashSet<>(keysByPartition.keySet());
        partition
                .getLog()
                .awaitCommitted(() -> keysByPartition.forEach((target, keys) -> environment
                        .getNetwork()
                        .call(routing.getPrimary(target), ANNOUNCE, new Announcement(keys), TIMEOUT, _ -> {
                            remainingTargets.remove(target);
                            if (remainingTargets.isEmpty()) {
                                onFinished.run();
                            }
                        })));
    }
}
