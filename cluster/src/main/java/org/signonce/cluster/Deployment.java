package org.signonce.cluster;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.tls.TlsIdentity;

/**
 * A generated network on disk.
 *
 * <pre>
 * cluster.json         the topology and the node list
 * network.json         the public network directory
 * organizations/NAME/  the organization's private keys and its admin certificate
 * nodes/NAME/          everything one node needs: node.json, keys, a copy of network.json and data/
 * </pre>
 */
public record Deployment(Path directory, Topology topology, List<NodeSpec> nodes) {
    public static final String LEDGER_ORGANIZATION = "ledger";
    public static final String ACQUIRER_ORGANIZATION = "acquirer";

    private static final String MANIFEST_FILE = "cluster.json";
    private static final int FORMAT_VERSION = 1;

    private record Manifest(int formatVersion, Topology topology, List<NodeSpec> nodes) {}

    public Deployment {
        directory = directory.toAbsolutePath().normalize();
        nodes = List.copyOf(nodes);
    }

    public static boolean exists(Path directory) {
        return Files.exists(directory.resolve(MANIFEST_FILE));
    }

    public static Deployment load(Path directory) throws IOException {
        Path file = directory.resolve(MANIFEST_FILE);
        if (!exists(directory)) {
            throw new NoSuchFileException(file.toString(), null, "create a cluster with 'signonce cluster up'");
        }
        Manifest manifest = Json.read(file, Manifest.class);
        if (manifest.formatVersion() != FORMAT_VERSION) {
            throw new IOException(
                    "%s has format_version=%d, expected %d".formatted(file, manifest.formatVersion(), FORMAT_VERSION));
        }
        return new Deployment(directory, manifest.topology(), manifest.nodes());
    }

    public void saveManifest() {
        Json.write(directory.resolve(MANIFEST_FILE), new Manifest(FORMAT_VERSION, topology, nodes));
    }

