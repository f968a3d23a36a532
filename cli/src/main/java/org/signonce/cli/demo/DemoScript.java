package org.signonce.cli.demo;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.merchant.SampleMerchant;
import org.signonce.client.Invoice;
import org.signonce.client.Ledger;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.cluster.CommitteeQuorum;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** The payments of the demo, on a running local cluster. Each step checks its result. */
final class DemoScript {
    private static final long FUNDING_AMOUNT = 5_000;
    private static final long FARE = 280;
    private static final int HONEST_TAP_COUNT = 5;
    private static final long MAX_FARE = 1_000;

    /** Dozens of cold JVMs on two cores need far longer for their first payment than a gate would wait. */
    private static final Duration TAP_TIMEOUT = Duration.ofSeconds(20);

    private static final WalletConfig WALLET_CONFIG =
            WalletConfig.DEFAULT.withReleaseDelay(TAP_TIMEOUT.multipliedBy(2));

    private final Deployment deployment;
    private final NetworkDirectory network;
    private final Path workDirectory;
    private final Consumer<String> narrator;
    private final Duration confirmationTimeout;
    private final List<Spend> acceptedSpends = new ArrayList<>();

    /** What the demo observed. */
    record Result(int acceptedPayments, String doubleSpendRefusal, long acceptedAmount, long merchantCredit) {}

    DemoScript(Deployment deployment, Path workDirectory, Consumer<String> narrator) {
        this.deployment = deployment;
        this.network = deployment.readNetworkDirectory();
        this.workDirectory = workDirectory;
        this.narrator = narrator;
        this.confirmationTimeout = Duration.ofMillis(3 * network.parameters().getSettlementMarginMillis() + 60_000);
    }

    Result run() {
        SampleMerchant merchant = SampleMerchant.open(deployment);
        try (Ledger ledger = Ledger.connect(network, deployment.readIssuerKey());
                Wallet alice = createWallet("alice");
                Wallet bob = createWallet("bob");
                Wallet mallory = createWallet("mallory");
                Terminal firstGate =
                        Terminal.open(network, workDirectory.resolve("gate-1"), merchant.issueCredential(1));
                Terminal secondGate =
                        Terminal.open(network, workDirectory.resolve("gate-2"), merchant.issueCredential(2))) {
            long initialBalance = ledger.getAccount(merchant.account()).balance();
            fundWallets(ledger, List.of(alice, mallory));
            firstGate.connect();
            secondGate.connect();

            narrator.accept(
                    "\n2. Alice taps at gate 1 %d times, without waiting for the ledger".formatted(HONEST_TAP_COUNT));
            for (int index = 0; index < HONEST_TAP_COUNT; index++) {
                payFare(alice, firstGate, FARE);
            }

            narrator.accept("\n3. Mallory pays at gate 1, then signs the same coins again for gate 2");
            RefusalCode refusal = spendAgain(payFare(mallory, firstGate, FARE), secondGate);

            narrator.accept("\n4. Alice sends Bob %s, and he rides with it at once".formatted(formatAmount(MAX_FARE)));
            alice.send(bob.getPublicKey(), MAX_FARE, "gift-for-bob");
            awaitSpendable(bob, MAX_FARE);
            ride(bob, firstGate, secondGate, merchant);

            narrator.accept("\n5. The ledger confirms the accepted payments");
            awaitConfirmation(ledger);
            long credit = ledger.getAccount(merchant.account()).balance() - initialBalance;
            long acceptedAmount = acceptedSpends.size() * FARE;
            narrator.accept("   merchant credited %s for %d fares; Alice can still spend %s"
                    .formatted(
                            formatAmount(credit),
                            acceptedSpends.size(),
                            formatAmount(alice.refresh().spendable())));
            require(credit == acceptedAmount, "expected a credit of %d, got %d".formatted(acceptedAmount, credit));
            return new Result(acceptedSpends.size(), refusal.getExternalName(), acceptedAmount, credit);
        }
    }

