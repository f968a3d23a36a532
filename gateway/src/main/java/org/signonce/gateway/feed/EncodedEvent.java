package org.signonce.gateway.feed;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/** A payment event in its JSON form, with the fields that route it. */
public record EncodedEvent(PublicKey merchant, int partition, PaymentEvent.Position position, byte[] json) {
    /** Returns {@code prefix}, the JSON array of {@code events} and {@code suffix}. */
    public static byte[] encodeArray(String prefix, List<EncodedEvent> events, String suffix) {
        var output = new ByteWriter(
                events.stream().mapToInt(event -> event.json.length + 1).sum() + 512);
        output.writeRaw(prefix.getBytes(StandardCharsets.UTF_8)).writeByte('[');
        for (int index = 0; index < events.size(); index++) {
            if (index > 0) {
                output.writeByte(',');
            }
            output.writeRaw(events.get(index).json);
        }
        return output.writeByte(']')
                .writeRaw(suffix.getBytes(StandardCharsets.UTF_8))
                .toByteArray();
    }
}
