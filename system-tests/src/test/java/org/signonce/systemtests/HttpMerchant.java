package org.signonce.systemtests;

import static org.signonce.systemtests.TestRandom.RANDOM;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.Wallet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.systemtests.HttpApiClient.Reply;

/** A new merchant that calls the first gateway with its own API key. */
final class HttpMerchant {

    final HttpApiClient api;
    final SigningKey key;
    final GatewayCredential credential;

    HttpMerchant(ClusterExtension cluster) throws Exception {
        api = cluster.closeAfterTest(new HttpApiClient(cluster.getDeployment()));
        key = cluster.createMerchant();
        credential = new TokenAuthority(cluster.getDeployment().readTokenSecret())
                .issueMerchantCredential(key.getPublicKey());
    }

    static PaymentId issuePaymentId() {
        return PaymentId.createRandom(1, RANDOM);
    }

    /** Returns a payment's status, and its paid, refunded and owed amounts. */
    static List<Object> summarizePayment(JsonNode payment) {
        return List.of(
                payment.get("status").asText(),
                payment.get("paid_amount").asInt(),
                payment.get("refunded_amount").asInt(),
                payment.get("owed_amount").asInt());
    }

    Payment signPayment(Wallet wallet, long amount) {
        return wallet.pay(new Invoice(key.getPublicKey(), amount, issuePaymentId()));
    }

    /** Returns the path of the accepted payment. */
    String acceptPayment(Payment payment) throws Exception {
        return "/v1/payments/"
                + call("/v1/payments", HttpApiClient.createSubmission(payment))
                        .requireSuccess()
                        .get("id")
                        .asText();
    }

    Reply reverseTap(Payment payment, PaymentId paymentId) throws Exception {
        return call("/v1/reversals", HttpApiClient.createReversal(payment, paymentId));
    }

    JsonNode get(String path) throws Exception {
        return call(path, null).requireSuccess();
    }

    Reply call(String path, @Nullable Object body) throws Exception {
        return api.sendRequest(0, credential.toApiKey(), path, body);
    }
}
