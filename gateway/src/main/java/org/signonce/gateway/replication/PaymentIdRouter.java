package org.signonce.gateway.replication;

import static org.signonce.gateway.store.PaymentIdEntries.ABSENT;
import static org.signonce.gateway.store.PaymentIdEntries.CONTESTED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.signonce.gateway.replication.HomeMethods.DecisionReply;
import org.signonce.gateway.replication.HomeMethods.DecisionRequest;
import org.signonce.gateway.store.Fingerprints;
import org.signonce.gateway.store.HomeSlots;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.gateway.store.WriteLatency;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentIdHome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Takes questions about payment IDs to their homes. Those of one turn of the event loop share one call to each home's nearest member. If that
 * member is slow or cannot decide, the next one is asked. One member's decision is the answer; this class never combines answers.
 *
 * <p>In layout 0 no group is the only home, because gateways of the previous release assign in their own group. A spend then needs the
 * decision of every group. The own group goes first, so that a second spend that it knows of takes the ID nowhere else.
 */
final class PaymentIdRouter implements PaymentIdDecider {
    private static final int MAX_OPEN_QUERIES = PaymentIdEntries.MAX_COUNT;
    private static final Duration LAYOUT_RETRY_DELAY = Duration.ofMillis(10);
    /** Also the timeout for a home without a ready member, whose payments would otherwise occupy the others' capacity. */
    private static final long MIN_CALL_TIMEOUT_MILLIS = 100;

    private static final long MAX_CALL_TIMEOUT_MILLIS = 3_000;

    /** Members whose round trips differ by less count as equally near, so that the gateways spread over them. */
    private static final long ROUND_TRIP_STEP_MILLIS = 5;

    /** A member with a lower weight is slow so often that a more distant one decides sooner. */
    private static final int MIN_WEIGHT_PERCENT = 50;

    private static final double DECISION_TIME_GAIN = 0.1;

    private final Environment environment;
    private final NetworkId networkId;
    private final AcquirerGroups groups;
    private final int ownGroupIndex;
    private final int ownMemberIndex;
    private final Fingerprints fingerprints;
    private final PaymentIdStore store;
    private final HomeMember localMember;
    private final GatewayMonitor monitor;
    private final PeerTransport transport;
    private final ToIntFunction<Endpoint> getWeightPercent;
    private final Map<Endpoint, WriteLatency> latenciesByMember = new HashMap<>();
    private final List<Query> unsentQueries = new ArrayList<>();

    /** Without the round trip to the member. */
    private final double[] meanDecisionMillisByHome;

    private int openQueryCount;

    private final class Query {
        final long key;
        final long value;
        final long homeHash;
        final boolean assigns;

        /** The group to ask in layout 0. */
        final int groupIndex;

        final long deadlineMillis;
        final Consumer<Decision> callback;
        boolean isFinished;

        Query(Spend spend, boolean assigns, int groupIndex, long deadlineMillis, Consumer<Decision> callback) {
            this(
                    fingerprints.computeKey(spend),
                    fingerprints.computeValue(spend),
                    PaymentIdHome.computeHash(networkId, spend.payee().key(), spend.paymentId()),
                    assigns,
                    groupIndex,
                    deadlineMillis,
                    callback);
        }

        Query(
                long key,
                long value,
                long homeHash,
                boolean assigns,
                int groupIndex,
                long deadlineMillis,
                Consumer<Decision> callback) {
            this.key = key;
            this.value = value;
            this.homeHash = homeHash;
            this.assigns = assigns;
            this.groupIndex = groupIndex;
            this.deadlineMillis = deadlineMillis;
            this.callback = callback;
        }

        void finish(Decision decision) {
            if (!isFinished) {
                isFinished = true;
                openQueryCount--;
                callback.accept(decision);
            }
        }
    }

