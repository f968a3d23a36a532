package org.signonce.runtime.tls;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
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
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.jspecify.annotations.Nullable;

/** The CA of one organization. It issues ECDSA P-256 certificates for that organization's nodes and administrators. */
public final class CertificateAuthority {
    /** The common name of the certificate with which commands administer the organization. */
    public static final String ADMINISTRATOR_NAME = "admin";

    public static final int DEFAULT_LIFETIME_DAYS = 3650;

    private static final Duration LIFETIME = Duration.ofDays(DEFAULT_LIFETIME_DAYS);

    /** The start of every certificate, so that a peer accepts it even after its wall clock was reset. */
    private static final Instant VALIDITY_START = Instant.EPOCH;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final TlsIdentity root;

    private CertificateAuthority(TlsIdentity root) {
        this.root = root;
    }

    public static CertificateAuthority generate(String organization) {
        // OpenSSL finds an issuer by its name, so a CA and its replacement need different names.
        X500Name subject = createName(organization, "%s CA %08x".formatted(organization, RANDOM.nextInt()));
        return new CertificateAuthority(createIdentity(subject, generateKeys(), LIFETIME, List.of(), null));
    }

    public static CertificateAuthority read(Path path) {
        return new CertificateAuthority(TlsIdentity.read(path));
    }

    /** Writes the CA's certificate and private key to a file that only its owner can read. */
    public void write(Path path) {
        root.write(path);
    }

    /** Like {@link #write(Path)}, with the passphrase of {@code templateFile} if that is encrypted. */
    public void write(Path path, Path templateFile) {
        root.write(path, templateFile);
    }

    /** Returns the public certificate, for the network directory. */
    public String getCertificatePem() {
        return Pem.formatCertificate(root.certificate());
    }

    /** Issues an identity. The RPC transport ignores {@code hosts}; HTTPS clients match them against the URL. */
    public TlsIdentity issue(String name, String... hosts) {
        return issue(name, LIFETIME, hosts);
    }

    public TlsIdentity issue(String name, Duration lifetime, String... hosts) {
        return createIdentity(
                createName(root.getOrganization(), name), generateKeys(), lifetime, Arrays.asList(hosts), root);
    }

    /** Returns this CA with a new certificate of the same name and key. Either certificate verifies what either has issued. */
    public CertificateAuthority renewCertificate() {
        var keys = new KeyPair(root.certificate().getPublicKey(), root.privateKey());
        return new CertificateAuthority(
                createIdentity(createName(root.getOrganization(), root.getName()), keys, LIFETIME, List.of(), null));
    }

    public X509Certificate getCertificate() {
        return root.certificate();
    }

    public static boolean isIssuedBy(X509Certificate certificate, X509Certificate authority) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    private static KeyPair generateKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot generate a P-256 key", exception);
        }
    }

    private static TlsIdentity createIdentity(
            X500Name subject, KeyPair keys, Duration lifetime, List<String> hosts, @Nullable TlsIdentity issuer) {
        try {
            Instant now = Instant.now();
            X509v3CertificateBuilder builder = new JcaX509v3CertificateBuilder(
                    issuer == null ? subject : createName(issuer.getOrganization(), issuer.getName()),
                    new BigInteger(127, RANDOM).add(BigInteger.ONE),
                    Date.from(VALIDITY_START),
                    Date.from(now.plus(lifetime)),
                    subject,
                    keys.getPublic());
            addExtensions(builder, issuer == null, hosts);
            // Strict verifiers, such as that of Python 3.13, require both key identifiers.
            var extensions = new JcaX509ExtensionUtils();
            builder.addExtension(
                    Extension.subjectKeyIdentifier, false, extensions.createSubjectKeyIdentifier(keys.getPublic()));
            builder.addExtension(
                    Extension.authorityKeyIdentifier,
                    false,
                    extensions.createAuthorityKeyIdentifier(
                            issuer == null
                                    ? keys.getPublic()
                                    : issuer.certificate().getPublicKey()));
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA")
                    .build(issuer == null ? keys.getPrivate() : issuer.privateKey());
            return new TlsIdentity(
                    new JcaX509CertificateConverter().getCertificate(builder.build(signer)), keys.getPrivate());
        } catch (GeneralSecurityException | OperatorCreationException | IOException exception) {
            throw new IllegalStateException("cannot create a certificate for " + subject, exception);
        }
    }

    private static void addExtensions(X509v3CertificateBuilder builder, boolean isAuthority, List<String> hosts)
            throws IOException {
        builder.addExtension(
                Extension.basicConstraints, true, isAuthority ? new BasicConstraints(0) : new BasicConstraints(false));
        builder.addExtension(
                Extension.keyUsage, true, new KeyUsage(isAuthority ? KeyUsage.keyCertSign : KeyUsage.digitalSignature));
        if (!hosts.isEmpty()) {
            // RFC 5280 allows no final dot in a DNS name, and clients remove it from the URL's host.
            GeneralName[] names = hosts.stream()
                    .map(host -> host.replaceFirst("\\.$", ""))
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
