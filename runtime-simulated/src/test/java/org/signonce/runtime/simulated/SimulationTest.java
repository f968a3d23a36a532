package org.signonce.runtime.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

class SimulationTest {
    private static final Codec<Integer> INTEGER = new Codec<>(ByteWriter::writeInt, ByteReader::readInt);
    private static final Method<Integer, Integer> DELAYED_ECHO =
            new Method<>(1, "echo", Access.PUBLIC, INTEGER, INTEGER);

    private static final class Fixture {
        private final Simulation simulation;
        private final SimulatedMachine server;
        private final Environment client;
        private final List<Integer> received = new ArrayList<>();
        private final List<String> results = new ArrayList<>();

        private Fixture(long seed) {
            simulation = new Simulation(seed, new NetworkId(Hash.ZERO));
            server = simulation.addMachine(Endpoint.parse("alpha@server:1"));
            client = simulation.addClientMachine("client").boot();
            Environment environment = server.boot();
            environment.getNetwork().register(DELAYED_ECHO, (_, request, responder) -> {
                received.add(request);
                environment.schedule(Duration.ofMillis(100), () -> responder.respond(request));
            });
        }

        private void sendRequests(int count) {
            for (int index = 0; index < count; index++) {
                client.getNetwork()
                        .call(
                                server.getEndpoint(),
                                DELAYED_ECHO,
                                index,
                                Duration.ofSeconds(1),
                                result -> results.add(
                                        result instanceof CallResult.Failure<?> failure
                                                ? failure.code().name()
                                                : "OK"));
            }
        }

        private Fixture runUnreliably() {
            simulation.getNetwork().setLossProbability(0.2);
            simulation.getNetwork().setDuplicateProbability(0.3);
            simulation.getNetwork().setReordering(0.3, DelayRange.ofMillis(1, 50));
            sendRequests(100);
            simulation.runFor(Duration.ofSeconds(2));
            return this;
        }
    }

    private final Fixture fixture = new Fixture(7);

    @Test
    void shouldRepeatAnExecutionFromItsSeed() {
        long traceHash = fixture.runUnreliably().simulation.getTraceHash();
        assertThat(new Fixture(7).runUnreliably().simulation.getTraceHash()).isEqualTo(traceHash);
        assertThat(new Fixture(8).runUnreliably().simulation.getTraceHash()).isNotEqualTo(traceHash);
    }

    @Test
    void shouldCompleteEachCallOnceDespiteLossAndDuplication() {
        fixture.runUnreliably();
        assertThat(fixture.results).hasSize(100).contains("OK", "TIMEOUT");
        assertThat(fixture.received.stream().distinct().count()).isLessThan(fixture.received.size());
    }

    @Test
    void shouldResetConnectionsOnAKillButNotOnAPowerLoss() {
        Fixture other = new Fixture(7);
        fixture.simulation.schedule(Duration.ofMillis(50), fixture.server::kill);
        other.simulation.schedule(Duration.ofMillis(50), other.server::losePower);
        for (Fixture current : List.of(fixture, other)) {
            current.sendRequests(1);
            current.simulation.runFor(Duration.ofSeconds(2));
        }
        assertThat(fixture.results).containsExactly("UNAVAILABLE");
        assertThat(other.results).containsExactly("TIMEOUT");
    }

    @Test
    void shouldDeliverInOrderAfterAPause() {
        fixture.server.pause();
        fixture.sendRequests(20);
        fixture.simulation.runFor(Duration.ofSeconds(2));
        assertThat(fixture.received).isEmpty();
        fixture.server.resume();
        fixture.simulation.runFor(Duration.ofSeconds(2));
        assertThat(fixture.received).hasSize(20).isSorted();
        assertThat(fixture.results).containsOnly("TIMEOUT");
    }

    @Test
    void shouldDropMatchingMessagesUntilTheRuleIsCancelled() {
        Cancellable rule = fixture.simulation.getNetwork().dropMessages(message -> !message.isRequest());
        fixture.sendRequests(1);
        fixture.simulation.runFor(Duration.ofSeconds(2));
        rule.cancel();
        fixture.sendRequests(1);
        fixture.simulation.runFor(Duration.ofSeconds(2));
        assertThat(fixture.received).hasSize(2);
        assertThat(fixture.results).containsExactly("TIMEOUT", "OK");
    }

    @Test
    void shouldNameTheSeedOfAnUnexpectedHaltOrViolatedInvariant() {
        fixture.client.execute(() -> {
            throw new IllegalStateException("defect");
        });
        assertThatThrownBy(() -> fixture.simulation.runFor(Duration.ofSeconds(1)))
                .hasMessageContainingAll("seed=7", "client", "defect");

        Fixture other = new Fixture(9);
        other.simulation.addInvariant(() -> assertThat(other.received).isEmpty());
        assertThatThrownBy(other::runUnreliably).hasMessageContaining("seed=9");
    }
}
