package org.signonce.gateway.group;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Asks the acquirer's gateways about a spend before it is refused for good. An acceptance involves only two gateways of one group, so
 * no single gateway can rule it out. Each callback runs once, after the call that passes it.
 */
public final class SpendInspector {
    private static final Method<PaymentIdClaims, SpendInspection> INSPECT = new Method<>(
            443,
            "gateway.inspect_spends",
            Access.SAME_ORGANIZATION,
            Codec.of(PaymentIdClaims::readFrom),
            Codec.of(SpendInspection::readFrom));
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** Bounds the calls that refused payments cause. */
    private static final Duration ROUND_DELAY = Duration.ofMillis(5);

    private static final int MAX_OPEN_QUERIES = FingerprintMessage.MAX_PAGE_ENTRIES;

    /** The result of a query. */
    public enum Verdict {
        /** The spend has never been accepted, or is settled. For a payment ID: it belongs to another spend for good. */
        EXCLUDED,
        /** The spend has been stored. For a payment ID: it belongs to this spend for good, or the ledger decides. */
        CHARGED,
        /** The payment ID belongs to another spend, but a group that cannot be asked may have accepted this one. */
        EXCLUDED_UNLESS_SETTLED,
        UNKNOWN
    }

    private final Environment environment;
    private final RecentSpends recentSpends;
    private final BooleanSupplier hasBacklog;
    private final Endpoint self;
    private final List<Endpoint> members;
    private final List<List<Endpoint>> groups;
    private final QueryQueue paymentIdQueries;
    private final QueryQueue certificateQueries;

    /** Returns the verdict on one claim, which is {@code UNKNOWN} while the answers do not suffice. */
    @FunctionalInterface
    private interface Rule {
        Verdict decideClaim(
                PaymentIdClaims claims,
                int index,
                Map<Endpoint, SpendInspection> answers,
                Set<Endpoint> outdatedGateways);
    }

    /** {@code hasBacklog} supplies this gateway's {@link SpendInspection#hasBacklog}. */
    public SpendInspector(
            Environment environment,
            NetworkDirectory directory,
            GroupMembership membership,
            RecentSpends recentSpends,
            BooleanSupplier hasBacklog) {
        this.environment = environment;
        this.recentSpends = recentSpends;
        this.hasBacklog = hasBacklog;
        this.members = membership.members();
        this.self = members.get(membership.ownIndex());
        this.groups = directory.gatewayGroups().stream()
                .map(NetworkDirectory.GatewayGroup::members)
                .filter(group -> group.getFirst().organization().equals(self.organization()))
                .toList();
        List<Endpoint> gateways = groups.stream().flatMap(List::stream).toList();
        this.paymentIdQueries = new QueryQueue(gateways, this::decidePaymentId);
        this.certificateQueries =
                new QueryQueue(gateways, (claims, index, answers, _) -> decideCertificate(claims, index, answers));
    }

    public void start() {
        environment
                .getNetwork()
                .register(
                        INSPECT, (_, claims, responder) -> inspectLocally(claims, result -> result.sendTo(responder)));
    }

    /** Finds the spend to which a majority of the group has assigned the payment ID of {@code spend}, and adopts that assignment. A spend that another group has assigned is not excluded. */
    public void inspectPaymentId(Spend spend, Consumer<Verdict> callback) {
        paymentIdQueries.addQuery(spend, callback);
    }

    /** Finds out whether the outbox of any group may hold a certificate of {@code spend}. */
    public void inspectOutboxes(Spend spend, Consumer<Verdict> callback) {
        certificateQueries.addQuery(spend, callback);
    }

