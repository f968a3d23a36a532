package org.signonce.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.cli.CommandOutcome.runCommand;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.EncryptedPrivateKeyInfo;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import javax.crypto.spec.PBEParameterSpec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.KeyEncryption;
import org.signonce.runtime.config.KeyReader;
import org.signonce.runtime.config.PassphraseException;
import org.signonce.runtime.directory.NetworkDirectory;

/** Key files that are encrypted with a passphrase. */
@Tag("slow")
class KeyPassphraseTest {
    private static final String SEED = "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60";
    private static final String PASSPHRASE = "gr\u00FCne \u00C4pfel und Birnen";
    private static final String OTHER_PASSPHRASE = "correct horse battery staple";

    /** {@link #SEED}, as OpenSSL 3.0 encrypted it with PBKDF2 and with scrypt. */
    private static final String OPENSSL_PBKDF2 = """
            -----BEGIN ENCRYPTED PRIVATE KEY-----
            MIGbMFcGCSqGSIb3DQEFDTBKMCkGCSqGSIb3DQEFDDAcBAgkMkSD9ABHZgICCAAw
            DAYIKoZIhvcNAgkFADAdBglghkgBZQMEASoEECtywEX/rdkSZOxInRmAGL8EQKn5
            4dxiHPpbRXCEHoCej8qxG3C3lxOqksSxq75R7faP2pi0+IUka13cZunkpmE08G3t
            /GaFUw7KE4vHxUIQajI=
            -----END ENCRYPTED PRIVATE KEY-----
            """;

    private static final String OPENSSL_SCRYPT = """
            -----BEGIN ENCRYPTED PRIVATE KEY-----
            MIGTME8GCSqGSIb3DQEFDTBCMCEGCSsGAQQB2kcECzAUBAhcrKvFU/QQOgICQAAC
            AQgCAQEwHQYJYIZIAWUDBAEqBBCBbsOGhr+0sv2eEymBjR7PBEBTsmgdaFG9jixl
            eq7IcIWtBjrcaRCjoxaHcu6eZufqGCqWiH5kammmvAdiGFDhIDL2F+GEBKXqFyqT
            cge1oDDt
            -----END ENCRYPTED PRIVATE KEY-----
            """;

    @TempDir
    Path directory;

    private Path keyFile;
    private Path passphraseFile;
    private Path otherPassphraseFile;

    @BeforeEach
    void writeFiles() throws IOException {
        keyFile = directory.resolve("keys/owner.key");
        AtomicFiles.writePrivate(keyFile, SEED + "\n");
        passphraseFile = Files.writeString(directory.resolve("passphrase"), PASSPHRASE + "\n");
        otherPassphraseFile = Files.writeString(directory.resolve("other"), OTHER_PASSPHRASE + "\n");
    }

