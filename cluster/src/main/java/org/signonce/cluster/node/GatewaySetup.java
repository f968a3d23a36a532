package org.signonce.cluster.node;

import java.util.List;
import java.util.function.Supplier;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.Json;

/**
 * What a running gateway is configured with, and a new gateway of its acquirer needs too.
 *
 * @param gatewayAddresses those of the acquirer's gateways, by group and then by member
 */
public record GatewaySetup(GatewayConfig settings, PublicKey reversalKey, List<String> gatewayAddresses) {
    private static final int MAX_GATEWAY_COUNT = 1 << 12;
    private static final int MAX_ADDRESS_BYTES = 512;
    private static final int MAX_SETTINGS_BYTES = 1 << 20;

    public static final Method<Empty, GatewaySetup> GET = new Method<>(
            690,
            "gateway.get_setup",
            Access.SAME_ORGANIZATION,
            Empty.CODEC,
            new Codec<>(
                    (writer, setup) -> {
                        writer.writeString(Json.format(setup.settings())).write(setup.reversalKey());
                        writer.writeVarint(setup.gatewayAddresses().size());
                        setup.gatewayAddresses().forEach(writer::writeString);
                    },
                    reader -> new GatewaySetup(
                            Json.parse(
                                    "settings", reader.readString("settings", MAX_SETTINGS_BYTES), GatewayConfig.class),
                            PublicKey.readFrom(reader),
                            reader.readList(
                                    "gateway count",
                                    MAX_GATEWAY_COUNT,
                                    input -> input.readString("address", MAX_ADDRESS_BYTES)))));

    static void serve(Environment environment, Supplier<GatewaySetup> current) {
        environment.getNetwork().register(GET, (_, _, responder) -> responder.respond(current.get()));
    }
}
