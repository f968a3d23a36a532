package org.signonce.gateway.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.gateway.replication.PaymentIdDecider.Decision;
import org.signonce.gateway.store.PaymentIdLimits;
import org.signonce.protocol.Spend;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.Message;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;

/**
 * Races spends for payment IDs while gateways crash, pause, lose links and return with old or empty disks, entries expire, and groups are
 * added. {@link HomeFixture} checks every decision against its model. {@code -Dsignonce.homeSeeds=N} runs more seeds.
 */
class HomeSimulationTest {
    private static final PaymentIdLimits SHORT_WINDOW = new PaymentIdLimits(8_000, 20, 200, 3, 1 << 20);

    /** Renewals are often refused, tables fill, and blocks are dropped early and moved. */
    private static final PaymentIdLimits SMALL_TABLE = new PaymentIdLimits(8_000, 60, 200, 1, 240);

    private static final int STEP_COUNT = 2_500;

    private HomeFixture fixture;
    private RandomGenerator random;
    private final List<List<SimulatedDisk>> backups = new ArrayList<>();
    private final List<Cancellable> linkFaults = new ArrayList<>();
    private final Map<Decision, Integer> decisionCounts = new EnumMap<>(Decision.class);

    /** For each group, the member whose disk was replaced and that has not recovered since, or -1. */
    private int[] unrepairedMembers;

