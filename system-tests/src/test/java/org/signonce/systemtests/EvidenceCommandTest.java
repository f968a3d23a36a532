package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TAP_TIMEOUT;
import static org.signonce.systemtests.CommandResult.runCommand;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Terminal;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.terminal.Tap;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.cluster.console.ConsoleServer;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

class EvidenceCommandTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
            new ClusterExtension(ClusterExtension.createSmallTopology().build());

    /** Any three of the five operators signed the real payment, and the test signs a conflicting one as all five. */
    @Test
    void listsAnEquivocationAndVerifiesItWithTheClusterDown() throws Exception {
        Path cluster = CLUSTER.getDeployment().directory();
        assertThat(runCommand("evidence", "list", "--cluster", cluster)
                        .requireSuccess()
                        .stdout())
                .contains("No evidence");
        SigningKey owner = ClusterExtension.generateKey();
        Terminal terminal = CLUSTER.openTerminal(CLUSTER.createMerchant().getPublicKey());
        Tap tap = terminal.beginTap(280);
        Payment payment = CLUSTER.createFundedWallet(owner, 1_000).pay(tap.getInvoice());
        assertThat(terminal.submit(tap, payment, TAP_TIMEOUT).isAccepted()).isTrue();
        CLUSTER.getLedger().awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT);

        Certificate conflicting = certifyConflict(payment.spend(), owner);
        ProductionEnvironment reporter = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("reporter", CLUSTER.getNetwork()).build());
        reporter.runOnLoop(() -> new WatchtowerClient(reporter, CLUSTER.getNetwork())
                .reportConflicts(0, new CertificateBundle(List.of(conflicting)).encode()));
        ClusterExtension.waitUntil(
                "three operators are convicted",
                () -> listEvidence(cluster).parseStdout().get("entries").size() >= 3);
        assertClaimIsShown(conflicting);
        Path file = Files.writeString(
                cluster.resolve("evidence.json"), listEvidence(cluster).stdout());
        CLUSTER.getCluster().killNodes(CLUSTER.getDeployment().nodes());

        Path network = CLUSTER.getDeployment().getNetworkFile();
        JsonNode verified = runCommand("evidence", "verify", file, "--network", network, "-o", "json")
                .requireSuccess()
                .parseStdout();
        assertThat(verified.findValuesAsText("organization"))
                .hasSizeGreaterThanOrEqualTo(3)
                .allMatch(name -> name.startsWith("operator-"));
        runCommand("evidence", "verify", file).requireSuccess();
        assertForgeriesRejected(verified.at("/entries/0/evidence").asText(), conflicting, network);
        Path denialFile = Files.writeString(
                cluster.resolve("denial.hex"), HexFormat.of().formatHex(encodeDenial(conflicting, Statement.RELEASED)));
        assertThat(runCommand("evidence", "verify", denialFile, "--network", network)
                        .requireSuccess()
                        .stdout())
                .contains("denied_vote", "operator-0");
    }

    /** The certificate has 100 coins that the real payment did not spend, and 280 that it did. */
    private static void assertClaimIsShown(Certificate certificate) throws Exception {
        ProductionEnvironment submitter = CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("submitter", CLUSTER.getNetwork()).build());
        submitter
                .<CallResult<List<Decision>>>await(callback -> new LedgerClient(submitter, CLUSTER.getNetwork())
                        .submitCertificates(List.of(certificate), callback))
                .getOrThrow();
        CLUSTER.getLedger().awaitConfirmed(certificate.spend(), ClusterExtension.TIMEOUT);

        assertThat(CLUSTER.runCommand("bond", "show").requireSuccess().stdout())
                .containsPattern("1000000 +frozen +280 +0");
        try (var console = new ConsoleServer(CLUSTER.getDeployment());
                HttpClient client = HttpClient.newHttpClient()) {
            URI url = URI.create(console.getUrl());
            HttpRequest request = HttpRequest.newBuilder(
                            url.resolve("/api/payments/" + certificate.spend().id()))
                    .header("Authorization", "Bearer " + url.getFragment().substring("token=".length()))
                    .build();
            JsonNode payment = Json.parse(
                    "payment",
                    client.send(request, HttpResponse.BodyHandlers.ofString()).body(),
                    JsonNode.class);
            assertThat(payment.get("outcome").asText()).isEqualTo("claimed");
            assertThat(payment.at("/settlement/lock_paid_amount").asText()).isEqualTo("100");
            assertThat(payment.at("/settlement/outstanding_amount").asText()).isEqualTo("280");
        }
    }

    private static void assertForgeriesRejected(String validHex, Certificate certificate, Path network)
            throws Exception {
        byte[] flipped = HexFormat.of().parseHex(validHex);
        flipped[50] ^= 1;
        Vote vote = certificate.votes().getFirst();
        byte[] sameSpendTwice = new Evidence.DoubleVote(certificate.spend(), vote, certificate.spend(), vote).encode();
        for (byte[] forged :
                List.of(flipped, sameSpendTwice, encodeDenial(certificate, certificate.id()), new byte[] {1, 2})) {
            Path file = Files.writeString(
                    network.resolveSibling("forged.hex"),
                    validHex + "\n" + HexFormat.of().formatHex(forged));
            CommandResult result = runCommand("evidence", "verify", file, "--network", network);
            assertThat(result.exitCode()).isEqualTo(ExitCode.VIOLATION);
            assertThat(result.stderr()).contains("entry 2 is invalid");
        }
    }

    private static byte[] encodeDenial(Certificate certificate, Hash listedId) {
        Statement statement = Statement.sign(
                CLUSTER.getNetwork().parameters().networkId(),
                certificate.spend().inputs().getFirst(),
                List.of(new Statement.Entry(0, 1, listedId)),
                CLUSTER.getDeployment().readOperatorKey(0));
        return new Evidence.DeniedVote(certificate.spend(), certificate.votes().getFirst(), statement).encode();
    }

    private static Certificate certifyConflict(Spend paid, SigningKey owner) {
        NetworkId networkId = CLUSTER.getNetwork().parameters().networkId();
        Spend spend = new Spend(
                networkId,
                paid.owner(),
                paid.committeeId(),
                List.of(new Input(paid.inputs().getFirst().lockId(), 0, 380)),
                paid.payee(),
                new PaymentId(1, 2, 3));
        return new Certificate(
                spend.sign(owner),
                IntStream.range(0, 5)
                        .mapToObj(index -> Vote.sign(
                                networkId, spend.id(), CLUSTER.getDeployment().readOperatorKey(index)))
                        .toList());
    }

    private static CommandResult listEvidence(Path cluster) {
        return runCommand("evidence", "list", "--cluster", cluster, "-o", "json")
                .requireSuccess();
    }
}
