package org.signonce.simulator.network;

import java.util.List;
import java.util.function.Function;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RecordPage;
import org.signonce.protocol.api.guarantor.RecordedRange;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.simulator.common.ByteMutator;

/** A colluder as one node that keeps no records: it votes for every spend, and lies about offsets and records. */
final class DishonestOperator {
    private final Testbed testbed;
    private final SigningKey key;
    private final Environment environment;
    private final boolean isErratic;

    DishonestOperator(Testbed testbed, NetworkDirectory.Operator operator) {
        Endpoint endpoint = operator.seedEndpoints().getFirst();
        this.key = testbed.operatorKeys.get(testbed.directory.operators().indexOf(operator));
        this.testbed = testbed;
        this.environment = testbed.simulation.addMachine(endpoint).boot();
        this.isErratic = testbed.scenario.operators().behavior() == NetworkScenario.Behavior.ERRATIC;
        RoutingTable table = new RoutingTable(1, List.of(endpoint.toAddress()), List.of(new RoutingTable.Route(0, 0)));
        serveMethod(GuarantorMethods.GET_ROUTING_TABLE, _ -> table);
        serveMethod(GuarantorMethods.VOTE, this::signVotes);
        serveMethod(GuarantorMethods.MARK_REVERSED, request -> signVotes(request.voteRequest()));
        serveMethod(
                GuarantorMethods.GET_RECORDS,
                query -> query.ranges().stream().map(this::drawRecords).toList());
        serveMethod(
                GuarantorMethods.GET_OFFSETS,
                request -> request.lockIds().stream()
                        .map(_ -> testbed.random.nextBoolean() ? 0 : Long.MAX_VALUE)
                        .toList());
    }

    /** Returns no record, or one that covers all of {@code range}. */
    private RecordPage drawRecords(Input range) {
        Hash spendId = testbed.random.nextBoolean() ? null : Hash.createRandom(testbed.random);
        return new RecordPage(
                testbed.random.nextBoolean()
                        ? List.of()
                        : List.of(new RecordedRange(range.offset(), range.end(), spendId)),
                /* hasMore= */ false);
    }

    private VoteResponse signVotes(VoteRequest request) {
        boolean refuses = isErratic && testbed.random.nextInt(5) == 0;
        return VoteResponse.sign(
                testbed.networkId,
                key,
                request.payments().stream().map(Payment::id).toList(),
                refuses
                        ? List.of(new VoteRefusal(
                                0, testbed.drawElement(List.of(RefusalCode.values())), Statement.RELEASED))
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
