package org.signonce.gateway.health;

import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/**
 * What one gateway tells the others about itself and its peers.
 *
 * @param gatewayId the sender's {@link GatewayWeight#computeGatewayId ID}
 * @param tailLatencyMillis see {@link WeightController#getTailLatencyMillis}
 * @param silentMemberMask has the bit of each member index in the sender's group that the sender does not hear
 * @param isBusy whether the sender has enough payments to need heartbeats in its lane
 * @param hasSlowHeartbeats whether each peer that the sender hears answers late. That shows a lack of CPU time or bandwidth at the sender
 *     or at all those peers, and cannot be caused by the lane's shards.
 */
public record HealthReport(
        int gatewayId,
        int weightPercent,
        int tailLatencyMillis,
        int silentMemberMask,
        boolean isBusy,
        boolean hasSlowHeartbeats)
        implements Encodable {
    /** The response is the receiver's tail latency. */
    public static final Method<HealthReport, Long> METHOD = new Method<>(
            491,
            "gateway.report_health",
            Access.SAME_ORGANIZATION,
            Codec.of(HealthReport::readFrom),
            new Codec<>(ByteWriter::writeVarint, ByteReader::readVarint));

    static HealthReport readFrom(ByteReader reader) {
        return new HealthReport(
                reader.readInt(),
                reader.readBoundedInt("weightPercent", GatewayWeight.FULL_PERCENT),
                reader.readBoundedInt("tailLatencyMillis", Integer.MAX_VALUE),
                reader.readBoundedInt("silentMemberMask", Byte.MAX_VALUE),
                reader.readBoolean(),
                reader.readBoolean());
    }

    boolean reportsSilence(int memberIndex) {
        return (silentMemberMask >> memberIndex & 1) != 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeInt(gatewayId)
                .writeVarint(weightPercent)
                .writeVarint(tailLatencyMillis)
                .writeVarint(silentMemberMask)
                .writeBoolean(isBusy)
                .writeBoolean(hasSlowHeartbeats);
    }
}
