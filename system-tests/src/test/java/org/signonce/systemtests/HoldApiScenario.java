package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.HistoryEntry;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.SpendText;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.PublicKey;

/** Takes holds through every route of the HTTP API, with an entry gate, an exit gate and the merchant's back office. */
final class HoldApiScenario {
    private static final long FUNDS = 10_000;
    private static final int HOUR_SECONDS = 3_600;

    private final ClusterExtension cluster;
    private final HttpApiClient api;
    private final PublicKey merchant;
    private final Wallet wallet;
    private final String merchantKey;
    private final String entryKey;
    private final String exitKey;
    private final String foreignKey;

    HoldApiScenario(ClusterExtension cluster, HttpApiClient api) throws Exception {
        this.cluster = cluster;
        this.api = api;
        merchant = cluster.createMerchant().getPublicKey();
        wallet = cluster.createFundedWallet(FUNDS);
        var tokens = new TokenAuthority(cluster.getDeployment().readTokenSecret());
        merchantKey = tokens.issueMerchantCredential(merchant).toApiKey();
        entryKey = tokens.issueTerminalCredential(merchant, 1).toApiKey();
        exitKey = tokens.issueTerminalCredential(merchant, 2).toApiKey();
        foreignKey = tokens.issueMerchantCredential(wallet.getPublicKey()).toApiKey();
    }

    void runRequests() throws Exception {
        Payment expiring = signHold(100, 1);
        String expiringId = acceptHold("/v1/holds", expiring);
        captureWithIncrement();
        cancelAndCaptureInBatches();
        rejectWrongIds();

        ClusterExtension.waitUntil("the hold has expired", () -> {
            HttpApiClient.Reply reply = call(entryKey, "/v1/payments/" + expiringId, null);
            return reply.parseBody().path("status").asText().equals("expired");
        });
        capture(expiringId, Map.of("capture_id", "late", "amount", 1)).requireError(409, "hold_expired", "id");
        assertThat(call(exitKey, "/v1/holds/" + expiringId + "/cancel", "")
                        .requireSuccess()
                        .get("status")
                        .asText())
                .isEqualTo("expired");
        checkBackOffice();
        assertThat(wallet.fetchHistory(20).stream()
                        .filter(entry -> entry.kind() == HistoryEntry.Kind.HOLD)
                        .map(entry -> entry.state() + " " + (entry.amount() - entry.refundedAmount())))
                .containsExactlyInAnyOrder("EXPIRED 0", "COMPLETED 450", "COMPLETED 100", "CANCELED 0", "COMPLETED 70");
        cluster.assertSpendable(wallet, FUNDS - 620);
    }