    PaymentIdRouter(
            Environment environment,
            NetworkId networkId,
            AcquirerGroups groups,
            Fingerprints fingerprints,
            PaymentIdStore store,
            HomeMember localMember,
            GatewayMonitor monitor,
            PeerTransport transport,
            ToIntFunction<Endpoint> getWeightPercent) {
        this.environment = environment;
        this.networkId = networkId;
        this.groups = groups;
        this.ownGroupIndex = groups.getOwnIndex();
        this.ownMemberIndex = groups.getMembership().ownIndex();
        this.fingerprints = fingerprints;
        this.store = store;
        this.localMember = localMember;
        this.monitor = monitor;
        this.transport = transport;
        this.meanDecisionMillisByHome = new double[groups.getGroupCount()];
        this.getWeightPercent = getWeightPercent;
    }

    /** Returns whether this gateway knows the homes. Only a group with data of the previous release uses layout 0. */
    boolean hasLayout() {
        return store.getSeal() == 0 ? store.getLayout() == 0 : store.getSeal() <= groups.getGroupCount();
    }

    @Override
    public void decidePaymentId(Spend spend, long deadlineMillis, Consumer<Decision> callback) {
        boolean hasOneHome = store.getSeal() > 0 || groups.getGroupCount() == 1;
        openQuery(new Query(
                spend,
                true,
                ownGroupIndex,
                deadlineMillis,
                hasOneHome
                        ? callback
                        : decision -> {
                            if (decision == Decision.THIS_SPEND) {
                                decideAtOtherGroups(spend, deadlineMillis, callback);
                            } else {
                                callback.accept(decision);
                            }
                        }));
    }

    private void decideAtOtherGroups(Spend spend, long deadlineMillis, Consumer<Decision> callback) {
        List<Decision> decisions = new ArrayList<>();
        for (int group = 0; group < groups.getGroupCount(); group++) {
            if (group != ownGroupIndex) {
                openQuery(new Query(spend, true, group, deadlineMillis, decision -> {
                    decisions.add(decision);
                    if (decisions.size() == groups.getGroupCount() - 1) {
                        callback.accept(
                                decisions.stream().allMatch(Decision.THIS_SPEND::equals)
                                        ? Decision.THIS_SPEND
                                        : Decision.UNDECIDED);
                    }
                }));
            }
        }
    }

    @Override
    public void inspectPaymentId(Spend spend, long deadlineMillis, Consumer<Decision> callback) {
        openQuery(new Query(spend, false, ownGroupIndex, deadlineMillis, callback));
    }

    /** Like {@link #decidePaymentId}, for a {@link NameAssigner}. The home hash 0 selects the first group in every layout. */
    void decideName(Hash name, Hash value, long deadlineMillis, Consumer<Decision> callback) {
        openQuery(new Query(
                fingerprints.hashWords(name), fingerprints.hashWords(value) | 1, 0, true, 0, deadlineMillis, callback));
    }

    private void openQuery(Query query) {
        if (++openQueryCount > MAX_OPEN_QUERIES) {
            query.finish(Decision.UNDECIDED);
        } else {
            queueQuery(query);
        }
    }

    private void queueQuery(Query query) {
        unsentQueries.add(query);
        if (unsentQueries.size() == 1) {
            environment.execute(this::sendQueries);
        }
    }

    private void sendQueries() {
        List<Query> queries = List.copyOf(unsentQueries);
        unsentQueries.clear();
        if (!hasLayout()) {
            queries.forEach(query -> query.finish(Decision.UNDECIDED));
            return;
        }
        int layout = store.getSeal();
        Map<Integer, List<Query>> queriesByHome = new TreeMap<>();
        for (Query query : queries) {
            int home = layout == 0 ? query.groupIndex : PaymentIdHome.selectGroup(query.homeHash, layout);
            queriesByHome.computeIfAbsent(home, _ -> new ArrayList<>()).add(query);
        }
        queriesByHome.forEach((home, homeQueries) -> new HomeCall(layout, home, homeQueries).start());
    }

    private WriteLatency getLatency(Endpoint member) {
        return latenciesByMember.computeIfAbsent(member, _ -> new WriteLatency());
    }

