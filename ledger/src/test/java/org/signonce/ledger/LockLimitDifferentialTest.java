package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.SigningKey;

/** Compares the locks that fundings, returns and spends create under a changing limit with plain lists, through snapshots and restarts. */
class LockLimitDifferentialTest {
    private static final int STEP_COUNT = 200;
    private static final int PARTITION_COUNT = 3;

    private final Map<SigningKey, List<Long>> expectedLocks = new LinkedHashMap<>();
    private final Map<SigningKey, Long> expectedBalances = new HashMap<>();
    private SplittableRandom random;
    private SimulatedLedger ledger;
    private OwnedLock source;
    private long nextOffset;
    private long limit = 100;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void ledgerCreatesTheLocksOfTheModel(long seed) {
        random = new SplittableRandom(seed);
        ledger = new SimulatedLedger(new TestNetwork(seed), seed, PARTITION_COUNT, 1);
        source = ledger.fundLock(1_000_000);
        ledger.apply(new Operation.CollectReturns(0, source.id()), source.ownerKey());
        expectedLocks.put(
                source.ownerKey(), new ArrayList<>(List.of(source.lock().amount())));
        assertThat(ledger.submit(new Operation.SetLockLimit(new LockLimit(1)), source.ownerKey())
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        setLimit();
        for (int step = 0; step < STEP_COUNT; step++) {
            runStep();
        }
        ledger.restartAll();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);

        expectedLocks.forEach((key, amounts) -> {
            assertThat(ledger.<List<LockStatus>>call(
                            callback -> ledger.client.getLocks(0, key.getPublicKey(), callback)))
                    .extracting(status -> status.lock().amount())
                    .containsExactlyInAnyOrderElementsOf(amounts);
            assertThat(ledger.getBalance(key)).isEqualTo(expectedBalances.getOrDefault(key, 0L));
        });
        var _ = new ExportAudit(ledger);
    }

    private void runStep() {
        int choice = random.nextInt(100);
        if (choice < 50) {
            settleTransfers();
        } else if (choice < 70) {
            fundLocks();
        } else if (choice < 85) {
            moveReturns();
        } else if (choice < 94) {
            limit = random.nextLong(1, 200);
            setLimit();
        } else {
            ledger.restartAll();
        }
    }

    private void setLimit() {
        ledger.apply(new Operation.SetLockLimit(new LockLimit(limit)), ledger.keys.issuerKey);
    }

    /** One bundle has both split and other spends, whose entries are stored differently. */
    private void settleTransfers() {
        List<Certificate> certificates = new ArrayList<>();
        List<Outcome> expectedOutcomes = new ArrayList<>();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            boolean isToOwner = random.nextInt(4) == 0;
            SigningKey payeeKey = isToOwner ? source.ownerKey() : ledger.keys.createKey();
            long amount = drawAmount(List.of(1, 2, 8).get(random.nextInt(3)));
            certificates.add(ledger.certify(signSpend(new Payee.NewLock(createTerms(payeeKey)), amount)));
            List<Long> locks = expectedLocks.computeIfAbsent(payeeKey, _ -> new ArrayList<>());
            if (amount > (isToOwner ? 1 : 8) * limit) {
                expectedBalances.merge(payeeKey, amount, Long::sum);
                expectedOutcomes.add(Outcome.SETTLED_TO_ACCOUNT);
            } else {
                locks.addAll(Collections.nCopies((int) ((amount - 1) / limit), limit));
                locks.add((amount - 1) % limit + 1);
                expectedOutcomes.add(Outcome.SETTLED);
            }
        }
        assertThat(ledger.submit(certificates)).extracting(Decision::outcome).isEqualTo(expectedOutcomes);
    }

    private void fundLocks() {
        long amount = drawAmount(1);
        SigningKey key = ledger.createAccount(amount + 1);
        var funding = new Operation.FundLocks(
                List.of(new LockOrder(createTerms(key), 1), new LockOrder(createTerms(key), amount)));
        assertThat(ledger.submit(funding, key).outcome())
                .isEqualTo(amount > limit ? Outcome.INVALID_TERMS : Outcome.APPLIED);
        expectedLocks.put(key, amount > limit ? List.of() : List.of(1L, amount));
        expectedBalances.put(key, amount > limit ? amount + 1 : 0);
    }

    private void moveReturns() {
        long amount = drawAmount(1);
        SigningKey merchantKey = ledger.keys.createKey();
        SignedSpend tap = signSpend(new Payee.Account(merchantKey.getPublicKey()), amount);
        ledger.submit(new Operation.Reverse(tap.spend()), merchantKey);
        ledger.submit(ledger.certify(tap));
        var move = new Operation.MoveReturns(0, new Payee.NewLock(createTerms(source.ownerKey())), amount);
        assertThat(ledger.submit(move, source.ownerKey()).outcome())
                .isEqualTo(amount > limit ? Outcome.INVALID_TERMS : Outcome.APPLIED);
        if (amount <= limit) {
            expectedLocks.get(source.ownerKey()).add(amount);
        }
    }

    /** Draws the capacity of {@code lockCount} locks, or one more or less. */
    private long drawAmount(int lockCount) {
        return Math.max(1, lockCount * limit + random.nextInt(-1, 2));
    }

    private LockTerms createTerms(SigningKey key) {
        return ledger.createTerms(key.getPublicKey(), SimulatedLedger.DISTANT_HEIGHT);
    }

    private SignedSpend signSpend(Payee payee, long amount) {
        nextOffset += amount;
        return ledger.createSpend(source.ownerKey(), payee, source.range(nextOffset - amount, amount));
    }
}
