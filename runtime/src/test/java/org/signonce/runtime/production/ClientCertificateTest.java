package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ClientCertificateTest {
    @Test
    void shouldEndAConnectionWhoseHandshakeSawAWrongClock() {
        var now = new AtomicReference<>(Instant.EPOCH.minusSeconds(1));
        var certificate = new ClientCertificate(
                new TlsContexts(null), TransportFixture.ALPHA.issue("a").certificate(), now::get);
        assertThat(certificate.hasTrustChanged()).isFalse();

        now.set(Instant.now());

        assertThat(certificate.hasTrustChanged()).isTrue();
    }
}
