package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.Input;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.crypto.Hash;

class MerchantIdsTest {
    private final TestNetwork network = new TestNetwork(1);

    /** The request has the nonce 7 and the amount 80. An empty {@code storedNonce} is that of a refund by 0.2.0. */
    @ParameterizedTest
    @CsvSource({
        "REFUNDED, 7, 80, true",
        "REFUNDED, 7, 81, true",
        "REFUNDED, 8, 80, false",
        "REFUNDED, , 80, true",
        "REFUNDED, , 81, false",
        "REVERSED, , 80, false"
    })
    void refundWithoutAReportedNonceIsMatchedByItsAmount(
            PaymentEvent.Kind kind, Long storedNonce, long storedAmount, boolean expected) {
        var spend = new Spend(
                network.networkId,
                network.createKey().getPublicKey(),
                0,
                List.of(new Input(Hash.ZERO, 0, 280)),
                new Payee.Account(network.createKey().getPublicKey()),
                new PaymentId(1, 2, 3));
        var event = new PaymentEvent(
                PaymentEvent.Position.createStartOfBatch(1),
                kind,
                storedAmount,
                MemberSet.EMPTY,
                storedNonce,
                false,
                spend);

        assertThat(MerchantIds.mayBeRefund(event, 7, 80)).isEqualTo(expected);
    }
}