    private boolean[] isPaused;
    private long idCount = 1;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("signonce.homeSeeds", 60));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void decidesEachPaymentIdOnce(long seed) {
        runScenario(seed, 1 + (int) (seed % 3), selectWindow(seed), false);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void decidesEachPaymentIdOnceWithDirectedLinkFailures(long seed) {
        runScenario(seed, 1 + (int) (seed % 3), selectWindow(seed), true);
    }

    /** Adds no group, because a table at its limit postpones the switch. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void decidesEachPaymentIdOnceWithSmallTables(long seed) {
        runScenario(seed, 1, SMALL_TABLE, seed % 2 == 0);
    }

    private static PaymentIdLimits selectWindow(long seed) {
        return seed % 2 == 0 ? SHORT_WINDOW : HomeFixture.LONG_WINDOW;
    }

    private void runScenario(long seed, int groupCount, PaymentIdLimits limits, boolean hasDirectedFaults) {
        fixture = new HomeFixture(seed, groupCount, limits);
        random = fixture.simulation.getRandom();
        unrepairedMembers = IntStream.range(0, groupCount).map(_ -> -1).toArray();
        isPaused = new boolean[3 * groupCount];
        fixture.machines.forEach(machine -> {
            machine.setSegmentBytes(4_096);
            backups.add(new ArrayList<>(List.of(new SimulatedDisk())));
        });
        fixture.listedGroupCount = 1;
        fixture.startAll();

        for (int step = 0; step < STEP_COUNT; step++) {
            if (step % 700 == 400 && fixture.listedGroupCount < groupCount) {
                addGroup();
            }
            sendRequest();
            if (random.nextInt(seed % 5 == 0 ? 8 : 30) == 0) {
                injectFault();
            }
            if (hasDirectedFaults && random.nextInt(25) == 0) {
                injectDirectedFault();
            }
            fixture.run(random.nextInt(40));
            updateRepairs();
        }

        repairEverything();
        fixture.awaitLayout(groupCount);
        fixture.run(2_500);
        boolean isSmall = limits.equals(SMALL_TABLE);
        for (int index = 0; index < 3 * groupCount; index++) {
            // A full table must get space without any payment, and the next payment may fill it until its maintenance
            // runs.
            fixture.run(isSmall ? 2 * limits.retentionMillis() : 0);
            assertThat(fixture.decide(index, fixture.createSpend(++idCount, 0))).isEqualTo(Decision.THIS_SPEND);
            fixture.run(isSmall ? 150 : 0);
            assertThat(fixture.decide(0, fixture.createSpend(idCount, 1))).isEqualTo(Decision.OTHER_SPEND);
        }
        for (long id = idCount; id > 0; id -= 3) {
            fixture.decide(random.nextInt(3 * groupCount), fixture.createSpend(id, 9));
        }
        assertThat(decisionCounts).containsKeys(Decision.THIS_SPEND, Decision.UNDECIDED);
    }

    static IntStream listLinkSets() {
        return IntStream.range(1, 1 << 6);
    }

    /**
     * Each bit of {@code linkSet} lets one member call another. Whatever promises earlier faults have left, a member decides if all three
     * are connected in some direction.
     */
    @ParameterizedTest
    @MethodSource("listLinkSets")
    void connectedMembersDecideAfterAnyDirectedLinkFailures(int linkSet) {
        fixture = new HomeFixture(linkSet, 1, HomeFixture.LONG_WINDOW).startAll();
        random = fixture.simulation.getRandom();
        int[] links = {linkSet};
        fixture.drop(message -> message.isRequest() && isBlocked(links[0], message));
        boolean isConnected = Integer.bitCount((linkSet | linkSet >> 3) & 7) >= 2;
        for (int round = 0; round < 6; round++) {
            int isolatedMember = round % 3;
            links[0] = round < 3 ? 9 << (isolatedMember + 1) % 3 : random.nextInt(1 << 6);
            fixture.run(4_000);
            raceSpends();
            links[0] = linkSet;
            fixture.run(6_000);

            assertThat(raceSpends() || !isConnected)
                    .as("a member decides in round %d", round)
                    .isTrue();
        }
    }

    /** Returns the link sets that connect all members, and in which each can be called by a peer. */
    static IntStream listLinkSetsWithoutMissingMember() {
        return listLinkSets().filter(linkSet -> {
            int forward = linkSet & 7;
            int backward = linkSet >> 3;
            return ((backward | forward << 1 | forward >> 2) & 7) == 7;
        });
    }

    /** No promise outlasts the return of the isolated member, so any two members decide once their link works. */
    @ParameterizedTest
    @MethodSource("listLinkSetsWithoutMissingMember")
    void anyTwoMembersDecideAfterAHandOverHasEnded(int linkSet) {
        fixture = new HomeFixture(linkSet, 1, HomeFixture.LONG_WINDOW).startAll();
        int[] links = {linkSet};
        fixture.drop(message -> message.isRequest() && isBlocked(links[0], message));
        for (int round = 0; round < 9; round++) {
            links[0] = 9 << (round % 3);
            fixture.run(4_000);
            raceSpends();
            links[0] = linkSet;
            fixture.run(6_000);
            links[0] = 9 << (round / 3);
            fixture.run(4_000);

            assertThat(raceSpends()).as("a member decides in round %d", round).isTrue();
        }
    }

    /** Bit i is the call from member i to the next one, and bit i + 3 the opposite call. */
    private boolean isBlocked(int linkSet, Message request) {
        List<Endpoint> members =
                IntStream.range(0, 3).mapToObj(fixture::getEndpoint).toList();
        int caller = members.indexOf(request.source());
        int server = members.indexOf(request.destination());
        return caller >= 0 && (linkSet >> (server == (caller + 1) % 3 ? caller : server + 3) & 1) == 0;
    }

    /** Asks each member about a new ID, and about a rival of an earlier one. Returns whether a member has decided its new ID. */
    private boolean raceSpends() {
        boolean isDecided = false;
        for (int member = 0; member < 3; member++) {
            fixture.decideAtMember(member, fixture.createSpend(idCount, 1));
            isDecided |= fixture.decideAtMember(member, fixture.createSpend(++idCount, 0));
        }
        return isDecided;
    }

    /** The gateways get the new directory one at a time, at their next restart. */
    private void addGroup() {
        fixture.listedGroupCount++;
        for (int index = 3 * fixture.listedGroupCount - 1; index >= 0; index--) {
            int gateway = index;
            fixture.simulation.schedule(Duration.ofMillis(random.nextInt(4_000)), () -> restartGateway(gateway));
        }
    }

    private void sendRequest() {
        int kind = random.nextInt(10);
        long id = kind < 3 ? ++idCount : idCount - random.nextLong(Math.min(idCount, kind < 7 ? 4 : 400));
        Spend spend = fixture.createSpend(id, random.nextInt(3));
        int gateway = random.nextInt(3 * fixture.listedGroupCount);
        if (random.nextBoolean()) {
            // A gateway may ask any member, and may know only an older layout.
            int layout = 1 + random.nextInt(fixture.listedGroupCount);
            fixture.requestAtMember(3 * fixture.getHome(spend, layout) + gateway % 3, spend, layout, _ -> {});
        } else if (fixture.machines.get(gateway).isRunning() && !isPaused[gateway]) {
            fixture.request(
                    gateway, spend, random.nextInt(5) > 0, decision -> decisionCounts.merge(decision, 1, Integer::sum));
        }
    }

    private void injectDirectedFault() {
        int gateway = random.nextInt(3 * fixture.listedGroupCount);
        Endpoint caller = fixture.getEndpoint(gateway);
        Endpoint server = fixture.getEndpoint(gateway / 3 * 3 + (gateway + 1 + random.nextInt(2)) % 3);
        addLinkFault(fixture.drop(message -> message.isRequest()
                && message.source().equals(caller)
                && message.destination().equals(server)));
    }

    private void injectFault() {
        int gateway = random.nextInt(3 * fixture.listedGroupCount);
        int peer = gateway / 3 * 3 + (gateway + 1 + random.nextInt(2)) % 3;
        SimulatedMachine machine = fixture.machines.get(gateway);
        switch (random.nextInt(14)) {
            case 0 -> {
                stopGateway(gateway);
                fixture.simulation.schedule(drawDuration().multipliedBy(2), () -> startIfStopped(gateway));
            }
            case 1 -> restartGateway(gateway);
            case 2, 3, 4 -> replaceDisk(gateway);
            case 5 -> backups.get(gateway).add(machine.getDisk().copyDurable());
            case 6 -> addLinkFault(fixture.cutLink(gateway, peer));
            case 7, 8 ->
                addLinkFault(fixture.drop(message -> message.source().equals(machine.getEndpoint())
                        || message.destination().equals(machine.getEndpoint())));
            case 9 ->
                addLinkFault(fixture.drop(
                        fixture.matchLink(gateway, peer).and(message -> message.hasMethod(HomeMethods.COPY))));
            case 10 ->
                addLinkFault(fixture.delay(
                        message -> message.source().equals(machine.getEndpoint()), random.nextInt(1_900)));
            case 11 ->
                fixture.simulation
                        .getNetwork()
                        .setReordering(random.nextBoolean() ? 0 : 0.1, DelayRange.ofMillis(1, 1_800));
            case 12 -> {
                machine.setDiskLatency(DelayRange.ofMillis(5, 600));
                fixture.simulation.schedule(
                        drawDuration(), () -> machine.setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY));
            }
            default -> pauseGateway(gateway);
        }
    }

    private void replaceDisk(int gateway) {
        if (unrepairedMembers[gateway / 3] == -1 || unrepairedMembers[gateway / 3] == gateway) {
            unrepairedMembers[gateway / 3] = gateway;
            List<SimulatedDisk> disks = backups.get(gateway);
            stopGateway(gateway);
            fixture.restartWithDisk(
                    gateway, disks.get(random.nextInt(disks.size())).copyDurable());
        }
    }

    private void updateRepairs() {
        for (int group = 0; group < unrepairedMembers.length; group++) {
            if (unrepairedMembers[group] >= 0 && fixture.homes[unrepairedMembers[group]].isRecovered()) {
                unrepairedMembers[group] = -1;
            }
        }
    }

    private void pauseGateway(int gateway) {
        if (fixture.machines.get(gateway).isRunning()) {
            isPaused[gateway] = true;
            fixture.machines.get(gateway).pause();
            fixture.simulation.schedule(drawDuration(), () -> resumeGateway(gateway));
        }
    }

    private void resumeGateway(int gateway) {
        isPaused[gateway] = false;
        fixture.machines.get(gateway).resume();
    }

    private void stopGateway(int gateway) {
        isPaused[gateway] = false;
        fixture.stop(gateway);
    }

    private void restartGateway(int gateway) {
        stopGateway(gateway);
        fixture.start(gateway);
    }

    private void startIfStopped(int gateway) {
        if (!fixture.machines.get(gateway).isRunning()) {
            fixture.start(gateway);
        }
    }

    private void addLinkFault(Cancellable fault) {
        linkFaults.add(fault);
        fixture.simulation.schedule(drawDuration(), fault::cancel);
    }

    private Duration drawDuration() {
        return Duration.ofMillis(random.nextInt(random.nextBoolean() ? 500 : 5_000));
    }

    private void repairEverything() {
        linkFaults.forEach(Cancellable::cancel);
        fixture.simulation.getNetwork().setReordering(0, DelayRange.ofMillis(1, 1));
        for (int gateway = 0; gateway < fixture.machines.size(); gateway++) {
            resumeGateway(gateway);
            startIfStopped(gateway);
            fixture.machines.get(gateway).setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY);
        }
    }
}
