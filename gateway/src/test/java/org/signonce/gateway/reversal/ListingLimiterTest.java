package org.signonce.gateway.reversal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.PublicKey;

class ListingLimiterTest {
    private final TestNetwork keys = new TestNetwork(1);
    private final PublicKey merchant = keys.createKey().getPublicKey();
    private final ListingLimiter limiter = new ListingLimiter();

    @Test
    void admitsOnlyProbesOfARefusedMerchantUntilOneIsListed() {
        limiter.recordRefusal(merchant);

        assertThat(countAdmitted(merchant, 0)).isEqualTo(8);
        assertThat(countAdmitted(merchant, 99)).isZero();
        assertThat(countAdmitted(keys.createKey().getPublicKey(), 99)).isEqualTo(1_000);
        assertThat(countAdmitted(merchant, 100)).isEqualTo(8);

        limiter.recordListing(merchant);
        assertThat(countAdmitted(merchant, 101)).isEqualTo(1_000);
    }

    private long countAdmitted(PublicKey payee, long nowMillis) {
        return IntStream.range(0, 1_000)
                .filter(_ -> limiter.tryAdmit(payee, nowMillis))
                .count();
    }
}
