package org.signonce.cli.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.access.QuerySigner;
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
        return callLedgerNodes(createSigner(), EncodedRequest.of(AccessMethods.GET_ACCESS_POLICY, Empty.INSTANCE))
                .stream()
                .max(Comparator.comparingLong(AccessPolicy::serial))
                .orElseThrow();
    }

    /** Returns the new policy once every primary enforces it. The first primary orders concurrent changes. */
    AccessPolicy changePolicy(UnaryOperator<AccessPolicy> change, SigningKey issuerKey) {
        AccessPolicy next = change.apply(fetchPolicy());
        callAsIssuer(EncodedRequest.of(AccessMethods.SET_ACCESS_POLICY, next), issuerKey);
        return next;
    }

    void putAnnouncement(OperatorAnnouncement announcement, SigningKey issuerKey) {
        callAsIssuer(EncodedRequest.of(AccessMethods.PUT_ANNOUNCEMENT, announcement), issuerKey);
    }

    private void callAsIssuer(EncodedRequest<Empty> request, SigningKey issuerKey) {
        QuerySigner signer = createSigner();
        signer.setReaderKey(() -> issuerKey);
        callLedgerNodes(signer, request);
    }

    private QuerySigner createSigner() {
        return new QuerySigner(environment, network.parameters().networkId());
    }

    private <R> List<R> callLedgerNodes(QuerySigner signer, EncodedRequest<R> request) {
        List<R> responses = new ArrayList<>();
        for (Endpoint node : network.listLedgerNodes()) {
            CallResult<R> result =
                    environment.await(callback -> signer.sendQuery(node, request, List.of(), TIMEOUT, callback));
            if (result instanceof CallResult.Success<R>
                    || network.ledgerPartitions().stream()
                            .anyMatch(partition -> partition.primary().equals(node))) {
                responses.add(result.getOrThrow());
            }
        }
        return responses;
    }
}
