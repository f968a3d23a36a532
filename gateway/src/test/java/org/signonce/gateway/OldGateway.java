package org.signonce.gateway;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.store.Fingerprints;
import org.signonce.gateway.store.OutboxRecord;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Payment;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;

/** A scripted gateway that speaks the payment ID methods of 0.4.0, on the machine {@code index} of a fixture. */
final class OldGateway {
    private static final Codec<byte[]> BYTES =
            new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));

    /** The fingerprints of spends, by those of their payment IDs. */
    final Map<Long, Long> table = new HashMap<>();

    private final GatewayFixture fixture;
    private final int index;
    private final Fingerprints fingerprints;
    private @Nullable Network network;

    OldGateway(GatewayFixture fixture, int index) {
        this.fixture = fixture;
        this.index = index;
        this.fingerprints = new Fingerprints(fixture.secrets.deriveFingerprintSeed(fixture.keys.networkId));
    }

    void start() {
        network = fixture.gatewayMachines.get(index).boot().getNetwork();
        for (int outboxMethodId : List.of(410, 411)) {
            network.register(createMethod(outboxMethodId), (_, _, responder) -> responder.respond(new byte[0]));
        }
        network.register(createMethod(418), (_, request, responder) -> {
            ByteReader reader = new ByteReader(fixture.keys.networkId, request);
            OutboxRecord.readFrom(reader);
            responder.respond(writeTable(new ByteWriter(), assignEntries(readTable(reader))));
        });
        network.register(createMethod(442), (_, _, responder) -> {
            ByteWriter page = new ByteWriter().writeVarint(0).writeVarint(1);
            writeTable(page, table);
            responder.respond(page.writeRaw(new byte[] {0, 0, 1, 1}).toByteArray());
        });
        network.register(createMethod(444), (_, state, responder) -> {
            // The member index follows the version.
            state[1] = (byte) (index % 3);
            responder.respond(state);
        });
    }

    /** Assigns the free keys of {@code entries}, and returns this gateway's entries that contradict the others. */
    Map<Long, Long> assignEntries(Map<Long, Long> entries) {
        Map<Long, Long> conflicts = new HashMap<>();
        entries.forEach((key, value) -> {
            if (!table.computeIfAbsent(key, _ -> value).equals(value)) {
                conflicts.put(key, table.get(key));
            }
        });
        return conflicts;
    }

    /** Returns the peer's entries that contradict {@code payment}. */
    CallResult<Map<Long, Long>> replicatePayment(int peerIndex, Payment payment, long sequence) {
        byte[] request = writeTable(new ByteWriter().write(createRecord(payment, sequence)), createTable(payment));
        CallResult<byte[]> result = fixture.simulation.await(callback -> Objects.requireNonNull(network)
                .call(fixture.getGateway(peerIndex), createMethod(418), request, Duration.ofSeconds(2), callback));
        return result.map(reply -> readTable(new ByteReader(fixture.keys.networkId, reply)));
    }

    OutboxRecord createRecord(Payment payment, long sequence) {
        return new OutboxRecord(
                99,
                sequence,
                fixture.directory.getLedgerPartitionIndex(payment.spend().partitionKey()),
                fixture.simulation.getWallMillis(),
                new CertificateBundle(List.of(fixture.keys.certify(payment, 0, 1, 2))).encode());
    }

    Map<Long, Long> createTable(Payment payment) {
        return Map.of(fingerprints.computeKey(payment.spend()), fingerprints.computeValue(payment.spend()));
    }

    /** Returns a record of the log {@code payment-ids}. */
    static byte[] encodeLogRecord(Map<Long, Long> entries) {
        return writeTable(new ByteWriter().writeByte(2).writeVarint(1), entries);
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
