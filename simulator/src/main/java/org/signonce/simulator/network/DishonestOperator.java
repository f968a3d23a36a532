package org.signonce.simulator.network;

import java.util.List;
import java.util.function.Function;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.simulator.ByteMutator;

/** Operator 0 as one node that keeps no records: it votes for every spend and lies about offsets. */
final class DishonestOperator {
    private final Testbed testbed;
    private final Environment environment;
    private final boolean isErratic;

    DishonestOperator(Testbed testbed, Endpoint endpoint) {
        this.testbed = testbed;
        this.environment = testbed.simulation.addMachine(endpoint).boot();
        this.isErratic = testbed.scenario.firstOperator() == Scenario.Behaviour.ERRATIC;
        RoutingTable table = new RoutingTable(1, List.of(endpoint.toAddress()), List.of(new RoutingTable.Route(0, 0)));
        serveMethod(GuarantorMethods.GET_ROUTING_TABLE, _ -> table);
        serveMethod(GuarantorMethods.VOTE, this::signVotes);
        serveMethod(
                GuarantorMethods.GET_OFFSETS,
                request -> request.lockIds().stream()
                        .map(_ -> testbed.random.nextBoolean() ? 0 : Long.MAX_VALUE)
                        .toList());
    }

    private VoteResponse signVotes(VoteRequest request) {
        boolean refuses = isErratic && testbed.random.nextInt(5) == 0;
        return VoteResponse.sign(
                testbed.networkId,
                testbed.operatorKeys.getFirst(),
                request.payments().stream().map(Payment::id).toList(),
                refuses
                        ? List.of(new VoteRefusal(0, testbed.drawElement(List.of(RefusalCode.values())), null))
                        : List.of(),
                null);
    }

    private <Q, R> void serveMethod(Method<Q, R> method, Function<Q, R> function) {
        Codec<R> corruptingCodec = new Codec<>(
                (writer, response) -> {
                    byte[] body = method.responseCodec().encode(response);
                    boolean corrupts = isErratic && testbed.random.nextInt(3) == 0;
                    writer.writeRaw(corrupts ? ByteMutator.mutate(body, testbed.random) : body);
                },
                method.responseCodec().reader());
        environment
                .getNetwork()
                .register(
                        new Method<>(
                                method.id(), method.name(), method.access(), method.requestCodec(), corruptingCodec),
                        (_, request, responder) -> environment.schedule(
                                testbed.drawDelay(isErratic && testbed.random.nextInt(5) == 0 ? 10_000 : 1),
                                () -> responder.respond(function.apply(request))));
    }
}
