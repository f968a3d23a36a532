package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;

class CpuCostsTest {
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final Codec<byte[]> RAW =
            new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));
    private static final Method<byte[], byte[]> ECHO = new Method<>(1, "echo", Access.PUBLIC, RAW, RAW);

    private final Simulation simulation = new Simulation(1, new NetworkId(Hash.ZERO));
    private final SimulatedMachine machine = simulation.addMachine(Endpoint.parse("alpha@server:1"));
    private final Environment server = machine.boot();

    @Test
    void requestsWaitForTheMessagesAndBytesBeforeThemAndKeepTheirArrivalTime() {
        machine.setCpuCosts(new CpuCosts(2 * SECOND_NANOS, SECOND_NANOS, 0));
        List<Long> waitSeconds = new ArrayList<>();
        server.getNetwork().register(ECHO, (_, request, responder) -> {
            waitSeconds.add(Math.round((server.getMonotonicNanos() - responder.getArrivalNanos()) / 1e9));
            responder.respond(request);
        });
        Environment client = simulation.addClientMachine("client").boot();

        for (int index = 0; index < 3; index++) {
            client.getNetwork().call(machine.getEndpoint(), ECHO, new byte[3], Duration.ofMinutes(1), _ -> {});
        }
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(waitSeconds).containsExactly(0L, 10L, 20L);
    }

    @Test
    void offloadedItemsDelayATimer() {
        machine.setCpuCosts(new CpuCosts(0, 0, SECOND_NANOS));

        server.offloadIfLarge(5, () -> true, _ -> {});
        server.offloadIfLarge(Environment.MIN_OFFLOADED_ITEMS, () -> true, _ -> {});
        server.offload(() -> true, _ -> {});
        simulation.awaitCompletion(done -> server.schedule(Duration.ofSeconds(1), done));

        assertThat(simulation.getNowNanos()).isEqualTo((6 + Environment.MIN_OFFLOADED_ITEMS) * SECOND_NANOS);
    }
}
