package org.signonce.runtime.tls;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.KeyReader;

/** A certificate and its private key. The subject's O attribute is the organization and CN is the name. */
public record TlsIdentity(X509Certificate certificate, PrivateKey privateKey) {
    /** Reads a file that {@link #write} created, and refuses one that other users can read. */
    public static TlsIdentity read(Path path) {
        return parseFile(path, KeyReader.getCurrent().readText(path));
    }

    /** Like {@link #read}, for the {@code text} that was read from {@code path}. */
    public static TlsIdentity parseFile(Path path, String text) {
        try {
            return parsePem(text);
        } catch (IllegalArgumentException exception) {
            throw new ConfigException(path + ": " + exception.getMessage(), exception);
        }
    }

    /** Parses the text that {@link #formatPem} returns, or throws {@link IllegalArgumentException}. */
    public static TlsIdentity parsePem(String text) {
        var identity = new TlsIdentity(Pem.parseCertificate(text), Pem.parsePrivateKey(text));
        if (!identity.hasMatchingKey()) {
            throw new IllegalArgumentException("the private key does not belong to the certificate");
        }
        return identity;
    }

    private boolean hasMatchingKey() {

        try {
            Signature signer = Signature.getInstance("SHA256withECDSA");
            signer.initSign(privateKey);
            byte[] signature = signer.sign();
            signer.initVerify(certificate.getPublicKey());
            return signer.verify(signature);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    /** Returns the value of the subject attribute {@code type}, or an empty string if there is none. */
    public static String getSubjectAttribute(X509Certificate certificate, String type) {
        try {
            return new LdapName(certificate.getSubjectX500Principal().getName())
                    .getRdns().stream()
                            .filter(attribute -> attribute.getType().equals(type))
                            .map(attribute -> String.valueOf(attribute.getValue()))
                            .findFirst()
                            .orElse("");
        } catch (InvalidNameException _) {
            return "";
        }
    }

    /** Writes the certificate and key as one PEM file that only its owner can read. An encrypted file keeps its passphrase. */
    public void write(Path path) {
        write(path, path);
    }

    /** Like {@link #write(Path)}, with the passphrase of {@code templateFile} if that is encrypted. */
    void write(Path path, Path templateFile) {
        AtomicFiles.writePrivate(path, KeyReader.getCurrent().encryptLikeFile(formatPem(), templateFile));
    }

    /** Returns the certificate and the private key. */
    public String formatPem() {
        return Pem.formatCertificate(certificate) + Pem.formatBlock(Pem.PRIVATE_KEY, privateKey.getEncoded());
    }

    public String getOrganization() {
        return getSubjectAttribute(certificate, "O");
    }

    public String getName() {
        return getSubjectAttribute(certificate, "CN");
    }

    /** Omits the private key. */
    @Override
    public String toString() {
        return "TlsIdentity[" + certificate.getSubjectX500Principal().getName() + "]";
    }
}
