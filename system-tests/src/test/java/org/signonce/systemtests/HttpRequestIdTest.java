package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.generateKey;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Invoice;
import org.signonce.client.Wallet;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Role;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Every HTTP operation that takes an ID has one outcome, at any gateway, and after a change of state and a restart. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpRequestIdTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .operators(1)
            .committeeSize(1)
            .threshold(1)
            .ledgerPartitions(2)
            .ledgerMirrors(false)
            .settings(Map.of(Role.GATEWAY, Map.of("webhook_allowed_networks", List.of("127.0.0.1/32"))))
            .build());

    private static final String MERCHANTS = "/v1/acquirer/merchants";
    private static final String TERMINALS = "/v1/acquirer/terminals";

    /** The ID of these is a signed spend or a name, so they have no other arguments. A batch runs the code of its single operation. */
    private static final List<String> PATHS_WITHOUT_ARGUMENTS = List.of(
            "/v1/payment-batches",
            "/v1/holds",
            "/v1/hold-batches",
            "/v1/holds/{id}/increments",
            "/v1/holds/{id}/cancel",
            "/v1/capture-batches",
            "/v1/reversals",
            "/v1/reversal-batches",
            "/v1/deferred-batches",
            "/v1/acquirer/key-revocations");

    /** {@code otherBody} has the ID of {@code body} with other arguments, and gets {@code reuseCode}. */
    private record Case(
            String apiKey,
            String template,
            String pathId,
            Object body,
            String outcome,
            Object otherBody,
            String reuseCode) {
        String getPath() {
            return template.replace("{id}", pathId);
        }
    }

    private final List<Case> cases = new ArrayList<>();
    private HttpApiClient api;
    private WebhookReceiver receiver;
    private SigningKey account;
    private String merchantKey;
    private String acquirerKey;

    @BeforeEach
    void createMerchant() throws Exception {
        api = CLUSTER.closeAfterTest(new HttpApiClient(CLUSTER.getDeployment()));
        receiver = CLUSTER.closeAfterTest(new WebhookReceiver(204));
        account = CLUSTER.createMerchant();
        var tokens = new TokenAuthority(CLUSTER.getDeployment().readTokenSecret());
        merchantKey = tokens.issueMerchantCredential(account.getPublicKey()).toApiKey();
        acquirerKey = tokens.issueAcquirerKey("test", EnumSet.allOf(AcquirerKey.Scope.class))
                .toApiKey();
    }

    @Test
    void everyIdKeepsItsOutcomeAndItsArguments() throws Exception {
        SigningKey unbound = generateKey();
        addPaymentCases();
        addAcquirerCases(unbound.getPublicKey());
        assertThat(Stream.concat(cases.stream().map(Case::template).distinct(), PATHS_WITHOUT_ARGUMENTS.stream()))
                .containsExactlyInAnyOrderElementsOf(HttpApiClient.DOCUMENT.listPaths("post"));
        for (Case item : cases) {
            assertThat(sendUntilFinal(0, item, item.body())).as("%s", item).isEqualTo(item.outcome());
        }

        // These changes would let the refused requests succeed.
        CLUSTER.issueFunds(account.getPublicKey(), 10_000);
        CLUSTER.getLedger()
                .apply(
                        new Operation.RegisterReversalKey(
                                PublicKey.fromHex(api.sendRequest(0, acquirerKey, "/v1/acquirer", null)
                                        .requireSuccess()
                                        .get("reversal_key")
                                        .asText())),
                        unbound);
        api.sendRequest(
                        0,
                        acquirerKey,
                        MERCHANTS,
                        createChange("rename", account.getPublicKey(), "reference", "closed"))
                .requireSuccess();
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.GATEWAY));
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));
        CLUSTER.getCluster().startAll(_ -> {});

        for (Case item : cases) {
            assertThat(sendUntilFinal(1, item, item.otherBody()))
                    .as("other arguments of %s", item)
                    .isEqualTo(item.reuseCode());
            assertThat(sendUntilFinal(2, item, item.body()))
                    .as("repetition of %s", item)
                    .isEqualTo(item.outcome());
        }
        assertThat(api.sendRequest(0, acquirerKey, TERMINALS + "?merchant=" + account.getPublicKey(), null)
                        .requireSuccess()
                        .findValuesAsText("key_version"))
                .containsExactly("1");
    }

    @Test
    void ofTwoSimultaneousRequestsWithOneIdOrReferenceAtMostOneApplies() throws Exception {
        List<PublicKey> merchants =
                List.of(account.getPublicKey(), CLUSTER.createMerchant().getPublicKey());
        Map<String, BiFunction<Integer, Integer, Object>> bodiesByPath = Map.of(
                TERMINALS,
                (round, index) -> createTerminalChange("race-" + round, 100 + 2 * round + index, "name", "till"),
                MERCHANTS,
                (round, index) -> createChange(
                        "race-%d-%d".formatted(round, index), merchants.get(index), "reference", "race-" + round),
                "/v1/webhooks",
                (round, index) -> createWebhook("race-" + round, index + 1));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int round = 0; round < 5; round++) {
                for (String path : bodiesByPath.keySet()) {
                    String apiKey = path.startsWith("/v1/acquirer") ? acquirerKey : merchantKey;
                    List<Future<Integer>> statuses = new ArrayList<>();
                    for (int gateway : List.of(0, 1)) {
                        Object body = bodiesByPath.get(path).apply(round, gateway);
                        statuses.add(executor.submit(() -> api.postOnce(gateway, apiKey, path, body)));
                    }
                    assertThat(List.of(
                                    statuses.getFirst().get(),
                                    statuses.getLast().get()))
                            .as(path)
                            .isSubsetOf(200, 409, 503)
                            .isNotEqualTo(List.of(200, 200));
                }
            }
        }
    }

    /** It runs last, because it leaves the reversal key revoked. */
    @Test
    @Order(Integer.MAX_VALUE)
    void revocationNeedsNoReversalKey() throws Exception {
        Path keyFile = CLUSTER.getDeployment()
                .getOrganization(Deployment.ACQUIRER_ORGANIZATION)
                .path()
                .resolve("signing.key");
        long height = CLUSTER.runCommand("merchant", "revoke-reversal-key", "--key-file", keyFile, "-o", "json")
                .requireSuccess()
                .parseStdout()
                .get("height")
                .asLong();
        CLUSTER.getLedger().awaitConfirmed(height + 5, ClusterExtension.TIMEOUT);
        Object change = createChange("after revocation", generateKey().getPublicKey(), "name", "x");

        assertThat(api.postOnce(0, acquirerKey, MERCHANTS, change)).isEqualTo(503);
        api.sendRequest(0, acquirerKey, MERCHANTS, createChange("stolen", account.getPublicKey(), "status", "revoked"))
                .requireSuccess();
        api.sendRequest(1, merchantKey, "/v1/payments", null).requireError(401, "unauthenticated", "Authorization");
    }

    private void addPaymentCases() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        PublicKey merchant = account.getPublicKey();
        Payment payment = wallet.pay(new Invoice(merchant, 100, HttpMerchant.issuePaymentId()));
        PaymentId paymentId = payment.spend().paymentId();
        Payment second = CLUSTER.createFundedWallet(100).pay(new Invoice(merchant, 100, paymentId));
        Payment hold = wallet.pay(
                new Invoice(merchant, 100, HttpMerchant.issuePaymentId().toHoldId(3600)));
        String holdId = api.sendRequest(0, merchantKey, "/v1/holds", HttpApiClient.createSubmission(hold))
                .requireSuccess()
                .get("id")
                .asText();
        CLUSTER.issueFunds(merchant, 50);

        addCase(
                "/v1/payments",
                "",
                "200",
                "wrong_payment_id",
                index -> HttpApiClient.createSubmission(index == 0 ? payment : second));
        String refunds = "/v1/payments/{id}/refunds";
        String spendId = payment.id().toString();
        addCase(
                refunds,
                spendId,
                "200",
                "refund_id_reused",
                index -> Map.of("refund_id", "paid", "amount", 10 + index));
        addCase(
                refunds,
                spendId,
                "refund_limit_exceeded",
                "refund_id_reused",
                index -> Map.of("refund_id", "refused", "amount", index == 0 ? 101 : 1));
        addCase(
                "/v1/holds/{id}/capture",
                holdId,
                "200",
                "capture_id_reused",
                index -> Map.of("capture_id", "exit", "amount", 10 + index));
        addCase(
                "/v1/order-references",
                "",
                "200",
                "order_reference_exists",
                index -> Map.of("payment_id", paymentId.toString(), "order_reference", "order " + index));
        addCase(
                "/v1/tips",
                "",
                "200",
                "tip_exists",
                index -> Map.of("payment_id", paymentId.toString(), "amount", 100, "tip_amount", index));
        addCase(
                "/v1/payouts",
                "",
                "200",
                "payout_id_reused",
                index -> BackOfficeTest.signPayout(CLUSTER, account, "paid", wallet.getPublicKey(), 10 + index));
        addCase(
                "/v1/payouts",
                "",
                "insufficient_funds",
                "payout_id_reused",
                index -> BackOfficeTest.signPayout(CLUSTER, account, "refused", wallet.getPublicKey(), 5_000 + index));
        addCase(
                "/v1/redemptions",
                "",
                "200",
                "reference_reused",
                index -> BankSystemTest.signRedemption(CLUSTER, account, "paid", 10 + index));
        addCase("/v1/webhooks", "", "200", "webhook_id_reused", index -> createWebhook("orders", 1 + index));
    }

    private void addAcquirerCases(PublicKey unbound) {
        PublicKey merchant = account.getPublicKey();
        PublicKey successor = CLUSTER.createMerchant().getPublicKey();
        addCase("/v1/acquirer/webhooks", "", "200", "webhook_id_reused", index -> createWebhook("all", 1 + index));
        addCase(
                TERMINALS,
                "",
                "200",
                "request_id_reused",
                index -> createTerminalChange("replace", 50 + index, "replace_key", true));
        addCase(
                MERCHANTS,
                "",
                "200",
                "request_id_reused",
                index -> createChange("name", merchant, "reference", "shop-" + index));
        addCase(
                MERCHANTS,
                "",
                "reference_reused",
                "request_id_reused",
                index -> createChange("taken", successor, "reference", "shop-" + index));
        addCase(
                MERCHANTS,
                "",
                "unknown_merchant",
                "request_id_reused",
                index -> createChange("unbound", index == 0 ? unbound : merchant, "name", "x"));
    }

    private void addCase(
            String template, String pathId, String outcome, String reuseCode, IntFunction<Object> createBody) {
        String apiKey = template.startsWith("/v1/acquirer") ? acquirerKey : merchantKey;
        cases.add(new Case(apiKey, template, pathId, createBody.apply(0), outcome, createBody.apply(1), reuseCode));
    }

    private static Object createChange(String requestId, PublicKey merchant, String field, Object value) {
        return Map.of("request_id", requestId, "merchants", List.of(Map.of("merchant", merchant, field, value)));
    }

    private Object createTerminalChange(String requestId, long terminalId, String field, Object value) {
        return Map.of(
                "request_id",
                requestId,
                "terminals",
                List.of(Map.of("merchant", account.getPublicKey(), "terminal_id", terminalId, field, value)));
    }

    private Object createWebhook(String id, int maxBatchSize) {
        return Map.of("webhook_id", id, "url", receiver.getUrl(), "max_batch_size", maxBatchSize);
    }

    /** Returns "200", or the code or reason of the first error that is not retryable. */
    private String sendUntilFinal(int gateway, Case item, Object body) throws Exception {
        List<String> outcomes = new ArrayList<>();
        ClusterExtension.waitUntil(item.getPath() + " has a final answer", () -> {
            HttpApiClient.Reply reply = api.sendRequest(gateway, item.apiKey(), item.getPath(), body);
            JsonNode error = reply.parseBody().path("error");
            outcomes.add(
                    reply.status() == 200
                            ? "200"
                            : error.path("reason").asText(error.path("code").asText()));
            return !error.path("retryable").asBoolean() || error.has("reason");
        });
        return outcomes.getLast();
    }
}
