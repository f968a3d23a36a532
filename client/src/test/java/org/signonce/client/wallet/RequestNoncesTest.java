package org.signonce.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;

class RequestNoncesTest {
    @Test
    void matchesTheVectorsOfTheTypeScriptSdk() {
        JsonNode vectors = Json.read(Path.of("..", "sdk", "request-nonces.json"), JsonNode.class);
        var nonces = new RequestNonces(
                new NetworkId(Hash.fromHex(vectors.get("network_id").asText())),
                SigningKey.fromSeed(HexFormat.of().parseHex(vectors.get("seed").asText())));

        assertThat(vectors.get("cases")).isNotEmpty().allSatisfy(vector -> {
            String requestKey = RequestTable.createKey(vector.get("request_id").asText(), _ -> false);
            assertThat(formatNonce(nonces.deriveTypeScriptPaymentId(requestKey)))
                    .isEqualTo(vector.get("nonce").asText());
            assertThat(formatNonce(nonces.derivePaymentId(requestKey)))
                    .isEqualTo(vector.get("java_nonce").asText());
        });
    }

    /** The encoding starts with the terminal ID 0, in one byte. */
    private static String formatNonce(PaymentId paymentId) {
        return HexFormat.of().formatHex(paymentId.encode()).substring(2);
    }
}
