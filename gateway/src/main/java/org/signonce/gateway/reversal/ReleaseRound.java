package org.signonce.gateway.reversal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.Receiver;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Statement;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.ReleaseOutcome;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * One attempt to release the coins of some requests. It asks all operators, and submits the statements of a request once it
 * has k, without waiting for silent operators. While coins remain, it submits again when it has further statements.
 */
final class ReleaseRound {
    /** No call starts after this time, which outlasts an operator's failover. */
    private static final long RETRY_TIMEOUT_MILLIS = 3_000;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /**
     * Answers are handled together this long after the first of them, or when none is missing. Each group costs one signature batch,
     * one report and one submission, in which the ledger verifies all earlier statements again.
     */
    private static final Duration GROUPING_DELAY = Duration.ofMillis(100);

    private final Context context;
    private final List<Task> tasks = new ArrayList<>();
    private final List<Answer> groupedAnswers = new ArrayList<>();
    private final long deadlineMillis;
    private Cancellable groupingTimer = Cancellable.NONE;
    private int missingAnswerCount;

    /** What all rounds of one gateway share. {@code ledger} must make one attempt per call. */
    record Context(
            Environment environment,
            NetworkParameters parameters,
            SpendValidator validator,
            Receiver receiver,
            LedgerClient ledger,
            WatchtowerClient watchtowers) {}

    /** {@code callback} runs exactly once. */
    record Item(ReleaseRequest request, Consumer<Result> callback) {}

    /**
     * @param statedMembers the committee indexes of the operators that gave statements
     * @param suffixes the parts of the request that the statements do not cover
     */
    record Result(ReleaseOutcome outcome, MemberSet statedMembers, List<ReleaseRequest> suffixes) {
        static final Result UNAVAILABLE = new Result(ReleaseOutcome.UNAVAILABLE, MemberSet.EMPTY, List.of());
        static final Result INVALID = new Result(ReleaseOutcome.INVALID, MemberSet.EMPTY, List.of());
    }

    private record Answer(PublicKey operator, Task task, StatementAnswer content) {}

    /** The state of one valid request. */
    private static final class Task {
        final Item item;
        final Committee committee;
        final List<StatementAnswer.Stated> answers = new ArrayList<>();
        MemberSet statedMembers = MemberSet.EMPTY;
        int failedCount;
        int finalRefusalCount;
        int submittedCount;
        boolean isSubmitting;
        boolean isHeld;
        boolean hasRetryableFailure;
        boolean isFinished;
        boolean hasResult;

        Task(Item item, Committee committee) {
            this.item = item;
            this.committee = committee;
        }

        List<CoinRelease> createReleases() {
            if (item.request instanceof RecallStep step) {
                return new StepAnswers(step, committee.threshold(), answers).createReleases();
            }
            return IntStream.range(0, item.request.listRanges().size())
                    .mapToObj(index -> new CoinRelease(
                            committee.id(),
                            item.request.getOwner(),
                            answers.stream()
                                    .map(answer -> answer.statements().get(index))
                                    .toList()))
                    .toList();
        }

        /** A reversal ends at {@code HELD}, although a missing statement may release its coins. A wallet repeats its order anyway. */
        boolean awaitsOperator() {
            ReleaseRequest whole =
                    item.request instanceof ReleaseRequest.RangeSuffix suffix ? suffix.whole() : item.request;
            return hasRetryableFailure
                    && whole instanceof ReleaseRequest.ReversedPayment reversed
                    && !IntStream.range(0, item.request.listRanges().size())
                            .allMatch(index -> isHeldByAnotherSpend(
                                    index, reversed.payment().id()));
        }

        /**
         * Returns whether an unvoided spend has more than n - k statements for the whole range, so that it cannot get k denials. Statements
         * do not show which spends are voided, so the ledger's refusal proves it only if no spend with fewer statements explains that too.
         */
        private boolean isHeldByAnotherSpend(int rangeIndex, Hash reversedId) {
            Input range = item.request.listRanges().get(rangeIndex);
            Map<Hash, List<Statement.Entry>> entriesBySpend = answers.stream()
                    .flatMap(answer -> answer.statements().get(rangeIndex).entries().stream())
                    .filter(entry -> !entry.spendId().equals(reversedId)
                            && !entry.spendId().equals(Statement.RELEASED))
                    .collect(Collectors.groupingBy(Statement.Entry::spendId));
            boolean hasHolder = false;
            for (List<Statement.Entry> entries : entriesBySpend.values()) {
                long coveringCount = entries.stream()
                        .filter(entry -> entry.start() <= range.offset() && entry.end() >= range.end())
                        .count();
                if (coveringCount > committee.size() - committee.threshold()) {
                    hasHolder = true;
                } else if (answers.size() - entries.size() < committee.threshold()) {
                    return false;
                }
            }
            return hasHolder;
        }

        void finish(ReleaseOutcome outcome) {
            isFinished = true;
            passResult(outcome);
        }

