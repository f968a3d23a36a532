package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.signonce.client.Invoice;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TapResult;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.client.terminal.TerminalObserver;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.WalletAgent;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.simulator.network.BlockingLedger;
import org.signonce.simulator.network.NetworkScenario;
import org.signonce.simulator.network.Servers;
import org.signonce.simulator.network.Testbed;

/** A whole simulated network with one merchant's terminal, and wallets on their own machines. */
final class Shop {
    static final Duration TAP_TIMEOUT = Duration.ofMillis(300);
    static final long LONG_LIFETIME_MILLIS = 3_600_000;
    static final WalletConfig MANUAL = WalletConfig.DEFAULT.withAutomaticMaintenance(false);

    final Testbed testbed;
    final Simulation simulation;
    final BlockingLedger ledger;
    final SigningKey merchantKey;
    final GatewayCredential credential;
    final SimulatedMachine terminalMachine;
    TerminalHost terminal;

    /** One wallet on one machine. */
    final class Device {
        final SigningKey key;
        final SimulatedMachine machine =
                simulation.addClientMachine("wallet-" + simulation.getMachines().size());
        private final WalletConfig config;
        WalletAgent wallet;

        private Device(SigningKey key, WalletConfig config) {
            this.key = key;
            this.config = config;
            restartAfterPowerLoss();
        }

        void restartAfterPowerLoss() {
            machine.losePower();
            wallet = WalletAgent.open(machine.boot(), testbed.directory, key, config);
        }

        /** Creates one lock per amount and waits until all are spendable. */
        Device fundLocks(long... amounts) {
            for (long amount : amounts) {
                ledger.issueFunds(key.getPublicKey(), amount);
                await(wallet.fund(amount));
            }
            awaitBalance(
                    balance -> balance.pending() == 0,
                    Duration.ofMillis(3_000 + testbed.directory.parameters().getSettlementMarginMillis()));
            return this;
        }

        Balance awaitBalance(Predicate<Balance> condition, Duration timeout) {
            long deadlineNanos = simulation.getNowNanos() + timeout.toNanos();
            Balance balance = await(wallet.refresh());
            while (!condition.test(balance) && simulation.getNowNanos() < deadlineNanos) {
                simulation.runFor(Duration.ofMillis(250));
                balance = await(wallet.refresh());
            }
            assertThat(balance).matches(condition);
            return balance;
        }

        /** Calls nothing that contacts the network, so only the wallet's own maintenance can meet the condition. */
        void expectSpendable(long amount, Duration timeout) {
            simulation.runUntil(() -> wallet.getBalance().spendable() == amount, timeout);
        }

        /** Returns the sum of the balance's amounts. */
        long getTotalFunds() {
            Balance balance = wallet.getBalance();
            return balance.spendable()
                    + balance.pending()
                    + balance.unsettled()
                    + balance.awaitingReclaim()
                    + balance.account()
                    + balance.reserved();
        }

        /** Synchronizes after each batch, and checks each time that the amounts sum to {@code expectedTotal}. */
        Balance synchronizeRepeatedly(int batchCount, long expectedTotal) {
            for (int count = 0; count < batchCount; count++) {
                runBatches(1);
                Balance balance = await(wallet.synchronize());
                assertThat(getTotalFunds()).as("the total of %s", balance).isEqualTo(expectedTotal);
            }
            return wallet.getBalance();
        }

        /** Signs a payment that no terminal will ever submit. */
        Payment signUnusedPayment(long amount) {
            return await(wallet.pay(beginTap(amount).getInvoice()));
        }

        Payment payAccepted(long amount) {
            Tap tap = beginTap(amount);
            Payment payment = await(wallet.pay(tap.getInvoice()));
            assertThat(submit(tap, payment).status()).isEqualTo(TapResult.Status.ACCEPTED);
            return payment;
        }

        /** Cheats: signs the inputs of {@code earlier} again and submits them. */
        TapResult spendAgain(Payment earlier) {
            Tap tap = beginTap(earlier.spend().amount());
            Invoice invoice = tap.getInvoice();
            Spend spend = new Spend(
                    testbed.networkId,
                    key.getPublicKey(),
                    earlier.spend().committeeId(),
                    earlier.spend().inputs(),
                    new Payee.Account(invoice.merchant()),
                    invoice.paymentId());
            return submit(tap, new Payment(spend.sign(key), earlier.locks()));
        }
    }

    Shop(long seed) {
        this(seed, NetworkScenario.createScripted(1, NetworkScenario.Behavior.HONEST, LONG_LIFETIME_MILLIS));
    }

    Shop(long seed, NetworkScenario scenario) {
        this(new Testbed(seed, _ -> scenario));
    }

    /** Starts the servers of {@code testbed}. */
    Shop(Testbed testbed) {
        this.testbed = testbed;
        simulation = testbed.simulation;
        new Servers(testbed).start();
        ledger = new BlockingLedger(testbed);
        merchantKey = SigningKey.generate(testbed.random);
        ledger.submitOperation(
                new Operation.RegisterReversalKey(
                        testbed.acquirerSecrets.reversalKey().getPublicKey()),
                merchantKey);
        credential = new TokenAuthority(testbed.acquirerSecrets.tokenSecret())
                .issueTerminalCredential(merchantKey.getPublicKey(), 1);
        terminalMachine = simulation.addClientMachine("terminal");
        restartTerminalAfterPowerLoss();
    }

