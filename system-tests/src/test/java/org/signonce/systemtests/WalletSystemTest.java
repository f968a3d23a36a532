package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.storage.StorageException;

/** The Java SDK and the wallet commands on real processes. */
class WalletSystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    /** Pausing the ledger keeps the next batch from being sealed, however slow this machine is. */
    @Test
    void oneWalletPays500TimesBetweenTwoBatchesAndAllAreConfirmed() throws Exception {
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        Wallet wallet = CLUSTER.createFundedWallet(5_000);
        Terminal terminal = CLUSTER.openTerminal(merchant);
        List<NodeSpec> ledgerNodes = CLUSTER.getDeployment().listNodes(Role.LEDGER);
        List<Spend> spends;
        try {
            for (NodeSpec node : ledgerNodes) {
                CLUSTER.getCluster().pauseNode(node);
            }
            spends = runConcurrently(Collections.nCopies(500, () -> payAccepted(wallet, terminal, 7)));
        } finally {
            for (NodeSpec node : ledgerNodes) {
                CLUSTER.getCluster().resumeNode(node);
            }
        }

        assertThat(spends.stream().map(spend -> spend.inputs().getFirst()).map(Input::offset))
                .doesNotHaveDuplicates();
        for (Spend spend : spends) {
            assertThat(CLUSTER.getLedger().awaitConfirmed(spend, TIMEOUT).outcome())
                    .isEqualTo(Outcome.SETTLED);
        }
        assertThat(CLUSTER.getLedger().getAccount(merchant).balance()).isEqualTo(3_500);
        assertThat(wallet.refresh()).extracting("spendable", "unsettled").containsExactly(1_500L, 0L);
    }

    /** Two devices hold the same key, and each spends the whole lock at its own gate. */
    @Test
    void ofTwoSpendsOfOneWholeLockAtMostOneIsAccepted() throws Exception {
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        List<Terminal> gates = List.of(CLUSTER.openTerminal(merchant), CLUSTER.openTerminal(merchant));
        long acceptedCount = 0;
        for (int round = 0; round < 3; round++) {
            SigningKey key = ClusterExtension.generateKey();
            List<Wallet> devices = List.of(CLUSTER.createFundedWallet(key, 1_000), restoreWallet(key));
            List<Callable<TapResult>> taps = new ArrayList<>();
            List<Spend> spends = new ArrayList<>();
            for (int index = 0; index < 2; index++) {
                Terminal gate = gates.get(index);
                Tap tap = gate.beginTap(1_000);
                Payment payment = devices.get(index).pay(tap.getInvoice());
                spends.add(payment.spend());
                taps.add(() -> gate.submit(tap, payment, TAP_TIMEOUT));
            }
            assertThat(spends.get(0).conflictsWith(spends.get(1))).isTrue();

            List<Boolean> accepted =
                    runConcurrently(taps).stream().map(TapResult::isAccepted).toList();
            assertThat(accepted).contains(false);
            if (accepted.contains(true)) {
                acceptedCount++;
                CLUSTER.getLedger().awaitConfirmed(spends.get(accepted.indexOf(true)), TIMEOUT);
            }
        }
        gates.forEach(gate -> gate.awaitReversals(TIMEOUT));
        assertThat(CLUSTER.getLedger().getAccount(merchant).balance()).isEqualTo(1_000 * acceptedCount);
    }

    @Test
    void secondDeviceRecoversTheCoinsOutsideTheOverlapAndAnInvoiceIsPaidOnce() throws Exception {
        Terminal terminal = CLUSTER.openTerminal(CLUSTER.createMerchant().getPublicKey());
        SigningKey key = ClusterExtension.generateKey();
        Wallet second;
        try (Wallet first = CLUSTER.createFundedWallet(key, 1_000)) {
            second = restoreWallet(key);
            payAccepted(first, terminal, 100);
        }
        Tap refused = terminal.beginTap(800);
        assertThat(terminal.submit(refused, second.pay(refused.getInvoice()), TAP_TIMEOUT)
                        .refusal())
                .isEqualTo(RefusalCode.CONFLICT);
        payAccepted(second, terminal, 50);

        ClusterExtension.waitUntil("700 are back", () -> second.synchronize().account() == 700);
        assertThat(second.refresh())
                .extracting("spendable", "pending", "unsettled", "awaitingReclaim")
                .containsExactly(150L, 0L, 0L, 0L);
        assertThatThrownBy(() -> second.pay(refused.getInvoice()))
                .extracting("code")
                .isEqualTo(WalletException.Code.PAYMENT_ID_REUSED);
    }

    @Test
    void merchantRefundsPartOfAPaymentOnce() throws Exception {
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        Terminal terminal = CLUSTER.openTerminal(merchant);
        Spend spend = payAccepted(wallet, terminal, 700);
        CLUSTER.getLedger().awaitConfirmed(spend, TIMEOUT);
        var credential =
                new TokenAuthority(CLUSTER.getDeployment().readTokenSecret()).issueMerchantCredential(merchant);

        RefundRequest refund = new RefundRequest(credential, spend, 1, 250);
        for (int attempt = 0; attempt < 2; attempt++) {
            ClusterExtension.waitUntil(
                    "the refund is recorded",
                    () -> terminal.refund(refund).state() == SettlementOutcome.State.REFUNDED);
        }

        assertThat(wallet.awaitBalance(balance -> balance.account() > 0, TIMEOUT)
                        .account())
                .isEqualTo(250);
        assertThat(CLUSTER.getLedger().getSpendStatus(spend).refundedAmount()).isEqualTo(250);
    }

    @Test
    void walletDirectoryIsHeldByOneWalletAndNeverOverwritten() throws Exception {
        Path directory = CLUSTER.createDirectory("wallet");
        PublicKey owner;
        try (Wallet wallet = Wallet.create(CLUSTER.getNetwork(), directory)) {
            owner = wallet.getPublicKey();
            assertThatThrownBy(() -> Wallet.open(CLUSTER.getNetwork(), directory))
                    .isInstanceOf(StorageException.class);
        }
        assertThatThrownBy(() -> Wallet.create(CLUSTER.getNetwork(), directory))
                .hasMessageContaining("already holds a wallet");
        assertThat(CLUSTER.closeAfterTest(Wallet.open(CLUSTER.getNetwork(), directory))
                        .getPublicKey())
                .isEqualTo(owner);
    }

    @Test
    void commandsCreateFundPaySendRestoreAndReclaim() throws Exception {
        Path cluster = CLUSTER.getDeployment().directory();
        Path root = CLUSTER.createDirectory("commands");
        Path alice = root.resolve("alice");
        Path bob = root.resolve("bob");
        runWalletCommand("create", alice, "--cluster", cluster);
        String bobKey = runWalletCommand("create", bob, "--cluster", cluster)
                .get("public_key")
                .asText();

        assertThat(getSpendable(runWalletCommand("fund", alice, "--issue", "--amount", 5_000)))
                .isEqualTo(5_000);
        String merchant = runCommand(
                        "merchant", "create", "--cluster", cluster, "--key-file", root.resolve("merchant.key"))
                .requireSuccess()
                .stdout()
                .strip();
        Path apiKey = root.resolve("terminal.key");
        runCommand(
                        "merchant",
                        "api-key",
                        "--cluster",
                        cluster,
                        "--merchant",
                        merchant,
                        "--terminal",
                        9,
                        "--write",
                        apiKey)
                .requireSuccess();
        JsonNode paid =
                runWalletCommand("pay", alice, "--amount", 280, "--api-key-file", apiKey, "--timeout-ms", 20_000);
        assertThat(getSpendable(paid)).isEqualTo(4_720);
        ClusterExtension.waitUntil(
                "the merchant is paid",
                () -> runCommand("merchant", "balance", "--cluster", cluster, "--merchant", merchant)
                        .stdout()
                        .startsWith("balance 280"));
        CommandResult overdrawn = runCommand("wallet", "pay", "-w", alice, "--amount", 4_721, "-o", "json");
        assertThat(overdrawn.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(overdrawn.stderr()).contains("insufficient_funds");

        runCommand("wallet", "send", "-w", alice, "--to", bobKey, "--amount", 720);
        runWalletCommand("sync", alice);
        ClusterExtension.waitUntil("Bob can spend", () -> getSpendable(runWalletCommand("balance", bob)) == 720);

        Path restored = root.resolve("restored");
        runWalletCommand("restore", restored, "--cluster", cluster, "--key-file", alice.resolve("owner.key"));
        ClusterExtension.waitUntil(
                "the restored wallet can spend", () -> getSpendable(runWalletCommand("balance", restored)) == 4_000);
        assertThat(runWalletCommand("reclaim", restored)
                        .at("/locks/0/reclaim_queued")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void payCommandSignsAnInvoiceOfflineAndRepeatsTheSameBytes() throws Exception {
        Path directory = CLUSTER.createDirectory("commands").resolve("wallet");
        runWalletCommand(
                "create", directory, "--cluster", CLUSTER.getDeployment().directory());
        runWalletCommand("fund", directory, "--issue", "--amount", 1_000);
        Terminal terminal = CLUSTER.openTerminal(CLUSTER.createMerchant().getPublicKey());
        Tap tap = terminal.beginTap(280);
        String invoice = HexFormat.of().formatHex(tap.getInvoice().encode());

        JsonNode signed = runWalletCommand("pay", directory, "--invoice", invoice);
        assertThat(runWalletCommand("pay", directory, "--invoice", invoice)).isEqualTo(signed);
        Payment payment = Payment.CODEC.decode(
                CLUSTER.getNetwork().parameters().networkId(),
                HexFormat.of().parseHex(signed.get("payment").asText()));
        assertThat(terminal.submit(tap, payment, TAP_TIMEOUT).isAccepted()).isTrue();
        assertThat(runCommand("wallet", "pay", "-w", directory, "--invoice", "01ff")
                        .exitCode())
                .isEqualTo(ExitCode.USAGE);
    }

    @Test
    void demoPaysRefusesADoubleSpendAndCreditsTheMerchant() {
        JsonNode result = runCommand(
                        "demo", "--cluster", CLUSTER.getDeployment().directory(), "-o", "json")
                .requireSuccess()
                .parseStdout();

        assertThat(result.get("double_spend_refusal").asText()).isEqualTo("conflict");
        assertThat(result.get("merchant_credit").asLong()).isEqualTo(6 * 280);
    }

    private static Wallet restoreWallet(SigningKey key) throws Exception {
        Wallet wallet = CLUSTER.closeAfterTest(Wallet.create(
                CLUSTER.getNetwork(),
                CLUSTER.createDirectory("wallet"),
                key,
                WalletConfig.DEFAULT.withAutomaticMaintenance(false)));
        wallet.awaitPendingFunds(TIMEOUT);
        return wallet;
    }

    private static Spend payAccepted(Wallet wallet, Terminal terminal, long amount) {
        Tap tap = terminal.beginTap(amount);
        Payment payment = wallet.pay(tap.getInvoice());
        assertThat(terminal.submit(tap, payment, TAP_TIMEOUT).status()).isEqualTo(TapResult.Status.ACCEPTED);
        return payment.spend();
    }

    private static <T> List<T> runConcurrently(List<Callable<T>> tasks) throws Exception {
        try (ExecutorService executor = Executors.newFixedThreadPool(16)) {
            List<T> results = new ArrayList<>();
            for (Future<T> future : executor.invokeAll(tasks)) {
                results.add(future.get());
            }
            return results;
        }
    }

    private static JsonNode runWalletCommand(String subcommand, Path directory, Object... options) {
        List<Object> arguments = new ArrayList<>(List.of("wallet", subcommand, "-w", directory, "-o", "json"));
        Collections.addAll(arguments, options);
        return runCommand(arguments.toArray()).requireSuccess().parseStdout();
    }

    private static long getSpendable(JsonNode result) {
        return result.get("spendable").asLong();
    }
}
