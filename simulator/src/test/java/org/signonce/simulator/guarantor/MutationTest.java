package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.signonce.guarantor.feed.FeedProgress;
import org.signonce.guarantor.feed.ProgressExchange;
import org.signonce.guarantor.map.ShardConfiguration;
import org.signonce.guarantor.map.ShardId;
import org.signonce.guarantor.member.InstallRequest;
import org.signonce.guarantor.member.LockPageRequest;
import org.signonce.guarantor.member.LockPageResponse;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.guarantor.member.MemberState;
import org.signonce.guarantor.member.ReplicateRequest;
import org.signonce.guarantor.member.SettleRequest;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockPage;
import org.signonce.guarantor.store.LockSettlement;
import org.signonce.guarantor.store.LogEntry;
import org.signonce.guarantor.store.RangeSummary;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.ScanCursor;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.Input;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.simulated.SimulationFailure;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/** Shows that the simulation can fail: with any one safety mechanism removed, some seed finds a violation. */
@Tag("slow")
class MutationTest {
    private static final int MAX_SEEDS = 1_000;

    @Test
    void findsADoubleSignatureWhenWritesAreAcknowledgedBeforeTheFsync() {
        assertViolationIsFound(SignOnceMonitor.DOUBLE_SIGNATURE, MutationTest::removeFsyncWait);
    }

    @Test
    void findsADoubleSignatureWhenMembersOnlyPretendToSeal() {
        assertViolationIsFound(SignOnceMonitor.DOUBLE_SIGNATURE, MutationTest::removeSeal);
    }

    @Test
    void findsADoubleSignatureWhenARestartKeepsTheIncarnation() {
        assertViolationIsFound(SignOnceMonitor.DOUBLE_SIGNATURE, MutationTest::removeIncarnation);
    }

    @Test
    void findsAForbiddenVoteWhenReversalsAreNotMarked() {
        assertViolationIsFound(GuarantorScenario.FORBIDDEN_VOTE, MutationTest::removeMarks);
    }

    @Test
    void findsAForbiddenVoteWhenAPrimaryResumesTheFeedTooFarAhead() {
        assertViolationIsFound(GuarantorScenario.FORBIDDEN_VOTE, MutationTest::overstateFeedProgress);
    }

    @Test
    void findsADoubleSignatureWhenCopiesOmitClosedLocks() {
        assertViolationIsFound(SignOnceMonitor.DOUBLE_SIGNATURE, MutationTest::omitClosedLocksFromCopies);
    }

    @Test
    void findsADoubleSignatureWhenAFailoverTrustsAStandbyCopy() {
        assertViolationIsFound(SignOnceMonitor.DOUBLE_SIGNATURE, MutationTest::skipChangesAfterStandbyCopy);
    }

    @Test
    void findsADoubleSignatureWhenAReplacedMemberInheritsALaterPosition() {
        assertViolationIsFound(
                SignOnceMonitor.DOUBLE_SIGNATURE,
                environment -> Decorators.rewriteResponses(
                        environment, MemberMethods.GET_INSTALL_SEQUENCE, sequence -> sequence + 1_000_000));
    }

    @Test
    void findsADoubleSignatureWhenAReplaySkipsNeededRecords() {
        assertViolationIsFound(SignOnceMonitor.DOUBLE_SIGNATURE, MutationTest::skipRecordsInReplaySteps);
    }

    @Test
    void findsADoubleSignatureWhenAFullTableLogsADeletionInsteadOfIntervals() {
        assertViolationIsFound(
                SignOnceMonitor.DOUBLE_SIGNATURE,
                MutationTest::logCoalescingsAsDeletions,
                GuarantorScenario::createWithFullTables);
    }

    @Test
    void findsADoubleSignatureWhenALockClosesUnderAnotherNumber() {
        assertViolationIsFound(
                SignOnceMonitor.DOUBLE_SIGNATURE,
                environment -> rewriteClosures(
                        environment,
                        closed -> new LockSettlement.Closed(
                                closed.lock(), closed.fallbackTimeMillis(), List.of(Long.MAX_VALUE))));
    }

    @Test
    void findsADoubleSignatureWhenAClosedLockExpiresEarly() {
        assertViolationIsFound(
                SignOnceMonitor.DOUBLE_SIGNATURE,
                environment -> rewriteClosures(
                        environment, closed -> new LockSettlement.Closed(closed.lock(), 0, closed.lockNumbers())));
    }

    @Test
    void findsAVoteForAClosedLockWhenMembersRefuseToCloseIt() {
        assertViolationIsFound(
                GuarantorScenario.CLOSED_LOCK_VOTE,
                environment -> Decorators.wrapHandler(
                        environment,
                        MemberMethods.SETTLE,
                        _ -> (_, _, responder) -> responder.fail(ErrorCode.UNAVAILABLE, "mutation")));
    }