    static Shop createWithCommittees(long seed, int threshold, int size, int committeeCount, int confirmationDepth) {
        return new Shop(
                seed,
                new NetworkScenario(
                        new NetworkScenario.Operators(
                                threshold, size, committeeCount, 0, NetworkScenario.Behavior.HONEST),
                        new NetworkScenario.Settings(
                                1,
                                2,
                                confirmationDepth,
                                LONG_LIFETIME_MILLIS,
                                NetworkScenario.ACCEPT_MARGIN_MILLIS,
                                false,
                                true),
                        List.of(),
                        1));
    }

    static Shop createWithGatewayGroups(int groupCount) {
        return new Shop(
                1,
                new NetworkScenario(
                        new NetworkScenario.Operators(3, 4, 1, 0, NetworkScenario.Behavior.HONEST),
                        new NetworkScenario.Settings(
                                groupCount,
                                2,
                                1,
                                LONG_LIFETIME_MILLIS,
                                NetworkScenario.ACCEPT_MARGIN_MILLIS,
                                false,
                                true),
                        List.of(),
                        1));
    }

    /** Has exactly these operators record {@code payment}, as after a tap whose other requests were lost. */
    void recordAt(Payment payment, int... operatorIndexes) {
        for (int index : operatorIndexes) {
            assertThat(requestVote(payment, index)).isInstanceOf(VoteOutcome.Voted.class);
        }
    }

    VoteOutcome requestVote(Payment payment, int operatorIndex) {
        GuarantorClient client = new GuarantorClient(
                simulation
                        .addClientMachine("receiver-" + simulation.getMachines().size())
                        .boot(),
                testbed.directory);
        List<VoteOutcome> outcomes = simulation.await(callback -> client.requestVotes(
                testbed.operatorKeys.get(operatorIndex).getPublicKey(),
                List.of(payment),
                Duration.ofSeconds(3),
                callback));
        return outcomes.getFirst();
    }

    Device createWallet(WalletConfig config) {
        return new Device(SigningKey.generate(testbed.random), config);
    }

    Device restoreWallet(SigningKey key, WalletConfig config) {
        Device device = new Device(key, config);
        device.wallet.recordKeyOrigin(/* isKeyNew= */ false);
        return device;
    }

    /** Opens a copy of the device's disk on another machine. */
    Device copyWallet(Device device) {
        return copyWallet(device, MANUAL);
    }

    Device copyWallet(Device device, WalletConfig config) {
        await(device.wallet.awaitDurable());
        Device copy = restoreWallet(device.key, config);
        copy.machine.losePower();
        copy.machine.replaceDisk(device.machine.getDisk().copyDurable());
        copy.restartAfterPowerLoss();
        return copy;
    }

    void restartTerminalAfterPowerLoss() {
        terminalMachine.losePower();
        terminal = TerminalHost.open(
                terminalMachine.boot(),
                testbed.directory,
                TerminalConfig.DEFAULT,
                (_, _) -> credential,
                TerminalObserver.NONE);
    }

    Tap beginTap(long amount) {
        return terminal.beginTap(credential, amount);
    }

    TapResult submit(Tap tap, Payment payment) {
        return simulation.await(callback -> terminal.submit(tap, payment, TAP_TIMEOUT, callback));
    }

    /** Bypasses the terminal, which would refuse a payment ID that it has already decided. */
    PaymentOutcome submitToGateway(Payment payment) {
        GatewayClient client = new GatewayClient(simulation
                .addClientMachine("client-" + simulation.getMachines().size())
                .boot());
        return simulation.await(callback -> client.submitPayments(
                testbed.directory.gatewayGroups().getFirst().members().getFirst(),
                List.of(PaymentRequest.ofTerminal(
                        credential, payment, payment.spend().amount(), (int) TAP_TIMEOUT.toMillis())),
                (_, outcome) -> callback.accept(outcome)));
    }

    SettlementOutcome reverseAtGateway(Payment payment) {
        GatewayClient client = new GatewayClient(simulation
                .addClientMachine("client-" + simulation.getMachines().size())
                .boot());
        return simulation.await(callback -> client.reversePayments(
                testbed.directory.gatewayGroups().getFirst().members().getFirst(),
                List.of(new ReversalRequest(credential, payment)),
                Duration.ofSeconds(5),
                (_, outcome) -> callback.accept(outcome)));
    }

    long getMerchantBalance() {
        return ledger.getAccount(credential.merchant()).balance();
    }

    void runBatches(int batchCount) {
        simulation.runFor(Duration.ofMillis(batchCount * NetworkScenario.BATCH_INTERVAL_MILLIS));
    }

    /** Cuts every node of these organizations off from the rest until the network is healed. */
    void isolate(String... organizations) {
        List<Endpoint> endpoints = simulation.getMachines().keySet().stream()
                .filter(endpoint -> List.of(organizations).contains(endpoint.organization()))
                .toList();
        simulation.getNetwork().isolate(endpoints);
    }

    <T> T await(CompletableFuture<T> future) {
        simulation.runUntil(future::isDone, Duration.ofMinutes(2));
        if (future.isCompletedExceptionally()) {
            throw (RuntimeException) Futures.unwrap(future.exceptionNow());
        }
        return future.resultNow();
    }
}
