package org.signonce.gateway.payment;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.gateway.group.GroupMembership;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Forwards payments in batches to the gateway of this site whose group owns their key range. This prototype assumes that
 * member j of group g is in site (g + j) mod 3. It does not fail over, and does not pass on the owner's advice.
 */
public final class PaymentForwarder {
    private static final Duration BATCH_INTERVAL = Duration.ofMillis(2);

    private record Batch(List<PaymentRequest> requests, List<PaymentListener> listeners) {}

    private final Environment environment;
    private final NetworkDirectory directory;
    private final GatewayClient client;
    private final int ownGroupIndex;
    private final int siteIndex;
    private final Map<Integer, Batch> batchesByGroup = new HashMap<>();

    public PaymentForwarder(Environment environment, NetworkDirectory directory, GroupMembership membership) {
        this.environment = environment;
        this.directory = directory;
        this.client = new GatewayClient(environment);
        this.ownGroupIndex = directory.gatewayGroups().stream()
                .map(group -> group.members())
                .toList()
                .indexOf(membership.members());
        this.siteIndex = ownGroupIndex + membership.ownIndex();
    }

    /** Returns false if this gateway owns the key range of {@code request}. */
    boolean tryForward(PaymentRequest request, PaymentListener listener) {
        Spend spend = request.payment().spend();
        int groupIndex = directory.getRangeIndex(
                spend.partitionKey(), directory.gatewayGroups().size());
        if (groupIndex == ownGroupIndex) {
            return false;
        }
        Batch batch = batchesByGroup.computeIfAbsent(groupIndex, _ -> new Batch(new ArrayList<>(), new ArrayList<>()));
        if (batch.requests().isEmpty()) {
            environment.schedule(BATCH_INTERVAL, () -> sendBatch(groupIndex, batch));
        }
        batch.requests().add(request);
        batch.listeners().add(listener);
        return true;
    }

    private void sendBatch(int groupIndex, Batch batch) {
        batchesByGroup.remove(groupIndex);
        List<Endpoint> members = directory.gatewayGroups().get(groupIndex).members();
        client.submitPayments(
                members.get(Math.floorMod(siteIndex - groupIndex, members.size())),
                batch.requests(),
                (index, outcome) -> batch.listeners().get(index).onOutcome(outcome));
    }
}
