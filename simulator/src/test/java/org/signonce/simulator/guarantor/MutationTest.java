package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.member.InstallRequest;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.MemberState;
import org.signonce.guarantor.member.PageResponse;
import org.signonce.guarantor.store.RangeSummary;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.simulated.SimulationFailure;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** Shows that the simulation can fail: with any one safety mechanism removed, some seed finds a double signature. */
class MutationTest {
    private static final int MAX_SEEDS = 1_000;

    @Test
    void findsADoubleSignatureWhenWritesAreAcknowledgedBeforeTheFsync() {
        assertDoubleSignatureIsFound(MutationTest::removeFsyncWait);
    }

    @Test
    void findsADoubleSignatureWhenMembersOnlyPretendToSeal() {
        assertDoubleSignatureIsFound(MutationTest::removeSeal);
    }

    @Test
    void findsADoubleSignatureWhenARestartKeepsTheIncarnation() {
        assertDoubleSignatureIsFound(MutationTest::removeIncarnation);
    }

    private static Environment removeFsyncWait(Environment environment) {
        Storage storage = Decorators.override(Storage.class, environment.getStorage(), "openLog", names -> {
            RecordLog log = environment.getStorage().openLog((String) names[0]);
            return Decorators.override(RecordLog.class, log, "awaitDurable", callbacks -> {
                environment.execute((Runnable) callbacks[0]);
                return null;
            });
        });
        return Decorators.override(Environment.class, environment, "getStorage", _ -> storage);
    }

    /** A member reports that it has sealed, and is read and installed as if it had, but it keeps acknowledging. */
    private static Environment removeSeal(Environment environment) {
        List<Handler<ShardConfiguration, MemberState>> inspectHandlers = new ArrayList<>();
        Environment mutated = Decorators.wrapHandler(environment, MemberMethods.INSPECT, handler -> {
            inspectHandlers.add(handler);
            return handler;
        });
        mutated = Decorators.wrapHandler(mutated, MemberMethods.SEAL, _ -> inspectHandlers.getFirst());
        mutated = Decorators.rewriteResponses(
                mutated,
                MemberMethods.READ_PAGE,
                page -> page.state() == MemberState.SERVING
                        ? new PageResponse(
                                page.source(),
                                MemberState.SEALED,
                                page.sequence(),
                                page.page(),
                                new RangeSummary(0, 0, 0))
                        : page);
        return Decorators.wrapHandler(
                mutated,
                MemberMethods.INSTALL,
                handler -> (caller, request, responder) ->
                        handler.handle(caller, new InstallRequest(request.shardId(), List.of()), responder));
    }

    private static Environment removeIncarnation(Environment environment) {
        RandomGenerator constant = Decorators.override(
                RandomGenerator.class, environment.getRandom(), "nextLong", bounds -> bounds == null ? 1L : bounds[0]);
        return Decorators.override(Environment.class, environment, "getRandom", _ -> constant);
    }

    private static void assertDoubleSignatureIsFound(UnaryOperator<Environment> mutation) {
        OptionalLong failingSeed = LongStream.range(0, MAX_SEEDS)
                .filter(seed -> findsDoubleSignature(seed, mutation))
                .findFirst();

        assertThat(failingSeed).isPresent();
        System.out.println("first double signature at seed " + failingSeed.getAsLong());
    }

    private static boolean findsDoubleSignature(long seed, UnaryOperator<Environment> mutation) {
        try {
            new GuarantorScenario(seed, mutation).run();
            return false;
        } catch (SimulationFailure failure) {
            // A mutation may also cost liveness, which is not what this test looks for.
            return failure.getMessage().contains(SignOnceMonitor.DOUBLE_SIGNATURE);
        }
    }
}