    private void fundWallets(Ledger ledger, List<Wallet> wallets) {
        narrator.accept(
                "\n1. Alice and Mallory each lock %s under a committee".formatted(formatAmount(FUNDING_AMOUNT)));
        for (Wallet wallet : wallets) {
            ledger.apply(new Operation.Issue(wallet.getPublicKey(), FUNDING_AMOUNT), deployment.readIssuerKey());
            wallet.fund(FUNDING_AMOUNT);
        }
        wallets.forEach(wallet -> wallet.awaitPendingFunds(confirmationTimeout));
        narrator.accept("   both locks are confirmed");
        network.findCommittee(wallets.getFirst().getBalance().locks().getFirst().committeeId())
                .ifPresent(committee -> narrator.accept(
                        "   the committee is " + CommitteeQuorum.of(committee).describeTolerance()));
    }

    private Wallet createWallet(String name) {
        return Wallet.create(
                network, workDirectory.resolve(name), SigningKey.generate(new SecureRandom()), WALLET_CONFIG);
    }

    /** The entry takes all of the rider's money, so the trip back is paid with the refund. */
    private void ride(Wallet rider, Terminal entry, Terminal exit, SampleMerchant merchant) {
        narrator.accept("   tap-in: gate 1 charges the maximum fare");
        PaymentId paymentId = payFare(rider, entry, MAX_FARE).spend().paymentId();
        narrator.accept("   tap-out: the trip cost %s, so gate 2 refunds the rest by the payment ID"
                .formatted(formatAmount(FARE)));
        SettlementOutcome refund =
                exit.refund(merchant.issueMerchantCredential(), paymentId, 1, MAX_FARE - FARE, confirmationTimeout);
        require(refund.state() == SettlementOutcome.State.REFUNDED, "the refund ended as " + refund);
        awaitSpendable(rider, MAX_FARE - FARE);
        narrator.accept("   Bob pays for the trip back with the refund");
        payFare(rider, exit, FARE);
    }

    private void awaitSpendable(Wallet wallet, long amount) {
        long startNanos = System.nanoTime();
        wallet.awaitBalance(balance -> balance.spendable() == amount, confirmationTimeout);
        narrator.accept("   %s is spendable after %d ms"
                .formatted(
                        formatAmount(amount),
                        Duration.ofNanos(System.nanoTime() - startNanos).toMillis()));
    }

    private Payment payFare(Wallet wallet, Terminal gate, long amount) {
        Tap tap = gate.beginTap(amount);
        Payment payment = wallet.pay(tap.getInvoice());
        TapResult result = submit(gate, tap, payment);
        require(result.isAccepted(), "an honest payment ended as " + result);
        acceptedSpends.add(payment.spend());
        return payment;
    }

    /** A wallet never signs a range twice, so the cheat builds the spend from the key. */
    private RefusalCode spendAgain(Payment paid, Terminal gate) {
        SigningKey key = Wallet.readKey(workDirectory.resolve("mallory").resolve(Wallet.KEY_FILE_NAME));
        Tap tap = gate.beginTap(FARE);
        Invoice invoice = tap.getInvoice();
        Spend spend = new Spend(
                network.parameters().networkId(),
                key.getPublicKey(),
                paid.spend().committeeId(),
                paid.spend().inputs(),
                new Payee.Account(invoice.merchant()),
                invoice.paymentId());
        TapResult result = submit(gate, tap, new Payment(spend.sign(key), paid.locks()));
        require(result.refusal() == RefusalCode.CONFLICT, "the double spend ended as " + result);
        return RefusalCode.CONFLICT;
    }

    private TapResult submit(Terminal gate, Tap tap, Payment payment) {
        long startNanos = System.nanoTime();
        TapResult result = gate.submit(tap, payment, TAP_TIMEOUT);
        Input input = payment.spend().inputs().getFirst();
        RefusalCode refusal = result.refusal();
        narrator.accept("   %s, coins %-12s %s in %d ms%s"
                .formatted(
                        formatAmount(payment.spend().amount()),
                        "[%d, %d)".formatted(input.offset(), input.end()),
                        result.status(),
                        Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
                        refusal == null ? "" : ": " + refusal.getDescription()));
        return result;
    }

    private void awaitConfirmation(Ledger ledger) {
        for (Spend spend : acceptedSpends) {
            Decision decision = ledger.awaitConfirmed(spend, confirmationTimeout);
            require(!decision.outcome().isRefusal(), "the ledger decided " + decision);
        }
    }

    private static String formatAmount(long cents) {
        return "%d.%02d".formatted(cents / 100, cents % 100);
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new CommandException(ExitCode.VIOLATION, "demo_failed", message);
        }
    }
}
