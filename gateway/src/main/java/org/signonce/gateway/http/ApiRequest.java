package org.signonce.gateway.http;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.function.Supplier;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.PublicKey;

/**
 * An authenticated request with its whole body.
 *
 * @param pathId the path's {@code {id}} segment, or the empty string
 */
record ApiRequest(ApiCaller caller, HttpRequest head, QueryStringDecoder uri, String pathId, Supplier<byte[]> body) {
    /** Requires a merchant's route, to which the {@link Router} admits no other caller. */
    GatewayCredential credential() {
        return ((ApiCaller.Merchant) caller).credential();
    }

    Parameters parseBody(List<String> names) {
        return Parameters.parseBody(body.get(), names);
    }

    /** Treats an empty body as an empty object. */
    Parameters parseOptionalBody(List<String> names) {
        byte[] bytes = body.get();
        return Parameters.parseBody(bytes.length == 0 ? new byte[] {'{', '}'} : bytes, names);
    }

    Parameters parseQuery(String... names) {
        return Parameters.parseQuery(uri, List.of(names));
    }

    Parameters parseTextQuery(String... names) {
        return Parameters.parseQuery(uri, List.of(names), /* parsesIntegers= */ false);
    }

    /** Returns the merchant's account, or rejects a terminal's API key. */
    PublicKey requireMerchant() {
        if (!credential().isMerchantWide()) {
            throw new ApiException(ApiError.MERCHANT_KEY_REQUIRED);
        }
        return credential().merchant();
    }
}
