package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.CommandResult.runCommand;
import static org.signonce.systemtests.WalletSystemTest.runWalletCommand;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.wallet.Payout;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.LockNumber;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Funds that arrive pay before their batch is confirmed, on real processes with a confirmation depth of 20. */
class WalletRespendSystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .ledgerPartitions(2)
            .confirmationDepth(20)
            .build());

    /** A slow machine must not make a wallet release a tap that is in progress. */
    private static final WalletConfig CONFIG = WalletConfig.DEFAULT.withReleaseDelay(TIMEOUT.multipliedBy(2));

    private static Wallet provider;
    private static PublicKey merchant;

    @BeforeAll
    static void fundProvider() throws Exception {
        provider = Wallet.create(CLUSTER.getNetwork(), CLUSTER.createDirectory("provider"));
        CLUSTER.issueFunds(provider.getPublicKey(), 1_000_000);
        provider.fund(1_000_000);
        merchant = CLUSTER.createMerchant().getPublicKey();
        provider.awaitPendingFunds(TIMEOUT);
    }

    @AfterAll
    static void closeProvider() {
        provider.close();
    }

    @Test
    void topUpRefundAndFailedTapPayAgainWithoutAnyCallOfTheWallet() throws Exception {
        Terminal entry = CLUSTER.openTerminal(merchant);
        Terminal exit = CLUSTER.openTerminal(merchant);
        Wallet rider = createToppedUpWallet(CONFIG, 1_000);
        PaymentId paymentId = payWithCertifiedLock(rider, entry, 1_000).paymentId();

        var credential =
                new TokenAuthority(CLUSTER.getDeployment().readTokenSecret()).issueMerchantCredential(merchant);
        ClusterExtension.waitUntil(
                "the refund is recorded",
                () -> exit.refund(credential, paymentId, 1, 720, TIMEOUT).state() == SettlementOutcome.State.REFUNDED);
        awaitSpendable(rider, 720);

        Tap tap = exit.beginTap(720);
        Payment payment = rider.pay(tap.getInvoice());
        assertThat(exit.submit(tap, payment, Duration.ofMillis(1)).isAccepted()).isFalse();
        awaitSpendable(rider, 720);
        payWithCertifiedLock(rider, exit, 720);
    }

    @Test
    void tapThatNoGateReceivedIsReleasedAndCannotBeUsedLater() throws Exception {
        Terminal gate = CLUSTER.openTerminal(merchant);
        Wallet rider = createToppedUpWallet(CONFIG.withReleaseDelay(Duration.ofSeconds(1)), 500);
        Tap tap = gate.beginTap(500);
        Payment lost = rider.pay(tap.getInvoice());

        awaitSpendable(rider, 500);

        assertThat(gate.submit(tap, lost, TAP_TIMEOUT).status()).isEqualTo(TapResult.Status.REFUSED);
        ClusterExtension.waitUntil(
                "the released coins pay",
                () -> rider.send(provider.getPublicKey(), 500, "back").isAccepted());
    }

    @Test
    void payoutReaches1000WalletsOnce() throws Exception {
        Wallet payer = createToppedUpWallet(CONFIG, 10_005);
        List<SigningKey> keys =
                Stream.generate(ClusterExtension::generateKey).limit(1_000).toList();
        List<Payout> payouts =
                keys.stream().map(key -> new Payout(key.getPublicKey(), 10)).toList();

        for (int attempt = 0; attempt < 2; attempt++) {
            ClusterExtension.waitUntil(
                    "every payout is accepted",
                    () -> payer.sendAll(payouts, "wages").stream().allMatch(Payout.Result::isAccepted));
        }

        assertThat(payer.getBalance().spendable()).isEqualTo(5);
        awaitSpendable(createWallet(keys.getLast(), CONFIG), 10);
    }

    @Test
    void commandsPayWithTwelveTopUpsListThemAndSweepTheRest() throws Exception {
        Path directory = CLUSTER.createDirectory("commands").resolve("wallet");
        CLUSTER.runCommand("wallet", "create", "-w", directory).requireSuccess();
        PublicKey key = Wallet.readKey(directory.resolve(Wallet.KEY_FILE_NAME)).getPublicKey();
        provider.sendAll(Collections.nCopies(12, new Payout(key, 100)), "top-ups");
        ClusterExtension.waitUntil(
                "the top-ups have arrived",
                () -> runWalletCommand("balance", directory).get("spendable").asLong() == 1_200);

        assertThat(runCommand("wallet", "send", "-w", directory, "--to", merchant.toChecksummedHex(), "--amount", 1_201)
                        .stderr())
                .contains("the wallet can pay 1200 now, which is less than 1201; top it up");
        runWalletCommand("send", directory, "--to", provider.getPublicKey().toChecksummedHex(), "--amount", 900);
        assertThat(runWalletCommand("history", directory).findValuesAsText("amount"))
                .hasSize(13)
                .containsOnly("900", "100");

        Wallet replacement = createWallet(ClusterExtension.generateKey(), CONFIG);
        Object[] sweep = {
            "wallet",
            "sweep",
            "-w",
            directory,
            "--to",
            replacement.getPublicKey().toChecksummedHex()
        };
        ClusterExtension.waitUntil("nothing is left", () -> runCommand(sweep).exitCode() == ExitCode.OK);
        awaitSpendable(replacement, 300);
    }

    /** A retryable exception would make the caller repeat a funding that has completed and left no request. */
    @Test
    void interruptedFundWithoutARequestIdReturnsItsLock() throws Exception {
        Wallet wallet = createWallet(ClusterExtension.generateKey(), CONFIG);
        CLUSTER.issueFunds(wallet.getPublicKey(), 1_000);

        Thread.currentThread().interrupt();
        try {
            assertThat(wallet.fund(300).amount()).isEqualTo(300);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
        assertThat(wallet.refresh().account()).isEqualTo(700);
    }

    private static Wallet createWallet(SigningKey key, WalletConfig config) throws Exception {
        return CLUSTER.closeAfterTest(
                Wallet.create(CLUSTER.getNetwork(), CLUSTER.createDirectory("wallet"), key, config));
    }

    /** The wallet has read the ledger before the transfer, and its next idle refresh is later than any timeout here. */
    private static Wallet createToppedUpWallet(WalletConfig config, long amount) throws Exception {
        Wallet wallet = createWallet(ClusterExtension.generateKey(), config);
        wallet.synchronize();
        provider.send(wallet.getPublicKey(), amount, UUID.randomUUID().toString());
        awaitSpendable(wallet, amount);
        return wallet;
    }

    private static void awaitSpendable(Wallet wallet, long amount) throws Exception {
        ClusterExtension.waitUntil(
                amount + " is spendable", () -> wallet.getBalance().spendable() == amount);
    }

    /** Only a lock that the ledger attests before its confirmation has a certified number. */
    private static Spend payWithCertifiedLock(Wallet wallet, Terminal terminal, long amount) {
        Tap tap = terminal.beginTap(amount);
        Payment payment = wallet.pay(tap.getInvoice());
        long number = payment.locks().getFirst().proof().getLockNumber();
        assertThat(number).isGreaterThanOrEqualTo(LockNumber.ofCertified(LockNumber.getCreationHeight(number), 0));
        assertThat(payment.encode()).hasSizeLessThanOrEqualTo(320);
        assertThat(terminal.submit(tap, payment, TAP_TIMEOUT).status()).isEqualTo(TapResult.Status.ACCEPTED);
        return payment.spend();
    }
}
