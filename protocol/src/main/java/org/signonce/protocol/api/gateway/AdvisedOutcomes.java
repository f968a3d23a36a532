package org.signonce.protocol.api.gateway;

import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The outcomes of a request, and the gateway's advice to a terminal.
 *
 * @param admitPercent the share of its taps that the terminal should take during {@link #VALIDITY_MILLIS}. It refuses the
 *     others before it issues an invoice.
 */
public record AdvisedOutcomes(List<PaymentOutcome> outcomes, int admitPercent) implements Encodable {
    public static final int ADMIT_ALL = 100;
    public static final long VALIDITY_MILLIS = 2_000;

    public AdvisedOutcomes {
        outcomes = List.copyOf(outcomes);
        Arguments.requireInRange("admitPercent", admitPercent, 1, ADMIT_ALL);
    }

    public static AdvisedOutcomes readFrom(ByteReader reader) {
        return new AdvisedOutcomes(
                reader.readList("batch size", GatewayMethods.MAX_BATCH_SIZE, PaymentOutcome::readFrom),
                reader.readBoundedInt("admitPercent", ADMIT_ALL));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeList(outcomes).writeVarint(admitPercent);
    }
}
