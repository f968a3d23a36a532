package org.signonce.ledger.state.operation;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.data.Notes;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.reversal.Reversals;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.gateway.PayoutTransfers;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Keeps a refused operation from running later, when a delayed or replayed copy meets another state. The primary applies these rules
 * around the commands that it logs, so the log of an earlier release replays as it was decided.
 */
public final class FinalRefusals {
    /** The decision on a late refund that has no hold. It has no height, and no receipt contains it. */
    public static final Decision NEEDS_HOLD = new Decision(Outcome.INSUFFICIENT_FUNDS, 0);

    private record PayoutKey(PublicKey account, long nonce) {}

    private final NetworkParameters parameters;
    private final HistoryIndex index;
    private final Notes notes;
    private final Reversals reversals;

    public FinalRefusals(NetworkParameters parameters, PartitionData data, Reversals reversals) {
        this.reversals = reversals;
        this.parameters = parameters;
        index = data.historyIndex();
        notes = new Notes(parameters.networkId(), data);
    }

    /** Returns whether {@code operations} hold a new transfer of a payout that a gateway has refused, or accepted with another list. */
    public boolean containsRefusedPayout(List<SignedOperation> operations) {
        Map<PayoutKey, List<SignedOperation>> transfersByPayout = new LinkedHashMap<>();
        for (SignedOperation signed : operations) {
            if (signed.operation() instanceof Operation.Transfer) {
                transfersByPayout
                        .computeIfAbsent(new PayoutKey(signed.signer(), signed.nonce()), _ -> new ArrayList<>())
                        .add(signed);
            }
        }
        return DataNotLoaded.mapEach(
                        transfersByPayout.entrySet(), payout -> isRefusedPayout(payout.getKey(), payout.getValue()))
                .contains(true);
    }

    /** Returns those {@code decisions} on {@code operations} that a client may take as final, and that are not yet stored. */
    public List<Command.Refusal> listUnrecorded(List<SignedOperation> operations, List<Decision> decisions) {
        Map<Hash, Command.Refusal> refusalsByKey = new LinkedHashMap<>();
        for (int position = 0; position < operations.size(); position++) {
            Decision decision = decisions.get(position);
            if (!decision.outcome().isRefusal() || decision.equals(NEEDS_HOLD)) {
                continue;
            }
            for (Hash key : listRefusalKeys(operations.get(position), decision.outcome())) {
                if (!isDecided(key)) {
                    refusalsByKey.putIfAbsent(key, new Command.Refusal(key, decision.outcome()));
                }
            }
        }
        return List.copyOf(refusalsByKey.values());
    }

    public void recordRefusals(Command.RecordRefusals command, long height) {
        command.refusals()
                .forEach(refusal ->
                        index.put(HistoryIndex.Kind.OPERATION, refusal.key(), new Decision(refusal.outcome(), height)));
    }

    private List<Hash> listRefusalKeys(SignedOperation signed, Outcome outcome) {
        return switch (signed.operation()) {
            // A bond that pays a claim raises the limit.
            case Operation.Refund refund ->
                outcome == Outcome.INSUFFICIENT_FUNDS || outcome == Outcome.LIMIT_EXCEEDED
                        ? reversals.listRefusalKeys(refund, signed.nonce())
                        : List.of();
            case Operation.OwnerOrder _,
                    Operation.RegisterReversalKey _,
                    Operation.RevokeReversalKey _,
                    Operation.RotateReversalKey _,
                    Operation.RevokeVotingKey _ -> List.of(signed.id());
            case Operation.Issue _,
                    Operation.MinterChange _,
                    Operation.SetLockLimit _,
                    Operation.ReleaseBond _,
                    Operation.RegisterAcquirer _,
                    Operation.RegisterOperator _,
                    Operation.RegisterOperatorIdentity _,
                    Operation.RegisterCommittee _,
                    Operation.RetireCommittee _,
                    Operation.SetMinBond _,
                    Operation.SetMinQuorumOverlap _ ->
                signed.signer().equals(parameters.issuerKey()) ? List.of(signed.id()) : List.of();
            // OperationRunner stores the refusal of a debit or a mint.
            case Operation.Transfer _,
                    Operation.Mint _,
                    Operation.Redeem _,
                    Operation.FundLocks _,
                    Operation.FundRequest _,
                    Operation.PostBond _,
                    Operation.MoveReturns _ -> List.of();
            // The first registration stays.
            case Operation.RegisterTransfer _ -> List.of();
            // Their senders repeat these until the lock or the reversal key has reached this partition.
            case Operation.Reclaim _, Operation.CollectReturns _, Operation.Reversal _, Operation.AddNote _ ->
                List.of();
        };
    }

    private boolean isRefusedPayout(PayoutKey payout, List<SignedOperation> transfers) {
        String text = notes.findText(payout.account(), PayoutTransfers.createSubject(payout.nonce()));
        return !text.isEmpty()
                && !text.equals(PayoutTransfers.computeDigest(parameters.networkId(), transfers))
                && DataNotLoaded.mapEach(transfers, signed -> isDecided(signed.id()))
                        .contains(false);
    }

    private boolean isDecided(Hash key) {
        return index.find(HistoryIndex.Kind.OPERATION, key, Decision::readFrom) != null;
    }
}
