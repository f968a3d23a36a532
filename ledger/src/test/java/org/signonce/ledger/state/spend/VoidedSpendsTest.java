package org.signonce.ledger.state.spend;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.state.acquirer.Acquirers;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.store.HistoryFixture;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** The limits of the list, with space for 100 entries. */
class VoidedSpendsTest {
    private final TestNetwork keys = new TestNetwork(1);
    private final Acquirers acquirers = new Acquirers();
    private boolean isVersion6 = true;
    private int inputCount = 1;
    private final VoidedSpends list =
            new VoidedSpends(keys.networkId, new HistoryFixture().history, acquirers, 100, () -> isVersion6);
    private final SigningKey owner = keys.createKey();
    private final PublicKey unregisteredKey = keys.createKey().getPublicKey();

    @Test
    void merchantGetsHalfOfTheFreeSpaceAndAtLeastItsMinimum() {
        assertThat(Stream.generate(() -> fillList(unregisteredKey)).limit(5)).containsExactly(50, 25, 16, 16, 16);
    }

    @Test
    void unregisteredAcquirersTakeNoSpaceFromARegisteredOne() {
        PublicKey key = registerAcquirer();
        IntStream.range(0, 5).forEach(_ -> fillList(keys.createKey().getPublicKey()));

        assertThat(fillList(key)).isEqualTo(50);
        assertThat(fillList(unregisteredKey)).isEqualTo(VoidedSpends.MIN_ENTRIES_PER_MERCHANT);
    }

    @Test
    void removalFreesSpace() {
        fillList(unregisteredKey);
        List.copyOf(list.listEntries()).forEach(entry -> list.removeSpend(entry.spendId()));

        assertThat(fillList(unregisteredKey)).isEqualTo(50);
    }

    @Test
    void spendsTakeSpaceByTheirInputs() {
        inputCount = 8;

        assertThat(fillList(registerAcquirer(), 1)).isEqualTo(VoidedSpends.MIN_ENTRIES_PER_MERCHANT);
    }

    @Test
    void manyMerchantsAndAcquirersStayWithinThePartitionsBudget() {
        PublicKey firstKey = registerAcquirer();

        assertThat(fillList(firstKey, 50)).isEqualTo(125);
        assertThat(fillList(registerAcquirer(), 50))
                .as("the first acquirer leaves space")
                .isEqualTo(21);
        IntStream.range(0, 50).forEach(_ -> fillList(registerAcquirer()));
        assertThat(list.listEntries()).hasSize(150);
    }

    @Test
    void earlierRulesCountOnlyEntries() {
        isVersion6 = false;
        inputCount = 8;

        assertThat(fillList(registerAcquirer(), 10)).isEqualTo(50 + 25 + 8 * 16);
        assertThat(fillList(registerAcquirer())).isEqualTo(50);
    }

    private PublicKey registerAcquirer() {
        PublicKey key = keys.createKey().getPublicKey();
        acquirers.apply(
                new Credit.AcquirerChange(
                        key, new Operation.RegisterAcquirer(keys.createKey().getPublicKey(), key), 0),
                1);
        return key;
    }

    private int fillList(PublicKey reversalKey, int merchantCount) {
        return IntStream.range(0, merchantCount).map(_ -> fillList(reversalKey)).sum();
    }

    /** Returns how many spends a new merchant of the acquirer with {@code reversalKey} can list. */
    private int fillList(PublicKey reversalKey) {
        PublicKey merchant = keys.createKey().getPublicKey();
        acquirers.replaceKey(merchant, reversalKey, 0);
        int count = 0;
        while (list.tryAddSpend(signSpend(merchant), reversalKey, 1)) {
            count++;
        }
        return count;
    }

    private SignedSpend signSpend(PublicKey merchant) {
        return new Spend(
                        keys.networkId,
                        owner.getPublicKey(),
                        0,
                        Stream.generate(() -> new Input(Hash.createRandom(keys.random), 0, 1))
                                .limit(inputCount)
                                .sorted(Comparator.comparing(Input::lockId))
                                .toList(),
                        new Payee.Account(merchant),
                        PaymentId.createRandom(1, keys.random))
                .sign(owner);
    }
}
