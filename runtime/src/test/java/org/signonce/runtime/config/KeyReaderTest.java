package org.signonce.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Passphrases of key files that another program has encrypted. */
class KeyReaderTest {
    private static final String PASSPHRASE = "twelve or more characters";
    private static final String SECRET = "ab".repeat(32);

    /** The TypeScript SDK removes U+00A0 before it encrypts. */
    @Test
    void ignoresANoBreakSpaceAfterThePassphrase(@TempDir Path directory) {
        Path keyFile = writeKeyFile(directory, PASSPHRASE);

        boolean isDecrypted = canDecrypt(keyFile, PASSPHRASE + "\u00A0");

        assertThat(canDecrypt(keyFile, PASSPHRASE + " ")).isTrue();
        assertThat(isDecrypted).isTrue();
    }

    @Test
    void readsAKeyWhosePassphraseKeptItsNoBreakSpace(@TempDir Path directory) {
        Path keyFile = writeKeyFile(directory, PASSPHRASE + "\u00E4\u00A0");

        assertThat(canDecrypt(keyFile, " " + PASSPHRASE + "a\u0308\u00A0")).isTrue();
        assertThat(canDecrypt(keyFile, PASSPHRASE + "a\u00A0")).isFalse();
    }

    /** With {@code -pass file:}, OpenSSL on Linux keeps the CR as a part of the passphrase. */
    @Test
    void readsAKeyThatOpenSslEncryptedWithACrLfPassphraseFile(@TempDir Path directory) throws IOException {
        Path keyFile = writeKeyFile(directory, PASSPHRASE + "\r");
        Path passphraseFile = Files.writeString(directory.resolve("passphrase"), PASSPHRASE + "\r\n");

        boolean isDecrypted = canDecrypt(keyFile, Passphrases.readFile(passphraseFile));

        assertThat(canDecrypt(keyFile, PASSPHRASE + "\r")).isTrue();
        assertThat(isDecrypted).isTrue();
    }

    private static Path writeKeyFile(Path directory, String exactPassphrase) {
        Path keyFile = directory.resolve("key");
        AtomicFiles.writePrivate(keyFile, KeyEncryption.encryptAgain(SECRET, exactPassphrase));
        return keyFile;
    }

    private static boolean canDecrypt(Path keyFile, String passphrase) {
        try {
            return KeyReader.ofPassphrase(passphrase).readText(keyFile).strip().equals(SECRET);
        } catch (PassphraseException _) {
            return false;
        }
    }
}