    private void recordDecisionTime(int home, long decisionMillis) {
        meanDecisionMillisByHome[home] += DECISION_TIME_GAIN
                * (Math.clamp(decisionMillis, 0, MIN_CALL_TIMEOUT_MILLIS) - meanDecisionMillisByHome[home]);
    }

    /**
     * Returns the mean time of a decision at the homes other than {@code home}. A member is late only if it is slower than that, so a slow
     * network does not send its questions to more distant members, which are slower still.
     */
    private long computeUsualMillis(int home) {
        double sumMillis = Arrays.stream(meanDecisionMillisByHome).sum() - meanDecisionMillisByHome[home];
        return Math.round(sumMillis / Math.max(1, meanDecisionMillisByHome.length - 1));
    }

    /** The questions for one home. */
    private final class HomeCall {
        private final int layout;
        private final int home;
        private final List<Query> queries;
        private final List<Endpoint> unaskedMembers;
        private final boolean hasReadyMember;
        private Cancellable hedgeTimer = Cancellable.NONE;
        private int callCount;
        private boolean isLayoutChanging;
        private boolean mayBeOldGroup;

        HomeCall(int layout, int home, List<Query> queries) {
            this.layout = layout;
            this.home = home;
            this.queries = queries;
            List<Endpoint> members = groups.groups().get(home);
            this.hasReadyMember = members.stream().anyMatch(monitor::isReady);
            this.unaskedMembers = new ArrayList<>(members);
            this.mayBeOldGroup = layout == 0 && home != ownGroupIndex;
            unaskedMembers.removeIf(member -> mayBeOldGroup && monitor.isOld(member));
            unaskedMembers.sort(Comparator.comparing((Endpoint member) -> !monitor.isReady(member))
                    .thenComparing(member -> getWeightPercent.applyAsInt(member) < MIN_WEIGHT_PERCENT)
                    .thenComparingLong(member -> monitor.getRoundTripMillis(member) / ROUND_TRIP_STEP_MILLIS)
                    .thenComparingInt(
                            member -> Math.floorMod(members.indexOf(member) - ownMemberIndex, members.size())));
        }

        /** Asks the best member that is not late, and probes the late ones that would be better. */
        void start() {
            List<Endpoint> membersByDistance = List.copyOf(unaskedMembers);
            unaskedMembers.sort(Comparator.comparing((Endpoint member) -> !monitor.isReady(member))
                    .thenComparingInt(member -> getLatency(member).getRank()));
            int firstIndex = unaskedMembers.isEmpty() ? 0 : membersByDistance.indexOf(unaskedMembers.getFirst());
            askNextMember();
            for (Endpoint member : membersByDistance.subList(0, firstIndex)) {
                if (!queries.isEmpty()
                        && getLatency(member).needsProbe(environment.getMonotonicMillis())
                        && unaskedMembers.remove(member)) {
                    askMember(member, List.copyOf(queries), /* isProbe= */ true);
                }
            }
        }

        private void askNextMember() {
            hedgeTimer.cancel();
            queries.removeIf(query -> query.isFinished);
            if (queries.isEmpty()) {
                return;
            }
            if (!unaskedMembers.isEmpty()) {
                askMember(unaskedMembers.removeFirst(), List.copyOf(queries), /* isProbe= */ false);
            } else if (isLayoutChanging) {
                List<Query> waiting = List.copyOf(queries);
                queries.clear();
                environment.schedule(LAYOUT_RETRY_DELAY, () -> waiting.forEach(this::repeatQuery));
            } else if (mayBeOldGroup) {
                askOldGroup(List.copyOf(queries));
            } else if (callCount == 0) {
                queries.forEach(query -> query.finish(Decision.UNDECIDED));
            }
        }

        private void askOldGroup(List<Query> asked) {
            mayBeOldGroup = false;
            callCount++;
            transport.assignAtOldGroup(
                    groups.groups().get(home),
                    createEntries(asked),
                    index -> asked.get(index).finish(Decision.THIS_SPEND),
                    () -> {
                        callCount--;
                        askNextMember();
                    });
        }

