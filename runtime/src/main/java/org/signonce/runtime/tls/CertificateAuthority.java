package org.signonce.runtime.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** The CA of one organization. It issues ECDSA P-256 certificates for that organization's nodes and administrators. */
public final class CertificateAuthority {
    /** Certificates are backdated so that a peer with a slow wall clock accepts them. */
    private static final Duration BACKDATING = Duration.ofDays(365);

    private static final Duration LIFETIME = Duration.ofDays(3650);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final TlsIdentity root;

    private CertificateAuthority(TlsIdentity root) {
        this.root = root;
    }

    public static CertificateAuthority generate(String organization) {
        return new CertificateAuthority(createIdentity(organization, organization + " CA", List.of(), null));
    }

    public static CertificateAuthority read(Path path) {
        return new CertificateAuthority(TlsIdentity.read(path));
    }

    /** Writes the CA's certificate and private key to a file that only its owner can read. */
    public void write(Path path) {
        root.write(path);
    }

    /** Returns the public certificate, for the network directory. */
    public String getCertificatePem() {
        return Pem.formatCertificate(root.certificate());
    }

    /** Issues an identity. The RPC transport ignores {@code hosts}; HTTPS clients match them against the URL. */
    public TlsIdentity issue(String name, String... hosts) {
        return createIdentity(root.getOrganization(), name, Arrays.asList(hosts), root);
    }

    private static TlsIdentity createIdentity(
            String organization, String name, List<String> hosts, @Nullable TlsIdentity issuer) {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            KeyPair keys = generator.generateKeyPair();
            X500Name subject = createName(organization, name);
            Instant now = Instant.now();
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                    issuer == null ? subject : createName(organization, issuer.getName()),
                    new BigInteger(127, RANDOM).add(BigInteger.ONE),
                    Date.from(now.minus(BACKDATING)),
                    Date.from(now.plus(LIFETIME)),
                    subject,
                    keys.getPublic());
            addExtensions(builder, issuer == null, hosts);
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA")
                    .build(issuer == null ? keys.getPrivate() : issuer.privateKey());
            return new TlsIdentity(
                    new JcaX509CertificateConverter().getCertificate(builder.build(signer)), keys.getPrivate());
        } catch (GeneralSecurityException | OperatorCreationException | IOException exception) {
            throw new IllegalStateException("cannot create a certificate for " + name, exception);
        }
    }

    private static void addExtensions(X509v3CertificateBuilder builder, boolean isAuthority, List<String> hosts)
            throws IOException {
        builder.addExtension(
                Extension.basicConstraints, true, isAuthority ? new BasicConstraints(0) : new BasicConstraints(false));
        builder.addExtension(
                Extension.keyUsage, true, new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature));
        if (!hosts.isEmpty()) {
            GeneralName[] names = hosts.stream()
                    .map(host -> new GeneralName(
                            IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                    .toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
        }
    }

    private static X500Name createName(String organization, String name) {
        return new X500NameBuilder()
                .addRDN(BCStyle.O, organization)
                .addRDN(BCStyle.CN, name)
                .build();
    }
}
