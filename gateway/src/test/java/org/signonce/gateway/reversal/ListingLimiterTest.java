package org.signonce.gateway.reversal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

    /** The flood asks first in each interval, and its probes are forged, so none ends its limit. */
    @ParameterizedTest
    @CsvSource({"8, 200", "4000, 1000"})
    void merchantsResumeBesideOneThatFloods(int merchantCount, long expectedMillis) {
        List<PublicKey> waiting = new ArrayList<>(limitMerchants(merchantCount));
        limiter.recordRefusal(merchant);

        for (long nowMillis = 0; nowMillis <= expectedMillis; nowMillis += 100) {
            assertThat(countAdmitted(merchant, nowMillis)).isLessThanOrEqualTo(8);
            List<PublicKey> probed = listAdmitted(waiting, nowMillis);
            probed.forEach(limiter::recordListing);
            waiting.removeAll(Set.copyOf(probed));
        }

        assertThat(waiting).isEmpty();
    }

    @Test
    void eachMerchantGetsAProbeBeforeAnyGetsASecond() {
        List<PublicKey> merchants = limitMerchants(80);
        List<PublicKey> probed = new ArrayList<>();

        for (long nowMillis = 0; nowMillis < 2_000; nowMillis += 100) {
            probed.addAll(listAdmitted(merchants, nowMillis));
        }

        assertThat(Set.copyOf(probed.subList(0, 80))).hasSize(80);
        assertThat(probed.subList(80, probed.size())).isEqualTo(merchants);
    }

    private List<PublicKey> listAdmitted(List<PublicKey> merchants, long nowMillis) {
        return merchants.stream()
                .filter(other -> limiter.tryAdmit(other, nowMillis))
                .toList();
    }

    private List<PublicKey> limitMerchants(int count) {
        List<PublicKey> merchants = Stream.generate(() -> keys.createKey().getPublicKey())
                .limit(count)
                .toList();
        merchants.forEach(limiter::recordRefusal);
        return merchants;
    }

    private long countAdmitted(PublicKey payee, long nowMillis) {
        return IntStream.range(0, 1_000)
                .filter(_ -> limiter.tryAdmit(payee, nowMillis))
                .count();
    }
}