    @Test
    void findsADeniedVoteWhenAnIntervalDenies() {
        assertViolationIsFound(
                SignOnceMonitor.DENIED_VOTE,
                environment -> Decorators.rewriteResponses(
                        environment,
                        GuarantorMethods.REQUEST_STATEMENTS,
                        answers -> answers.getFirst() instanceof StatementAnswer.Stated(List<Statement> statements)
                                        && statements.getFirst().entries().isEmpty()
                                ? createDenial(statements.getFirst().range())
                                : answers));
    }

    @Test
    void findsADeniedVoteWhenBackupsStoreNoReleasedRecords() {
        assertViolationIsFound(
                SignOnceMonitor.DENIED_VOTE,
                environment -> Decorators.wrapHandler(
                        environment,
                        MemberMethods.REPLICATE,
                        handler -> (caller, request, responder) ->
                                handler.handle(caller, removeReleasedRecords(request), responder)));
    }

    /** The monitor verifies no signature. */
    private static List<StatementAnswer> createDenial(Input range) {
        var entry = new Statement.Entry(range.offset(), range.end(), Statement.RELEASED);
        return List.of(new StatementAnswer.Stated(List.of(Statement.sign(
                new NetworkId(Hash.ZERO), range, List.of(entry), SigningKey.generate(new SplittableRandom(1))))));
    }

    private static ReplicateRequest removeReleasedRecords(ReplicateRequest request) {
        LogEntry.Spends entry = request.entry();
        List<SpendRecord> kept = entry.spends().stream()
                .filter(spend -> !spend.spendId().equals(Statement.RELEASED))
                .toList();
        return new ReplicateRequest(
                request.shardId(),
                request.members(),
                request.committedFloorMillis(),
                new LogEntry.Spends(entry.floorMillis(), entry.timeSeconds(), kept));
    }

    private static Environment omitClosedLocksFromCopies(Environment environment) {
        return Decorators.rewriteResponses(
                environment,
                MemberMethods.READ_PAGE,
                response -> response.page().locks() instanceof LogEntry.ClosedLocks closed
                        ? new LockPageResponse(
                                response.source(),
                                response.state(),
                                response.sequence(),
                                new LockPage(
                                        new LogEntry.ClosedLocks(closed.floorMillis(), new byte[0]),
                                        response.page().next()),
                                response.summary())
                        : response);
    }

    /** A member sends no changes to a node that has copied from it without a driver. */
    private static Environment skipChangesAfterStandbyCopy(Environment environment) {
        Set<ShardId> drivenShardIds = new HashSet<>();
        Environment mutated =
                Decorators.wrapHandler(environment, MemberMethods.INSPECT, handler -> (caller, shard, responder) -> {
                    drivenShardIds.add(shard.getId());
                    handler.handle(caller, shard, responder);
                });
        return Decorators.wrapHandler(mutated, MemberMethods.READ_PAGE, handler -> (caller, request, responder) -> {
            if (request.afterSequence() == 0
                    || drivenShardIds.contains(request.parent().getId())) {
                handler.handle(caller, request, responder);
            } else {
                // The floor excludes every lock from the totals, which would otherwise reveal the omission.
                handler.handle(
                        caller,
                        new LockPageRequest(
                                request.parent(), request.range(), Long.MAX_VALUE, request.cursor(), Long.MAX_VALUE),
                        responder);
            }
        });
    }

    /** A node that replays its log in steps keeps its install records, but no lock. */
    @SuppressWarnings("unchecked")
    private static Environment skipRecordsInReplaySteps(Environment environment) {
        Storage storage = Decorators.override(Storage.class, environment.getStorage(), "openLog", names -> {
            RecordLog log = environment.getStorage().openLog((String) names[0]);
            return Decorators.override(RecordLog.class, log, "scan", arguments -> {
                var callback = (Consumer<List<RecordLog.Entry>>) arguments[2];
                log.scan(
                        (Long) arguments[0],
                        (Integer) arguments[1],
                        entries -> callback.accept(entries.stream()
                                .map(MutationTest::removeRecords)
                                .toList()));
                return null;
            });
        });
        return Decorators.override(Environment.class, environment, "getStorage", _ -> storage);
    }

