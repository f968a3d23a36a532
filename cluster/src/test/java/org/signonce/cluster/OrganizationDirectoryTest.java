package org.signonce.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.KeyEncryption;
import org.signonce.runtime.config.KeyReader;

class OrganizationDirectoryTest {
    private static final String PASSPHRASE = "twelve or more characters";

    @Test
    void resumedReplacementKeepsTheCaKeyEncrypted(@TempDir Path directory) throws IOException {
        var organization = new OrganizationDirectory(directory);
        organization.generateKeys("acme", Role.WATCHTOWER);
        String nextCertificate =
                organization.readOrGenerateNextAuthority("acme").getCertificatePem();
        Path caFile = directory.resolve("ca.pem");
        AtomicFiles.writePrivate(caFile, KeyEncryption.encryptText(Files.readString(caFile), PASSPHRASE));

        String promotedCertificate =
                KeyReader.ofPassphrase(PASSPHRASE).callAsCurrent(() -> resumeReplacement(organization));
        boolean isEncrypted = KeyEncryption.isEncrypted(Files.readString(caFile));

        assertThat(promotedCertificate).isEqualTo(nextCertificate);
        assertThat(isEncrypted).isTrue();
    }

    /** Returns the certificate of the CA after the replacement. */
    private static String resumeReplacement(OrganizationDirectory organization) {
        try {
            organization.readOrGenerateNextAuthority("acme");
            organization.promoteNextAuthority();
            return organization.readAuthority().getCertificatePem();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
