package org.signonce.runtime.config;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.security.Provider;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1OctetString;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.nist.NISTObjectIdentifiers;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.crypto.util.PBKDF2Config;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfo;
import org.bouncycastle.pkcs.PKCS8EncryptedPrivateKeyInfoBuilder;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcePKCSPBEInputDecryptorProviderBuilder;
import org.bouncycastle.pkcs.jcajce.JcePKCSPBEOutputEncryptorBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Converts the text of a key file to and from encrypted PKCS #8 (RFC 5958), with PBES2 (RFC 8018). The plain text is either a 32-byte
 * secret in hexadecimal, which is encoded as an Ed25519 key (RFC 8410), or PEM with one private key. Certificates stay readable.
 */
public final class KeyEncryption {
    /** OWASP's recommendation for PBKDF2 with HMAC-SHA256. */
    private static final int ITERATION_COUNT = 600_000;

    private static final int SALT_BYTES = 16;
    private static final String PLAIN_LABEL = "PRIVATE KEY";
    private static final String ENCRYPTED_LABEL = "ENCRYPTED PRIVATE KEY";
    private static final Pattern HEX_SECRET = Pattern.compile("\\p{XDigit}{64}");

    private KeyEncryption() {}

    /** Loading Bouncy Castle's classes takes time, which a command with a plain key must not pay. */
    private static final class Library {
        static final Provider PROVIDER = new BouncyCastleProvider();
        static final AlgorithmIdentifier ED25519 = new AlgorithmIdentifier(new ASN1ObjectIdentifier("1.3.101.112"));

        static byte[] encryptKey(PrivateKeyInfo key, String passphrase) throws IOException, OperatorCreationException {
            PBKDF2Config derivation = new PBKDF2Config.Builder()
                    .withPRF(PBKDF2Config.PRF_SHA256)
                    .withIterationCount(ITERATION_COUNT)
                    .withSaltLength(SALT_BYTES)
                    .build();
            return new PKCS8EncryptedPrivateKeyInfoBuilder(key)
                    .build(new JcePKCSPBEOutputEncryptorBuilder(derivation, NISTObjectIdentifiers.id_aes256_CBC)
                            .setProvider(PROVIDER)
                            .build(passphrase.toCharArray()))
                    .getEncoded();
        }

        static Optional<PrivateKeyInfo> tryDecryptKey(byte[] der, String passphrase) throws IOException {
            try {
                return Optional.of(new PKCS8EncryptedPrivateKeyInfo(der)
                        .decryptPrivateKeyInfo(new JcePKCSPBEInputDecryptorProviderBuilder()
                                .setProvider(PROVIDER)
                                .build(passphrase.toCharArray())));
            } catch (PKCSException _) {
                return Optional.empty();
            }
        }
    }

    public static boolean isEncrypted(String text) {
        return text.contains("-----BEGIN " + ENCRYPTED_LABEL + "-----");
    }

    /** Returns whether {@code text} is a 32-byte secret in hexadecimal, apart from surrounding white space. */
    public static boolean isHexSecret(String text) {
        return HEX_SECRET.matcher(text.strip()).matches();
    }

    /** @throws IllegalArgumentException if {@code plainText} holds no private key, or {@code passphrase} is too short */
    public static String encryptText(String plainText, String passphrase) {
        return encryptAgain(plainText, Passphrases.normalizeText(Passphrases.requireUsable(passphrase)));
    }

    /** Encrypts with exactly {@code passphrase}, which has opened another file and may be from another program. */
    static String encryptAgain(String plainText, String passphrase) {
        try {
            if (isHexSecret(plainText)) {
                var seed = new DEROctetString(HexFormat.of().parseHex(plainText.strip()));
                return formatBlock(
                        ENCRYPTED_LABEL, Library.encryptKey(new PrivateKeyInfo(Library.ED25519, seed), passphrase));
            }
            Matcher block = findBlock(PLAIN_LABEL, plainText);
            byte[] encrypted = Library.encryptKey(PrivateKeyInfo.getInstance(decodeBlock(block)), passphrase);
            return replaceBlock(plainText, block, formatBlock(ENCRYPTED_LABEL, encrypted));
        } catch (IOException | OperatorCreationException exception) {
            throw new IllegalArgumentException("cannot encrypt the key: " + exception.getMessage(), exception);
        }
    }

    /** Returns nothing if {@code passphrase} is wrong. Throws {@link IllegalArgumentException} if the encoding is invalid. */
    static Optional<String> tryDecryptText(String text, String passphrase) {
        Matcher block = findBlock(ENCRYPTED_LABEL, text);
        try {
            PrivateKeyInfo key =
                    Library.tryDecryptKey(decodeBlock(block), passphrase).orElse(null);
            if (key == null) {
                return Optional.empty();
            }
            return Optional.of(
                    key.getPrivateKeyAlgorithm().equals(Library.ED25519)
                            ? HexFormat.of()
                                            .formatHex(ASN1OctetString.getInstance(key.parsePrivateKey())
                                                    .getOctets()) + "\n"
                            : replaceBlock(text, block, formatBlock(PLAIN_LABEL, key.getEncoded())));
        } catch (IOException | IllegalStateException exception) {
            throw new IllegalArgumentException("the encrypted PKCS #8 key is damaged", exception);
        }
    }

    private static Matcher findBlock(String label, String text) {
        Matcher block = Pattern.compile("(?s)-----BEGIN " + label + "-----.*?-----END " + label + "-----\\s*")
                .matcher(text);
        if (!block.find()) {
            throw new IllegalArgumentException(
                    "expected 64 hexadecimal digits or a complete PEM block '%s'".formatted(label));
        }
        return block;
    }

    private static byte[] decodeBlock(Matcher block) throws IOException {
        try (var reader = new PemReader(new StringReader(block.group()))) {
            PemObject object = reader.readPemObject();
            if (object == null) {
                throw new IOException("the PEM block has no lines");
            }
            return object.getContent();
        }
    }

    private static String replaceBlock(String text, Matcher block, String replacement) {
        return text.substring(0, block.start()) + replacement + text.substring(block.end());
    }

    private static String formatBlock(String label, byte[] der) {
        var text = new StringWriter();
        try (var writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(label, der));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return text.toString();
    }
}
