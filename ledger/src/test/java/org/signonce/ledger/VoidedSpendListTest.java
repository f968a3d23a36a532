package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedPage;
import org.signonce.protocol.api.ledger.PaymentFeedQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.simulated.SimulatedMachine;

/** The list of voided spends and the {@code returned} events, against a model that holds the state of each coin. */
class VoidedSpendListTest {
    private static final int LOCK_AMOUNT = 400;
    private static final long FALLBACK_HEIGHT = 2_000;

    private enum CoinState {
        OPEN,
        SPENT,
        RELEASED
    }

    /** @param acquirerIndex also that of the merchant */
    private record Tap(SignedSpend signed, int lockIndex, int acquirerIndex) {
        Input getInput() {
            return signed.spend().inputs().getFirst();
        }
    }

    private SimulatedLedger ledger;
    private List<SimulatedLedger.OwnedLock> locks;
    private final List<SigningKey> acquirers = new ArrayList<>();
    private final List<SigningKey> merchants = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void matchesTheModelThroughRestarts(long seed) {
        startLedger(seed, LOCK_AMOUNT, FALLBACK_HEIGHT);
        Random random = new Random(seed);
        Model model = new Model();
        for (int step = 1; step <= 300; step++) {
            model.runStep(random);
            if (random.nextInt(40) == 0) {
                ledger.restartAll();
            }
            if (step % 25 == 0) {
                for (int index = 0; index < acquirers.size(); index++) {
                    assertThat(takeAllSpends(acquirers.get(index)))
                            .as("step %d", step)
                            .containsExactlyInAnyOrderElementsOf(model.listOpenSpends(index));
                    assertThat(listReturnedIds(merchants.get(index)))
                            .as("step %d", step)
                            .containsExactlyInAnyOrderElementsOf(model.listReturnedIds(index));
                }
            }
        }
        assertThat(model.listOpenSpends(0)).isNotEmpty();
        assertThat(model.listReturnedIds(0)).isNotEmpty();
    }

    /** After the restart, each spend of the page needs a read from the disk. */
    @Test
    void fullPageOfOldSpendsIsLoadedInOneRepetition() {
        startLedger(1, VoidedSpendPage.MAX_SPENDS, FALLBACK_HEIGHT);
        List<SignedSpend> taps = IntStream.range(0, VoidedSpendPage.MAX_SPENDS)
                .mapToObj(offset -> ledger.createSpend(locks.getFirst(), offset, 1, merchants.getFirst()))
                .toList();
        List<SignedOperation> reversals = taps.stream()
                .map(tap -> ledger.client.signOperation(new Operation.ReverseSigned(tap), acquirers.getFirst()))
                .toList();
        ledger.<List<Decision>>call(callback -> ledger.acquirerClient.submitOperations(reversals, callback));
        ledger.simulation.runFor(Duration.ofSeconds(4));
        ledger.restartAll();
        ledger.simulation.runFor(Duration.ofSeconds(4));
        int partition = ledger.getPartition(locks.getFirst());
        LedgerNode primary = ledger.getNode(ledger.getPrimary(partition));
        long initialCount = (long) primary.getStatus().get("repeated_computations");

        VoidedSpendPage page = ledger.call(callback ->
                ledger.acquirerClient.takeVoidedSpends(partition, createQuery(acquirers.getFirst()), callback));

        assertThat(page.spends()).containsExactlyInAnyOrderElementsOf(taps);
        assertThat(primary.getStatus()).containsEntry("repeated_computations", initialCount + 1);
    }

    /** A release examines 1,024 spends of its lock at once, and the end of its batch the others. */
    @ParameterizedTest
    @ValueSource(ints = {1_024, 1_025, 1_500})
    void everyTapOfOneReleaseGetsItsEvent(int tapCount) {
        startLedger(1, tapCount, FALLBACK_HEIGHT);
        List<SignedOperation> reversals = IntStream.range(0, tapCount)
                .mapToObj(offset -> ledger.createSpend(locks.getFirst(), offset, 1, merchants.getFirst()))
                .map(tap -> ledger.client.signOperation(new Operation.ReverseSigned(tap), acquirers.getFirst()))
                .toList();
        ledger.<List<Decision>>call(callback -> ledger.acquirerClient.submitOperations(reversals, callback));

        long height = releaseCoins(locks.getFirst(), locks.getFirst().range(0, tapCount));

        assertThat(takeAllSpends(acquirers.getFirst())).isEmpty();
        assertThat(listReturnedIds(merchants.getFirst())).hasSize(tapCount).doesNotHaveDuplicates();
        assertThat(listReturnedEvents(merchants.getFirst()))
                .allMatch(event -> event.position().height() == height);
    }

