package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.HttpApiClient.createReversal;
import static org.signonce.systemtests.HttpApiClient.createSubmission;
import static org.signonce.systemtests.HttpMerchant.issuePaymentId;
import static org.signonce.systemtests.HttpMerchant.summarizePayment;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Invoice;
import org.signonce.client.Wallet;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.RefundRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.StatusRequest;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.systemtests.HttpApiClient.Reply;

/** Checks who has the money after reversals, refunds and claims, and that every answer says so. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpReversalTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .ledgerPartitions(2)
            .settings(Map.of(Role.LEDGER, Map.of("reversal_window_millis", 3_000)))
            .build());

    private HttpMerchant merchant;
    private ProductionEnvironment client;

    @BeforeEach
    void createMerchant() throws Exception {
        merchant = new HttpMerchant(CLUSTER);
        client = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("client", CLUSTER.getNetwork()).build());
    }

    @Test
    void bytesShownAtALaterTapDoNotUndoAFinishedPurchase() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(5_000);
        Payment purchase = merchant.signPayment(wallet, 4_000);
        String path = merchant.acceptPayment(purchase);
        CLUSTER.getLedger().awaitConfirmed(purchase.spend(), TIMEOUT);
        Payment badlySigned = new Payment(purchase.spend().sign(ClusterExtension.generateKey()), purchase.locks());
        PaymentId otherTerminalsTap = new PaymentId(
                2,
                purchase.spend().paymentId().nonceHigh(),
                purchase.spend().paymentId().nonceLow());

        for (Payment shown : List.of(purchase, badlySigned)) {
            for (PaymentId tap : List.of(issuePaymentId(), otherTerminalsTap)) {
                Map<String, Object> submission = createSubmission(shown);
                submission.put("payment_id", tap.toString());
                merchant.call("/v1/payments", submission).requireError(402, "wrong_payment_id", "payment_id");
                JsonNode batch = merchant.call("/v1/payment-batches", Map.of("payments", List.of(submission)))
                        .requireSuccess();
                assertThat(batch.at("/results/0/error/code").asText()).isEqualTo("wrong_payment_id");

                merchant.reverseTap(shown, tap).requireError(402, "wrong_payment_id", "payment_id");
                var reversal = new NamedReversal(tap, new ReversalRequest(merchant.credential, shown), false);
                assertThat(callGateway(GatewayMethods.REVERSE_PAYMENTS, reversal))
                        .isEqualTo(SettlementOutcome.ofRefusal(RefusalCode.WRONG_PAYMENT_ID));
            }
            Reply unnamed = merchant.call(
                    "/v1/reversals", Map.of("payment", HexFormat.of().formatHex(shown.encode())));
            unnamed.requireError(409, "payment_id_required", "payment_id");
            assertThat(unnamed.parseBody().at("/error/retryable").asBoolean()).isTrue();
        }

        PaymentId tap = issuePaymentId();
        Payment underpaid = wallet.pay(new Invoice(merchant.key.getPublicKey(), 1, tap));
        Map<String, Object> submission = createSubmission(underpaid);
        submission.put("amount", 4_000);
        merchant.call("/v1/payments", submission).requireError(402, "wrong_amount", "amount");
        assertThat(summarizePayment(merchant.reverseTap(underpaid, tap).requireSuccess()))
                .containsExactly("voided", 0, 0, 0);
        CLUSTER.assertReturnIsSpendable(wallet, 1, 1_000);
        assertThat(summarizePayment(merchant.get(path))).containsExactly("confirmed", 4_000, 0, 0);
        assertThat(merchant.get("/v1/settlement").get("balance").asLong()).isEqualTo(4_000);
    }

    @Test
    void noGatewayAcceptsAPaymentAfterItsReversalIsAnswered() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        Payment accepted = merchant.signPayment(wallet, 280);
        merchant.acceptPayment(accepted);

        for (Payment payment : List.of(accepted, merchant.signPayment(wallet, 100))) {
            merchant.reverseTap(payment, payment.spend().paymentId()).requireSuccess();
            for (int gatewayIndex : List.of(2, 1, 0)) {
                merchant.api
                        .sendRequest(
                                gatewayIndex, merchant.credential.toApiKey(), "/v1/payments", createSubmission(payment))
                        .requireError(402, "reversed", "payment");
            }
        }
        CLUSTER.assertReturnIsSpendable(wallet, 380, 1_000);
    }

    @Test
    void reversalWithoutAQuorumIsRecordedButNotFinal() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        Payment payment = merchant.signPayment(wallet, 280);
        Map<String, Object> submission = createSubmission(payment);
        submission.put("extra_votes", 3);
        merchant.call("/v1/payments", submission).requireError(402, "insufficient_votes", "payment");
        for (NodeSpec node : CLUSTER.getDeployment().listNodes(Role.GUARANTOR).subList(0, 3)) {
            CLUSTER.getCluster().killNode(node);
        }

        PaymentId tap = payment.spend().paymentId();
        Reply reply = merchant.api.postOnce(
                0, merchant.credential.toApiKey(), "/v1/reversals", createReversal(payment, tap), TIMEOUT);
        reply.requireError(503, "reversal_not_final", null);
        assertThat(CLUSTER.getLedger().getSpendStatus(payment.spend()).reversal())
                .isNotNull();
        CLUSTER.getCluster().startAll(_ -> {});
        merchant.reverseTap(payment, tap).requireSuccess();
        CLUSTER.assertReturnIsSpendable(wallet, 280, 1_000);
    }

    @Test
    void moneyThatTheMerchantHasMovedAwayIsOwedAndNeverReportedAsRefunded() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        Payment payment = merchant.signPayment(wallet, 300);
        String path = merchant.acceptPayment(payment);
        waitUntil(
                "the reversal window ends",
                () -> merchant.get("/v1/settlement").get("available_balance").asLong() == 300);
        CLUSTER.getLedger()
                .apply(new Operation.Transfer(ClusterExtension.generateKey().getPublicKey(), 300), merchant.key);

        merchant.call(path + "/refunds", Map.of("refund_id", "late", "amount", 300))
                .requireError(409, "insufficient_funds", "amount");
        var refund = new RefundRequest(merchant.credential, payment.spend(), 1, 300);
        assertThat(callGateway(GatewayMethods.REFUND_PAYMENTS, refund).refusal())
                .isEqualTo(RefusalCode.INSUFFICIENT_FUNDS);

        JsonNode reversal =
                merchant.reverseTap(payment, payment.spend().paymentId()).requireSuccess();
        assertThat(summarizePayment(reversal)).containsExactly("refund_due", 300, 0, 300);
        waitUntil(
                "the debt is booked",
                () -> merchant.get("/v1/settlement").get("refund_debt").asLong() == 300);
        assertThat(summarizePayment(merchant.get(path))).containsExactly("refund_due", 300, 0, 300);
        assertThat(callGateway(
                        GatewayMethods.GET_PAYMENT_STATUS, new StatusRequest(merchant.credential, payment.spend())))
                .isEqualTo(new SettlementOutcome(SettlementOutcome.State.REFUND_DUE, null, 300, 0, 300));
        assertThat(CLUSTER.sumReceivedFunds(wallet.getPublicKey())).isZero();

        CLUSTER.issueFunds(merchant.key.getPublicKey(), 300);
        waitForBalance(wallet.getPublicKey(), 300);
        assertThat(CLUSTER.getLedger().getReturnedTotal(wallet.getPublicKey())).isZero();
        waitUntil(
                "the debt is paid",
                () -> summarizePayment(merchant.get(path)).equals(List.of("refund_due", 300, 300, 0)));
    }

    @Test
    void failedTapIsReturnedAfterARevocationAndARotation() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        Path directory = CLUSTER.createDirectory("keys");
        Path keyFile = CLUSTER.getDeployment()
                .getOrganization(Deployment.ACQUIRER_ORGANIZATION)
                .path()
                .resolve(KeyFiles.SIGNING_KEY);
        Path stolenKeyFile = Files.copy(keyFile, directory.resolve("stolen.key"));
        Path merchantKeyFile = directory.resolve("merchant.key");
        CLUSTER.runCommand("merchant", "create", "--key-file", merchantKeyFile).requireSuccess();
        assertRefused("not the current reversal key", "merchant", "revoke-reversal-key", "--key-file", merchantKeyFile);
        assertRefused("holds no reversal key", "acquirer", "rotate-key", "--key-file", merchantKeyFile);
        assertRefused("must be the identity key", "acquirer", "rotate-key", "--identity-key", stolenKeyFile);

        Payment failedTap = merchant.signPayment(wallet, 700);
        PaymentId tap = failedTap.spend().paymentId();
        merchant.acceptPayment(failedTap);
        long height = CLUSTER.runCommand("merchant", "revoke-reversal-key", "--key-file", keyFile, "-o", "json")
                .requireSuccess()
                .parseStdout()
                .get("height")
                .asLong();
        CLUSTER.getLedger().awaitConfirmed(height + 5, TIMEOUT);

        Reply reply = merchant.api.postOnce(
                0, merchant.credential.toApiKey(), "/v1/reversals", createReversal(failedTap, tap), TIMEOUT);
        assertThat(reply.parseBody().at("/error/code").asText()).isEqualTo("reversal_key_unregistered");
        assertThat(reply.parseBody().at("/error/retryable").asBoolean()).isTrue();
        assertThat(merchant.get("/v1/settlement").get("reserved_balance").asLong())
                .isEqualTo(700);
        assertThat(CLUSTER.runCommand("acquirer", "show").requireSuccess().stdout())
                .contains("(revoked)");

        CLUSTER.runCommand("acquirer", "rotate-key").requireSuccess();
        waitUntil(
                "the gateway has the new key",
                () -> merchant.get("/v1/settlement")
                        .get("reversal_key_registered")
                        .asBoolean());

        assertThat(summarizePayment(merchant.reverseTap(failedTap, tap).requireSuccess()))
                .startsWith("refund_due", 700);
        merchant.acceptPayment(merchant.signPayment(wallet, 100));
        CLUSTER.assertReturnIsSpendable(wallet, 700, 900);
        assertRefused("not the current reversal key", "merchant", "revoke-reversal-key", "--key-file", stolenKeyFile);
    }

    @Test
    void merchantOpensANewAccountToChangeItsAcquirer() throws Exception {
        Path directory = CLUSTER.createDirectory("keys");
        Path keyFile = directory.resolve("reversal.key");
        Path accountFile = directory.resolve("merchant.key");
        PublicKey otherKey = KeyFiles.generateSigningKey(keyFile).getPublicKey();
        assertRefused(
                "not the current reversal key",
                "merchant",
                "create",
                "--key-file",
                accountFile,
                "--reversal-key",
                otherKey);
        CLUSTER.runCommand("merchant", "create", "--key-file", accountFile).requireSuccess();
        CLUSTER.runCommand(
                        "acquirer",
                        "create-identity",
                        "--identity-key",
                        directory.resolve("identity.key"),
                        "--key-file",
                        keyFile)
                .requireSuccess();
        CLUSTER.runCommand("acquirer", "register", directory.resolve("acquirer.json"))
                .requireSuccess();

        assertRefused(
                "bound to another acquirer",
                "merchant",
                "create",
                "--key-file",
                accountFile,
                "--reversal-key",
                otherKey);
        CLUSTER.runCommand("merchant", "create", "--key-file", directory.resolve("new.key"), "--reversal-key", otherKey)
                .requireSuccess();
    }

    /** Runs last, because it convicts operators. */
    @Test
    @Order(Integer.MAX_VALUE)
    void claimedPaymentAppearsEverywhereWithWhatWasPaid() throws Exception {
        SigningKey owner = ClusterExtension.generateKey();
        Payment payment = merchant.signPayment(CLUSTER.createFundedWallet(owner, 1_000), 700);
        settleFirstCoinsToOwner(payment.spend(), 200, owner);

        String path = merchant.acceptPayment(payment);
        waitUntil(
                "the claim is listed",
                () -> !merchant.get("/v1/payments").get("payments").isEmpty());
        waitUntil(
                "the locks have paid",
                () -> merchant.get("/v1/settlement").get("balance").asLong() >= 500);
        JsonNode claims = merchant.get("/v1/settlement").get("claims");
        assertThat(claims.get("claim_count").asLong()).isEqualTo(1);
        assertThat(claims.get("claimed_amount").asLong()).isEqualTo(200);
        assertThat(claims.get("outstanding_amount").asLong()).isEqualTo(200);
        assertThat(summarizePayment(merchant.get(path))).containsExactly("claimed", 500, 0, 0);
        assertThat(merchant.get("/v1/payments").get("payments")).containsExactly(merchant.get(path));
        assertThat(CLUSTER.runCommand("merchant", "balance", "--merchant", merchant.key.getPublicKey())
                        .requireSuccess()
                        .stdout())
                .contains("balance 500", "unpaid claims 200");

        String apiKey = merchant.credential.toApiKey();
        waitUntil(
                "the batch is confirmed",
                () -> merchant.api.readReport(0, apiKey, "").size() > 2);
        assertThat(merchant.api.readReport(0, apiKey, ""))
                .map(row ->
                        String.join(" ", row.get("type"), row.get("amount"), row.get("balance"), row.get("payment_id")))
                .containsExactly(
                        "closing_balance 0 500 ",
                        "claimed_payment 500 500 " + payment.spend().paymentId(),
                        "opening_balance 0 0 ");
    }

    /** Signs with the keys of a quorum, so the guarantors themselves never see the spend. */
    private void settleFirstCoinsToOwner(Spend payment, long amount, SigningKey owner) {
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        var input = new Input(payment.inputs().getFirst().lockId(), 0, amount);
        var spend = new Spend(
                networkId,
                payment.owner(),
                payment.committeeId(),
                List.of(input),
                new Payee.Account(payment.owner()),
                issuePaymentId());
        List<Vote> votes = IntStream.range(0, 5)
                .mapToObj(index ->
                        Vote.sign(networkId, spend.id(), CLUSTER.getDeployment().readOperatorKey(index)))
                .toList();
        List<Decision> decisions = client.<CallResult<List<Decision>>>await(done -> new LedgerClient(
                                client, CLUSTER.getNetwork())
                        .submitCertificates(List.of(new Certificate(spend.sign(owner), votes)), done))
                .getOrThrow();
        assertThat(decisions.getFirst().outcome()).isEqualTo(Outcome.SETTLED);
    }

    private <Q, R> R callGateway(Method<List<Q>, List<R>> method, Q request) {
        Endpoint gateway =
                CLUSTER.getNetwork().gatewayGroups().getFirst().members().getFirst();
        return client.<CallResult<List<R>>>await(
                        done -> client.getNetwork().call(gateway, method, List.of(request), TIMEOUT, done))
                .getOrThrow()
                .getFirst();
    }

    private static void assertRefused(String expectedMessage, Object... arguments) {
        CommandResult result = CLUSTER.runCommand(arguments);
        assertThat(result.exitCode()).isNotZero();
        assertThat(result.stderr()).contains(expectedMessage);
    }

    private static void waitForBalance(PublicKey account, long expected) throws Exception {
        waitUntil(
                "the balance is " + expected,
                () -> CLUSTER.getLedger().getAccount(account).balance() == expected);
    }
}
