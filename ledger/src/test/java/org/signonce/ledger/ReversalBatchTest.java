package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.ReversalBatch;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;

/** The signatures that the ledger verifies once: that of a batch of reversals, and the owner's of a reversed spend. */
class ReversalBatchTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey merchant = ledger.keys.createKey();
    private final SigningKey reversalKey = ledger.keys.createKey();
    private final SimulatedLedger.OwnedLock lock = ledger.fundLock(100);
    private final List<SignedSpend> spends = IntStream.range(0, 4)
            .mapToObj(offset -> ledger.createSpend(lock, offset, 1, merchant))
            .toList();

    enum Change {
        ADD_SPEND,
        REPLACE_SPEND,
        REMOVE_SPEND,
        REORDER_SPENDS,
        REPLACE_NONCE,
        REPLACE_KIND,
        REPLACE_SIGNER
    }

    @BeforeEach
    void registerMerchant() {
        ledger.apply(new Operation.RegisterReversalKey(reversalKey.getPublicKey()), merchant);
    }

    @Test
    void batchVoidsTheSpendsThatTheirOwnersHaveSignedAndSurvivesARestart() {
        SignedSpend forged =
                new SignedSpend(spends.get(1).spend(), spends.get(0).signature());

        assertThat(submitOperations(signBatch(List.of(spends.get(0), forged, spends.get(2)))))
                .containsExactly(Outcome.VOIDED, Outcome.INVALID_SIGNATURE, Outcome.VOIDED);

        ledger.restartAll();
        assertThat(spends.stream()
                        .map(spend -> ledger.getSpendStatus(spend.spend()).reversal() != null))
                .containsExactly(true, false, true, false);
    }

    @ParameterizedTest
    @EnumSource
    void changedBatchIsRefusedWhole(Change change) {
        List<SignedOperation> batch = signBatch(spends.subList(0, 3));
        SignedOperation first = batch.getFirst();
        SignedOperation last = batch.getLast();
        SignedOperation other = attachSignature(first, 0, new Operation.ReverseSigned(spends.get(3)));
        SignedOperation otherSigner = SignedOperation.attachSignature(
                ledger.keys.networkId, merchant.getPublicKey(), 0, last.operation(), last.signature());
        List<SignedOperation> changed = new ArrayList<>(batch.subList(0, 2));
        switch (change) {
            case ADD_SPEND -> changed.addAll(List.of(last, other));
            case REPLACE_SPEND -> changed.add(other);
            case REMOVE_SPEND -> {}
            case REORDER_SPENDS -> changed.addFirst(last);
            case REPLACE_NONCE -> changed.add(attachSignature(last, 1, last.operation()));
            case REPLACE_KIND ->
                changed.add(attachSignature(
                        last, 0, new Operation.Reverse(spends.get(2).spend())));
            case REPLACE_SIGNER -> changed.add(otherSigner);
        }

        assertThat(submitOperations(changed)).containsOnly(Outcome.INVALID_SIGNATURE);
    }

    @Test
    void certificateOfAReversedSpendNeedsTheOwnersSignature() {
        SignedSpend forged =
                new SignedSpend(spends.get(1).spend(), spends.get(0).signature());
        submitOperations(signBatch(List.of(spends.get(0), spends.get(1), forged)));
        SignedSpend neverReversed =
                new SignedSpend(spends.get(2).spend(), spends.get(0).signature());

        List<Decision> decisions =
                ledger.submit(List.of(spends.get(0), forged, spends.get(3), neverReversed, spends.get(1)).stream()
                        .map(ledger::certify)
                        .toList());

        assertThat(decisions.stream().map(Decision::outcome))
                .containsExactly(
                        Outcome.RETURNED,
                        Outcome.INVALID_SIGNATURE,
                        Outcome.SETTLED,
                        Outcome.INVALID_SIGNATURE,
                        Outcome.RETURNED);
    }

    private List<SignedOperation> signBatch(List<SignedSpend> reversed) {
        return ReversalBatch.signReversals(ledger.keys.networkId, reversed, reversalKey);
    }

    private SignedOperation attachSignature(SignedOperation signed, long nonce, Operation operation) {
        return SignedOperation.attachSignature(
                ledger.keys.networkId, signed.signer(), nonce, operation, signed.signature());
    }

    private List<Outcome> submitOperations(List<SignedOperation> operations) {
        return ledger
                .<List<Decision>>call(callback -> ledger.acquirerClient.submitOperations(operations, callback))
                .stream()
                .map(Decision::outcome)
                .toList();
    }
}
