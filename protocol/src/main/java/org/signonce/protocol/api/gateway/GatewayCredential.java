package org.signonce.protocol.api.gateway;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Authenticates one terminal of a merchant, or the merchant itself, to the gateways of its acquirer.
 *
 * @param terminalId the terminal's ID, or {@link #ALL_TERMINALS} in the merchant's own credential
 * @param token the secret that {@link TokenAuthority} derives from the other two fields
 */
public record GatewayCredential(PublicKey merchant, long terminalId, Hash token) implements Encodable {
    public static final long ALL_TERMINALS = -1;

    private static final String TEXT_PREFIX = "so1";
    private static final String ALL_TERMINALS_TEXT = "merchant";

    public GatewayCredential {
        Arguments.requireInRange("terminalId", terminalId, ALL_TERMINALS, Long.MAX_VALUE);
    }

    public static GatewayCredential readFrom(ByteReader reader) {
        return new GatewayCredential(
                PublicKey.readFrom(reader),
                reader.readBoolean() ? reader.readVarint() : ALL_TERMINALS,
                Hash.readFrom(reader));
    }

    /** Parses the result of {@link #toApiKey}. */
    public static GatewayCredential parseApiKey(String apiKey) {
        String[] fields = apiKey.split("_", -1);
        if (fields.length != 4 || !fields[0].equals(TEXT_PREFIX)) {
            throw new IllegalArgumentException("apiKey must have the form so1_MERCHANT_TERMINAL_TOKEN");
        }
        long terminalId = fields[2].equals(ALL_TERMINALS_TEXT) ? ALL_TERMINALS : Long.parseUnsignedLong(fields[2]);
        // The token authenticates the merchant, so each HTTP request is spared the check of its curve point.
        return new GatewayCredential(new PublicKey(Hash.fromHex(fields[1])), terminalId, Hash.fromHex(fields[3]));
    }

    /** Returns the text form, which contains the secret token. */
    public String toApiKey() {
        String scope = isMerchantWide() ? ALL_TERMINALS_TEXT : Long.toString(terminalId);
        return String.join("_", TEXT_PREFIX, merchant.toString(), scope, token.toString());
    }

    public boolean isMerchantWide() {
        return terminalId == ALL_TERMINALS;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(merchant).writeBoolean(!isMerchantWide());
        if (!isMerchantWide()) {
            writer.writeVarint(terminalId);
        }
        writer.write(token);
    }

    /** Omits the token. */
    @Override
    public String toString() {
        return "GatewayCredential[merchant=%s, terminalId=%d]".formatted(merchant, terminalId);
    }
}
