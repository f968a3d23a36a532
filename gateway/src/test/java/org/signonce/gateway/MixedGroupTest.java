package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** Gateway 0 is upgraded beside two scripted peers that speak the methods of 0.4.0, and opens a disk in that release's formats. */
class MixedGroupTest {
    private final GatewayFixture fixture = new GatewayFixture(211);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final List<OldGateway> peers = List.of(new OldGateway(fixture, 1), new OldGateway(fixture, 2));
    private final Payment first = payer.signPayment();

    enum Discard {
        NONE,
        IN_THE_OUTBOX_LOG,
        IN_THE_DISCARD_LOG
    }

    @Test
    void idsOfTheOwnDiskAndOfOnePeerStayTakenThroughTheSwitch() {
        Payment atPeer = payer.signPayment();
        peers.getLast().table.putAll(createTable(atPeer));
        startMixedGroup(storage -> {
            RecordLog log = storage.createLog("payment-ids");
            // A later record replaces the value of a lost race.
            for (Payment payment : List.of(payer.signAgain(first), first)) {
                log.append(OldGateway.encodeLogRecord(createTable(payment)));
            }
        });
        Payment fresh = payer.signPayment();
        assertThat(fixture.submitPayment(fresh)).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(peers.getFirst().table).containsAllEntriesOf(createTable(fresh));
        assertThat(fixture.gateways[0].getStatus()).containsEntry("payment_id_layout", 0);
        assertIdsAreTaken(0, first, atPeer, fresh);

        for (int index = 1; index < 3; index++) {
            fixture.restartGateway(index, true);
            fixture.runBatches(3);
        }

        assertThat(fixture.gateways[2].getStatus()).containsEntry("payment_id_layout", 1);
        assertIdsAreTaken(2, first, atPeer, fresh);
        assertThat(fixture.gatewayMachines.getFirst().getDisk().listFiles())
                .noneMatch(name -> name.startsWith("payment-ids."));
    }

    @Test
    void spendThatTheOldPeersDecidedLaterIsNotAcceptedAgainAndTheRestOfItsBatchIs() {
        startMixedGroup(_ -> {});
        peers.forEach(peer -> peer.table.putAll(createTable(first)));
        PaymentOutcome[] outcomes = new PaymentOutcome[2];

        fixture.client.submitPayments(
                fixture.getGateway(0),
                List.of(fixture.createRequest(payer.signAgain(first)), fixture.createRequest(payer.signPayment())),
                (index, outcome) -> outcomes[index] = outcome);
        fixture.runBatches(1);

        assertThat(outcomes).containsExactly(PaymentOutcome.PENDING, PaymentOutcome.ACCEPTED);
    }

    @Test
    void outboxHoldsCompactBundlesOnlyOnceEveryGatewayIsUpgraded() {
        Set<Boolean> compactFlags = new HashSet<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.isRequest() && message.hasMethod(LedgerMethods.SUBMIT_CERTIFICATES)) {
                compactFlags.add(CertificateBundle.isCompact(message.decodeRequest(LedgerMethods.SUBMIT_CERTIFICATES)));
            }
        });
        startMixedGroup(_ -> {});
        assertThat(fixture.submitPayment(first)).isEqualTo(PaymentOutcome.ACCEPTED);
        for (int index = 1; index < 3; index++) {
            fixture.restartGateway(index, true);
            fixture.runBatches(3);
        }
        assertThat(compactFlags).containsExactly(false);

        Payment second = payer.signPayment();
        assertThat(fixture.submitPayment(second)).isEqualTo(PaymentOutcome.ACCEPTED);
        fixture.runBatches(2);

        assertThat(compactFlags).contains(true);
        assertThat(fixture.getSpendStatus(second).certificate()).isNotNull();
    }

    @Test
    void gatewayAwaitsNoHandOverFromAnOldPeer() {
        startMixedGroup(_ -> {});
        fixture.gatewayMachines.get(2).kill();
        fixture.runBatches(2);

        assertThat(fixture.gateways[0].getStatus()).containsEntry("recovery_state", "recovered");
        long startNanos = fixture.simulation.getNowNanos();
        fixture.simulation.awaitCompletion(fixture.gateways[0]::stop);

        assertThat(fixture.simulation.getNowNanos() - startNanos).isLessThan(100_000_000);
    }

    @Test
    void oldPeersRecordIsStoredOnlyIfItsIdsAreFree() {
        startMixedGroup(_ -> {});
        Payment second = payer.signAgain(first);

        assertThat(replicateFromOldPeer(first, 1)).isEmpty();
        assertThat(replicateFromOldPeer(second, 2)).isEqualTo(createTable(first));

        fixture.runBatches(4);
        assertThat(fixture.getSpendStatus(first).certificate()).isNotNull();
        assertThat(fixture.getSpendStatus(second).certificate()).isNull();
    }

    @ParameterizedTest
    @EnumSource
    void recordThatTheOldVersionDiscardedIsNotSettled(Discard discard) {
        startMixedGroup(storage -> {
            RecordLog log = storage.openLog("certificates");
            long position = log.append(new ByteWriter()
                    .writeByte(1)
                    .writeByte(1)
                    .write(peers.getFirst().createRecord(first, 1))
                    .toByteArray());
            switch (discard) {
                case NONE -> {}
                case IN_THE_OUTBOX_LOG ->
                    log.append(new ByteWriter()
                            .writeByte(2)
                            .writeByte(3)
                            .writeVarint(position)
                            .toByteArray());
                case IN_THE_DISCARD_LOG ->
                    storage.createLog("discarded-certificates")
                            .append(new ByteWriter()
                                    .writeByte(1)
                                    .writeLong(99)
                                    .writeVarint(1)
                                    .toByteArray());
            }
        });

        fixture.runBatches(4);

        assertThat(fixture.getSpendStatus(first).certificate() != null).isEqualTo(discard == Discard.NONE);
    }

    private void assertIdsAreTaken(int gatewayIndex, Payment... payments) {
        for (Payment payment : payments) {
            assertThat(fixture.submitPayment(gatewayIndex, fixture.createRequest(payer.signAgain(payment)))
                            .refusal())
                    .isEqualTo(RefusalCode.WRONG_PAYMENT_ID);
        }
    }

    private void startMixedGroup(Consumer<Storage> writeOldData) {
        fixture.gatewayMachines.forEach(SimulatedMachine::kill);
        fixture.replaceGatewayDisk(0);
        writeOldData.accept(fixture.gatewayMachines.getFirst().boot().getStorage());
        fixture.runBatches(1);
        peers.forEach(OldGateway::start);
        fixture.restartGateway(0, false);
        fixture.runBatches(2);
    }

    private Map<Long, Long> replicateFromOldPeer(Payment payment, long sequence) {
        return peers.getFirst().replicatePayment(0, payment, sequence).getOrThrow();
    }

    private Map<Long, Long> createTable(Payment payment) {
        return peers.getFirst().createTable(payment);
    }
}
