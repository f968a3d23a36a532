package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** Decides reversals and refunds. The owner's partition decides each once, and the payee's partition pays. */
final class Reversals {
    private static final Domain REFUND_KEY_DOMAIN = new Domain("ledger/refund-key");

    private final NetworkId networkId;
    private final SpendBook spends;
    private final HistoryIndex historyIndex;
    private final RegistryReplica registry;
    private final OpenBatch batch;

    Reversals(
            NetworkId networkId,
            SpendBook spends,
            HistoryIndex historyIndex,
            RegistryReplica registry,
            OpenBatch batch) {
        this.networkId = networkId;
        this.spends = spends;
        this.historyIndex = historyIndex;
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

    /** The spend and the nonce identify a refund whoever signs it, so a retry under a new reversal key pays nothing. */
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
        Hash refundKey = networkId.hash(
                REFUND_KEY_DOMAIN, new ByteWriter().write(spend.id()).writeLong(signed.nonce()));
        Long earlierAmount = historyIndex.find(HistoryIndex.Kind.REFUND, refundKey, ByteReader::readVarint);
        if (earlierAmount != null) {
            return earlierAmount == refund.amount() ? Outcome.APPLIED : Outcome.REFUND_ID_REUSED;
        }
        if (refund.amount() > spend.amount() - note.refundedAmount()) {
            return Outcome.LIMIT_EXCEEDED;
        }
        historyIndex.put(HistoryIndex.Kind.REFUND, refundKey, writer -> writer.writeVarint(refund.amount()));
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
