package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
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

    private void setMerchantLimit(int accountCount) {
        ledger.config = new LedgerConfig(0, 0, 0, 0, 0, null, null, null, 0, 0, accountCount);
        ledger.restartAll();
    }

    private void setCapacity(SimulatedMachine machine, long byteCount) {
        machine.getDisk().setReportedCapacityBytes(byteCount);
        ledger.simulation.runFor(Duration.ofSeconds(3));
    }
}