    private void captureWithIncrement() throws Exception {
        Payment hold = signHold(500, HOUR_SECONDS);
        String id = acceptHold("/v1/holds", hold);
        String incrementId = acceptHold("/v1/holds/" + id + "/increments", signHold(300, HOUR_SECONDS));
        Payment foreign = cluster.createFundedWallet(5)
                .pay(new Invoice(merchant, 5, HttpMerchant.issuePaymentId().toHoldId(60)));
        call(entryKey, "/v1/holds/" + id + "/increments", HttpApiClient.createSubmission(foreign))
                .requireError(402, "wrong_wallet", "payment");

        capture(id, Map.of("capture_id", "exit", "amount", 600)).requireError(409, "capture_limit_exceeded", "amount");
        JsonNode open = call(merchantKey, "/v1/payments/" + hold.spend().paymentId(), null)
                .requireSuccess();
        assertThat(HttpMerchant.summarizePayment(open)).containsExactly("held", 0, 0, 0);
        assertThat(Duration.between(
                        Instant.parse(open.get("ledger_time").asText()),
                        Instant.parse(open.at("/hold/expiry_time").asText())))
                .hasSeconds(HOUR_SECONDS);
        Map<String, Object> refund = Map.of("refund_id", "1", "amount", 50);
        call(merchantKey, "/v1/payments/" + id + "/refunds", refund).requireError(409, "not_settled", null);

        ClusterExtension.waitUntil(
                "the hold's batch is confirmed",
                () -> call(merchantKey, "/v1/events", null)
                                .requireSuccess()
                                .get("confirmed_height")
                                .asLong()
                        >= open.get("height").asLong());
        Map<String, Object> capture = Map.of("capture_id", "exit", "amount", 600, "increments", List.of(incrementId));
        call(foreignKey, "/v1/holds/" + id + "/capture", capture).requireError(404, "payment_not_found", "id");
        JsonNode captured = capture(id, capture).requireSuccess();
        assertThat(captured.get("captured_amount").asInt()).isEqualTo(600);
        assertThat(capture(id, capture).requireSuccess()).isEqualTo(captured);
        capture(id, Map.of("capture_id", "exit", "amount", 500)).requireError(409, "capture_id_reused", "capture_id");
        capture(id, Map.of("capture_id", "other", "amount", 600)).requireError(409, "hold_captured", "id");
        call(exitKey, "/v1/holds/" + id + "/cancel", Map.of()).requireError(409, "hold_captured", "id");

        call(merchantKey, "/v1/payments/" + id + "/refunds", refund).requireSuccess();
        JsonNode increment =
                call(merchantKey, "/v1/payments/" + incrementId, null).requireSuccess();
        assertThat(HttpMerchant.summarizePayment(increment)).containsExactly("captured", 100, 0, 0);
        assertThat(increment.at("/hold/returned_amount").asInt()).isEqualTo(200);
    }

    private void cancelAndCaptureInBatches() throws Exception {
        Payment tipped = signHold(200, HOUR_SECONDS);
        String tippedId = tipped.spend().paymentId().toString();
        call(entryKey, "/v1/tips", Map.of("payment_id", tippedId, "amount", 200, "tip_amount", 90))
                .requireSuccess();
        List<Map<String, Object>> submissions = Stream.of(signHold(200, HOUR_SECONDS), tipped)
                .map(HttpApiClient::createSubmission)
                .toList();
        List<String> ids = call(entryKey, "/v1/hold-batches", Map.of("payments", submissions))
                .requireSuccess()
                .findValuesAsText("id");
        assertThat(closeHold("/v1/holds/" + ids.getFirst() + "/cancel", Map.of())
                        .requireSuccess()
                        .get("status")
                        .asText())
                .isEqualTo("canceled");

        List<Map<String, Object>> captures = Stream.of(ids.getFirst(), "pay_AAAA", ids.getLast())
                .map(id -> Map.<String, Object>of("id", id, "capture_id", "exit", "amount", 70))
                .toList();
        JsonNode results = closeHold("/v1/capture-batches", Map.of("captures", captures))
                .requireSuccess()
                .get("results");
        assertThat(results.findValuesAsText("code")).containsExactly("hold_canceled", "invalid_parameter");
        assertThat(results.at("/2/capture/captured_amount").asInt()).isEqualTo(70);
    }

    /** Neither request reaches a guarantor, so a second wallet's coins stay unspent. */
    private void rejectWrongIds() throws Exception {
        Wallet other = cluster.createFundedWallet(10);
        Payment purchase = other.pay(new Invoice(merchant, 5, HttpMerchant.issuePaymentId()));
        Payment hold =
                other.pay(new Invoice(merchant, 5, HttpMerchant.issuePaymentId().toHoldId(60)));
        call(entryKey, "/v1/holds", HttpApiClient.createSubmission(purchase))
                .requireError(400, "invalid_parameter", "payment_id");
        call(entryKey, "/v1/payments", HttpApiClient.createSubmission(hold))
                .requireError(400, "invalid_parameter", "payment_id");
        String id = SpendText.formatSpend(hold.spend());
        capture(SpendText.formatSpend(purchase.spend()), Map.of("capture_id", "a", "amount", 1))
                .requireError(400, "invalid_parameter", "id");
        capture(id, Map.of("capture_id", "a b", "amount", 1)).requireError(400, "invalid_parameter", "capture_id");
        capture(id, Map.of("capture_id", "a", "amount", -1)).requireError(400, "invalid_parameter", "amount");
        capture(id, Map.of("capture_id", "a", "amount", 1, "increments", List.of(id)))
                .requireError(400, "invalid_parameter", "increments");
        capture(id, Map.of("capture_id", "a", "amount", 1, "increments", 1))
                .requireError(400, "invalid_parameter", "increments");
    }

