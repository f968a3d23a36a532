package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.admin.AdminSession;
import org.signonce.cluster.admin.CertificateAdmin;
import org.signonce.cluster.admin.OperatorAnnouncer;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.tls.CertificateAuthority;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce certificate}. */
@Command(
        name = "certificate",
        description = "Renew and revoke TLS certificates, and replace an operator's CA, without a restart.")
public final class CertificateCommand {
    private static final String ANNOUNCEMENT_FILE = "announcement.txt";

    /** The nodes that a shard and a majority of the shard map's voters need. */
    private static final int MIN_RUNNING_NODES = 3;

    /** Selects an organization of any role. */
    static final class OrganizationOption {
        @Option(
                names = "--organization",
                paramLabel = "NAME",
                description = "'ledger', 'acquirer' or a watchtower, instead of an operator.")
        private @Nullable String name;

        AdminSession openSession(OperatorOptions options) throws IOException {
            List<String> names = options.loadDeployment().listOrganizationNames();
            if (name != null && !names.contains(name)) {
                throw new IllegalArgumentException("--organization must be one of %s, got '%s'".formatted(names, name));
            }
            return name == null ? options.openSession() : options.openSession(name);
        }
    }

    /** The lifetime of new node certificates. */
    static final class LifetimeOption {
        @Option(
                names = "--days",
                paramLabel = "N",
                description = "Lifetime of the nodes' certificates. Default: ${DEFAULT-VALUE}.")
        int days = CertificateAuthority.DEFAULT_LIFETIME_DAYS;

        Duration getLifetime() {
            Arguments.requireInRange("--days", days, 1, CertificateAuthority.DEFAULT_LIFETIME_DAYS);
            return Duration.ofDays(days);
        }
    }

    @Command(name = "list", description = "Print when the certificates of the CA and of each running node expire.")
    void listCertificates(@Mixin OperatorOptions options, @Mixin OrganizationOption organization) throws IOException {
        try (AdminSession session = organization.openSession(options)) {
            var admin = new CertificateAdmin(session);
            List<CertificateAdmin.NodeCertificate> certificates = admin.listCertificates();
            var table = new TextTable("CERTIFICATE", "EXPIRES", "STATE");
            table.addRow("CA", admin.getAuthorityExpiry(), "-");
            var notes = new StringBuilder();
            for (CertificateAdmin.NodeCertificate certificate : certificates) {
                table.addRow(certificate.node(), certificate.expiry(), certificate.state());
                if (certificate.error() != null) {
                    notes.append("%n%s: %s".formatted(certificate.node(), certificate.error()));
                }
            }
            if (!notes.isEmpty()) {
                notes.append(
                        "\nIf the handshake fails, run 'signonce certificate renew' and copy the file that it names.");
            }
            options.output.printResult(
                    Map.of("ca_expiry", admin.getAuthorityExpiry(), "certificates", certificates),
                    table.toString() + notes);
        }
    }

    @Command(name = "renew", description = "Give each running node and the administrator a new key and certificate.")
    void renewCertificates(
            @Mixin OperatorOptions options,
            @Mixin OrganizationOption organization,
            @Mixin LifetimeOption lifetimeOption,
            @Option(
                            names = "--with-ca",
                            description =
                                    "Also renew the CA's certificate, with the same key, in network.json. Operators use 'replace-ca'.")
                    boolean renewsAuthority)
            throws IOException {
        Duration lifetime = lifetimeOption.getLifetime();
        try (AdminSession session = organization.openSession(options)) {
            var admin = new CertificateAdmin(session);
            if (renewsAuthority) {
                admin.renewAuthority();
            }
            List<String> names = admin.renewCertificates(lifetime).stream()
                    .map(NodeSpec::name)
                    .toList();
            options.output.printResult(
                    Map.of("renewed", names, "days", lifetime.toDays()),
                    "Renewed the certificates of %s for %d days.".formatted(String.join(", ", names), lifetime.toDays())
                            + (renewsAuthority
                                    ? " Give the new network.json to all nodes and clients before the previous CA certificate expires."
                                    : ""));
        }
    }

    @Command(
            name = "replace-ca",
            description = "Move an operator to a new CA, after which nobody trusts the certificates of the old one.")
    void replaceAuthority(@Mixin OperatorOptions options, @Mixin LifetimeOption lifetimeOption)
            throws IOException, InterruptedException {
        try (AdminSession session = options.openSession()) {
            var admin = new CertificateAdmin(session);
            admin.replaceAuthority(lifetimeOption.getLifetime());
            options.output.printResult(
                    Map.of("ca_expiry", admin.getAuthorityExpiry()),
                    "Replaced the CA. Run 'signonce keys backup', because earlier backups lack the new one.");
        }
    }

    @Command(
            name = "reset-ca",
            description =
                    "Replace an operator's lost or stolen CA. The issuer must publish the result with 'operator announce'.")
    void resetAuthority(
            @Mixin OperatorOptions options,
            @Option(
                            names = "--discard-current-ca",
                            required = true,
                            description =
                                    "Confirms that ca.pem is overwritten. Use 'replace-ca' unless it is lost or stolen.")
                    boolean isConfirmed)
            throws IOException {
        Deployment deployment = options.loadDeployment();
        OperatorAnnouncement announcement =
                CertificateAdmin.resetAuthority(deployment, options.getOperatorName(deployment));
        Path file = deployment.directory().resolve(ANNOUNCEMENT_FILE);
        AtomicFiles.writePublic(file, HexFormat.of().formatHex(announcement.encode()) + "\n");
        options.output.printResult(
                Map.of("announcement_file", file),
                "Generated a new CA. Copy each tls.pem under %s to its node. Then have the issuer run 'signonce operator announce' with %s."
                        .formatted(deployment.getNodesDirectory(), file));
    }

    @Command(
            name = "revoke",
            description = "Cut a node off at once and for good, without draining it. Its shards fail over.")
    void revokeCertificate(
            @Mixin OperatorOptions options,
            @Parameters(paramLabel = "NODE", description = "A name from 'node list'.") String name,
            @Option(
                            names = "--force",
                            description = "Proceed even if fewer than 3 other nodes run, which stops the operator.")
                    boolean isForced)
            throws IOException, InterruptedException {
        Deployment deployment = options.loadDeployment();
        var _ = deployment.getOperatorNode(options.getOperatorName(deployment), name);
        try (AdminSession session = options.openSession()) {
            long runningCount = new CertificateAdmin(session)
                    .listCertificates().stream()
                            .filter(other -> !other.node().equals(name) && other.isPresented())
                            .count();
            if (runningCount < MIN_RUNNING_NODES && !isForced) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "too_few_nodes",
                        "only %d other nodes run, and the operator needs %d; start or add one first, or pass --force"
                                .formatted(runningCount, MIN_RUNNING_NODES));
            }
            new OperatorAnnouncer(session).revokeNodes(List.of(name));
            options.output.printResult(
                    Map.of("revoked", name),
                    "Revoked %s. Now run 'signonce node replace %s --host HOST'.".formatted(name, name));
        }
    }
}
