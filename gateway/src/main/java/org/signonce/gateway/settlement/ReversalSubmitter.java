package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Takes reversals from QUEUED to the ledger's answer. Those of all requests share one batch per ledger partition. */
final class ReversalSubmitter {
    /** Covers a round trip of 200 ms at the full rate, and lets batches pass one whose answer is lost. */
    private static final int MAX_BATCHES_IN_FLIGHT = 8;

    private final Environment environment;
    private final ReversalService.Dependencies dependencies;
    private final ReversalTable table;
    private final SpendCompleter completer;
    private final Map<Integer, PartitionQueue> queuesByPartition = new HashMap<>();

    /** A reversal in a batch. Its goal is that at the start of the batch. */
    private static final class Item {
        final Reversal reversal;
        final Reversal.Goal goal;
        final SignedSpend signedSpend;
        SettlementOutcome outcome = SettlementOutcome.ofState(SettlementOutcome.State.UNKNOWN);
        boolean hasCertificate;

        Item(Reversal reversal) {
            this.reversal = reversal;
            this.goal = reversal.getGoal();
            this.signedSpend = reversal.getSpend().signedSpend();
        }

        /** A decision tells neither the refunded amount nor whether a voided spend has its certificate. */
        boolean needsDetails() {
            return outcome.refusal() == null
                    && (goal != Reversal.Goal.REVERSAL || LedgerOutcomes.ordersRepayment(outcome));
        }
    }

    ReversalSubmitter(
            Environment environment,
            ReversalService.Dependencies dependencies,
            ReversalTable table,
            SpendCompleter completer) {
        this.environment = environment;
        this.dependencies = dependencies;
        this.table = table;
        this.completer = completer;
    }

    void queueReversal(Reversal reversal) {
        PartitionQueue queue = getQueue(reversal);
        queue.reversals.add(reversal);
        queue.scheduleBatch();
    }

    /** Finishes a reversal that is QUEUED. */
    void cancelReversal(Reversal reversal) {
        getQueue(reversal).reversals.remove(reversal);
        table.finishReversal(reversal, false);
    }

    private PartitionQueue getQueue(Reversal reversal) {
        return queuesByPartition.computeIfAbsent(reversal.ledgerPartition, _ -> new PartitionQueue());
    }

    /** Runs on a worker thread. Guarantors cannot mark a forged spend, so voiding it would leave its valid copy acceptable. */
    private Map<Item, SignedOperation> signOperations(List<Item> items) {
        @Nullable RefusalCode[] refusals = new RefusalCode[items.size()];
        SpendValidator.checkOwnerSignatures(
                items.stream().map(item -> item.signedSpend).toList(), refusals);
        for (int index = 0; index < refusals.length; index++) {
            RefusalCode refusal = refusals[index];
            if (refusal != null) {
                items.get(index).outcome = SettlementOutcome.ofRefusal(refusal);
            }
        }
        Map<Item, SignedOperation> operations = new LinkedHashMap<>();
        for (Item item : items) {
            if (item.goal != Reversal.Goal.COMPLETION && item.outcome.refusal() == null) {
                Operation operation = new Operation.Reverse(item.signedSpend.spend());
                operations.put(
                        item,
                        SignedOperation.sign(
                                dependencies.networkId(),
                                operation,
                                0,
                                dependencies.reversalKey().get()));
            }
        }
        return operations;
    }