    /**
     * Finds out whether any group has charged the payment ID of {@code knownSpends} to a further spend. The verdict is {@code EXCLUDED} only if
     * a majority of each group knows of none. The caller bounds the number of queries.
     */
    public void inspectFurtherSpends(List<Spend> knownSpends, Consumer<Verdict> callback) {
        PaymentIdClaims known = recentSpends.createClaims(knownSpends);
        Set<Long> ignoredValues = new HashSet<>(Set.of(FingerprintTable.ABSENT));
        IntStream.range(0, known.getCount()).forEach(index -> ignoredValues.add(known.getValue(index)));
        Rule rule = (_, index, answers, outdatedGateways) -> {
            Verdict verdict = Verdict.EXCLUDED;
            for (List<Endpoint> group : groups) {
                List<Long> values = listAssignments(group, index, answers);
                long clearCount =
                        values.stream().filter(ignoredValues::contains).count();
                long furtherCount =
                        values.size() - clearCount - Collections.frequency(values, FingerprintTable.CONTESTED);
                if (2 * furtherCount > group.size()) {
                    return Verdict.CHARGED;
                }
                // The check is off for members that are not upgraded, unless another member knows a further spend.
                if (furtherCount == 0) {
                    clearCount +=
                            group.stream().filter(outdatedGateways::contains).count();
                }
                if (2 * clearCount < group.size()) {
                    verdict = Verdict.UNKNOWN;
                }
            }
            return verdict;
        };
        new QueryQueue(paymentIdQueries.gateways, rule).addQuery(knownSpends.getFirst(), callback);
    }

    /** Returns the value that each member of {@code group} that has answered holds for the claim {@code index}. */
    private static List<Long> listAssignments(List<Endpoint> group, int index, Map<Endpoint, SpendInspection> answers) {
        return group.stream()
                .map(answers::get)
                .filter(Objects::nonNull)
                .map(answer -> answer.assignments().getValue(index))
                .toList();
    }

    private Verdict decidePaymentId(
            PaymentIdClaims claims, int index, Map<Endpoint, SpendInspection> answers, Set<Endpoint> outdatedGateways) {
        Verdict verdict = decideInOwnGroup(claims, index, answers);
        for (List<Endpoint> group : groups) {
            if (!group.equals(members)) {
                List<Long> values = listAssignments(group, index, answers);
                int matchCount = Collections.frequency(values, claims.getValue(index));
                int opposingCount =
                        values.size() - matchCount - Collections.frequency(values, FingerprintTable.CONTESTED);
                // After a pending outcome, the terminal could take the duplicate to the group that is not upgraded.
                opposingCount +=
                        (int) group.stream().filter(outdatedGateways::contains).count();
                if (2 * matchCount > group.size()) {
                    return Verdict.CHARGED;
                }
                if (verdict == Verdict.EXCLUDED && 2 * opposingCount < group.size()) {
                    verdict = Verdict.UNKNOWN;
                }
            }
        }
        if (verdict != Verdict.EXCLUDED || members.containsAll(outdatedGateways)) {
            return verdict;
        }
        long assignedValue = recentSpends.getAssignment(claims.getKey(index), claims.getValue(index));
        return recentSpends.isAssignmentReversed(assignedValue) ? Verdict.CHARGED : Verdict.EXCLUDED_UNLESS_SETTLED;
    }

    private Verdict decideInOwnGroup(PaymentIdClaims claims, int index, Map<Endpoint, SpendInspection> answers) {
        List<Long> values = listAssignments(members, index, answers).stream()
                .filter(value -> value != FingerprintTable.ABSENT && value != FingerprintTable.CONTESTED)
                .toList();
        for (long value : values) {
            if (2 * Collections.frequency(values, value) > members.size()) {
                recentSpends.replaceAssignment(claims.getKey(index), value);
                return value == claims.getValue(index) ? Verdict.CHARGED : Verdict.EXCLUDED;
            }
        }
        int opposingCount = values.size() - Collections.frequency(values, claims.getValue(index));
        return 2 * opposingCount >= members.size() ? Verdict.EXCLUDED : Verdict.UNKNOWN;
    }

    /**
     * A crash can leave a pending certificate on one member only, so all must answer. That member still knows the payment ID of a merchant's
     * spend, but has forgotten a transfer. Older, accepted certificates are in the backlog of two members.
     */
    private Verdict decideCertificate(PaymentIdClaims claims, int index, Map<Endpoint, SpendInspection> answers) {
        if (answers.values().stream()
                .anyMatch(answer -> answer.assignments().getValue(index) == claims.getValue(index))) {
            return Verdict.CHARGED;
        }
        boolean isTransfer = claims.getKey(index) == claims.getValue(index);
        for (List<Endpoint> group : groups) {
            long clearCount = group.stream()
                    .map(answers::get)
                    .filter(answer -> answer != null && !answer.hasBacklog())
                    .count();
            if (!answers.keySet().containsAll(group)
                    || clearCount < (isTransfer ? group.size() : Math.max(1, group.size() - 1))) {
                return Verdict.UNKNOWN;
            }
        }
        return Verdict.EXCLUDED;
    }

