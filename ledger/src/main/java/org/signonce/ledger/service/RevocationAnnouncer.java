package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Gives the signed list of revoked voting keys to the relays before a revocation's receipt is signed, so that a crash of partition 0
 * cannot hide it from the gateways. An operator may lie about holding the list, so the receipt needs another ledger node.
 */
final class RevocationAnnouncer {
    /** Bounds how long a node that is down delays a receipt. */
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Environment environment;
    private final Partition partition;
    private final NetworkDirectory directory;

    /** The sizes of the lists that all relays were sent, and that another ledger node holds. The list only grows. */
    private int sentKeyCount;

    private int heldKeyCount;

    RevocationAnnouncer(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        directory = partition.getSetup().routing().directory();
    }

    /** Passes on the {@code decisions} on {@code operations}, or a retryable failure if no other ledger node has taken a revocation. */
    void announceRevocations(
            List<SignedOperation> operations, List<Decision> decisions, Consumer<CallResult<List<Decision>>> callback) {
        CallResult<List<Decision>> success = new CallResult.Success<>(decisions);
        boolean hasRevocation = IntStream.range(0, operations.size())
                .anyMatch(index -> operations.get(index).operation() instanceof Operation.RevokeVotingKey
                        && !decisions.get(index).outcome().isRefusal());
        if (!hasRevocation) {
            callback.accept(success);
            return;
        }
        RevokedKeys revoked = RevokedKeyService.signKeys(partition);
        int keyCount = revoked.keys().size();
        List<Endpoint> ledgerPeers = new ArrayList<>(directory.listLedgerNodes());
        ledgerPeers.remove(
                partition.getSetup().routing().getPrimary(partition.getSetup().partition()));
        Set<Endpoint> awaitedRelays = new HashSet<>();
        List<Endpoint> relays = new ArrayList<>(keyCount > heldKeyCount ? ledgerPeers : List.of());
        if (keyCount > sentKeyCount) {
            sentKeyCount = keyCount;
            directory.watchtowerGroups().forEach(group -> relays.addAll(group.members()));
            directory.operators().forEach(operator -> relays.addAll(operator.seedEndpoints()));
        }
        Runnable finish = () -> callback.accept(
                ledgerPeers.isEmpty() || heldKeyCount >= keyCount
                        ? success
                        : new CallResult.Failure<>(
                                ErrorCode.UNAVAILABLE,
                                "no other ledger node has confirmed the revocation; repeat the request"));
        if (relays.isEmpty()) {
            finish.run();
        }
        for (Endpoint relay : relays) {
            if (awaitedRelays.add(relay)) {
                environment.getNetwork().call(relay, RelayMethods.PUT_REVOKED_KEYS, revoked, TIMEOUT, result -> {
                    // During an upgrade, a revocation must not wait for nodes that lack the method.
                    if (ledgerPeers.contains(relay)
                            && !(result instanceof CallResult.Failure<Empty> failure
                                    && failure.code() != ErrorCode.UNKNOWN_METHOD)) {
                        heldKeyCount = Math.max(heldKeyCount, keyCount);
                    }
                    if (awaitedRelays.remove(relay) && awaitedRelays.isEmpty()) {
                        finish.run();
                    }
                });
            }
        }
    }
}