    /** The taps are on disk only, so an event waits for a slow read. Every second run also cuts the power between two records. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void eventIsInTheBatchOfItsReleaseOrItsLaterReversal(long seed) {
        startLedger(seed, LOCK_AMOUNT, FALLBACK_HEIGHT);
        Random random = new Random(seed);
        SimulatedLedger.OwnedLock lock = locks.getFirst();
        SimulatedMachine primary = ledger.getPrimary(ledger.getPartition(lock));
        List<SignedSpend> taps = IntStream.range(0, 40)
                .mapToObj(index -> ledger.createSpend(lock, 10L * index, 10, merchants.getFirst()))
                .toList();
        Map<Hash, Long> expectedHeights = new HashMap<>();
        for (SignedSpend tap : taps) {
            Runnable reversal = () -> expectedHeights.put(
                    tap.id(),
                    ledger.submitAsAcquirer(new Operation.ReverseSigned(tap), acquirers.getFirst())
                            .height());
            Runnable release = () -> releaseCoins(lock, tap.spend().inputs().getFirst());
            boolean isReversedFirst = random.nextInt(4) > 0;
            (isReversedFirst ? reversal : release).run();
            ledger.simulation.runFor(Duration.ofMillis(10_000 + random.nextInt(1000)));
            ledger.restartAll();
            primary.setDiskLatency(DelayRange.ofMicros(20_000, 300_000));
            if (seed % 2 == 0) {
                ledger.clientEnvironment.schedule(Duration.ofMillis(random.nextInt(2000)), () -> {
                    primary.losePower();
                    ledger.start(primary);
                });
            }
            (isReversedFirst ? release : reversal).run();
            ledger.simulation.runFor(Duration.ofSeconds(2));
            primary.setDiskLatency(SimulatedMachine.DEFAULT_DISK_LATENCY);
            ledger.awaitReady();
        }

        // The receipt of a repeated release does not have the height of the first.
        new ExportAudit(ledger)
                .releaseHeights.forEach((range, height) -> expectedHeights.merge(
                        taps.get((int) range.offset() / 10).id(), height, Math::max));
        assertThat(listReturnedEvents(merchants.getFirst()).stream()
                        .collect(Collectors.toMap(
                                event -> event.spend().id(),
                                event -> event.position().height())))
                .containsExactlyInAnyOrderEntriesOf(expectedHeights);
    }

    @Test
    void spendLeavesTheListAfterTheFallbackTime() {
        startLedger(1, LOCK_AMOUNT, 40);
        SignedSpend tap = ledger.createSpend(locks.getFirst(), 0, 10, merchants.getFirst());
        ledger.submitAsAcquirer(new Operation.ReverseSigned(tap), acquirers.getFirst());
        assertThat(takeAllSpends(acquirers.getFirst())).containsExactly(tap);

        ledger.awaitConfirmed(41);

        assertThat(takeAllSpends(acquirers.getFirst())).isEmpty();
        assertThat(listReturnedIds(merchants.getFirst())).isEmpty();
    }

    /** Anyone can create an acquirer, and no gateway would ever take its entries from the ledger's heap. */
    @Test
    void callerThatIsNoGatewayListsASpendOnlyForARegisteredAcquirer() {
        startLedger(1, LOCK_AMOUNT, FALLBACK_HEIGHT);
        SigningKey key = acquirers.getFirst();
        SignedSpend tap = ledger.createSpend(locks.getFirst(), 0, 10, merchants.getFirst());
        SignedOperation reversal = ledger.client.signOperation(new Operation.ReverseSigned(tap), key);

        CallResult<Decision> result = ledger.tryCall(callback -> ledger.client.submitOperation(reversal, callback));

        assertThat(result)
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN));
        assertThat(takeAllSpends(key)).isEmpty();
        ledger.apply(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), key.getPublicKey()),
                ledger.keys.issuerKey);
        assertThat(ledger.submit(reversal).outcome()).isEqualTo(Outcome.VOIDED);
        assertThat(takeAllSpends(key)).containsExactly(tap);
    }

    @Test
    void revokedKeyWorksOnlyForAGatewayAndItsSuccessorGetsTheList() {
        startLedger(1, LOCK_AMOUNT, FALLBACK_HEIGHT);
        SigningKey oldKey = acquirers.getFirst();
        SigningKey newKey = ledger.keys.createKey();
        SigningKey identityKey = ledger.keys.createKey();
        SignedSpend tap = ledger.createSpend(locks.getFirst(), 0, 10, merchants.getFirst());
        ledger.submitAsAcquirer(new Operation.ReverseSigned(tap), oldKey);
        ledger.apply(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), oldKey.getPublicKey()),
                ledger.keys.issuerKey);
        ledger.apply(new Operation.RotateReversalKey(oldKey.getPublicKey(), newKey.getPublicKey()), identityKey);
        ledger.restartAll();

        CallResult<VoidedSpendPage> stolen = ledger.tryCall(callback ->
                ledger.client.takeVoidedSpends(ledger.getPartition(locks.getFirst()), createQuery(oldKey), callback));

        assertThat(stolen)
                .isInstanceOfSatisfying(
                        CallResult.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.FORBIDDEN));
        assertThat(takeAllSpends(oldKey)).containsExactly(tap);
        assertThat(takeAllSpends(newKey)).containsExactly(tap);
    }

    private final class Model {
        final List<Tap> taps = new ArrayList<>();
        final Set<Tap> voided = new HashSet<>();
        final Set<Tap> listed = new HashSet<>();
        final Set<Tap> certified = new HashSet<>();
        final Set<Tap> returned = new HashSet<>();
        final CoinState[][] coins = new CoinState[locks.size()][LOCK_AMOUNT];

        Model() {
            Arrays.stream(coins).forEach(states -> Arrays.fill(states, CoinState.OPEN));
        }

        void runStep(Random random) {
            if (taps.isEmpty() || random.nextBoolean()) {
                int lockIndex = random.nextInt(locks.size());
                int acquirerIndex = random.nextInt(acquirers.size());
                SignedSpend signed = ledger.createSpend(
                        locks.get(lockIndex),
                        random.nextInt(LOCK_AMOUNT - 8),
                        1 + random.nextInt(8),
                        merchants.get(acquirerIndex));
                taps.add(new Tap(signed, lockIndex, acquirerIndex));
            }
            Tap tap = random.nextBoolean() ? taps.getLast() : taps.get(random.nextInt(taps.size()));
            SigningKey merchant = merchants.get(tap.acquirerIndex);
            SigningKey acquirer = acquirers.get(tap.acquirerIndex);
            switch (random.nextInt(10)) {
                case 0 -> reverseTap(tap, new Operation.Reverse(tap.signed.spend()), acquirer);
                case 1 -> reverseTap(tap, new Operation.ReverseSigned(tap.signed), merchant);
                case 2 -> {
                    var forged = new Operation.ReverseSigned(tap.signed.spend().sign(merchant));
                    assertThat(ledger.submitAsAcquirer(forged, acquirer).outcome())
                            .isEqualTo(Outcome.INVALID_SIGNATURE);
                    SigningKey otherAcquirer = acquirers.get(1 - tap.acquirerIndex);
                    assertThat(ledger.submitAsAcquirer(new Operation.ReverseSigned(tap.signed), otherAcquirer)
                                    .outcome())
                            .isEqualTo(Outcome.UNAUTHORIZED);
                    // Even a refused operation proves the owner's signature.
                    if (voided.contains(tap) && isReleased(tap)) {
                        returned.add(tap);
                    }
                }
                case 3, 4 -> certifyTap(tap);
                case 5, 6 ->
                    releaseTap(tap, random.nextInt(4) == 0 ? 1 : tap.getInput().amount());
                default -> {
                    reverseTap(tap, new Operation.ReverseSigned(tap.signed), acquirer);
                    listed.add(tap);
                }
            }
            listed.stream().filter(this::isReleased).forEach(returned::add);
        }

        List<SignedSpend> listOpenSpends(int acquirerIndex) {
            return listed.stream()
                    .filter(tap -> tap.acquirerIndex == acquirerIndex
                            && streamCoins(tap).anyMatch(CoinState.OPEN::equals))
                    .map(Tap::signed)
                    .toList();
        }

        List<Hash> listReturnedIds(int acquirerIndex) {
            return returned.stream()
                    .filter(tap -> tap.acquirerIndex == acquirerIndex)
                    .map(tap -> tap.signed.id())
                    .toList();
        }

        private void reverseTap(Tap tap, Operation reversal, SigningKey signerKey) {
            boolean isPaid = certified.contains(tap) && !voided.contains(tap);
            Decision decision = reversal instanceof Operation.ReverseSigned
                    ? ledger.submitAsAcquirer(reversal, signerKey)
                    : ledger.submit(reversal, signerKey);
            assertThat(decision.outcome()).isEqualTo(isPaid ? Outcome.REFUND_DUE : Outcome.VOIDED);
            if (!isPaid) {
                voided.add(tap);
            }
            if (reversal instanceof Operation.ReverseSigned && isReleased(tap)) {
                returned.add(tap);
            }
        }

        /** An honest committee certifies only coins that nothing else has consumed. */
        private void certifyTap(Tap tap) {
            if (streamCoins(tap).allMatch(CoinState.OPEN::equals)) {
                assertThat(ledger.submit(ledger.certify(tap.signed)).outcome())
                        .isEqualTo(voided.contains(tap) ? Outcome.RETURNED : Outcome.SETTLED);
                certified.add(tap);
                consumeCoins(tap, tap.getInput().amount(), CoinState.SPENT);
                if (voided.contains(tap)) {
                    returned.add(tap);
                }
            }
        }

        private void releaseTap(Tap tap, long amount) {
            releaseCoins(
                    locks.get(tap.lockIndex),
                    locks.get(tap.lockIndex).range(tap.getInput().offset(), amount));
            consumeCoins(tap, amount, CoinState.RELEASED);
        }

        private void consumeCoins(Tap tap, long amount, CoinState state) {
            for (int coin = (int) tap.getInput().offset(); coin < tap.getInput().offset() + amount; coin++) {
                coins[tap.lockIndex][coin] =
                        coins[tap.lockIndex][coin] == CoinState.OPEN ? state : coins[tap.lockIndex][coin];
            }
        }

        private boolean isReleased(Tap tap) {
            return streamCoins(tap).allMatch(CoinState.RELEASED::equals);
        }

        private Stream<CoinState> streamCoins(Tap tap) {
            return Arrays.stream(coins[tap.lockIndex], (int) tap.getInput().offset(), (int)
                    tap.getInput().end());
        }
    }

    private void startLedger(long seed, long lockAmount, long fallbackHeight) {
        ledger = new SimulatedLedger(new TestNetwork(seed, 5, 7), seed, 2, 1);
        locks = ledger.fundLocks(
                Stream.generate(ledger.keys::createKey).limit(3).toList(), lockAmount, fallbackHeight);
        for (int index = 0; index < 2; index++) {
            acquirers.add(ledger.keys.createKey());
            merchants.add(ledger.keys.createKey());
            ledger.apply(new Operation.RegisterReversalKey(acquirers.getLast().getPublicKey()), merchants.getLast());
        }
    }

    /** Returns the height of the decision. */
    private long releaseCoins(SimulatedLedger.OwnedLock lock, Input range) {
        var entry = new Statement.Entry(range.offset(), range.end(), Statement.RELEASED);
        List<Statement> statements = ledger.keys.operatorKeys.stream()
                .map(key -> Statement.sign(ledger.keys.networkId, range, List.of(entry), key))
                .toList();
        return ledger.<List<Decision>>call(callback ->
                        ledger.client.submitReleases(List.of(new CoinRelease(0, lock.owner(), statements)), callback))
                .getFirst()
                .height();
    }

    private static VoidedSpendQuery createQuery(SigningKey key) {
        return new VoidedSpendQuery(key.getPublicKey(), VoidedSpendPage.MAX_SPENDS, true, false, List.of());
    }

    /** Waits for the end of all leases first. */
    private List<SignedSpend> takeAllSpends(SigningKey key) {
        ledger.simulation.runFor(Duration.ofSeconds(4));
        List<SignedSpend> spends = new ArrayList<>();
        for (int partition = 0; partition < 2; partition++) {
            int index = partition;
            VoidedSpendPage page;
            do {
                page = ledger.call(
                        callback -> ledger.acquirerClient.takeVoidedSpends(index, createQuery(key), callback));
                spends.addAll(page.spends());
            } while (page.hasBacklog());
        }
        return spends;
    }

    private List<Hash> listReturnedIds(SigningKey merchant) {
        return listReturnedEvents(merchant).stream()
                .map(event -> event.spend().id())
                .toList();
    }

    private List<PaymentEvent> listReturnedEvents(SigningKey merchant) {
        List<PaymentEvent> events = new ArrayList<>();
        for (int partition = 0; partition < 2; partition++) {
            Endpoint primary = ledger.getPrimary(partition).getEndpoint();
            PaymentEvent.Position position = PaymentEvent.Position.createStartOfBatch(0);
            PaymentFeedPage page;
            do {
                var query = new PaymentFeedQuery(merchant.getPublicKey(), PaymentEvent.Kind.RETURNED, position, 1000);
                page = ledger.call(callback -> ledger.clientEnvironment
                        .getNetwork()
                        .call(primary, LedgerMethods.READ_PAYMENT_FEED, query, Duration.ofSeconds(10), callback));
                events.addAll(page.events());
                position = page.next();
            } while (page.hasMore());
        }
        return events;
    }
}