    private void inspectLocally(PaymentIdClaims claims, Consumer<CallResult<SpendInspection>> callback) {
        if (!recentSpends.isLoaded()) {
            callback.accept(new CallResult.Failure<>(ErrorCode.UNAVAILABLE, "the gateway is copying the payment IDs"));
            return;
        }
        long[] assignments = claims.keysAndValues().clone();
        for (int index = 0; index < claims.getCount(); index++) {
            assignments[2 * index + 1] = recentSpends.getAssignment(claims.getKey(index), claims.getValue(index));
        }
        SpendInspection inspection = new SpendInspection(new PaymentIdClaims(assignments), hasBacklog.getAsBoolean());
        recentSpends.flushPaymentIds(() -> callback.accept(new CallResult.Success<>(inspection)));
    }

    /** Gathers the queries of one kind into rounds. */
    private final class QueryQueue {
        private final List<Endpoint> gateways;
        private final Rule rule;
        private final List<Spend> spends = new ArrayList<>();
        private final Map<Integer, Consumer<Verdict>> callbacksByIndex = new TreeMap<>();
        private int openCount;

        QueryQueue(List<Endpoint> gateways, Rule rule) {
            this.gateways = gateways;
            this.rule = rule;
        }

        void addQuery(Spend spend, Consumer<Verdict> callback) {
            if (openCount == MAX_OPEN_QUERIES) {
                environment.execute(() -> callback.accept(Verdict.UNKNOWN));
                return;
            }
            if (spends.isEmpty()) {
                environment.schedule(ROUND_DELAY, this::startRound);
            }
            openCount++;
            callbacksByIndex.put(spends.size(), callback.andThen(_ -> openCount--));
            spends.add(spend);
        }

        private void startRound() {
            Round round = new Round(
                    rule, recentSpends.createClaims(spends), new TreeMap<>(callbacksByIndex), gateways.size());
            spends.clear();
            callbacksByIndex.clear();
            for (Endpoint gateway : gateways) {
                Consumer<CallResult<SpendInspection>> onResult = result -> round.handleResult(gateway, result);
                if (gateway.equals(self)) {
                    inspectLocally(round.claims, onResult);
                } else {
                    environment.getNetwork().call(gateway, INSPECT, round.claims, CALL_TIMEOUT, onResult);
                }
            }
        }
    }

    /** One call to each gateway. */
    private static final class Round {
        private final Rule rule;
        private final PaymentIdClaims claims;
        private final Map<Integer, Consumer<Verdict>> callbacksByIndex;
        private final Map<Endpoint, SpendInspection> answers = new LinkedHashMap<>();
        private final Set<Endpoint> outdatedGateways = new HashSet<>();
        private int callCount;

        Round(Rule rule, PaymentIdClaims claims, Map<Integer, Consumer<Verdict>> callbacksByIndex, int callCount) {
            this.rule = rule;
            this.claims = claims;
            this.callbacksByIndex = callbacksByIndex;
            this.callCount = callCount;
        }

        void handleResult(Endpoint gateway, CallResult<SpendInspection> result) {
            callCount--;
            if (result instanceof CallResult.Success<SpendInspection>(SpendInspection answer)
                    && answer.assignments().getCount() == claims.getCount()) {
                answers.put(gateway, answer);
            } else if (result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.UNKNOWN_METHOD) {
                outdatedGateways.add(gateway);
            }
            for (int index : List.copyOf(callbacksByIndex.keySet())) {
                Verdict verdict = rule.decideClaim(claims, index, answers, outdatedGateways);
                if (verdict != Verdict.UNKNOWN || callCount == 0) {
                    Objects.requireNonNull(callbacksByIndex.remove(index)).accept(verdict);
                }
            }
        }
    }
}
