package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.DeferredTap;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.deferred.OfflineStatus;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;

/**
 * Compares a terminal's deferred taps with a plain model, through power losses at any disk operation. The rounds lie on both sides of the size
 * of a request (128), of the kept losses (1,000) and of a checkpoint (1,024), and the log spans many segments.
 */
class DeferredLogDifferentialTest {
    private static final OfflineLimits LIMITS = new OfflineLimits(100, 60_000);
    private static final int[] TAP_COUNTS = {1, 127, 129, 700, 1_023, 1_025, 1_400};
    private static final DeferredOutcome LOST =
            new DeferredOutcome(DeferredOutcome.Status.LOST, RefusalCode.CONFLICT, null);

    private final Set<OfflinePayment> pending = new LinkedHashSet<>();
    private final Map<OfflinePayment, DeferredOutcome> answers = new LinkedHashMap<>();
    private OfflineFixture gate;
    private RandomGenerator random;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void matchesTheModel(long seed) {
        gate = new OfflineFixture(seed, LIMITS);
        random = new SplittableRandom(seed);
        List<Integer> tapCounts =
                new ArrayList<>(Arrays.stream(TAP_COUNTS).boxed().toList());
        Collections.shuffle(tapCounts, random);
        for (int tapCount : tapCounts) {
            gate.goOffline();
            for (int index = 0; index < tapCount; index++) {
                deferTap();
            }
            interruptTap();
            collectTaps(random.nextBoolean() ? 0 : random.nextInt(pending.size() + 1));
            gate.restartAfterPowerLoss();
            compareWithModel();
        }
        collectTaps(0);

        assertThat(gate.host.getOfflineStatus().lostCount()).isGreaterThan(1_000);
        assertThat(gate.gateways.reversals).isEmpty();
        gate.machine.losePower();
        assertThat(gate.machine.boot().getStorage().openLog("deferred").getStartPosition())
                .as("the bytes that checkpoints have freed")
                .isGreaterThan(1_000_000);
    }

    private void deferTap() {
        long amount = random.nextLong(1, 104);
        boolean isExpected = amount <= LIMITS.maxTapAmount() && sumAmounts(pending) + amount <= LIMITS.maxTotalAmount();
        Tap tap = gate.beginTap(amount);
        assertThat(tap.getInvoice().isOffline()).isEqualTo(isExpected);
        if (isExpected) {
            OfflinePayment payment = gate.payOffline(tap.getInvoice());
            assertThat(gate.simulation.<DeferralResult>await(callback -> gate.host.defer(tap, payment, callback)))
                    .isEqualTo(DeferralResult.DEFERRED);
            pending.add(payment);
        }
    }

    /** A tap that was reported must survive. One that was not may. */
    private void interruptTap() {
        Tap tap = gate.beginTap(1);
        List<DeferralResult> results = new ArrayList<>();
        OfflinePayment payment = tap.getInvoice().isOffline() ? gate.payOffline(tap.getInvoice()) : null;
        if (payment != null) {
            gate.host.defer(tap, payment, results::add);
            gate.simulation.runFor(Duration.ofNanos(random.nextLong(4_000_000)));
        }
        gate.restartAfterPowerLoss();
        if (!results.isEmpty() || gate.host.getOfflineStatus().pendingCount() > pending.size()) {
            pending.add(payment);
        }
        compareWithModel();
    }

    /** The gateways repeat their first answer to a tap, whose record a power loss may have dropped. */
    private void collectTaps(int remainingCount) {
        gate.collector = payment -> {
            if (pending.size() > remainingCount && pending.remove(payment)) {
                answers.put(payment, random.nextInt(3) == 0 ? DeferredOutcome.COLLECTED : LOST);
            }
            assertThat(answers.containsKey(payment) || pending.contains(payment))
                    .isTrue();
            return answers.getOrDefault(payment, DeferredOutcome.ofPending(RefusalCode.OVERLOADED));
        };
        gate.restoreUplink();
        gate.machine.losePowerAfterDiskOperations(random.nextInt(1, 40));
        gate.simulation.tryRunUntil(() -> !gate.machine.isRunning(), Duration.ofSeconds(10));
        gate.restartAfterPowerLoss();
        gate.simulation.runUntil(
                () -> gate.host.getOfflineStatus().pendingCount() == remainingCount, Duration.ofMinutes(30));
        gate.simulation.awaitCompletion(gate.host::close);
        gate.collector = _ -> DeferredOutcome.ofPending(RefusalCode.OVERLOADED);
    }

    private void compareWithModel() {
        Set<OfflinePayment> lost = answers.keySet().stream()
                .filter(payment -> answers.get(payment).equals(LOST))
                .collect(Collectors.toSet());
        assertThat(gate.host.getOfflineStatus())
                .isEqualTo(new OfflineStatus(
                        false, false, pending.size(), sumAmounts(pending), 0, lost.size(), sumAmounts(lost)));
        List<OfflinePayment> listed =
                gate.host.listDeferredTaps().stream().map(DeferredTap::payment).toList();
        int lossCount = Math.min(1_000, lost.size());
        assertThat(Set.copyOf(listed.subList(0, lossCount))).hasSize(lossCount).allMatch(lost::contains);
        assertThat(listed.subList(lossCount, listed.size())).isEqualTo(List.copyOf(pending));
    }

    private static long sumAmounts(Collection<OfflinePayment> payments) {
        return payments.stream().mapToLong(payment -> payment.spend().amount()).sum();
    }
}
