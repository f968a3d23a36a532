package org.signonce.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerRelay;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.api.guarantor.VoteRefusal;
import org.signonce.protocol.api.guarantor.VoteRequest;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.simulated.Simulation;

/** A guarantor of one node and one shard, without storage, whose behavior a test sets. */
final class ScriptedGuarantor {
    enum Behavior {
        HONEST,
        SILENT,
        UNAVAILABLE,
        INVALID_VOTES,
        /** Refuses every spend for a conflict, and names another spend only where it has recorded one. */
        FALSE_REFUSALS
    }

    final SigningKey key;
    final Endpoint endpoint;
    Behavior behavior = Behavior.HONEST;
    RefusalCode refusalCode = RefusalCode.CONFLICT;
    /** If set, every refusal names this spend. */
    Hash inventedSpendId;

    Duration delay = Duration.ZERO;
    /** Drawn for each request and added to {@code delay}. */
    Supplier<Duration> randomDelay = () -> Duration.ZERO;
    /** Requests wait in one queue, and each payment occupies it for this long. */
    Duration serviceTime = Duration.ZERO;
    /** Each request also occupies the queue for this long, as an fsync would. */
    Duration requestTime = Duration.ZERO;

    long featureLevel = GuarantorMethods.FEATURE_LEVEL;

    /** The error of a request while the behavior is {@code UNAVAILABLE}. */
    ErrorCode errorCode = ErrorCode.UNAVAILABLE;

    int requestedCount;
    int statementRequestCount;
    final Set<Hash> closedLockIds = new HashSet<>();

    /** False for a guarantor of a release that cannot mark reversals. */
    boolean canMark = true;

    /** False in long runs without conflicts, because the search for one takes quadratic time. */
    boolean recordsSpends = true;

    private final NetworkId networkId;
    private final Environment environment;
    private RoutingTable table;
    private final Map<Hash, List<Spend>> spendsByLock = new HashMap<>();
    private final Set<Hash> reversedIds = new HashSet<>();
    private final Set<Statement> statements = new HashSet<>();
    private long busyUntilNanos = Long.MIN_VALUE;

    ScriptedGuarantor(Simulation simulation, String organization, SigningKey key) {
        this.key = key;
        this.endpoint = new Endpoint(organization, organization, 7000);
        this.networkId = simulation.getNetworkId();
        this.environment = simulation.addMachine(endpoint).boot();
        this.table = new RoutingTable(1, List.of(endpoint.toAddress()), List.of(new RoutingTable.Route(0, 0)));
        environment
                .getNetwork()
                .register(GuarantorMethods.GET_FEATURE_LEVEL, (_, _, reply) -> reply.respond(featureLevel));
        environment.getNetwork().register(GuarantorMethods.GET_ROUTING_TABLE, (_, _, reply) -> reply.respond(table));
        environment
                .getNetwork()
                .register(GuarantorMethods.VOTE, (_, request, reply) -> handleVote(request, false, reply));
        environment.getNetwork().register(GuarantorMethods.REQUEST_STATEMENTS, (_, requests, reply) -> {
            statementRequestCount += requests.size();
            if (behavior == Behavior.UNAVAILABLE) {
                reply.fail(ErrorCode.UNAVAILABLE, "scripted failure");
            } else if (behavior != Behavior.SILENT) {
                // The behavior may change during the delay.
                SigningKey signer = selectSigner();
                environment.schedule(
                        delay,
                        () -> reply.respond(requests.stream()
                                .map(request -> answerRequest(request, signer))
                                .toList()));
            }
        });
        environment.getNetwork().register(GuarantorMethods.MARK_REVERSED, (_, request, reply) -> {
            if (canMark) {
                handleVote(request.voteRequest(), true, reply);
            } else {
                reply.fail(ErrorCode.UNKNOWN_METHOD, "canMark is false");
            }
        });
    }

