package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;

class FundingRequestTest {
    private static final int STEP_COUNT = 150;
    private static final int REQUEST_COUNT = 15;
    private static final long BALANCE = 100;

    private record Request(int accountIndex, int requestIndex) {}

    private record Funding(long nonce, long amount) {}

    private record FirstFunding(Funding funding, Outcome outcome) {}

    private final SimulatedLedger ledger = new SimulatedLedger();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void onlyTheFirstFundingOfEachRequestRunsThroughRestarts(long seed) {
        Random random = new Random(seed);
        List<SigningKey> keys = List.of(ledger.createAccount(BALANCE), ledger.createAccount(BALANCE));
        long[] balances = {BALANCE, BALANCE};
        Map<Request, FirstFunding> model = new HashMap<>();
        Set<Outcome> outcomes = EnumSet.noneOf(Outcome.class);
        for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
            if (random.nextInt(40) == 0) {
                ledger.restartAll();
            }
            var request = new Request(random.nextInt(keys.size()), random.nextInt(REQUEST_COUNT));
            int accountIndex = request.accountIndex();
            var funding = new Funding(2L * request.requestIndex() + random.nextInt(2), 10 + random.nextInt(2));
            FirstFunding first = model.computeIfAbsent(request, _ -> {
                boolean isCovered = balances[accountIndex] >= funding.amount();
                balances[accountIndex] -= isCovered ? funding.amount() : 0;
                return new FirstFunding(funding, isCovered ? Outcome.APPLIED : Outcome.INSUFFICIENT_FUNDS);
            });
            SigningKey key = keys.get(accountIndex);

            Outcome outcome =
                    submitRequest(key, request.requestIndex(), funding).outcome();

            if (funding.amount() != first.funding().amount()) {
                assertThat(outcome).isEqualTo(Outcome.REFERENCE_REUSED);
            } else if (funding.equals(first.funding()) || first.outcome().isRefusal()) {
                assertThat(outcome).isEqualTo(first.outcome());
            } else {
                assertThat(outcome).isEqualTo(Outcome.ALREADY_REGISTERED);
            }
            assertThat(ledger.getBalance(key)).isEqualTo(balances[accountIndex]);
            outcomes.add(outcome);
        }
        assertThat(outcomes).hasSize(4);
    }

    /** A wallet adds the request's ID to a funding that it has already submitted under earlier rules. */
    @Test
    void fundingThatRanWithoutItsRequestKeepsItsDecision() {
        SigningKey key = ledger.createAccount(BALANCE);
        List<Funding> fundings = List.of(new Funding(1, 10), new Funding(2, 10));
        for (Funding funding : fundings) {
            Decision decision = ledger.submit(
                    SignedOperation.sign(ledger.keys.networkId, createOperation(key, funding), funding.nonce(), key));

            assertThat(submitRequest(key, 0, funding)).isEqualTo(decision);
        }
        assertThat(ledger.getBalance(key)).isEqualTo(BALANCE - 20);
    }

    private Decision submitRequest(SigningKey key, int requestIndex, Funding funding) {
        var request = new Operation.FundRequest(new PaymentId(0, 0, requestIndex), createOperation(key, funding));
        return ledger.submit(SignedOperation.sign(ledger.keys.networkId, request, funding.nonce(), key));
    }

    private Operation.FundLocks createOperation(SigningKey key, Funding funding) {
        return new Operation.FundLocks(
                List.of(new LockOrder(ledger.createTerms(key.getPublicKey(), 1_000), funding.amount())));
    }
}
