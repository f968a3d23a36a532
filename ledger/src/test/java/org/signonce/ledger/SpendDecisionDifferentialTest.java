package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.api.ledger.VoidedSpendQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;

/**
 * The decisions on reversals and certificates, against a model that remembers every one. The ledger finds a reversal in its list of voided
 * spends, in its history, or rules it out by a flag of the lock, and no voided spend may ever pay its merchant.
 */
class SpendDecisionDifferentialTest {
    private static final long FALLBACK_HEIGHT = 150;

    private final Map<Hash, BitSet> consumedCoinsByLock = new HashMap<>();
    private final Map<SignedSpend, Decision> reversals = new HashMap<>();
    private final Map<SignedSpend, Decision> certificates = new HashMap<>();
    private final List<SignedSpend> taps = new ArrayList<>();
    private final List<SimulatedLedger.OwnedLock> locks = new ArrayList<>();
    private SimulatedLedger ledger;
    private SigningKey owner;
    private SigningKey acquirer;
    private SigningKey merchant;
    private Random random;

    /** The small locks close, the large ones fill many leaves, and the second half of the steps follows the fallback time. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void matchesTheModelThroughRestarts(long seed) {
        startLedger(seed, 4, 12, 200, 200, 5_000, 5_000);
        for (int step = 1; step <= 240; step++) {
            // In even seeds only a gateway reverses, so the locks keep their flag until the fallback time.
            runStep(/* mayMerchantReverse= */ seed % 2 == 1);
            if (step == 120) {
                ledger.awaitConfirmed(FALLBACK_HEIGHT + 1);
                takeAllSpends();
            }
            if (random.nextInt(30) == 0) {
                ledger.restartAll();
            }
            if (step % 20 == 0) {
                assertStatuses();
            }
        }
        assertThat(certificates.values().stream().map(Decision::outcome))
                .contains(Outcome.SETTLED, Outcome.RETURNED, Outcome.CLAIMED, Outcome.CLAIM_VOIDED);
    }

    @Test
    @Tag("slow")
    void spendThatDoesNotFitTheListStaysVoided() {
        int capacity = ReturnMethods.MAX_LISTED_SPENDS / 2;
        startLedger(1, capacity + 1);
        List<SignedSpend> spends = IntStream.rangeClosed(0, capacity)
                .mapToObj(offset -> ledger.createSpend(locks.getFirst(), offset, 1, merchant))
                .toList();
        List<SignedOperation> operations = spends.parallelStream()
                .map(tap -> SignedOperation.sign(ledger.keys.networkId, new Operation.ReverseSigned(tap), 0, acquirer))
                .toList();
        for (int start = 0; start < capacity; start += 1024) {
            List<SignedOperation> batch = operations.subList(start, start + 1024);
            assertThat(ledger.<List<Decision>>call(callback -> ledger.acquirerClient.submitOperations(batch, callback)))
                    .allMatch(decision -> decision.outcome() == Outcome.VOIDED);
        }

        assertThat(ledger.submitAsAcquirer(operations.getLast().operation(), acquirer)
                        .outcome())
                .isEqualTo(Outcome.LIMIT_EXCEEDED);

        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        ledger.restartAll();
        assertThat(ledger.submit(Stream.of(spends.getLast(), spends.getFirst())
                        .map(ledger::certify)
                        .toList()))
                .map(Decision::outcome)
                .containsExactly(Outcome.RETURNED, Outcome.RETURNED);
    }

    private void startLedger(long seed, long... lockAmounts) {
        random = new Random(seed);
        ledger = new SimulatedLedger(new TestNetwork(seed, 5, 7), seed, 1, 1);
        owner = ledger.keys.createKey();
        acquirer = ledger.keys.createKey();
        merchant = ledger.keys.createKey();
        for (long amount : lockAmounts) {
            locks.addAll(ledger.fundLocks(List.of(owner), amount, FALLBACK_HEIGHT));
            consumedCoinsByLock.put(locks.getLast().id(), new BitSet());
        }
        ledger.apply(new Operation.RegisterReversalKey(acquirer.getPublicKey()), merchant);
    }

    private void runStep(boolean mayMerchantReverse) {
        List<SignedSpend> batch =
                Stream.generate(this::drawTap).limit(1 + random.nextInt(8)).toList();
        switch (random.nextInt(10)) {
            case 0 -> releaseCoins(batch.getFirst().spend().inputs().getLast());
            case 1 -> takeAllSpends();
            case 2, 3, 4, 5 -> submitCertificates(batch);
            case 6 -> submitReversals(batch, mayMerchantReverse ? merchant : acquirer);
            default -> submitReversals(batch, acquirer);
        }
    }

    private SignedSpend drawTap() {
        if (!taps.isEmpty() && random.nextBoolean()) {
            return taps.get(random.nextInt(taps.size()));
        }
        Input[] inputs = random.ints(0, locks.size())
                .distinct()
                .limit(1 + random.nextInt(2))
                .mapToObj(locks::get)
                .map(lock -> lock.range(random.nextLong(lock.lock().amount() - 2), 1 + random.nextInt(3)))
                .toArray(Input[]::new);
        taps.add(ledger.createSpend(owner, new Payee.Account(merchant.getPublicKey()), inputs));
        return taps.getLast();
    }

    private void submitReversals(List<SignedSpend> batch, SigningKey signerKey) {
        List<SignedOperation> operations = batch.stream()
                .map(tap -> ledger.client.signOperation(new Operation.ReverseSigned(tap), signerKey))
                .toList();
        List<Decision> decisions =
                ledger.call(callback -> ledger.acquirerClient.submitOperations(operations, callback));
        for (int index = 0; index < batch.size(); index++) {
            SignedSpend tap = batch.get(index);
            Decision decision = decisions.get(index);
            if (!reversals.containsKey(tap)) {
                // A claim is due a refund only if its locks have paid a part.
                Outcome certificate =
                        certificates.containsKey(tap) ? certificates.get(tap).outcome() : null;
                if (certificate != Outcome.CLAIMED) {
                    assertThat(decision.outcome()).isEqualTo(certificate == null ? Outcome.VOIDED : Outcome.REFUND_DUE);
                }
                reversals.put(tap, decision);
            }
            assertThat(decision).isEqualTo(reversals.get(tap));
        }
    }

    private void submitCertificates(List<SignedSpend> batch) {
        List<Decision> decisions =
                ledger.submit(batch.stream().map(ledger::certify).toList());
        for (int index = 0; index < batch.size(); index++) {
            SignedSpend tap = batch.get(index);
            if (!certificates.containsKey(tap)) {
                boolean isOverlapped = tap.spend().inputs().stream().anyMatch(this::isOverlapped);
                Outcome voidedOutcome = isOverlapped ? Outcome.CLAIM_VOIDED : Outcome.RETURNED;
                Outcome unvoidedOutcome = isOverlapped ? Outcome.CLAIMED : Outcome.SETTLED;
                assertThat(decisions.get(index).outcome())
                        .isEqualTo(reversals.containsKey(tap) ? voidedOutcome : unvoidedOutcome);
                certificates.put(tap, decisions.get(index));
                tap.spend().inputs().forEach(this::consumeCoins);
            }
            assertThat(decisions.get(index)).isEqualTo(certificates.get(tap));
        }
    }

    private void releaseCoins(Input range) {
        var entry = new Statement.Entry(range.offset(), range.end(), Statement.RELEASED);
        List<Statement> statements = ledger.keys.operatorKeys.stream()
                .map(key -> Statement.sign(ledger.keys.networkId, range, List.of(entry), key))
                .toList();
        var release = new CoinRelease(0, owner.getPublicKey(), statements);
        ledger.<List<Decision>>call(callback -> ledger.client.submitReleases(List.of(release), callback));
        consumeCoins(range);
    }

    /** The ledger unlists the spends that it finds consumed or expired. */
    private void takeAllSpends() {
        ledger.simulation.runFor(Duration.ofSeconds(4));
        var query = new VoidedSpendQuery(acquirer.getPublicKey(), VoidedSpendPage.MAX_SPENDS, true, false, List.of());
        ledger.<VoidedSpendPage>call(callback -> ledger.acquirerClient.takeVoidedSpends(0, query, callback));
    }

    private void assertStatuses() {
        for (SignedSpend tap : taps) {
            SpendStatus status = ledger.getSpendStatus(tap.spend());
            assertThat(status.reversal()).isEqualTo(reversals.get(tap));
            assertThat(status.certificate()).isEqualTo(certificates.get(tap));
        }
    }

    private boolean isOverlapped(Input input) {
        return !consumedCoinsByLock
                .get(input.lockId())
                .get((int) input.offset(), (int) input.end())
                .isEmpty();
    }

    private void consumeCoins(Input input) {
        consumedCoinsByLock.get(input.lockId()).set((int) input.offset(), (int) input.end());
    }
}
