package org.signonce.protocol.api.gateway;

import org.signonce.protocol.Capture;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** @param credential that of the hold's merchant, or of any of its terminals */
public record CaptureRequest(GatewayCredential credential, Capture capture) implements Encodable {
    public static CaptureRequest readFrom(ByteReader reader) {
        return new CaptureRequest(GatewayCredential.readFrom(reader), Capture.readFrom(reader));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(credential).write(capture);
    }
}
