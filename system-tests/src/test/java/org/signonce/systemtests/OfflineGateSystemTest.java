package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.SignonceCommand;
import org.signonce.client.Invoice;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.DeferredTap;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.deferred.OfflineRefusal;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;

/** Deferred taps on real processes: with the Java SDK, the command line and the HTTP API. {@link WalletApiTest} has the pages. */
class OfflineGateSystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(3)
            .committeeSize(3)
            .threshold(3)
            .build());

    private static final OfflineLimits LIMITS = new OfflineLimits(500, 1_000);

    private final NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
    private HttpMerchant merchant;
    private GatewayUplink uplink;

    @BeforeEach
    void createShop() throws Exception {
        merchant = new HttpMerchant(CLUSTER);
        uplink = CLUSTER.closeAfterTest(new GatewayUplink(CLUSTER.getNetwork()));
    }

    @Test
    void gatesCollectHonestFaresAndDenyACheaterAfterAnOutageAndARestart() throws Exception {
        var shoppers = new Shoppers(CLUSTER, 2, 5_000);
        Wallet honest = shoppers.listWallets().getFirst();
        Wallet cheater = shoppers.listWallets().getLast();
        Path directory = CLUSTER.createDirectory("gate");
        Terminal gate = openGate(directory, 1);
        Terminal otherGate = openGate(CLUSTER.createDirectory("gate"), 2);
        cutUplink(gate);

        assertThat(deferTap(gate, honest, 300)).isEqualTo(DeferralResult.DEFERRED);
        Tap tap = gate.beginTap(400);
        OfflinePayment cheat = cheater.payOffline(tap.getInvoice());
        assertThat(gate.defer(tap, cheat)).isEqualTo(DeferralResult.DEFERRED);
        merchant.acceptPayment(
                shoppers.createConflict(cheat.payment(), merchant.key.getPublicKey(), HttpMerchant.issuePaymentId()));
        assertThat(gate.beginTap(301).getInvoice().isOffline()).isFalse();
        gate.close();
        uplink.restore();
        Terminal restarted = openGate(directory, 1);
        restarted.awaitCollections(TIMEOUT);
        waitUntil(
                "the double spend is final", () -> restarted.getOfflineStatus().pendingCount() == 0);

        DeferredTap lost = restarted.listDeferredTaps().getFirst();
        assertThat(restarted.getOfflineStatus().lostAmount()).isEqualTo(400);
        assertThat(lost.outcome().proof().verify()).isTrue();
        waitUntil("the merchant has both fares", () -> getMerchantBalance() == 700);
        for (int gateway = 0; gateway < merchant.api.getGatewayCount(); gateway++) {
            int index = gateway;
            waitUntil(
                    "every gateway denies the cheater",
                    () -> merchant.api
                            .sendRequest(index, merchant.credential.toApiKey(), "/v1/offline-policy", null)
                            .text()
                            .contains(cheater.getPublicKey().toString()));
        }
        JsonNode report = CLUSTER.runCommand(
                        "merchant", "double-spends", "--merchant", merchant.key.getPublicKey(), "-o", "json")
                .requireSuccess()
                .parseStdout()
                .at("/double_spends/0");
        assertThat(CLUSTER.runCommand(
                                "gate", "verify-proof", report.get("proof").asText())
                        .requireSuccess()
                        .stdout())
                .contains(cheater.getPublicKey().toString());

        otherGate.close();
        Terminal informedGate = openGate(CLUSTER.createDirectory("gate"), 2);
        cutUplink(informedGate);
        assertThat(deferTap(informedGate, cheater, 100).refusal()).isEqualTo(OfflineRefusal.OWNER_DENIED);
        uplink.restore();
        informedGate.awaitReversals(TIMEOUT);
        waitUntil("the gate is online", () -> !informedGate.getOfflineStatus().isOffline());
        Tap onlineTap = informedGate.beginTap(100);
        assertThat(informedGate
                        .submit(onlineTap, cheater.pay(onlineTap.getInvoice()), TAP_TIMEOUT)
                        .isAccepted())
                .isTrue();
    }

    @Test
    void commandLineGateLosesNoDeferredTapWhenItIsKilled() throws Exception {
        Path directory = CLUSTER.createDirectory("commands");
        Path wallet = directory.resolve("wallet");
        CLUSTER.runCommand("wallet", "create", "--wallet", wallet).requireSuccess();
        CommandResult.runCommand("wallet", "fund", "--wallet", wallet, "--amount", 1_000, "--issue")
                .requireSuccess();
        Json.write(directory.resolve("network.json"), uplink.getNetwork());
        AtomicFiles.writePrivate(
                directory.resolve("api.key"), issueCredential(3).toApiKey());
        List<Object> options = List.of(
                "--network", directory.resolve("network.json"),
                "--directory", directory.resolve("gate"),
                "--api-key-file", directory.resolve("api.key"),
                "--output", "json");
        Process gate = startGateProcess(options, directory.resolve("gate.log"));
        CLUSTER.closeAfterTest(gate::destroyForcibly);
        waitUntil(
                "the gate has its policy",
                () -> askGate(gate, "status").get("has_policy").asBoolean());
        uplink.cut();
        waitUntil(
                "the gate is offline",
                () -> askGate(gate, "status").get("is_offline").asBoolean());

        assertThat(askGate(gate, "invoice 501").get("code").asText()).isEqualTo("tap_limit");
        assertThat(askGate(gate, "invoice -1").get("code").asText()).isEqualTo("malformed");
        String invoice = askGate(gate, "invoice 280").get("invoice").asText();
        String payment = CommandResult.runCommand("wallet", "pay", "--wallet", wallet, "--invoice", invoice)
                .requireSuccess()
                .stdout();
        assertThat(askGate(gate, "pay " + payment.strip()).get("outcome").asText())
                .isEqualTo("deferred");
        gate.destroyForcibly().waitFor();
        assertThat(CommandResult.runCommand("wallet", "history", "--wallet", wallet)
                        .stdout())
                .contains("deferred");
        uplink.restore();

        JsonNode result = CommandResult.runCommand(Stream.concat(Stream.of("gate", "collect"), options.stream())
                        .toArray())
                .requireSuccess()
                .parseStdout();
        assertThat(result.get("taps")).isEmpty();
        waitUntil("the merchant has the fare", () -> getMerchantBalance() == 280);
    }

    @Test
    void httpTerminalReadsThePolicyAndCollectsEachTapOnce() throws Exception {
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        JsonNode policy = merchant.get("/v1/offline-policy");
        assertThat(policy.get("committee_ids")).extracting(JsonNode::asInt).containsExactly(0);
        assertThat(merchant.get("/v1/offline-policy?cursor="
                                + policy.get("next_cursor").asText())
                        .get("denied_owners"))
                .isEmpty();
        merchant.call("/v1/offline-policy?cursor=x", null).requireError(400, "invalid_parameter", "cursor");
        OfflinePayment payment = wallet.payOffline(new Invoice(
                merchant.key.getPublicKey(),
                280,
                HttpMerchant.issuePaymentId(),
                policy.get("time_bound_millis").asLong() + 3_600_000));
        var item = createItem(payment);
        var batch = Map.of("payments", List.of(item, Map.of("payment", "05", "payment_id", item.get("payment_id"))));

        for (int attempt = 0; attempt < 2; attempt++) {
            waitUntil("the tap is collected", () -> {
                JsonNode results = merchant.call("/v1/deferred-batches", batch)
                        .requireSuccess()
                        .get("results");
                assertThat(results.at("/1/error/param").asText()).isEqualTo("payment");
                return results.at("/0/tap/status").asText().equals("collected");
            });
        }

        waitUntil("the merchant has the fare", () -> getMerchantBalance() == 280);
        assertThat(new HttpMerchant(CLUSTER)
                        .call("/v1/deferred-batches", batch)
                        .requireSuccess()
                        .at("/results/0/tap/code")
                        .asText())
                .isEqualTo("wrong_payee");
        assertThat(merchant.get("/v1/double-spends").get("double_spends")).isEmpty();
        merchant.api
                .sendRequest(0, issueCredential(1).toApiKey(), "/v1/double-spends", null)
                .requireError(403, "merchant_key_required", "Authorization");
    }

    /** Returns an item of {@code POST /v1/deferred-batches}. */
    static Map<String, Object> createItem(OfflinePayment payment) {
        return Map.of(
                "payment", HexFormat.of().formatHex(payment.encode()),
                "payment_id", payment.spend().paymentId().toString());
    }

    /** Returns a body for {@code POST /v1/deferred-batches} that repeats an online payment, whose consent nobody has signed. */
    static Map<String, Object> createBatch(Payment payment) {
        return Map.of(
                "payments",
                List.of(createItem(
                        new OfflinePayment(payment, 1, payment.signedSpend().signature()))));
    }

    private GatewayCredential issueCredential(long terminalId) {
        return new TokenAuthority(CLUSTER.getDeployment().readTokenSecret())
                .issueTerminalCredential(merchant.key.getPublicKey(), terminalId);
    }

    private Terminal openGate(Path directory, long terminalId) throws Exception {
        Terminal gate = CLUSTER.closeAfterTest(Terminal.open(
                uplink.getNetwork(),
                directory,
                issueCredential(terminalId),
                TerminalConfig.DEFAULT.withOfflineLimits(LIMITS)));
        waitUntil("the gate has its policy", () -> gate.getOfflineStatus().hasPolicy());
        return gate;
    }

    private void cutUplink(Terminal gate) throws Exception {
        uplink.cut();
        waitUntil("the gate is offline", () -> gate.getOfflineStatus().isOffline());
    }

    /** Passes the invoice and the payment as bytes, as a reader does. */
    private DeferralResult deferTap(Terminal gate, Wallet wallet, long amount) {
        assertThat(gate.hasCapacity()).isTrue();
        Tap tap = gate.beginTap(amount);
        Invoice invoice = Invoice.CODEC.decode(networkId, tap.getInvoice().encode());
        return gate.defer(
                tap,
                OfflinePayment.CODEC.decode(
                        networkId, wallet.payOffline(invoice).encode()));
    }

    private long getMerchantBalance() {
        return CLUSTER.getLedger().getAccount(merchant.key.getPublicKey()).balance();
    }

    private static Process startGateProcess(List<Object> options, Path logFile) throws IOException {
        Stream<Object> command = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-cp",
                System.getProperty("java.class.path"),
                SignonceCommand.class.getName(),
                "gate",
                "run",
                "--max-tap-amount=500",
                "--max-total-amount=1000");
        return new ProcessBuilder(Stream.concat(command, options.stream())
                        .map(String::valueOf)
                        .toList())
                .redirectError(logFile.toFile())
                .start();
    }

    private static JsonNode askGate(Process gate, String line) throws IOException {
        gate.outputWriter(StandardCharsets.UTF_8).append(line).append('\n').flush();
        return Json.parse("answer", gate.inputReader(StandardCharsets.UTF_8).readLine(), JsonNode.class);
    }
}
