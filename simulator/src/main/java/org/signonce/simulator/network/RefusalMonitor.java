package org.signonce.simulator.network;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.simulated.Message;

/** Checks {@link Rule#ACCEPTED_RETRY} on every answer of a gateway, whichever client has asked. */
final class RefusalMonitor {
    /** The other final codes concern the bytes of one request, which the fuzzer changes, or the payment ID. */
    private static final Set<RefusalCode> CHECKED_CODES = Set.of(
            RefusalCode.CONFLICT, RefusalCode.LOCK_EXPIRED, RefusalCode.INSUFFICIENT_VOTES, RefusalCode.REVERSED);

    private final Testbed testbed;
    private final Set<Hash> acceptedIds = new HashSet<>();
    private final Map<Hash, RefusalCode> refusalsBySpendId = new HashMap<>();

    /** The spends whose reversal was sent to the ledger, which may record it without sending a receipt. */
    private final Set<Hash> reversingIds = new HashSet<>();

    RefusalMonitor(Testbed testbed) {
        this.testbed = testbed;
        testbed.simulation.getNetwork().addObserver(this::observeReversals);
    }

    void checkOutcome(PaymentRequest request, PaymentOutcome outcome) {
        Spend spend = request.payment().spend();
        RefusalCode refusal = outcome.refusal();
        if (outcome.isAccepted()) {
            acceptedIds.add(spend.id());
        } else if (refusal != null && isChecked(request, refusal)) {
            testbed.counters.increment("final_refusal", refusal);
            refusalsBySpendId.put(spend.id(), refusal);
        } else {
            return;
        }
        RefusalCode stored = refusalsBySpendId.get(spend.id());
        testbed.require(
                stored == null || (stored != RefusalCode.REVERSED && !acceptedIds.contains(spend.id())),
                () -> Rule.ACCEPTED_RETRY.describeViolation(
                        "spend %s got the final refusal %s before any reversal; isAccepted=%s",
                        spend.id(), String.valueOf(stored), acceptedIds.contains(spend.id())));
    }

    private boolean isChecked(PaymentRequest request, RefusalCode refusal) {
        Spend spend = request.payment().spend();
        return CHECKED_CODES.contains(refusal)
                && !(refusal == RefusalCode.INSUFFICIENT_VOTES && request.extraVotes() > 0)
                && !reversingIds.contains(spend.id())
                && !testbed.scenario.operators().allowsDoubleCertificates(spend.committeeId());
    }

    private void observeReversals(Message message) {
        if (!message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS)) {
            return;
        }
        try {
            for (SignedOperation signed : SignedOperation.LIST_CODEC.decode(
                    testbed.networkId, message.decodeRequest(LedgerMethods.SUBMIT_OPERATIONS))) {
                if (signed.operation() instanceof Operation.Reversal reversal) {
                    reversingIds.add(reversal.spend().id());
                }
            }
        } catch (DecodeException _) {
            // The ledger refuses the fuzzer's malformed submissions too.
        }
    }
}
