package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.wallet.Balance;
import org.signonce.client.wallet.Futures;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.simulator.network.Testbed;

/** The choice between two 5-of-7 committees: operators 0 to 6, and operators 1 to 7. */
class WalletCommitteeTest {
    private static final WalletConfig PREFERS_FIRST = Shop.MANUAL.withPreferredCommitteeId(0);

    private final Shop shop = Shop.createWithCommittees(1, 5, 7, 2, 1);

    @Test
    void fundsOnlyACommitteeThatAnswersWithAQuorum() {
        Shop.Device device = shop.createWallet(PREFERS_FIRST);
        List<String> down = List.of("operator-0", "operator-1", "operator-2");
        shop.simulation
                .getNetwork()
                .dropMessages(message -> down.contains(message.destination().organization()));

        assertThat(device.fundLocks(1_000).payAccepted(10).spend().committeeId())
                .isEqualTo(1);

        shop.isolate("operator-3");
        shop.ledger.issueFunds(device.key.getPublicKey(), 500);
        assertThatThrownBy(() -> shop.await(device.wallet.fund(500)))
                .extracting("code")
                .isEqualTo(WalletException.Code.NO_COMMITTEE);
        assertThat(shop.await(device.wallet.refresh()).account()).isEqualTo(500);
    }

    @Test
    void sendsIntoAnotherCommitteeAndLeavesItsOwnOnceThatIsRetired() {
        Shop.Device device = shop.createWallet(PREFERS_FIRST).fundLocks(1_000);
        Shop.Device recipient = shop.createWallet(Shop.MANUAL);
        retireCommittee(0);

        shop.await(device.wallet.send(recipient.key.getPublicKey(), 400, "gift"));
        recipient.awaitBalance(balance -> balance.spendable() == 400, Duration.ofSeconds(5));
        device.synchronizeRepeatedly(8, 600);

        assertThat(listCommitteeIds(recipient)).containsOnly(1);
        assertThat(listCommitteeIds(device)).containsOnly(1);
    }

    @Test
    void remembersARetirementWhileTheLedgerIsDown() {
        Shop.Device device = shop.createWallet(PREFERS_FIRST).fundLocks(1_000);
        retireCommittee(0);
        shop.await(device.wallet.refresh());
        shop.isolate("ledger");

        Transfer transfer = shop.await(device.wallet.send(shop.credential.merchant(), 400, "gift"));

        assertThat(transfer.spend().getPayeeLock().committeeId()).isEqualTo(1);
    }

    /** The simulation has no certificates, so a changed address stands for the announcement's revocations. */
    @Test
    void remembersAnAnnouncementThatItCannotReadAfterARestart() {
        Shop.Device device = shop.createWallet(PREFERS_FIRST).fundLocks(1_000);
        retireCommittee(0);
        SigningKey votingKey = shop.testbed.operatorKeys.get(7);
        var operator = new OperatorRecord(votingKey.getPublicKey(), "operator-7", "unused", List.of("moved:1"));
        var announcement =
                OperatorAnnouncement.sign(shop.testbed.networkId, 1, operator, List.of("operator-7-0"), votingKey);
        for (Endpoint ledgerNode : shop.testbed.directory.listLedgerNodes()) {
            shop.testbed
                    .getMachine(ledgerNode)
                    .getEnvironment()
                    .getNetwork()
                    .register(
                            AccessMethods.GET_ANNOUNCEMENTS,
                            (_, _, responder) -> responder.respond(List.of(announcement)));
        }
        shop.await(device.wallet.refresh());
        shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(AccessMethods.GET_ANNOUNCEMENTS));
        device.restartAfterPowerLoss();
        List<Endpoint> destinations = new ArrayList<>();
        shop.simulation.getNetwork().addObserver(message -> {
            if (message.source().equals(device.machine.getEndpoint())
                    && message.destination().organization().equals("operator-7")) {
                destinations.add(message.destination());
            }
        });

        shop.await(device.wallet.send(shop.credential.merchant(), 400, "gift"));

