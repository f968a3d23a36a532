package org.signonce.gateway;

import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.signonce.runtime.Cancellable;

/**
 * The faults of a {@link ThreeSiteFleet}. Its {@code main} prints their effect, for the arguments {@code SEED FAULT...}.
 */
@SuppressWarnings("ImmutableEnumChecker")
enum ThreeSiteFault {
    NONE(_ -> Cancellable.NONE),
    SITE_0_LOST(fleet -> fleet.pauseSite(0)),
    SITE_1_LOST(fleet -> fleet.pauseSite(1)),
    SITE_2_LOST(fleet -> fleet.pauseSite(2)),
    SITE_0_LOST_AND_SURVIVOR_STARVED(fleet -> combine(fleet.pauseSite(0), fleet.starveGateway(1, 0.5, 20))),
    GATEWAY_PAUSED(fleet -> {
        fleet.getGatewayMachine(2).pause();
        return fleet.getGatewayMachine(2)::resume;
    }),
    GATEWAY_WITHOUT_POWER(fleet -> cutPower(fleet, 0)),
    GATEWAY_STARVED(fleet -> fleet.starveGateway(0, 0.5, 100)),
    GATEWAY_STARVED_AND_PEER_WITHOUT_POWER(fleet -> combine(fleet.starveGateway(0, 0.5, 100), cutPower(fleet, 1))),
    /** The shares are those of the worst hosts in the fourth full-size run. Two of the gateways are in one lane. */
    FIVE_GATEWAYS_STARVED(fleet -> combine(
            fleet.starveGateway(0, 0.5, 100),
            fleet.starveGateway(4, 0.4, 100),
            fleet.starveGateway(5, 0.25, 100),
            fleet.starveGateway(8, 0.25, 100),
            fleet.starveGateway(9, 0.2, 100))),
    /** Hosts usually withhold slices of at most 20 ms. */
    EVERY_GATEWAY_STARVED(fleet -> combine(IntStream.range(0, fleet.fixture.gateways.length)
            .mapToObj(index -> fleet.starveGateway(index, 0.05 + 0.1 * (index * 3 % 5), 20))
            .toArray(Cancellable[]::new))),
    SLOW_OPERATORS(fleet -> fleet.delayVotes(50)),
    VERY_SLOW_OPERATORS(fleet -> fleet.delayVotes(150));

    static final int START_SECONDS = 2;
    static final int END_SECONDS = START_SECONDS + 7;
    static final int LOAD_SECONDS = END_SECONDS + 7;

    private static final int WARM_UP_SECONDS = 3;

    private final Function<ThreeSiteFleet, Cancellable> starter;

    ThreeSiteFault(Function<ThreeSiteFleet, Cancellable> starter) {
        this.starter = starter;
    }

    /** Returns a fleet that has taken taps for {@link #LOAD_SECONDS}, with this fault from {@link #START_SECONDS} until {@link #END_SECONDS}. */
    ThreeSiteFleet runFleet(long seed) {
        var fleet = new ThreeSiteFleet(seed);
        fleet.runLoad(START_SECONDS);
        Cancellable fault = starter.apply(fleet);
        fleet.resetRequestCounts();
        fleet.runLoad(END_SECONDS - START_SECONDS);
        Map<String, Integer> requestCounts = fleet.getRequestCountsByMethod();
        double paymentIdMillis = fleet.computeStageMillis("payment_id");
        fault.cancel();
        fleet.runLoad(LOAD_SECONDS - END_SECONDS);
        fleet.finishTaps();
        System.out.printf(
                "%s, seed %d:%n  first 3 s: %s%n  next 4 s:  %s%n  after it:  %s%n  requests for its %d taps: %s%n  wait for payment IDs until its end: %.1f ms%n",
                this,
                seed,
                ThreeSiteFleet.describeAttempts(fleet.listAttempts(START_SECONDS - 1, START_SECONDS + 3)),
                ThreeSiteFleet.describeAttempts(fleet.listAttempts(START_SECONDS + 3, END_SECONDS)),
                ThreeSiteFleet.describeAttempts(fleet.listAttempts(END_SECONDS, LOAD_SECONDS)),
                fleet.listAttempts(START_SECONDS, END_SECONDS).size(),
                requestCounts,
                paymentIdMillis);
        return fleet;
    }

    private static Cancellable cutPower(ThreeSiteFleet fleet, int gatewayIndex) {
        fleet.getGatewayMachine(gatewayIndex).losePower();
        return () -> fleet.startColdGateway(gatewayIndex, WARM_UP_SECONDS);
    }

    private static Cancellable combine(Cancellable... faults) {
        return () -> {
            for (Cancellable fault : faults) {
                fault.cancel();
            }
        };
    }

    public static void main(String[] arguments) {
        for (int index = 1; index < arguments.length; index++) {
            valueOf(arguments[index]).runFleet(Long.parseLong(arguments[0]));
        }
    }
}
