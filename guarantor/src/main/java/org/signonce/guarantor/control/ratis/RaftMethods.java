package org.signonce.guarantor.control.ratis;

import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.apache.ratis.thirdparty.com.google.protobuf.Parser;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.Network;

/** Ratis's protocol between voters. Each message is a length-prefixed protocol buffer. */
final class RaftMethods {
    static final Method<RequestVoteRequestProto, RequestVoteReplyProto> REQUEST_VOTE =
            createMethod(200, "request_vote", RequestVoteRequestProto.parser(), RequestVoteReplyProto.parser());
    static final Method<AppendEntriesRequestProto, AppendEntriesReplyProto> APPEND_ENTRIES =
            createMethod(201, "append_entries", AppendEntriesRequestProto.parser(), AppendEntriesReplyProto.parser());
    static final Method<InstallSnapshotRequestProto, InstallSnapshotReplyProto> INSTALL_SNAPSHOT = createMethod(
            202, "install_snapshot", InstallSnapshotRequestProto.parser(), InstallSnapshotReplyProto.parser());
    static final Method<StartLeaderElectionRequestProto, StartLeaderElectionReplyProto> START_ELECTION = createMethod(
            203, "start_election", StartLeaderElectionRequestProto.parser(), StartLeaderElectionReplyProto.parser());

    private RaftMethods() {}

    private static <Q extends MessageLite, R extends MessageLite> Method<Q, R> createMethod(
            int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {
        return new Method<>(
                id, "raft." + name, Access.SAME_ORGANIZATION, createCodec(requestParser), createCodec(responseParser));
    }

    private static <T extends MessageLite> Codec<T> createCodec(Parser<T> parser) {
        return new Codec<>((writer, message) -> writer.writeBytes(message.toByteArray()), reader -> {
            try {
                return parser.parseFrom(reader.readBytes("raft message", Network.MAX_MESSAGE_BYTES));
            } catch (InvalidProtocolBufferException e) {
                throw new DecodeException("invalid raft message: " + e.getMessage());
            }
        });
    }
}
