package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.signonce.gateway.replication.HomeMethods.CopyPurpose;
import org.signonce.gateway.replication.HomeMethods.DecisionReply;
import org.signonce.gateway.replication.HomeMethods.DecisionRequest;
import org.signonce.gateway.replication.PaymentIdDecider.Decision;
import org.signonce.gateway.store.Fingerprints;
import org.signonce.gateway.store.HomeSlots;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdLimits;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.PaymentIdHome;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;

/**
 * Simulated groups of three gateways that run only the payment ID homes. The model is a map from each ID to its first decided spend, against
 * which every decision is checked.
 */
final class HomeFixture {
    /** Begins the message of a violation of the model. */
    static final String VIOLATION = "violation:";

    static final PaymentIdLimits LONG_WINDOW = new PaymentIdLimits(1L << 40, 1L << 40, 200, 3, 1 << 20);
    static final Duration TIMEOUT = Duration.ofSeconds(30);

    final Simulation simulation;
    final List<SimulatedMachine> machines = new ArrayList<>();
    final PaymentIdHomes[] homes;
    final PaymentIdStore[] stores;
    final Fingerprints fingerprints = new Fingerprints(77);

    /** How many groups the directory lists for the gateways that start from now on. */
    int listedGroupCount;

    /** Whether a gateway that starts finds data of the previous release. */
    boolean hasOldData;

    long timeoutMillis = 300;

    private final TestNetwork keys = new TestNetwork(1);
    private final PublicKey owner = keys.createKey().getPublicKey();
    private final PublicKey merchant = keys.createKey().getPublicKey();
    private final PaymentIdLimits limits;
    private final Environment[] environments;
    private final Environment observer;
    private final Map<PaymentId, Winner> winnersById = new HashMap<>();

    /** The model's entry. {@code decisionMillis} is when the newest request for it was sent. */
    private record Winner(long value, long decisionMillis) {}

    /** Starts no gateway. */
    HomeFixture(long seed, int groupCount, PaymentIdLimits limits) {
        this.simulation = new Simulation(seed, keys.networkId);
        this.limits = limits;
        this.listedGroupCount = groupCount;
        this.homes = new PaymentIdHomes[3 * groupCount];
        this.stores = new PaymentIdStore[homes.length];
        this.environments = new Environment[homes.length];
        for (int index = 0; index < homes.length; index++) {
            machines.add(simulation.addMachine(new Endpoint("acquirer", "gateway-" + index, 7000)));
        }
        observer = simulation
                .addMachine(new Endpoint("acquirer", "observer", 7000))
                .boot();
    }

    /** Starts all gateways that the directory lists, and waits for their layout. */
    HomeFixture startAll() {
        for (int index = 0; index < 3 * listedGroupCount; index++) {
            start(index);
        }
        awaitLayout(listedGroupCount);
        return this;
    }

    void awaitLayout(int layout) {
        await(() -> Arrays.stream(homes, 0, 3 * layout)
                .allMatch(home -> home.isRecovered() && home.getLayout() == layout && home.canReplacePeer()));
    }

    void start(int index) {
        Environment environment = machines.get(index).boot();
        List<List<Endpoint>> groups = machines.stream()
                .map(SimulatedMachine::getEndpoint)
                .gather(Gatherers.windowFixed(3))
                .limit(listedGroupCount)
                .toList();
        environments[index] = environment;
        stores[index] = new PaymentIdStore(environment, keys.networkId, limits);
        if (hasOldData) {
            stores[index].raiseLayout(0);
        }
        homes[index] = new PaymentIdHomes(
                environment,
                keys.networkId,
                new AcquirerGroups(groups, getEndpoint(index)),
                fingerprints,
                stores[index],
                new PeerTransport(environment.getNetwork()),
                _ -> GatewayWeight.FULL_PERCENT);
        homes[index].start();
    }

    void stop(int index) {
        machines.get(index).losePower();
    }

    void restart(int index) {
        stop(index);
        start(index);
    }

    void restartWithDisk(int index, SimulatedDisk disk) {
        stop(index);
        machines.get(index).replaceDisk(disk);
        start(index);
    }

    void restartEmpty(int index) {
        restartWithDisk(index, new SimulatedDisk());
    }

    void setDiskLatency(int index, long millis) {
        machines.get(index).setDiskLatency(DelayRange.ofMillis(millis, millis));
    }

    Endpoint getEndpoint(int index) {
        return machines.get(index).getEndpoint();
    }

    /** Returns the spend number {@code variant} of the payment ID number {@code id}. */
    Spend createSpend(long id, int variant) {
        return new Spend(
                keys.networkId,
                owner,
                0,
                List.of(new Input(Hash.ZERO, variant, 1)),
                new Payee.Account(merchant),
                new PaymentId(7, 0, id));
    }

    int getHome(Spend spend, int layout) {
        return PaymentIdHome.selectGroup(keys.networkId, merchant, spend.paymentId(), layout);
    }

    long getValue(int index, Spend spend) {
        return stores[index].getTable().getValue(fingerprints.computeKey(spend));
    }

    boolean hasSpend(int index, Spend spend) {
        return getValue(index, spend) == fingerprints.computeValue(spend);
    }

