package org.signonce.protocol.api.gateway;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The outcomes of a request with the gateway's advice, and with the weights of the acquirer's gateways.
 *
 * @param weights omits the gateways that have the full weight, so it is usually empty
 * @param allowsHedges false while taps are so slow that a second attempt would only add load
 */
public record WeightedOutcomes(AdvisedOutcomes advised, List<GatewayWeight> weights, boolean allowsHedges)
        implements Encodable {
    public static final int MAX_WEIGHTS = 256;

    public WeightedOutcomes {
        Arguments.requireInRange("weight count", weights.size(), 0, MAX_WEIGHTS);
        weights = List.copyOf(weights);
    }

    public static WeightedOutcomes readFrom(ByteReader reader) {
        return new WeightedOutcomes(
                AdvisedOutcomes.readFrom(reader),
                reader.readList("weight count", MAX_WEIGHTS, GatewayWeight::readFrom),
                reader.readBoolean());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(advised).writeList(weights).writeBoolean(allowsHedges);
    }
}
