package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.DelayRange;

class LedgerOverloadTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final OwnedLock lock = ledger.fundLock(5000);
    private final int partition = ledger.getPartition(lock);
    private final LedgerClient abusiveClient =
            new LedgerClient(ledger.simulation.addClientMachine("abusive").boot(), ledger.directory, Duration.ZERO);
    private final LedgerClient honestClient =
            new LedgerClient(ledger.clientEnvironment, ledger.directory, Duration.ZERO);
    private final List<ErrorCode> errors = new ArrayList<>();

    @Test
    void floodOfSubmissionsIsBoundedAndLeavesRoomForOthers() {
        ledger.getPrimary(partition).setOffloadLatency(new DelayRange(Duration.ofSeconds(2), Duration.ofSeconds(2)));
        byte[] emptyBundle = new CertificateBundle(List.of()).encode();
        for (int count = 0; count < 1000; count++) {
            abusiveClient.submitBundle(partition, emptyBundle, this::recordError);
        }
        ledger.simulation.runFor(Duration.ofSeconds(1));

        long backlogBytes = ledger.<PartitionStatus>call(callback -> honestClient.getStatus(partition, callback))
                .backlogBytes();
        List<Certificate> certificates = List.of(ledger.certify(ledger.createSpend(lock, 0, 10, merchant)));
        List<Decision> decisions = ledger.call(callback -> honestClient.submitCertificates(certificates, callback));

        assertThat(errors).hasSizeGreaterThan(700).containsOnly(ErrorCode.OVERLOADED);
        assertThat(backlogBytes).isBetween(200_000L, 300_000L);
        assertThat(decisions.getFirst().outcome()).isEqualTo(Outcome.SETTLED);
    }

    @Test
    void backlogOfCertificatesOccupiesTwoWorkers() {
        ledger.getPrimary(partition).setOffloadLatency(new DelayRange(Duration.ofSeconds(1), Duration.ofSeconds(1)));
        List<Decision> decisions = new ArrayList<>();
        for (int offset = 0; offset < 4; offset++) {
            ledger.acquirerClient.submitCertificates(
                    List.of(ledger.certify(ledger.createSpend(lock, offset, 1, merchant))),
                    result -> decisions.addAll(result.getOrThrow()));
            ledger.simulation.runFor(Duration.ofMillis(200));
        }

        ledger.simulation.runFor(Duration.ofMillis(1_100));
        assertThat(decisions).hasSize(2);
        ledger.simulation.runFor(Duration.ofSeconds(1));
        assertThat(decisions).hasSize(4).extracting(Decision::outcome).containsOnly(Outcome.SETTLED);
    }

    @Test
    void fullBacklogOfOperationsRefusesNoCertificateOfTheSameGateway() {
        ledger.getPrimary(partition).setOffloadLatency(new DelayRange(Duration.ofSeconds(2), Duration.ofSeconds(2)));
        for (int offset = 10; offset < 1000; offset++) {
            var reversal = new Operation.Reverse(
                    ledger.createSpend(lock, offset, 1, merchant).spend());
            honestClient.submitOperation(honestClient.signOperation(reversal, merchant), this::recordError);
        }
        ledger.simulation.runFor(Duration.ofSeconds(1));

        List<Certificate> certificates = List.of(ledger.certify(ledger.createSpend(lock, 0, 10, merchant)));
        List<Decision> decisions = ledger.call(callback -> honestClient.submitCertificates(certificates, callback));

        assertThat(errors).hasSizeGreaterThan(700).containsOnly(ErrorCode.OVERLOADED);
        assertThat(decisions.getFirst().outcome()).isEqualTo(Outcome.SETTLED);
    }

    @Test
    void largeLookupsAreRefusedOnlyWhileTheCertificatesOfAGatewayAreLate() {
        ledger.getPrimary(partition).setOffloadLatency(new DelayRange(Duration.ofSeconds(2), Duration.ofSeconds(2)));
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 1, merchant)));
        assertThat(lookUpLock(256)).isInstanceOf(CallResult.Success.class);

        ledger.acquirerClient.submitCertificates(
                List.of(ledger.certify(ledger.createSpend(lock, 1, 1, merchant))), this::recordError);
        ledger.simulation.runFor(Duration.ofSeconds(1));
        recordError(lookUpLock(17));
        assertThat(lookUpLock(16)).isInstanceOf(CallResult.Success.class);
        ledger.simulation.runFor(Duration.ofSeconds(4));
        recordError(lookUpLock(17));
        ledger.simulation.runFor(Duration.ofSeconds(2));

        assertThat(errors).containsExactly(ErrorCode.OVERLOADED, ErrorCode.OVERLOADED);
        assertThat(lookUpLock(256).getOrThrow()).containsOnly(IntervalSet.ofBounds(0, 2));
    }

    @Test
    void floodOfProofsOccupiesTwoWorkersAndLeavesOtherCallersTheirTurn() {
        Duration signingTime = Duration.ofMillis(300);
        ledger.getPrimary(partition).setOffloadLatency(new DelayRange(signingTime, signingTime));
        for (int count = 0; count < 50; count++) {
            abusiveClient.proveLocks(partition, Collections.nCopies(256, lock.id()), this::recordError);
        }
        ledger.simulation.runFor(Duration.ofMillis(100));

        List<Optional<ProvenLock>> proofs =
                ledger.call(callback -> honestClient.proveLocks(partition, List.of(lock.id()), callback));
        ledger.simulation.runFor(Duration.ofSeconds(2));

        assertThat(proofs.getFirst().orElseThrow().lock()).isEqualTo(lock.lock());
        // Each worker starts four tasks within the second for which a query may wait.
        assertThat(errors).hasSize(50 - 2 * 4).containsOnly(ErrorCode.OVERLOADED);
    }

    @Test
    void floodOfLongPollsIsBoundedAndEndsByItself() {
        for (int count = 0; count < 1000; count++) {
            abusiveClient.pollEvidence(partition, Long.MAX_VALUE, this::recordError);
        }
        ledger.simulation.runFor(Duration.ofSeconds(1));

        assertThat(errors).hasSizeGreaterThan(700).containsOnly(ErrorCode.OVERLOADED);
        assertThat(ledger.<LockStatus>call(callback -> honestClient.getLock(0, lock.owner(), lock.id(), callback))
                        .lock())
                .isEqualTo(lock.lock());
        ledger.simulation.runFor(LedgerMethods.MAX_POLL_DURATION);
        assertThat(ledger.<PartitionStatus>call(callback -> abusiveClient.getStatus(partition, callback))
                        .liveLockCount())
                .isEqualTo(1);
    }

    @Test
    void queriesBeyondTheLedgerAreAnsweredWithoutHarm() {
        ledger.client.getBatch(partition, Long.MAX_VALUE, this::recordError);
        ledger.client.exportBatch(partition, Long.MAX_VALUE, 0, this::recordError);
        ledger.client.getLockIds(partition, 1, Integer.MAX_VALUE, this::recordError);
        ledger.client.getLock(0, lock.owner(), Hash.ZERO, this::recordError);
        ExportPage page = ledger.call(callback -> ledger.client.exportBatch(partition, 1, Integer.MAX_VALUE, callback));
        ledger.simulation.runFor(Duration.ofSeconds(1));

        assertThat(errors).hasSize(4).containsOnly(ErrorCode.NOT_FOUND);
        assertThat(page.entries()).isEmpty();
    }

    private CallResult<List<IntervalSet>> lookUpLock(int copyCount) {
        long partitionKey = ledger.createSpend(lock, 0, 1, merchant).spend().partitionKey();
        var reference =
                new LockReference(partitionKey, lock.id().word0(), lock.id().word1());
        return ledger.tryCall(
                callback -> honestClient.getSpentRanges(Collections.nCopies(copyCount, reference), callback));
    }

    private void recordError(CallResult<?> result) {
        if (result instanceof CallResult.Failure<?> failure) {
            errors.add(failure.code());
        }
    }
}