    /** Asks the gateway {@code index}, as a payment does, and checks its answer against the model. */
    void request(int index, Spend spend, boolean assigns, Consumer<Decision> callback) {
        long sentMillis = getMillis();
        Winner earlier = winnersById.get(spend.paymentId());
        Consumer<Decision> onDecision = decision -> {
            if (decision == Decision.THIS_SPEND) {
                recordWinner(spend.paymentId(), fingerprints.computeValue(spend), sentMillis);
            } else if (decision != Decision.UNDECIDED && earlier != null && isInWindow(earlier)) {
                require(
                        decision == Decision.OTHER_SPEND && earlier.value != fingerprints.computeValue(spend),
                        "%s contradicts the earlier decision on %s".formatted(decision, spend.paymentId()));
            }
            callback.accept(decision);
        };
        long deadlineMillis = environments[index].getMonotonicMillis() + timeoutMillis;
        if (assigns) {
            homes[index].getDecider().decidePaymentId(spend, deadlineMillis, onDecision);
        } else {
            homes[index].getDecider().inspectPaymentId(spend, deadlineMillis, onDecision);
        }
    }

    Decision decide(int index, Spend spend) {
        return simulation.await(callback -> request(index, spend, true, callback));
    }

    Decision inspect(int index, Spend spend) {
        return simulation.await(callback -> request(index, spend, false, callback));
    }

    /** Asks one member only, and checks whichever spend it decides for against the model. */
    void requestAtMember(int index, Spend spend, int layout, Consumer<Boolean> callback) {
        long sentMillis = getMillis();
        long value = fingerprints.computeValue(spend);
        char slot = HomeSlots.computeSlot(PaymentIdHome.computeHash(keys.networkId, merchant, spend.paymentId()));
        var entries = new PaymentIdEntries(new long[] {fingerprints.computeKey(spend), value}, new char[] {slot});
        DecisionRequest request = new DecisionRequest(layout, index / 3, entries);
        observer.getNetwork().call(getEndpoint(index), HomeMethods.DECIDE, request, Duration.ofSeconds(5), result -> {
            long decided = result instanceof CallResult.Success<DecisionReply>(DecisionReply reply)
                            && reply.entries().getCount() == 1
                    ? reply.entries().getValue(0)
                    : PaymentIdEntries.CONTESTED;
            if (decided != PaymentIdEntries.CONTESTED) {
                recordWinner(spend.paymentId(), decided, sentMillis);
            }
            callback.accept(decided == value);
        });
    }

    /** Returns whether the member decides for {@code spend}, under the layout that it routes by. */
    boolean decideAtMember(int index, Spend spend) {
        return simulation.<Boolean>await(callback -> requestAtMember(index, spend, homes[index].getLayout(), callback));
    }

    int getHolder(int index) {
        return simulation
                .<CallResult<HomeMethods.GatewayStatus>>await(callback -> observer.getNetwork()
                        .call(getEndpoint(index), HomeMethods.GET_STATUS, Empty.INSTANCE, TIMEOUT, callback))
                .getOrThrow()
                .member()
                .holder();
    }

    /** Matches the requests and responses between two gateways, in both directions. */
    Predicate<Message> matchLink(int first, int second) {
        List<Endpoint> ends = List.of(getEndpoint(first), getEndpoint(second));
        return message -> ends.contains(message.source()) && ends.contains(message.destination());
    }

    /** Matches the requests or the responses of the copies that {@code caller} asks {@code server} for. */
    Predicate<Message> matchCopies(int caller, int server, boolean isRequest, CopyPurpose... purposes) {
        return matchLink(caller, server)
                .and(message -> message.isRequest() == isRequest
                        && message.source().equals(getEndpoint(isRequest ? caller : server))
                        && message.hasMethod(HomeMethods.COPY)
                        && List.of(purposes)
                                .contains(
                                        message.decodeRequest(HomeMethods.COPY).purpose()));
    }

    Cancellable cutLink(int first, int second) {
        return drop(matchLink(first, second));
    }

    Cancellable drop(Predicate<Message> condition) {
        return simulation.getNetwork().dropMessages(condition);
    }

    Cancellable delay(Predicate<Message> condition, long millis) {
        return simulation.getNetwork().delayMessages(condition, Duration.ofMillis(millis));
    }

    /** Runs until a message that matches {@code condition} is sent. */
    void awaitMessage(Predicate<Message> condition) {
        boolean[] isSeen = {false};
        Cancellable observation = simulation.getNetwork().addObserver(message -> isSeen[0] |= condition.test(message));
        await(() -> isSeen[0]);
        observation.cancel();
    }

    void await(BooleanSupplier condition) {
        simulation.runUntil(condition, TIMEOUT);
    }

    void run(long millis) {
        simulation.runFor(Duration.ofMillis(millis));
    }

    private void recordWinner(PaymentId paymentId, long value, long sentMillis) {
        Winner earlier = winnersById.get(paymentId);
        require(
                earlier == null || earlier.value == value || !isInWindow(earlier),
                "two spends have won the payment ID " + paymentId);
        winnersById.put(
                paymentId, new Winner(value, Math.max(sentMillis, earlier == null ? 0 : earlier.decisionMillis)));
    }

    private boolean isInWindow(Winner winner) {
        return getMillis() - winner.decisionMillis < limits.retentionMillis() - 3 * limits.renewalIntervalMillis();
    }

    private long getMillis() {
        return simulation.getNowNanos() / 1_000_000;
    }

    private void require(boolean condition, String message) {
        if (!condition) {
            throw simulation.createFailure(VIOLATION + " " + message, null);
        }
    }
}