    private void checkBackOffice() throws Exception {
        assertThat(call(merchantKey, "/v1/events", null)
                        .requireSuccess()
                        .get("events")
                        .valueStream()
                        .map(event -> event.get("type").asText() + " " + event.get("amount")))
                .containsExactlyInAnyOrder(
                        "held 100",
                        "expired 100",
                        "held 500",
                        "held 300",
                        "captured 500",
                        "captured 100",
                        "refunded 50",
                        "held 200",
                        "held 200",
                        "canceled 200",
                        "captured 70");
        JsonNode captures = call(merchantKey, "/v1/events?type=captured", null)
                .requireSuccess()
                .get("events");
        assertThat(captures).hasSize(3);
        assertThat(captures.findValuesAsText("tip_amount")).containsExactly("70");
        assertThat(api.listPayments(0, merchantKey, 2))
                .as("a list dates a hold by its capture")
                .map(HoldApiScenario::formatDate)
                .containsExactlyInAnyOrderElementsOf(
                        captures.valueStream().map(HoldApiScenario::formatDate).toList());
        assertThat(api.listPayments(0, merchantKey, 2))
                .map(payment -> payment.get("paid_amount").asInt())
                .containsExactlyInAnyOrder(500, 100, 70);
        ClusterExtension.waitUntil(
                "the report is complete",
                () -> api.readReport(0, merchantKey, "")
                        .getFirst()
                        .get("balance")
                        .equals("620"));
        assertThat(api.readReport(0, merchantKey, ""))
                .map(row -> row.get("type") + " " + row.get("amount"))
                .containsExactlyInAnyOrder(
                        "closing_balance 0",
                        "capture 500",
                        "capture 100",
                        "refund_paid -50",
                        "capture 70",
                        "opening_balance 0");
        assertThat(api.readReport(0, merchantKey, ""))
                .map(row -> row.get("tip_amount"))
                .filteredOn(tip -> !tip.isEmpty())
                .containsExactly("70");
    }

    private static String formatDate(JsonNode view) {
        return view.get("spend_id") + " " + view.get("height") + " " + view.get("ledger_time");
    }

    private Payment signHold(long amount, int seconds) {
        return wallet.pay(
                new Invoice(merchant, amount, HttpMerchant.issuePaymentId().toHoldId(seconds)));
    }

    private String acceptHold(String path, Payment payment) throws Exception {
        return call(entryKey, path, HttpApiClient.createSubmission(payment))
                .requireSuccess()
                .get("id")
                .asText();
    }

    private HttpApiClient.Reply capture(String id, Map<String, Object> body) throws Exception {
        return closeHold("/v1/holds/" + id + "/capture", body);
    }

    /** Repeats the exit gate's request until the certificates have reached the ledger. */
    private HttpApiClient.Reply closeHold(String path, Object body) throws Exception {
        List<HttpApiClient.Reply> replies = new ArrayList<>();
        ClusterExtension.waitUntil(path + " has a final answer", () -> {
            replies.add(api.sendRequest(replies.size() % api.getGatewayCount(), exitKey, path, body));
            return !replies.getLast().text().contains("not_settled");
        });
        return replies.getLast();
    }

    private HttpApiClient.Reply call(String apiKey, String path, @Nullable Object body) throws Exception {
        return api.sendRequest(0, apiKey, path, body);
    }
}