    private void submitOperations(Map<Item, SignedOperation> operations, Runnable onDecided) {
        List<Item> items = List.copyOf(operations.keySet());
        // The ledger may apply a reversal whose receipt is lost, so it counts from its submission.
        dependencies.recentSpends().addReversals(listSpends(items));
        dependencies.ledger().submitOperations(List.copyOf(operations.values()), result -> {
            List<SettlementOutcome> outcomes =
                    LedgerOutcomes.translateResult(result, items.size(), LedgerOutcomes::fromDecision);
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                item.outcome = outcomes.get(index);
                if (item.outcome.refusal() == RefusalCode.REVERSAL_KEY_UNREGISTERED) {
                    dependencies
                            .merchants()
                            .refreshRegistration(
                                    item.signedSpend.spend().payee().key());
                }
            }
            dependencies
                    .recentSpends()
                    .addReversalReceipts(listSpends(items.stream()
                            .filter(item -> item.outcome.isReversed())
                            .toList()));
            onDecided.run();
        });
    }

    private void fetchDetails(List<Item> batch, Runnable onFetched) {
        List<Item> items = batch.stream().filter(Item::needsDetails).toList();
        dependencies.ledger().getSpendDetails(listSpends(items), result -> {
            for (int index = 0; index < items.size(); index++) {
                Item item = items.get(index);
                if (result instanceof CallResult.Success<List<SpendDetails>>(List<SpendDetails> details)) {
                    SettlementOutcome status = LedgerOutcomes.fromDetails(details.get(index));
                    item.outcome = item.goal == Reversal.Goal.COMPLETION
                            ? status
                            : LedgerOutcomes.addAmounts(item.outcome, status);
                    item.hasCertificate = details.get(index).status().certificate() != null;
                } else {
                    item.outcome = LedgerOutcomes.UNAVAILABLE;
                }
            }
            onFetched.run();
        });
    }

    private void finishBatch(List<Item> items) {
        List<Reversal> reversed = new ArrayList<>();
        for (Item item : items) {
            Reversal reversal = item.reversal;
            if (item.goal == Reversal.Goal.COMPLETION && reversal.getGoal() != item.goal && reversal.hasRequests()) {
                reversal.transitionToQueued();
                queueReversal(reversal);
                continue;
            }
            reversal.recordOutcome(item.outcome);
            if (item.outcome.isReversed() && (item.goal == Reversal.Goal.REVERSAL || !item.hasCertificate)) {
                reversed.add(reversal);
            } else if (item.outcome.isReversed() && item.goal == Reversal.Goal.FINALITY && reversal.hasRequests()) {
                completer.queueReversal(reversal);
            } else {
                table.finishReversal(reversal, false);
            }
        }
        completer.storeReversals(reversed);
    }

    private static List<Spend> listSpends(List<Item> items) {
        return items.stream().map(item -> item.signedSpend.spend()).toList();
    }

    /** The reversals of one ledger partition, whose outage must not hold up the others. */
    private final class PartitionQueue {
        private final SequencedSet<Reversal> reversals = new LinkedHashSet<>();
        private long nextBatchMillis = environment.getMonotonicMillis();
        private long nextRecoveryBatchMillis = nextBatchMillis;
        private int maxBatchSize = ReversalLimits.BATCH_SIZE;
        private int batchCount;
        private boolean isScheduled;

        void scheduleBatch() {
            if (!isScheduled && !reversals.isEmpty() && batchCount < MAX_BATCHES_IN_FLIGHT) {
                isScheduled = true;
                long delayMillis = Math.max(0, nextBatchMillis - environment.getMonotonicMillis());
                environment.schedule(Duration.ofMillis(delayMillis), this::startBatch);
            }
        }

        private int computeNextBatchSize() {
            AdmissionControl admission = dependencies.admission();
            int share = ReversalLimits.computeCongestedShare(admission);
            if (admission.isCongested()) {
                return admission.isRecovering() ? share : Math.max(maxBatchSize / 2, share);
            }
            return admission.hasQueueingDelay()
                    ? Math.max(maxBatchSize - maxBatchSize / 4, share)
                    : maxBatchSize + Math.ceilDiv(maxBatchSize, 8);
        }

        private void startBatch() {
            long nowMillis = environment.getMonotonicMillis();
            isScheduled = false;
            nextBatchMillis = nowMillis + ReversalLimits.BATCH_INTERVAL.toMillis();
            if (dependencies.admission().isRecovering()) {
                if (nowMillis < nextRecoveryBatchMillis) {
                    scheduleBatch();
                    return;
                }
                nextRecoveryBatchMillis = nowMillis + ReversalLimits.RECOVERY_BATCH_INTERVAL.toMillis();
            }
            List<Item> items = new ArrayList<>();
            maxBatchSize = Math.clamp(computeNextBatchSize(), ReversalLimits.MIN_BATCH_SIZE, ReversalLimits.BATCH_SIZE);
            while (items.size() < maxBatchSize && !reversals.isEmpty()) {
                items.add(new Item(reversals.removeFirst()));
                items.getLast().reversal.transitionToSubmitting();
            }
            batchCount++;
            Runnable onAnswered = () -> {
                batchCount--;
                finishBatch(items);
                scheduleBatch();
            };
            environment.offload(
                    () -> signOperations(items),
                    operations -> submitOperations(operations, () -> fetchDetails(items, onAnswered)));
            scheduleBatch();
        }
    }
}
