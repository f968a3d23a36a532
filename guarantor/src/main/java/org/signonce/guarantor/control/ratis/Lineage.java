package org.signonce.guarantor.control.ratis;

import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Tells the Raft history that a recovery from a total loss starts from all earlier ones. Its ID is the version of its first
 * map, the time of the recovery, so a later lineage has a higher ID. The leader gives it to each node before it uses that node.
 */
final class Lineage {
    /** The lineage of an operator that has never recovered, and of a disk that has no history yet. */
    static final long ORIGINAL_ID = Voter.GENESIS_DISK_ID;

    private static final Codec<Long> CODEC = new Codec<>(ByteWriter::writeLong, ByteReader::readLong);

    /** Succeeds if the node belongs to this lineage from now on. A node with an earlier history halts. */
    static final Method<Long, Empty> JOIN =
            new Method<>(206, "shard_map.join_lineage", Access.SAME_ORGANIZATION, CODEC, Empty.CODEC);

    private final Environment environment;
    private PeerIdentity identity;

    Lineage(Environment environment, PeerIdentity identity) {
        this.environment = environment;
        this.identity = identity;
    }

    long getId() {
        return identity.lineageId();
    }

    void start(RaftRegister register) {
        environment
                .getNetwork()
                .register(
                        JOIN,
                        (_, leadersId, responder) -> register.countVoters(result -> {
                            if (result instanceof CallResult.Success<Long>(Long voterCount) && leadersId != getId()) {
                                if (leadersId < getId()) {
                                    responder.fail(
                                            ErrorCode.FAILED_PRECONDITION,
                                            "lineage_id=%d precedes this node's lineage_id=%d"
                                                    .formatted(leadersId, getId()));
                                    return;
                                }
                                if (getId() != ORIGINAL_ID || voterCount > 0) {
                                    environment.halt(
                                            "this disk is from before the operator's recovery from a total loss; empty the data directory and run 'signonce init'",
                                            null);
                                    return;
                                }
                                identity = new PeerIdentity(identity.diskId(), identity.genesisMap(), leadersId);
                                identity.save(environment.getStorage());
                            }
                            result.map(_ -> Empty.INSTANCE).sendTo(responder);
                        }));
    }
}
