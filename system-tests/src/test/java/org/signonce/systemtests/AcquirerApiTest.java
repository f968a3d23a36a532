package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.systemtests.ClusterExtension.generateKey;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Invoice;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.api.AcquirerClient;
import org.signonce.client.api.AcquirerInfo;
import org.signonce.client.api.ApiClient;
import org.signonce.client.api.EventPage;
import org.signonce.client.api.MerchantClient;
import org.signonce.client.api.RegistryChange;
import org.signonce.client.api.RegistryEntry;
import org.signonce.client.terminal.Tap;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.gateway.AcquirerKey;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.systemtests.HttpApiClient.Reply;

/** The acquirer's API, webhooks and a till's day, on an acquirer with two gateway groups. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class AcquirerApiTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .operators(1)
            .committeeSize(1)
            .threshold(1)
            .gatewayGroups(2)
            .ledgerPartitions(2)
            .ledgerMirrors(false)
            .settings(Map.of(Role.GATEWAY, Map.of("webhook_allowed_networks", List.of("127.0.0.1/32"))))
            .build());

    private static final String MERCHANTS = "/v1/acquirer/merchants";
    private static final String TERMINALS = "/v1/acquirer/terminals";

    private HttpApiClient api;
    private String acquirerKey;
    private AcquirerClient acquirer;

    @BeforeEach
    void openClients() throws Exception {
        api = CLUSTER.closeAfterTest(new HttpApiClient(CLUSTER.getDeployment()));
        acquirerKey = issueAcquirerKey("read,write,events,webhooks,admin");
        acquirer = new AcquirerClient(openClient(acquirerKey));
    }

    @Test
    void importCreatesThousandsOfKeysThatPayAndCanBeRepeated() throws Exception {
        Path directory = CLUSTER.createDirectory("import");
        var text = new StringBuilder("Reference;Name;Max amount;Terminal ID;Terminal name\r\n");
        for (int index = 0; index < 2_100; index++) {
            text.append("shop-%d;=Shop %d;500;%d;Till\r\n".formatted(index / 14, index / 14, index % 14));
        }
        Path file = Files.writeString(directory.resolve("shops.csv"), text);
        Path keysFile = directory.resolve("keys.csv");
        Callable<JsonNode> importFile = () -> runJson(
                "acquirer", "import", file, "--key-directory", directory.resolve("accounts"), "--write", keysFile);

        assertThat(importFile.call().toString())
                .isEqualTo("{\"merchant_count\":150,\"new_merchant_count\":150,\"terminal_count\":2100}");
        String keys = Files.readString(keysFile);
        assertThat(importFile.call().get("new_merchant_count").asInt()).isZero();
        assertThat(keysFile).hasContent(keys);
        assertThat(keys).contains("\"'=Shop 7\"").doesNotContain("\"=Shop");

        String terminalKey = keys.lines().toList().getLast().split("\"", -1)[1];
        Wallet wallet = CLUSTER.createFundedWallet(10_000);
        for (int gateway = 0; gateway < api.getGatewayCount(); gateway++) {
            submitPayment(gateway, terminalKey, signPayment(wallet, terminalKey, 500))
                    .requireSuccess();
        }
        Path exported = directory.resolve("exported.csv");
        List<RegistryEntry> merchants = acquirer.listMerchants();
        for (String list : List.of("merchants", "terminals")) {
            runJson("acquirer", list, "--write", exported);
            runJson("acquirer", "import", exported);
        }
        assertThat(acquirer.listMerchants()).isEqualTo(merchants);
        PublicKey merchant = GatewayCredential.parseApiKey(terminalKey).merchant();
        assertThat(runJson("acquirer", "terminals", "--merchant", merchant).get("terminals"))
                .hasSize(14);
    }

    @Test
    void importGivesNoMerchantTheKeyFileOfAnEarlierOne() throws Exception {
        Path directory = CLUSTER.createDirectory("successor");
        Path file = Files.writeString(directory.resolve("shops.csv"), "reference,name\ncorner,First\n");
        Path keysFile = directory.resolve("keys.csv");
        Object[] command = {
            "acquirer", "import", file, "--key-directory", directory.resolve("accounts"), "--write", keysFile
        };
        runJson(command);
        assertThat(keysFile).content().contains(".key");
        PublicKey first = acquirer.listMerchants().stream()
                .filter(entry -> "corner".equals(entry.reference()))
                .findFirst()
                .orElseThrow()
                .merchant();
        acquirer.changeMerchants(
                "close corner", List.of(RegistryChange.ofMerchant(first).setReference("corner-closed")));

        assertThat(CLUSTER.runCommand(command).stderr()).contains("row 2", "is the account key of merchant " + first);
        assertThat(acquirer.listMerchants()).noneMatch(entry -> "corner".equals(entry.reference()));

        Files.writeString(file, "reference,merchant\ncorner," + createMerchant().merchant());
        runJson(command);
        assertThat(keysFile).content().doesNotContain(".key");
    }

    @Test
    void importSendsItsRevocationsWhateverHappensToOtherRows() throws Exception {
        RegistryEntry merchant = createMerchant();
        String stolenKey = createTerminal(merchant, 7);
        Path file = Files.writeString(
                CLUSTER.createDirectory("stolen").resolve("tills.csv"),
                "merchant,terminal_id,status\n%s,7,revoked\n%s,1,active\n"
                        .formatted(merchant.merchant(), generateKey().getPublicKey()));

        assertThat(CLUSTER.runCommand("acquirer", "import", file).stderr())
                .contains(
                        "not bound to this acquirer",
                        "1 terminal revocations in rows 2 to 2: confirmed",
                        "1 terminal changes in rows 3 to 3: not sent");
        assertRevoked(stolenKey);
    }

    @Test
    void importAppliesEachRevocationOnceBesideARefusedOne() throws Exception {
        RegistryEntry merchant = createMerchant();
        List<String> stolenKeys = List.of(createTerminal(merchant, 7), createTerminal(merchant, 8));
        Path file = Files.writeString(
                CLUSTER.createDirectory("mistyped").resolve("tills.csv"),
                "merchant,terminal_id,replace_key\n%1$s,7,yes\n%2$s,1,yes\n%1$s,8,yes\n"
                        .formatted(merchant.merchant(), generateKey().getPublicKey()));

        for (int runIndex = 0; runIndex < 2; runIndex++) {
            assertThat(CLUSTER.runCommand("acquirer", "import", file, "--request-id", "mistyped-row")
                            .stderr())
                    .contains(
                            "not bound to this acquirer",
                            "2 terminal revocations in rows 2 to 4: confirmed",
                            "row 3 is refused with unknown_merchant");
        }

        for (String stolenKey : stolenKeys) {
            assertRevoked(stolenKey);
        }
        assertThat(acquirer.listTerminals(merchant.merchant()))
                .extracting(RegistryEntry::keyVersion)
                .containsExactly(1L, 1L);
    }

    @Test
    void revocationOfAnUnknownMerchantsKeyNeedsNoLedger() throws Exception {
        SigningKey accountKey = generateKey();
        PublicKey unbound = accountKey.getPublicKey();
        String apiKey = new TokenAuthority(CLUSTER.getDeployment().readTokenSecret())
                .issueTerminalCredential(unbound, 1)
                .toApiKey();
        Map<String, Object> revocation = Map.of("merchant", unbound, "terminal_id", 1, "status", "revoked");
        postChanges(0, TERMINALS, "mistyped", revocation)
                .requireError(409, "unknown_merchant", "terminals[0].merchant");
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));

        postChanges(0, TERMINALS, "without ledger", revocation).requireSuccess();

        assertRevoked(apiKey);
        CLUSTER.getCluster().startAll(_ -> {});
        RegistryEntry merchant = createMerchant(accountKey);
        submitPayment(0, merchant.apiKey(), signPayment(CLUSTER.createFundedWallet(100), merchant.apiKey(), 10))
                .requireSuccess();
    }

    @Test
    void listedWebhookDoesNotRepeatItsSecret() throws Exception {
        String apiKey = createMerchant().apiKey();
        Map<String, Object> body = Map.of(
                "webhook_id",
                "orders",
                "url",
                CLUSTER.closeAfterTest(new WebhookReceiver(204)).getUrl());
        assertThat(api.sendRequest(0, apiKey, "/v1/webhooks", body)
                        .requireSuccess()
                        .has("secret"))
                .isTrue();

        api.sendRequest(1, apiKey, "/v1/webhooks", null).requireSuccess();

        assertThat(api.sendRequest(1, apiKey, "/v1/webhooks", body)
                        .requireSuccess()
                        .has("secret"))
                .isFalse();
        api.sendDeletion(0, apiKey, "/v1/webhooks/orders").requireSuccess();
    }

    @Test
    void invalidRequestNamesItsParameterAndChangesNothing() throws Exception {
        PublicKey merchant = createMerchant().merchant();
        Map<String, Object> valid = Map.of("merchant", merchant, "name", "changed");
        SigningKey stranger = generateKey();
        SigningKey foreign = generateKey();
        CLUSTER.getLedger()
                .apply(new Operation.RegisterReversalKey(generateKey().getPublicKey()), foreign);

        postChanges(0, MERCHANTS, "a", valid, Map.of("merchant", stranger.getPublicKey(), "max_amount", -1))
                .requireError(400, "invalid_parameter", "merchants[1].max_amount");
        postChanges(0, MERCHANTS, "a", Map.of("merchant", merchant, "name", "a\0b"))
                .requireError(400, "invalid_parameter", "merchants[0].name");
        postChanges(1, MERCHANTS, "a", valid, valid).requireError(400, "invalid_parameter", "merchants[1].merchant");
        postChanges(2, MERCHANTS, "b", valid, Map.of("merchant", stranger.getPublicKey()))
                .requireError(409, "unknown_merchant", "merchants[1].merchant");
        postChanges(3, MERCHANTS, "a", valid, Map.of("merchant", stranger.getPublicKey(), "signature", "00".repeat(64)))
                .requireError(400, "invalid_parameter", "merchants[1].signature");
        postChanges(4, TERMINALS, "c", Map.of("merchant", stranger.getPublicKey(), "terminal_id", 1))
                .requireError(409, "unknown_merchant", "terminals[0].merchant");
        AcquirerInfo info = acquirer.getInfo();
        assertThatThrownBy(() -> acquirer.changeMerchants("d", List.of(RegistryChange.ofNewMerchant(info, foreign))))
                .hasMessageContaining("bound to another acquirer");

        assertThat(acquirer.listMerchants()).noneMatch(entry -> "changed".equals(entry.name()));
        postChanges(5, MERCHANTS, "a", Map.of("merchant", merchant)).requireSuccess();
        postChanges(0, MERCHANTS, "a", valid).requireError(409, "request_id_reused", "request_id");
    }

    @Test
    void keyReachesOnlyItsScopes() throws Exception {
        RegistryEntry merchant = createMerchant();
        String readKey = issueAcquirerKey("read");
        Map<String, Object> change = Map.of("merchant", merchant.merchant(), "terminal_id", 1);

        for (String path : List.of("/v1/acquirer", MERCHANTS, TERMINALS + "?limit=1")) {
            assertThat(api.sendRequest(1, readKey, path, null).requireSuccess().toString())
                    .doesNotContain("so1_");
            api.sendRequest(1, merchant.apiKey(), path, null)
                    .requireError(403, "acquirer_key_required", "Authorization");
        }
        for (String name : List.of("merchants", "terminals", "key-revocations", "webhooks")) {
            api.sendRequest(2, readKey, "/v1/acquirer/" + name, Map.of())
                    .requireError(403, "scope_required", "Authorization");
        }
        api.sendRequest(2, readKey, "/v1/acquirer/events", null).requireError(403, "scope_required", "Authorization");
        api.sendRequest(2, acquirerKey, "/v1/events", null).requireError(403, "merchant_key_required", "Authorization");
        assertRevoked(readKey.replace("_read_", "_read.write_"));

        postChanges(3, TERMINALS, "scopes-1", change).requireSuccess();
        postChanges(3, MERCHANTS, "scopes-2", Map.of("merchant", merchant.merchant()))
                .requireSuccess();
        api.sendRequest(4, acquirerKey, "/v1/acquirer/events?limit=3&partition=1", null)
                .requireSuccess();
        api.sendRequest(
                        5,
                        acquirerKey,
                        "/v1/acquirer/key-revocations",
                        Map.of("name", AcquirerKey.parseApiKey(readKey).name()))
                .requireSuccess();
        assertRevoked(readKey);
        runJson(
                "acquirer",
                "revoke-api-key",
                AcquirerKey.parseApiKey(acquirerKey).name());
        assertRevoked(acquirerKey);
        assertThat(api.getSuccessfulOperationIds())
                .containsExactlyInAnyOrderElementsOf(HttpApiClient.DOCUMENT.listOperationIds("acquirer"));
    }

    @Test
    void limitRefusesLargerPaymentsButNotTheRetryOfAPaidOne() throws Exception {
        RegistryEntry merchant = createMerchant();
        Wallet wallet = CLUSTER.createFundedWallet(10_000);
        Payment paid = signPayment(wallet, merchant.apiKey(), 900);
        submitPayment(0, merchant.apiKey(), paid).requireSuccess();
        CLUSTER.getLedger().awaitConfirmed(paid.spend(), ClusterExtension.TIMEOUT);

        runJson(
                "acquirer",
                "update",
                "--merchant",
                merchant.merchant(),
                "--max-amount",
                100,
                "--request-id",
                "limit-1");

        Payment large = signPayment(wallet, merchant.apiKey(), 101);
        for (int gateway = 0; gateway < api.getGatewayCount(); gateway++) {
            assertThat(submitPayment(gateway, merchant.apiKey(), large).text())
                    .contains("\"reason\":\"amount_limit_exceeded\"");
            submitPayment(gateway, merchant.apiKey(), paid).requireSuccess();
        }
        Terminal terminal = CLUSTER.openTerminal(merchant.merchant());
        Tap tap = terminal.beginTap(101);
        assertThat(terminal.submit(tap, wallet.pay(tap.getInvoice()), ClusterExtension.TAP_TIMEOUT)
                        .toString())
                .contains("AMOUNT_LIMIT_EXCEEDED");
        waitUntil("the refused tap is returned", () -> CLUSTER.sumReceivedFunds(wallet.getPublicKey()) == 101);

        runJson("acquirer", "update", "--merchant", merchant.merchant(), "--max-amount", "none");
        runJson(
                "acquirer",
                "update",
                "--merchant",
                merchant.merchant(),
                "--max-amount",
                100,
                "--request-id",
                "limit-1");
        submitPayment(0, merchant.apiKey(), large).requireSuccess();
    }

    @Test
    void revocationsSurviveTheLossOfAGroupOfADiskAndOfTheLedger() throws Exception {
        RegistryEntry merchant = createMerchant();
        RegistryEntry closed = createMerchant();
        String closedTillKey = createTerminal(closed, 1);
        String leakedKey = createTerminal(merchant, 1);
        String stolenTillKey = createTerminal(merchant, 2);
        List<NodeSpec> gateways = CLUSTER.getDeployment().listNodes(Role.GATEWAY);
        CLUSTER.getCluster().killNodes(gateways.subList(0, 3));
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));

        // The running group enforces the change at once, but status 200 also needs two gateways of the other.
        Map<String, Object> revocation = Map.of("merchant", merchant.merchant(), "terminal_id", 2, "status", "revoked");
        Map<String, Object> request = Map.of("request_id", "outage-0", "terminals", List.of(revocation));
        assertThat(api.postOnce(3, acquirerKey, TERMINALS, request)).isEqualTo(503);
        for (int gateway = 3; gateway < 6; gateway++) {
            api.sendRequest(gateway, stolenTillKey, "/v1/payments", null)
                    .requireError(401, "unauthenticated", "Authorization");
        }
        CLUSTER.getCluster().startAll(_ -> {});
        assertRevoked(stolenTillKey);
        CLUSTER.getCluster().killNodes(List.of(gateways.get(0), gateways.get(3)));
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));

        List<RegistryChange> changes = List.of(
                RegistryChange.ofTerminal(merchant.merchant(), 1).replaceKey(),
                RegistryChange.ofTerminal(merchant.merchant(), 2).setRevoked(true));
        List<RegistryEntry> changed = acquirer.changeTerminals("outage-1", changes);
        acquirer.changeMerchants(
                "outage-2", List.of(RegistryChange.ofMerchant(closed.merchant()).setRevoked(true)));
        CLUSTER.getCluster().killNodes(List.of(gateways.get(1), gateways.get(2), gateways.get(4), gateways.get(5)));
        CLUSTER.getCluster().wipeNode(gateways.get(1));
        CLUSTER.getCluster().wipeNode(gateways.get(4));
        CLUSTER.getCluster().startAll(_ -> {});

        for (String apiKey : List.of(leakedKey, stolenTillKey, closed.apiKey(), closedTillKey)) {
            assertRevoked(apiKey);
        }
        assertThat(acquirer.changeTerminals("outage-1", changes)).isEqualTo(changed);
        String replacement = changed.getFirst().apiKey();
        api.sendRequest(4, replacement, "/v1/payments", null).requireSuccess();
        assertThat(runJson("merchant", "api-key", "--merchant", merchant.merchant(), "--terminal", 1)
                        .get("api_key")
                        .asText())
                .isEqualTo(replacement);
        String reissuedKey = acquirer.changeTerminals(
                        "outage-3",
                        List.of(RegistryChange.ofTerminal(merchant.merchant(), 2)
                                .setRevoked(false)))
                .getFirst()
                .apiKey();
        api.sendRequest(0, reissuedKey, "/v1/payments", null).requireSuccess();
        assertRevoked(stolenTillKey);
    }

    @Test
    void feedAndWebhooksDeliverEveryEventThroughFailures() throws Exception {
        RegistryEntry shop = createMerchant();
        RegistryEntry other = createMerchant();
        String start = readToEnd(null, new ArrayList<>());
        WebhookReceiver all = addWebhook(acquirerKey, "/v1/acquirer/webhooks", "all", 204, start);
        WebhookReceiver failing = addWebhook(shop.apiKey(), "/v1/webhooks", "failing", 500, start);
        WebhookReceiver silent = addWebhook(other.apiKey(), "/v1/webhooks", "silent", 0, start);
        WebhookReceiver healthy = CLUSTER.closeAfterTest(new WebhookReceiver(204));
        healthy.setSecret(
                runJson("merchant", "webhook", "create", "healthy", healthy.getUrl(), "--merchant", shop.merchant())
                        .get("secret")
                        .asText());
        List<Wallet> wallets = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            wallets.add(CLUSTER.createFundedWallet(1_000));
        }
        for (Wallet wallet : wallets) {
            for (RegistryEntry merchant : List.of(other, shop)) {
                submitPayment(wallets.indexOf(wallet), merchant.apiKey(), signPayment(wallet, merchant.apiKey(), 10))
                        .requireSuccess();
            }
        }

        waitUntil(
                "the healthy receivers have the events",
                () -> healthy.listEvents().size() == 4 && all.listEvents().size() == 8);
        waitUntil(
                "the failure is listed",
                () -> api.sendRequest(5, shop.apiKey(), "/v1/webhooks", null)
                        .text()
                        .contains("HTTP status 500"));
        waitUntil(
                "the message is repeated",
                () -> failing.listMessageIds().size() > 1
                        && !silent.listMessageIds().isEmpty());
        assertThat(Set.copyOf(failing.listMessageIds())).hasSize(1);
        // Any gateway may take over, and a list makes only the one that serves it copy the newest cursor.
        for (int gateway : List.of(0, 1, 2, 3, 4, 5)) {
            waitUntil("each gateway has a cursor after the events", () -> {
                JsonNode listed = api.sendRequest(gateway, acquirerKey, "/v1/acquirer/webhooks", null)
                        .requireSuccess();
                return acquirer.readEvents(listed.at("/webhooks/0/cursor").asText(), 10)
                        .events()
                        .isEmpty();
            });
        }

        // One of the two outages includes each delivering gateway.
        List<NodeSpec> gateways = CLUSTER.getDeployment().listNodes(Role.GATEWAY);
        failing.setStatus(204);
        int eventCount = 4;
        for (List<NodeSpec> group : List.of(gateways.subList(0, 3), gateways.subList(3, 6))) {
            List<NodeSpec> delivering = new ArrayList<>();
            for (NodeSpec node : group) {
                if (!NodeProbe.fetchPage(node, "/metrics").contains("\nsignonce_gateway_webhooks 0.0\n")) {
                    delivering.add(node);
                }
            }
            CLUSTER.getCluster().killNodes(group);
            // Without both peers, a gateway that starts answers polls but delivers nothing.
            for (NodeSpec node : delivering) {
                CLUSTER.getCluster().startNode(node);
                waitUntil(node.name() + " answers", () -> NodeProbe.fetchUnreadyReason(node) != null);
            }
            MerchantClient office = new MerchantClient(openClient(shop.apiKey()));
            String paymentPath = "/v1/payments/"
                    + office.listPayments(null, null, "UTC", null)
                            .payments()
                            .getFirst()
                            .id();
            office.api().fetchJson(paymentPath + "/refunds", Map.of("refund_id", "return " + eventCount, "amount", 1));
            int expectedCount = ++eventCount;
            waitUntil(
                    "the other group has taken over",
                    () -> Set.copyOf(healthy.listEvents()).size() == expectedCount
                            && Set.copyOf(failing.listEvents()).size() == expectedCount
                            && Set.copyOf(all.listEvents()).size() == expectedCount + 4);
            CLUSTER.getCluster().startAll(_ -> {});
        }

        List<EventPage.Event> events = new ArrayList<>();
        readToEnd(start, events);
        assertThat(events).map(EventPage.Event::eventId).containsExactlyInAnyOrderElementsOf(listEventIds(all));
        List<EventPage.Event> shopEvents = new MerchantClient(openClient(shop.apiKey()))
                .readEvents(null, 1000)
                .events();
        assertThat(events)
                .filteredOn(event -> event.merchant().equals(shop.merchant()))
                .containsExactlyInAnyOrderElementsOf(shopEvents);
        assertThat(shopEvents).map(EventPage.Event::refundId).contains("return 4", "return 5");
        assertThat(shopEvents).map(EventPage.Event::eventId).containsExactlyInAnyOrderElementsOf(listEventIds(failing));
        assertThat(all.listEvents())
                .as("a takeover resumes at the stored cursor")
                .filteredOn(event -> event.get("type").asText().equals("received"))
                .hasSize(8);
        assertThat(CLUSTER.runCommand("acquirer", "events", "--type", "refunded")
                        .stdout())
                .contains("return 5");

        api.sendRequest(0, other.apiKey(), "/v1/webhooks", Map.of("webhook_id", "silent", "url", all.getUrl()))
                .requireError(409, "webhook_id_reused", "webhook_id");
        api.sendDeletion(0, other.apiKey(), "/v1/webhooks/failing").requireError(404, "webhook_not_found", "id");
        api.sendDeletion(1, other.apiKey(), "/v1/webhooks/silent").requireSuccess();
        api.sendDeletion(2, acquirerKey, "/v1/acquirer/webhooks/all").requireSuccess();
        runJson("acquirer", "webhook", "delete", "all");
        assertThat(api.sendRequest(3, acquirerKey, "/v1/acquirer/webhooks", null)
                        .requireSuccess()
                        .get("webhooks"))
                .isEmpty();
        assertThat(api.getSuccessfulOperationIds()).containsAll(HttpApiClient.DOCUMENT.listOperationIds("webhooks"));
    }

    @Test
    void tillListsItsOwnDayWithTipsAndReportsNameThemAndPayouts() throws Exception {
        SigningKey accountKey = generateKey();
        RegistryEntry shop = createMerchant(accountKey);
        String tillKey = createTerminal(shop, 1);
        String otherTillKey = createTerminal(shop, 2);
        Wallet wallet = CLUSTER.createFundedWallet(10_000);
        Payment first = signPayment(wallet, tillKey, 1_100);
        Payment second = signPayment(wallet, tillKey, 550);
        PaymentId secondId = second.spend().paymentId();
        Map<String, Object> submission = HttpApiClient.createSubmission(first);
        submission.putAll(Map.of("order_reference", "table 4", "tip_amount", 1_101));
        api.sendRequest(0, tillKey, "/v1/payments", submission).requireError(400, "invalid_parameter", "tip_amount");
        submission.put("tip_amount", 100);
        waitUntil(
                "the tip is stored",
                () -> api.sendRequest(0, tillKey, "/v1/payments", submission)
                        .requireSuccess()
                        .has("tip_amount"));
        submitPayment(1, tillKey, second).requireSuccess();
        submitPayment(2, otherTillKey, signPayment(wallet, otherTillKey, 70)).requireSuccess();

        var till = new MerchantClient(openClient(tillKey));
        // A request with a wrong amount is for no payment, and so does not block the right one.
        till.addTip(secondId, 5_500, 40);
        till.addTip(secondId, 550, 50);
        runJson("merchant", "add-tip", secondId, "--amount", 550, "--tip-amount", 50, "--merchant", shop.merchant());
        runJson("merchant", "add-reference", secondId, "table 5", "--merchant", shop.merchant());
        Map<String, Object> otherTip = Map.of("payment_id", secondId.toString(), "amount", 550, "tip_amount", 51);
        api.sendRequest(3, tillKey, "/v1/tips", otherTip).requireError(409, "tip_exists", "tip_amount");
        api.sendRequest(3, otherTillKey, "/v1/tips", otherTip)
                .requireError(403, "merchant_key_required", "Authorization");
        api.sendRequest(3, tillKey, "/v1/payments?terminal_id=2", null)
                .requireError(403, "merchant_key_required", "Authorization");
        waitUntil(
                "the refund is recorded",
                () -> api.sendRequest(
                                        3,
                                        shop.apiKey(),
                                        "/v1/payments/" + second.id() + "/refunds",
                                        Map.of("refund_id", "a", "amount", 520))
                                .status()
                        == 200);
        CLUSTER.issueFunds(shop.merchant(), 30);
        PublicKey recipient = generateKey().getPublicKey();
        api.sendRequest(
                        4,
                        shop.apiKey(),
                        "/v1/payouts",
                        BackOfficeTest.signPayout(CLUSTER, accountKey, "=week 1", recipient, 30))
                .requireSuccess();

        waitUntil(
                "the report is complete",
                () -> api.readReport(5, shop.apiKey(), "").size() == 8);
        assertThat(api.readReport(5, shop.apiKey(), ""))
                .map(row -> Stream.of("type", "order_reference", "tip_amount", "recipient", "payout_id")
                        .map(row::get)
                        .collect(Collectors.joining("|")))
                .contains(
                        "payment|table 4|100||",
                        "payment|table 5|50||",
                        "refund_paid|table 5|||",
                        "transfer_sent|||" + recipient + "|'=week 1");
        JsonNode summary = runJson("merchant", "payments", "--terminal", 1, "--merchant", shop.merchant());
        assertThat(Stream.of("payment_count", "amount", "net_amount", "tip_amount")
                        .map(name -> summary.get(name).asInt()))
                .containsExactly(2, 1_650, 1_130, 130);
        LocalDate day =
                LocalDate.parse(summary.at("/payments/0/ledger_time").asText().substring(0, 10));
        assertThat(till.listDay(day, ZoneOffset.UTC).payments())
                .isNotEmpty()
                .allMatch(item -> item.paymentId().startsWith("1-"));
        assertThat(till.listDay(day.plusDays(1), ZoneOffset.UTC).payments()).isEmpty();
        assertThat(api.listPayments(0, tillKey, 1)).hasSize(2);
    }

    @Test
    void typeScriptClientsManageMerchantsAndListATillsDay() throws Exception {
        String tillKey = createTerminal(createMerchant(), 7);
        Payment payment = signPayment(CLUSTER.createFundedWallet(1_000), tillKey, 1_000);
        submitPayment(0, tillKey, payment).requireSuccess();
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT);
        Path sdk = SdkCopy.buildIn(CLUSTER.createDirectory("sdk"));
        String url = runJson("merchant", "endpoints", "--write-ca", sdk.resolve("ca.pem"))
                .at("/urls/0")
                .asText();

        Processes.runProcess(
                sdk,
                "env",
                "NODE_EXTRA_CA_CERTS=ca.pem",
                "node",
                "target/test/system/back-office.js",
                acquirerKey,
                tillKey,
                payment.spend().paymentId(),
                url);
    }

    private static JsonNode runJson(Object... arguments) {
        return CLUSTER.runCommand(Stream.concat(Stream.of(arguments), Stream.of("--output", "json"))
                        .toArray())
                .requireSuccess()
                .parseStdout();
    }

    private static String issueAcquirerKey(String scopes) {
        return runJson("acquirer", "api-key", "test-" + UUID.randomUUID(), "--scope", scopes)
                .get("api_key")
                .asText();
    }

    private static ApiClient openClient(String apiKey) throws IOException {
        return CLUSTER.closeAfterTest(ApiClient.open(CLUSTER.getNetwork(), apiKey));
    }

    private static Payment signPayment(Wallet wallet, String apiKey, long amount) {
        GatewayCredential credential = GatewayCredential.parseApiKey(apiKey);
        PaymentId paymentId = PaymentId.createRandom(Math.max(0, credential.terminalId()), TestRandom.RANDOM);
        return wallet.pay(new Invoice(credential.merchant(), amount, paymentId));
    }

    private static List<String> listEventIds(WebhookReceiver receiver) {
        return receiver.listEvents().stream()
                .map(event -> event.get("event_id").asText())
                .distinct()
                .toList();
    }

    private RegistryEntry createMerchant() throws Exception {
        return createMerchant(generateKey());
    }

    private RegistryEntry createMerchant(SigningKey key) throws Exception {
        return acquirer.changeMerchants(
                        key.getPublicKey().toString(), List.of(RegistryChange.ofNewMerchant(acquirer.getInfo(), key)))
                .getFirst();
    }

    private String createTerminal(RegistryEntry merchant, long terminalId) throws Exception {
        return acquirer.changeTerminals(
                        merchant.merchant() + "-" + terminalId,
                        List.of(RegistryChange.ofTerminal(merchant.merchant(), terminalId)))
                .getFirst()
                .apiKey();
    }

    private Reply postChanges(int gateway, String path, String requestId, Object... items) throws Exception {
        String listName = path.substring(path.lastIndexOf('/') + 1);
        return api.sendRequest(gateway, acquirerKey, path, Map.of("request_id", requestId, listName, List.of(items)));
    }

    private Reply submitPayment(int gateway, String apiKey, Payment payment) throws Exception {
        return api.sendRequest(gateway, apiKey, "/v1/payments", HttpApiClient.createSubmission(payment));
    }

    private void assertRevoked(String apiKey) throws Exception {
        for (int gateway = 0; gateway < api.getGatewayCount(); gateway++) {
            api.sendRequest(gateway, apiKey, "/v1/payments", null)
                    .requireError(401, "unauthenticated", "Authorization");
        }
    }

    private WebhookReceiver addWebhook(String apiKey, String path, String id, int status, String cursor)
            throws Exception {
        WebhookReceiver receiver = CLUSTER.closeAfterTest(new WebhookReceiver(status));
        Map<String, Object> body =
                Map.of("webhook_id", id, "url", receiver.getUrl(), "cursor", cursor, "max_batch_size", 3);
        JsonNode created = api.sendRequest(0, apiKey, path, body).requireSuccess();
        assertThat(api.sendRequest(5, apiKey, path, body).requireSuccess().get("secret"))
                .isEqualTo(created.get("secret"));
        receiver.setSecret(created.get("secret").asText());
        return receiver;
    }

    /** Reads small pages into {@code events}, and returns the last cursor. */
    private String readToEnd(@Nullable String start, List<EventPage.Event> events) throws Exception {
        EventPage page = acquirer.readEvents(start, 3);
        events.addAll(page.events());
        return page.hasMore() ? readToEnd(page.nextCursor(), events) : page.nextCursor();
    }
}