    @Test
    void encryptsChangesAndDecryptsRepeatably() throws Exception {
        String account = runCommand("account", "create", "--key-file", keyFile)
                .requireSuccess()
                .stdout();
        for (boolean isFirstRun : List.of(true, false)) {
            assertThat(runKeys(passphraseFile, "encrypt", keyFile)
                            .requireSuccess()
                            .stdout())
                    .startsWith(isFirstRun ? "Encrypted" : "Already done");
        }
        assertThat(Files.getPosixFilePermissions(keyFile)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(showAccount(passphraseFile).stdout()).isEqualTo(account);

        for (int run = 0; run < 2; run++) {
            runKeys(passphraseFile, "change-passphrase", keyFile, "--new-passphrase-file", otherPassphraseFile)
                    .requireSuccess();
        }
        assertThat(decryptWithJdk(Files.readString(keyFile), OTHER_PASSPHRASE)).endsWith(SEED);
        assertThat(showAccount(passphraseFile).stderr()).contains("is wrong");

        for (int run = 0; run < 2; run++) {
            runKeys(otherPassphraseFile, "decrypt", keyFile).requireSuccess();
        }
        assertThat(keyFile).hasContent(SEED + "\n");
    }

    @Test
    void refusalChangesNoFile() throws IOException {
        Path plainFile = directory.resolve("plain.key");
        AtomicFiles.writePrivate(plainFile, SEED + "\n");
        Path shortFile = Files.writeString(directory.resolve("short"), "   eleven char   ");
        runKeys(passphraseFile, "encrypt", keyFile).requireSuccess();
        String encrypted = Files.readString(keyFile);

        assertRefused("wrong_passphrase", runKeys(otherPassphraseFile, "decrypt", keyFile, "--output=json"));
        assertRefused("passphrase_required", runCommand("keys", "decrypt", keyFile, "--output=json"));
        assertRefused("another passphrase", runKeys(otherPassphraseFile, "encrypt", plainFile, keyFile));
        assertRefused("holds no private key", runKeys(passphraseFile, "encrypt", plainFile, passphraseFile));
        assertRefused("at least 12 characters, got 11", runKeys(shortFile, "encrypt", plainFile));
        assertRefused("is not encrypted", runKeys(passphraseFile, "change-passphrase", plainFile));
        assertRefused(
                "is wrong",
                runKeys(shortFile, "change-passphrase", keyFile, "--new-passphrase-file", otherPassphraseFile));
        assertThat(keyFile).hasContent(encrypted);
        assertThat(plainFile).hasContent(SEED + "\n");

        for (String damaged : List.of(
                encrypted.substring(0, 100),
                encrypted.replaceFirst("\nMI..", "\n"),
                encrypted.replaceFirst("\nM", "\n!"))) {
            AtomicFiles.writePrivate(keyFile, damaged);
            assertRefused("cannot read " + keyFile, showAccount(passphraseFile));
        }
    }

    @Test
    void readsPassphraseFilesAsEditorsAndShellsSaveThem() throws IOException {
        AtomicFiles.writePrivate(
                keyFile, KeyEncryption.encryptText(SEED, PASSPHRASE).replace("\n", "\r\n"));
        for (byte[] content : List.of(
                PASSPHRASE.getBytes(UTF_8),
                ("\uFEFF" + PASSPHRASE + " \r\n\r\n").getBytes(UTF_8),
                ("\uFEFF" + PASSPHRASE + "\r\n").getBytes(UTF_16LE),
                ("\uFEFF" + PASSPHRASE).getBytes(UTF_16BE),
                Normalizer.normalize(PASSPHRASE + "\nthe wallet's", Normalizer.Form.NFD)
                        .getBytes(UTF_8))) {
            showAccount(Files.write(passphraseFile, content)).requireSuccess();
        }
        assertRefused("must be UTF-8", showAccount(Files.write(passphraseFile, PASSPHRASE.getBytes(ISO_8859_1))));
        assertRefused("first line", showAccount(Files.write(passphraseFile, OTHER_PASSPHRASE.getBytes(UTF_16LE))));
        assertRefused("first line", showAccount(Files.writeString(passphraseFile, "\n" + PASSPHRASE)));
    }

    @ParameterizedTest
    @ValueSource(strings = {OPENSSL_PBKDF2, OPENSSL_SCRYPT})
    void readsWhatOpenSslWrites(String text) {
        AtomicFiles.writePrivate(keyFile, text);

        assertThat(KeyReader.ofPassphrase("kurz \u00FC ").readText(keyFile)).isEqualTo(SEED + "\n");
    }

    @Test
    void triesEachPassphraseAndAsksOnceForFilesThatShareOne() {
        Path secondFile = directory.resolve("second.key");
        List.of(keyFile, secondFile)
                .forEach(file -> AtomicFiles.writePrivate(file, KeyEncryption.encryptText(SEED, PASSPHRASE)));
        List<Path> promptedFiles = new ArrayList<>();
        var reader = new KeyReader(file -> {
            promptedFiles.add(file);
            return List.of(PASSPHRASE);
        });

        assertThat(reader.readSecret(keyFile)).isEqualTo(reader.readSecret(secondFile));
        assertThat(promptedFiles).containsExactly(keyFile);
        runCommand("--passphrase-file", passphraseFile, "account", "create", "--key-file", keyFile)
                .requireSuccess();
        runKeys(passphraseFile, "decrypt", keyFile, "--passphrase-file", otherPassphraseFile)
                .requireSuccess();
        runKeys(otherPassphraseFile, "decrypt", secondFile, "--passphrase-file", passphraseFile)
                .requireSuccess();
    }

    @Test
    void encryptionFollowsLinksDeletesTemporaryFilesAndNamesOtherCopies() throws IOException {
        Path link = Files.createSymbolicLink(directory.resolve("link.key"), keyFile);
        Path temporaryFile = Files.createLink(keyFile.resolveSibling(".123.partial"), keyFile);
        Path backup = Files.copy(keyFile, keyFile.resolveSibling("owner.key.bak"));

        assertThat(runKeys(passphraseFile, "encrypt", link, keyFile)
                        .requireSuccess()
                        .stdout())
                .contains(backup.toRealPath() + " still holds the plain key");

        assertThat(link).isSymbolicLink();
        assertThat(keyFile).content().doesNotContain(SEED);
        assertThat(temporaryFile).doesNotExist();
        assertThat(runKeys(passphraseFile, "encrypt", keyFile, backup).stdout()).doesNotContain("warning");
    }

    @Test
    void encryptedWalletStoresNoPlainKey() throws IOException {
        Path networkFile = generateCluster().getNetworkFile();
        Path wallet = directory.resolve("wallet");
        assertRefused(
                "passphrase", runCommand("wallet", "create", "-w", wallet, "--network", networkFile, "--encrypt"));
        assertThat(wallet).doesNotExist();

        runCommand(
                        "wallet",
                        "create",
                        "-w",
                        wallet,
                        "--network",
                        networkFile,
                        "--encrypt",
                        "--passphrase-file",
                        passphraseFile)
                .requireSuccess();

        assertRefused("is encrypted", runCommand("wallet", "balance", "-w", wallet, "--offline"));
        runCommand("wallet", "balance", "-w", wallet, "--offline", "--passphrase-file", passphraseFile)
                .requireSuccess();
        byte[] seed = KeyReader.ofPassphrase(PASSPHRASE).readSecret(wallet.resolve(Wallet.KEY_FILE_NAME));
        try (Stream<Path> files = Files.walk(wallet)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                assertThat(Files.readString(file, ISO_8859_1))
                        .doesNotContain(HexFormat.of().formatHex(seed), new String(seed, ISO_8859_1));
            }
        }
        runKeys(passphraseFile, "decrypt", wallet).requireSuccess();
        runCommand("wallet", "balance", "-w", wallet, "--offline").requireSuccess();
    }

