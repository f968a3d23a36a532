package org.signonce.client.guarantor;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.OffsetRequest;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.RecordPage;
import org.signonce.protocol.api.guarantor.RecordQuery;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.ReversalProof;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AnnouncementTable;
import org.signonce.runtime.access.QuerySigner;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.OrganizationTrust;

/** Calls guarantors and caches the routing table of each operator. Use it only on the environment's event loop. */
public final class GuarantorClient {
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(20);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);
    private static final StatementAnswer NO_STATEMENT = new StatementAnswer.Refused(RefusalCode.UNAVAILABLE);

    /** A read-only request to the primary of {@code partitionKey}, whose answer must hold one item for each of {@code lockIds}. */
    private record ShardQuery<T>(EncodedRequest<List<T>> request, long partitionKey, List<Hash> lockIds) {}

    private final Environment environment;
    private final NetworkDirectory directory;
    private final AnnouncementTable announcements;
    private final NetworkId networkId;
    private final KnownLocks knownLocks;
    private final Map<PublicKey, OperatorRouter> routers = new HashMap<>();
    private final QuerySigner signer;
    private Function<Hash, Optional<Lock>> lockFinder = _ -> Optional.empty();

    public GuarantorClient(Environment environment, NetworkDirectory directory) {
        this.environment = environment;
        this.networkId = directory.parameters().networkId();
        this.knownLocks = new KnownLocks(environment.getRandom());
        this.signer = new QuerySigner(environment, networkId);
        this.directory = directory;
        this.announcements = new AnnouncementTable(environment, directory);
        announcements.addListener(this::applyAnnouncement);
        directory.operators().forEach(this::addOperator);
    }

    /** Makes record queries prove that {@code ownerKey} owns the locks, which {@code lockFinder} returns by ID. */
    public void setOwner(SigningKey ownerKey, Function<Hash, Optional<Lock>> lockFinder) {
        signer.setReaderKey(() -> ownerKey);
        this.lockFinder = lockFinder;
    }

    /**
     * Trusts and adds an operator that joined after genesis. A known operator keeps its routing table.
     *
     * @throws IllegalArgumentException if the record has a malformed address or certificate
     */
    public void addJoinedOperator(OperatorRecord operator) {
        NetworkDirectory.Operator resolved = directory.resolveOperator(operator);
        environment
                .getNetwork()
                .trustOrganization(new OrganizationTrust(operator.organization(), operator.caCertificate()));
        addOperator(resolved);
    }

    /** Returns the table from which this client learns the operators' new addresses and CAs. The caller keeps it current. */
    public AnnouncementTable getAnnouncements() {
        return announcements;
    }

    /** Returns the known nodes of each operator. */
    public SortedMap<PublicKey, List<Endpoint>> getEndpointsByOperator() {
        SortedMap<PublicKey, List<Endpoint>> endpointsByOperator = new TreeMap<>();
        routers.forEach((operator, router) -> endpointsByOperator.put(operator, router.getKnownEndpoints()));
        return endpointsByOperator;
    }

    private void applyAnnouncement(OperatorAnnouncement announcement) {
        NetworkDirectory.Operator operator = directory.resolveOperator(announcement.operator());
        addOperator(operator).replaceSeeds(operator.seedEndpoints());
    }

    private OperatorRouter addOperator(NetworkDirectory.Operator operator) {
        return routers.computeIfAbsent(operator.key(), _ -> new OperatorRouter(environment, operator, routers.size()));
    }

    /** Passes to {@code callback} how many members of {@code committee} answer at their primary of {@code partitionKey}. */
    public void countReachableOperators(
            Committee committee, long partitionKey, Duration timeout, IntConsumer callback) {
        List<Boolean> answers = new ArrayList<>();
        Consumer<Boolean> addAnswer = isReachable -> {
            answers.add(isReachable);
            if (answers.size() == committee.size()) {
                callback.accept(Collections.frequency(answers, true));
            }
        };
        for (PublicKey operator : committee.operators()) {
            OperatorRouter router = routers.get(operator);
            if (router == null) {
                environment.execute(() -> addAnswer.accept(false));
            } else {
                environment
                        .getNetwork()
                        .call(
                                router.getEndpoint(router.findShardIndex(partitionKey)),
                                GuarantorMethods.GET_ROUTING_TABLE,
                                Empty.INSTANCE,
                                timeout,
                                result -> addAnswer.accept(result instanceof CallResult.Success));
            }
        }
    }

    /** Connects to the nodes of {@code operator} and fetches its routing table, so the first payment need not. */
    public void prefetch(PublicKey operator) {
        OperatorRouter router = routers.get(operator);
        if (router != null) {
            router.refreshFromAll();
        }
    }

    /**
     * Asks {@code operator} to vote for {@code payments}. {@code callback} runs once for each reply of a shard, and each
     * payment gets exactly one outcome, at the latest after {@code timeout}. Redirects and the pause of a
     * reconfiguration are retried; a connection failure is reported at once.
     */
    public void requestVotes(
            PublicKey operator, List<Payment> payments, Duration timeout, Consumer<List<VoteOutcome>> callback) {
        requestOutcomes(operator, VoteBatch.ofPayments(networkId, payments), timeout, callback);
    }

    /** Like the other overload, for the payments of {@code batch} at {@code indexes}, which must not be modified. */
    public void requestVotes(
            PublicKey operator, VoteBatch batch, BitSet indexes, Duration timeout, Consumer<VoteAnswer> callback) {
        OperatorRouter router = routers.get(operator);
        if (router == null) {
            environment.execute(() -> callback.accept(VoteAnswer.ofRefusals(indexes, RefusalCode.UNAVAILABLE)));
        } else {
            new VoteCall(environment, knownLocks, router, batch, timeout, callback).start(indexes);
        }
    }

    /**
     * Counts a batch in which {@code operator} outlasted the caller's hedge delay. It also fetches the routing table, because a
     * paused primary may be replaced long before its calls time out.
     */
    public void recordLateRound(PublicKey operator, Duration roundAge) {
        OperatorRouter router = routers.get(operator);
        if (router != null) {
            router.getMetrics().countLateRound();
            router.recordLateness(roundAge);
        }
    }

    /**
     * Returns for how long no node of {@code operator} has answered, or 0 unless that is at least 500 ms since a failed or late vote request.
     * While the caller repeats this, the operator is polled with requests for its routing table.
     */
    public long pollSilenceMillis(PublicKey operator) {
        OperatorRouter router = routers.get(operator);
        return router == null ? 0 : router.pollSilenceMillis();
    }

    /**
     * Like {@link #requestVotes}, for reversed payments, which {@code operator} also marks so that it refuses every later
     * {@link #requestVotes} for them.
     *
     * @param proofs the ledger's proofs, which must name every payment
     */
    public void markReversed(
            PublicKey operator,
            List<Payment> payments,
            Collection<ReversalProof> proofs,
            Duration timeout,
            Consumer<List<VoteOutcome>> callback) {
        requestOutcomes(operator, VoteBatch.ofReversals(networkId, payments, proofs), timeout, callback);
    }

    /**
     * Returns the end of the highest range that {@code operator} claims to have recorded for each lock of {@code
     * request}, or 0 for a lock that it has not seen. Retries until {@code timeout}.
     */
    public void getOffsets(
            PublicKey operator, OffsetRequest request, Duration timeout, Consumer<CallResult<List<Long>>> callback) {
        startQuery(
                operator,
                new ShardQuery<>(
                        EncodedRequest.of(GuarantorMethods.GET_OFFSETS, request),
                        request.partitionKey(),
                        request.lockIds()),
                timeout,
                callback);
    }

    /**
     * Returns what {@code operator} claims to have recorded within each range of {@code query}. Retries until {@code
     * timeout}.
     */
    public void getRecords(
            PublicKey operator, RecordQuery query, Duration timeout, Consumer<CallResult<List<RecordPage>>> callback) {
        startQuery(
                operator,
                new ShardQuery<>(
                        EncodedRequest.of(GuarantorMethods.GET_RECORDS, query),
                        query.partitionKey(),
                        query.ranges().stream().map(Input::lockId).toList()),
                timeout,
                callback);
    }

    /**
     * Asks {@code operator} once for its statements, which the caller verifies. {@code callback} runs once for each shard, with
     * the answers by index in {@code requests}, of which there are at most {@link ReleaseRequest#MAX_LIST_SIZE}.
     */
    public void requestStatements(
            PublicKey operator,
            List<ReleaseRequest> requests,
            Duration timeout,
            Consumer<Map<Integer, StatementAnswer>> callback) {
        OperatorRouter router = routers.get(operator);
        List<Integer> allIndexes = IntStream.range(0, requests.size()).boxed().toList();
        if (router == null) {
            environment.execute(() -> callback.accept(indexAnswers(allIndexes, List.of())));
            return;
        }
        Map<Integer, List<Integer>> indexesByShard = allIndexes.stream()
                .collect(Collectors.groupingBy(
                        index -> router.findShardIndex(requests.get(index).computePartitionKey(networkId)),
                        TreeMap::new,
                        Collectors.toList()));
        indexesByShard.forEach((shardIndex, indexes) -> {
            Endpoint endpoint = router.getEndpoint(shardIndex);
            List<ReleaseRequest> sent = indexes.stream()
                    .map(index -> adaptRequest(router, endpoint, requests.get(index)))
                    .toList();
            environment.getNetwork().call(endpoint, GuarantorMethods.REQUEST_STATEMENTS, sent, timeout, result -> {
                Map<Integer, StatementAnswer> answers = indexAnswers(
                        indexes,
                        result instanceof CallResult.Success<List<StatementAnswer>> success
                                        && isWithinStatementLimit(sent, success.value())
                                ? success.value()
                                : List.of());
                if (result instanceof CallResult.Failure<List<StatementAnswer>> failure
                        && failure.code() == ErrorCode.MALFORMED) {
                    router.getFeatureLevels().forgetLevel(endpoint);
                }
                if (answers.containsValue(NO_STATEMENT)
                        || answers.containsValue(new StatementAnswer.Refused(RefusalCode.WRONG_SHARD))) {
                    router.refresh();
                }
                callback.accept(answers);
            });
        });
    }

    /** A node below {@link GuarantorMethods#RECALL_STEP_LEVEL} gets the recall of a step, and answers with one statement. */
    private static ReleaseRequest adaptRequest(OperatorRouter router, Endpoint endpoint, ReleaseRequest request) {
        return request instanceof RecallStep step
                        && router.getFeatureLevels().getLevel(endpoint) < GuarantorMethods.RECALL_STEP_LEVEL
                ? step.recall()
                : request;
    }

    private static boolean isWithinStatementLimit(List<ReleaseRequest> requests, List<StatementAnswer> answers) {
        int rangeCount = requests.stream()
                .mapToInt(request -> request.listRanges().size())
                .sum();
        return answers.stream()
                        .mapToInt(answer -> answer.listStatements().size())
                        .sum()
                <= rangeCount + RecallStep.MAX_EXTRA_STATEMENTS;
    }

    private static Map<Integer, StatementAnswer> indexAnswers(List<Integer> indexes, List<StatementAnswer> answers) {
        Map<Integer, StatementAnswer> answersByIndex = new TreeMap<>();
        for (int position = 0; position < indexes.size(); position++) {
            answersByIndex.put(
                    indexes.get(position), answers.size() == indexes.size() ? answers.get(position) : NO_STATEMENT);
        }
        return answersByIndex;
    }

    private void requestOutcomes(
            PublicKey operator, VoteBatch batch, Duration timeout, Consumer<List<VoteOutcome>> callback) {
        requestVotes(operator, batch, batch.getAllIndexes(), timeout, answer -> callback.accept(answer.listOutcomes()));
    }

    private <T> void startQuery(
            PublicKey operator, ShardQuery<T> query, Duration timeout, Consumer<CallResult<List<T>>> callback) {
        OperatorRouter router = routers.get(operator);
        if (router == null) {
            environment.execute(() ->
                    callback.accept(new CallResult.Failure<>(ErrorCode.NOT_FOUND, "unknown operator " + operator)));
            return;
        }
        Backoff backoff = new Backoff(FIRST_RETRY_DELAY, MAX_RETRY_DELAY, environment.getRandom());
        sendQuery(router, query, environment.getMonotonicMillis() + timeout.toMillis(), backoff, callback);
    }

    private <T> void sendQuery(
            OperatorRouter router,
            ShardQuery<T> query,
            long deadlineMillis,
            Backoff backoff,
            Consumer<CallResult<List<T>>> callback) {
        Endpoint endpoint = router.getEndpoint(router.findShardIndex(query.partitionKey()));
        Duration timeout = Duration.ofMillis(Math.max(1, deadlineMillis - environment.getMonotonicMillis()));
        List<Lock> locks = query.lockIds().stream()
                .distinct()
                .map(lockFinder)
                .flatMap(Optional::stream)
                .toList();
        signer.sendQuery(endpoint, query.request(), locks, timeout, result -> {
            switch (result) {
                case CallResult.Success<List<T>>(List<T> items) -> {
                    String mismatch = "expected %d items, got %d"
                            .formatted(query.lockIds().size(), items.size());
                    boolean complete = items.size() == query.lockIds().size();
                    callback.accept(complete ? result : new CallResult.Failure<>(ErrorCode.MALFORMED, mismatch));
                }
                case CallResult.Failure<List<T>> failure -> {
                    router.refresh();
                    Duration delay = backoff.nextDelay();
                    if (environment.getMonotonicMillis() + delay.toMillis() < deadlineMillis) {
                        environment.schedule(delay, () -> sendQuery(router, query, deadlineMillis, backoff, callback));
                    } else {
                        callback.accept(result);
                    }
                }
            }
        });
    }
}
