package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.runtime.production.TransportFixture.ADMIN;
import static org.signonce.runtime.production.TransportFixture.ALPHA;
import static org.signonce.runtime.production.TransportFixture.HOLD;
import static org.signonce.runtime.production.TransportFixture.IDENTIFY;
import static org.signonce.runtime.production.TransportFixture.TIMEOUT;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.TlsIdentity;

/** Certificates, CAs and revocations change while connections are open. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class TrustChangeTest {
    private final TransportFixture fixture;
    private final CertificateAuthority next = CertificateAuthority.generate("alpha");

    TrustChangeTest(int ioThreadCount) {
        fixture = new TransportFixture(ioThreadCount);
    }

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    @Test
    void shouldHandleNoFurtherRequestOfARevokedClient() {
        ProductionEnvironment revoked = fixture.createEnvironment(ALPHA.issue("a"));
        ProductionEnvironment other = fixture.createEnvironment(ALPHA.issue("b"));
        fixture.call(revoked, ADMIN, "").getOrThrow();
        fixture.call(other, ADMIN, "").getOrThrow();

        setTrust(fixture.server, 2, ALPHA.getCertificatePem(), "a");
        setTrust(fixture.server, 1, ALPHA.getCertificatePem());

        assertThat(fixture.call(revoked, ADMIN, "")).asString().contains("UNAVAILABLE");
        assertThat(fixture.call(revoked, ADMIN, "")).asString().contains("UNAUTHENTICATED");
        assertThat(fixture.handledCount).hasValue(2);
        assertThat(fixture.call(other, IDENTIFY, "").getOrThrow()).isEqualTo("alpha/b");
    }

    @Test
    void shouldOnlyAddRevocationsUnderTheCurrentSerial() {
        setTrust(fixture.server, 1, ALPHA.getCertificatePem(), "a");
        setTrust(fixture.server, 1, next.getCertificatePem(), "b");

        for (var identity : List.of(ALPHA.issue("a"), ALPHA.issue("b"), next.issue("c"))) {
            assertThat(fixture.call(fixture.createEnvironment(identity), ADMIN, ""))
                    .asString()
                    .contains("UNAUTHENTICATED");
        }
        fixture.call(fixture.createEnvironment(ALPHA.issue("c")), ADMIN, "").getOrThrow();
    }

    @Test
    void shouldSendNoFurtherRequestToARevokedServer() {
        ProductionEnvironment client = fixture.createEnvironment(null);
        fixture.call(client, IDENTIFY, "").getOrThrow();

        setTrust(client, 1, ALPHA.getCertificatePem(), "server");

        assertThat(fixture.call(client, IDENTIFY, "")).asString().contains("certificate is revoked");
        assertThat(fixture.handledCount).hasValue(1);
    }

    @Test
    void shouldTrustBothAuthoritiesUntilTheOldOneIsWithdrawn() {
        ProductionEnvironment oldClient = fixture.createEnvironment(ALPHA.issue("old"));
        ProductionEnvironment newClient = fixture.createEnvironment(next.issue("new"));
        setTrust(fixture.server, 1, ALPHA.getCertificatePem() + next.getCertificatePem());
        assertThat(fixture.call(oldClient, IDENTIFY, "").getOrThrow()).isEqualTo("alpha/old");
        assertThat(fixture.call(newClient, IDENTIFY, "").getOrThrow()).isEqualTo("alpha/new");

        fixture.server.runOnLoop(() -> fixture.server.getLocalIdentity().replaceIdentity(next.issue("server")));
        setTrust(fixture.server, 2, next.getCertificatePem());
        setTrust(newClient, 2, next.getCertificatePem());

        assertThat(fixture.call(newClient, IDENTIFY, "").getOrThrow()).isEqualTo("alpha/new");
        assertThat(fixture.call(oldClient, ADMIN, "")).isInstanceOf(CallResult.Failure.class);
        assertThat(fixture.call(fixture.createEnvironment(null), IDENTIFY, ""))
                .asString()
                .contains("TLS handshake failed");
    }

    @Test
    void shouldFinishAPendingCallAfterTheIdentityIsReplaced() {
        ProductionEnvironment client = fixture.createEnvironment(ALPHA.issue("before"));
        CompletableFuture<CallResult<byte[]>> pending = client.submit(
                callback -> client.getNetwork().call(fixture.endpoint, HOLD, new byte[0], TIMEOUT, callback));
        assertThat(fixture.call(client, IDENTIFY, "").getOrThrow()).isEqualTo("alpha/before");

        client.runOnLoop(() -> client.getLocalIdentity().replaceIdentity(ALPHA.issue("after")));

        assertThat(fixture.call(client, IDENTIFY, "").getOrThrow()).isEqualTo("alpha/after");
        fixture.server.runOnLoop(() -> fixture.heldResponders.getFirst().respond(new byte[] {7}));
        assertThat(pending.join().getOrThrow()).containsExactly(7);
    }

    @Test
    void shouldVerifyTheCertificatesOfARenewedAuthorityWithItsPreviousCertificate() {
        CertificateAuthority renewed = ALPHA.renewCertificate();
        fixture.startServer(renewed.issue("server"), 0);

        assertThat(fixture.call(fixture.createEnvironment(renewed.issue("a")), IDENTIFY, "")
                        .getOrThrow())
                .isEqualTo("alpha/a");
    }

    @Test
    void shouldIssueTheKeyIdentifiersThatStrictVerifiersRequire() throws Exception {
        var authority = new JcaX509CertificateHolder(ALPHA.getCertificate());
        var leaf = new JcaX509CertificateHolder(ALPHA.issue("a").certificate());

        assertThat(AuthorityKeyIdentifier.fromExtensions(leaf.getExtensions()).getKeyIdentifierOctets())
                .isEqualTo(SubjectKeyIdentifier.fromExtensions(authority.getExtensions())
                        .getKeyIdentifier());
    }

    @Test
    void shouldRefuseAnIdentityWithTheKeyOfAnother() {
        String text =
                new TlsIdentity(ALPHA.issue("a").certificate(), ALPHA.issue("a").privateKey()).formatPem();

        assertThatThrownBy(() -> TlsIdentity.parsePem(text)).hasMessageContaining("does not belong to the certificate");
    }

    private static void setTrust(
            ProductionEnvironment environment, long serial, String caCertificates, String... revokedNames) {
        environment.runOnLoop(() -> environment
                .getNetwork()
                .trustOrganization(new OrganizationTrust("alpha", serial, caCertificates, Set.of(revokedNames))));
    }
}
