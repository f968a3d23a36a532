package org.signonce.protocol.api.gateway;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The holder of a {@link GatewayCredential}.
 *
 * @param terminalId null for the merchant's own credential
 */
public record CredentialScope(PublicKey merchant, @Nullable Long terminalId) implements Encodable {
    public CredentialScope {
        Objects.requireNonNull(merchant);
        if (terminalId != null) {
            Arguments.requireNonNegative("terminalId", terminalId);
        }
    }

    public static CredentialScope readFrom(ByteReader reader) {
        return new CredentialScope(PublicKey.readFrom(reader), reader.readOptional(ByteReader::readVarint));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(merchant).writeBoolean(terminalId != null);
        if (terminalId != null) {
            writer.writeVarint(terminalId);
        }
    }
}
