package org.signonce.cli.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.access.QuerySigner;
import org.signonce.runtime.access.Serials;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** Reads and changes the access policy and announcements, of which every ledger node has a copy. Methods block. */
record AccessPolicyClient(ProductionEnvironment environment, NetworkDirectory network) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Returns the newest policy of the nodes that answer. Every primary must. */
    AccessPolicy fetchPolicy() {
        return fetchPolicy(listPrimaries());
    }

    /** Returns the new policy once every ledger node has stored it. The first primary orders concurrent changes. */
    AccessPolicy changePolicy(UnaryOperator<AccessPolicy> change, SigningKey issuerKey) {
        List<Endpoint> nodes = network.listLedgerNodes();
        AccessPolicy current = fetchPolicy(nodes);
        AccessPolicy changed = change.apply(current);
        var next = new AccessPolicy(
                Serials.computeNextSerial(current.serial(), environment.getWallMillis()),
                changed.isPrivate(),
                changed.auditors(),
                changed.watchtowers());
        callAsIssuer(nodes, EncodedRequest.of(AccessMethods.SET_ACCESS_POLICY, next), issuerKey);
        return next;
    }

    /** Returns once both nodes of every partition have stored {@code announcement}. */
    void putAnnouncement(OperatorAnnouncement announcement, SigningKey issuerKey) {
        callAsIssuer(listPrimaries(), EncodedRequest.of(AccessMethods.PUT_ANNOUNCEMENT, announcement), issuerKey);
    }

    private AccessPolicy fetchPolicy(List<Endpoint> requiredNodes) {
        List<AccessPolicy> policies = new ArrayList<>();
        for (Endpoint node : network.listLedgerNodes()) {
            CallResult<AccessPolicy> result =
                    callNode(createSigner(), node, EncodedRequest.of(AccessMethods.GET_ACCESS_POLICY, Empty.INSTANCE));
            if (result instanceof CallResult.Success || requiredNodes.contains(node)) {
                policies.add(result.getOrThrow());
            }
        }
        return Collections.max(policies, Comparator.comparingLong(AccessPolicy::serial));
    }

    private void callAsIssuer(List<Endpoint> nodes, EncodedRequest<Empty> request, SigningKey issuerKey) {
        QuerySigner signer = createSigner();
        signer.setReaderKey(() -> issuerKey);
        nodes.forEach(node -> callNode(signer, node, request).getOrThrow());
    }

    private List<Endpoint> listPrimaries() {
        return network.ledgerPartitions().stream()
                .map(NetworkDirectory.LedgerPartition::primary)
                .toList();
    }

    private QuerySigner createSigner() {
        return new QuerySigner(environment, network.parameters().networkId());
    }

    private <R> CallResult<R> callNode(QuerySigner signer, Endpoint node, EncodedRequest<R> request) {
        return environment.await(callback -> signer.sendQuery(node, request, List.of(), TIMEOUT, callback));
    }
}
