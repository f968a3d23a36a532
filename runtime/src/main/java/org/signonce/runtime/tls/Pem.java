package org.signonce.runtime.tls;

import java.io.ByteArrayInputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** PEM text for X.509 certificates and PKCS #8 elliptic curve keys. */
public final class Pem {
    static final String CERTIFICATE = "CERTIFICATE";
    static final String PRIVATE_KEY = "PRIVATE KEY";

    private Pem() {}

    /** Parses the first certificate in {@code text}, or throws {@link IllegalArgumentException}. */
    public static X509Certificate parseCertificate(String text) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(decodeBlock(CERTIFICATE, text)));
        } catch (CertificateException exception) {
            throw new IllegalArgumentException("invalid certificate: " + exception.getMessage(), exception);
        }
    }

    /** Parses a sequence of one or more certificates, or throws {@link IllegalArgumentException}. */
    public static List<X509Certificate> parseCertificates(String text) {
        return Pattern.compile("(?<=-----END " + CERTIFICATE + "-----)")
                .splitAsStream(text.strip())
                .map(Pem::parseCertificate)
                .toList();
    }

    static PrivateKey parsePrivateKey(String text) {
        try {
            return KeyFactory.getInstance("EC")
                    .generatePrivate(new PKCS8EncodedKeySpec(decodeBlock(PRIVATE_KEY, text)));
        } catch (GeneralSecurityException exception) {
            throw new IllegalArgumentException("invalid PKCS #8 elliptic curve private key", exception);
        }
    }

    public static String formatCertificate(X509Certificate certificate) {
        try {
            return formatBlock(CERTIFICATE, certificate.getEncoded());
        } catch (CertificateException exception) {
            throw new IllegalStateException("cannot encode a parsed certificate", exception);
        }
    }

    static String formatBlock(String label, byte[] der) {
        String base64 = Base64.getMimeEncoder(64, "\n".getBytes(StandardCharsets.US_ASCII))
                .encodeToString(der);
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, base64, label);
    }

    private static byte[] decodeBlock(String label, String text) {
        String beginLine = "-----BEGIN " + label + "-----";
        int beginIndex = text.indexOf(beginLine);
        int endIndex = text.indexOf("-----END " + label + "-----", beginIndex + beginLine.length());
        if (beginIndex < 0 || endIndex < 0) {
            throw new IllegalArgumentException("expected a PEM block that starts with " + beginLine);
        }
        return Base64.getMimeDecoder().decode(text.substring(beginIndex + beginLine.length(), endIndex));
    }
}