    /** Records {@code spend} unless it conflicts with a recorded one, as a vote request from elsewhere would. */
    boolean tryRecord(Spend spend) {
        List<Spend> recorded =
                spendsByLock.computeIfAbsent(spend.inputs().getFirst().lockId(), _ -> new ArrayList<>());
        return recorded.stream().noneMatch(spend::conflictsWith)
                && spend.inputs().stream().map(Input::lockId).noneMatch(closedLockIds::contains)
                && statements.stream().noneMatch(statement -> statement.deniesSpend(spend))
                && (!recordsSpends || recorded.add(spend));
    }

    /** Adds a node to the routing table. It votes, and knows the newest table, while this guarantor's first machine is paused. */
    void addBackup(Simulation simulation) {
        var backupEndpoint = new Endpoint(endpoint.organization(), endpoint.host() + "-backup", endpoint.port());
        Network network = simulation.addMachine(backupEndpoint).boot().getNetwork();
        table = new RoutingTable(
                table.version() + 1, List.of(endpoint.toAddress(), backupEndpoint.toAddress()), table.routes());
        network.register(GuarantorMethods.GET_ROUTING_TABLE, (_, _, reply) -> reply.respond(table));
        network.register(
                GuarantorMethods.VOTE,
                (_, request, reply) -> reply.respond(createResponse(
                        request.payments().stream().map(Payment::spend).toList(), false)));
    }

    void promoteBackup() {
        table = new RoutingTable(table.version() + 1, table.addresses(), List.of(new RoutingTable.Route(0, 1)));
    }

    void startRelay(NetworkDirectory directory) {
        new LedgerRelay(environment, directory).registerMethods();
    }

    /** Relays probes, and answers each bundle with a receipt that the ledger has not signed. */
    void startDishonestRelay(NetworkDirectory directory) {
        registerMisroutedMethod(directory, RelayMethods.GET_TIME, LedgerMethods.GET_TIME, 0);
        environment
                .getNetwork()
                .register(
                        RelayMethods.SUBMIT_CERTIFICATES,
                        (_, request, reply) -> reply.respond(Receipt.sign(
                                networkId,
                                Receipt.hashSubmission(networkId, request.body()),
                                List.of(new Decision(Outcome.SETTLED, 1)),
                                key)));
    }

    /** Passes every relayed call to the next partition, whose signatures are as valid. */
    void startMisroutingRelay(NetworkDirectory directory) {
        registerMisroutedMethod(directory, RelayMethods.GET_TIME, LedgerMethods.GET_TIME, 1);
        registerMisroutedMethod(directory, RelayMethods.SUBMIT_CERTIFICATES, LedgerMethods.SUBMIT_CERTIFICATES, 1);
    }

    /** Relays a bundle correctly, and passes its endorsement to the next partition. */
    void startEndorsementMisroutingRelay(NetworkDirectory directory) {
        registerMisroutedMethod(directory, RelayMethods.GET_TIME, LedgerMethods.GET_TIME, 0);
        registerMisroutedMethod(directory, RelayMethods.SUBMIT_CERTIFICATES, LedgerMethods.SUBMIT_CERTIFICATES, 0);
        registerMisroutedMethod(
                directory, RelayMethods.SUBMIT_ENDORSED_CERTIFICATES, EndorsementMethods.SUBMIT_CERTIFICATES, 1);
    }

    /** Relays probes, and answers no bundle. */
    void startSilentRelay(NetworkDirectory directory) {
        registerMisroutedMethod(directory, RelayMethods.GET_TIME, LedgerMethods.GET_TIME, 0);
        environment.getNetwork().register(RelayMethods.SUBMIT_CERTIFICATES, (_, _, _) -> {});
    }

    /** Lists as many further addresses as a routing table holds. No node has them. */
    void listFalseAddresses() {
        List<String> addresses = IntStream.range(0, RoutingTable.MAX_NODES)
                .mapToObj(index ->
                        new Endpoint(endpoint.organization(), endpoint.host(), endpoint.port() + index).toAddress())
                .toList();
        table = new RoutingTable(table.version() + 1, addresses, table.routes());
    }

