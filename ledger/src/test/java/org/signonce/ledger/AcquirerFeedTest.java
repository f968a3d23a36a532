package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.ledger.PaymentFeed;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AcquirerFeedMethods;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.PaymentFeedPage;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;

class AcquirerFeedTest {
    private static final int PARTITION_COUNT = 3;

    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey reversalKey = createAcquirer();
    private final List<PaymentEvent> followed = new ArrayList<>();
    private List<PaymentEvent.Position> cursor =
            Collections.nCopies(PARTITION_COUNT, PaymentEvent.Position.createStartOfBatch(1));

    @ParameterizedTest
    @ValueSource(ints = {1, 5, AcquirerFeedQuery.MAX_LIMIT})
    void deliversEachEventOfItsOwnMerchantsOnceAcrossRestartsAndIdleBatches(int limit) {
        List<SigningKey> own = List.of(createMerchant(reversalKey), createMerchant(reversalKey));
        List<SigningKey> payees =
                List.of(own.get(0), createMerchant(createAcquirer()), own.get(1), ledger.keys.createKey());
        List<SimulatedLedger.OwnedLock> locks = ledger.fundLocks(
                Stream.generate(ledger.keys::createKey).limit(6).toList(), 1_000, SimulatedLedger.DISTANT_HEIGHT);
        List<String> expected = new ArrayList<>();
        for (int round = 0; round < 3; round++) {
            List<Certificate> certificates = new ArrayList<>();
            for (SimulatedLedger.OwnedLock lock : locks) {
                for (SigningKey payee : payees) {
                    certificates.add(ledger.certify(
                            ledger.createSpend(lock, round * 40L + payees.indexOf(payee) * 10L, 10, payee)));
                    if (own.contains(payee)) {
                        expected.add(
                                "RECEIVED " + certificates.getLast().spend().id() + " null");
                    }
                }
            }
            ledger.submit(certificates);
            readToEnd(limit);
            Spend refunded = certificates.getFirst().spend();
            ledger.submit(
                    SignedOperation.sign(ledger.keys.networkId, new Operation.Refund(refunded, 1), 7, own.getFirst()));
            expected.add("REFUNDED " + refunded.id() + " 7");
            ledger.awaitConfirmed(ledger.getSealedHeight() + (limit == 5 ? 500 : 2));
            ledger.restartAll();
        }
        readToEnd(limit);
        List<PaymentEvent> firstReading = List.copyOf(followed);
        followed.clear();
        cursor = Collections.nCopies(PARTITION_COUNT, PaymentEvent.Position.createStartOfBatch(1));
        readToEnd(limit);

        assertThat(followed)
                .containsExactlyInAnyOrderElementsOf(firstReading)
                .map(event -> event.kind() + " " + event.spend().id() + " " + event.refundNonce())
                .containsExactlyInAnyOrderElementsOf(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void deliversThePaymentOfAMerchantWhoseRegistrationHasNotArrived(boolean isRelayed, boolean answersLookups) {
        ledger.simulation
                .getNetwork()
                .dropMessages(message ->
                        !answersLookups && message.request().method().name().equals("ledger.select_merchants"));
        SimulatedLedger.OwnedLock lock = ledger.fundLocks(
                        List.of(ledger.createOwnerKey(1)), 100, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        // Only the account's own partition learns of a registration before the batch ends.
        SigningKey merchantKey = Stream.generate(ledger.keys::createKey)
                .filter(key -> ledger.client.getRouting().getAccountPartition(key.getPublicKey()) == 2)
                .findFirst()
                .orElseThrow();
        ledger.submit(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchantKey);
        Certificate certificate = ledger.certify(ledger.createSpend(lock, 0, 10, merchantKey));
        if (isRelayed) {
            ledger.submit(certificate);
        } else {
            ledger.submitAsAcquirer(certificate);
        }

        readToEnd(10);
        assertThat(followed).hasSize(answersLookups ? 1 : 0);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        readToEnd(10);

        assertThat(followed).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void paymentToAnUnboundAccountDelaysNoEvent(int partition) {
        SigningKey merchantKey = createMerchant(reversalKey);
        SimulatedLedger.OwnedLock lock = ledger.fundLocks(
                        List.of(ledger.createOwnerKey(partition)), 100, SimulatedLedger.DISTANT_HEIGHT)
                .getFirst();
        ledger.awaitConfirmed(ledger.getSealedHeight() + 2);
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 10, ledger.keys.createKey())));
        ledger.submit(ledger.certify(ledger.createSpend(lock, 10, 10, merchantKey)));

        readToEnd(10);

        assertThat(followed).map(event -> event.spend().payee().key()).containsExactly(merchantKey.getPublicKey());
    }

    @Test
    void unknownKeyGetsNoEmptyPage() {
        assertThat(requestPages(ledger.keys.createKey().getPublicKey(), 10)).isInstanceOf(CallResult.Failure.class);
    }

    private SigningKey createAcquirer() {
        SigningKey key = ledger.keys.createKey();
        ledger.awaitConfirmed(ledger.apply(
                new Operation.RegisterAcquirer(ledger.keys.createKey().getPublicKey(), key.getPublicKey()),
                ledger.keys.issuerKey));
        return key;
    }

    private SigningKey createMerchant(SigningKey acquirerKey) {
        SigningKey key = ledger.keys.createKey();
        ledger.apply(new Operation.RegisterReversalKey(acquirerKey.getPublicKey()), key);
        return key;
    }

    private CallResult<List<byte[]>> requestPages(PublicKey key, int limit) {
        SequencedMap<Integer, AcquirerFeedQuery> queries = new LinkedHashMap<>();
        cursor.forEach(start -> queries.put(queries.size(), new AcquirerFeedQuery(key, List.of(), null, start, limit)));
        return ledger.tryCall(callback -> ledger.client.getMerchantQueries().readAcquirerFeed(queries, callback));
    }

    private void readToEnd(int limit) {
        PaymentFeed feed;
        do {
            List<PaymentFeedPage> pages = requestPages(reversalKey.getPublicKey(), limit).getOrThrow().stream()
                    .map(bytes -> AcquirerFeedMethods.PAGE_CODEC.decode(ledger.keys.networkId, bytes))
                    .toList();
            feed = PaymentFeed.mergePages(pages, Long.MAX_VALUE, limit);
            feed.items().forEach(item -> followed.add(item.event()));
            cursor = feed.next();
        } while (feed.hasMore());
    }
}
