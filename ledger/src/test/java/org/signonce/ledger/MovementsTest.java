package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.MovementReader;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.SigningKey;

class MovementsTest {
    @Test
    void readerMergesPartitionsAndResumesAtAnyPosition() {
        SimulatedLedger ledger = new SimulatedLedger();
        SigningKey merchant = ledger.keys.createKey();
        List<SimulatedLedger.OwnedLock> locks = ledger.fundLocks(
                Stream.generate(ledger.keys::createKey).limit(8).toList(), 1_000, SimulatedLedger.DISTANT_HEIGHT);
        List<Spend> expectedSpends = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            List<Certificate> certificates = new ArrayList<>();
            for (SimulatedLedger.OwnedLock lock : locks) {
                certificates.add(ledger.certify(ledger.createSpend(lock, round * 10L, 10, merchant)));
                expectedSpends.add(certificates.getLast().spend());
            }
            ledger.submit(certificates);
            ledger.submit(certificates);
            ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        }
        Function<MovementReader.Position, List<MovementReader.Item>> readFrom = start ->
                ledger.readAllMovements(new MovementReader(ledger.client, merchant.getPublicKey(), start, 0, 2));

        List<MovementReader.Item> items = readFrom.apply(MovementReader.Position.createEndOfBatch(Long.MAX_VALUE));

        assertThat(items).map(item -> item.movement().spend()).containsExactlyInAnyOrderElementsOf(expectedSpends);
        assertThat(items).map(item -> item.position().height()).isSortedAccordingTo(Comparator.reverseOrder());
        assertThat(items).map(item -> item.position().partition()).contains(0, 1);
        for (int index = 0; index < items.size(); index++) {
            assertThat(readFrom.apply(items.get(index).position())).isEqualTo(items.subList(index + 1, items.size()));
        }
    }
}
