package org.signonce.guarantor.vote;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.feed.SpendFollower;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.ReleasedRecords;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.Input;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Statement;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.RoundRobinQueue;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Responder;

/**
 * Serves statements. Like a vote, a statement passes through validation, then the admission checks and the records in one
 * step of the event loop, then the write to all members, and only then is signed.
 *
 * <p>One call is validated at a time, and a pause in proportion to its work follows, so releases use a bounded share of
 * the node, and a smaller one while votes are queued.
 */
public final class StatementService {
    private static final int MAX_QUEUED_CALLS = 256;
    private static final int MAX_QUEUED_CALLS_PER_CONNECTION = 16;

    /** About four times the CPU time of a range. */
    private static final Duration PAUSE_PER_RANGE = Duration.ofNanos(500_000);

    private static final int RECORDS_PER_PAUSE = 8;
    private static final int CONGESTED_PAUSE_FACTOR = 8;

    private final Environment environment;
    private final NetworkParameters parameters;
    private final SigningKey operatorKey;
    private final RecordTable table;
    private final ReplicaSet replicas;
    private final SpendFollower follower;
    private final BooleanSupplier hasVoteBacklog;
    private final LockAdmission admission;
    private final SpendValidator validator;
    private final RoundRobinQueue<Long, Call> calls = new RoundRobinQueue<>();
    private boolean isRunning;

    private record Call(List<ReleaseRequest> requests, Responder<List<StatementAnswer>> responder) {}

    public StatementService(
            Environment environment,
            NetworkDirectory directory,
            SigningKey operatorKey,
            LockStore store,
            ReplicaSet replicas,
            SpendFollower follower,
            BooleanSupplier hasVoteBacklog) {
        this.environment = environment;
        this.parameters = directory.parameters();
        this.operatorKey = operatorKey;
        this.table = store.getTable();
        this.replicas = replicas;
        this.follower = follower;
        this.hasVoteBacklog = hasVoteBacklog;
        this.admission = new LockAdmission(directory, operatorKey.getPublicKey(), store);
        this.validator = new SpendValidator(parameters);
    }

    public void start() {
        environment.getNetwork().register(GuarantorMethods.REQUEST_STATEMENTS, (caller, requests, responder) -> {
            if (calls.getSize() >= MAX_QUEUED_CALLS
                    || calls.countItems(caller.connectionId()) >= MAX_QUEUED_CALLS_PER_CONNECTION) {
                responder.fail(ErrorCode.OVERLOADED, "too many calls await statements: " + calls.getSize());
                return;
            }
            calls.addItem(caller.connectionId(), new Call(requests, responder));
            if (!isRunning) {
                startNextCall();
            }
        });
    }

    private void startNextCall() {
        isRunning = false;
        while (!isRunning && calls.getSize() > 0) {
            Call call = calls.removeNext();
            if (call.responder.isOpen()) {
                isRunning = true;
                environment.offload(
                        () -> call.requests.stream()
                                .map(request -> request.validate(parameters, validator))
                                .toList(),
                        validations -> recordRequests(call, validations));
            }
        }
    }

    private void recordRequests(Call call, List<Validation> validations) {
        ShardPrimary primary = call.requests.stream()
                .map(request -> replicas.findPrimary(request.computePartitionKey(parameters.networkId())))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        List<SpendRecord> records = new ArrayList<>();
        List<Supplier<StatementAnswer>> answers = new ArrayList<>();
        long rangeCount = 0;
        for (int index = 0; index < validations.size(); index++) {
            ReleaseRequest request = call.requests.get(index);
            RefusalCode refusal = validations.get(index) instanceof Validation.Refused(RefusalCode code)
                    ? code
                    : checkAdmission(primary, request);
            answers.add(refusal == null ? fillGaps(request, records) : () -> new StatementAnswer.Refused(refusal));
            rangeCount += request.listRanges().size();
        }
        Runnable signAndRespond = () ->
                environment.offload(() -> answers.stream().map(Supplier::get).toList(), call.responder::respond);
        if (primary == null || records.isEmpty()) {
            signAndRespond.run();
        } else {
            // An earlier record is written too, because this member may be the only one that holds it.
            primary.write(List.of(), records, result -> {
                if (result == ShardPrimary.WriteResult.DURABLE) {
                    signAndRespond.run();
                } else {
                    call.responder.fail(
                            ErrorCode.UNAVAILABLE, "the write to all members of the shard ended as " + result);
                }
            });
        }
        long pauseCount = (rangeCount + records.size() / RECORDS_PER_PAUSE)
                * (hasVoteBacklog.getAsBoolean() ? CONGESTED_PAUSE_FACTOR : 1);
        environment.schedule(PAUSE_PER_RANGE.multipliedBy(pauseCount), this::startNextCall);
    }

    private @Nullable RefusalCode checkAdmission(@Nullable ShardPrimary primary, ReleaseRequest request) {
        if (primary == null) {
            return RefusalCode.WRONG_SHARD;
        }
        if (primary.isSealed()
                || !primary.isWritable()
                || follower.getSuspendedCommittees(primary).test(request.getCommitteeId())) {
            return RefusalCode.UNAVAILABLE;
        }
        long[] lockNumbers =
                request.listLockNumbers().stream().mapToLong(Long::longValue).toArray();
        RefusalCode refusal = admission.checkShard(
                primary.getConfiguration(), request.computePartitionKey(parameters.networkId()), lockNumbers);
        if (refusal != null) {
            return refusal;
        }
        if (request.listLocks().stream().anyMatch(lock -> admission.isExpired(lock.fallbackTimeMillis()))) {
            return RefusalCode.LOCK_EXPIRED;
        }
        return admission.isAnyLockClosed(lockNumbers) ? RefusalCode.CONFLICT : null;
    }

    /** Adds every listed record to the table and to {@code records}. The result signs, so they must be durable first. */
    private Supplier<StatementAnswer> fillGaps(ReleaseRequest request, List<SpendRecord> records) {
        long partitionKey = request.computePartitionKey(parameters.networkId());
        Map<Input, List<Statement.Entry>> entriesByRange = new LinkedHashMap<>();
        for (int index = 0; index < request.listRanges().size(); index++) {
            Input input = request.listRanges().get(index);
            var range = new SpendRecord.Range(
                    LockKey.of(partitionKey, input.lockId()),
                    request.listLocks().get(index).fallbackTimeMillis(),
                    input.offset(),
                    input.end());
            List<Statement.Entry> entries = ReleasedRecords.listEntries(table, range);
            for (Statement.Entry entry : entries) {
                records.add(ReleasedRecords.createRecord(range, entry, /* isMarked= */ false));
                table.addSpend(records.getLast(), LockStore.getTimeSeconds(environment));
            }
            entriesByRange.put(input, entries);
        }
        return () -> new StatementAnswer.Stated(entriesByRange.entrySet().stream()
                .map(listed -> Statement.sign(parameters.networkId(), listed.getKey(), listed.getValue(), operatorKey))
                .toList());
    }
}
