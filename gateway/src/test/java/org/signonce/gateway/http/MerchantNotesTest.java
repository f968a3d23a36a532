package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import java.util.List;
import java.util.Map;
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
    @Test
    void hashedRefundIdWithoutANoteIsShownAsANumber() {
        var network = new TestNetwork(1);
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
                RefundIds.hashText(network.networkId, "return-1"),
                false,
                spend);

        String refundId = new MerchantNotes.Texts(Map.of()).findRefundId(refund);

        expectFailure(
                "a refund by a gateway of 0.2.0 on an upgraded ledger shows a hash as its refund_id",
                () -> assertThat(refundId).isNull());
    }
}