        assertThat(destinations).containsOnly(new Endpoint("operator-7", "moved", 1));
    }

    @Test
    void staysInARetiredCommitteeWhileNoOtherAnswers() {
        Shop.Device device =
                shop.createWallet(Shop.MANUAL.withPreferredCommitteeId(1)).fundLocks(1_000);
        retireCommittee(1);
        shop.isolate("operator-0", "operator-1", "operator-2");

        assertThat(device.synchronizeRepeatedly(3, 1_000).spendable()).isEqualTo(1_000);
        assertThat(device.payAccepted(1_000).spend().committeeId()).isEqualTo(1);
    }

    @Test
    void neitherFundsNorSendsIntoACommitteeBelowTheFloor() {
        Shop.Device device = shop.createWallet(PREFERS_FIRST).fundLocks(1_000);
        shop.ledger.submitOperation(new Operation.SetMinQuorumOverlap(4), shop.testbed.issuerKey);
        shop.runBatches(2);

        assertThatThrownBy(() -> shop.await(device.wallet.send(shop.credential.merchant(), 400, "gift")))
                .extracting("code")
                .isEqualTo(WalletException.Code.NO_COMMITTEE);
        assertThatThrownBy(() -> device.fundLocks(500)).extracting("code").isEqualTo(WalletException.Code.NO_COMMITTEE);
    }

    /** A command opens the wallet and pays without reading the registry. */
    @Test
    void paysFromAnOpenCommitteeAfterARestart() {
        Shop.Device device = shop.createWallet(PREFERS_FIRST).fundLocks(1_000);
        retireCommittee(0);
        device.fundLocks(500);
        shop.await(device.wallet.awaitDurable());
        device.restartAfterPowerLoss();

        assertThat(device.payAccepted(400).spend().committeeId()).isEqualTo(1);
        assertThat(device.payAccepted(400).spend().committeeId()).isZero();
    }

    @Test
    void avoidsACommitteeWithOneConvictionAndLeavesItAtTwo() {
        Shop.Device device = shop.createWallet(PREFERS_FIRST).fundLocks(1_000);

        convictOperator(0);
        device.synchronizeRepeatedly(5, 1_000);
        assertThat(listCommitteeIds(device)).containsOnly(0);
        assertThat(listCommitteeIds(shop.createWallet(PREFERS_FIRST).fundLocks(10)))
                .containsOnly(1);

        convictOperator(1);
        device.synchronizeRepeatedly(8, 1_000);
        assertThat(listCommitteeIds(device)).containsOnly(1);
    }

    @Test
    void paysATopUpAndARefundFromTheCommitteeThatAnswers() {
        Shop.Device device = shop.createWallet(PREFERS_FIRST).fundLocks(1_000);
        Spend refunded = device.payAccepted(400).spend();
        device.synchronizeRepeatedly(3, 600);
        List<String> down = List.of("operator-0", "operator-1", "operator-2");
        Cancellable outage = shop.simulation
                .getNetwork()
                .dropMessages(message -> down.contains(message.destination().organization()));

        shop.ledger.submitOperation(new Operation.Refund(refunded, 400), shop.merchantKey);
        device.awaitBalance(balance -> balance.spendable() == 1_000, Duration.ofSeconds(20));
        assertThat(listCommitteeIds(device)).containsExactly(0, 1);
        device.fundLocks(100);
        shop.await(device.wallet.awaitDurable());
        device.restartAfterPowerLoss();
        assertThat(device.payAccepted(450).spend().committeeId()).isEqualTo(1);

        outage.cancel();
        shop.await(device.wallet.refresh());
        shop.runBatches(5);
        assertThat(device.payAccepted(10).spend().committeeId()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void receivesATransferWhileTheOtherCommitteesPartitionIsDown(boolean holdsLockThere) {
        LedgerRouting routing = new LedgerRouting(shop.testbed.directory);
        Supplier<Shop.Device> creator = () -> shop.restoreWallet(
                Stream.generate(() -> SigningKey.generate(shop.testbed.random))
                        .filter(key -> routing.getAccountPartition(key.getPublicKey()) == 0)
                        .findFirst()
                        .orElseThrow(),
                PREFERS_FIRST);
        Shop.Device sender = creator.get().fundLocks(1_000);
        Shop.Device recipient = creator.get();
        if (holdsLockThere) {
            Shop.Device other =
                    shop.createWallet(Shop.MANUAL.withPreferredCommitteeId(1)).fundLocks(10);
            shop.await(other.wallet.send(recipient.key.getPublicKey(), 10, "gift"));
            shop.runBatches(3);
        }
        shop.await(recipient.wallet.refresh());
        shop.simulation
                .getNetwork()
                .isolate(
                        List.of(shop.testbed.directory.ledgerPartitions().get(1).primary()));
        assertThat(shop.await(sender.wallet.send(recipient.key.getPublicKey(), 500, "gift"))
                        .isAccepted())
                .isTrue();
        shop.runBatches(1);

        Throwable failure = catchThrowable(() -> shop.await(recipient.wallet.refresh()));

        assertThat(failure instanceof CallFailedException)
                .as("failure=%s", failure)
                .isEqualTo(holdsLockThere);
        assertThat(shop.await(recipient.wallet.pay(shop.beginTap(500).getInvoice()))
                        .spend()
                        .committeeId())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoShortageWhileThePartitionOfAnUnseenLockIsDown(boolean isRestored) {
        LedgerRouting routing = new LedgerRouting(shop.testbed.directory);
        SigningKey key = Stream.generate(() -> SigningKey.generate(shop.testbed.random))
                .filter(candidate -> routing.getAccountPartition(candidate.getPublicKey()) == 0)
                .findFirst()
                .orElseThrow();
        Shop.Device device = shop.restoreWallet(key, Shop.MANUAL);
        if (!isRestored) {
            shop.await(device.wallet.refresh());
        }
        Shop.Device sender =
                shop.createWallet(Shop.MANUAL.withPreferredCommitteeId(1)).fundLocks(1_000);
        shop.await(sender.wallet.send(key.getPublicKey(), 1_000, "gift"));
        shop.runBatches(3);
        shop.simulation
                .getNetwork()
                .isolate(
                        List.of(shop.testbed.directory.ledgerPartitions().get(1).primary()));

        CompletableFuture<?> call =
                isRestored ? device.wallet.refresh() : device.wallet.redeem(new BankReference("rent"), 500);

        assertThatThrownBy(() -> shop.await(call))
                .isInstanceOf(CallFailedException.class)
                .hasMessageContaining("partition");
    }

    private void retireCommittee(int committeeId) {
        shop.ledger.submitOperation(new Operation.RetireCommittee(committeeId), shop.testbed.issuerKey);
        shop.runBatches(2);
    }

    private void convictOperator(int operatorIndex) {
        Testbed testbed = shop.testbed;
        List<Input> inputs = List.of(new Input(Hash.createRandom(testbed.random), 0, 1));
        PublicKey owner = shop.credential.merchant();
        List<Spend> spends = Stream.generate(() -> new Spend(
                        testbed.networkId,
                        owner,
                        0,
                        inputs,
                        new Payee.Account(owner),
                        PaymentId.createRandom(0, testbed.random)))
                .limit(2)
                .toList();
        List<Vote> votes = spends.stream()
                .map(spend -> Vote.sign(testbed.networkId, spend.id(), testbed.operatorKeys.get(operatorIndex)))
                .toList();
        Evidence evidence = new Evidence.DoubleVote(spends.get(0), votes.get(0), spends.get(1), votes.get(1));
        LedgerClient ledger = new LedgerClient(
                shop.simulation.addClientMachine("accuser-" + operatorIndex).boot(), testbed.directory);
        Decision decision = shop.await(Futures.<Decision>call(callback -> ledger.submitEvidence(evidence, callback)));
        assertThat(decision.outcome()).isEqualTo(Outcome.APPLIED);
        shop.runBatches(2);
    }

    private static List<Integer> listCommitteeIds(Shop.Device device) {
        return device.wallet.getBalance().locks().stream()
                .map(Balance.LockSummary::committeeId)
                .toList();
    }
}
