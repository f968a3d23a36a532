package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.gateway.store.Fingerprints;
import org.signonce.gateway.store.OutboxRecord;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** Gateway 0 is upgraded beside two scripted peers that speak the methods of 0.4.0, and opens a disk in that release's formats. */
class MixedGroupTest {
    private static final Codec<byte[]> BYTES =
            new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));

    private final GatewayFixture fixture = new GatewayFixture(211);
    private final GatewayFixture.Payer payer = fixture.createPayer();
    private final Fingerprints fingerprints =
            new Fingerprints(fixture.secrets.deriveFingerprintSeed(fixture.keys.networkId));
    private final List<Map<Long, Long>> peerTables = List.of(new HashMap<>(), new HashMap<>());
    private final List<Network> peerNetworks = new ArrayList<>();
    private final Payment first = payer.signPayment();

    enum Discard {
        NONE,
        IN_THE_OUTBOX_LOG,
        IN_THE_DISCARD_LOG
    }

    @Test
    void idsOfTheOwnDiskAndOfOnePeerStayTakenThroughTheSwitch() {
        Payment atPeer = payer.signPayment();
        peerTables.getLast().putAll(createTable(atPeer));
        startMixedGroup(storage -> {
            RecordLog log = storage.createLog("payment-ids");
            // A later record replaces the value of a lost race.
            for (Payment payment : List.of(payer.signAgain(first), first)) {
                log.append(writeTable(new ByteWriter().writeByte(2).writeVarint(1), createTable(payment)));
            }
        });
        Payment fresh = payer.signPayment();
        assertThat(fixture.submitPayment(fresh)).isEqualTo(PaymentOutcome.ACCEPTED);
        assertThat(peerTables.getFirst()).containsAllEntriesOf(createTable(fresh));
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
        peerTables.forEach(table -> table.putAll(createTable(first)));
        PaymentOutcome[] outcomes = new PaymentOutcome[2];

        fixture.client.submitPayments(
                fixture.getGateway(0),
                List.of(fixture.createRequest(payer.signAgain(first)), fixture.createRequest(payer.signPayment())),
                (index, outcome) -> outcomes[index] = outcome);
        fixture.runBatches(1);

        assertThat(outcomes).containsExactly(PaymentOutcome.PENDING, PaymentOutcome.ACCEPTED);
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
    void recordThatTheOldReleaseDiscardedIsNotSettled(Discard discard) {
        startMixedGroup(storage -> {
            RecordLog log = storage.openLog("certificates");
            long position = log.append(new ByteWriter()
                    .writeByte(1)
                    .writeByte(1)
                    .write(createRecord(first, 1))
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
        startOldPeer(1);
        startOldPeer(2);
        fixture.restartGateway(0, false);
        fixture.runBatches(2);
    }

    private void startOldPeer(int index) {
        Network network = fixture.gatewayMachines.get(index).boot().getNetwork();
        peerNetworks.add(network);
        Map<Long, Long> table = peerTables.get(index - 1);
        for (int outboxMethodId : List.of(410, 411)) {
            network.register(createMethod(outboxMethodId), (_, _, responder) -> responder.respond(new byte[0]));
        }
        network.register(createMethod(418), (_, request, responder) -> {
            ByteReader reader = new ByteReader(fixture.keys.networkId, request);
            OutboxRecord.readFrom(reader);
            Map<Long, Long> conflicts = new HashMap<>();
            readTable(reader).forEach((key, value) -> {
                if (!table.computeIfAbsent(key, _ -> value).equals(value)) {
                    conflicts.put(key, table.get(key));
                }
            });
            responder.respond(writeTable(new ByteWriter(), conflicts));
        });
        network.register(createMethod(442), (_, _, responder) -> {
            ByteWriter page = new ByteWriter().writeVarint(0).writeVarint(1);
            writeTable(page, table);
            responder.respond(page.writeRaw(new byte[] {0, 0, 1, 1}).toByteArray());
        });
        network.register(createMethod(444), (_, state, responder) -> {
            // The member index follows the version.
            state[1] = (byte) index;
            responder.respond(state);
        });
    }

    private Map<Long, Long> replicateFromOldPeer(Payment payment, long sequence) {
        byte[] request = writeTable(new ByteWriter().write(createRecord(payment, sequence)), createTable(payment));
        CallResult<byte[]> result = fixture.simulation.await(callback -> peerNetworks
                .getFirst()
                .call(fixture.getGateway(0), createMethod(418), request, GatewayFixture.LONG_TIMEOUT, callback));
        return readTable(new ByteReader(fixture.keys.networkId, result.getOrThrow()));
    }

    private OutboxRecord createRecord(Payment payment, long sequence) {
        return new OutboxRecord(
                99,
                sequence,
                fixture.directory.getLedgerPartitionIndex(payment.spend().partitionKey()),
                fixture.simulation.getWallMillis(),
                new CertificateBundle(List.of(fixture.keys.certify(payment, 0, 1, 2))).encode());
    }

    private Map<Long, Long> createTable(Payment payment) {
        return Map.of(fingerprints.computeKey(payment.spend()), fingerprints.computeValue(payment.spend()));
    }

    private static Method<byte[], byte[]> createMethod(int id) {
        return new Method<>(id, "gateway.old_" + id, Access.SAME_ORGANIZATION, BYTES, BYTES);
    }

    private static byte[] writeTable(ByteWriter writer, Map<Long, Long> table) {
        writer.writeVarint(table.size());
        table.forEach((key, value) -> writer.writeLong(key).writeLong(value));
        return writer.toByteArray();
    }

    private static Map<Long, Long> readTable(ByteReader reader) {
        Map<Long, Long> table = new HashMap<>();
        for (long count = reader.readVarint(); count > 0; count--) {
            table.put(reader.readLong(), reader.readLong());
        }
        return table;
    }
}
