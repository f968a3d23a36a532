package org.signonce.gateway.group;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * Assignments of payment IDs to spends.
 *
 * @param keysAndValues the fingerprint of each payee and payment ID, followed by that of its spend
 */
@SuppressWarnings("ArrayRecordComponent")
public record PaymentIdClaims(long[] keysAndValues) implements Encodable {
    public static final PaymentIdClaims NONE = new PaymentIdClaims(new long[0]);

    public static PaymentIdClaims readFrom(ByteReader reader) {
        return new PaymentIdClaims(FingerprintMessage.readPage(reader));
    }

    public PaymentIdClaims concatenateWith(PaymentIdClaims other) {
        return new PaymentIdClaims(LongStream.concat(Arrays.stream(keysAndValues), Arrays.stream(other.keysAndValues))
                .toArray());
    }

    int getCount() {
        return keysAndValues.length / 2;
    }

    long getKey(int index) {
        return keysAndValues[2 * index];
    }

    long getValue(int index) {
        return keysAndValues[2 * index + 1];
    }

    public boolean isEmpty() {
        return keysAndValues.length == 0;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        FingerprintMessage.writePage(writer, keysAndValues);
    }
}
