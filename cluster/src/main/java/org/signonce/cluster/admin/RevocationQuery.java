package org.signonce.cluster.admin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.EndorsedAnnouncement;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.access.UnendorsedRevocations;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Finds an operator's revoked nodes without its voting key.  */
record RevocationQuery(ProductionEnvironment environment, NetworkDirectory directory, String organization) {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    /** Returns the names that the ledger has endorsed and, if it does not answer, those on which {@code ownNodes} agree. */
    CompletableFuture<Set<String>> fetchRevokedNames(List<Endpoint> ownNodes) {
        var ledgerNames = new CompletableFuture<Set<String>>();
        CompletableFuture<Void> ledgerCalls = callNodes(
                directory.listLedgerNodes(),
                AccessMethods.GET_ANNOUNCEMENTS,
                answer -> ledgerNames.complete(listRevokedNames(answer.stream())));
        return CompletableFuture.anyOf(ledgerNames, ledgerCalls)
                .thenCompose(_ -> ledgerNames.isDone() ? ledgerNames : fetchWithoutLedger(ownNodes));
    }

    private CompletableFuture<Set<String>> fetchWithoutLedger(List<Endpoint> ownNodes) {
        List<Endpoint> relays = new ArrayList<>(ownNodes);
        directory.gatewayGroups().forEach(group -> relays.addAll(group.members()));
        List<EndorsedAnnouncement> endorsements = new ArrayList<>();
        List<Set<String>> nodeAnswers = new ArrayList<>();
        return CompletableFuture.allOf(
                        callNodes(relays, AccessMethods.GET_ENDORSED_ANNOUNCEMENTS, endorsements::addAll),
                        callNodes(
                                ownNodes,
                                AccessMethods.GET_ANNOUNCEMENTS,
                                answer -> nodeAnswers.add(listRevokedNames(answer.stream()))))
                .thenApply(_ -> {
                    Set<String> names = new HashSet<>(UnendorsedRevocations.listAgreedNames(nodeAnswers));
                    names.addAll(listRevokedNames(endorsements.stream()
                            .filter(next -> next.verify(directory.parameters()))
                            .map(EndorsedAnnouncement::announcement)));
                    return names;
                });
    }

    private Set<String> listRevokedNames(Stream<OperatorAnnouncement> announcements) {
        return announcements
                .filter(announcement -> announcement.getOrganization().equals(organization))
                .max(Comparator.comparingLong(OperatorAnnouncement::serial))
                .map(newest -> Set.copyOf(newest.revokedNames()))
                .orElse(Set.of());
    }

    /** Passes each response to {@code onResponse}, on the event loop. The result completes once every call has ended. */
    private <R> CompletableFuture<Void> callNodes(
            List<Endpoint> nodes, Method<Hash, R> method, Consumer<R> onResponse) {
        return CompletableFuture.allOf(
                nodes.stream().map(node -> callNode(node, method, onResponse)).toArray(CompletableFuture<?>[]::new));
    }

    private <R> CompletableFuture<CallResult<R>> callNode(
            Endpoint node, Method<Hash, R> method, Consumer<R> onResponse) {
        return environment.submit(done -> environment
                .getNetwork()
                .call(node, method, Hash.ZERO, CALL_TIMEOUT, result -> {
                    if (result instanceof CallResult.Success<R>(R response)) {
                        onResponse.accept(response);
                    }
                    done.accept(result);
                }));
    }
}
