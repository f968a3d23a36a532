package org.signonce.gateway.hold;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.gateway.reversal.LedgerOutcomes;
import org.signonce.protocol.Capture;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Validation;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Captures and cancels holds, independently of the transport. Used on the event loop.
 *
 * <p>It stores nothing: the ledger decides each capture, and the caller repeats it until it has that decision. The captures of all
 * merchants for one partition share a submission, and so a signature, a log record and a receipt.
 */
public final class CaptureService {
    /** A partition gets the next submission this long after the previous one, so the first capture after a pause does not wait. */
    private static final long SUBMISSION_INTERVAL_MILLIS = 50;

    /** For each partition, so that one that is down delays no capture of the others. */
    private static final int MAX_OPEN_CAPTURES = 16_384;

    private final Environment environment;
    private final NetworkId networkId;
    private final Authorizer authorizer;
    private final Supplier<SigningKey> reversalKey;
    private final LedgerClient ledger;
    private final List<PartitionQueue> queues;

    private record Item(Capture capture, Consumer<SettlementOutcome> callback) {
        PublicKey getMerchant() {
            return capture.getHold().payee().key();
        }
    }

    /** {@code ledger} must make one attempt per call, because clients repeat their requests. */
    public CaptureService(
            Environment environment, Authorizer authorizer, Supplier<SigningKey> reversalKey, LedgerClient ledger) {
        this.environment = environment;
        this.authorizer = authorizer;
        this.reversalKey = reversalKey;
        this.ledger = ledger;
        networkId = ledger.getRouting().directory().parameters().networkId();
        queues = IntStream.range(0, ledger.getRouting().getPartitionCount())
                .mapToObj(PartitionQueue::new)
                .toList();
    }

    public void registerMethods() {
        environment
                .getNetwork()
                .register(
                        GatewayMethods.CAPTURE_HOLDS,
                        (_, requests, responder) -> captureHolds(requests, responder::respond));
    }

    /** Passes one outcome per request to {@code callback}, possibly inside this call. */
    public void captureHolds(List<CaptureRequest> requests, Consumer<List<SettlementOutcome>> callback) {
        SettlementOutcome[] outcomes = new SettlementOutcome[requests.size()];
        int[] remainingCount = {requests.size()};
        if (requests.isEmpty()) {
            callback.accept(List.of());
        }
        for (int index = 0; index < outcomes.length; index++) {
            int outcomeIndex = index;
            captureHold(requests.get(index), outcome -> {
                outcomes[outcomeIndex] = outcome;
                if (--remainingCount[0] == 0) {
                    callback.accept(List.of(outcomes));
                }
            });
        }
    }

    private void captureHold(CaptureRequest request, Consumer<SettlementOutcome> callback) {
        Spend hold = request.capture().getHold();
        if (authorizer.checkMerchant(request.credential(), hold) instanceof Validation.Refused(RefusalCode code)) {
            callback.accept(SettlementOutcome.ofRefusal(code));
        } else if (!queues.get(ledger.getRouting().getSpendPartition(hold))
                .tryAddItem(new Item(request.capture(), callback))) {
            callback.accept(SettlementOutcome.ofRefusal(RefusalCode.OVERLOADED));
        }
    }

    private static SettlementOutcome translateDecision(Capture capture, Decision decision) {
        return switch (decision.outcome()) {
            case APPLIED ->
                capture.amount() == 0
                        ? SettlementOutcome.ofState(SettlementOutcome.State.CANCELED)
                        : new SettlementOutcome(SettlementOutcome.State.CAPTURED, null, capture.amount(), 0, 0);
            case LIMIT_EXCEEDED -> SettlementOutcome.ofRefusal(RefusalCode.CAPTURE_LIMIT_EXCEEDED);
            default -> LedgerOutcomes.fromDecision(decision);
        };
    }

    private final class PartitionQueue {
        private final int partition;
        private final FairShareLimiter<PublicKey> openCaptures = new FairShareLimiter<>();
        private List<Item> items = new ArrayList<>();
        private int tapCount;
        private long nextSubmissionMillis = environment.getMonotonicMillis();
        private Cancellable timer = Cancellable.NONE;

        PartitionQueue(int partition) {
            this.partition = partition;
        }

        boolean tryAddItem(Item item) {
            if (!openCaptures.tryAcquire(item.getMerchant(), MAX_OPEN_CAPTURES)) {
                return false;
            }
            if (items.isEmpty()) {
                long delayMillis = Math.max(0, nextSubmissionMillis - environment.getMonotonicMillis());
                timer = environment.schedule(Duration.ofMillis(delayMillis), this::submitItems);
            }
            items.add(item);
            tapCount += item.capture().taps().size();
            if (tapCount >= LedgerMethods.MAX_ITEMS) {
                submitItems();
            }
            return true;
        }

        private void submitItems() {
            List<Item> submitted = items;
            timer.cancel();
            items = new ArrayList<>();
            tapCount = 0;
            nextSubmissionMillis = environment.getMonotonicMillis() + SUBMISSION_INTERVAL_MILLIS;
            List<Capture> captures = submitted.stream().map(Item::capture).toList();
            environment.offload(
                    () -> Endorsement.signCaptures(networkId, captures, reversalKey.get())
                            .encode(),
                    submission ->
                            ledger.submitCaptures(partition, submission, result -> finishItems(submitted, result)));
        }

        private void finishItems(List<Item> submitted, CallResult<List<Decision>> result) {
            for (int index = 0; index < submitted.size(); index++) {
                Item item = submitted.get(index);
                openCaptures.free(item.getMerchant());
                item.callback()
                        .accept(
                                result instanceof CallResult.Success<List<Decision>>(List<Decision> decisions)
                                        ? translateDecision(item.capture(), decisions.get(index))
                                        : LedgerOutcomes.UNAVAILABLE);
            }
        }
    }
}
