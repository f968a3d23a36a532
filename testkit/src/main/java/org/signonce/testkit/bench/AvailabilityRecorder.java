package org.signonce.testkit.bench;

import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.signonce.checker.history.HistoryWriter;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.cluster.Role;
import org.signonce.protocol.api.ledger.PartitionStatus;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.testkit.report.FaultEvent;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.FaultSpec;
import org.signonce.testkit.workload.FaultType;

/** Records when batches were sealed and when faults could block failed taps, which decide those taps' deadlines. */
final class AvailabilityRecorder {
    private static final long RETRY_DELAY_SECONDS = 1;

    private final RunContext context;
    private final HistoryWriter history;

    private final Set<String> namedNodes;
    private boolean isStopped;

    AvailabilityRecorder(RunContext context) {
        this.context = context;
        this.history = context.createHistoryWriter("availability");
        this.namedNodes = context.getWorkload().faults().listActions().stream()
                .map(FaultSpec.Action::node)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
    }

    void start() throws InterruptedException {
        awaitSeal(context.getLedger().fetchSealedHeight() + 1);
    }

    synchronized void stop() {
        isStopped = true;
    }

    /** Records a fault that has just ended, if it may have blocked failed taps or kept a guarantor from the ledger. */
    void recordFault(FaultEvent fault) {
        if (!fault.type().hitsNodes() || fault.type() == FaultType.CLOCK_STEP) {
            return;
        }
        // Only the fault of a site hits several roles.
        Set<Role> roles = fault.nodes().stream()
                .map(name -> context.getCluster().getDeployment().getNode(name).role())
                .collect(Collectors.toSet());
        boolean isNamed = !Collections.disjoint(namedNodes, fault.nodes());
        long endMillis = System.currentTimeMillis();
        long startMillis = endMillis - Math.round((fault.endSeconds() - fault.startSeconds()) * 1_000);
        boolean hitsEveryGateway = context.getCluster().getDeployment().listNodes(Role.GATEWAY).stream()
                .allMatch(gateway -> fault.nodes().contains(gateway.name()));
        if (roles.contains(Role.LEDGER) || hitsEveryGateway || (isNamed && !roles.contains(Role.WATCHTOWER))) {
            history.recordOutage(startMillis, endMillis);
        }
        boolean isDisconnected = fault.type() == FaultType.PARTITION || fault.type() == FaultType.PAUSE;
        if (roles.contains(Role.LEDGER) || (roles.contains(Role.GUARANTOR) && isDisconnected)) {
            history.recordLedgerOutage(startMillis, endMillis);
        }
    }

    private void awaitSeal(long height) {
        var _ = context.getLedger()
                .<PartitionStatus>startCall(
                        (ledger, callback) -> ledger.awaitSealed(LedgerRouting.COORDINATOR_PARTITION, height, callback))
                .thenAccept(result -> handleSeal(height, result));
    }

    private synchronized void handleSeal(long height, CallResult<PartitionStatus> result) {
        if (isStopped) {
            return;
        }
        if (result instanceof CallResult.Success<PartitionStatus>(PartitionStatus status)) {
            history.recordSeal(status.getSealedHeight(), System.currentTimeMillis());
            awaitSeal(status.getSealedHeight() + 1);
        } else {
            CompletableFuture.delayedExecutor(RETRY_DELAY_SECONDS, TimeUnit.SECONDS)
                    .execute(() -> awaitSeal(height));
        }
    }
}
