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
import org.signonce.gateway.payment.PaymentIdDecider;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Asks the acquirer's gateways which spend a contested payment ID belongs to. */
public final class SpendInspector implements PaymentIdDecider {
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

    private final Environment environment;
    private final RecentSpends recentSpends;
    private final BooleanSupplier hasBacklog;
    private final Endpoint self;
    private final List<Endpoint> members;
    private final List<List<Endpoint>> groups;
    private final QueryQueue paymentIdQueries;

    /** Returns the verdict on one claim, which is {@code UNDECIDED} while the answers do not suffice. */
    @FunctionalInterface
    private interface Rule {
        Decision decideClaim(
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
        this.paymentIdQueries = new QueryQueue(gateways, this::decideInAllGroups);
    }

    public void start() {
        environment
                .getNetwork()
                .register(
                        INSPECT, (_, claims, responder) -> inspectLocally(claims, result -> result.sendTo(responder)));
    }

    @Override
    public void decidePaymentId(Spend spend, long deadlineMillis, Consumer<Decision> callback) {
        paymentIdQueries.addQuery(
                spend,
                decision -> callback.accept(
                        decision == Decision.UNDECIDED && !recentSpends.isPaymentIdTaken(spend)
                                ? Decision.THIS_SPEND
                                : decision));
    }

    @Override
    public void inspectPaymentId(Spend spend, long deadlineMillis, Consumer<Decision> callback) {
        if (recentSpends.isPaymentIdTaken(spend)) {
            paymentIdQueries.addQuery(spend, callback);
        } else {
            callback.accept(Decision.UNASSIGNED);
        }
    }

    /** Returns the value that each member of {@code group} that has answered holds for the claim {@code index}. */
    private static List<Long> listAssignments(List<Endpoint> group, int index, Map<Endpoint, SpendInspection> answers) {
        return group.stream()
                .map(answers::get)
                .filter(Objects::nonNull)
                .map(answer -> answer.assignments().getValue(index))
                .toList();
    }

    private Decision decideInAllGroups(
            PaymentIdClaims claims, int index, Map<Endpoint, SpendInspection> answers, Set<Endpoint> outdatedGateways) {
        Decision verdict = decideInOwnGroup(claims, index, answers);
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
                    return Decision.THIS_SPEND;
                }
                if (verdict == Decision.OTHER_SPEND && 2 * opposingCount < group.size()) {
                    verdict = Decision.UNDECIDED;
                }
            }
        }
        return members.containsAll(outdatedGateways) ? verdict : Decision.UNDECIDED;
    }

    private Decision decideInOwnGroup(PaymentIdClaims claims, int index, Map<Endpoint, SpendInspection> answers) {
        List<Long> values = listAssignments(members, index, answers).stream()
                .filter(value -> value != FingerprintTable.ABSENT && value != FingerprintTable.CONTESTED)
                .toList();
        for (long value : values) {
            if (2 * Collections.frequency(values, value) > members.size()) {
                recentSpends.replaceAssignment(claims.getKey(index), value);
                return value == claims.getValue(index) ? Decision.THIS_SPEND : Decision.OTHER_SPEND;
            }
        }
        int opposingCount = values.size() - Collections.frequency(values, claims.getValue(index));
        return 2 * opposingCount >= members.size() ? Decision.OTHER_SPEND : Decision.UNDECIDED;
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
        private final Map<Integer, Consumer<Decision>> callbacksByIndex = new TreeMap<>();
        private int openCount;

        QueryQueue(List<Endpoint> gateways, Rule rule) {
            this.gateways = gateways;
            this.rule = rule;
        }

        void addQuery(Spend spend, Consumer<Decision> callback) {
            if (openCount == MAX_OPEN_QUERIES) {
                environment.execute(() -> callback.accept(Decision.UNDECIDED));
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
        private final Map<Integer, Consumer<Decision>> callbacksByIndex;
        private final Map<Endpoint, SpendInspection> answers = new LinkedHashMap<>();
        private final Set<Endpoint> outdatedGateways = new HashSet<>();
        private int callCount;

        Round(Rule rule, PaymentIdClaims claims, Map<Integer, Consumer<Decision>> callbacksByIndex, int callCount) {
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
                Decision verdict = rule.decideClaim(claims, index, answers, outdatedGateways);
                if (verdict != Decision.UNDECIDED || callCount == 0) {
                    Objects.requireNonNull(callbacksByIndex.remove(index)).accept(verdict);
                }
            }
        }
    }
}
