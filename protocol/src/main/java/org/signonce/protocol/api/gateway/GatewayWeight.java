package org.signonce.protocol.api.gateway;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The share of its usual payments that a client should send to one gateway. The lane's other gateways take the rest.
 *
 * @param gatewayId see {@link #computeGatewayId}
 */
public record GatewayWeight(int gatewayId, int percent) implements Encodable {
    public static final int FULL_PERCENT = 100;

    /** The weight of a gateway that its peers do not hear. Every running gateway has more. */
    public static final int SILENT_PERCENT = 0;

    public GatewayWeight {
        Arguments.requireInRange("percent", percent, SILENT_PERCENT, FULL_PERCENT);
    }

    /** Returns the CRC-32 of {@code host:port}. Unlike an index, it needs no agreement on the version of the network directory. */
    public static int computeGatewayId(String address) {
        var checksum = new CRC32();
        checksum.update(address.getBytes(StandardCharsets.UTF_8));
        return (int) checksum.getValue();
    }

    /**
     * Returns the number from 0 to 99 that a gateway's weight must exceed to get the payment. Terminals and gateways derive the same one, so
     * a payment that has avoided a gateway is not forwarded to it.
     */
    public static int computeDrawnPercent(PaymentId paymentId) {
        return (int) (paymentId.nonceLow() & 0xffffff) % FULL_PERCENT;
    }

    public static GatewayWeight readFrom(ByteReader reader) {
        return new GatewayWeight(reader.readInt(), reader.readBoundedInt("percent", FULL_PERCENT));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeInt(gatewayId).writeVarint(percent);
    }
}
