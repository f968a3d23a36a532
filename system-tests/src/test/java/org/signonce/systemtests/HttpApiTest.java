package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.HttpApiClient.createSubmission;
import static org.signonce.systemtests.TestRandom.RANDOM;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Invoice;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.terminal.Tap;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.systemtests.HttpApiClient.Reply;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpApiTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(
            ClusterExtension.createSmallTopology().ledgerPartitions(2).build());

    private HttpApiClient api;
    private TokenAuthority tokens;
    private SigningKey merchantKey;
    private String apiKey;

    @BeforeEach
    void createMerchant() throws Exception {
        api = CLUSTER.closeAfterTest(new HttpApiClient(CLUSTER.getDeployment()));
        tokens = new TokenAuthority(CLUSTER.getDeployment().readTokenSecret());
        merchantKey = CLUSTER.createMerchant();
        apiKey = tokens.issueMerchantCredential(merchantKey.getPublicKey()).toApiKey();
    }

    /** Runs last, because it convicts an operator. */
    @Test
    @Order(Integer.MAX_VALUE)
    void everyDocumentedOperationWorksAndTheReportReconciles() throws Exception {
        List<Wallet> wallets = new Shoppers(CLUSTER, 4, 10_000).listWallets();
        List<Payment> payments = IntStream.range(0, 12)
                .mapToObj(index -> signPayment(wallets.get(index % 4), 100 + index))
                .toList();
        String id = post("/v1/payments", createSubmission(payments.getFirst()))
                .requireSuccess()
                .get("id")
                .asText();
        // The batch repeats the first payment.
        var batch = Map.of(
                "payments",
                payments.stream().map(HttpApiClient::createSubmission).toList());
        waitUntil(
                "all are accepted",
                () -> post("/v1/payment-batches", batch)
                        .requireSuccess()
                        .findValues("error")
                        .isEmpty());
        payments.forEach(payment -> CLUSTER.getLedger().awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT));

        var refund = Map.of("refund_id", "=1+1 \"é\"", "amount", 30);
        for (int gateway = 0; gateway < 2; gateway++) {
            JsonNode answer = api.sendRequest(gateway, apiKey, "/v1/payments/" + id + "/refunds", refund)
                    .requireSuccess();
            assertThat(answer.get("refund_id").asText()).isEqualTo(refund.get("refund_id"));
            assertThat(answer.get("status").asText()).isEqualTo("refunded");
            assertThat(answer.get("refunded_amount").asLong()).isEqualTo(30);
            assertThat(reversePayment(apiKey, payments.get(1))
                            .requireSuccess()
                            .get("status")
                            .asText())
                    .isEqualTo("refund_due");
        }
        post("/v1/payments/" + id + "/refunds", Map.of("refund_id", "second", "amount", 71))
                .requireError(409, "refund_limit_exceeded", "amount");
        post("/v1/payments/" + id + "/refunds", Map.of("refund_id", refund.get("refund_id"), "amount", 31))
                .requireError(409, "refund_id_reused", "refund_id");
        assertThat(reversePayment(apiKey, signPayment(wallets.getFirst(), 5))
                        .requireSuccess()
                        .get("status")
                        .asText())
                .isEqualTo("voided");
        List<Map<String, String>> reversals = Stream.of(signPayment(wallets.getFirst(), 6), payments.get(1))
                .map(payment -> Map.of(
                        "payment",
                        HexFormat.of().formatHex(payment.encode()),
                        "payment_id",
                        payment.spend().paymentId().toString()))
                .toList();
        var misnamed = Map.of(
                "payment",
                HexFormat.of().formatHex(payments.get(2).encode()),
                "payment_id",
                reversals.getFirst().get("payment_id"));
        JsonNode results = post(
                        "/v1/reversal-batches",
                        Map.of("reversals", List.of(reversals.getFirst(), misnamed, reversals.getLast())))
                .requireSuccess()
                .get("results");
        assertThat(Stream.of("/0/payment/status", "/1/error/code", "/2/payment/status")
                        .map(pointer -> results.at(pointer).asText()))
                .containsExactly("voided", "wrong_payment_id", "refund_due");
        assertThat(post("/v1/reversal-batches", Map.of("reversals", List.of(misnamed)))
                        .requireSuccess()
                        .findValues("error"))
                .hasSize(1);
        assertThat(get("/v1/payments/" + id)
                        .requireSuccess()
                        .get("refunded_amount")
                        .asLong())
                .isEqualTo(30);
        var transfer = new Operation.Transfer(wallets.getFirst().getPublicKey(), 7);
        assertThat(CLUSTER.getLedger()
                        .submit(CLUSTER.getLedger().sign(transfer, merchantKey))
                        .outcome())
                .as("a transfer of payments inside their reversal window")
                .isEqualTo(Outcome.INSUFFICIENT_FUNDS);
        CLUSTER.issueFunds(merchantKey.getPublicKey(), 10);
        waitUntil(
                "the issue is credited",
                () -> get("/v1/settlement")
                                .requireSuccess()
                                .get("available_balance")
                                .asLong()
                        == 10);
        CLUSTER.getLedger().apply(transfer, merchantKey);

        long expectedBalance =
                payments.stream().mapToLong(payment -> payment.spend().amount()).sum() - 30 - 101 + 10 - 7;
        waitUntil(
                "the refunds are paid",
                () -> CLUSTER.getLedger().getAccount(merchantKey.getPublicKey()).balance() == expectedBalance);
        JsonNode settlement = get("/v1/settlement").requireSuccess();
        assertThat(settlement.get("balance").asLong()).isEqualTo(expectedBalance);
        assertThat(settlement.get("reserved_balance").asLong()).isEqualTo(expectedBalance - 3);
        long lastHeight = settlement.get("sealed_height").asLong() + 2;
        waitUntil(
                "the last batch is confirmed",
                () -> get("/v1/settlement/report?to_height=" + lastHeight).status() == 200);
        List<Map<String, String>> report = readReport(0, 1, lastHeight);
        assertReconciles(report, expectedBalance);
        List<JsonNode> listed = api.listPayments(0, apiKey, 5);
        assertThat(get("/v1/payments?limit=5").requireSuccess().get("payments")).hasSize(5);
        assertThat(listed)
                .map(payment -> Hash.fromHex(payment.get("spend_id").asText()))
                .containsExactlyInAnyOrderElementsOf(
                        payments.stream().map(Payment::id).toList());

        NodeSpec replaced = CLUSTER.getDeployment().listNodes(Role.GATEWAY).get(2);
        CLUSTER.getCluster().wipeNode(replaced);
        CLUSTER.getCluster().startAll(_ -> {});
        assertThat(readReport(2, 1, lastHeight)).isEqualTo(report);
        assertThat(api.listPayments(2, apiKey, 5)).isEqualTo(listed);

        // BackOfficeTest checks the answers of these.
        get("/v1/events").requireSuccess();
        get("/v1/committees").requireSuccess();
        post("/v1/order-references", Map.of("payment_id", "1-" + "0".repeat(32), "order_reference", "a"))
                .requireSuccess();
        post("/v1/tips", Map.of("payment_id", "1-" + "0".repeat(32), "amount", 5, "tip_amount", 1))
                .requireSuccess();
        post(
                        "/v1/payouts",
                        BackOfficeTest.signPayout(
                                CLUSTER, merchantKey, "a", wallets.getFirst().getPublicKey(), 3))
                .requireSuccess();
        // BankSystemTest checks the answers of these.
        CLUSTER.issueFunds(merchantKey.getPublicKey(), 1);
        post("/v1/redemptions", BankSystemTest.signRedemption(CLUSTER, merchantKey, "a", 1))
                .requireSuccess();
        get("/v1/redemptions?reference=a").requireSuccess();
        // OfflineGateSystemTest checks the answers of these.
        get("/v1/offline-policy").requireSuccess();
        get("/v1/double-spends").requireSuccess();
        post("/v1/deferred-batches", OfflineGateSystemTest.createBatch(payments.getFirst()))
                .requireSuccess();
        assertEvidenceIsStreamed(payments.getFirst().spend());
        new HoldApiScenario(CLUSTER, api).runRequests();
        assertThat(api.getSuccessfulOperationIds())
                .containsExactlyInAnyOrderElementsOf(HttpApiClient.DOCUMENT.listOperationIds(""));
    }

    @Test
    void otherMerchantsAndTerminalsCannotSeeOrChangeAPayment() throws Exception {
        Payment payment = signPayment(CLUSTER.createFundedWallet(1_000), 280);
        String terminalKey =
                tokens.issueTerminalCredential(merchantKey.getPublicKey(), 1).toApiKey();
        String otherTerminalKey =
                tokens.issueTerminalCredential(merchantKey.getPublicKey(), 2).toApiKey();
        String otherMerchantKey = tokens.issueMerchantCredential(
                        CLUSTER.createMerchant().getPublicKey())
                .toApiKey();
        String path = "/v1/payments/"
                + api.sendRequest(0, terminalKey, "/v1/payments", createSubmission(payment))
                        .requireSuccess()
                        .get("id")
                        .asText();
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT);
        var refund = Map.of("refund_id", "a", "amount", 1);

        for (String key : List.of(otherTerminalKey, otherMerchantKey)) {
            api.sendRequest(0, key, path, null).requireError(404, "payment_not_found", "id");
            reversePayment(key, payment).requireError(404, "payment_not_found", "id");
        }
        api.sendRequest(0, otherMerchantKey, path + "/refunds", refund).requireError(404, "payment_not_found", "id");
        api.sendRequest(0, otherMerchantKey, "/v1/payments", createSubmission(payment))
                .requireError(402, "wrong_payee", "payment");
        assertThat(api.sendRequest(0, otherMerchantKey, "/v1/payments", null)
                        .requireSuccess()
                        .get("payments"))
                .isEmpty();
        api.sendRequest(0, terminalKey, path + "/refunds", refund)
                .requireError(403, "merchant_key_required", "Authorization");
        assertThat(api.listPayments(0, otherTerminalKey, 10)).isEmpty();
        for (String merchantPath : List.of("/v1/payments?terminal_id=2", "/v1/settlement", "/v1/settlement/report")) {
            api.sendRequest(0, terminalKey, merchantPath, null)
                    .requireError(403, "merchant_key_required", "Authorization");
        }
        for (String key : List.of("so1", terminalKey.replace("_1_", "_merchant_"))) {
            api.sendRequest(0, key, path, null).requireError(401, "unauthenticated", "Authorization");
        }
        JsonNode unchanged = api.sendRequest(0, terminalKey, path, null).requireSuccess();
        assertThat(unchanged.get("status").asText()).isEqualTo("confirmed");
        assertThat(unchanged.get("refunded_amount").asLong()).isZero();
    }

    @Test
    void revokedKeyIsRefusedByEveryGatewayAndItsReplacementReversesItsPayments() throws Exception {
        PublicKey merchant = merchantKey.getPublicKey();
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        Payment payment = signPayment(wallet, 280);
        GatewayCredential revoked = tokens.issueTerminalCredential(merchant, 1);
        String path = "/v1/payments/"
                + api.sendRequest(0, revoked.toApiKey(), "/v1/payments", createSubmission(payment))
                        .requireSuccess()
                        .get("id")
                        .asText();

        CLUSTER.runCommand("merchant", "revoke-key", "--merchant", merchant, "--terminal", 1)
                .requireSuccess();
        List<NodeSpec> gateways = CLUSTER.getDeployment().listNodes(Role.GATEWAY);
        CLUSTER.getCluster().restartGracefully(gateways.subList(0, 1), _ -> {});
        api.sendRequest(0, revoked.toApiKey(), path, null).requireError(401, "unauthenticated", "Authorization");
        for (int gatewayIndex : List.of(1, 2)) {
            waitUntil(
                    "the key is refused",
                    () -> api.sendRequest(gatewayIndex, revoked.toApiKey(), path, null)
                                    .status()
                            == 401);
        }
        Terminal terminal = CLUSTER.closeAfterTest(
                Terminal.open(CLUSTER.getNetwork(), CLUSTER.createDirectory("terminal"), revoked));
        Tap tap = terminal.beginTap(5);
        assertThat(terminal.submit(tap, wallet.pay(tap.getInvoice()), ClusterExtension.TAP_TIMEOUT)
                        .refusal())
                .isEqualTo(RefusalCode.UNAUTHENTICATED);

        String replacement = CLUSTER.runCommand("merchant", "api-key", "--merchant", merchant, "--terminal", 1)
                .requireSuccess()
                .stdout()
                .strip();
        reversePayment(replacement, payment).requireSuccess();
        get(path).requireSuccess();
    }

    /** An exception after a request's validation would halt the gateway. */
    @Test
    void extremeValuesAreAnswered() throws Exception {
        Payment payment = signPayment(CLUSTER.createFundedWallet(1_000), 280);
        String path = "/v1/payments/"
                + post("/v1/payments", createSubmission(payment))
                        .requireSuccess()
                        .get("id")
                        .asText();
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT);

        String largest = "9".repeat(18);
        for (String cursor :
                List.of("0-0-0", "1-999999999-0", largest + "-999999999-" + largest, largest + "-0-" + largest)) {
            get("/v1/payments?cursor=" + cursor).requireError(400, "invalid_parameter", "cursor");
        }
        get("/v1/settlement/report?from_height=" + largest).requireError(409, "batch_not_confirmed", "from_height");
        post(path + "/refunds", Map.of("refund_id", "a", "amount", 1L << 53))
                .requireError(400, "invalid_parameter", "amount");
        post(path + "/refunds", Map.of("refund_id", "a", "amount", (1L << 53) - 1))
                .requireError(409, "refund_limit_exceeded", "amount");
        // UTF-8 has no encoding of an unpaired surrogate, so two such IDs would name one refund.
        post(path + "/refunds", "{\"refund_id\": \"\\ud800\", \"amount\": 1}")
                .requireError(400, "invalid_parameter", "refund_id");
        post(path + "/refunds", Map.of("refund_id", Character.toString(0x1F600).repeat(255), "amount", 1))
                .requireSuccess();
        assertThat(post("/v1/payment-batches", "{\"payments\": [null, 1, {\"\\u0000\": 1}]}")
                        .requireSuccess()
                        .findValues("error"))
                .hasSize(3);

        Spend paid = payment.spend();
        var inputs = List.of(new Input(paid.id(), Long.MAX_VALUE - (1L << 53) + 1, (1L << 53) - 1));
        var unknown = new Spend(
                CLUSTER.getNetwork().parameters().networkId(),
                paid.owner(),
                (1 << 24) - 1,
                inputs,
                paid.payee(),
                paid.paymentId());
        var forged = new Payment(unknown.sign(merchantKey), payment.locks());
        String unknownPath =
                "/v1/payments/pay_" + Base64.getUrlEncoder().withoutPadding().encodeToString(unknown.encode());
        get(unknownPath).requireError(404, "payment_not_found", "id");
        assertThat(post("/v1/payments/" + unknown.id() + "/refunds", Map.of("refund_id", "a", "amount", 1))
                        .status())
                .as("the status of not_settled")
                .isEqualTo(409);
        post("/v1/payments", createSubmission(forged)).requireError(402, "unknown_committee", "payment");
        assertThat(reversePayment(apiKey, forged).status()).isEqualTo(402);
        assertThat(post(unknownPath + "/refunds", Map.of("refund_id", "a", "amount", 1))
                        .status())
                .isIn(402, 409);
    }

    @Test
    void conflictIsRefusedAndItsReversalIsReported() throws Exception {
        Shoppers shoppers = new Shoppers(CLUSTER, 1, 1_000);
        Payment voted = signPayment(shoppers.listWallets().getFirst(), 280);
        Payment raced = shoppers.createConflict(voted, merchantKey.getPublicKey(), PaymentId.createRandom(1, RANDOM));
        Map<String, Object> submission = createSubmission(voted);
        submission.put("extra_votes", 2);
        post("/v1/payments", submission).requireSuccess();

        post("/v1/payments", createSubmission(raced)).requireError(402, "conflict", "payment");
        reversePayment(apiKey, raced).requireSuccess();
        post("/v1/payments", createSubmission(raced)).requireError(402, "reversed", "payment");
    }

    @Test
    void conflictThatOneOperatorNamesIsPendingWithItsReason() throws Exception {
        Shoppers shoppers = new Shoppers(CLUSTER, 1, 1_000);
        Payment payment = signPayment(shoppers.listWallets().getFirst(), 280);
        try (var probe = new VoteProbe(
                CLUSTER.getNetwork(),
                CLUSTER.getDeployment().listOperatorNames().getFirst())) {
            assertThat(probe.requestFinalAnswers(shoppers.createConflicts(List.of(payment))))
                    .containsExactly(VoteProbe.VOTED);
        }
        Map<String, Object> submission = createSubmission(payment);
        submission.put("extra_votes", 2);

        var response = post("/v1/payments", submission);

        response.requireError(504, "pending", null);
        assertThat(response.parseBody().at("/error/reason").asText()).isEqualTo("conflict");
        post("/v1/payments", createSubmission(payment)).requireSuccess();
    }

    /** The guarantors hold another spend of the range, which is how they see a spend whose identity they have forgotten. */
    @Test
    void settledPaymentIsAcceptedAgainAlthoughGuarantorsRefuseIt() throws Exception {
        Shoppers shoppers = new Shoppers(CLUSTER, 1, 1_000);
        Payment payment = signPayment(shoppers.listWallets().getFirst(), 280);
        for (String operatorName : CLUSTER.getDeployment().listOperatorNames()) {
            try (var probe = new VoteProbe(CLUSTER.getNetwork(), operatorName)) {
                assertThat(probe.requestFinalAnswers(shoppers.createConflicts(List.of(payment))))
                        .containsExactly(VoteProbe.VOTED);
            }
        }
        post("/v1/payments", createSubmission(payment)).requireError(402, "conflict", "payment");
        List<Vote> votes = IntStream.range(0, 3)
                .mapToObj(index -> Vote.sign(
                        CLUSTER.getNetwork().parameters().networkId(),
                        payment.id(),
                        CLUSTER.getDeployment().readOperatorKey(index)))
                .toList();
        ProductionEnvironment submitter = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("submitter", CLUSTER.getNetwork()).build());
        submitter
                .<CallResult<List<Decision>>>await(done -> new LedgerClient(submitter, CLUSTER.getNetwork())
                        .submitCertificates(List.of(new Certificate(payment.signedSpend(), votes)), done))
                .getOrThrow();

        assertThat(post("/v1/payments", createSubmission(payment))
                        .requireSuccess()
                        .get("status")
                        .asText())
                .isEqualTo("accepted");
    }

    @Test
    void invalidRequestsNameTheirParameter() throws Exception {
        Payment payment = signPayment(CLUSTER.createFundedWallet(1_000), 280);
        submitWithField(payment, "amount", 281).requireError(402, "wrong_amount", "amount");
        submitWithField(payment, "payment_id", "1-" + "0".repeat(32))
                .requireError(402, "wrong_payment_id", "payment_id");
        for (var field : List.of(
                Map.entry("amount", 2.5),
                Map.entry("amount", "280"),
                Map.entry("payment", "01"),
                Map.entry("payment", "xy"),
                Map.entry("payment_id", "1-2"),
                Map.entry("timeout_millis", 0),
                Map.entry("price", 280))) {
            submitWithField(payment, field.getKey(), field.getValue())
                    .requireError(400, "invalid_parameter", field.getKey());
        }
        for (String body : List.of("", "[]", "{", "{\"amount\": 1, \"amount\": 1}", "[".repeat(5_000))) {
            post("/v1/payments", body).requireError(400, "malformed_request", null);
        }
        post("/v1/payments", " ".repeat((1 << 20) + 1)).requireError(413, "body_too_large", null);
        post("/v1/reversal-batches", " ".repeat(2 << 20) + "{\"reversals\": [{}]}")
                .requireSuccess();
        post("/v1/reversal-batches", " ".repeat((4 << 20) + 1)).requireError(413, "batch_too_large", null);
        get("/v1/payments?limit=101").requireError(400, "invalid_parameter", "limit");
        get("/v1/payments?cursor=x").requireError(400, "invalid_parameter", "cursor");
        get("/v1/payments/pay_AAAA").requireError(400, "invalid_parameter", "id");
        get("/v1/settlement/report?to_height=999999999").requireError(409, "batch_not_confirmed", "to_height");
        get("/v2").requireError(404, "route_not_found", null);
        assertThat(HttpApiClient.DOCUMENT.listErrorCodes())
                .containsAll(Stream.of(RefusalCode.values())
                        .map(RefusalCode::getExternalName)
                        .toList());
    }

    @Test
    void pipelinedRequestsAreAnsweredInOrder() throws Exception {
        NodeSpec gateway = CLUSTER.getDeployment().listNodes(Role.GATEWAY).getFirst();
        String head = "GET %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer " + apiKey + "\r\nConnection: %s\r\n\r\n";
        String requests = head.formatted("/v1/settlement", "keep-alive")
                + head.formatted("/v1/payments?limit=%zz", "keep-alive")
                + head.formatted("/v1/payments", "close");
        try (Socket socket = HttpApiClient.createTlsContext(CLUSTER.getDeployment())
                .getSocketFactory()
                .createSocket(gateway.host(), gateway.servicePort())) {
            socket.getOutputStream().write(requests.getBytes(StandardCharsets.US_ASCII));
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                    .containsSubsequence("confirmed_height", "malformed_request", "{\"payments\":[]}");
        }
    }

    @Test
    void streamsAreLimitedPerMerchantAndFreedOnDisconnection() throws Exception {
        List<Stream<String>> streams = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            streams.add(api.openEvidenceStream(1, apiKey, "none"));
        }
        assertThat(api.probeEvidenceStream(1, apiKey)).isEqualTo(503);

        streams.forEach(Stream::close);
        waitUntil("a stream is admitted", () -> api.probeEvidenceStream(1, apiKey) == 200);
    }

    private void assertReconciles(List<Map<String, String>> report, long expectedBalance) throws Exception {
        assertThat(report.getFirst())
                .containsEntry("type", "closing_balance")
                .containsEntry("balance", Long.toString(expectedBalance));
        assertThat(report.getLast()).containsEntry("type", "opening_balance").containsEntry("balance", "0");
        assertThat(report.stream()
                        .mapToLong(row -> Long.parseLong(row.get("amount")))
                        .sum())
                .isEqualTo(expectedBalance);
        assertThat(report)
                .filteredOn(row -> !"payment".equals(row.get("type")))
                .map(row -> row.get("type") + " " + row.get("amount"))
                .containsExactlyInAnyOrder(
                        "closing_balance 0",
                        "refund_paid -30",
                        "refund_paid -101",
                        "issue 10",
                        "transfer_sent -7",
                        "opening_balance 0");

        long middleHeight = Long.parseLong(report.get(report.size() / 2).get("height"));
        List<Map<String, String>> older = readReport(1, 1, middleHeight);
        List<Map<String, String>> newer =
                readReport(1, middleHeight + 1, Long.parseLong(report.getFirst().get("height")));
        assertThat(newer.getLast().get("balance")).isEqualTo(older.getFirst().get("balance"));
        assertThat(Stream.concat(
                        newer.stream().limit(newer.size() - 1), older.stream().skip(1)))
                .isEqualTo(report);
    }

    private void assertEvidenceIsStreamed(Spend paid) throws Exception {
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        SigningKey operatorKey = CLUSTER.getDeployment().readOperatorKey(0);
        ProductionEnvironment reporter = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("reporter", CLUSTER.getNetwork()).build());
        String lastEventId = "none";
        for (int nonce = 0; nonce < 2; nonce++) {
            Spend other = new Spend(
                    networkId,
                    paid.owner(),
                    paid.committeeId(),
                    paid.inputs(),
                    paid.payee(),
                    new PaymentId(1, 2, nonce));
            var evidence = new Evidence.DoubleVote(
                    paid,
                    Vote.sign(networkId, paid.id(), operatorKey),
                    other,
                    Vote.sign(networkId, other.id(), operatorKey));
            try (Stream<String> lines = api.openEvidenceStream(0, apiKey, lastEventId)) {
                reporter.<CallResult<Decision>>await(
                                done -> new LedgerClient(reporter, CLUSTER.getNetwork()).submitEvidence(evidence, done))
                        .getOrThrow();
                List<String> event = lines.filter(line -> !line.isEmpty() && !line.startsWith(":"))
                        .limit(3)
                        .toList();
                lastEventId = event.getFirst().substring("id: ".length());
                assertThat(event.get(1)).isEqualTo("event: evidence");
                JsonNode data = Json.parse("event", event.get(2).substring("data: ".length()), JsonNode.class);
                HttpApiClient.DOCUMENT.checkValue("/components/schemas/Evidence", data);
                assertThat(data.get("evidence").asText())
                        .isEqualTo(HexFormat.of().formatHex(evidence.encode()));
            }
        }
    }

    private List<Map<String, String>> readReport(int gatewayIndex, long fromHeight, long toHeight) throws Exception {
        return api.readReport(gatewayIndex, apiKey, "?from_height=%d&to_height=%d".formatted(fromHeight, toHeight));
    }

    private Payment signPayment(Wallet wallet, long amount) {
        return wallet.pay(new Invoice(merchantKey.getPublicKey(), amount, PaymentId.createRandom(1, RANDOM)));
    }

    private Reply submitWithField(Payment payment, String name, Object value) throws Exception {
        Map<String, Object> submission = createSubmission(payment);
        submission.put(name, value);
        return post("/v1/payments", submission);
    }

    private Reply reversePayment(String key, Payment payment) throws Exception {
        return api.sendRequest(
                0,
                key,
                "/v1/reversals",
                HttpApiClient.createReversal(payment, payment.spend().paymentId()));
    }

    private Reply get(String path) throws Exception {
        return api.sendRequest(0, apiKey, path, null);
    }

    private Reply post(String path, Object body) throws Exception {
        return api.sendRequest(0, apiKey, path, body);
    }
}
