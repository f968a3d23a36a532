package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.StoredRevocations;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PayoutTransfers;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.RefundIds;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
class BackOfficeTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .operators(3)
            .committeeSize(3)
            .ledgerPartitions(2)
            .ledgerMirrors(false)
            .build());

    private HttpMerchant merchant;

    @BeforeEach
    void createMerchant() throws Exception {
        merchant = new HttpMerchant(CLUSTER);
    }

    static Map<String, Object> signPayout(
            ClusterExtension cluster, SigningKey key, String payoutId, PublicKey recipient, long amount) {
        NetworkId networkId = cluster.getNetwork().parameters().networkId();
        SignedOperation signed = SignedOperation.sign(
                networkId,
                new Operation.Transfer(recipient, amount),
                PayoutTransfers.computeNonce(networkId, payoutId),
                key);
        String signature = HexFormat.of().formatHex(signed.signature().encode());
        return Map.of(
                "payout_id",
                payoutId,
                "transfers",
                List.of(Map.of("recipient", recipient, "amount", amount, "signature", signature)));
    }

    @Test
    void everyTapIsFoundFollowedAndReconciledWithItsOrder() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        Payment paid = merchant.signPayment(wallet, 280);
        Payment failed = merchant.signPayment(wallet, 100);
        PaymentId paidId = paid.spend().paymentId();
        Map<String, Object> submission = HttpApiClient.createSubmission(paid);
        submission.put("order_reference", "=1+1, \"é\"");
        waitUntil(
                "the acceptance has the reference",
                () -> merchant.call("/v1/payments", submission).requireSuccess().has("order_reference"));
        CLUSTER.getLedger().awaitConfirmed(paid.spend(), ClusterExtension.TIMEOUT);
        Path cursorFile = CLUSTER.createDirectory("office").resolve("cursor");
        assertThat(readEvents("--cursor-file", cursorFile)).containsExactly("received 280");

        for (String refundId : List.of("first", "second", "first")) {
            runCommand("refund", paidId, "--amount", 30, "--refund-id", refundId)
                    .requireSuccess();
        }
        merchant.reverseTap(paid, paidId).requireSuccess();
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));
        CLUSTER.getCluster().startAll(_ -> {});
        assertThat(readEvents("--cursor-file", cursorFile))
                .containsExactly("refunded 30", "refunded 30", "reversed 220");
        assertThat(readEvents("--cursor-file", cursorFile)).isEmpty();
        merchant.reverseTap(failed, failed.spend().paymentId()).requireSuccess();

        JsonNode payment = merchant.get("/v1/payments/" + paidId);
        assertThat(payment).isEqualTo(merchant.get("/v1/payments/" + paid.id()));
        assertThat(HttpMerchant.summarizePayment(payment)).containsExactly("refund_due", 280, 280, 0);
        assertThat(payment.findValuesAsText("refund_id")).containsExactly("first", "second");
        assertThat(runCommand("payment", failed.spend().paymentId())
                        .requireSuccess()
                        .stdout())
                .contains("voided");
        assertThat(readEvents("--type", "reversed")).containsExactlyInAnyOrder("reversed 220", "reversed 0");
        merchant.call("/v1/payments/" + failed.id() + "/refunds", Map.of("refund_id", "a", "amount", 1))
                .requireError(409, "refund_limit_exceeded", "amount");
        merchant.call("/v1/order-references", Map.of("payment_id", paidId.toString(), "order_reference", "other"))
                .requireError(409, "order_reference_exists", "order_reference");
        String time = payment.get("ledger_time").asText();
        assertThat(merchant.get("/v1/payments?from=" + time).findValuesAsText("order_reference"))
                .containsExactly("=1+1, \"é\"");
        assertThat(merchant.get("/v1/payments?to=" + time).get("payments")).isEmpty();
        assertThat(readEvents("--to", time)).isEmpty();

        waitUntil(
                "the repayments are confirmed",
                () -> readReport("?from=" + time).size() == 6);
        assertThat(readReport("?from=" + time))
                .filteredOn(row -> paidId.toString().equals(row.get("payment_id")))
                .allMatch(row -> "'=1+1, \"é\"".equals(row.get("order_reference")))
                .map(row -> row.get("amount") + " " + row.get("cause") + " " + row.get("refund_id"))
                .containsExactlyInAnyOrder("280  ", "-30 refund first", "-30 refund second", "-220 reversal ");
        assertHiddenFromOthers(paid);
    }

    @Test
    void reportTellsAReversalFromAnEqualRefundAndEscapesUnicodeSpace() throws Exception {
        Payment payment = merchant.signPayment(CLUSTER.createFundedWallet(1_000), 1_000);
        PaymentId paymentId = payment.spend().paymentId();
        merchant.acceptPayment(payment);
        merchant.call(
                        "/v1/order-references",
                        Map.of("payment_id", paymentId.toString(), "order_reference", "\u2003=1+1"))
                .requireSuccess();
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT);
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        List<SignedOperation> sameBatch = List.of(
                SignedOperation.sign(networkId, new Operation.Refund(payment.spend(), 500), 1, merchant.key),
                SignedOperation.sign(networkId, new Operation.Reverse(payment.spend()), 0, merchant.key));
        try (var environment =
                ProductionEnvironment.builder("merchant", CLUSTER.getNetwork()).build()) {
            environment
                    .<CallResult<List<Decision>>>await(
                            callback -> new LedgerClient(environment, CLUSTER.getNetwork(), ClusterExtension.TIMEOUT)
                                    .submitOperations(sameBatch, callback))
                    .getOrThrow();
        }

        waitUntil("the repayments are confirmed", () -> readReport("").size() == 5);
        assertThat(readReport(""))
                .filteredOn(row -> "refund_paid".equals(row.get("type")))
                .allMatch(row -> "'\u2003=1+1".equals(row.get("order_reference")))
                .map(row -> row.get("cause"))
                .containsExactlyInAnyOrder("refund", "reversal");
    }

    @Test
    void payoutPaysOnceAndOnlyWhatTheMerchantSigned() throws Exception {
        Path directory = CLUSTER.createDirectory("payout");
        Path keyFile = directory.resolve("merchant.key");
        AtomicFiles.writePrivate(keyFile, HexFormat.of().formatHex(merchant.key.exportSeed()));
        PublicKey first = ClusterExtension.generateKey().getPublicKey();
        PublicKey second = ClusterExtension.generateKey().getPublicKey();
        Path file = directory.resolve("payout.csv");
        Object[] command = {"payout", "--key-file", keyFile, "--payout-id", "week 1", "--file", file};
        for (String amount : List.of("1,250", "12.50", "-1", "")) {
            Files.writeString(file, "recipient,amount\n" + first.toChecksummedHex() + "," + amount);
            assertThat(runCommand(command).stderr()).contains("payout.csv, row 2");
        }
        Files.writeString(
                file,
                "\uFEFFName;Amount;Recipient\r\n\"A; B\";70;%s\r\n;;\r\nC; 30 ;%s"
                        .formatted(first.toChecksummedHex(), second.toChecksummedHex()));
        Object[] unfunded = {"payout", "--key-file", keyFile, "--payout-id", "week 0", "--file", file};
        CLUSTER.issueFunds(merchant.key.getPublicKey(), 99);
        assertThat(runCommand(unfunded).stderr())
                .contains("nothing was paid: the payout needs 100, and 99 is available");

        CLUSTER.issueFunds(merchant.key.getPublicKey(), 11);
        assertThat(runCommand(unfunded).stderr()).contains("This payout_id stays refused");
        assertThat(runCommand(command).requireSuccess().stdout()).contains("Paid 100 to 2");
        assertThat(runCommand(command).requireSuccess().stdout()).contains("nothing was paid twice");

        merchant.call("/v1/payouts", signPayout(CLUSTER, merchant.key, "week 1", first, 5))
                .requireError(409, "payout_id_reused", "payout_id");
        merchant.call("/v1/payouts", signPayout(CLUSTER, ClusterExtension.generateKey(), "other", first, 5))
                .requireError(400, "invalid_parameter", "signature");
        assertThat(merchant.get("/v1/settlement").get("available_balance").asLong())
                .isEqualTo(10);
        waitUntil(
                "both are paid",
                () -> CLUSTER.getLedger().getAccount(first).balance() == 70
                        && CLUSTER.getLedger().getAccount(second).balance() == 30);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void revocationEndsStreamsAndSurvivesAnOutdatedList(boolean isDiskNew) throws Exception {
        PublicKey account = merchant.key.getPublicKey();
        HttpApiClient api = CLUSTER.closeAfterTest(new HttpApiClient(CLUSTER.getDeployment()));
        var tokens = new TokenAuthority(CLUSTER.getDeployment().readTokenSecret());
        Deployment deployment = CLUSTER.getDeployment();
        List<NodeSpec> gateways = deployment.listNodes(Role.GATEWAY);
        TokenFiles files = TokenFiles.ofAcquirer(deployment);
        Object[] revoke = {"merchant", "revoke-key", "--merchant", account, "--terminal", 7};
        String revoked = tokens.issueTerminalCredential(account, 7).toApiKey();
        try (Stream<String> lines = api.openEvidenceStream(0, revoked, "none")) {
            CompletableFuture<Long> end = CompletableFuture.supplyAsync(lines::count, Thread::startVirtualThread);
            CLUSTER.runCommand(revoke).requireSuccess();
            waitUntil("the stream ends", end::isDone);
        }
        String replacement =
                files.readAuthority().issueTerminalCredential(account, 7).toApiKey();

        files.writeRevocations(List.of());
        gateways.forEach(node ->
                TokenFiles.ofDirectory(deployment.getNodeDirectory(node)).writeRevocations(List.of()));
        CLUSTER.getCluster().stopNodes(gateways);
        if (isDiskNew) {
            Files.deleteIfExists(TokenFiles.ofDirectory(deployment.getDataDirectory(gateways.get(1)))
                    .getRevocationFile());
        } else {
            new StoredRevocations(deployment.getDataDirectory(gateways.get(1))).writeList(List.of());
        }
        CLUSTER.getCluster().startNode(gateways.get(1));
        var isolatedStatus = new AtomicInteger();
        waitUntil("the gateway answers", () -> {
            try {
                isolatedStatus.set(api.probeEvidenceStream(1, revoked));
                return true;
            } catch (IOException notListening) {
                return false;
            }
        });
        assertThat(isolatedStatus.get()).isEqualTo(503);
        CLUSTER.getCluster().startAll(_ -> {});

        assertThat(api.probeEvidenceStream(0, revoked)).isEqualTo(401);
        waitUntil("a peer learns the list", () -> api.probeEvidenceStream(1, replacement) == 200);
        assertThat(CLUSTER.runCommand(revoke).requireSuccess().stdout()).contains("Revoked.");
        for (int gatewayIndex = 0; gatewayIndex < gateways.size(); gatewayIndex++) {
            assertThat(api.probeEvidenceStream(gatewayIndex, replacement)).isEqualTo(401);
        }
        assertThat(CLUSTER.runCommand(
                                "merchant",
                                "revoke-key",
                                "--token-secret",
                                files.secretFile(),
                                "--merchant",
                                ClusterExtension.generateKey().getPublicKey())
                        .stderr())
                .contains("is no merchant of this acquirer");
    }

    @Test
    void apiKeyIsIssuedOnlyForAMerchant() {
        PublicKey account = ClusterExtension.generateKey().getPublicKey();

        CommandResult refusal = CLUSTER.runCommand("merchant", "api-key", "--merchant", account);

        assertThat(refusal.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(refusal.stderr()).contains("is no merchant of this acquirer");
        assertThat(refusal.stdout()).isEmpty();
        CLUSTER.runCommand("merchant", "api-key", "--merchant", account, "--offline")
                .requireSuccess();
        assertThat(CLUSTER.runCommand("merchant", "api-key", "--merchant", merchant.key.getPublicKey())
                        .requireSuccess()
                        .stderr())
                .isEmpty();
    }

    @Test
    void idWithAnInvisibleCharacterIsRefusedUnlessItIsStored() throws Exception {
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        PublicKey account = merchant.key.getPublicKey();
        PublicKey recipient = ClusterExtension.generateKey().getPublicKey();
        CLUSTER.issueFunds(account, 100);
        Terminal terminal = CLUSTER.openTerminal(account);
        Spend spend = JoinNetworkTest.payUntilAccepted(CLUSTER.createFundedWallet(1_000), terminal)
                .spend();
        String refundPath = "/v1/payments/" + spend.id() + "/refunds";
        String storedId = "stored\u00A0";
        var storedRefund = new RefundRequest(
                new TokenAuthority(CLUSTER.getDeployment().readTokenSecret()).issueMerchantCredential(account),
                spend,
                RefundIds.hashText(networkId, storedId),
                1);
        waitUntil("the refund is stored", () -> terminal.refund(storedRefund).refusal() == null);
        waitUntil(
                "the refund is listed", () -> !readEvents("--type", "refunded").isEmpty());
        long nonce = PayoutTransfers.computeNonce(networkId, storedId);
        var transfer = SignedOperation.sign(networkId, new Operation.Transfer(recipient, 5), nonce, merchant.key);
        CLUSTER.getLedger()
                .apply(
                        new Operation.AddNote(
                                account,
                                PayoutTransfers.createSubject(nonce),
                                PayoutTransfers.computeDigest(networkId, List.of(transfer))),
                        CLUSTER.getDeployment().readReversalKey());

        for (String id : List.of("week-1\u00A0", " week-1", "week-1\r", "week\u200B-1", "week-\uFFFD")) {
            merchant.call("/v1/payouts", signPayout(CLUSTER, merchant.key, id, recipient, 5))
                    .requireError(400, "invalid_parameter", "payout_id");
            merchant.call(refundPath, Map.of("refund_id", id, "amount", 1))
                    .requireError(400, "invalid_parameter", "refund_id");
        }

        assertThat(merchant.call(refundPath, Map.of("refund_id", storedId, "amount", 1))
                        .requireSuccess()
                        .get("refunded_amount")
                        .asLong())
                .isEqualTo(1);
        for (String id : List.of(storedId, "semaine\u00A0é")) {
            merchant.call("/v1/payouts", signPayout(CLUSTER, merchant.key, id, recipient, 5))
                    .requireSuccess();
        }
    }

    @Test
    void transferOfAnUnparsedPayoutCannotBeReplayed() throws Exception {
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        PublicKey recipient = ClusterExtension.generateKey().getPublicKey();
        CLUSTER.issueFunds(merchant.key.getPublicKey(), 5);
        Map<String, Object> body = new HashMap<>(signPayout(CLUSTER, merchant.key, "unparsed", recipient, 5));
        body.put("memo", "a");
        merchant.call("/v1/payouts", body).requireError(400, "invalid_parameter", "memo");
        SignedOperation transfer = SignedOperation.sign(
                networkId,
                new Operation.Transfer(recipient, 5),
                PayoutTransfers.computeNonce(networkId, "unparsed"),
                merchant.key);
        ProductionEnvironment proxy = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("proxy", CLUSTER.getNetwork()).build());

        CallResult<Decision> replay = proxy.await(
                callback -> new LedgerClient(proxy, CLUSTER.getNetwork()).submitOperation(transfer, callback));

        assertThat(replay).extracting("code").isEqualTo(ErrorCode.FAILED_PRECONDITION);
    }

    @Test
    void invalidPayoutUsesUpItsIdUnlessThatIsPaid() throws Exception {
        PublicKey recipient = ClusterExtension.generateKey().getPublicKey();
        CLUSTER.issueFunds(merchant.key.getPublicKey(), 100);
        Map<String, Object> paid = signPayout(CLUSTER, merchant.key, "paid", recipient, 5);
        merchant.call("/v1/payouts", paid).requireSuccess();
        Map<String, Object> part = signPayout(CLUSTER, merchant.key, "duplicate", recipient, 7);
        Object row = ((List<?>) part.getOrDefault("transfers", List.of())).getFirst();

        merchant.call("/v1/payouts", Map.of("payout_id", "duplicate", "transfers", List.of(row, row)))
                .requireError(400, "invalid_parameter", "recipient");
        merchant.call("/v1/payouts", Map.of("payout_id", "paid")).requireError(400, "invalid_parameter", "transfers");

        merchant.call("/v1/payouts", part).requireError(409, "payout_id_reused", "payout_id");
        assertThat(merchant.call("/v1/payouts", paid)
                        .requireSuccess()
                        .get("repeated")
                        .asBoolean())
                .isTrue();
        assertThat(merchant.get("/v1/settlement").get("available_balance").asLong())
                .isEqualTo(95);
    }

    /** The report is larger than the sockets' buffers, so the gateway needs the ledger again after the client resumes. */
    @Test
    void reportThatHasBegunOutlastsALedgerOutage() throws Exception {
        int rowCount = 40_000;
        ProductionEnvironment issuer = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("issuer", CLUSTER.getNetwork()).build());
        SigningKey issuerKey = CLUSTER.getDeployment().readIssuerKey();
        var issue = new Operation.Issue(merchant.key.getPublicKey(), 1);
        List<SignedOperation> issues = IntStream.range(0, rowCount)
                .mapToObj(nonce ->
                        SignedOperation.sign(CLUSTER.getNetwork().parameters().networkId(), issue, nonce, issuerKey))
                .toList();
        CallResult<List<Decision>> decisions =
                issuer.await(done -> new LedgerClient(issuer, CLUSTER.getNetwork()).submitOperations(issues, done));
        CLUSTER.getLedger().awaitConfirmed(decisions.getOrThrow().getLast().height(), ClusterExtension.TIMEOUT);

        try (Stream<String> lines = merchant.api.openReport(0, merchant.credential.toApiKey())) {
            CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));
            CompletableFuture<Long> lineCount = CompletableFuture.supplyAsync(lines::count);
            // Longer than the retries of any other request.
            Thread.sleep(3_000);
            CLUSTER.getCluster().startAll(_ -> {});

            assertThat(lineCount.get()).isEqualTo(rowCount + 3L);
        }
    }

    @Test
    void committeesStateWhatADoubleSpendNeeds() throws Exception {
        assertThat(runCommand("committees").requireSuccess().stdout())
                .containsPattern("0 +open +3 +3 +3 +0 +3000000")
                .containsPattern("operator-2 +false +1000000 +0 +0");
    }

    @Test
    void refundIdPaysOnceThroughTheSdkAndHttp() throws Exception {
        Terminal terminal = CLUSTER.openTerminal(merchant.key.getPublicKey());
        Payment payment = merchant.signPayment(CLUSTER.createFundedWallet(1_000), 1_000);
        String path = merchant.acceptPayment(payment);
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT);
        CLUSTER.issueFunds(merchant.key.getPublicKey(), 1_000);
        long storedNonce = RefundIds.hashText(CLUSTER.getNetwork().parameters().networkId(), "7");

        for (long nonce : List.of(1042L, storedNonce)) {
            assertThat(terminal.refund(new RefundRequest(merchant.credential, payment.spend(), nonce, 100))
                            .refusal())
                    .isNull();
        }
        for (String refundId : List.of("1042", "7", "-8", "01042")) {
            merchant.call(path + "/refunds", Map.of("refund_id", refundId, "amount", 100))
                    .requireSuccess();
        }
        for (long nonce : List.of(7L, -8L)) {
            assertThat(terminal.refund(new RefundRequest(merchant.credential, payment.spend(), nonce, 100))
                            .refundedAmount())
                    .isEqualTo(400);
        }
    }

    @Test
    void walletSyncDeliversTheReversalOfAFailedWalletPay() throws Exception {
        Path wallet = CLUSTER.createDirectory("wallet");
        PublicKey account = merchant.key.getPublicKey();
        Path invalidKeyFile = wallet.resolve("invalid.key");
        Path validKeyFile = wallet.resolve("valid.key");
        CLUSTER.runCommand("wallet", "create", "-w", wallet).requireSuccess();
        CommandResult.runCommand("wallet", "fund", "-w", wallet, "--issue", "--amount=100")
                .requireSuccess();
        AtomicFiles.writePrivate(invalidKeyFile, new GatewayCredential(account, 1, Hash.ZERO).toApiKey());
        CLUSTER.runCommand("merchant", "api-key", "--merchant", account, "--terminal=1", "--write", validKeyFile)
                .requireSuccess();
        assertThat(CommandResult.runCommand(
                                "wallet",
                                "pay",
                                "-w",
                                wallet,
                                "--amount=5",
                                "--timeout-ms=1000",
                                "--api-key-file",
                                invalidKeyFile)
                        .stderr())
                .contains("not reversed yet");

        CommandResult.runCommand("wallet", "sync", "-w", wallet, "--api-key-file", validKeyFile)
                .requireSuccess();

        waitUntil(
                "the feed has the reversal",
                () -> merchant.get("/v1/events").findValuesAsText("type").contains("reversed"));
    }

    private void assertHiddenFromOthers(Payment payment) throws Exception {
        var competitor = new HttpMerchant(CLUSTER);
        GatewayCredential otherTerminal = new TokenAuthority(
                        CLUSTER.getDeployment().readTokenSecret())
                .issueTerminalCredential(merchant.key.getPublicKey(), 2);
        for (GatewayCredential credential : List.of(competitor.credential, otherTerminal)) {
            for (Object id : List.of(payment.id(), payment.spend().paymentId())) {
                merchant.api
                        .sendRequest(0, credential.toApiKey(), "/v1/payments/" + id, null)
                        .requireError(404, "payment_not_found", "id");
            }
        }
        assertThat(competitor.get("/v1/events").get("events")).isEmpty();
        merchant.api
                .sendRequest(0, otherTerminal.toApiKey(), "/v1/events", null)
                .requireError(403, "merchant_key_required", "Authorization");
    }

    private List<Map<String, String>> readReport(String query) throws Exception {
        return merchant.api.readReport(1, merchant.credential.toApiKey(), query);
    }

    private List<String> readEvents(String option, Object value) {
        return runCommand("events", option, value, "-o", "json")
                .requireSuccess()
                .stdout()
                .lines()
                .map(line -> Json.parse("event", line, JsonNode.class))
                .map(event -> event.get("type").asText() + " " + event.get("amount"))
                .toList();
    }

    private CommandResult runCommand(Object... arguments) {
        List<Object> command = new ArrayList<>(List.of(arguments));
        command.addFirst("merchant");
        command.addAll(List.of("--merchant", merchant.key.getPublicKey()));
        return CLUSTER.runCommand(command.toArray());
    }
}
