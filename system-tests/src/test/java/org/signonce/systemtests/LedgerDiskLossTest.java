package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cluster.Directories;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.Json;

/** Real processes: a ledger that archives early loses nothing to destroyed disks, damaged files or an absent archive. */
class LedgerDiskLossTest {
    private static final String ARCHIVE = "../archive";

    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .ledgerPartitions(2)
            .settings(Map.of(
                    Role.LEDGER,
                    Map.of(
                            "archive_directory",
                            ARCHIVE,
                            "snapshot_interval_bytes",
                            1024,
                            "local_history_bytes",
                            4096,
                            "archive_file_bytes",
                            8192)))
            .build());

    @BeforeEach
    void createArchives() throws IOException {
        for (NodeSpec node : CLUSTER.getDeployment().listNodes(Role.LEDGER)) {
            Files.createDirectories(getArchive(node));
        }
    }

    @Test
    void everyAcceptedPaymentIsConfirmedOnceAfterEachDiskWasDestroyed() throws Exception {
        LocalCluster cluster = CLUSTER.getCluster();
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        List<NodeSpec> ledgerNodes = CLUSTER.getDeployment().listNodes(Role.LEDGER);
        assertThat(ledgerNodes).as("two primaries and their mirrors").hasSize(4);
        PublicKey account = ClusterExtension.generateKey().getPublicKey();
        SignedOperation issue = CLUSTER.getLedger()
                .sign(new Operation.Issue(account, 7), CLUSTER.getDeployment().readIssuerKey());
        Decision issued = CLUSTER.getLedger().apply(issue);
        var load = new PaymentLoad(new Shoppers(CLUSTER, 4, 100_000).listWallets(), CLUSTER.openTerminal(merchant));

        try (load) {
            for (NodeSpec node : ledgerNodes) {
                load.waitForMorePayments(40);
                // A gateway forgets a certificate on its receipt, so from here on only the ledger holds this one.
                CLUSTER.getLedger().awaitConfirmed(load.listAccepted().getLast().spend(), ClusterExtension.TIMEOUT);
                cluster.wipeNode(node);
                Directories.deleteRecursively(getArchive(node));
                createArchives();
                cluster.startAll(_ -> {});
            }
        }

        assertThat(CLUSTER.getLedger().submit(issue)).isEqualTo(issued);
        assertThat(CLUSTER.getLedger().getAccount(account).balance()).isEqualTo(7);
        assertThat(load.listFailures()).isEmpty();
        for (Payment payment : load.listAccepted()) {
            assertThat(CLUSTER.getLedger()
                            .awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT)
                            .outcome())
                    .isEqualTo(Outcome.SETTLED);
        }
        assertThat(CLUSTER.getLedger().getAccount(merchant).balance())
                .isEqualTo(load.listAccepted().size());
    }

    @Test
    void damagedArchivesAreReadAroundAndRepaired() throws Exception {
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        var load = new PaymentLoad(new Shoppers(CLUSTER, 4, 100_000).listWallets(), CLUSTER.openTerminal(merchant));
        try (load) {
            load.waitForMorePayments(300);
        }
        List<NodeSpec> primaries = new ArrayList<>();
        for (NodeSpec node : CLUSTER.getDeployment().listNodes(Role.LEDGER)) {
            if (fetchStatus(node).findValue("replica").asText().equals("primary")) {
                ClusterExtension.waitUntil("history is archived", () -> verifyArchive(node) == 0);
                CLUSTER.getCluster().pauseNode(node);
                damageFiles(getArchive(node), "*.v1");
                damageFiles(CLUSTER.getDeployment().getDataDirectory(node), "*.log");
                int exitCode = verifyArchive(node);
                CLUSTER.getCluster().resumeNode(node);
                assertThat(exitCode).isEqualTo(5);
                primaries.add(node);
            }
        }

        for (Payment payment : load.listAccepted()) {
            assertThat(CLUSTER.getLedger()
                            .awaitConfirmed(payment.spend(), ClusterExtension.TIMEOUT)
                            .outcome())
                    .isEqualTo(Outcome.SETTLED);
        }
        for (NodeSpec node : primaries) {
            ClusterExtension.waitUntil("the archive is repaired", () -> verifyArchive(node) == 0);
            ClusterExtension.waitUntil(
                    "the log is repaired",
                    () -> Files.readString(CLUSTER.getDeployment().getLogFile(node))
                            .contains(".log is repaired"));
            assertThat(CLUSTER.getCluster().findProcess(node)).isPresent();
        }
    }

    @Test
    void absentArchiveIsReportedUntilItReturns() throws Exception {
        NodeSpec node = CLUSTER.getDeployment().listNodes(Role.LEDGER).getFirst();
        Path moved = Files.move(getArchive(node), getArchive(node).resolveSibling("unmounted"));
        try {
            ClusterExtension.waitUntil(
                    "the alert's metric is set",
                    () -> NodeProbe.fetchPage(node, "/metrics").contains("\nsignonce_ledger_archive_failing 1"));
            CLUSTER.createFundedWallet(10);
            assertThat(getArchive(node)).doesNotExist();
        } finally {
            Files.move(moved, getArchive(node));
        }

        ClusterExtension.waitUntil(
                "the error is gone",
                () -> fetchStatus(node).findValue("storage_errors").isEmpty());
        ClusterExtension.waitUntil("the archive has no gap", () -> verifyArchive(node) == 0);
    }

    private static void damageFiles(Path directory, String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
            for (Path file : files) {
                byte[] bytes = Files.readAllBytes(file);
                bytes[100] ^= 1;
                Files.write(file, bytes);
            }
        }
    }

    private static int verifyArchive(NodeSpec node) {
        return CommandResult.runCommand("archive", "verify", getArchive(node)).exitCode();
    }

    private static JsonNode fetchStatus(NodeSpec node) throws Exception {
        return Json.parse("status", NodeProbe.fetchPage(node, "/status"), JsonNode.class);
    }

    private static Path getArchive(NodeSpec node) {
        return CLUSTER.getDeployment().getDataDirectory(node).resolve(ARCHIVE).normalize();
    }
}
