package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.signonce.protocol.RefusalCode;

class ApiErrorTest {
    /** Status 402 would tell a terminal that its reversal is done. */
    @Test
    void keyThatIsRevokedAfterTheRequestsHeadGets401() {
        assertThat(ApiError.ofRefusal(RefusalCode.UNAUTHENTICATED).status()).isEqualTo(401);
    }
}
