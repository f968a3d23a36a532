package org.signonce.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.Processes.runProcess;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.demo.DemoPages;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AttestedCall;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.Endpoint;

/** The gateways' wallet API, and the wallet and till pages that use it in a headless Chromium. */
class WalletApiTest {
    private static final int INTERNAL_LEDGER_METHOD_ID = 386;

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(3)
            .committeeSize(3)
            .threshold(3)
            .ledgerPartitions(2)
            .build());

    private HttpClient client;

    @BeforeEach
    void createClient() throws Exception {
        client = CLUSTER.closeAfterTest(HttpClient.newBuilder()
                .sslContext(HttpApiClient.createTlsContext(CLUSTER.getDeployment()))
                .build());
    }

    @Test
    void pagesPayRefundSendAndRecoverAtPhoneWidth() throws Exception {
        runPagesTest("wallet-pages-test.js");
    }

    @Test
    void pagesGiveTheCauseOfEachFailure() throws Exception {
        runPagesTest("page-messages-test.js");
    }

    @Test
    void pagesShowEachEndOfAHold() throws Exception {
        runPagesTest("hold-pages-test.js");
    }

    @Test
    void pagesShowADeferredTapAsUnpaidUntilItIsCollectedOrLost() throws Exception {
        runPagesTest("offline-pages-test.js");
    }

    /** Runs in a copy of the npm package, which {@link ConsoleTest} may install at the same time. */
    private static void runPagesTest(String scriptName) throws Exception {
        NodeSpec guarantor = CLUSTER.getDeployment().listNodes(Role.GUARANTOR).getFirst();
        Path directory = CLUSTER.createDirectory("browser").toAbsolutePath();
        for (String name : List.of("package.json", "package-lock.json", "page-fixtures.js", scriptName)) {
            Files.copy(Path.of("console", name), directory.resolve(name));
        }
        runProcess(directory, "npm", "ci", "--prefer-offline", "--ignore-scripts", "--no-audit");
        DemoPages pages = CLUSTER.closeAfterTest(
                DemoPages.start(CLUSTER.getDeployment(), Path.of("../sdk/typescript"), directory.resolve("sdk")));

        assertThat(runProcess(
                        directory,
                        "node",
                        scriptName,
                        runProcess(Path.of(".."), "scripts/test-prerequisites", "chromium")
                                .strip(),
                        pages.walletUrl(),
                        pages.tillUrl(),
                        Path.of("target", "screenshots").toAbsolutePath(),
                        CLUSTER.getCluster()
                                .findProcess(guarantor)
                                .orElseThrow()
                                .pid()))
                .contains("passed");
    }

    /** With the gateway's certificate, the ledger would look the lock up and answer {@code not_found}. */
    @Test
    void callGainsNoneOfTheGatewaysRights() throws Exception {
        assertThat(postCall(LedgerMethods.GET_LOCK.id(), getLedgerNode(), Hash.ZERO.encode()))
                .startsWith("403")
                .contains("unauthenticated");
        assertThat(postCall(INTERNAL_LEDGER_METHOD_ID, getLedgerNode(), new byte[1]))
                .startsWith("501");
        byte[] enclosed = new AttestedCall(Hash.ZERO, INTERNAL_LEDGER_METHOD_ID, new byte[1]).encode();
        assertThat(postCall(AccessMethods.RUN_ATTESTED_CALL.id(), getLedgerNode(), enclosed))
                .startsWith("403");
    }

    @Test
    void connectsToNoAddressOutsideTheNetwork() throws Exception {
        try (var listener =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            listener.configureBlocking(false);
            var node = new Endpoint(
                    getLedgerNode().organization(),
                    "127.0.0.1",
                    listener.socket().getLocalPort());

            assertThat(postCall(LedgerMethods.GET_TIME.id(), node, Hash.ZERO.encode()))
                    .contains("is not known as a node");
            assertThat(listener.accept()).isNull();
        }
    }

    @Test
    void namesTheFaultOfAnInvalidRequestAndServesTheNext() throws Exception {
        int methodId = LedgerMethods.GET_TIME.id();
        assertThat(postRequest(methodId + "?timeout_millis=1", new byte[0]))
                .startsWith("400")
                .contains("node");
        assertThat(postRequest(methodId + "?timeout_millis=0&node=" + getLedgerNode(), new byte[0]))
                .startsWith("400")
                .contains("timeout_millis");
        assertThat(postCall(-1, getLedgerNode(), new byte[0])).startsWith("400").contains("method_id");
        assertThat(postCall(methodId, getLedgerNode(), new byte[1]))
                .startsWith("400")
                .contains("malformed");
        assertThat(postCall(methodId, getLedgerNode(), new byte[1 << 20])).startsWith("413");
        assertThat(postCall(methodId, getLedgerNode(), Hash.ZERO.encode())).startsWith("200");
    }

    private static Endpoint getLedgerNode() {
        return CLUSTER.getNetwork().listLedgerNodes().getFirst();
    }

    private String postCall(int methodId, Endpoint node, byte[] body) throws Exception {
        return postRequest("%d?node=%s&timeout_millis=60000".formatted(methodId, node), body);
    }

    /** Returns the status and the body. */
    private String postRequest(String pathAndQuery, byte[] body) throws Exception {
        NodeSpec gateway = CLUSTER.getDeployment().listNodes(Role.GATEWAY).getFirst();
        URI uri = URI.create("https://127.0.0.1:%d/v1/wallet/calls/%s".formatted(gateway.servicePort(), pathAndQuery));
        HttpResponse<String> response = client.send(
                HttpRequest.newBuilder(uri)
                        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString(UTF_8));
        assertThat(response.headers().firstValue("Access-Control-Allow-Origin")).contains("*");
        return response.statusCode() + " " + response.body();
    }
}
