package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;

/** Decides reversals and refunds. The owner's partition decides each once, and the payee's partition pays. */
final class Reversals {
    private final SpendBook spends;
    private final RegistryReplica registry;
    private final OpenBatch batch;

    Reversals(SpendBook spends, RegistryReplica registry, OpenBatch batch) {
        this.spends = spends;
        this.registry = registry;
        this.batch = batch;
    }

    Decision reverse(PublicKey signer, Spend spend) {
        List<LockEntry> inputLocks = new ArrayList<>();
        Outcome refusal = checkRequest(signer, spend, inputLocks);
        if (refusal != null) {
            return batch.decide(refusal);
        }
        LockEntry firstLock = inputLocks.getFirst();
        SpendNote note = spends.getNote(spend, firstLock);
        if (note.reversal() != null) {
            return note.reversal();
        }
        Outcome certificateOutcome = findCertificateOutcome(spend, firstLock, note);
        boolean isPaid = certificateOutcome == Outcome.SETTLED;
        long refundAmount = isPaid ? spend.amount() - note.refundedAmount() : 0;
        if (refundAmount > 0) {
            batch.requestRefund(spend, refundAmount);
        } else if (certificateOutcome == Outcome.CLAIMED) {
            batch.sendToBonds(new Credit.ClaimCancellation(spend.id()));
        }
        Decision decision = batch.decide(isPaid ? Outcome.REFUND_DUE : Outcome.VOIDED);
        spends.putNote(spend, firstLock, new SpendNote(note.claim(), decision, note.refundedAmount() + refundAmount));
        batch.addEntry(Entries.encodeReversal(decision.outcome(), refundAmount, spend));
        return decision;
    }

    Outcome refund(SignedOperation signed, Operation.Refund refund) {
        Spend spend = refund.spend();
        List<LockEntry> inputLocks = new ArrayList<>();
        Outcome refusal = checkRequest(signed.signer(), spend, inputLocks);
        if (refusal != null) {
            return refusal;
        }
        LockEntry firstLock = inputLocks.getFirst();
        SpendNote note = spends.getNote(spend, firstLock);
        if (findCertificateOutcome(spend, firstLock, note) != Outcome.SETTLED) {
            return Outcome.NOT_SETTLED;
        }
        if (refund.amount() > spend.amount() - note.refundedAmount()) {
            return Outcome.LIMIT_EXCEEDED;
        }
        batch.requestRefund(spend, refund.amount());
        spends.putNote(spend, firstLock, new SpendNote(null, note.reversal(), note.refundedAmount() + refund.amount()));
        batch.addEntry(Entries.encodeRefund(signed.id(), refund.amount(), spend));
        return Outcome.APPLIED;
    }

    private @Nullable Outcome checkRequest(PublicKey signer, Spend spend, List<LockEntry> inputLocks) {
        if (!(spend.payee() instanceof Payee.Account(PublicKey payee))) {
            return Outcome.IRREVERSIBLE;
        }
        if (!signer.equals(payee) && !signer.equals(registry.findReversalKey(payee))) {
            return Outcome.UNAUTHORIZED;
        }
        return spends.resolveInputs(spend, inputLocks);
    }

    private @Nullable Outcome findCertificateOutcome(Spend spend, LockEntry firstLock, SpendNote note) {
        Decision decision = spends.findCertificateDecision(spend, firstLock, note);
        return decision == null ? null : decision.outcome();
    }
}
