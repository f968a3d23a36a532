package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.generateKey;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Invoice;
import org.signonce.client.Ledger;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Committee;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.PageRequest;
import org.signonce.protocol.api.ledger.SpendFeedCursor;
import org.signonce.protocol.api.ledger.SpendFeedMethods;
import org.signonce.protocol.api.ledger.SpendFeedPosition;
import org.signonce.protocol.api.ledger.SpendFeedQuery;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.TlsIdentity;

/** What each party can read from a new network of real processes. */
class PrivacySystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    @Test
    void noAnswerToAnotherPartyDependsOnWhatAShopperDoesElsewhere() throws Exception {
        var merchant = new HttpMerchant(CLUSTER);
        var competitor = new HttpMerchant(CLUSTER);
        Wallet wallet = CLUSTER.createFundedWallet(10_000);
        Payment received = merchant.signPayment(wallet, 280);
        merchant.acceptPayment(received);
        CLUSTER.getLedger().awaitConfirmed(received.spend(), TIMEOUT);
        Payment next = competitor.signPayment(wallet, 1_234);
        var probe = CLUSTER.closeAfterTest(
                new AccessProbe(CLUSTER.getNetwork(), merchant.credential, received, createClient()));
        // Each of them has obtained the payment, but no API key.
        var invalidKey =
                new GatewayCredential(generateKey().getPublicKey(), GatewayCredential.ALL_TERMINALS, Hash.ZERO);
        List<AccessProbe> probes = new ArrayList<>(List.of(probe));
        for (EnvironmentBuilder client :
                List.of(createClient(), registerOperator("other", true), registerOperator("former", false))) {
            probes.add(CLUSTER.closeAfterTest(new AccessProbe(CLUSTER.getNetwork(), invalidKey, received, client)));
        }
        List<Map<String, String>> answersBefore = runProbes(probes, next.spend());

        String nextPath = competitor.acceptPayment(next);
        CLUSTER.issueFunds(wallet.getPublicKey(), 7_777);
        wallet.fund(7_000);
        wallet.awaitPendingFunds(TIMEOUT);
        CLUSTER.getLedger().awaitConfirmed(next.spend(), TIMEOUT);

        assertThat(runProbes(probes, next.spend()))
                .zipSatisfy(
                        answersBefore, (after, before) -> assertThat(after).containsExactlyInAnyOrderEntriesOf(before));
        assertThat(Stream.of(
                        "export_batch",
                        "get_lock_ids",
                        "get_early_reversals",
                        "get_reversal_key_accounts",
                        "get_closed_lock_numbers",
                        "get_claim_totals",
                        "read_payment_feed",
                        "read_transfers",
                        "get_registered_transfer",
                        "get_minters",
                        "get_mint",
                        "get_redemption",
                        "read_supply_changes",
                        "get_notes",
                        "get_many_notes",
                        "take_recalls",
                        "get_lock_restrictions",
                        "read_acquirer_feed",
                        "set_access_policy"))
                .allSatisfy(name -> assertThat(answersBefore)
                        .allSatisfy(answers -> assertThat(joinAnswers(answers, "ledger." + name))
                                .contains("FORBIDDEN")
                                .doesNotContain("Success")));
        assertThat(merchant.call(nextPath, null).status()).isBetween(400, 499);
        assertThat(merchant.get("/v1/payments").get("payments")).hasSize(1);
        assertThat(merchant.get("/v1/settlement").get("balance").asLong()).isEqualTo(280);
        for (NodeSpec node : CLUSTER.getDeployment().nodes()) {
            assertThat(NodeProbe.fetchPage(node, "/status") + NodeProbe.fetchPage(node, "/metrics"))
                    .doesNotContain(
                            wallet.getPublicKey().toString(),
                            competitor.key.getPublicKey().toString());
        }

        // The same calls reveal all of it on a public network, so the comparison above can fail.
        setMode("public");
        try {
            Map<String, String> publicAnswers = probe.callEveryMethod(next.spend());
            assertThat(joinAnswers(publicAnswers, "ledger.get_account")).contains("balance=777", "balance=1234");
            assertThat(joinAnswers(publicAnswers, "ledger.get_lock")).contains("spentAmount=1514");
            assertThat(joinAnswers(publicAnswers, "guarantor.get_offsets")).contains("1514");
            assertThat(joinAnswers(publicAnswers, "ledger.set_access_policy")).contains("FORBIDDEN");
            assertThat(CLUSTER.runCommand("cluster", "status").stdout()).contains("The network is public");
        } finally {
            setMode("private");
        }
    }

    /** HTTP knows no operators, so one is an outsider there. */
    @Test
    void noHttpRouteShowsOrChangesAPaymentForAnOutsiderOrAnotherMerchant() throws Exception {
        var merchant = new HttpMerchant(CLUSTER);
        var competitor = new HttpMerchant(CLUSTER);
        Payment payment = merchant.signPayment(CLUSTER.createFundedWallet(1_000), 280);
        String paymentPath = merchant.acceptPayment(payment);
        CLUSTER.issueFunds(merchant.key.getPublicKey(), 20);
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), TIMEOUT);
        Object submission = HttpApiClient.createSubmission(payment);
        Object reversal = HttpApiClient.createReversal(payment, payment.spend().paymentId());
        Payment hold = CLUSTER.createFundedWallet(100)
                .pay(new Invoice(
                        merchant.key.getPublicKey(),
                        100,
                        HttpMerchant.issuePaymentId().toHoldId(3_600)));
        Object holdSubmission = HttpApiClient.createSubmission(hold);
        String holdId = merchant.call("/v1/holds", holdSubmission)
                .requireSuccess()
                .get("id")
                .asText();
        Map<String, Object> bodiesByPath = new HashMap<>(Map.of(
                "/v1/payments", submission,
                "/v1/payment-batches", Map.of("payments", List.of(submission)),
                "/v1/deferred-batches", OfflineGateSystemTest.createBatch(payment),
                "/v1/reversals", reversal,
                "/v1/reversal-batches", Map.of("reversals", List.of(reversal)),
                "/v1/payments/{id}/refunds", Map.of("refund_id", "a", "amount", 1),
                "/v1/order-references",
                        Map.of("payment_id", payment.spend().paymentId().toString(), "order_reference", "foreign"),
                "/v1/payouts",
                        BackOfficeTest.signPayout(CLUSTER, merchant.key, "a", competitor.key.getPublicKey(), 5)));
        bodiesByPath.putAll(Map.of(
                "/v1/holds", holdSubmission,
                "/v1/hold-batches", Map.of("payments", List.of(holdSubmission)),
                "/v1/holds/{id}/increments", holdSubmission,
                "/v1/holds/{id}/capture", Map.of("capture_id", "a", "amount", 1),
                "/v1/holds/{id}/cancel", Map.of(),
                "/v1/capture-batches",
                        Map.of("captures", List.of(Map.of("id", holdId, "capture_id", "a", "amount", 1)))));
        bodiesByPath.put("/v1/redemptions", BankSystemTest.signRedemption(CLUSTER, merchant.key, "a", 5));
        bodiesByPath.put(
                "/v1/tips",
                Map.of("payment_id", payment.spend().paymentId().toString(), "amount", 280, "tip_amount", 7));
        Stream.of(
                        "webhooks",
                        "acquirer/webhooks",
                        "acquirer/merchants",
                        "acquirer/terminals",
                        "acquirer/key-revocations")
                .forEach(name -> bodiesByPath.put("/v1/" + name, Map.of()));
        var document = new OpenApiDocument();
        assertThat(bodiesByPath).containsOnlyKeys(document.listPaths("post"));
        String forgedKey = new GatewayCredential(
                        merchant.key.getPublicKey(), GatewayCredential.ALL_TERMINALS, competitor.credential.token())
                .toApiKey();

        for (String method : List.of("get", "post")) {
            for (String template : document.listPaths(method)) {
                String path = template.replace("/v1/payments/{id}", paymentPath)
                        .replace("/v1/holds/{id}", "/v1/holds/" + holdId);
                Object body = method.equals("post") ? bodiesByPath.get(template) : null;
                merchant.api
                        .sendRequest(0, forgedKey, path, body)
                        .requireError(401, "unauthenticated", "Authorization");
                // Evidence is public, and its stream has no end.
                if (!path.equals("/v1/evidence")) {
                    assertThat(competitor.call(path, body).text())
                            .as(template)
                            .doesNotContain(
                                    payment.id().toString(),
                                    hold.id().toString(),
                                    merchant.key.getPublicKey().toString());
                }
            }
        }

        assertThat(HttpMerchant.summarizePayment(merchant.get(paymentPath))).containsExactly("confirmed", 280, 0, 0);
        assertThat(merchant.get(paymentPath).toString()).doesNotContain("foreign", "tip_amount");
        assertThat(merchant.get("/v1/payments/" + holdId).get("status").asText())
                .isEqualTo("held");
        assertThat(merchant.get("/v1/settlement").get("balance").asLong()).isEqualTo(300);
        assertThat(competitor.get("/v1/settlement").get("balance").asLong()).isZero();
    }

    /** Only the guarantors know the first payment, so the restored wallet must have read their records. */
    @Test
    void restoredWalletReadsItsLocksAndItsUnsettledSpends() throws Exception {
        var merchant = new HttpMerchant(CLUSTER);
        SigningKey ownerKey = generateKey();
        Payment unsettled = merchant.signPayment(CLUSTER.createFundedWallet(ownerKey, 1_000), 280);
        for (String operator : CLUSTER.getDeployment().listOperatorNames()) {
            try (var voter = new VoteProbe(CLUSTER.getNetwork(), operator)) {
                assertThat(voter.requestFinalAnswers(List.of(unsettled))).containsExactly(VoteProbe.VOTED);
            }
        }

        Wallet restored = CLUSTER.closeAfterTest(Wallet.create(
                CLUSTER.getNetwork(),
                CLUSTER.createDirectory("restored"),
                ownerKey,
                WalletConfig.DEFAULT.withAutomaticMaintenance(false)));

        assertThat(restored.synchronize().spendable()).isEqualTo(720);
        merchant.acceptPayment(merchant.signPayment(restored, 720));
    }

    @Test
    void acquirerReadsOnlyItsOwnMerchantsAndNoSpentAmount() throws Exception {
        var merchant = new HttpMerchant(CLUSTER);
        Payment payment = merchant.signPayment(CLUSTER.createFundedWallet(1_000), 280);
        Spend spend = payment.spend();
        merchant.acceptPayment(payment);
        SigningKey reversalKey = CLUSTER.getDeployment().readReversalKey();
        Ledger acquirer = connectReader(reversalKey);

        acquirer.awaitConfirmed(spend, TIMEOUT);
        assertThat(acquirer.getAccount(spend.payee().key()).balance()).isEqualTo(280);
        assertThat(connectReader(merchant.key).getSpendStatus(spend).isConfirmed())
                .isTrue();
        assertForbidden(() -> acquirer.getAccount(spend.owner()));
        SigningKey foreignMerchant = generateKey();
        SigningKey foreignReversalKey = generateKey();
        acquirer.awaitConfirmed(
                acquirer.apply(new Operation.RegisterReversalKey(foreignReversalKey.getPublicKey()), foreignMerchant)
                        .height(),
                TIMEOUT);
        assertForbidden(() -> acquirer.getAccount(foreignMerchant.getPublicKey()));
        assertForbidden(() -> connectReader(foreignReversalKey).getSpendStatus(spend));
        LockStatus lock = callLedgerAs(
                        Deployment.ACQUIRER_ORGANIZATION,
                        LedgerMethods.GET_LOCK,
                        spend.inputs().getFirst().lockId())
                .getOrThrow();
        assertThat(lock.lock()).isEqualTo(payment.locks().getFirst().lock());
        assertThat(new SpendValidator(CLUSTER.getNetwork().parameters())
                        .verifyLockProof(spend.inputs().getFirst().lockId(), lock.proof()))
                .isTrue();
        assertThat(lock.spentAmount()).isZero();
        assertThat(lock.spentRanges()).isEqualTo(IntervalSet.EMPTY);
    }

    @Test
    void auditorReadsUntilItsGrantIsRevokedAndTheGrantSurvivesALostDisk() throws Exception {
        Path keyFile = CLUSTER.createDirectory("auditor").resolve("auditor.key");
        String auditorKey = CommandResult.runCommand("access", "create-key", "--key-file", keyFile)
                .requireSuccess()
                .stdout()
                .strip();
        Ledger auditor = connectReader(KeyFiles.readSigningKey(keyFile));
        PublicKey account = generateKey().getPublicKey();
        CLUSTER.issueFunds(account, 5);
        assertForbidden(() -> auditor.getAccount(account));
        assertThat(CLUSTER.runCommand("access", "grant-auditor", auditorKey, "--issuer-key", keyFile)
                        .exitCode())
                .isEqualTo(ExitCode.REFUSED);

        CLUSTER.runCommand("access", "grant-auditor", auditorKey).requireSuccess();
        assertThat(auditor.getAccount(account).balance()).isEqualTo(5);
        CLUSTER.getCluster()
                .wipeNode(CLUSTER.getDeployment().listNodes(Role.LEDGER).getFirst());
        CLUSTER.getCluster().startAll(_ -> {});
        waitUntil(
                "the new disk has the grant",
                () -> CLUSTER.runCommand("merchant", "balance", "--merchant", account, "--key-file", keyFile)
                        .stdout()
                        .contains("balance 5"));

        CLUSTER.runCommand("access", "revoke-auditor", auditorKey).requireSuccess();
        assertForbidden(() -> auditor.getAccount(account));
    }

    @Test
    void watchtowerLooksUpConflictsOnlyWithAGrant() {
        String name =
                CLUSTER.getDeployment().listNodes(Role.WATCHTOWER).getFirst().organization();
        assertThat(callLedgerAs(name, LedgerMethods.FIND_CONFLICTS, List.of())).isInstanceOf(CallResult.Success.class);
        assertThat(callLedgerAs(name, LedgerMethods.EXPORT_BATCH, new PageRequest(0, 0)))
                .asString()
                .contains("UNAUTHENTICATED");

        CLUSTER.runCommand("access", "revoke-watchtower", name).requireSuccess();
        assertThat(callLedgerAs(name, LedgerMethods.FIND_CONFLICTS, List.of()))
                .asString()
                .contains("UNAUTHENTICATED");

        CLUSTER.runCommand("access", "grant-watchtower", name).requireSuccess();
        assertThat(callLedgerAs(name, LedgerMethods.FIND_CONFLICTS, List.of())).isInstanceOf(CallResult.Success.class);
    }

    /** Data directories of the previous release hold no policy. */
    @Test
    void upgradedNetworkIsPrivateUnlessTheIssuerMakesItPublic() throws Exception {
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().nodes());
        try (Stream<Path> files = Files.walk(CLUSTER.getDeployment().getNodesDirectory())) {
            for (Path file : files.filter(path -> path.getFileName().toString().startsWith("access-policy"))
                    .toList()) {
                Files.delete(file);
            }
        }
        CLUSTER.getCluster().startAll(_ -> {});
        Ledger anonymous = CLUSTER.closeAfterTest(Ledger.connect(CLUSTER.getNetwork()));
        PublicKey account = generateKey().getPublicKey();
        assertThatThrownBy(() -> anonymous.getAccount(account)).hasMessageContaining("requires the key");
        assertThat(CLUSTER.runCommand("access", "show").stdout()).contains("private");

        setMode("public");
        assertThat(anonymous.getAccount(account).balance()).isZero();
        setMode("private");

        assertThatThrownBy(() -> anonymous.getAccount(account)).hasMessageContaining("requires the key");
    }

    private static List<Map<String, String>> runProbes(List<AccessProbe> probes, Spend guess) throws Exception {
        List<Map<String, String>> answers = new ArrayList<>();
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var run : probes.stream()
                    .map(probe -> executor.submit(() -> probe.callEveryMethod(guess)))
                    .toList()) {
                answers.add(run.get());
            }
        }
        return answers;
    }

    private static EnvironmentBuilder createClient() {
        return ProductionEnvironment.builder("client", CLUSTER.getNetwork());
    }

    /** Returns a client with the certificate of a new operator. A former operator, too, is registered and in no active committee. */
    private static EnvironmentBuilder registerOperator(String name, boolean hasCommittee) throws Exception {
        CertificateAuthority authority = CertificateAuthority.generate(name);
        PublicKey key = generateKey().getPublicKey();
        SigningKey issuerKey = CLUSTER.getDeployment().readIssuerKey();
        // It runs no node, so it names a port of this cluster.
        String address = CLUSTER.getNetwork().listLedgerNodes().getFirst().toAddress();
        CLUSTER.getLedger()
                .apply(
                        new Operation.RegisterOperator(
                                new OperatorRecord(key, name, authority.getCertificatePem(), List.of(address))),
                        issuerKey);
        if (hasCommittee) {
            long minBond = CLUSTER.getLedger().getPolicy().minBond();
            CLUSTER.issueFunds(issuerKey.getPublicKey(), minBond);
            applyAndConfirm(new Operation.PostBond(key, minBond));
            List<PublicKey> members =
                    CLUSTER.getNetwork().committees().getFirst().operators();
            CLUSTER.getLedger()
                    .apply(
                            new Operation.RegisterCommittee(
                                    new Committee(1, List.of(members.get(1), members.get(2), key), 3)),
                            issuerKey);
            // No wallet chooses a retired committee, and it stays active for two lock lifetimes.
            applyAndConfirm(new Operation.RetireCommittee(1));
        }
        TlsIdentity identity = authority.issue("node");
        var ownFeed = new SpendFeedQuery(key, KeyRange.ALL, SpendFeedCursor.of(SpendFeedPosition.START));
        waitUntil(
                "the ledger recognizes " + name,
                () -> callLedgerAs(identity, SpendFeedMethods.READ_SPEND_FEED, ownFeed)
                        instanceof CallResult.Success<?>);
        return createClient().setIdentity(identity);
    }

    private static void applyAndConfirm(Operation operation) {
        Ledger ledger = CLUSTER.getLedger();
        ledger.awaitConfirmed(
                ledger.apply(operation, CLUSTER.getDeployment().readIssuerKey()).height(), TIMEOUT);
    }

    private static <Q, R> CallResult<R> callLedgerAs(String organization, Method<Q, R> method, Q request) {
        return callLedgerAs(CLUSTER.getDeployment().readAdminIdentity(organization), method, request);
    }

    private static <Q, R> CallResult<R> callLedgerAs(TlsIdentity identity, Method<Q, R> method, Q request) {
        try (ProductionEnvironment environment =
                createClient().setIdentity(identity).build()) {
            return environment.await(callback -> environment
                    .getNetwork()
                    .call(CLUSTER.getNetwork().listLedgerNodes().getFirst(), method, request, TIMEOUT, callback));
        }
    }

    private static Ledger connectReader(SigningKey key) {
        return CLUSTER.closeAfterTest(Ledger.connect(CLUSTER.getNetwork(), key));
    }

    private static void assertForbidden(ThrowingCallable query) {
        assertThatThrownBy(query)
                .isInstanceOfSatisfying(
                        CallFailedException.class,
                        exception -> assertThat(exception.getCode()).isEqualTo(ErrorCode.FORBIDDEN));
    }

    private static void setMode(String mode) throws Exception {
        CLUSTER.runCommand("access", "set-mode", mode).requireSuccess();
        waitUntil(
                "every node is " + mode,
                () -> CLUSTER.getDeployment().nodes().stream()
                        .allMatch(node -> mode.equals(NodeProbe.fetchAccess(node))));
    }

    private static String joinAnswers(Map<String, String> answersByCall, String methodName) {
        return answersByCall.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(methodName + " "))
                .map(Map.Entry::getValue)
                .collect(Collectors.joining("\n"));
    }
}
