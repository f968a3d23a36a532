package org.signonce.cluster.admin;

import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.node.CertificateService;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;

/** Replaces the certificates and the CA of an organization's running nodes. Methods block, and are safe to repeat. */
public final class CertificateAdmin {
    /**
     * A node's certificate.
     *
     * @param state {@code current}, {@code revoked}, {@code differs} from the cluster directory's, or {@code unreachable}
     * @param expiry of the cluster directory's copy unless the node answers
     * @param error why the node does not answer
     */
    public record NodeCertificate(
            String node,
            String state,
            String expiry,
            @Nullable String error) {
        public boolean isPresented() {
            return error == null && !isRevoked();
        }

        public boolean isRevoked() {
            return state.equals("revoked");
        }
    }

    /** Lets the calls finish that nodes started with their previous certificates. */
    private static final Duration DRAIN_DELAY = Duration.ofSeconds(3);

    private final AdminSession session;
    private final Deployment deployment;
    private final OrganizationDirectory keys;
    private final @Nullable OperatorAnnouncer announcer;

    public CertificateAdmin(AdminSession session) {
        this.session = session;
        deployment = session.deployment;
        keys = session.keys;
        announcer =
                deployment.listOperatorNames().contains(session.organization) ? new OperatorAnnouncer(session) : null;
        session.updateTrust(getRevokedNames());
    }

    public List<NodeCertificate> listCertificates() {
        return deployment.listOrganizationNodes(session.organization).stream()
                .map(this::describeCertificate)
                .toList();
    }

    /** Throws if the cluster directory is an outdated copy, whose certificates would cut the nodes off. */
    public void requireIssuingDirectory() {
        if (announcer != null) {
            announcer.requireIssuingDirectory();
        } else if (session.organization.equals(Deployment.ACQUIRER_ORGANIZATION)) {
            // The stored certificate of an older copy may have expired.
            presentIdentity(keys.readAuthority().issue(CertificateAuthority.ADMINISTRATOR_NAME));
            GatewayGroupCheck.requireAllGroups(session);
        }
    }

    /** Gives the CA's certificate a new validity period. Its key stays, so copies of the previous certificate keep working. */
    public void renewAuthority() {
        if (announcer != null) {
            throw new IllegalArgumentException("--with-ca is not for operators; run 'signonce certificate replace-ca'");
        }
        requireIssuingDirectory();
        keys.writeAuthority(keys.readAuthority().renewCertificate());
        deployment.updateNetworkFiles(session.organization);
    }

    /** Issues a new key and certificate to the administrator and to each node, and returns the nodes. */
    public List<NodeSpec> renewCertificates(Duration lifetime) {
        requireIssuingDirectory();
        CertificateAuthority authority = keys.readAuthority();
        replaceAdminIdentity(authority);
        installCertificates(authority, lifetime, listUnrevokedNodes());
        return listUnrevokedNodes();
    }

    /** Has the network trust both CAs, moves every node to the new one, and then withdraws the old one. */
    public void replaceAuthority(Duration lifetime) throws IOException, InterruptedException {
        OperatorAnnouncer operator = requireOperator();
        operator.requireCurrentDirectory();
        boolean isResumed = keys.findNextAuthority().isPresent();
        if (!isResumed) {
            requireReachableNodes();
        }
        CertificateAuthority next = keys.readOrGenerateNextAuthority(session.organization);
        session.reportProgress("Step 1 of 3: adding the new CA. All steps take about 15 s");
        operator.publishAnnouncement();

        session.reportProgress("Step 2 of 3: replacing the nodes' certificates");
        installCertificates(
                next,
                lifetime,
                listUnrevokedNodes().stream()
                        .filter(node ->
                                !(fetchCertificate(node) instanceof CallResult.Success<X509Certificate>(var presented)
                                        && CertificateAuthority.isIssuedBy(presented, next.getCertificate())))
                        .toList());
        replaceAdminIdentity(next);
        Thread.sleep(DRAIN_DELAY);

        session.reportProgress("Step 3 of 3: withdrawing the old CA");
        keys.promoteNextAuthority();
        deployment.updateNetworkFiles(session.organization);
        // A node that was revoked since an interrupted run may hold a certificate of the new CA.
        if (!isResumed) {
            operator.clearRevocations();
        }
        operator.publishAnnouncement();
    }

