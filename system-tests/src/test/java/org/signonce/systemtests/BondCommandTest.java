package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;

/** The {@code bond} and {@code policy} commands, and the committees that the policy refuses, from a 3-of-3 genesis. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BondCommandTest {
    private static final long MIN_BOND = 1_000_000;

    /** Locks live for seconds, so that a retired committee's liability ends during the test. */
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .operators(4)
            .committeeSize(3)
            .committees(1)
            .ledgerPartitions(2)
            .ledgerMirrors(false)
            .acceptMarginMillis(3_000)
            .lockLifetimeMillis(7_000)
            .build());

    @Test
    @Order(1)
    void newNetworkHasAFloorAndBondsFromTheIssuer() throws Exception {
        waitUntil(
                "the genesis bonds are booked",
                () -> showBond("operator-0").get("amount").asLong() == MIN_BOND);
        JsonNode policy = runJsonCommand("policy", "show");
        assertThat(policy.get("min_quorum_overlap").asInt()).isEqualTo(3);
        assertThat(policy.get("min_bond").asLong()).isEqualTo(MIN_BOND);
        assertThat(showBond("operator-0").at("/payers/0/account").asText())
                .isEqualTo(CLUSTER.getNetwork().parameters().issuerKey().toString());
        assertThat(CLUSTER.runCommand("bond", "show").requireSuccess().stdout())
                .containsPattern("operator-2 +1000000 +sufficient +0 +0 +after the retirement of committees \\[0]");

        assertRefused(
                "below_floor", "floor of 3", "committee", "register", 1, "--operators", "operator-3", "--threshold", 1);
        assertThat(CLUSTER.runCommand("bond", "post", "operator-0", "--issue").exitCode())
                .isEqualTo(ExitCode.USAGE);
        assertRefused("bond_frozen", "retirement of committees [0]", "bond", "release", "operator-0");
        assertThat(CLUSTER.runCommand("committee", "register", 1, "--operators", "operator-3")
                        .stderr())
                .contains("no threshold is safe");
    }

    @Test
    @Order(2)
    void releasedBondReturnsToItsPayersAndNotToTheVotingKey() throws Exception {
        Path keyFile = CLUSTER.createDirectory("treasury").resolve("treasury.key");
        PublicKey treasury = KeyFiles.generateSigningKey(keyFile).getPublicKey();
        Object[] post = {"bond", "post", "operator-3", "--payer-key", keyFile, "--amount", 700};
        assertRefused("insufficient_funds", "has 0 available", post);

        CLUSTER.issueFunds(treasury, 2_000);
        for (int attempt = 0; attempt < 2; attempt++) {
            JsonNode result = runJsonCommand(append(post, "--nonce", 7));
            assertThat(result.at("/bond/amount").asLong()).isEqualTo(MIN_BOND + 700);
        }
        assertThat(getBalance(treasury)).isEqualTo(1_300);

        CLUSTER.runCommand("bond", "release", "operator-3").requireSuccess();

        assertThat(getBalance(treasury)).isEqualTo(2_000);
        assertThat(getBalance(CLUSTER.getNetwork().parameters().issuerKey())).isEqualTo(MIN_BOND);
        assertThat(getBalance(CLUSTER.getDeployment().readOperatorKey(3).getPublicKey()))
                .isZero();
        assertThat(showBond("operator-3").get("amount").asLong()).isZero();
        assertRefused("insufficient_funds", "nothing was released", "bond", "release", "operator-3");
    }

    @Test
    @Order(3)
    void committeeNeedsBondsAndClosesWhileItIsBelowThePolicy() {
        Object[] register = {"committee", "register", 1, "--operators", "operator-0,operator-1,operator-2,operator-3"};
        assertRefused("underbonded", "operator-3 has 0", register);
        assertThat(runJsonCommand("bond", "post", "operator-3", "--issue")
                        .get("posted_amount")
                        .asLong())
                .isEqualTo(MIN_BOND);
        assertThat(CLUSTER.runCommand(register).requireSuccess().stdout()).contains("4-of-4: a double spend needs 4");

        assertThat(CLUSTER.runCommand("policy", "raise-floor", 5).stderr()).contains("no active committee meets");
        CLUSTER.runCommand("policy", "raise-floor", 4).requireSuccess();
        assertThat(CLUSTER.runCommand("policy", "raise-floor", 3).exitCode()).isEqualTo(ExitCode.USAGE);
        assertThat(CLUSTER.runCommand("policy", "set-min-bond", MIN_BOND + 1).exitCode())
                .isEqualTo(ExitCode.USAGE);
        CLUSTER.runCommand("policy", "set-min-bond", MIN_BOND + 1, "--force").requireSuccess();
        assertThat(runJsonCommand("committee", "list").findValuesAsText("state"))
                .containsExactly("below_floor", "underbonded");
        assertThat(CLUSTER.runCommand("policy", "raise-floor", 5).exitCode()).isEqualTo(ExitCode.USAGE);

        CLUSTER.runCommand("policy", "set-min-bond", MIN_BOND).requireSuccess();
        assertThat(runJsonCommand("committee", "list").findValuesAsText("state"))
                .containsExactly("below_floor", "active");
    }

    @Test
    @Order(4)
    void bondOfARetiredCommitteeIsReleasedAtTheBatchThatShowNames() throws Exception {
        assertThat(CLUSTER.runCommand("committee", "retire", 1).exitCode()).isEqualTo(ExitCode.USAGE);
        CLUSTER.runCommand("committee", "retire", 1, "--force").requireSuccess();
        long releasableHeight = showBond("operator-3").get("releasable_height").asLong();

        waitUntil(
                "the liability has ended",
                () -> showBond("operator-3").get("releasable").asBoolean());

        JsonNode result = runJsonCommand("bond", "release", "operator-3");
        assertThat(result.get("height").asLong()).isGreaterThanOrEqualTo(releasableHeight);
        assertThat(result.get("released_amount").asLong()).isEqualTo(MIN_BOND);
    }

    /** The payer's account is in the partition that is not paused. */
    @Test
    @Order(5)
    void interruptedPostingIsCompletedByTheSameCommand() throws Exception {
        LedgerRouting routing = new LedgerRouting(CLUSTER.getNetwork());
        Path keyFile;
        PublicKey treasury;
        do {
            keyFile = CLUSTER.createDirectory("treasury").resolve("treasury.key");
            treasury = KeyFiles.generateSigningKey(keyFile).getPublicKey();
        } while (routing.getAccountPartition(treasury) != 0);
        CLUSTER.issueFunds(treasury, 2_000);
        Object[] post = {"bond", "post", "operator-2", "--payer-key", keyFile, "--amount", 700};
        interruptAfterSubmission(post);
        assertThat(getBalance(treasury)).isEqualTo(1_300);

        assertThat(runJsonCommand(post).at("/bond/amount").asLong()).isEqualTo(MIN_BOND + 700);
        assertThat(runJsonCommand(post).at("/bond/amount").asLong()).isEqualTo(MIN_BOND + 1_400);
    }

    @Test
    @Order(6)
    void interruptedBondReleaseIsCompletedByTheSameCommand() throws Exception {
        runJsonCommand("bond", "post", "operator-3", "--issue", "--amount", 500);
        Object[] release = {"bond", "release", "operator-3"};
        interruptAfterSubmission(release);
        waitUntil(
                "the bond is released",
                () -> showBond("operator-3").get("amount").asLong() == 0);
        runJsonCommand("bond", "post", "operator-3", "--issue");

        assertThat(runJsonCommand(release).get("released_amount").asLong()).isEqualTo(500);
        assertThat(showBond("operator-3").get("amount").asLong()).isEqualTo(MIN_BOND);
    }

    @Test
    @Order(7)
    void interruptedRegistrationsAreCompletedByTheSameCommand() throws Exception {
        JoinedOperator acme = JoinedOperator.generateFiles(CLUSTER, "acme");
        Object[][] registrations = {
            {"operator", "register", acme.getPublicFile()},
            {"committee", "register", 2, "--operators", "operator-0,operator-1,operator-2,operator-3"}
        };
        for (Object[] registration : registrations) {
            interruptAfterSubmission(registration);

            CLUSTER.runCommand(registration).requireSuccess();
            assertRefused("already_registered", "refused", registration);
        }
    }

    @Test
    @Order(8)
    void operatorLeavesWithItsBondOnceItsLiabilityHasEnded() throws Exception {
        JoinedOperator beta = JoinedOperator.generateFiles(CLUSTER, "beta");
        CLUSTER.runCommand("operator", "register", beta.getPublicFile()).requireSuccess();
        assertRefused("underbonded", "beta has 0", "operator", "retire", "operator-3", "--successor", "beta");
        Path keyFile = beta.postBond();
        assertThat(CLUSTER.runCommand("operator", "retire", "operator-3").stderr())
                .contains("pass --successor");
        CLUSTER.runCommand("operator", "retire", "operator-3", "--successor", "beta")
                .requireSuccess();
        assertThat(beta.runCommand("operator", "leave", "beta").stderr()).contains("operator retire beta");
        assertThat(beta.runCommand("bond", "release", "beta").stderr()).contains("retirement of committees [3]");
        assertThat(beta.runCommand("operator", "retire", "beta").stderr()).contains("only the issuer");
        assertRefused(
                "unauthorized",
                "not the issuer's",
                "bond",
                "release",
                "operator-3",
                "--issuer-key",
                beta.directory().resolve("organizations/beta/signing.key"));

        for (String expected : List.of("Replaced committee 3 by 4, 4-of-4", "beta can leave")) {
            assertThat(CLUSTER.runCommand("operator", "retire", "beta", "--successor", "operator-3")
                            .requireSuccess()
                            .stdout())
                    .startsWith(expected);
        }
        waitUntil("the operator has left", () -> {
            CommandResult result = beta.runCommand("operator", "leave", "beta");
            assertThat(result.exitCode()).as(result.toString()).isIn(ExitCode.OK, ExitCode.UNAVAILABLE);
            return result.exitCode() == ExitCode.OK;
        });

        assertThat(beta.runCommand("account", "show", "--key-file", keyFile).stdout())
                .contains("has 1000000 available");
        PublicKey recipient = ClusterExtension.generateKey().getPublicKey();
        beta.runCommand(
                        "account",
                        "transfer",
                        "--key-file=" + keyFile,
                        "--to=" + recipient.toChecksummedHex(),
                        "--amount=600")
                .requireSuccess();
        assertThat(getBalance(recipient)).isEqualTo(600);
    }

    @Test
    @Order(9)
    void guarantorExportsItsBondAndTheMinimum() throws Exception {
        NodeSpec node = CLUSTER.getDeployment().getNode("operator-2-0");
        String expected = "signonce_operator_bond_amount %d.0"
                .formatted(showBond("operator-2").get("amount").asLong());

        waitUntil(
                "the node has polled the ledger",
                () -> NodeProbe.fetchPage(node, "/metrics")
                        .lines()
                        .toList()
                        .containsAll(List.of(
                                expected,
                                "signonce_operator_required_bond_amount 1000000.0",
                                "signonce_operator_convicted 0.0")));
    }

    /** No batch is confirmed while partition 1 is paused. */
    private static void interruptAfterSubmission(Object... arguments) throws Exception {
        NodeSpec partition = CLUSTER.getDeployment().listNodes(Role.LEDGER).getLast();
        FutureTask<CommandResult> interrupted = new FutureTask<>(() -> CLUSTER.runCommand(arguments));
        CLUSTER.getCluster().pauseNode(partition);
        try {
            Thread thread = Thread.ofPlatform().start(interrupted);
            waitUntil(
                    "the command awaits the batch",
                    () -> Stream.of(thread.getStackTrace())
                                    .anyMatch(frame -> frame.getMethodName().equals("awaitConfirmed"))
                            && thread.getState() == Thread.State.TIMED_WAITING);
            thread.interrupt();
            assertThat(interrupted.get().exitCode()).isNotEqualTo(ExitCode.OK);
        } finally {
            CLUSTER.getCluster().resumeNode(partition);
        }
    }

    private static void assertRefused(String expectedCode, String expectedMessage, Object... arguments) {
        CommandResult result = CLUSTER.runCommand(append(arguments, "--output", "json"));
        assertThat(result.exitCode()).as(result.toString()).isEqualTo(ExitCode.REFUSED);
        JsonNode error = Json.parse("stderr", result.stderr().lines().toList().getLast(), JsonNode.class)
                .get("error");
        assertThat(error.get("code").asText()).isEqualTo(expectedCode);
        assertThat(error.get("message").asText()).contains(expectedMessage);
    }

    private static JsonNode showBond(String operator) {
        return runJsonCommand("bond", "show", operator).at("/bonds/0");
    }

    private static long getBalance(PublicKey account) {
        return CLUSTER.getLedger().getAccount(account).balance();
    }

    private static JsonNode runJsonCommand(Object... arguments) {
        return CLUSTER.runCommand(append(arguments, "--output", "json"))
                .requireSuccess()
                .parseStdout();
    }

    private static Object[] append(Object[] arguments, Object... moreArguments) {
        return Stream.concat(Stream.of(arguments), Stream.of(moreArguments)).toArray();
    }
}
