package org.signonce.runtime.production;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.runtime.production.TransportFixture.ALPHA;
import static org.signonce.runtime.production.TransportFixture.IDENTIFY;

import java.io.DataInputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;

/** The server defers its check of a client's certificate, so these cases rest on the TLS library. */
class TlsContextsTest {
    private final TransportFixture fixture = new TransportFixture();

    @TempDir
    Path directory;

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void shouldRefuseAClientThatLacksTheKeyOfItsCertificate() throws Exception {
        SSLContext context = createJdkContext(
                new TlsIdentity(ALPHA.issue("a").certificate(), ALPHA.issue("b").privateKey()));

        assertThatThrownBy(() -> identifyCaller(context)).isInstanceOf(IOException.class);
        assertThat(fixture.handledCount).hasValue(0);
    }

    @Test
    void shouldKeepTheIdentityOfAClientThatOffersToResumeItsSession() throws Exception {
        SSLContext member = createJdkContext(ALPHA.issue("a"));
        SSLContext impostor =
                createJdkContext(CertificateAuthority.generate("alpha").issue("a"));

        for (int connectionIndex = 0; connectionIndex < 3; connectionIndex++) {
            assertThat(identifyCaller(member)).isEqualTo("alpha/a");
            assertThat(identifyCaller(impostor)).isEqualTo("null/null");
        }
    }

    @Test
    void shouldTrustNeitherAClientNorAServerWhoseCertificateHasExpired() throws Exception {
        assertThat(identifyCaller(createJdkContext(issueUntil(Instant.parse("2200-01-01T00:00:00Z")))))
                .isEqualTo("alpha/a");
        TlsIdentity expired = issueUntil(Instant.EPOCH.plusSeconds(1));
        assertThat(identifyCaller(createJdkContext(expired))).isEqualTo("null/null");

        fixture.startServer(expired, 0);
        assertThat(fixture.call(fixture.createEnvironment(null), IDENTIFY, ""))
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.message()).contains("TLS handshake failed"));
    }

    @Test
    void shouldTrustAServerWhoseCertificateStartsAfterTheClientsClock() throws Exception {
        fixture.startServer(
                issueIdentity(Instant.parse("2190-01-01T00:00:00Z"), Instant.parse("2200-01-01T00:00:00Z")), 0);

        assertThat(fixture.call(fixture.createEnvironment(null), IDENTIFY, "")).isInstanceOf(CallResult.Success.class);
    }

    @Test
    void shouldIssueCertificatesThatAResetClockAccepts() {
        assertThat(List.of(ALPHA.getCertificate(), ALPHA.issue("a").certificate()))
                .allMatch(certificate -> certificate.getNotBefore().toInstant().equals(Instant.EPOCH));
    }

    private TlsIdentity issueUntil(Instant expiry) throws Exception {
        return issueIdentity(Instant.EPOCH, expiry);
    }

    private TlsIdentity issueIdentity(Instant start, Instant expiry) throws Exception {
        ALPHA.write(directory.resolve("ca.pem"));
        TlsIdentity authority = TlsIdentity.read(directory.resolve("ca.pem"));
        TlsIdentity subject = ALPHA.issue("a");
        var certificate = new JcaX509v3CertificateBuilder(
                        authority.certificate(),
                        BigInteger.ONE,
                        Date.from(start),
                        Date.from(expiry),
                        subject.certificate().getSubjectX500Principal(),
                        subject.certificate().getPublicKey())
                .build(new JcaContentSignerBuilder("SHA256withECDSA").build(authority.privateKey()));
        return new TlsIdentity(new JcaX509CertificateConverter().getCertificate(certificate), subject.privateKey());
    }

    private static SSLContext createJdkContext(TlsIdentity identity) throws Exception {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setCertificateEntry("ca", Pem.parseCertificate(ALPHA.getCertificatePem()));
        store.setKeyEntry("self", identity.privateKey(), new char[0], new Certificate[] {identity.certificate()});
        KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
        keys.init(store, new char[0]);
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }

    private String identifyCaller(SSLContext context) throws IOException {
        try (Socket socket = context.getSocketFactory().createSocket("127.0.0.1", fixture.endpoint.port())) {
            socket.setSoTimeout((int) TransportFixture.TIMEOUT.toMillis());
            socket.getOutputStream().write(HexFormat.of().parseHex("01010002000000010000000100"));
            var input = new DataInputStream(socket.getInputStream());
            input.skipNBytes(FrameHeader.BYTES);
            return new String(input.readNBytes(input.readByte()), UTF_8);
        }
    }
}
