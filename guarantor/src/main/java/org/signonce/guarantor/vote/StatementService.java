package org.signonce.guarantor.vote;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.guarantor.feed.SpendFollower;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.guarantor.member.ShardPrimary;
import org.signonce.guarantor.store.LockKey;
import org.signonce.guarantor.store.LockStore;
import org.signonce.guarantor.store.RecordTable;
import org.signonce.guarantor.store.ReleasedRecords;
import org.signonce.guarantor.store.RestrictionRecords;
import org.signonce.guarantor.store.SpendRecord;
import org.signonce.protocol.Input;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Statement;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Responder;

/**
 * Serves statements. Like a vote, a statement passes through validation, then the admission checks and the records in one
 * step of the event loop, then the write to all members, and only then is signed.
 *
 * <p>One call is validated at a time, and a pause in proportion to its work follows, so releases use a bounded share of
 * the node, and a smaller one while votes are queued. Acquirers have their own queue and pause, so no other caller delays them.
 */
public final class StatementService {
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
    private final NetworkDirectory directory;
    private final StatementQueue acquirerQueue = new StatementQueue();
    private final StatementQueue publicQueue = new StatementQueue();

    private record Call(List<ReleaseRequest> requests, Responder<List<StatementAnswer>> responder) {}

    /** Anyone can make a gateway send orders, so each type of request has its own turn. */
    private record Party(
            @Nullable String organization, @Nullable Class<?> requestType) {}

    public StatementService(
            Environment environment,
            NetworkDirectory directory,
            SigningKey operatorKey,
            LockStore store,
            ReplicaSet replicas,
            SpendFollower follower,
            BooleanSupplier hasVoteBacklog) {
        this.environment = environment;
        this.directory = directory;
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
        environment.getNetwork().register(GuarantorMethods.REQUEST_STATEMENTS, this::queueCall);
    }

    private void queueCall(Caller caller, List<ReleaseRequest> requests, Responder<List<StatementAnswer>> responder) {
        Consumer<Runnable> task = onFinished -> environment.offload(
                () -> requests.stream()
                        .map(request -> request.validate(parameters, validator))
                        .toList(),
                validations -> recordRequests(new Call(requests, responder), validations, onFinished));
        String organization = caller.organization();
        if (organization == null || requests.isEmpty() || isOnlyOperator(organization)) {
            publicQueue.addCall(new Party(organization, null), caller.connectionId(), responder, task);
        } else {
            acquirerQueue.addCall(
                    new Party(organization, requests.getFirst().getClass()), caller.connectionId(), responder, task);
        }
    }

    private boolean isOnlyOperator(String organization) {
        return directory.findOperator(organization).isPresent()
                && !directory.listAcquirers().contains(organization);
    }

    private void recordRequests(Call call, List<Validation> validations, Runnable onFinished) {
        ShardPrimary primary = call.requests.stream()
                .map(request -> replicas.findPrimary(request.computePartitionKey(parameters.networkId())))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        List<SpendRecord> records = new ArrayList<>();
        List<Supplier<StatementAnswer>> answers = new ArrayList<>();
        long rangeCount = 0;
        int extraStatementCount = RecallStep.MAX_EXTRA_STATEMENTS;
        for (int index = 0; index < validations.size(); index++) {
            ReleaseRequest request = call.requests.get(index);
            RefusalCode refusal = validations.get(index) instanceof Validation.Refused(RefusalCode code)
                    ? code
                    : checkAdmission(primary, request);
            List<Supplier<Statement>> signers =
                    refusal == null ? fillGaps(request, 1 + extraStatementCount, records) : List.of();
            answers.add(() -> refusal == null
                    ? new StatementAnswer.Stated(
                            signers.stream().map(Supplier::get).toList())
                    : new StatementAnswer.Refused(refusal));
            extraStatementCount -=
                    Math.max(0, signers.size() - request.listRanges().size());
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
        environment.schedule(PAUSE_PER_RANGE.multipliedBy(pauseCount), onFinished);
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

    /** Adds every listed record to the table and to {@code records}. The results sign, so those must be durable first. */
    private List<Supplier<Statement>> fillGaps(
            ReleaseRequest request, int maxStepStatementCount, List<SpendRecord> records) {
        long partitionKey = request.computePartitionKey(parameters.networkId());
        List<Supplier<Statement>> signers = new ArrayList<>();
        for (int index = 0; index < request.listRanges().size(); index++) {
            Input input = request.listRanges().get(index);
            var range = new SpendRecord.Range(
                    LockKey.of(partitionKey, input.lockId()),
                    request.listLocks().get(index).fallbackTimeMillis(),
                    input.offset(),
                    input.end());
            List<Statement.Entry> entries = request instanceof RecallStep step
                    ? prepareStep(step, range, maxStepStatementCount, records)
                    : ReleasedRecords.listEntries(table, range);
            entries.forEach(
                    entry -> addRecord(ReleasedRecords.createRecord(range, entry, /* isMarked= */ false), records));
            // A range without entries gets an empty statement.
            for (int start = 0; start == 0 || start < entries.size(); start += Statement.MAX_ENTRIES) {
                List<Statement.Entry> listed =
                        entries.subList(start, Math.min(entries.size(), start + Statement.MAX_ENTRIES));
                signers.add(() -> Statement.sign(parameters.networkId(), input, listed, operatorKey));
            }
        }
        return signers;
    }

    /**
     * Records the restriction of {@code step}, and returns its entries. At a lock's limit of records, the table would coalesce spends
     * above the step together with the gaps between them. So this coalesces the spends below it, whose gaps earlier steps have stated.
     */
    private List<Statement.Entry> prepareStep(
            RecallStep step, SpendRecord.Range range, int maxStatementCount, List<SpendRecord> records) {
        if (step.restriction() != null) {
            addRecord(
                    RestrictionRecords.createRecord(
                            parameters.networkId(),
                            step.getCommitteeId(),
                            step.restriction().restriction()),
                    records);
        }
        int maxCount = maxStatementCount * Statement.MAX_ENTRIES;
        List<Statement.Entry> entries = ReleasedRecords.listRecalledEntries(table, range, step.listsSpends(), maxCount);
        if (range.start() > 0 && ReleasedRecords.countFittingEntries(table, range.lock(), entries) < entries.size()) {
            addRecord(ReleasedRecords.createCoalescingRecord(range), records);
            // The union may have divided the first entry.
            entries = ReleasedRecords.listRecalledEntries(table, range, step.listsSpends(), maxCount);
        }
        int fittingCount = ReleasedRecords.countFittingEntries(table, range.lock(), entries);
        return entries.subList(0, Math.min(entries.size(), Math.max(fittingCount, Statement.MAX_ENTRIES)));
    }

    private void addRecord(SpendRecord record, List<SpendRecord> records) {
        table.addSpend(record, LockStore.getTimeSeconds(environment));
        records.add(record);
    }
}
