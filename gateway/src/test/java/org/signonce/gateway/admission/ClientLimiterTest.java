package org.signonce.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.api.gateway.GatewayCredential;

class ClientLimiterTest {
    private static final int LIMIT = 900;

    private final AdmissionFixture fixture = new AdmissionFixture();
    private final ClientLimiter limiter = new ClientLimiter();

    @Test
    void merchantThatFloodsOverManyConnectionsLeavesAShareForAnother() {
        assertThat(acquireAll(fixture.createMerchant(), LIMIT)).hasSize(800);
        assertThat(acquireAll(fixture.createMerchant(), 1)).hasSize(89);
    }

    @Test
    void anonymousCallersTogetherLeaveHalfOfTheLimit() {
        assertThat(acquireAll(null, LIMIT)).hasSize(LIMIT / 2);
        assertThat(acquireAll(fixture.createMerchant(), 1)).hasSize(400);
    }

    @Test
    void refusedAndFreedPermitsLeaveNothingAcquired() {
        List<Permit> permits = acquireAll(fixture.createMerchant(), 1);
        permits.addAll(acquireAll(null, 1));

        permits.forEach(limiter::free);

        assertThat(limiter.getTotalCount()).isZero();
        assertThat(acquireAll(null, 1)).hasSize(400);
    }

    private List<Permit> acquireAll(@Nullable GatewayCredential credential, int connectionCount) {
        List<Permit> acquired = new ArrayList<>();
        for (int index = 0; index < LIMIT; index++) {
            Permit permit = fixture.createPermit(credential, index % connectionCount, 300);
            if (limiter.tryAcquire(permit, LIMIT)) {
                acquired.add(permit);
            }
        }
        return acquired;
    }
}
