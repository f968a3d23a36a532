package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/** The public material of an operator that joined after genesis; {@code seedAddresses} are {@code host:port}. */
public record OperatorRecord(PublicKey key, String organization, String caCertificate, List<String> seedAddresses)
        implements Encodable {
    private static final int MAX_NAME_BYTES = 255;
    private static final int MAX_CERTIFICATE_BYTES = 8192;
    public static final int MAX_SEEDS = 32;

    public OperatorRecord {
        seedAddresses = List.copyOf(seedAddresses);
    }

    public static OperatorRecord readFrom(ByteReader reader) {
        return new OperatorRecord(
                PublicKey.readFrom(reader),
                reader.readString("organization", MAX_NAME_BYTES),
                reader.readString("caCertificate", MAX_CERTIFICATE_BYTES),
                reader.readList("seed count", MAX_SEEDS, seeds -> seeds.readString("seed address", MAX_NAME_BYTES)));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(key).writeString(organization).writeString(caCertificate);
        writer.writeList(seedAddresses, ByteWriter::writeString);
    }
}
