package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Input;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.RefundIds;
import org.signonce.protocol.crypto.Hash;

class MerchantNotesTest {
    private final TestNetwork network = new TestNetwork(1);

    @Test
    void numericRefundIdIsShownUnsigned() {
        assertThat(findRefundId(Long.MIN_VALUE)).isEqualTo("9223372036854775808");
    }

    @Test
    void hashedRefundIdWithoutANoteIsShownAsANumber() {
        String refundId = findRefundId(RefundIds.hashText(network.networkId, "return-1"));

        expectFailure(
                "a refund by a gateway of 0.2.0 on an upgraded ledger shows a hash as its refund_id",
                () -> assertThat(refundId).isNull());
    }

    private @Nullable String findRefundId(long nonce) {
        var spend = new Spend(
                network.networkId,
                network.createKey().getPublicKey(),
                0,
                List.of(new Input(Hash.ZERO, 0, 280)),
                new Payee.Account(network.createKey().getPublicKey()),
                new PaymentId(1, 2, 3));
        var refund = new PaymentEvent(
                PaymentEvent.Position.createStartOfBatch(1),
                PaymentEvent.Kind.REFUNDED,
                80,
                MemberSet.EMPTY,
                nonce,
                false,
                spend);

        return new MerchantNotes.Texts(Map.of()).findRefundId(refund);
    }
}
