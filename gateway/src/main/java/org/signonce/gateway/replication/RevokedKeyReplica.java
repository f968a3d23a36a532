package org.signonce.gateway.replication;

import org.signonce.client.receiver.CommitteeRegistry;
import org.signonce.client.receiver.Receiver;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;

/** Stores the revoked voting keys that this gateway knows, and serves them to peers that do not reach the ledger. */
public final class RevokedKeyReplica {
    private static final String SNAPSHOT_NAME = "revoked-voting-keys";
    private static final int VERSION = 1;

    private RevokedKeyReplica() {}

    /** Requires that {@code receiver} has not started. */
    public static void start(Environment environment, NetworkId networkId, Receiver receiver) {
        CommitteeRegistry registry = receiver.getRegistry();
        environment.getStorage().readSnapshot(SNAPSHOT_NAME).ifPresent(bytes -> {
            ByteReader reader = new ByteReader(networkId, bytes);
            reader.expectVersion("revoked voting keys", VERSION);
            registry.addRevokedKeys(reader.readFully(RevokedKeys.KEYS_CODEC::read));
        });
        // This blocks the event loop for one write in the lifetime of each voting key.
        registry.setRevocationListener(() -> environment
                .getStorage()
                .writeSnapshotBlocking(
                        SNAPSHOT_NAME,
                        new ByteWriter()
                                .writeByte(VERSION)
                                .writeList(registry.listRevokedKeys())
                                .toByteArray()));
        environment.getNetwork().register(RevocationMethods.COPY_REVOKED_KEYS, (_, _, responder) -> {
            if (receiver.hasReadRevocations()) {
                responder.respond(registry.listRevokedKeys());
            } else {
                responder.fail(ErrorCode.UNAVAILABLE, "the gateway has not read the revoked keys since its start");
            }
        });
    }
}
