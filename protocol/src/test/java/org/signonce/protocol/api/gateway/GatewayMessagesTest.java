package org.signonce.protocol.api.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.SettlementOutcome.State;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Pins the bytes of the gateway's messages to those in docs/protocol/gateway.md. */
class GatewayMessagesTest {
    private final TestNetwork network = new TestNetwork(1);
    private final PublicKey merchant =
            PublicKey.fromHex("d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a");
    private final TokenAuthority tokens = new TokenAuthority(new byte[TokenAuthority.SECRET_BYTES]);
    private final GatewayCredential credential = tokens.issueTerminalCredential(merchant, 7);
    private final SigningKey owner = network.createKey();
    private final Payment payment = network.createPayment(owner, network.createLock(owner, 1000), 0, 280);

    @Test
    void tokenMatchesTheDocumentedVector() {
        assertThat(credential.token()).hasToString("3a5aaf0394714935da8404a0b87948bf86c4263bf23ff29bb1b9e2efe482fb4d");
    }

    @Test
    void tokenBindsTheSecretTheMerchantAndTheTerminal() {
        Hash token = credential.token();

        assertThat(tokens.verify(credential)).isTrue();
        assertThat(tokens.verify(new GatewayCredential(merchant, 8, token))).isFalse();
        assertThat(tokens.verify(new GatewayCredential(owner.getPublicKey(), 7, token)))
                .isFalse();
        assertThat(new TokenAuthority(TokenAuthority.generateSecret(network.random)).verify(credential))
                .isFalse();
    }

    @Test
    void eachRevocationInvalidatesOnlyTheEarlierTokensOfItsScope() {
        List<GatewayCredential> others =
                List.of(tokens.issueMerchantCredential(merchant), tokens.issueTerminalCredential(merchant, 8));
        var scope = new CredentialScope(merchant, 7L);
        tokens.setRevocations(List.of(scope));
        GatewayCredential replacement = tokens.issueTerminalCredential(merchant, 7);
        assertThat(List.of(credential, replacement)).map(tokens::verify).containsExactly(false, true);

        tokens.setRevocations(List.of(scope, scope));
        assertThat(List.of(credential, replacement)).noneMatch(tokens::verify);
        assertThat(others).allMatch(tokens::verify);
    }

    @Test
    void apiKeyRoundTripsAndToStringHidesTheToken() {
        for (GatewayCredential issued : List.of(credential, tokens.issueMerchantCredential(merchant))) {
            assertThat(GatewayCredential.parseApiKey(issued.toApiKey())).isEqualTo(issued);
            assertThat(issued.toString()).doesNotContain(issued.token().toString());
        }
        assertThatThrownBy(() -> GatewayCredential.parseApiKey("so1_x")).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void requestsRoundTrip() {
        assertRoundTrip(
                GatewayMethods.SUBMIT_PAYMENTS.requestCodec(),
                List.of(
                        new PaymentRequest(credential, payment, 280, 300, 1, true),
                        PaymentRequest.ofWallet(payment, 1)));
        assertRoundTrip(
                GatewayMethods.REVERSE_PAYMENTS.requestCodec(),
                List.of(new NamedReversal(new PaymentId(7, 8, 9), new ReversalRequest(credential, payment), true)));
        assertRoundTrip(
                GatewayMethods.COMPLETE_SPENDS.requestCodec(),
                List.of(new CompletionRequest(payment.signedSpend(), payment.locks())));
        assertRoundTrip(
                GatewayMethods.REFUND_PAYMENTS.requestCodec(),
                List.of(new RefundRequest(tokens.issueMerchantCredential(merchant), payment.spend(), -1, 5)));
        assertRoundTrip(
                GatewayMethods.GET_PAYMENT_STATUS.requestCodec(),
                List.of(new StatusRequest(credential, payment.spend())));
    }

    @Test
    void outcomesHaveTheDocumentedBytes() {
        assertBytes(
                GatewayMethods.SUBMIT_PAYMENTS.responseCodec(),
                List.of(
                        PaymentOutcome.ACCEPTED,
                        PaymentOutcome.ofRefusal(RefusalCode.CONFLICT),
                        PaymentOutcome.TIMED_OUT,
                        PaymentOutcome.PENDING,
                        PaymentOutcome.IN_PROGRESS),
                "05 00 00 01 07 02 03 04");
        assertBytes(
                GatewayMethods.GET_PAYMENT_STATUS.responseCodec(),
                List.of(
                        SettlementOutcome.ofRefusal(RefusalCode.INSUFFICIENT_FUNDS),
                        new SettlementOutcome(State.REFUND_DUE, null, 100, 30, 70)),
                "02 00 19 06 64 1e 46");
    }

    private <T> void assertBytes(Codec<T> codec, T value, String expectedHex) {
        assertThat(HexFormat.ofDelimiter(" ").formatHex(codec.encode(value))).isEqualTo(expectedHex);
        assertRoundTrip(codec, value);
    }

    private <T> void assertRoundTrip(Codec<T> codec, T value) {
        assertThat(codec.decode(network.networkId, codec.encode(value))).isEqualTo(value);
    }
}
