package org.signonce.protocol.api.gateway;

import java.util.Base64;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;

/** The {@code id} of a payment in the HTTP API, which holds its whole spend. */
public final class SpendText {
    public static final String PREFIX = "pay_";
    private static final Codec<Spend> CODEC = Codec.of(Spend::readFrom);

    private SpendText() {}

    public static String formatSpend(Spend spend) {
        return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(spend.encode());
    }

    public static Spend parseSpend(NetworkId networkId, String text) {
        if (!text.startsWith(PREFIX)) {
            throw new IllegalArgumentException("it must start with " + PREFIX);
        }
        try {
            return CODEC.decode(networkId, Base64.getUrlDecoder().decode(text.substring(PREFIX.length())));
        } catch (DecodeException exception) {
            throw new IllegalArgumentException(exception.getMessage(), exception);
        }
    }
}
