package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.Input;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.access.LedgerFacts;

class LockPrivacyTest {
    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1, 3, 5), 1, 1, 1);
    private final SimulatedLedger.OwnedLock lock = ledger.fundLock(1000);
    private final SigningKey stranger = ledger.keys.createKey();

    @ParameterizedTest
    @ValueSource(longs = {999, 1000})
    void inventedSpendsDoNotRevealTheAmount(long offset) {
        Spend spend = ledger.createSpend(lock, offset, 1, stranger).spend();
        Spend withUnknownLock = ledger.createSpend(
                        lock.ownerKey(),
                        spend.payee(),
                        lock.range(offset, 1),
                        new Input(new Hash(-1, -1, -1, -1), 0, 1))
                .spend();

        assertThat(ledger.submit(new Operation.Refund(spend, 1), stranger).outcome())
                .isEqualTo(Outcome.NOT_SETTLED);
        assertThat(ledger.submit(new Operation.Reverse(withUnknownLock), stranger)
                        .outcome())
                .isEqualTo(Outcome.UNKNOWN_LOCK);
        Decision reversal = ledger.submit(new Operation.Reverse(spend), stranger);
        ledger.restartAll();

        assertThat(reversal.outcome()).isEqualTo(Outcome.VOIDED);
        assertThat(ledger.getSpendStatus(spend).reversal()).isEqualTo(reversal);
        assertThat(ledger.submit(new Operation.Reverse(spend), stranger)).isEqualTo(reversal);
    }

    @Test
    void gatewayLearnsThatAReversedSpendExceedsItsLock() {
        SignedOperation reversal = ledger.client.signOperation(
                new Operation.Reverse(
                        ledger.createSpend(lock, 1000, 1, stranger).spend()),
                stranger);

        Decision decision = ledger.call(callback -> ledger.acquirerClient.submitOperation(reversal, callback));

        assertThat(decision.outcome()).isEqualTo(Outcome.RANGE_OUT_OF_BOUNDS);
    }

    @Test
    void referenceWithAnotherCommitteeFindsNoLock() {
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 10, stranger)));
        assertThat(queryLock(LedgerMethods.GET_SPENT_RANGES, 0).getTotalLength())
                .isEqualTo(10);
        assertThat(queryLock(LedgerMethods.GET_SPENT_RANGES, 1).getTotalLength())
                .isEqualTo(Long.MAX_VALUE);

        ledger.submit(ledger.certify(ledger.createSpend(lock, 10, 990, stranger)));
        assertThat(queryLock(LedgerMethods.GET_CLOSED_LOCK_NUMBERS, 0)).isNotEmpty();
        assertThat(queryLock(LedgerMethods.GET_CLOSED_LOCK_NUMBERS, 1)).isEmpty();
    }

    @Test
    void retiredCommitteeGrantsAccessOnlyUntilItsLocksHaveExpired() {
        LedgerFacts facts = ledger.getNode(ledger.getPrimary(0)).getFacts();
        ledger.apply(new Operation.RetireCommittee(0), ledger.keys.issuerKey);
        assertThat(facts.listCommittees()).containsExactly(ledger.keys.committee);

        ledger.simulation.runFor(SimulatedLedger.INTERVAL.multipliedBy(SimulatedLedger.DISTANT_HEIGHT + 10));

        assertThat(facts.listCommittees()).isEmpty();
    }

    private <R> R queryLock(Method<List<LockReference>, List<R>> method, int committeeId) {
        var reference = new LockReference(
                PartitionKey.compute(ledger.keys.networkId, committeeId, lock.owner()),
                lock.id().word0(),
                lock.id().word1());
        return ledger.<List<R>>call(callback -> ledger.clientEnvironment
                        .getNetwork()
                        .call(
                                ledger.getPrimary(0).getEndpoint(),
                                method,
                                List.of(reference),
                                Duration.ofSeconds(5),
                                callback))
                .getFirst();
    }
}