    /** The page that follows a forced coalescing makes a replay forget one of its locks. */
    private static Environment logCoalescingsAsDeletions(Environment environment) {
        Counter forcedCounter = environment.getMetrics().getCounter("signonce_guarantor_forced_coalescings_total", "");
        NetworkId networkId = new NetworkId(Hash.ZERO);
        Storage storage = Decorators.override(Storage.class, environment.getStorage(), "openLog", names -> {
            RecordLog log = environment.getStorage().openLog((String) names[0]);
            long[] loggedCount = {forcedCounter.getValue()};
            return Decorators.override(RecordLog.class, log, "append", arguments -> {
                byte[] payload = (byte[]) arguments[0];
                if (loggedCount[0] < forcedCounter.getValue()
                        && new ByteReader(networkId, payload).readFully(LogEntry::readTagged)
                                instanceof LogEntry.Locks page
                        && page.lockCount() > 0) {
                    loggedCount[0] += page.lockCount();
                    RecordTable table = new RecordTable(networkId, 0);
                    table.addLocks(page);
                    List<LockKey> locks = new ArrayList<>();
                    table.listLocks(KeyRange.ALL, ScanCursor.START, 1, locks);
                    var closure = new LockSettlement.Closed(locks.getFirst(), 0, List.of(Long.MAX_VALUE));
                    Encodable deletion = writer ->
                            LogEntry.writeTagged(writer, new LogEntry.Settlements(Long.MAX_VALUE, List.of(closure)));
                    payload = deletion.encode();
                }
                return log.append(payload);
            });
        });
        return Decorators.override(Environment.class, environment, "getStorage", _ -> storage);
    }

    private static RecordLog.Entry removeRecords(RecordLog.Entry entry) {
        LogEntry decoded = new ByteReader(new NetworkId(Hash.ZERO), entry.payload()).readFully(LogEntry::readTagged);
        if (!(decoded instanceof LogEntry.Spends || decoded instanceof LogEntry.Page)) {
            return entry;
        }
        Encodable empty = writer -> LogEntry.writeTagged(writer, new LogEntry.Spends(0, 0, List.of()));
        byte[] payload = empty.encode();
        return new RecordLog.Entry(entry.position() + entry.payload().length - payload.length, payload);
    }

    private static Environment rewriteClosures(Environment environment, UnaryOperator<LockSettlement.Closed> rewriter) {
        return Decorators.wrapHandler(environment, MemberMethods.SETTLE, handler -> (caller, request, responder) -> {
            List<LockSettlement> locks = request.entry().locks().stream()
                    .map(lock -> lock instanceof LockSettlement.Closed closed ? rewriter.apply(closed) : lock)
                    .toList();
            var entry = new LogEntry.Settlements(request.entry().timeSeconds(), locks);
            handler.handle(caller, new SettleRequest(request.shardId(), entry), responder);
        });
    }

    private static Environment removeMarks(Environment environment) {
        List<Handler<VoteRequest, VoteResponse>> voteHandlers = new ArrayList<>();
        Environment mutated = Decorators.wrapHandler(environment, GuarantorMethods.VOTE, handler -> {
            voteHandlers.add(handler);
            return handler;
        });
        return Decorators.wrapHandler(
                mutated,
                GuarantorMethods.MARK_REVERSED,
                _ -> (caller, request, responder) ->
                        voteHandlers.getFirst().handle(caller, request.voteRequest(), responder));
    }

    /** A node believes that the first ranges of the feed are durable, whether or not a primary has read them. */
    private static Environment overstateFeedProgress(Environment environment) {
        List<FeedProgress> falseProgress = List.of(new FeedProgress(0, KeyRange.ALL, new SpendFeedPosition(0, 8), 0));
        return Decorators.wrapHandler(
                environment,
                ProgressExchange.SHARE_PROGRESS,
                handler -> (caller, _, responder) -> handler.handle(caller, falseProgress, responder));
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
                        ? new LockPageResponse(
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

    private static void assertViolationIsFound(String violation, UnaryOperator<Environment> mutation) {
        assertViolationIsFound(violation, mutation, GuarantorScenario::new);
    }

    private static void assertViolationIsFound(
            String violation,
            UnaryOperator<Environment> mutation,
            BiFunction<Long, UnaryOperator<Environment>, GuarantorScenario> scenarioFactory) {
        OptionalLong failingSeed = LongStream.range(0, MAX_SEEDS)
                .filter(seed -> findsViolation(
                        () -> scenarioFactory.apply(seed, mutation).run(), violation))
                .findFirst();

        assertThat(failingSeed).isPresent();
        System.out.println("first " + violation + " at seed " + failingSeed.getAsLong());
    }

    private static boolean findsViolation(Runnable run, String violation) {
        try {
            run.run();
            return false;
        } catch (SimulationFailure failure) {
            // A mutation may also cost liveness, which is not what this test looks for.
            return failure.getMessage().contains(violation);
        }
    }
}
