package org.signonce.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.GatewayFixture;
import org.signonce.gateway.http.SimulatedExchanges.Response;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.api.gateway.PayoutTransfers;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** A payout runs only once the notes from which a report names it are stored. */
class PayoutHandlerTest {
    private static final long FUNDS = 1_000;
    private static final long AMOUNT = 300;
    private static final String PAYOUT_ID = "week-1";

    private final GatewayFixture fixture = new GatewayFixture(1);
    private final NetworkId networkId = fixture.keys.networkId;
    private final PublicKey recipient = fixture.keys.createKey().getPublicKey();
    private final SigningKey unauthorizedKey = fixture.keys.createKey();

    /** The reversal keys of the next notes. The last one signs all further notes. */
    private final Deque<SigningKey> noteKeys = new ArrayDeque<>();

    @AutoClose
    private final SimulatedExchanges exchanges = new SimulatedExchanges(fixture);

    private final LedgerClient ledger = new LedgerClient(exchanges.environment, fixture.directory);
    private final SettlementService settlements = new SettlementService(
            exchanges.environment,
            networkId,
            new Authorizer(fixture.tokens, () -> true),
            () -> noteKeys.size() > 1 ? noteKeys.removeFirst() : noteKeys.getFirst(),
            ledger,
            /* reversals= */ null,
            /* paymentIds= */ null);
    private final PayoutHandler handler = new PayoutHandler(
            exchanges.environment,
            networkId,
            ledger,
            new MerchantNotes(ledger, settlements),
            new MerchantLimiter(8, 8));

    @BeforeEach
    void fundMerchant() {
        fixture.submitOperation(new Operation.Issue(fixture.merchant.getPublicKey(), FUNDS), fixture.keys.issuerKey);
        fixture.runBatches(2);
    }

    @Test
    void paysNothingWhileTheLedgerRefusesItsNotes() {
        Response refused = sendPayout(fixture.reversalKey, unauthorizedKey);

        assertThat(refused.body().findValuesAsText("code")).containsExactly("reversal_key_unregistered");
        assertThat(refused.body().findValue("retryable").asBoolean()).isTrue();
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(FUNDS);

        assertThat(sendPayout(fixture.reversalKey).body().path("status").asText())
                .isEqualTo("paid");
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(FUNDS - AMOUNT);
    }

    @Test
    void repeatsTheAnswerOfAPaidPayoutWithoutAValidKey() {
        assertThat(sendPayout(fixture.reversalKey).status()).isEqualTo(200);

        assertThat(sendPayout(unauthorizedKey).body().path("status").asText()).isEqualTo("paid");
        assertThat(fixture.getBalance(fixture.merchant)).isEqualTo(FUNDS - AMOUNT);
    }

    private Response sendPayout(SigningKey... keys) {
        noteKeys.clear();
        noteKeys.addAll(List.of(keys));
        SignedOperation signed = SignedOperation.sign(
                networkId,
                new Operation.Transfer(recipient, AMOUNT),
                PayoutTransfers.computeNonce(networkId, PAYOUT_ID),
                fixture.merchant);
        Map<String, Object> transfer = Map.of(
                "recipient", recipient.toString(),
                "amount", AMOUNT,
                "signature", HexFormat.of().formatHex(signed.signature().encode()));
        byte[] body = Exchange.encodeJson(Map.of("payout_id", PAYOUT_ID, "transfers", List.of(transfer)));
        return exchanges.sendRequest(handler::preparePayout, HttpMethod.POST, "/v1/payouts", body);
    }
}
