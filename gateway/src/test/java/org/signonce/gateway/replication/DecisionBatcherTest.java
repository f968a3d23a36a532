package org.signonce.gateway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.gateway.replication.HomeMethods.DecisionReply;
import org.signonce.gateway.replication.HomeMethods.DecisionRequest;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.simulated.Simulation;

class DecisionBatcherTest {
    private static final int REQUEST_COUNT = 500;

    /** The model is the same member without the batcher. Some requests have another layout or home, or fill a whole message. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachRequestGetsTheReplyThatItWouldGetAlone(long seed) {
        var simulation = new Simulation(seed, new NetworkId(Hash.ZERO));
        RandomGenerator random = simulation.getRandom();
        List<DecisionRequest> memberRequests = new ArrayList<>();
        var batcher = new DecisionBatcher(simulation.addClientMachine("member").boot(), (request, callback) -> {
            memberRequests.add(request);
            callback.accept(decideEntries(request));
        });
        List<Boolean> matches = new ArrayList<>();

        for (int count = 0; count < REQUEST_COUNT; count++) {
            DecisionRequest request = drawRequest(random);
            batcher.decideEntries(
                    request, result -> matches.add(encodeResult(result).equals(encodeResult(decideEntries(request)))));
            simulation.runFor(Duration.ofNanos(random.nextLong(1_000_000)));
        }
        simulation.runFor(Duration.ofMillis(10));

        assertThat(matches).hasSize(REQUEST_COUNT).containsOnly(true);
        assertThat(memberRequests)
                .hasSizeLessThan(REQUEST_COUNT / 2)
                .allMatch(request -> request.entries().getCount() <= PaymentIdEntries.MAX_COUNT);
    }

    private static DecisionRequest drawRequest(RandomGenerator random) {
        PaymentIdEntries entries = PaymentIdEntries.allocate(
                random.nextInt(50) == 0 ? PaymentIdEntries.MAX_COUNT - random.nextInt(4) : random.nextInt(4));
        for (int index = 0; index < entries.getCount(); index++) {
            entries.setEntry(index, random.nextLong(), random.nextLong(), (char) random.nextInt(1, 100));
        }
        return new DecisionRequest(random.nextInt(30) == 0 ? 2 : 1, random.nextInt(30) == 0 ? 1 : 0, entries);
    }

    private static CallResult<DecisionReply> decideEntries(DecisionRequest request) {
        if (request.groupIndex() != 0) {
            return new CallResult.Failure<>(ErrorCode.FAILED_PRECONDITION, "another home");
        }
        return new CallResult.Success<>(
                new DecisionReply(1, request.layout() == 1 ? request.entries() : PaymentIdEntries.NONE));
    }

    private static CallResult<ByteBuffer> encodeResult(CallResult<DecisionReply> result) {
        return result.map(reply -> ByteBuffer.wrap(reply.encode()));
    }
}
