package org.signonce.guarantor.control.admin;

import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.Network;

/**
 * The administration of one operator. Each message is a version byte and a JSON string. Every node but the leader
 * answers {@code UNAVAILABLE}.
 */
public final class AdminMethods {
    public static final Method<Empty, OperatorStatus> DESCRIBE = new Method<>(
            210, "control.describe", Access.SAME_ORGANIZATION, Empty.CODEC, createCodec(OperatorStatus.class));

    /** Starts a reconfiguration, whose progress {@link #DESCRIBE} then reports. */
    public static final Method<ShardRequest, OperationStatus> RECONFIGURE = new Method<>(
            211,
            "control.reconfigure",
            Access.SAME_ORGANIZATION,
            createCodec(ShardRequest.class),
            createCodec(OperationStatus.class));

    public static final Method<NodeRequest, Empty> UPDATE_NODE = new Method<>(
            212, "control.update_node", Access.SAME_ORGANIZATION, createCodec(NodeRequest.class), Empty.CODEC);

    private static final int FORMAT_VERSION = 1;

    private AdminMethods() {}

    private static <T> Codec<T> createCodec(Class<T> type) {
        String name = type.getSimpleName();
        return new Codec<>(
                (writer, value) -> writer.writeByte(FORMAT_VERSION).writeString(Json.format(value)), reader -> {
                    reader.expectVersion(name, FORMAT_VERSION);
                    try {
                        return Json.parse(name, reader.readString(name, Network.MAX_MESSAGE_BYTES), type);
                    } catch (ConfigException e) {
                        throw new DecodeException(String.valueOf(e.getMessage()));
                    }
                });
    }
}