    private <Q, R> void registerMisroutedMethod(
            NetworkDirectory directory,
            Method<RelayMethods.Request<Q>, R> relayMethod,
            Method<Q, R> ledgerMethod,
            int partitionOffset) {
        Network network = environment.getNetwork();
        List<NetworkDirectory.LedgerPartition> partitions = directory.ledgerPartitions();
        network.register(
                relayMethod,
                (_, request, reply) -> network.call(
                        partitions
                                .get((request.partition() + partitionOffset) % partitions.size())
                                .primary(),
                        ledgerMethod,
                        request.body(),
                        LedgerRelay.PROBE_TIMEOUT,
                        result -> result.sendTo(reply)));
    }

    /** Occupies the queue for {@code duration}, as a garbage collection would. */
    void stall(Duration duration) {
        busyUntilNanos = Math.max(busyUntilNanos, environment.getMonotonicNanos()) + duration.toNanos();
    }

    private void handleVote(VoteRequest request, boolean isMark, Responder<VoteResponse> responder) {
        List<Spend> spends = request.payments().stream().map(Payment::spend).toList();
        requestedCount += spends.size();
        if (behavior == Behavior.UNAVAILABLE) {
            responder.fail(errorCode, "scripted failure");
        } else if (behavior != Behavior.SILENT) {
            VoteResponse response = createResponse(spends, isMark);
            long nowNanos = environment.getMonotonicNanos();
            busyUntilNanos =
                    Math.max(busyUntilNanos, nowNanos) + requestTime.toNanos() + serviceTime.toNanos() * spends.size();
            environment.schedule(
                    delay.plus(randomDelay.get()).plusNanos(busyUntilNanos - nowNanos),
                    () -> responder.respond(response));
        }
    }

    private StatementAnswer answerRequest(ReleaseRequest request, SigningKey signer) {
        return behavior == Behavior.FALSE_REFUSALS
                        || request.listRanges().stream().anyMatch(range -> closedLockIds.contains(range.lockId()))
                ? new StatementAnswer.Refused(RefusalCode.CONFLICT)
                : new StatementAnswer.Stated(request.listRanges().stream()
                        .map(range -> signStatement(range, signer))
                        .toList());
    }

    /** Lists the first recorded spends that overlap {@code range}, or else the whole range as released. */
    private Statement signStatement(Input range, SigningKey signer) {
        List<Statement.Entry> entries = spendsByLock.getOrDefault(range.lockId(), List.of()).stream()
                .flatMap(spend -> spend.inputs().stream()
                        .filter(range::overlaps)
                        .map(input -> new Statement.Entry(input.offset(), input.end(), spend.id())))
                .distinct()
                .sorted(Comparator.comparingLong(Statement.Entry::start))
                .limit(Statement.MAX_ENTRIES)
                .toList();
        Statement statement = Statement.sign(
                networkId,
                range,
                entries.isEmpty()
                        ? List.of(new Statement.Entry(range.offset(), range.end(), Statement.RELEASED))
                        : entries,
                signer);
        statements.add(statement);
        return statement;
    }

    private SigningKey selectSigner() {
        return behavior == Behavior.INVALID_VOTES ? SigningKey.generate(environment.getRandom()) : key;
    }

    private Hash findConflictingId(Spend spend) {
        return spendsByLock.getOrDefault(spend.inputs().getFirst().lockId(), List.of()).stream()
                .filter(spend::conflictsWith)
                .map(Spend::id)
                .findFirst()
                .orElse(null);
    }

    private VoteResponse createResponse(List<Spend> spends, boolean isMark) {
        List<VoteRefusal> refusals = new ArrayList<>();
        for (int index = 0; index < spends.size(); index++) {
            if (isMark) {
                reversedIds.add(spends.get(index).id());
            }
            if (!isMark && reversedIds.contains(spends.get(index).id())) {
                refusals.add(new VoteRefusal(index, RefusalCode.REVERSED, null));
            } else if (behavior == Behavior.FALSE_REFUSALS || !tryRecord(spends.get(index))) {
                refusals.add(new VoteRefusal(
                        index,
                        refusalCode,
                        inventedSpendId != null ? inventedSpendId : findConflictingId(spends.get(index))));
            }
        }

        return VoteResponse.sign(
                networkId, selectSigner(), spends.stream().map(Spend::id).toList(), refusals, table);
    }
}
