package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.Terminal;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.deferred.OfflineRefusal;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;

/**
 * Compares the coins that a terminal has seen with a set, through power losses. The rounds lie on both sides of a checkpoint (1,024 taps) and
 * of the ranges in one record (1,024).
 */
class SeenCoinsDifferentialTest {
    private record Coin(ProvenLock lock, long offset) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void matchesTheModel(long seed) {
        var gate = new OfflineFixture(seed, new OfflineLimits(100, 60_000));
        gate.collector = _ -> DeferredOutcome.COLLECTED;
        RandomGenerator random = new SplittableRandom(seed);
        List<ProvenLock> locks = IntStream.range(0, 40)
                .mapToObj(index -> gate.keys.createLock(gate.owner, 1_000 + index))
                .toList();
        Set<Coin> seenCoins = new HashSet<>();
        for (int tapCount : List.of(1, 700, 1_025, 1_023, 30)) {
            gate.restoreUplink();
            gate.simulation.runFor(Duration.ofSeconds(30));
            for (int index = 0; index < tapCount; index++) {
                var coin = new Coin(locks.get(random.nextInt(locks.size())), random.nextInt(200));
                Tap tap = gate.beginTap(1);
                Payment payment = gate.signPayment(tap.getInvoice(), coin.lock(), coin.offset());
                gate.simulation.<TapResult>await(
                        callback -> gate.host.submit(tap, payment, Terminal.DEFAULT_TAP_TIMEOUT, callback));
                seenCoins.add(coin);
            }
            gate.restartAfterPowerLoss();
            gate.goOffline();
            for (int index = 0; index < 200; index++) {
                var coin = new Coin(locks.get(random.nextInt(locks.size())), random.nextInt(200));
                DeferralResult result = gate.deferTap(
                        1,
                        invoice -> OfflinePayment.sign(
                                gate.signPayment(invoice, coin.lock(), coin.offset()),
                                invoice.consentEndMillis(),
                                gate.owner));
                assertThat(result.refusal()).isEqualTo(seenCoins.add(coin) ? null : OfflineRefusal.COINS_SEEN);
            }
        }
        gate.machine.losePower();
        assertThat(gate.machine.boot().getStorage().openLog("deferred").getStartPosition())
                .as("the bytes that checkpoints have freed")
                .isPositive();
    }
}
