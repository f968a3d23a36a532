package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.MerchantQueries;
import org.signonce.client.ledger.PaymentFeed;
import org.signonce.client.ledger.PaymentHistory;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentEvent.Kind;
import org.signonce.protocol.api.ledger.PaymentQuery;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.SimulatedMachine;

class PaymentQueriesTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final MerchantQueries queries = ledger.client.getMerchantQueries();
    private final SigningKey merchantKey = ledger.keys.createKey();
    private final PublicKey merchant = merchantKey.getPublicKey();

    @Test
    void findsPaidRefundedAndVoidedTapsAtOnceAndAfterALostDisk() {
        SimulatedLedger.OwnedLock lock = ledger.fundLock(1_000);
        SignedSpend paid = ledger.createSpend(lock, 0, 280, merchantKey);
        SignedSpend failed = ledger.createSpend(lock, 280, 100, merchantKey);
        assertThat(findEvents(merchant, paid.id())).isEmpty();

        ledger.submit(ledger.certify(paid));
        assertThat(findEvents(merchant, paid.id())).map(PaymentEvent::kind).containsExactly(Kind.RECEIVED);
        ledger.submit(
                SignedOperation.sign(ledger.keys.networkId, new Operation.Refund(paid.spend(), 80), -7, merchantKey));
        ledger.submit(new Operation.Reverse(paid.spend()), merchantKey);
        ledger.submit(new Operation.Reverse(failed.spend()), merchantKey);
        ledger.submit(ledger.certify(failed));

        List<PaymentEvent> events = findEvents(merchant, paid.id());
        assertThat(events)
                .map(event -> event.kind() + " " + event.amount() + " " + event.refundNonce())
                .containsExactly("RECEIVED 280 null", "REFUNDED 80 -7", "REVERSED 200 null");
        assertThat(findEvents(merchant, failed.spend().paymentId()))
                .map(PaymentEvent::kind)
                .containsExactly(Kind.REVERSED, Kind.RETURNED);

        ledger.awaitConfirmed(ledger.getSealedHeight() + 300);
        SimulatedMachine primary = ledger.getPrimary(ledger.getPartition(lock));
        ledger.destroyDisk(primary);
        ledger.start(primary);
        ledger.awaitReady();
        for (Object id : List.of(paid.id(), paid.spend().paymentId())) {
            assertThat(findEvents(merchant, id)).isEqualTo(events);
            assertThat(findEvents(null, id)).isEqualTo(events);
            assertThat(findEvents(lock.owner(), id)).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 7, 1000})
    void feedDeliversEachEventOnceAcrossRestarts(int limit) {
        SigningKey competitorKey = ledger.keys.createKey();
        List<SimulatedLedger.OwnedLock> locks = ledger.fundLocks(
                Stream.generate(ledger.keys::createKey).limit(12).toList(), 1_000, SimulatedLedger.DISTANT_HEIGHT);
        List<PaymentEvent.Position> start = Collections.nCopies(3, PaymentEvent.Position.createStartOfBatch(1));
        List<PaymentEvent.Position> cursor = start;
        List<String> expected = new ArrayList<>();
        List<PaymentEvent> followed = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            List<Certificate> certificates = new ArrayList<>();
            for (SimulatedLedger.OwnedLock lock : locks) {
                certificates.add(ledger.certify(ledger.createSpend(lock, round * 20L, 10, competitorKey)));
                certificates.add(ledger.certify(ledger.createSpend(lock, round * 20L + 10, 10, merchantKey)));
                expected.add(
                        Kind.RECEIVED + " " + certificates.getLast().spend().id());
            }
            ledger.submit(certificates);
            cursor = readFeed(null, cursor, Long.MAX_VALUE, limit, followed);
            ledger.submit(certificates);
            ledger.submit(new Operation.Reverse(certificates.getLast().spend()), merchantKey);
            expected.add(Kind.REVERSED + " " + certificates.getLast().spend().id());
            ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
            ledger.restartAll();
        }
        readFeed(null, cursor, Long.MAX_VALUE, limit, followed);
        assertThat(followed)
                .map(event -> event.kind() + " " + event.spend().id())
                .containsExactlyInAnyOrderElementsOf(expected);

        long maxHeight = followed.get(followed.size() / 2).position().height();
        List<PaymentEvent> older = new ArrayList<>();
        readFeed(null, start, maxHeight, limit, older);
        assertThat(older).map(event -> event.position().height()).isSorted();
        assertThat(followed)
                .filteredOn(event -> event.position().height() <= maxHeight)
                .containsExactlyInAnyOrderElementsOf(older);
        List<PaymentEvent> reversals = new ArrayList<>();
        readFeed(Kind.REVERSED, start, Long.MAX_VALUE, limit, reversals);
        assertThat(reversals).hasSize(4).allMatch(event -> event.kind() == Kind.REVERSED);
    }

    @Test
    void onlyTheAcquirerAddsANoteAndItsFirstTextStays() {
        SigningKey reversalKey = ledger.keys.createKey();
        ledger.apply(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), reversalKey.getPublicKey()),
                ledger.keys.issuerKey);
        ledger.apply(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchantKey);
        var note = new Operation.AddNote(merchant, Hash.ZERO, "order é");

        assertThat(ledger.submit(note, ledger.keys.createKey()).outcome()).isEqualTo(Outcome.UNAUTHORIZED);
        ledger.apply(note, reversalKey);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 50);
        ledger.restartAll();
        ledger.apply(note, reversalKey);

        assertThat(ledger.submit(new Operation.AddNote(merchant, Hash.ZERO, "other"), reversalKey)
                        .outcome())
                .isEqualTo(Outcome.ALREADY_REGISTERED);
        List<Hash> subjects = List.of(merchant.point(), Hash.ZERO);
        assertThat(ledger.<List<String>>call(callback -> queries.getNotes(merchant, subjects, callback)))
                .containsExactly("", "order é");
        assertThat(ledger.<List<String>>call(
                        callback -> queries.getNotes(reversalKey.getPublicKey(), subjects, callback)))
                .containsExactly("", "");
    }

    /** Each refund is in a block of its own. */
    @Test
    void lookupContinuesAfterAFullAnswer() {
        SignedSpend paid = ledger.createSpend(ledger.fundLock(10_000), 0, 10_000, merchantKey);
        ledger.submit(ledger.certify(paid));
        List<SignedOperation> refunds = LongStream.range(0, PaymentQuery.MAX_EVENTS + 10)
                .mapToObj(nonce -> SignedOperation.sign(
                        ledger.keys.networkId, new Operation.Refund(paid.spend(), 1), nonce, merchantKey))
                .toList();
        refunds.forEach(ledger::submit);

        assertThat(findEvents(merchant, paid.id())).hasSize(1 + refunds.size()).doesNotHaveDuplicates();
    }

    private List<PaymentEvent> findEvents(@Nullable PublicKey payee, Object id) {
        return ledger
                .<List<PaymentHistory>>call(
                        callback -> queries.findPayments(PaymentQuery.parseId(payee, id.toString()), callback))
                .stream()
                .flatMap(history -> history.events().stream())
                .toList();
    }

    /** Adds the events from {@code start} on to {@code output}, and returns the cursor. */
    private List<PaymentEvent.Position> readFeed(
            @Nullable Kind kind,
            List<PaymentEvent.Position> start,
            long maxHeight,
            int limit,
            List<PaymentEvent> output) {
        PaymentFeed page = ledger.call(callback -> queries.readFeed(merchant, kind, start, maxHeight, limit, callback));
        assertThat(page.items()).hasSizeLessThanOrEqualTo(limit);
        page.items().forEach(item -> output.add(item.event()));
        return page.hasMore() ? readFeed(kind, page.next(), maxHeight, limit, output) : page.next();
    }
}
