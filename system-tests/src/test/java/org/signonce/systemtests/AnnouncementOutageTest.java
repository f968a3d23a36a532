package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.systemtests.ClusterExtension.waitUntil;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.admin.AdminSession;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.cluster.admin.OperatorAnnouncer;
import org.signonce.cluster.local.LocalCluster;
import org.signonce.cluster.node.CertificateService;
import org.signonce.guarantor.control.admin.AdminMethods;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** A one-node operator grows and revokes a node while gateways or the ledger are unreachable. */
class AnnouncementOutageTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallTopology()
            .operators(1)
            .committeeSize(1)
            .threshold(1)
            .ledgerMirrors(false)
            .build());

    private static final String OPERATOR = "operator-0";

    private final LocalCluster cluster = CLUSTER.getCluster();

    @Test
    void growthAndRevocationsAreKnownWithoutTheLedger() throws Exception {
        growOnceAGatewayConfirms();
        CLUSTER.runCommand("node", "add").requireSuccess();
        revokeName("early", ClusterExtension.TIMEOUT);
        cluster.killNode(CLUSTER.getDeployment().getNode("operator-0-0"));
        assertThat(countCallsOfListCommands("valid")).isPositive();
        assertThat(countCallsOfListCommands("early")).isZero();
        CLUSTER.runCommand("cluster", "restart", "operator-0-0").requireSuccess();

        cluster.killNodes(CLUSTER.getDeployment().listNodes(Role.LEDGER));
        assertThatThrownBy(() -> revokeName("late", Duration.ZERO))
                .hasMessageContaining("the ledger to store the announcement");
        CLUSTER.runCommand("cluster", "kill", "operator-0-2", "--wipe").requireSuccess();
        CLUSTER.runCommand("cluster", "restart", "operator-0-2").requireSuccess();

        waitUntil("the new disk admits a valid certificate", () -> callNewNode("valid") instanceof CallResult.Success);
        for (String name : List.of("early", "late")) {
            waitUntil(
                    "the new disk refuses " + name,
                    () -> callNewNode(name).toString().contains("UNAUTHENTICATED"));
        }
    }

    /** A group that runs without the announcement would tell the restored first node that it is the only one. */
    private void growOnceAGatewayConfirms() throws Exception {
        cluster.killNodes(CLUSTER.getDeployment().listNodes(Role.GATEWAY));
        NodeSpec first = CLUSTER.getDeployment().getNode("operator-0-0");
        Consumer<String> cancelWhenWaiting = progress -> {
            if (progress.contains("one gateway of each group")) {
                throw new CancellationException();
            }
        };
        try (var admin = new OperatorAdmin(loadDeployment(), OPERATOR, ClusterExtension.TIMEOUT, cancelWhenWaiting)) {
            assertThatThrownBy(() -> admin.addNode(first)).isInstanceOf(CancellationException.class);
        }
        cluster.startAll(_ -> {});
        CLUSTER.runCommand("node", "add").requireSuccess();
    }

    /** A server with the certificate of {@code name} takes the address of the node that a command asks first. */
    private static int countCallsOfListCommands(String name) {
        NodeSpec first = CLUSTER.getDeployment().getNode("operator-0-0");

        var callCount = new AtomicInteger();
        try (ProductionEnvironment server = createEnvironment(name)) {
            server.runOnLoop(() -> server.getNetwork().register(AdminMethods.DESCRIBE, (_, _, responder) -> {
                callCount.incrementAndGet();
                responder.fail(ErrorCode.UNAVAILABLE, "this node does not lead");
            }));
            server.listen(first.host(), first.toEndpoint().port());
            CLUSTER.runCommand("shard", "list", "--timeout=1");
            CLUSTER.runCommand("node", "list", "--timeout=1");
        }
        return callCount.get();
    }

    private static void revokeName(String name, Duration timeout) throws Exception {
        try (var session = new AdminSession(loadDeployment(), OPERATOR, timeout, _ -> {})) {
            new OperatorAnnouncer(session).revokeNodes(List.of(name));
        }
    }

    private static CallResult<String> callNewNode(String callerName) throws IOException {
        Endpoint node = loadDeployment().getNode("operator-0-2").toEndpoint();
        try (ProductionEnvironment client = createEnvironment(callerName)) {
            return client.await(callback -> client.getNetwork()
                    .call(
                            node,
                            CertificateService.GET_CERTIFICATE,
                            Empty.INSTANCE,
                            ClusterExtension.TIMEOUT,
                            callback));
        }
    }

    private static ProductionEnvironment createEnvironment(String name) {
        return ProductionEnvironment.builder(name, CLUSTER.getNetwork())
                .setIdentity(CLUSTER.getDeployment()
                        .getOrganization(OPERATOR)
                        .readAuthority()
                        .issue(name))
                .build();
    }

    private static Deployment loadDeployment() throws IOException {
        return Deployment.load(CLUSTER.getDeployment().directory());
    }
}
