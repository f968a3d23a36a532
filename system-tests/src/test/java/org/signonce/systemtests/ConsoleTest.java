package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.demo.BackgroundTraffic;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.cluster.NodeSpec;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** The console that {@code cluster up} serves, in a headless Chromium. The page's checks are in browser-test.js. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleTest {
    private static final Path NPM_PACKAGE = Path.of("console");
    private static final Path LOG_FILE = Path.of("target", "console-test.log");

    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    /** Runs last, because it stops every node. */
    @Test
    @Order(Integer.MAX_VALUE)
    void showsPaymentsAndFaultsWhileTheyHappen() throws Exception {
        Processes.runProcess(NPM_PACKAGE, "npm", "ci", "--prefer-offline", "--ignore-scripts");
        Processes.runProcess(NPM_PACKAGE, "npm", "run", "typecheck");
        String url = getConsoleUrl();
        SigningKey owner = ClusterExtension.generateKey();
        CLUSTER.closeAfterTest(new BackgroundTraffic(
                CLUSTER.getDeployment(), CLUSTER.createDirectory("traffic"), System.err::println));
        SigningKey merchantKey = CLUSTER.createMerchant();
        Wallet wallet = CLUSTER.createFundedWallet(owner, 1_000);
        Terminal terminal = CLUSTER.openTerminal(merchantKey.getPublicKey());
        Tap tap = terminal.beginTap(280);
        Payment payment = wallet.pay(tap.getInvoice());
        assertThat(terminal.submit(tap, payment, TAP_TIMEOUT).isAccepted()).isTrue();
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), TIMEOUT);

        Tap failedTap = terminal.beginTap(100);
        Payment failed = wallet.pay(failedTap.getInvoice());
        CLUSTER.getLedger().apply(new Operation.Reverse(failed.spend()), merchantKey);
        NodeSpec watchtower = CLUSTER.getDeployment().getNode("watchtower-0");
        Path incidentFile = CLUSTER.getDeployment().getNodesDirectory().resolve("console", "incidents.json");
        CLUSTER.getCluster().killNode(watchtower);
        ClusterExtension.waitUntil(
                "the console has recorded the incident without a page",
                () -> Files.exists(incidentFile)
                        && Files.readString(incidentFile).contains(watchtower.name()));
        CLUSTER.getCluster().startNode(watchtower);

        Process browser = startProcess(
                "node",
                "browser-test.js",
                url,
                payment.id().toString(),
                failed.spend().paymentId().toString(),
                Path.of("target").toAbsolutePath().toString());
        awaitRequest(browser, "reverse");
        CLUSTER.getLedger().apply(new Operation.Reverse(payment.spend()), merchantKey);
        awaitRequest(browser, "degrade");
        CLUSTER.runCommand("shard", "split", "0", "--operator", "operator-1").requireSuccess();
        spendAgain(terminal, payment, owner);
        submitEquivocation(payment.spend(), spendAgain(terminal, payment, owner), 2);
        CLUSTER.runCommand("cluster", "kill", "operator-3-0").requireSuccess();
        awaitRequest(browser, "break the quorum");
        CLUSTER.runCommand("cluster", "kill", "operator-4-0").requireSuccess();
        awaitRequest(browser, "kill everything");
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().nodes());

        requireSuccess(browser);
    }

    private static void awaitRequest(Process browser, String line) throws Exception {
        ClusterExtension.waitUntil(
                "the browser test prints '%s'".formatted(line),
                () -> !browser.isAlive() || Files.readAllLines(LOG_FILE).contains(line));
    }

    @Test
    void servesDataOnlyToAuthenticatedGetRequestsOnLoopback() throws Exception {
        URI url = URI.create(getConsoleUrl());
        String token = getToken(url);
        assertThat(url.getHost()).isEqualTo("127.0.0.1");
        assertThat(sendRequest(url, "GET", "/api/snapshot", token)).isEqualTo(200);
        assertThat(sendRequest(url, "GET", "/api/snapshot", token + "0")).isEqualTo(401);
        assertThat(sendRequest(url, "GET", "/api/payments/" + "0".repeat(64), "0"))
                .isEqualTo(401);
        assertThat(sendRequest(url, "POST", "/api/snapshot", token)).isEqualTo(405);
        assertThat(sendRequest(url, "GET", "/api/payments/xyz", token)).isEqualTo(400);
        assertThat(sendRequest(url, "GET", "/ConsoleServer.class", token)).isEqualTo(404);
    }

    @Test
    void followsAnOperatorThatReplacesItsAuthority() throws Exception {
        URI url = URI.create(getConsoleUrl());
        ClusterExtension.waitUntil("the console shows the shards", () -> countShards(url) > 0);

        CLUSTER.runCommand("certificate", "replace-ca").requireSuccess();

        CLUSTER.runCommand("shard", "split", "0").requireSuccess();
        int shardCount = CLUSTER.runCommand("shard", "list", "--output=json")
                .requireSuccess()
                .parseStdout()
                .get("shards")
                .size();
        ClusterExtension.waitUntil("the console shows the split", () -> countShards(url) == shardCount);
    }

    private static int countShards(URI url) throws Exception {
        String body = fetchResponse(url, "GET", "/api/snapshot", getToken(url)).body();
        return Json.getMapper().readTree(body).at("/operators/0/shards").size();
    }

    private static String getToken(URI url) {
        return url.getFragment().substring("token=".length());
    }

    private static String getConsoleUrl() {
        return startConsole(CLUSTER);
    }

    /** Returns the snapshot that the console of {@code cluster} shows now. */
    static String fetchSnapshot(ClusterExtension cluster) throws Exception {
        URI url = URI.create(startConsole(cluster));
        return fetchResponse(url, "GET", "/api/snapshot", getToken(url)).body();
    }

    /** Returns the URL of the console, and starts it unless it runs. */
    private static String startConsole(ClusterExtension cluster) {
        String stderr = cluster.runCommand("cluster", "up").requireSuccess().stderr();
        return stderr.substring(stderr.indexOf("http://")).strip();
    }

    private static int sendRequest(URI url, String method, String path, String token) throws Exception {
        return fetchResponse(url, method, path, token).statusCode();
    }

    private static HttpResponse<String> fetchResponse(URI url, String method, String path, String token)
            throws Exception {
        HttpRequest request = HttpRequest.newBuilder(url.resolve(path))
                .header("Authorization", "Bearer " + token)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }

    private static Spend spendAgain(Terminal terminal, Payment payment, SigningKey owner) {
        Spend paid = payment.spend();
        Tap tap = terminal.beginTap(paid.amount());
        Spend spend = new Spend(
                CLUSTER.getNetwork().parameters().networkId(),
                paid.owner(),
                paid.committeeId(),
                paid.inputs(),
                paid.payee(),
                tap.getInvoice().paymentId());
        assertThat(terminal.submit(tap, new Payment(spend.sign(owner), payment.locks()), TAP_TIMEOUT)
                        .refusal())
                .isEqualTo(RefusalCode.CONFLICT);
        return spend;
    }

    private static void submitEquivocation(Spend first, Spend second, int operatorIndex) throws Exception {
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        SigningKey key = CLUSTER.getDeployment().readOperatorKey(operatorIndex);
        var evidence = new Evidence.DoubleVote(
                first, Vote.sign(networkId, first.id(), key), second, Vote.sign(networkId, second.id(), key));
        ProductionEnvironment reporter = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("reporter", CLUSTER.getNetwork()).build());
        var client = new WatchtowerClient(reporter, CLUSTER.getNetwork());
        // The call's own timeout is a few seconds, and a repeated submission takes effect once.
        ClusterExtension.waitUntil(
                "the watchtower has the evidence",
                () -> reporter.<CallResult<Empty>>await(callback ->
                                client.submitEvidence(client.listWatchtowers().getFirst(), evidence, callback))
                        instanceof CallResult.Success<Empty>);
    }

    private static Process startProcess(String... command) throws Exception {
        Process process = new ProcessBuilder(List.of(command))
                .directory(NPM_PACKAGE.toFile())
                .redirectErrorStream(true)
                .redirectOutput(LOG_FILE.toFile())
                .start();
        CLUSTER.closeAfterTest(process::destroy);
        return process;
    }

    private static void requireSuccess(Process process) throws Exception {
        boolean hasExited = process.waitFor(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        assertThat(hasExited && process.exitValue() == 0)
                .as("the process succeeds; its output is:%n%s", Files.readString(LOG_FILE))
                .isTrue();
    }
}
