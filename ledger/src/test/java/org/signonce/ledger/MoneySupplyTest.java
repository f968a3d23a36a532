package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.BankMethods;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SupplyPage;
import org.signonce.protocol.api.ledger.SupplyQuery;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallResult;

class MoneySupplyTest {
    private static final BankReference REFERENCE = new BankReference("ref-1");

    private final SimulatedLedger ledger = new SimulatedLedger(new TestNetwork(1), 1, 2, 3);

    @Test
    void reservedPaymentIsRedeemedOnlyAfterItsReversalWindow() {
        SigningKey merchantKey = ledger.keys.createKey();
        Decision payment = ledger.submit(ledger.certify(ledger.createSpend(ledger.fundLock(100), 0, 100, merchantKey)));
        ledger.awaitConfirmed(payment.height());
        SignedOperation early = ledger.client.signOperation(new Operation.Redeem(REFERENCE, 100), merchantKey);
        assertThat(ledger.submit(early).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);

        ledger.awaitConfirmed(payment.height() + SimulatedLedger.REVERSAL_WINDOW_BATCHES);

        assertThat(ledger.submit(early).outcome()).isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        ledger.apply(early.operation(), merchantKey);
        assertThat(ledger.getMovements(merchantKey).getFirst().kind()).isEqualTo(AccountMovement.Kind.REDEMPTION);
        assertThat(ledger.getBalance(merchantKey)).isZero();
    }

    @Test
    void redemptionIsListedOnceItsBatchIsConfirmed() {
        SigningKey key = ledger.createAccount(100);
        int partition = ledger.client.getRouting().getAccountPartition(key.getPublicKey());
        long height = ledger.submit(new Operation.Redeem(REFERENCE, 100), key).height();

        ledger.awaitConfirmed(height - 1);
        assertThat(readRedemptions(partition, 0).getOrThrow().changes()).isEmpty();
        ledger.awaitConfirmed(height);
        assertThat(readRedemptions(partition, 0).getOrThrow().changes()).hasSize(1);
        assertThat(readRedemptions(partition, 1).getOrThrow().nextIndex()).isEqualTo(1);
        assertThat(readRedemptions(partition, 2)).isInstanceOf(CallResult.Failure.class);
    }

    @Test
    void mintBeyondTheSupplyLimitUsesNeitherTheCapNorTheReference() {
        SigningKey mintingKey = ledger.keys.createKey();
        PublicKey account = ledger.keys.createKey().getPublicKey();
        ledger.apply(new Operation.SetMinter(mintingKey.getPublicKey(), Long.MAX_VALUE), ledger.keys.issuerKey);

        assertThat(ledger.submit(new Operation.Mint(REFERENCE, account, Long.MAX_VALUE), mintingKey)
                        .outcome())
                .isEqualTo(Outcome.LIMIT_EXCEEDED);
        ledger.apply(new Operation.Mint(REFERENCE, account, 5), mintingKey);
    }

    @Test
    void issuerRegistersAtMostMaxMinters() {
        List<SignedOperation> registrations = Stream.generate(
                        () -> ledger.keys.createKey().getPublicKey())
                .limit(BankMethods.MAX_MINTERS + 1)
                .map(key -> ledger.client.signOperation(new Operation.SetMinter(key, 1), ledger.keys.issuerKey))
                .toList();

        List<Decision> decisions = ledger.call(callback -> ledger.client.submitOperations(registrations, callback));

        assertThat(decisions.getLast().outcome()).isEqualTo(Outcome.LIMIT_EXCEEDED);
        assertThat(ledger.call(ledger.client.getBankQueries()::getMinters)).hasSize(BankMethods.MAX_MINTERS);
    }

    private CallResult<SupplyPage> readRedemptions(int partition, long minIndex) {
        var query = new SupplyQuery(/* readsRedemptions= */ true, 0, minIndex, 10);
        return ledger.tryCall(callback -> ledger.client.getBankQueries().readSupplyChanges(partition, query, callback));
    }
}
