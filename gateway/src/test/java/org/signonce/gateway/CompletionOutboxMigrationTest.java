package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.gateway.GatewayFixture.PRICE;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.storage.RecordLog;

/** The completion outbox of release 0.4.0, on a gateway's own disk and at a peer. */
class CompletionOutboxMigrationTest {
    private final GatewayFixture fixture = new GatewayFixture(212);
    private final GatewayFixture.Payer payer = fixture.createPayer();

    @Test
    void storedSpendsReturnOnceTheLedgerIsBackAndTheOutboxIsThenDeleted() {
        SigningKey foreignMerchant = fixture.keys.createKey();
        Payment foreign = payer.signPayment(new Payee.Account(foreignMerchant.getPublicKey()));
        fixture.submitOperation(new Operation.Reverse(foreign.spend()), foreignMerchant, Outcome.VOIDED);
        List<Payment> payments = Stream.concat(
                        Stream.of(foreign), Stream.generate(this::voidPayment).limit(500))
                .toList();
        fixture.stopLedger();
        SimulatedMachine machine = fixture.gatewayMachines.getFirst();
        machine.kill();
        RecordLog log = machine.boot().getStorage().createLog("completions");
        payments.forEach(payment -> log.append(new ByteWriter()
                .writeByte(1)
                .writeByte(1)
                .writeRaw(encodeRecord(payment))
                .toByteArray()));
        fixture.simulation.awaitCompletion(log::awaitDurable);

        for (int count = 0; count < 2; count++) {
            fixture.restartGateway(0, false);
            fixture.runBatches(5);
            assertThat(fixture.gateways[0].getStatus()).containsEntry("completion_entries", 501);
        }
        fixture.startLedger();
        fixture.runBatches(10);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(501 * PRICE);
        assertThat(machine.getDisk().listFiles()).noneMatch(name -> name.contains("completions"));
    }

    @Test
    void recordOfAPeerIsAcknowledgedOnlyOnceTheLedgerListsIt() {
        Codec<byte[]> rawCodec = new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));
        var replicate =
                new Method<>(412, "gateway.replicate_completions", Access.SAME_ORGANIZATION, rawCodec, Empty.CODEC);
        byte[] record = encodeRecord(voidPayment());
        fixture.gatewayMachines.getLast().kill();
        Network peer = fixture.gatewayMachines.getLast().boot().getNetwork();
        Supplier<CallResult<Empty>> sendRecord = () -> fixture.simulation.await(
                callback -> peer.call(fixture.getGateway(0), replicate, record, GatewayFixture.LONG_TIMEOUT, callback));
        fixture.stopLedger();
        assertThat(sendRecord.get()).isInstanceOf(CallResult.Failure.class);
        fixture.startLedger();
        fixture.runBatches(2);

        assertThat(sendRecord.get()).isInstanceOf(CallResult.Success.class);
        fixture.gatewayMachines.getFirst().kill();
        fixture.runBatches(3);

        assertThat(fixture.getBalance(payer.key)).isEqualTo(PRICE);
    }

    private Payment voidPayment() {
        Payment payment = payer.signPayment();
        fixture.submitOperation(new Operation.Reverse(payment.spend()), fixture.reversalKey, Outcome.VOIDED);
        return payment;
    }

    /** The fields are the incarnation, the sequence, the route, the time bound and a batch of version 1 with one spend. */
    private static byte[] encodeRecord(Payment payment) {
        ByteWriter batch = new ByteWriter()
                .writeByte(1)
                .writeVarint(1)
                .write(payment.signedSpend())
                .writeList(payment.locks());
        return new ByteWriter()
                .writeLong(1)
                .writeVarint(0)
                .writeVarint(0)
                .writeVarint(0)
                .writeBytes(batch.toByteArray())
                .toByteArray();
    }
}