        private PaymentIdEntries createEntries(List<Query> asked) {
            PaymentIdEntries entries = PaymentIdEntries.allocate(asked.size());
            for (int index = 0; index < asked.size(); index++) {
                Query query = asked.get(index);
                entries.setEntry(
                        index, query.key, query.assigns ? query.value : ABSENT, HomeSlots.computeSlot(query.homeHash));
            }
            return entries;
        }

        private void repeatQuery(Query query) {
            if (environment.getMonotonicMillis() >= query.deadlineMillis) {
                query.finish(Decision.UNDECIDED);
            } else if (!query.isFinished) {
                queueQuery(query);
            }
        }

        private void askMember(Endpoint member, List<Query> asked, boolean isProbe) {
            long startMillis = environment.getMonotonicMillis();
            long timeoutMillis = MIN_CALL_TIMEOUT_MILLIS;
            for (Query query : asked) {
                timeoutMillis = Math.max(timeoutMillis, hasReadyMember ? query.deadlineMillis - startMillis : 0);
            }
            WriteLatency.Write write = getLatency(member)
                    .startWrite(
                            startMillis,
                            Math.min(
                                    monitor.getRoundTripMillis(member) + computeUsualMillis(home),
                                    MIN_CALL_TIMEOUT_MILLIS));
            if (!isProbe) {
                hedgeTimer = environment.schedule(write.getHedgeDelay(), () -> {
                    write.recordLateness();
                    askNextMember();
                });
            }
            Consumer<CallResult<DecisionReply>> onResult = result -> {
                callCount--;
                if (result instanceof CallResult.Success<DecisionReply>(DecisionReply reply)) {
                    write.recordSuccess(
                            environment.getMonotonicMillis(), asked.stream().anyMatch(query -> !query.isFinished));
                    recordDecisionTime(
                            home, environment.getMonotonicMillis() - startMillis - monitor.getRoundTripMillis(member));
                    handleReply(asked, reply);
                } else {
                    write.recordFailure();
                }
                askNextMember();
            };
            callCount++;
            DecisionRequest request = new DecisionRequest(layout, home, createEntries(asked));
            Duration timeout = Duration.ofMillis(Math.min(timeoutMillis, MAX_CALL_TIMEOUT_MILLIS));
            if (member.equals(groups.self())) {
                callLocalMember(request, timeout, onResult);
            } else {
                environment.getNetwork().call(member, HomeMethods.DECIDE, request, timeout, onResult);
            }
        }

        /** Has a timeout like a remote call, because the disk may hang. */
        private void callLocalMember(
                DecisionRequest request, Duration timeout, Consumer<CallResult<DecisionReply>> callback) {
            boolean[] hasTimedOut = {false};
            Cancellable timer = environment.schedule(timeout, () -> {
                hasTimedOut[0] = true;
                callback.accept(new CallResult.Failure<>(ErrorCode.TIMEOUT, "this member has not decided in time"));
            });
            localMember.decideEntries(request, result -> {
                if (!hasTimedOut[0]) {
                    timer.cancel();
                    callback.accept(result);
                }
            });
        }

        private void handleReply(List<Query> asked, DecisionReply reply) {
            store.raiseSeal(reply.seal());
            if (reply.entries().getCount() != asked.size()) {
                isLayoutChanging = true;
                return;
            }
            // In layout 0 another group may have accepted a spend that this one has not.
            boolean isOnlyHome = layout > 0 || groups.getGroupCount() == 1;
            for (int index = 0; index < asked.size(); index++) {
                Query query = asked.get(index);
                long value = reply.entries().getValue(index);
                if (value == query.value) {
                    query.finish(Decision.THIS_SPEND);
                } else if (value != CONTESTED) {
                    Decision decision = value == ABSENT ? Decision.UNASSIGNED : Decision.OTHER_SPEND;
                    query.finish(isOnlyHome ? decision : Decision.UNDECIDED);
                }
            }
        }
    }
}
