package org.signonce.cluster.admin;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.OrganizationDirectory;
import org.signonce.guarantor.control.ratis.SoleVoterCheck;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.EnvironmentBuilder;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.OrganizationTrust;

/** The connections of one organization's administrator, for one thread. Methods block. */
public final class AdminSession implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    final Deployment deployment;
    final String organization;
    final OrganizationDirectory keys;
    final NetworkDirectory directory;
    final ProductionEnvironment environment;
    final Duration timeout;
    private final Consumer<String> progress;
    private String lastProgress = "";
    private long trustSerial;

    /** {@code timeout} bounds each wait. */
    public AdminSession(Deployment deployment, String organization, Duration timeout, Consumer<String> progress) {
        this.deployment = deployment;
        this.organization = organization;
        this.timeout = timeout;
        this.progress = progress;
        keys = deployment.getOrganization(organization);
        directory = deployment.readNetworkDirectory();
        EnvironmentBuilder builder =
                ProductionEnvironment.builder("admin", directory).setIdentity(keys.readAdminIdentity());
        if (keys.findNextAuthority().isPresent()) {
            builder.trustOrganization(organization, keys.readCaCertificates());
        }
        environment = builder.build();
    }

    /** Trusts the CAs of the organization's directory, except for {@code revokedNames}. */
    void updateTrust(Set<String> revokedNames) {
        var trust = new OrganizationTrust(organization, ++trustSerial, keys.readCaCertificates(), revokedNames);
        environment.runOnLoop(() -> environment.getNetwork().trustOrganization(trust));
    }

    /** Refuses the nodes that the ledger shows as revoked. Without the ledger, it asks the gateways and {@code ownNodes}. */
    CompletableFuture<Void> fetchRevocations(List<Endpoint> ownNodes) {
        return new RevocationQuery(environment, directory, organization)
                .fetchRevokedNames(ownNodes)
                .thenAcceptAsync(
                        names -> {
                            // With the first serial, the session keeps its CAs.
                            if (!names.isEmpty()) {
                                environment
                                        .getNetwork()
                                        .trustOrganization(new OrganizationTrust(organization, 0, "", names));
                            }
                        },
                        environment);
    }

    <Q, R> CallResult<R> callNode(Endpoint node, Method<Q, R> method, Q request) {
        return startCall(node, method, request).join();
    }

    /** Calls {@code nodes} concurrently. */
    <Q, R> Map<Endpoint, CallResult<R>> callNodes(List<Endpoint> nodes, Method<Q, R> method, Q request) {
        Map<Endpoint, CompletableFuture<CallResult<R>>> calls = new LinkedHashMap<>();
        nodes.forEach(node -> calls.put(node, startCall(node, method, request)));
        Map<Endpoint, CallResult<R>> results = new LinkedHashMap<>();
        calls.forEach((node, call) -> results.put(node, call.join()));
        return results;
    }

    /** Repeats {@code attempt} until it returns no description of a pending item, and throws after the timeout. */
    void repeatUntilDone(String description, Supplier<List<String>> attempt) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (List<String> pending = attempt.get(); !pending.isEmpty(); pending = attempt.get()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new CallFailedException(
                        ErrorCode.TIMEOUT,
                        "waited %d s for %s: %s. Repeat the command to continue"
                                .formatted(timeout.toSeconds(), description, String.join("; ", pending)));
            }
            if (System.nanoTime() - startNanos > CALL_TIMEOUT.toNanos() / 2) {
                reportProgress("Waiting up to %d s for %s: %s"
                        .formatted(timeout.toSeconds(), description, String.join("; ", pending)));
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    void reportProgress(String line) {
        if (!line.equals(lastProgress)) {
            lastProgress = line;
            progress.accept(line);
        }
    }

    /** Returns false if the guarantor's log of the shard map names no voters, or if it does not answer. */
    public boolean hasShardMapLog(NodeSpec node) {
        return callNode(node.toEndpoint(), SoleVoterCheck.COUNT_VOTERS, Empty.INSTANCE)
                        instanceof CallResult.Success<Long>(Long voterCount)
                && voterCount > 0;
    }

    @Override
    public void close() {
        environment.close();
    }

    private <Q, R> CompletableFuture<CallResult<R>> startCall(Endpoint node, Method<Q, R> method, Q request) {
        return environment.submit(
                callback -> environment.getNetwork().call(node, method, request, CALL_TIMEOUT, callback));
    }
}
