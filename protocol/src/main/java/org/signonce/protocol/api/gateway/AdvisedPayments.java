package org.signonce.protocol.api.gateway;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Payments whose reply carries advice.
 *
 * @param followedPercent the share of its taps that the terminal takes now, which tells how much load the advice hides
 */
public record AdvisedPayments(List<PaymentRequest> requests, int followedPercent) implements Encodable {
    public AdvisedPayments {
        requests = List.copyOf(requests);
        Arguments.requireInRange("followedPercent", followedPercent, 1, AdvisedOutcomes.ADMIT_ALL);
    }

    public static AdvisedPayments readFrom(ByteReader reader) {
        return new AdvisedPayments(
                reader.readList("batch size", GatewayMethods.MAX_BATCH_SIZE, PaymentRequest::readFrom),
                reader.readBoundedInt("followedPercent", AdvisedOutcomes.ADMIT_ALL));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(requests).writeVarint(followedPercent);
    }
}
