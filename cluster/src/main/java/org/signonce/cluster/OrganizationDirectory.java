package org.signonce.cluster;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.config.KeyReader;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.TlsIdentity;

/** The private keys of one organization, from which the directories of its nodes are derived. */
public record OrganizationDirectory(Path path) {
    public static final String NETWORK_FILE = "network.json";
    public static final String CONFIG_FILE = "node.json";
    public static final String DATA_DIRECTORY = "data";
    public static final String TLS_FILE = "tls.pem";

    private static final String AUTHORITY_FILE = "ca.pem";
    private static final String NEXT_AUTHORITY_FILE = "next-ca.pem";
    private static final String ADMIN_FILE = "admin.pem";

    /**
     * The values in {@code node.json} that do not follow from the node's name and address.
     *
     * @param exposesMetrics whether the metrics and health endpoints listen on every interface instead of loopback
     */
    public record NodeOptions(
            boolean exposesMetrics,
            int shardsPerCommittee,
            Map<String, Object> settings,
            Map<String, Object> controller) {}

    /** Generates a certificate authority, an administrator's certificate and the secrets that {@code role} needs. */
    public void generateKeys(String organization, Role role) throws IOException {
        if (Files.exists(path.resolve(AUTHORITY_FILE))) {
            throw new FileAlreadyExistsException(path.toString(), null, "keys are never overwritten");
        }
        CertificateAuthority authority = CertificateAuthority.generate(organization);
        writeAuthority(authority);
        issueAdminIdentity(authority);
        if (role != Role.WATCHTOWER) {
            KeyFiles.generateSecret(path.resolve(KeyFiles.SIGNING_KEY));
        }
        if (role == Role.GATEWAY) {
            KeyFiles.generateSecret(path.resolve(KeyFiles.IDENTITY_KEY));
            KeyFiles.generateSecret(path.resolve(KeyFiles.TOKEN_SECRET));
            TokenFiles.ofDirectory(path).writeRevocations(List.of());
        }
        if (role == Role.LEDGER) {
            KeyFiles.generateSecret(path.resolve(KeyFiles.ISSUER_KEY));
        }
    }

    public CertificateAuthority readAuthority() {
        return CertificateAuthority.read(path.resolve(AUTHORITY_FILE));
    }

    public void writeAuthority(CertificateAuthority authority) {
        authority.write(path.resolve(AUTHORITY_FILE));
    }

    /** Returns the CA of an unfinished replacement. */
    public Optional<CertificateAuthority> findNextAuthority() {
        return Optional.of(path.resolve(NEXT_AUTHORITY_FILE))
                .filter(Files::exists)
                .map(CertificateAuthority::read);
    }

    /** Stores the next CA with the encryption that the CA has now, which may have changed since an interrupted replacement. */
    public CertificateAuthority readOrGenerateNextAuthority(String organization) {
        CertificateAuthority next = findNextAuthority().orElseGet(() -> CertificateAuthority.generate(organization));
        next.write(path.resolve(NEXT_AUTHORITY_FILE), path.resolve(AUTHORITY_FILE));
        return next;
    }

    /** Replaces the CA by the next one. */
    public void promoteNextAuthority() throws IOException {
        Files.move(path.resolve(NEXT_AUTHORITY_FILE), path.resolve(AUTHORITY_FILE), StandardCopyOption.ATOMIC_MOVE);
        AtomicFiles.syncPath(path);
    }

    /** Returns the PEM certificates of the CA and of the next one. */
    public String readCaCertificates() {
        return readAuthority().getCertificatePem()
                + findNextAuthority()
                        .map(CertificateAuthority::getCertificatePem)
                        .orElse("");
    }

    public TlsIdentity issueAdminIdentity(CertificateAuthority authority) {
        TlsIdentity identity = authority.issue(CertificateAuthority.ADMINISTRATOR_NAME);
        identity.write(path.resolve(ADMIN_FILE));
        return identity;
    }

    public TlsIdentity readAdminIdentity() {
        return TlsIdentity.read(path.resolve(ADMIN_FILE));
    }

    public SigningKey readSigningKey() {
        return KeyFiles.readSigningKey(path.resolve(KeyFiles.SIGNING_KEY));
    }

    /** Writes everything that {@code node} needs except its data directory. The CA's key is not among it. */
    public void writeNodeDirectory(Path nodeDirectory, NodeSpec node, Path networkFile, NodeOptions options)
            throws IOException {
        if (Files.exists(nodeDirectory.resolve(CONFIG_FILE))) {
            throw new FileAlreadyExistsException(nodeDirectory.toString());
        }
        readAuthority().issue(node.name(), node.host()).write(nodeDirectory.resolve(TLS_FILE));
        AtomicFiles.writePublic(nodeDirectory.resolve(NETWORK_FILE), AtomicFiles.readPublic(networkFile));
        boolean signs = node.role() != Role.WATCHTOWER;
        boolean isGateway = node.role() == Role.GATEWAY;
        boolean isGuarantor = node.role() == Role.GUARANTOR;
        String allInterfaces = node.host().equals(NodeLayout.LOOPBACK_HOST) ? node.host() : "0.0.0.0";
        var config = new NodeConfig(
                node.name(),
                node.role(),
                node.toEndpoint().toAddress(),
                allInterfaces,
                (options.exposesMetrics() ? allInterfaces : NodeLayout.LOOPBACK_HOST) + ":" + node.adminPort(),
                isGateway ? node.servicePort() : null,
                Path.of(DATA_DIRECTORY),
                Path.of(NETWORK_FILE),
                Path.of(TLS_FILE),
                signs ? copySecret(KeyFiles.SIGNING_KEY, nodeDirectory) : null,
                isGateway ? copySecret(KeyFiles.TOKEN_SECRET, nodeDirectory) : null,
                isGuarantor ? options.shardsPerCommittee() : null,
                options.settings(),
                isGuarantor ? options.controller() : null);
        if (isGateway) {
            TokenFiles.ofDirectory(nodeDirectory)
                    .writeRevocations(TokenFiles.ofDirectory(path).readRevocations());
        }
        Json.write(nodeDirectory.resolve(CONFIG_FILE), config);
    }

    /** A node starts unattended, so its copy is never encrypted. */
    private Path copySecret(String fileName, Path nodeDirectory) {
        AtomicFiles.writePrivate(
                nodeDirectory.resolve(fileName), KeyReader.getCurrent().readText(path.resolve(fileName)));
        return Path.of(fileName);
    }
}
