package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;

class ApiErrorTest {
    /** Status 402 would tell a terminal that its reversal is done. */
    @Test
    void keyThatIsRevokedAfterTheRequestsHeadGets401() {
        assertThat(ApiError.ofRefusal(RefusalCode.UNAUTHENTICATED).status()).isEqualTo(401);
    }

    @Test
    void paymentIdOfAnotherTerminalNamesBothTerminals() {
        GatewayCredential credential = new TokenAuthority(new byte[TokenAuthority.SECRET_BYTES])
                .issueTerminalCredential(new TestNetwork(1).createKey().getPublicKey(), 7);
        PaymentId paymentId = PaymentId.createRandom(3, new Random(1));

        ApiError error = ApiError.ofRefusal(RefusalCode.WRONG_PAYMENT_ID, credential, paymentId);

        assertThat(error.message())
                .isEqualTo("payment_id %s is an ID of terminal 3, but the API key is that of terminal 7", paymentId);
        assertThat(error.status()).isEqualTo(402);
        assertThat(ApiError.ofRefusal(
                        RefusalCode.WRONG_PAYMENT_ID, credential, PaymentId.createRandom(7, new Random(1))))
                .isEqualTo(ApiError.ofRefusal(RefusalCode.WRONG_PAYMENT_ID));
    }
}