    public Optional<NodeSpec> findNode(String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    public NodeSpec getNode(String name) {
        return findNode(name)
                .orElseThrow(() ->
                        new IllegalArgumentException("no node is named '%s' in %s; 'signonce cluster status' lists them"
                                .formatted(name, directory)));
    }

    public List<NodeSpec> listNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    /** Returns the nodes of one operator, ledger partition or gateway group. */
    public List<NodeSpec> listNodes(Role role, int group) {
        return listNodes(role).stream().filter(node -> node.group() == group).toList();
    }

    /** Includes the groups that were added later, which {@link #topology} does not count. */
    public int countGatewayGroups() {
        return listNodes(Role.GATEWAY).size() / Topology.GATEWAYS_PER_GROUP;
    }

    public List<String> listOrganizationNames() {
        return nodes.stream().map(NodeSpec::organization).distinct().toList();
    }

    public List<NodeSpec> listOrganizationNodes(String organization) {
        return nodes.stream()
                .filter(node -> node.organization().equals(organization))
                .toList();
    }

    /** The order does not change when nodes are replaced, because commands default to the first operator. */
    public List<String> listOperatorNames() {
        return listNodes(Role.GUARANTOR).stream()
                .sorted(Comparator.comparingInt(NodeSpec::group))
                .map(NodeSpec::organization)
                .distinct()
                .toList();
    }

    public List<NodeSpec> listOperatorNodes(String operatorName) {
        return listNodes(Role.GUARANTOR).stream()
                .filter(node -> node.organization().equals(operatorName))
                .toList();
    }

    public NodeSpec getOperatorNode(String operatorName, String nodeName) {
        NodeSpec node = getNode(nodeName);
        if (!listOperatorNodes(operatorName).contains(node)) {
            throw new IllegalArgumentException(
                    "%s is not a node of %s; set --operator".formatted(nodeName, operatorName));
        }
        return node;
    }

    public Deployment withNode(NodeSpec node) {
        return withNodes(List.of(node));
    }

    public Deployment withNodes(List<NodeSpec> added) {
        return new Deployment(
                directory,
                topology,
                Stream.concat(nodes.stream(), added.stream()).toList());
    }

    public Deployment withoutNodes(List<NodeSpec> removed) {
        return new Deployment(
                directory,
                topology,
                nodes.stream().filter(node -> !removed.contains(node)).toList());
    }

    public Path getNetworkFile() {
        return directory.resolve(OrganizationDirectory.NETWORK_FILE);
    }

    public Path getNodesDirectory() {
        return directory.resolve("nodes");
    }

    public Path getNodeDirectory(NodeSpec node) {
        return getNodesDirectory().resolve(node.name());
    }

    public Path getConfigFile(NodeSpec node) {
        return getNodeDirectory(node).resolve(OrganizationDirectory.CONFIG_FILE);
    }

    public Path getTlsFile(NodeSpec node) {
        return getNodeDirectory(node).resolve(OrganizationDirectory.TLS_FILE);
    }

    public Path getDataDirectory(NodeSpec node) {
        return getNodeDirectory(node).resolve(OrganizationDirectory.DATA_DIRECTORY);
    }

    public Path getLogFile(NodeSpec node) {
        return getNodeDirectory(node).resolve("node.log");
    }

    public Path getOrganizationsDirectory() {
        return directory.resolve("organizations");
    }

    public OrganizationDirectory getOrganization(String organization) {
        return new OrganizationDirectory(getOrganizationsDirectory().resolve(organization));
    }

    public NetworkDirectory readNetworkDirectory() {
        return NetworkDirectory.read(getNetworkFile());
    }

    /** Puts the current CA certificate of {@code organization} into the network file and into every node's copy of it. */
    public void updateNetworkFiles(String organization) {
        updateNetworkFiles(organization, nodes);
    }

    /** Updates only the cluster directory's own file and those of {@code updatedNodes}. */
    public void updateNetworkFiles(String organization, List<NodeSpec> updatedNodes) {
        String certificate = getOrganization(organization).readAuthority().getCertificatePem();
        updateNetworkFiles(updatedNodes, network -> network.withCaCertificate(organization, certificate));
    }

    /** Applies {@code update} to the cluster directory's own network file and to those of {@code updatedNodes}. */
    public void updateNetworkFiles(List<NodeSpec> updatedNodes, UnaryOperator<NetworkDirectory> update) {
        Stream.concat(Stream.of(directory), updatedNodes.stream().map(this::getNodeDirectory))
                .map(parent -> parent.resolve(OrganizationDirectory.NETWORK_FILE))
                .filter(Files::exists)
                .forEach(file -> Json.write(file, update.apply(NetworkDirectory.read(file))));
    }

    public SigningKey readIssuerKey() {
        return KeyFiles.readSigningKey(
                getOrganization(LEDGER_ORGANIZATION).path().resolve(KeyFiles.ISSUER_KEY));
    }

    public byte[] readTokenSecret() {
        return KeyFiles.readSecret(getOrganization(ACQUIRER_ORGANIZATION).path().resolve(KeyFiles.TOKEN_SECRET));
    }

    public SigningKey readReversalKey() {
        return getOrganization(ACQUIRER_ORGANIZATION).readSigningKey();
    }

    public SigningKey readOperatorKey(int operatorIndex) {
        return getOrganization(NodeLayout.getOrganization(Role.GUARANTOR, operatorIndex))
                .readSigningKey();
    }

    public TlsIdentity readAdminIdentity(String organization) {
        return getOrganization(organization).readAdminIdentity();
    }

    /** Deletes the generated files, and the directory itself if that leaves it empty. */
    public void deleteFiles() throws IOException {
        // A running console stops writing once this file is missing.
        Files.deleteIfExists(getNetworkFile());
        Directories.deleteRecursively(getNodesDirectory());
        Directories.deleteRecursively(getOrganizationsDirectory());

        Files.deleteIfExists(directory.resolve(MANIFEST_FILE));
        if (Files.isDirectory(directory)) {
            // The commands of a later cluster in this directory must not resume this one's.
            try (DirectoryStream<Path> retryFiles = Files.newDirectoryStream(directory, ".retry{.lock,-*.json}")) {
                for (Path file : retryFiles) {
                    Files.delete(file);
                }
            }
        }
        try {
            Files.deleteIfExists(directory);
        } catch (DirectoryNotEmptyException holdsOtherFiles) {
            // They are the user's.
        }
    }
}