        void passResult(ReleaseOutcome outcome) {
            if (hasResult) {
                return;
            }
            hasResult = true;
            boolean mayHaveSuffixes = isHeld || outcome == ReleaseOutcome.LOCK_CLOSED;
            item.callback.accept(new Result(outcome, statedMembers, mayHaveSuffixes ? listSuffixes() : List.of()));
        }

        /** One closed lock makes an operator refuse all ranges, and a statement ends after its last entry. */
        private List<ReleaseRequest> listSuffixes() {
            if (item.request instanceof RecallStep step) {
                long offset = new StepAnswers(step, committee.threshold(), answers).findNextOffset();
                return offset < step.recall().range().end() ? List.of(step.withOffset(offset)) : List.of();
            }
            List<Input> ranges = item.request.listRanges();
            List<ReleaseRequest> suffixes = new ArrayList<>();
            for (int index = 0; index < ranges.size(); index++) {
                Input range = ranges.get(index);
                long offset =
                        finalRefusalCount > 0 && ranges.size() > 1 ? range.offset() : findUncoveredOffset(index, range);
                if (offset < range.end()) {
                    suffixes.add(
                            item.request instanceof ReleaseRequest.RangeSuffix suffix
                                    ? new ReleaseRequest.RangeSuffix(suffix.whole(), suffix.rangeIndex(), offset)
                                    : new ReleaseRequest.RangeSuffix(item.request, index, offset));
                }
            }
            return suffixes;
        }

        /** Returns where fewer than k statements continue or, if k reach the end of {@code range}, where the shortest ends. */
        private long findUncoveredOffset(int rangeIndex, Input range) {
            long[] ends = answers.stream()
                    .map(answer -> answer.statements().get(rangeIndex).entries())
                    .filter(entries -> !entries.isEmpty())
                    .mapToLong(entries -> entries.getLast().end())
                    .sorted()
                    .toArray();
            if (ends.length < committee.threshold()) {
                return range.end();
            }
            long quorumEnd = ends[ends.length - committee.threshold()];
            return quorumEnd < range.end() ? quorumEnd : ends[0];
        }
    }

    ReleaseRound(Context context) {
        this.context = context;
        this.deadlineMillis = context.environment.getMonotonicMillis() + RETRY_TIMEOUT_MILLIS;
    }

    /** Takes at most {@link ReleaseRequest#MAX_LIST_SIZE} {@code items}. */
    void start(List<Item> items) {
        context.environment.offload(
                () -> items.stream()
                        .collect(Collectors.partitioningBy(
                                item -> item.request.validate(context.parameters, context.validator)
                                        instanceof Validation.Valid)),
                itemsByValidity -> {
                    itemsByValidity
                            .getOrDefault(false, List.of())
                            .forEach(item -> item.callback.accept(Result.INVALID));
                    startTasks(itemsByValidity.getOrDefault(true, List.of()));
                });
    }

    private void startTasks(List<Item> items) {
        Map<PublicKey, List<Task>> tasksByOperator = new LinkedHashMap<>();
        for (Item item : items) {
            Committee committee = context.receiver.getRegistry().findCommittee(item.request.getCommitteeId());
            if (committee == null) {
                item.callback.accept(Result.UNAVAILABLE);
                continue;
            }
            tasks.add(new Task(item, committee));
            for (PublicKey operator : committee.operators()) {
                tasksByOperator
                        .computeIfAbsent(operator, _ -> new ArrayList<>())
                        .add(tasks.getLast());
            }
        }
        tasksByOperator.forEach(this::askOperator);
    }

    private void askOperator(PublicKey operator, List<Task> candidates) {
        List<Task> asked = candidates.stream().filter(task -> !task.isFinished).toList();
        if (asked.isEmpty()) {
            return;
        }
        List<ReleaseRequest> requests =
                asked.stream().map(task -> task.item.request).toList();
        missingAnswerCount += asked.size();
        context.receiver
                .getGuarantors()
                .requestStatements(operator, requests, CALL_TIMEOUT, answers -> groupAnswers(operator, asked, answers));
    }

    private void groupAnswers(PublicKey operator, List<Task> asked, Map<Integer, StatementAnswer> answers) {
        if (groupedAnswers.isEmpty()) {
            groupingTimer = context.environment.schedule(GROUPING_DELAY, this::closeGroup);
        }
        answers.forEach((index, answer) -> groupedAnswers.add(new Answer(operator, asked.get(index), answer)));
        missingAnswerCount -= answers.size();
        if (missingAnswerCount == 0) {
            closeGroup();
        }
    }

    private void closeGroup() {
        groupingTimer.cancel();
        List<Answer> answers = List.copyOf(groupedAnswers);
        groupedAnswers.clear();
        context.environment.offload(() -> verifyAnswers(answers), this::handleAnswers);
    }

