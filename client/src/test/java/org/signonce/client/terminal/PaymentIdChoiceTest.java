package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Invoice;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.PaymentIdHome;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.Simulation;

/** A terminal issues payment IDs whose home group is near and healthy. */
class PaymentIdChoiceTest {
    private static final int GROUP_COUNT = 12;
    private static final int TAP_COUNT = 100;

    private final TestNetwork network = new TestNetwork(1);
    private final SigningKey owner = network.createKey();
    private final ProvenLock lock = network.createLock(owner, 1_000_000);
    private final GatewayCredential credential =
            new GatewayCredential(network.createKey().getPublicKey(), 7, Hash.ZERO);
    private final List<Endpoint> endpoints = ScriptedGateways.createEndpoints(3 * GROUP_COUNT);
    private final Simulation simulation = new Simulation(1, network.networkId);
    private final ScriptedGateways gateways = new ScriptedGateways(simulation, endpoints);
    private TerminalHost host;
    private long nextOffset;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void usesEveryNearGroupAndNoOther(boolean derivesSuccessors) {
        connect(derivesSuccessors, 4, 7);

        List<PaymentId> paymentIds = runTaps();

        assertThat(paymentIds).doesNotHaveDuplicates().map(this::getHome).containsOnly(4, 7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void avoidsAFailedGroupAlsoAfterAnIdlePeriodUntilItAnswers(boolean derivesSuccessors) {
        connect(derivesSuccessors, 4, 7);
        runTaps();
        List<Endpoint> failed = endpoints.subList(3 * 4, 3 * 5);
        failed.forEach(gateway -> simulation.getMachines().get(gateway).kill());
        simulation.<Integer>await(host::connect);

        assertThat(runTaps()).map(this::getHome).containsOnly(7);
        simulation.runFor(Duration.ofMinutes(5));
        assertThat(IntStream.range(0, TAP_COUNT)
                        .mapToObj(_ -> host.beginTap(credential, 1).getInvoice().paymentId()))
                .map(this::getHome)
                .containsOnly(7);

        failed.forEach(gateway ->
                gateways.serve(gateway, simulation.getMachines().get(gateway).boot()));
        simulation.<Integer>await(host::connect);
        assertThat(runTaps()).map(this::getHome).containsOnly(4, 7);
    }

    @Test
    void successorsOfOneHomeProveEveryTapButTheLast() {
        connect(/* derivesSuccessors= */ true, 4);
        List<PaymentId> notedIds = new ArrayList<>();
        endpoints.forEach(gateway -> simulation.getMachines().get(gateway).kill());
        for (Endpoint gateway : endpoints) {
            var environment = simulation.getMachines().get(gateway).boot();
            gateways.serve(gateway, environment);
            environment.getNetwork().register(GatewayMethods.RECORD_ACCEPTANCE, (_, tap, responder) -> {
                notedIds.add(tap.paymentId());
                responder.respond(Empty.INSTANCE);
            });
        }
        simulation.<Integer>await(host::connect);

        List<PaymentId> paymentIds = runTaps();
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(paymentIds).map(this::getHome).containsOnly(4);
        assertThat(notedIds).containsExactly(paymentIds.getLast());
    }

    /** One member of each of {@code nearGroups} is 20 ms nearer than every other gateway. */
    private void connect(boolean derivesSuccessors, int... nearGroups) {
        List<Endpoint> near = IntStream.of(nearGroups)
                .mapToObj(group -> endpoints.get(3 * group))
                .toList();
        simulation
                .getNetwork()
                .delayMessages(
                        message -> endpoints.contains(message.destination()) && !near.contains(message.destination()),
                        Duration.ofMillis(20));
        var environment = simulation.addClientMachine("terminal").boot();
        NetworkDirectory directory = ScriptedGateways.createDirectory(network, endpoints);
        host = derivesSuccessors
                ? TerminalHost.openSingle(environment, directory, TerminalConfig.DEFAULT, credential)
                : TerminalHost.open(
                        environment, directory, TerminalConfig.DEFAULT, (_, _) -> credential, TerminalObserver.NONE);
        simulation.<Integer>await(host::connect);
    }

    private List<PaymentId> runTaps() {
        List<PaymentId> paymentIds = new ArrayList<>();
        for (int index = 0; index < TAP_COUNT; index++) {
            Tap tap = host.beginTap(credential, 1);
            Invoice invoice = tap.getInvoice();
            var spend = new Spend(
                    network.networkId,
                    owner.getPublicKey(),
                    lock.lock().committeeId(),
                    List.of(new Input(lock.lock().computeId(network.networkId), nextOffset++, 1)),
                    new Payee.Account(credential.merchant()),
                    invoice.paymentId());
            var payment = new Payment(spend.sign(owner), List.of(lock));
            TapResult result =
                    simulation.await(callback -> host.submit(tap, payment, Duration.ofMillis(300), callback));
            assertThat(result.isAccepted()).isTrue();
            paymentIds.add(invoice.paymentId());
        }
        return paymentIds;
    }

    private int getHome(PaymentId paymentId) {
        return PaymentIdHome.selectGroup(network.networkId, credential.merchant(), paymentId, GROUP_COUNT);
    }
}
