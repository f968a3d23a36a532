package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.generateKey;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.OwnerAdministration;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.wallet.WalletException;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Recoveries and freezes on a private network of real processes, through the command line and the Java SDK. */
class RecoverySystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(
            ClusterExtension.createSmallDefaultTopology().ledgerPartitions(2).build());

    private static Path complianceFile;

    @BeforeAll
    static void setComplianceKey() throws IOException {
        complianceFile = createKeyFile();
        CLUSTER.runCommand(
                        "owner",
                        "set-compliance-key",
                        readPublicKey(complianceFile).toChecksummedHex())
                .requireSuccess();
    }

    @Test
    void recoveryStopsAPayingThiefAndMovesExactlyTheRest() throws Exception {
        SigningKey recoveryKey = generateKey();
        PublicKey newOwner = generateKey().getPublicKey();
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        Wallet phone = CLUSTER.createFundedWallet(1_000_000);
        phone.setRecoveryKey(recoveryKey.getPublicKey());
        CLUSTER.issueFunds(phone.getPublicKey(), 500);
        Terminal terminal = CLUSTER.openTerminal(merchant);
        assertThat(tryPayment(phone, terminal, 10)).isTrue();

        // The client ends at the receipt, and the network does the rest.
        try (OwnerAdministration support = OwnerAdministration.connect(CLUSTER.getNetwork(), recoveryKey)) {
            assertThat(support.recoverOwner(phone.getPublicKey(), newOwner).outcome())
                    .isEqualTo(Outcome.APPLIED);
        }
        long acceptedAmount = 10;
        while (tryPayment(phone, terminal, 10)) {
            acceptedAmount += 10;
        }

        long restAmount = 1_000_500 - acceptedAmount;
        waitUntil("the new key has " + restAmount, () -> getBalance(newOwner) == restAmount);
        assertThat(getBalance(merchant)).isEqualTo(acceptedAmount);
        assertThat(phone.refresh().restriction().newOwner()).isEqualTo(newOwner);
        assertThatThrownBy(() -> tryPayment(phone, terminal, 10))
                .isInstanceOfSatisfying(
                        WalletException.class,
                        refusal -> assertThat(refusal.getCode()).isEqualTo(WalletException.Code.RECOVERED));

        Wallet friend = CLUSTER.createFundedWallet(70);
        assertThat(friend.send(phone.getPublicKey(), 70, "gift").isAccepted()).isTrue();
        waitUntil("the later transfer has reached the new key", () -> getBalance(newOwner) == restAmount + 70);
    }

    @Test
    void wrongKeysAndUnknownOwnersChangeNothing() throws Exception {
        Path providerFile = createKeyFile();
        Path otherFile = createKeyFile();
        String otherKey = readPublicKey(otherFile).toChecksummedHex();
        Wallet wallet = CLUSTER.createFundedWallet(900);
        PublicKey owner = wallet.getPublicKey();
        assertRefused("no_recovery_key", "recover", owner, "--to", otherKey, "--key-file", providerFile);
        wallet.setRecoveryKey(readPublicKey(providerFile));
        wallet.setRecoveryKey(readPublicKey(providerFile));

        assertThatThrownBy(() -> wallet.setRecoveryKey(readPublicKey(otherFile)))
                .hasMessageContaining("only that key can replace itself");
        assertRefused("unauthorized", "recover", owner, "--to", otherKey, "--key-file", otherFile);
        assertRefused("unauthorized", "recover", owner, "--to", otherKey, "--key-file", complianceFile);
        assertRefused("unauthorized", "set-recovery-key", owner, "--to", otherKey, "--key-file", otherFile);
        assertRefused("unauthorized", "freeze", owner, "--key-file", providerFile);
        assertRefused("unauthorized", "freeze", owner, "--key-file", otherFile);
        assertRefused("unauthorized", "show", owner, "--key-file", otherFile);
        assertRefused("unknown_owner", "freeze", owner, otherKey, "--key-file", complianceFile);

        assertThat(wallet.fetchStatus().recoveryKey()).isEqualTo(readPublicKey(providerFile));
        CLUSTER.assertSpendable(wallet, 900);
    }

    @Test
    void freezeOutranksARecoveryAndOutlastsARestartOfTheLedger() throws Exception {
        Path providerFile = createKeyFile();
        PublicKey newOwner = generateKey().getPublicKey();
        Wallet wallet = CLUSTER.createFundedWallet(900);
        PublicKey owner = wallet.getPublicKey();
        wallet.setRecoveryKey(readPublicKey(providerFile));

        for (int attempt = 0; attempt < 2; attempt++) {
            runOwnerCommand("freeze", owner, "--key-file", complianceFile).requireSuccess();
            assertThat(runOwnerCommand(
                                    "recover", owner, "--to", newOwner.toChecksummedHex(), "--key-file", providerFile)
                            .requireSuccess()
                            .stdout())
                    .contains("once the key is unfrozen");
        }
        CLUSTER.runCommand("cluster", "restart", "ledger-0-0", "ledger-1-0").requireSuccess();
        waitUntil("the wallet shows its blocked money", () -> wallet.refresh().blocked() == 900);
        assertThat(wallet.getBalance().restriction().isFrozen()).isTrue();
        assertThat(getBalance(newOwner)).isZero();

        runOwnerCommand("unfreeze", owner, "--key-file", complianceFile).requireSuccess();
        waitUntil("the new key has the money", () -> getBalance(newOwner) == 900);
    }

    /** Prints the command's duration, and asserts none. */
    @Test
    void oneCommandFreezesAThousandOwners() throws Exception {
        List<PublicKey> owners =
                Stream.generate(() -> generateKey().getPublicKey()).limit(1_000).toList();
        SigningKey payerKey = generateKey();
        CLUSTER.issueFunds(payerKey.getPublicKey(), 100_000);
        long fallbackTimeMillis =
                System.currentTimeMillis() + CLUSTER.getNetwork().parameters().lockLifetimeMillis();
        Decision funding = CLUSTER.getLedger()
                .apply(
                        new Operation.FundLocks(owners.stream()
                                .map(owner -> new LockOrder(new LockTerms(owner, 0, fallbackTimeMillis), 100))
                                .toList()),
                        payerKey);
        CLUSTER.getLedger().awaitConfirmed(funding.height(), TIMEOUT);
        Path ownersFile = Files.write(
                CLUSTER.createDirectory("list").resolve("owners.txt"),
                owners.stream().map(PublicKey::toString).toList());

        long startNanos = System.nanoTime();
        CommandResult result = runOwnerCommand(
                        "freeze", "--owners-file", ownersFile, "--key-file", complianceFile, "-o", "json")
                .requireSuccess();
        System.out.printf("1,000 freezes took %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);

        assertThat(result.parseStdout().get("owners"))
                .hasSize(1_000)
                .allMatch(view -> view.get("frozen").asBoolean()
                        && view.get("recalled_amount").asLong() == 0);
        for (PublicKey owner : owners) {
            waitUntil("the coins are in the frozen account", () -> getBalance(owner) == 100);
        }
    }

    private static boolean tryPayment(Wallet wallet, Terminal terminal, long amount) {
        Tap tap = terminal.beginTap(amount);
        return terminal.submit(tap, wallet.pay(tap.getInvoice()), TAP_TIMEOUT).isAccepted();
    }

    private static long getBalance(PublicKey account) {
        return CLUSTER.getLedger().getAccount(account).balance();
    }

    private static Path createKeyFile() throws IOException {
        Path file = CLUSTER.createDirectory("keys").resolve("signing.key");
        KeyFiles.generateSigningKey(file);
        return file;
    }

    private static PublicKey readPublicKey(Path keyFile) {
        return KeyFiles.readSigningKey(keyFile).getPublicKey();
    }

    private static CommandResult runOwnerCommand(Object... arguments) {
        return CLUSTER.runCommand(
                Stream.concat(Stream.of("owner"), Stream.of(arguments)).toArray());
    }

    private static void assertRefused(String code, Object... arguments) {
        CommandResult result = runOwnerCommand(
                Stream.concat(Stream.of(arguments), Stream.of("-o", "json")).toArray());
        assertThat(result.exitCode()).as("%s", result).isEqualTo(ExitCode.REFUSED);
        assertThat(result.stderr()).contains('"' + code + '"');
    }
}