    /** Replaces each answer that has an invalid statement by a refusal. It reads only the immutable request of a task. */
    private static List<Answer> verifyAnswers(List<Answer> answers) {
        Set<Statement> valid = Set.copyOf(Statement.selectValid(answers.stream()
                .flatMap(answer -> answer.content.listStatements().stream())
                .toList()));
        return answers.stream()
                .map(answer -> answer.content instanceof StatementAnswer.Stated stated
                                && !(stated.matchesRequest(answer.operator, answer.task.item.request)
                                        && valid.containsAll(stated.statements()))
                        ? new Answer(answer.operator, answer.task, new StatementAnswer.Refused(RefusalCode.UNAVAILABLE))
                        : answer)
                .toList();
    }

    private void handleAnswers(List<Answer> answers) {
        boolean canRetry = canRetry();
        Map<PublicKey, List<Task>> retriedByOperator = new LinkedHashMap<>();
        List<CoinRelease> reports = new ArrayList<>();
        for (Answer answer : answers) {
            Task task = answer.task;
            switch (answer.content) {
                case StatementAnswer.Stated stated -> {
                    task.answers.add(stated);
                    task.statedMembers =
                            task.statedMembers.with(task.committee.operators().indexOf(answer.operator));
                    stated.statements()
                            .forEach(statement -> reports.add(new CoinRelease(
                                    task.committee.id(), task.item.request.getOwner(), List.of(statement))));
                }
                case StatementAnswer.Refused(RefusalCode code)
                when code.isRetryable() && canRetry ->
                    retriedByOperator
                            .computeIfAbsent(answer.operator, _ -> new ArrayList<>())
                            .add(task);
                case StatementAnswer.Refused(RefusalCode code) -> {
                    task.failedCount++;
                    task.hasRetryableFailure |= code.isRetryable();
                    task.finalRefusalCount += code == RefusalCode.CONFLICT || code == RefusalCode.LOCK_EXPIRED ? 1 : 0;
                }
            }
        }
        context.watchtowers.reportStatements(reports);
        if (!retriedByOperator.isEmpty()) {
            context.environment.schedule(RETRY_DELAY, () -> retriedByOperator.forEach(this::askOperator));
        }
        advanceTasks();
    }

    private boolean canRetry() {
        return context.environment.getMonotonicMillis() + RETRY_DELAY.toMillis() < deadlineMillis;
    }

    private void advanceTasks() {
        Map<Integer, List<Task>> dueTasksByPartition = new TreeMap<>();
        for (Task task : tasks) {
            if (task.isFinished || task.isSubmitting) {
                continue;
            }
            Committee committee = task.committee;
            if (task.answers.size() >= committee.threshold() && task.answers.size() > task.submittedCount) {
                task.isSubmitting = true;
                task.submittedCount = task.answers.size();
                int partition =
                        context.ledger.getRouting().getLockPartition(committee.id(), task.item.request.getOwner());
                dueTasksByPartition
                        .computeIfAbsent(partition, _ -> new ArrayList<>())
                        .add(task);
            } else if (task.finalRefusalCount > committee.size() - committee.threshold()) {
                task.finish(ReleaseOutcome.LOCK_CLOSED);
            } else if (task.answers.size() + task.failedCount == committee.size()) {
                task.finish(task.isHeld && !task.awaitsOperator() ? ReleaseOutcome.HELD : ReleaseOutcome.UNAVAILABLE);
            }
        }
        dueTasksByPartition.values().forEach(this::submitReleases);
    }

    private void submitReleases(List<Task> submitted) {
        List<List<CoinRelease>> releasesByTask =
                submitted.stream().map(Task::createReleases).toList();
        context.ledger.submitReleases(
                releasesByTask.stream().flatMap(List::stream).toList(), result -> {
                    if (result instanceof CallResult.Failure<List<Decision>> failure
                            && failure.code() == ErrorCode.OVERLOADED
                            && canRetry()) {
                        context.environment.schedule(RETRY_DELAY, () -> submitReleases(submitted));
                        return;
                    }
                    List<Decision> decisions =
                            result instanceof CallResult.Success<List<Decision>> success ? success.value() : List.of();
                    int firstIndex = 0;
                    for (int index = 0; index < submitted.size(); index++) {
                        Task task = submitted.get(index);
                        int releaseCount = releasesByTask.get(index).size();
                        Set<Outcome> outcomes = decisions.stream()
                                .skip(firstIndex)
                                .limit(releaseCount)
                                .map(Decision::outcome)
                                .collect(Collectors.toSet());
                        firstIndex += releaseCount;
                        task.isSubmitting = false;
                        task.isHeld = outcomes.contains(Outcome.PARTLY_APPLIED);
                        boolean isStep = task.item.request instanceof RecallStep;
                        // The releases of a step have one range, so any of them can show that it is empty.
                        if (isStep ? outcomes.contains(Outcome.APPLIED) : outcomes.equals(Set.of(Outcome.APPLIED))) {
                            task.finish(ReleaseOutcome.CONSUMED);
                        } else if (isStep && task.isHeld) {
                            // The next step does not wait for silent operators. Their statements are still submitted.
                            task.passResult(ReleaseOutcome.HELD);
                        }
                    }
                    advanceTasks();
                });
    }
}
