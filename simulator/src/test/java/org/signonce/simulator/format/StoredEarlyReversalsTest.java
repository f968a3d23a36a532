package org.signonce.simulator.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.gateway.GatewayNode;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/** Submits payments that commit 9f6e65e reversed or recorded as claims. It wrote no marks, and did not store who submitted a claim. */
class StoredEarlyReversalsTest {
    private static final Path ARCHIVE = Path.of("src/test/resources/stored-reversals-1.zip");

    private final StoredNetwork network = new StoredNetwork();
    private final List<Endpoint> gateways =
            network.testbed.directory.gatewayGroups().getFirst().members();
    private Facts facts;

    /**
     * What the writer of the archive knew.
     *
     * @param reversedPayments one after its settlement, and one that no guarantor saw
     * @param claimedPayment conflicts with {@code keptPayment}, and its owner submitted it to the ledger
     */
    record Facts(long elapsedNanos, String keptPayment, List<String> reversedPayments, String claimedPayment) {}

    @BeforeEach
    void startNetwork() throws IOException {
        try (FileSystem files = FileSystems.newFileSystem(ARCHIVE)) {
            facts = Json.read(files.getPath("facts.json"), Facts.class);
            network.load(files.getPath("/"));
        }
        network.simulation.runFor(Duration.ofNanos(facts.elapsedNanos()));
        network.servers.start();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10})
    void reversedPaymentsAreRefusedBeforeAndAfterTheNewRulesStart(int delaySeconds) {
        network.simulation.runFor(Duration.ofSeconds(delaySeconds));

        gateways.forEach(this::assertReversalsKnown);
        assertThat(submitPayment(gateways.getFirst(), facts.keptPayment())).isEqualTo(PaymentOutcome.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartedGatewayRefusesThemWithoutTheLedger(boolean isDiskLost) {
        network.simulation.runFor(Duration.ofSeconds(3));
        network.stopOrganization("ledger");
        SimulatedMachine machine = network.testbed.getMachine(gateways.getFirst());
        machine.losePower();
        if (isDiskLost) {
            machine.replaceDisk(new SimulatedDisk());
            GatewayNode.initialize(machine.boot().getStorage());
            machine.kill();
        }
        network.servers.start();

        assertReversalsKnown(gateways.getFirst());
    }

    @Test
    void claimIsRefused() {
        network.simulation.runFor(Duration.ofSeconds(10));

        assertThat(submitPayment(gateways.getFirst(), facts.claimedPayment()).refusal())
                .isEqualTo(RefusalCode.CONFLICT);
    }

    private void assertReversalsKnown(Endpoint gateway) {
        assertThat(facts.reversedPayments())
                .map(hex -> submitPayment(gateway, hex))
                .containsOnly(PaymentOutcome.ofRefusal(RefusalCode.REVERSED));
    }

    private PaymentOutcome submitPayment(Endpoint gateway, String hex) {
        Payment payment = network.parsePayment(hex);
        var request = PaymentRequest.ofTerminal(
                network.credential, payment, payment.spend().amount(), 2_000);
        var client = new GatewayClient(network.bootClient());
        return network.simulation.await(
                callback -> client.submitPayments(gateway, List.of(request), (_, outcome) -> callback.accept(outcome)));
    }
}
