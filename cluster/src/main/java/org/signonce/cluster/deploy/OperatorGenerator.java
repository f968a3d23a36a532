package org.signonce.cluster.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.cluster.Role;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.directory.NetworkDirectory.Operator;
import org.signonce.runtime.directory.NetworkDirectory.Organization;
import org.signonce.runtime.rpc.Endpoint;

/** Generates the deployment of one operator that joins an existing network. Its keys never leave that directory. */
public final class OperatorGenerator {
    /** The public key, CA certificate and addresses that the operator hands to the network's issuer. */
    public static final String PUBLIC_FILE = "operator.json";

    private OperatorGenerator() {}

    /** Returns the file with the operator's public material. */
    public static Path generateFiles(Deployment deployment, NetworkDirectory network, boolean exposesMetrics)
            throws IOException {
        String name = deployment.nodes().getFirst().organization();
        if (network.getCaCertificates().containsKey(name)) {
            throw new IllegalArgumentException("the network already has an organization named '%s'".formatted(name));
        }
        var generator = new DeploymentGenerator(deployment, exposesMetrics);
        generator.reserveDirectory();
        OrganizationDirectory keys = deployment.getOrganization(name);
        keys.generateKeys(name, Role.GUARANTOR);
        String certificate = keys.readAuthority().getCertificatePem();
        List<Endpoint> seeds =
                deployment.nodes().stream().map(NodeSpec::toEndpoint).toList();
        var operator = new Operator(name, keys.readSigningKey().getPublicKey(), seeds);
        // The operator's own copy of the directory lists it, so that its nodes trust and find each other.
        Json.write(
                deployment.getNetworkFile(),
                new NetworkDirectory(
                        network.parameters(),
                        append(network.organizations(), new Organization(name, certificate)),
                        append(network.operators(), operator),
                        network.committees(),
                        network.ledgerPartitions(),
                        network.gatewayGroups(),
                        network.watchtowerGroups()));
        generator.writeNodeDirectories();
        Path publicFile = deployment.directory().resolve(PUBLIC_FILE);
        List<String> addresses = seeds.stream().map(Endpoint::toAddress).toList();
        Json.write(publicFile, new OperatorRecord(operator.key(), name, certificate, addresses));
        return publicFile;
    }

    private static <T> List<T> append(List<T> list, T element) {
        return Stream.concat(list.stream(), Stream.of(element)).toList();
    }
}
