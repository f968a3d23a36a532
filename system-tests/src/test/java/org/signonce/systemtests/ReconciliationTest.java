package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.DomainHasher;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.SpendFields;
import org.signonce.client.Wallet;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.cluster.Role;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payment;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** Compares a merchant's report and events with the ledger's export, after a seeded mix of operations. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class ReconciliationTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .operators(3)
            .committeeSize(3)
            .ledgerPartitions(2)
            .ledgerMirrors(false)
            .settings(Map.of(Role.LEDGER, Map.of("reversal_window_millis", 3_000, "claim_window_millis", 1_000)))
            .build());

    private enum Step {
        PAY,
        REVERSE_FAILED_TAP,
        REVERSE_NEW_PAYMENT,
        REVERSE_OLD_PAYMENT,
        REFUND_NEW_PAYMENT,
        REFUND_OLD_PAYMENT,
        PAY_OUT,
        ISSUE,
        RECEIVE_TRANSFER,
        FUND_LOCK,
        POST_BOND
    }

    private record Row(long height, String type, long amount, String reference) {}

    private final Random random = new Random(1);
    private final ArrayDeque<Payment> oldPayments = new ArrayDeque<>();
    private final List<Row> expectedRows = new ArrayList<>();
    private final List<Row> expectedEvents = new ArrayList<>();
    private final SigningKey partner = ClusterExtension.generateKey();

    @Test
    void reportAndEventsAgreeWithTheExport() throws Exception {
        var merchant = new HttpMerchant(CLUSTER);
        SigningKey ownerKey = ClusterExtension.generateKey();
        Wallet wallet = CLUSTER.createFundedWallet(ownerKey, 100_000);
        CLUSTER.issueFunds(partner.getPublicKey(), 100_000);
        CLUSTER.issueFunds(merchant.key.getPublicKey(), 100_000);
        List<Step> steps = new ArrayList<>();
        for (int count = 0; count < 3; count++) {
            steps.addAll(List.of(Step.values()));
            oldPayments.add(acceptTap(merchant, wallet, 500));
            oldPayments.add(acceptTap(merchant, wallet, 600));
        }
        Spend lastOldSpend = oldPayments.getLast().spend();
        CLUSTER.getLedger().awaitConfirmed(lastOldSpend, TIMEOUT);
        CLUSTER.getLedger()
                .awaitConfirmed(
                        CLUSTER.getLedger().getSpendDetails(lastOldSpend).reservedUntilHeight(), TIMEOUT);
        Collections.shuffle(steps, random);
        for (Step step : steps) {
            runStep(step, merchant, wallet);
        }
        settleDoubleSpend(lastOldSpend, ownerKey);
        long lastHeight = CLUSTER.getLedger()
                        .apply(new Operation.Transfer(merchant.key.getPublicKey(), 1), partner)
                        .height()
                + 2;
        CLUSTER.getLedger().awaitConfirmed(lastHeight + 1, TIMEOUT);

        readExport(Bytes32.parseHex(merchant.key.getPublicKey().toString()), lastHeight);

        List<Map<String, String>> report = merchant.api.readReport(1, merchant.credential.toApiKey(), "");
        assertThat(report.subList(1, report.size() - 1))
                .map(row -> parseRow(Json.getMapper().valueToTree(row), "reference"))
                .containsExactlyInAnyOrderElementsOf(expectedRows)
                .map(Row::type)
                .contains(
                        "payment",
                        "refund_paid",
                        "transfer_sent",
                        "transfer_received",
                        "issue",
                        "locks_funded",
                        "bond_posted",
                        "claimed_payment",
                        "claim_paid");
        assertThat(report.getFirst())
                .containsEntry(
                        "balance",
                        Long.toString(
                                expectedRows.stream().mapToLong(Row::amount).sum()));
        assertThat(readEvents(merchant))
                .containsExactlyElementsOf(expectedEvents)
                .map(Row::type)
                .contains("received", "refunded", "reversed", "returned", "claimed");
    }

    private void runStep(Step step, HttpMerchant merchant, Wallet wallet) throws Exception {
        // Few amounts, so that rows of one batch are often equal.
        long amount = 100L * random.nextInt(1, 4);
        String id = "id-" + random.nextLong();
        PublicKey account = merchant.key.getPublicKey();
        switch (step) {
            case PAY -> acceptTap(merchant, wallet, amount);
            case REVERSE_FAILED_TAP -> reverseTap(merchant, merchant.signPayment(wallet, amount));
            case REVERSE_NEW_PAYMENT -> reverseTap(merchant, acceptTap(merchant, wallet, amount));
            case REVERSE_OLD_PAYMENT -> reverseTap(merchant, oldPayments.remove());
            case REFUND_NEW_PAYMENT -> refundTap(merchant, acceptTap(merchant, wallet, 2 * amount), id, amount);
            case REFUND_OLD_PAYMENT -> refundTap(merchant, oldPayments.remove(), id, amount);
            case PAY_OUT ->
                merchant.call(
                                "/v1/payouts",
                                BackOfficeTest.signPayout(CLUSTER, merchant.key, id, partner.getPublicKey(), amount))
                        .requireSuccess();
            case ISSUE -> CLUSTER.issueFunds(account, amount);
            case RECEIVE_TRANSFER -> CLUSTER.getLedger().apply(new Operation.Transfer(account, amount), partner);
            case FUND_LOCK -> {
                var terms = new LockTerms(
                        account,
                        0,
                        System.currentTimeMillis()
                                + CLUSTER.getNetwork().parameters().lockLifetimeMillis());
                CLUSTER.getLedger().apply(new Operation.FundLocks(List.of(new LockOrder(terms, amount))), merchant.key);
            }
            case POST_BOND ->
                CLUSTER.getLedger()
                        .apply(
                                new Operation.PostBond(
                                        CLUSTER.getNetwork()
                                                .operators()
                                                .getFirst()
                                                .key(),
                                        amount),
                                merchant.key);
        }
    }

    private static Payment acceptTap(HttpMerchant merchant, Wallet wallet, long amount) throws Exception {
        Payment payment = merchant.signPayment(wallet, amount);
        merchant.acceptPayment(payment);
        waitUntil(
                "the ledger has the payment",
                () -> CLUSTER.getLedger().getSpendStatus(payment.spend()).certificate() != null);
        return payment;
    }

    /** Also submits the certificate, so that no gateway's completion adds an event later. */
    private static void reverseTap(HttpMerchant merchant, Payment payment) throws Exception {
        merchant.reverseTap(payment, payment.spend().paymentId()).requireSuccess();
        submitCertificate(payment.signedSpend());
    }

    private static void refundTap(HttpMerchant merchant, Payment payment, String refundId, long amount)
            throws Exception {
        merchant.call("/v1/payments/" + payment.id() + "/refunds", Map.of("refund_id", refundId, "amount", amount))
                .requireSuccess();
    }

    /** Convicts every operator, so no payment can follow. */
    private static void settleDoubleSpend(Spend first, SigningKey ownerKey) throws Exception {
        var second = new Spend(
                CLUSTER.getNetwork().parameters().networkId(),
                first.owner(),
                first.committeeId(),
                first.inputs(),
                first.payee(),
                HttpMerchant.issuePaymentId());
        submitCertificate(new SignedSpend(second, ownerKey.sign(second.id())));
        waitUntil(
                "the bonds pay the claim",
                () -> CLUSTER.getLedger().getSpendDetails(second).bondPaidAmount() == second.amount());
    }

    private static void submitCertificate(SignedSpend signed) {
        List<Vote> votes = IntStream.range(0, CLUSTER.getNetwork().operators().size())
                .mapToObj(index -> Vote.sign(
                        CLUSTER.getNetwork().parameters().networkId(),
                        signed.spend().id(),
                        CLUSTER.getDeployment().readOperatorKey(index)))
                .toList();
        assertThat(CLUSTER.getLedger()
                        .submit(new Certificate(signed, votes))
                        .outcome()
                        .isRefusal())
                .isFalse();
    }

    private static List<Row> readEvents(HttpMerchant merchant) throws Exception {
        List<Row> events = new ArrayList<>();
        String cursor = "";
        JsonNode page;
        do {
            page = merchant.get("/v1/events?limit=7" + cursor);
            page.path("events").forEach(event -> events.add(parseRow(event, "spend_id")));
            cursor = "&cursor=" + page.path("next_cursor").asText();
        } while (page.path("has_more").asBoolean());
        return events;
    }

    private static Row parseRow(JsonNode fields, String referenceName) {
        return new Row(
                fields.path("height").asLong(),
                fields.path("type").asText(),
                fields.path("amount").asLong(),
                fields.path(referenceName).asText());
    }

    private void readExport(Bytes32 account, long lastHeight) {
        ProductionEnvironment auditor = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("auditor", CLUSTER.getNetwork()).build());
        LedgerClient ledger = new LedgerClient(auditor, CLUSTER.getNetwork(), TIMEOUT)
                .setReaderKey(CLUSTER.getDeployment()::readIssuerKey);
        var hasher = new DomainHasher(Bytes32.readHash(
                ByteBuffer.wrap(CLUSTER.getNetwork().parameters().networkId().encode())));
        for (long height : LongStream.rangeClosed(1, lastHeight).toArray()) {
            for (int partition : List.of(0, 1)) {
                ExportPage page = auditor.<CallResult<ExportPage>>await(
                                callback -> ledger.exportBatch(partition, height, 0, callback))
                        .getOrThrow();
                assertThat(page.nextCursor()).isZero();
                var entries = new ByteReader(CLUSTER.getNetwork().parameters().networkId(), page.entries());
                while (entries.getRemaining() > 0) {
                    addExpectations(
                            account,
                            height,
                            LedgerEntry.read(ByteBuffer.wrap(entries.readBytes("entry", Integer.MAX_VALUE)), hasher));
                }
            }
        }
    }

    private void addExpectations(Bytes32 account, long height, LedgerEntry entry) {
        switch (entry) {
            case LedgerEntry.Settlement(var outcome, long _, SpendFields spend)
            when spend.payee().equals(account) -> {
                String type = switch (outcome) {
                    case SETTLED, SETTLED_TO_ACCOUNT -> {
                        addRow(height, "payment", spend.amount(), spend.id());
                        yield "received";
                    }
                    case CLAIMED -> {
                        addRow(height, "claimed_payment", 0, spend.id());
                        yield "claimed";
                    }
                    case RETURNED, CLAIM_VOIDED -> "returned";
                };
                addEvent(height, type, spend.amount(), spend);
            }
            case LedgerEntry.Reversal reversal
            when reversal.spend().payee().equals(account) ->
                addEvent(height, "reversed", reversal.refundAmount(), reversal.spend());
            case LedgerEntry.Refund refund -> addEvent(height, "refunded", refund.amount(), refund.spend());
            case LedgerEntry.RefundPayment paid -> addRow(height, "refund_paid", -paid.amount(), paid.spendId());
            case LedgerEntry.RefundDebit debit -> addRow(height, "refund_paid", -debit.amount(), debit.spendId());
            case LedgerEntry.ClaimPayment paid -> addRow(height, "claim_paid", paid.amount(), paid.spendId());
            case LedgerEntry.BondPosting posting ->
                addRow(height, "bond_posted", -posting.amount(), posting.operationId());
            case LedgerEntry.Issue issue
            when issue.account().equals(account) -> addRow(height, "issue", issue.amount(), issue.operationId());
            case LedgerEntry.Funding funding
            when funding.payer().equals(account) ->
                addRow(height, "locks_funded", -funding.amount(), funding.operationId());
            case LedgerEntry.Transfer sent
            when sent.payer().equals(account) -> addRow(height, "transfer_sent", -sent.amount(), sent.operationId());
            case LedgerEntry.Transfer received ->
                addRow(height, "transfer_received", received.amount(), received.operationId());
            case LedgerEntry _ -> {}
        }
    }

    private void addRow(long height, String type, long amount, Bytes32 reference) {
        expectedRows.add(new Row(height, type, amount, reference.toString()));
    }

    private void addEvent(long height, String type, long amount, SpendFields spend) {
        expectedEvents.add(new Row(height, type, amount, spend.id().toString()));
    }
}
