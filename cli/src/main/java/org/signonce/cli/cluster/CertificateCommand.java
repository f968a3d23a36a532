package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.admin.AdminSession;
import org.signonce.cluster.admin.CertificateAdmin;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.cluster.admin.OperatorAnnouncer;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.rpc.CallFailedException;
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

    /** Bounds the wait for a leader and for running failovers before a revocation. */
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(15);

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
                notes.append('\n').append(describeRemedy(admin));
            }
            options.output.printResult(
                    Map.of("ca_expiry", admin.getAuthorityExpiry(), "certificates", certificates),
                    table.toString() + notes);
        }
    }

    private static String describeRemedy(CertificateAdmin admin) {
        try {
            admin.requireIssuingDirectory();
            return "If the handshake fails, run 'signonce certificate renew' and copy the file that it names.";
        } catch (CallFailedException outdated) {
            return String.valueOf(outdated.getMessage());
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
        options.lockDeployment();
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
        options.lockDeployment();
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
        Deployment deployment = options.lockDeployment();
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
            @Mixin RevocationGuard guard)
            throws IOException, InterruptedException {
        Deployment deployment = options.lockDeployment();
        var _ = deployment.getOperatorNode(options.getOperatorName(deployment), name);
        OperatorStatus status = findStatus(options, deployment);
        try (AdminSession session = options.openSession()) {
            List<CertificateAdmin.NodeCertificate> nodes = new CertificateAdmin(session).listCertificates();
            guard.requireRemainingQuorum(
                    name, nodes, status, other -> session.hasShardMapLog(deployment.getNode(other)));
            var announcer = new OperatorAnnouncer(session);
            if (nodes.stream()
                    .anyMatch(node ->
                            !node.isRevoked() && announcer.getRevokedNames().contains(node.node()))) {
                throw new CommandException(
                        ExitCode.UNAVAILABLE,
                        "command_running",
                        "nothing was revoked, because another command has just revoked a node; repeat this one");
            }
            announcer.revokeNodes(List.of(name));
            options.output.printResult(
                    Map.of("revoked", name),
                    "Revoked %s. Now run 'signonce node replace %s --host HOST'.".formatted(name, name));
        }
    }

    private static @Nullable OperatorStatus findStatus(OperatorOptions options, Deployment deployment)
            throws InterruptedException {
        var newest = new AtomicReference<OperatorStatus>();
        try (var admin = new OperatorAdmin(
                deployment, options.getOperatorName(deployment), STATUS_TIMEOUT, options.output::printProgress)) {
            return admin.waitForStatus("the shards to serve", status -> {
                newest.set(status);
                return status.isSettled();
            });
        } catch (CallFailedException timeout) {
            return newest.get();
        }
    }
}