    /**
     * Replaces a lost or stolen CA and all certificates in the cluster directory, and contacts no node with them. Returns the
     * announcement that the issuer must publish.
     */
    public static OperatorAnnouncement resetAuthority(Deployment deployment, String operatorName) throws IOException {
        OrganizationDirectory keys = deployment.getOrganization(operatorName);
        var _ = keys.readSigningKey();
        if (keys.findNextAuthority().isPresent()) {
            keys.promoteNextAuthority();
        }
        CertificateAuthority authority = CertificateAuthority.generate(operatorName);
        keys.writeAuthority(authority);
        keys.issueAdminIdentity(authority);
        // A node that restarts must trust the old CA until the issuer has announced the new one.
        deployment.updateNetworkFiles(operatorName, List.of());
        try (var session = new AdminSession(deployment, operatorName, Duration.ZERO, _ -> {})) {
            var admin = new CertificateAdmin(session);
            admin.requireOperator().requireAllNodes();
            admin.listUnrevokedNodes()
                    .forEach(node -> authority.issue(node.name(), node.host()).write(deployment.getTlsFile(node)));
            return admin.requireOperator().signResetAnnouncement();
        }
    }

    private void installCertificates(CertificateAuthority authority, Duration lifetime, List<NodeSpec> nodes) {
        List<String> failures = new ArrayList<>();
        for (NodeSpec node : nodes) {
            TlsIdentity identity = authority.issue(node.name(), lifetime, node.host());
            identity.write(deployment.getTlsFile(node));
            if (session.callNode(node.toEndpoint(), CertificateService.INSTALL_IDENTITY, identity.formatPem())
                    instanceof CallResult.Failure<Empty> failure) {
                failures.add(
                        "%n  %s to %s (%s)".formatted(deployment.getTlsFile(node), node.host(), failure.message()));
            } else {
                session.reportProgress(node.name() + " presents its new certificate");
            }
        }
        if (!failures.isEmpty()) {
            throw new CallFailedException(
                    ErrorCode.UNAVAILABLE,
                    ("%d of %d nodes did not take their new certificate. Start them and repeat the command, or copy each file"
                                    + " over the node's tls.pem, which needs no restart:%s")
                            .formatted(failures.size(), nodes.size(), String.join("", failures)));
        }
    }

    private void requireReachableNodes() {
        for (NodeSpec node : listUnrevokedNodes()) {
            if (fetchCertificate(node) instanceof CallResult.Failure<?> failure) {
                throw new CallFailedException(
                        ErrorCode.UNAVAILABLE,
                        "nothing was changed, because %s does not answer (%s). Start it, or run 'signonce node replace'"
                                .formatted(node.name(), failure.message()));
            }
        }
    }

    private NodeCertificate describeCertificate(NodeSpec node) {
        X509Certificate stored = TlsIdentity.read(deployment.getTlsFile(node)).certificate();
        if (getRevokedNames().contains(node.name())) {
            return new NodeCertificate(node.name(), "revoked", formatExpiry(stored), null);
        }
        return switch (fetchCertificate(node)) {
            case CallResult.Success<X509Certificate>(var presented) ->
                new NodeCertificate(
                        node.name(), presented.equals(stored) ? "current" : "differs", formatExpiry(presented), null);
            case CallResult.Failure<X509Certificate> failure ->
                new NodeCertificate(node.name(), "unreachable", formatExpiry(stored), failure.message());
        };
    }

    public String getAuthorityExpiry() {
        return formatExpiry(keys.readAuthority().getCertificate());
    }

    private static String formatExpiry(X509Certificate certificate) {
        return certificate.getNotAfter().toInstant().toString();
    }

    private CallResult<X509Certificate> fetchCertificate(NodeSpec node) {
        return session.callNode(node.toEndpoint(), CertificateService.GET_CERTIFICATE, Empty.INSTANCE)
                .map(Pem::parseCertificate);
    }

    private void replaceAdminIdentity(CertificateAuthority authority) {
        presentIdentity(keys.issueAdminIdentity(authority));
    }

    private void presentIdentity(TlsIdentity identity) {
        session.environment.runOnLoop(
                () -> session.environment.getLocalIdentity().replaceIdentity(identity));
    }

    private List<NodeSpec> listUnrevokedNodes() {
        return deployment.listOrganizationNodes(session.organization).stream()
                .filter(node -> !getRevokedNames().contains(node.name()))
                .toList();
    }

    private Set<String> getRevokedNames() {
        return announcer == null ? Set.of() : announcer.getRevokedNames();
    }

    private OperatorAnnouncer requireOperator() {
        return Objects.requireNonNull(announcer, "only an operator can replace its CA");
    }
}