    @Test
    void sdkOpensAnEncryptedWalletOnlyWithItsPassphrase() throws IOException {
        NetworkDirectory network = generateCluster().readNetworkDirectory();
        Path walletDirectory = directory.resolve("wallet");
        PublicKey owner;
        try (Wallet wallet = Wallet.createEncrypted(network, walletDirectory, PASSPHRASE)) {
            owner = wallet.getPublicKey();
        }

        assertThatThrownBy(() -> Wallet.open(network, walletDirectory)).isInstanceOf(PassphraseException.class);
        try (Wallet wallet =
                Wallet.open(network, walletDirectory, WalletConfig.DEFAULT, KeyReader.ofPassphrase(PASSPHRASE))) {
            assertThat(wallet.getPublicKey()).isEqualTo(owner);
        }
    }

    @Test
    void administratorsFilesStayEncryptedAndNodesGetPlainCopies() throws IOException {
        Deployment deployment = generateCluster();
        OrganizationDirectory keys = deployment.getOrganization("operator-0");
        String votingKey = Files.readString(keys.path().resolve("signing.key"));
        List<Path> files = Stream.of("signing.key", "ca.pem", "admin.pem")
                .map(keys.path()::resolve)
                .toList();
        runKeys(passphraseFile, "encrypt", files.get(0), files.get(1), files.get(2))
                .requireSuccess();
        Path nodeDirectory = deployment.getNodesDirectory().resolve("operator-0-0");
        assertRefused("node's directory", runKeys(passphraseFile, "encrypt", nodeDirectory.resolve("signing.key")));

        for (List<String> command : List.of(
                List.of("node", "recover", "operator-0-9", "127.0.0.1:7900"),
                List.of("keys", "backup", directory.resolve("backup").toString()))) {
            runCommand(Stream.concat(
                                    command.stream(),
                                    Stream.of("--cluster", deployment.directory(), "--passphrase-file", passphraseFile))
                            .toArray())
                    .requireSuccess();
        }
        KeyReader.ofPassphrase(PASSPHRASE)
                .callAsCurrent(() -> keys.issueAdminIdentity(keys.readOrGenerateNextAuthority("operator-0")));
        keys.promoteNextAuthority();

        assertThat(nodeDirectory.resolveSibling("operator-0-9/signing.key")).hasContent(votingKey);
        assertThat(files)
                .allSatisfy(file ->
                        assertThat(file).content().contains("BEGIN ENCRYPTED").doesNotContain("BEGIN PRIVATE"));
        assertThat(files.get(1)).content().contains("BEGIN CERTIFICATE");
    }

    private Deployment generateCluster() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1\n");
        Path topology = Files.writeString(
                directory.resolve("topology.json"), "{\"operators\": 1, \"committee_size\": 1, \"threshold\": 1}");
        Path cluster = directory.resolve("cluster");
        runCommand("cluster", "generate", "--cluster", cluster, "--hosts", hosts, "--topology", topology)
                .requireSuccess();
        return Deployment.load(cluster);
    }

    private CommandOutcome showAccount(Path file) {
        return runCommand("account", "create", "--key-file", keyFile, "--passphrase-file", file);
    }

    private static CommandOutcome runKeys(Path file, Object... arguments) {
        return runCommand(
                Stream.of(Stream.<Object>of("keys"), Stream.of(arguments), Stream.<Object>of("--passphrase-file", file))
                        .flatMap(part -> part)
                        .toArray());
    }

    private static void assertRefused(String expectedMessage, CommandOutcome outcome) {
        assertThat(outcome.exitCode()).as("%s", outcome).isEqualTo(ExitCode.USAGE);
        assertThat(outcome.stderr()).contains(expectedMessage).doesNotContain(PASSPHRASE, OTHER_PASSPHRASE, SEED);
    }

    /** Decodes with another implementation than the product's. */
    private static String decryptWithJdk(String pem, String passphrase) throws Exception {
        var info = new EncryptedPrivateKeyInfo(Base64.getMimeDecoder().decode(pem.replaceAll("-----.*-----", "")));
        assertThat(info.getAlgName()).isEqualTo("PBEWithHmacSHA256AndAES_256");
        assertThat(info.getAlgParameters()
                        .getParameterSpec(PBEParameterSpec.class)
                        .getIterationCount())
                .isEqualTo(600_000);
        Cipher cipher = Cipher.getInstance(info.getAlgName());
        cipher.init(
                Cipher.DECRYPT_MODE,
                SecretKeyFactory.getInstance(info.getAlgName())
                        .generateSecret(new PBEKeySpec(passphrase.toCharArray())),
                info.getAlgParameters());
        return HexFormat.of().formatHex(info.getKeySpec(cipher).getEncoded());
    }
}
