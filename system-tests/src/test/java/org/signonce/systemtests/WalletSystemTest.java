package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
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
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.storage.StorageException;

/** The Java SDK and the wallet commands on real processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WalletSystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    @Test
    void reopenedWalletNeedsTheLedgerOnceBeforeItSends() throws Exception {
        Path directory = CLUSTER.createDirectory("wallet");
        runWalletCommand(
                "create", directory, "--cluster", CLUSTER.getDeployment().directory());
        Wallet wallet = CLUSTER.closeAfterTest(
                Wallet.open(CLUSTER.getNetwork(), directory, WalletConfig.DEFAULT.withAutomaticMaintenance(false)));
        PublicKey recipient = ClusterExtension.generateKey().getPublicKey();

        Callable<List<Throwable>> sendWithoutLedger = () -> runWhilePaused(
                CLUSTER.getDeployment().listNodes(Role.LEDGER),
                List.of(() -> catchThrowable(() -> wallet.send(recipient, 1, "order-1"))));

        assertThat(sendWithoutLedger.call()).extracting("code").containsExactly(ErrorCode.UNAVAILABLE);
        assertThatThrownBy(() -> wallet.send(recipient, 1, "order-1")).isInstanceOf(WalletException.class);
        assertThat(sendWithoutLedger.call())
                .extracting("code")
                .containsExactly(WalletException.Code.INSUFFICIENT_FUNDS);
    }

    /** Pausing the ledger keeps the next batch from being sealed, however slow this machine is. */
    @Test
    void oneWalletPays500TimesBetweenTwoBatchesAndAllAreConfirmed() throws Exception {
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        Wallet wallet = CLUSTER.createFundedWallet(5_000);
        Terminal terminal = CLUSTER.openTerminal(merchant);
        List<NodeSpec> ledgerNodes = CLUSTER.getDeployment().listNodes(Role.LEDGER);
        List<Spend> spends =
                runWhilePaused(ledgerNodes, Collections.nCopies(500, () -> payAccepted(wallet, terminal, 7)));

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

        ClusterExtension.waitUntil("700 are back", () -> second.synchronize().spendable() == 850);
        assertThat(second.refresh())
                .extracting("spendable", "pending", "unsettled", "awaitingReclaim")
                .containsExactly(850L, 0L, 0L, 0L);
        ClusterExtension.waitUntil("the wallet has forgotten the spend", () -> {
            assertThat(second.refresh().spendable()).isEqualTo(850);
            return catchThrowable(() -> second.pay(refused.getInvoice())) instanceof WalletException refusal
                    && refusal.getCode() == WalletException.Code.PAYMENT_ID_REUSED;
        });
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

        assertThat(wallet.awaitBalance(balance -> balance.spendable() > 300, TIMEOUT)
                        .spendable())
                .isEqualTo(550);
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
        assertThat(List.of(bobKey, merchant)).allMatch(key -> key.matches("[0-9a-f]{64}"));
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
        Path directory = createWalletDirectory();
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
        assertThat(result.get("merchant_credit").asLong()).isEqualTo(8 * 280);
    }

    @Test
    void sendAndFundThatAreRepeatedAfterARetryableErrorHaveOneEffect() throws Exception {
        Path alice = createWalletDirectory();
        Path bob = createWalletDirectory();
        runWalletCommand("fund", alice, "--issue", "--amount", 1_000);
        Object[] send = {"wallet", "send", "-w", alice, "--to", getKey(bob), "--amount", 300, "-o", "json"};
        Object[] fund = {"wallet", "fund", "-w", bob, "--issue", "--amount", 50, "-o", "json"};
        List<CommandResult> failures = runWhilePaused(
                CLUSTER.getDeployment().listNodes(Role.GUARANTOR).subList(0, 3),
                List.of(() -> runCommand(send), () -> runCommand(fund)));
        assertThat(failures).allMatch(failure -> failure.stderr().contains("\"retryable\":true"));

        ClusterExtension.waitUntil(
                "the send is repeated", () -> runCommand(send).exitCode() == ExitCode.OK);
        ClusterExtension.waitUntil(
                "the funding is repeated", () -> runCommand(fund).exitCode() == ExitCode.OK);
        assertThat(getSpendable(runWalletCommand("sync", alice))).isEqualTo(700);
        assertThat(runWalletCommand("balance", bob).get("account").asLong()).isZero();

        assertThat(runCommand(send)
                        .requireSuccess()
                        .parseStdout()
                        .get("resumed")
                        .asBoolean())
                .isFalse();
        ClusterExtension.waitUntil("Bob has both sends", () -> getSpendable(runWalletCommand("balance", bob)) == 650);
    }

    /** The connection is open before the pause, so the ledger runs the first attempt of the issue when it resumes. */
    @Test
    void issueAndRestoreCanBeRepeatedAfterALedgerTimeout() throws Exception {
        Path keyFile = createWalletDirectory().resolve(Wallet.KEY_FILE_NAME);
        PublicKey owner = Wallet.readKey(keyFile).getPublicKey();
        Object[] restore = {
            "wallet", "restore", "-w", CLUSTER.createDirectory("restored"), "--key-file", keyFile, "-o", "json"
        };
        CLUSTER.issueFunds(owner, 1);
        List<Object> failures = runWhilePaused(
                CLUSTER.getDeployment().listNodes(Role.LEDGER),
                List.of(
                        () -> catchThrowable(() -> CLUSTER.issueFunds(owner, 500)),
                        () -> CLUSTER.runCommand(restore).exitCode()));
        assertThat(failures.getFirst()).isInstanceOf(CallFailedException.class);
        assertThat(failures.getLast()).isEqualTo(ExitCode.UNAVAILABLE);

        CLUSTER.issueFunds(owner, 500);
        assertThat(CLUSTER.runCommand(restore)
                        .requireSuccess()
                        .parseStdout()
                        .get("account")
                        .asLong())
                .isEqualTo(501);
    }

    @Test
    void sendRefusesEveryMistypedKey() throws Exception {
        Path alice = createWalletDirectory();
        runWalletCommand("fund", alice, "--issue", "--amount", 1_000);
        String checksummed = getKey(createWalletDirectory());
        String plain = checksummed.toLowerCase(Locale.ROOT);
        for (String key : List.of(checksummed, plain)) {
            for (int index = 0; index < key.length(); index++) {
                String mistyped =
                        key.substring(0, index) + (key.charAt(index) == '0' ? '1' : '0') + key.substring(index + 1);
                assertThat(runCommand("wallet", "send", "-w", alice, "--to", mistyped, "--amount", 1)
                                .exitCode())
                        .as(mistyped)
                        .isEqualTo(ExitCode.USAGE);
            }
        }
        PublicKey foreignKey = SigningKey.fromSeed(new byte[32]).getPublicKey();
        assertThat(runCommand("wallet", "send", "-w", alice, "--to", foreignKey, "--amount", 1)
                        .stderr())
                .contains("has no checksum");

        runWalletCommand("send", alice, "--to", plain, "--amount", 10);
        runWalletCommand("send", alice, "--to", foreignKey, "--amount", 10, "--no-checksum");
        CLUSTER.issueFunds(foreignKey, 1);
        // Only a public network tells the sender that the key holds funds.
        assertThat(runCommand("wallet", "send", "-w", alice, "--to", foreignKey, "--amount", 1)
                        .stderr())
                .contains("has no checksum");
        CLUSTER.runCommand("access", "set-mode", "public").requireSuccess();
        runWalletCommand("send", alice, "--to", foreignKey, "--amount", 10);
        CLUSTER.runCommand("access", "set-mode", "private").requireSuccess();
        assertThat(getSpendable(runWalletCommand("balance", alice))).isEqualTo(970);
    }

    @Test
    void reclaimFailsUntilEveryLockIsConfirmed() throws Exception {
        Path wallet = createWalletDirectory();
        CLUSTER.issueFunds(PublicKey.fromHex(getKey(wallet)), 1_000);
        ClusterExtension.waitUntil("a reclaim precedes the confirmation of a lock", () -> {
            runWalletCommand("fund", wallet, "--amount", 1, "--no-wait");
            CommandResult result = runCommand("wallet", "reclaim", "-w", wallet);
            return result.exitCode() == ExitCode.UNAVAILABLE && result.stderr().contains("is not queued");
        });

        runWalletCommand("sync", wallet, "--wait");

        assertThat(runWalletCommand("reclaim", wallet).findValuesAsText("reclaim_queued"))
                .containsOnly("true");
    }

    /** These are the steps of the operator guide. They close the genesis committee, so this test runs last. */
    @Test
    @Order(Integer.MAX_VALUE)
    void offlineAndRunningWalletsPayWhileTheNetworkLeavesTheirCommittee() throws Exception {
        Terminal terminal = CLUSTER.openTerminal(CLUSTER.createMerchant().getPublicKey());
        Wallet offline = CLUSTER.createFundedWallet(100_000);
        Wallet running = CLUSTER.createFundedWallet(100_000);
        Path commandWallet = createWalletDirectory();
        runWalletCommand("fund", commandWallet, "--issue", "--amount", 1_000);
        assertThat(CLUSTER.runCommand("committee", "retire", 0).exitCode()).isEqualTo(ExitCode.USAGE);
        CLUSTER.runCommand(
                        "committee",
                        "register",
                        1,
                        "--operators",
                        "operator-0,operator-1,operator-2,operator-3,operator-4")
                .requireSuccess();
        CLUSTER.runCommand("policy", "raise-floor", 3).requireSuccess();
        CLUSTER.runCommand("committee", "retire", 0).requireSuccess();

        ClusterExtension.waitUntil("the running wallet has moved", () -> {
            payAccepted(offline, terminal, 10);
            payAccepted(running, terminal, 10);
            return running.synchronize().locks().stream().allMatch(lock -> lock.committeeId() == 1);
        });
        assertThat(payAccepted(offline, terminal, 10).committeeId()).isZero();
        assertThat(payAccepted(running, terminal, 10).committeeId()).isEqualTo(1);

        assertThat(runWalletCommand("sync", commandWallet, "--wait").findValuesAsText("committee_id"))
                .containsOnly("1");
        assertThat(getSpendable(runWalletCommand("pay", commandWallet, "--amount", 900, "--timeout-ms", 20_000)))
                .isEqualTo(100);
    }

    private static Path createWalletDirectory() throws Exception {
        Path directory = CLUSTER.createDirectory("commands").resolve("wallet");
        runWalletCommand(
                "create", directory, "--cluster", CLUSTER.getDeployment().directory());
        return directory;
    }

    private static String getKey(Path directory) {
        return runWalletCommand("key", directory).get("checksummed_key").asText();
    }

    private static <T> List<T> runWhilePaused(List<NodeSpec> nodes, List<Callable<T>> tasks) throws Exception {
        try {
            for (NodeSpec node : nodes) {
                CLUSTER.getCluster().pauseNode(node);
            }
            return runConcurrently(tasks);
        } finally {
            for (NodeSpec node : nodes) {
                CLUSTER.getCluster().resumeNode(node);
            }
        }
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

    static JsonNode runWalletCommand(String subcommand, Path directory, Object... options) {
        List<Object> arguments = new ArrayList<>(List.of("wallet", subcommand, "-w", directory, "-o", "json"));
        Collections.addAll(arguments, options);
        return runCommand(arguments.toArray()).requireSuccess().parseStdout();
    }

    private static long getSpendable(JsonNode result) {
        return result.get("spendable").asLong();
    }
}
