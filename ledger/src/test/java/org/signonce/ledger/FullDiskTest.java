package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Payee;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.simulated.SimulatedMachine;

class FullDiskTest {
    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1), 1, 1, 1);
    private final SigningKey merchant = ledger.keys.createKey();
    private final SimulatedLedger.OwnedLock lock =
            ledger.fundLocks(List.of(ledger.keys.createKey()), 100, 20).getFirst();
    private final Certificate accepted = ledger.certify(ledger.createSpend(lock, 0, 10, merchant));

    @Test
    void lowSpaceRefusesNewWorkAndSettlesAcceptedPayments() {
        setCapacity(ledger.getPrimary(0), 200 << 20);
        var client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);
        SignedOperation issue =
                client.signOperation(new Operation.Issue(merchant.getPublicKey(), 1), ledger.keys.issuerKey);

        assertThat(ledger.<Decision>tryCall(callback -> client.submitOperation(issue, callback)))
                .extracting("code")
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(ledger.submitAsAcquirer(accepted).outcome()).isEqualTo(Outcome.SETTLED);

        assertThat(ledger.submit(ledger.certify(ledger.createSpend(lock, 10, 10, merchant)))
                        .outcome())
                .isEqualTo(Outcome.SETTLED);

        setCapacity(ledger.getPrimary(0), Long.MAX_VALUE);
        assertThat(ledger.submit(issue).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void exhaustedNodeStopsGrowingAndNoReclaimOvertakesAPayment(int machineIndex) {
        SimulatedMachine machine = ledger.machines.get(machineIndex);
        ledger.submit(new Operation.Reclaim(0, lock.id()), lock.ownerKey());
        setCapacity(machine, 100 << 20);
        Object logBytes = ledger.getNode(machine).getStatus().get("log_bytes");

        ledger.acquirerClient.submitCertificates(List.of(accepted), _ -> {});
        ledger.simulation.runFor(Duration.ofSeconds(60));

        assertThat(ledger.getNode(machine).getStatus()).containsEntry("log_bytes", logBytes);
        assertThat(ledger.getNode(machine).findUnreadyReason()).contains("disk is nearly full");
        setCapacity(machine, Long.MAX_VALUE);
        assertThat(ledger.submitAsAcquirer(accepted).outcome()).isEqualTo(Outcome.SETTLED);
        ledger.awaitReady();
    }

    @Test
    void keysWithoutMoneyOccupyNoMemory() {
        ledger.apply(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), merchant.getPublicKey()),
                ledger.keys.issuerKey);
        for (int count = 0; count < 20; count++) {
            ledger.submit(new Operation.RegisterReversalKey(merchant.getPublicKey()), ledger.keys.createKey());
        }

        AcquirerStatus acquirer = ledger.call(callback -> ledger.client.getAcquirer(merchant.getPublicKey(), callback));

        expectFailure(
                "any key can add itself to an acquirer's merchants",
                () -> assertThat(acquirer.merchantCount()).isZero());
    }

    @Test
    void keysWithoutMoneyKeepNoApprovedMerchantFromRegistering() {
        SigningKey reversalKey = ledger.keys.createKey();
        var registration = new Operation.RegisterReversalKey(reversalKey.getPublicKey());
        setMerchantLimit(5);
        ledger.apply(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        var client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);

        for (int count = 0; count < 20; count++) {
            SigningKey stranger = ledger.keys.createKey();
            Endorsement own = Endorsement.sign(
                    ledger.keys.networkId,
                    Endorsement.MERCHANT_DOMAIN,
                    stranger.getPublicKey().encode(),
                    stranger);
            for (Endorsement approval :
                    List.of(own, new Endorsement(reversalKey.getPublicKey(), own.signature(), own.subject()))) {
                assertThat(ledger.<Empty>tryCall(callback -> ledger.clientEnvironment
                                .getNetwork()
                                .call(
                                        ledger.getPrimary(0).getEndpoint(),
                                        EndorsementMethods.APPROVE_MERCHANT,
                                        approval,
                                        Duration.ofSeconds(1),
                                        callback)))
                        .extracting("code")
                        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
            }
            ledger.<Decision>tryCall(
                    callback -> client.submitOperation(client.signOperation(registration, stranger), callback));
        }
        ledger.<Empty>call(callback -> client.approveMerchant(merchant.getPublicKey(), reversalKey, callback));

        assertThat(ledger.submit(registration, merchant).outcome()).isEqualTo(Outcome.APPLIED);
        AcquirerStatus acquirer = ledger.call(callback -> client.getAcquirer(reversalKey.getPublicKey(), callback));
        assertThat(acquirer.merchantCount()).isEqualTo(6);
    }

    @Test
    void keysWithoutMoneyLeaveAsManyAccountsToTheGateways() {
        var registration = new Operation.RegisterReversalKey(merchant.getPublicKey());
        Supplier<SignedOperation> signer = () -> ledger.client.signOperation(registration, ledger.keys.createKey());
        setMerchantLimit(3);
        Stream.generate(signer).limit(3).forEach(ledger::submit);
        assertUnavailable(signer.get());

        List<Decision> decisions = ledger.call(callback -> ledger.acquirerClient.submitOperations(
                Stream.generate(signer).limit(3).toList(), callback));

        assertThat(decisions)
                .extracting(Decision::outcome)
                .containsExactly(Outcome.APPLIED, Outcome.APPLIED, Outcome.APPLIED);
        assertThat(ledger.<Decision>tryCall(callback -> ledger.acquirerClient.submitOperation(signer.get(), callback)))
                .asString()
                .contains("registers no more merchants");
    }

    @Test
    void keyWithoutMoneyGrowsTheLogOnlyByItsBudget() {
        var client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);
        var funding = new Operation.FundLocks(Collections.nCopies(
                Operation.FundLocks.MAX_LOCKS, new LockOrder(ledger.createTerms(merchant.getPublicKey(), 500), 1)));

        for (int round = 0; round < 32; round++) {
            List<SignedOperation> fundings = Stream.generate(() -> client.signOperation(funding, merchant))
                    .limit(60)
                    .toList();
            ledger.<List<Decision>>tryCall(callback -> client.submitOperations(fundings, callback));
        }

        assertThat((long) ledger.getNode(ledger.getPrimary(0)).getStatus().get("log_bytes"))
                .isBetween(60L << 20, 65L << 20);
        assertThat(ledger.submit(funding, ledger.createAccount(funding.getTotalAmount()))
                        .outcome())
                .isEqualTo(Outcome.APPLIED);
    }

    @Test
    void keysWithoutMoneyLeaveTheLastSpaceToOthers() {
        SigningKey funded = ledger.createAccount(10);
        SigningKey unfunded = ledger.keys.createKey();
        ledger.apply(new Operation.RegisterReversalKey(unfunded.getPublicKey()), unfunded);
        setCapacity(ledger.getPrimary(0), 300 << 20);
        var client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);
        var transfer = new Operation.Transfer(merchant.getPublicKey(), 1);

        assertThat(List.of(
                        transfer,
                        new Operation.MoveReturns(0, new Payee.Account(unfunded.getPublicKey()), 1),
                        new Operation.RegisterReversalKey(unfunded.getPublicKey()),
                        new Operation.RotateReversalKey(unfunded.getPublicKey(), merchant.getPublicKey()),
                        new Operation.AddNote(unfunded.getPublicKey(), Hash.ZERO, "text"),
                        new Operation.Reverse(
                                ledger.createSpend(lock, 0, 1, unfunded).spend())))
                .allSatisfy(operation -> assertThat(ledger.<Decision>tryCall(callback ->
                                client.submitOperation(client.signOperation(operation, unfunded), callback)))
                        .asString()
                        .contains("UNAVAILABLE"));
        assertThat(ledger.submit(transfer, funded).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(ledger.submit(accepted).outcome()).isEqualTo(Outcome.SETTLED);
        assertThat(ledger.submit(new Operation.Reverse(accepted.spend()), merchant)
                        .outcome())
                .isEqualTo(Outcome.REFUND_DUE);
        assertThat(ledger.submit(new Operation.RevokeReversalKey(), unfunded).outcome())
                .isEqualTo(Outcome.APPLIED);
    }

    @Test
    void accountThatItsOwnSubmissionFundsNeedsNoBudget() {
        setCapacity(ledger.getPrimary(0), 300 << 20);
        var client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);
        var issue = new Operation.Issue(merchant.getPublicKey(), 1);
        SignedOperation transfer = client.signOperation(new Operation.Transfer(lock.owner(), 1), merchant);

        assertThat(ledger.<List<Decision>>tryCall(callback ->
                        client.submitOperations(List.of(client.signOperation(issue, merchant), transfer), callback)))
                .extracting("code")
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(ledger.<List<Decision>>call(callback -> client.submitOperations(
                        List.of(client.signOperation(issue, ledger.keys.issuerKey), transfer), callback)))
                .extracting(Decision::outcome)
                .containsOnly(Outcome.APPLIED);
    }

    @Test
    void refusedIssueExemptsNoAccountFromTheBudget() {
        setCapacity(ledger.getPrimary(0), 300 << 20);

        assertUnavailable(
                signIssue(merchant, Long.MAX_VALUE / 2),
                ledger.client.signOperation(new Operation.Transfer(lock.owner(), 1), merchant));
    }

    @Test
    void issueThatAnEarlierOneDisplacesExemptsNoAccountFromTheBudget() {
        setCapacity(ledger.getPrimary(0), 300 << 20);

        assertUnavailable(
                signIssue(lock.ownerKey(), Long.MAX_VALUE / 3),
                signIssue(merchant, Long.MAX_VALUE / 3),
                ledger.client.signOperation(new Operation.Transfer(lock.owner(), 1), merchant));
    }

    @Test
    void replayedIssueExemptsOnlyWhatMoneyExempts() {
        SignedOperation issue = signIssue(merchant, 1);
        ledger.submit(issue);
        setCapacity(ledger.getPrimary(0), 300 << 20);
        var note = new Operation.AddNote(ledger.keys.createKey().getPublicKey(), Hash.ZERO, "text");

        assertUnavailable(issue, ledger.client.signOperation(note, merchant));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formerReversalKeyIsNotExemptFromTheBudget(boolean isReplaced) {
        SigningKey identityKey = ledger.keys.createKey();
        SigningKey reversalKey = ledger.keys.createKey();
        ledger.apply(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        setCapacity(ledger.getPrimary(0), 300 << 20);
        var transfer = new Operation.Transfer(lock.owner(), 1);
        assertThat(ledger.submit(transfer, reversalKey).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);

        if (isReplaced) {
            ledger.apply(
                    new Operation.RotateReversalKey(reversalKey.getPublicKey(), merchant.getPublicKey()), identityKey);
        } else {
            ledger.apply(new Operation.RevokeReversalKey(), reversalKey);
        }

        assertUnavailable(ledger.client.signOperation(transfer, reversalKey));
    }

    @Test
    void registrationBeyondTheLimitWaitsUntilThatIsRaised() {
        var registration = new Operation.RegisterReversalKey(merchant.getPublicKey());
        SignedOperation first = ledger.client.signOperation(registration, ledger.keys.createKey());
        SignedOperation second = ledger.client.signOperation(registration, ledger.keys.createKey());
        setMerchantLimit(1);
        Decision decision = ledger.submit(first);

        assertThat(ledger.<Decision>tryCall(callback -> ledger.client.submitOperation(second, callback)))
                .asString()
                .contains("UNAVAILABLE", "max_merchant_accounts=1");
        assertThat(ledger.submit(first)).isEqualTo(decision);
        setMerchantLimit(2);
        assertThat(ledger.submit(second).outcome()).isEqualTo(Outcome.APPLIED);
    }

    private SignedOperation signIssue(SigningKey account, long amount) {
        return ledger.client.signOperation(new Operation.Issue(account.getPublicKey(), amount), ledger.keys.issuerKey);
    }

    private void assertUnavailable(SignedOperation... operations) {
        var client = new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);
        assertThat(ledger.<List<Decision>>tryCall(callback -> client.submitOperations(List.of(operations), callback)))
                .asString()
                .contains("UNAVAILABLE");
    }

    private void setMerchantLimit(int accountCount) {
        ledger.config = new LedgerConfig(0, 0, 0, 0, 0, null, null, null, 0, 0, accountCount);
        ledger.restartAll();
    }

    private void setCapacity(SimulatedMachine machine, long byteCount) {
        machine.getDisk().setReportedCapacityBytes(byteCount);
        ledger.simulation.runFor(Duration.ofSeconds(3));
    }
}
