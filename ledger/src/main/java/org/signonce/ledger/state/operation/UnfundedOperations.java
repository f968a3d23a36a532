package org.signonce.ledger.state.operation;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.signonce.ledger.state.acquirer.Acquirers;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.supply.MoneySupply;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Recognizes the operations that the ledger may have to store although their signer has neither money nor the issuer's authority.
 */
public record UnfundedOperations(PartitionData data, PublicKey issuerKey, MoneySupply supply) {
    /** An account has held money after an issue to it among {@code operations} that is within what this partition can still issue. */
    public List<SignedOperation> listUnfunded(List<SignedOperation> operations) {
        Set<PublicKey> issuedAccounts = new HashSet<>();
        List<SignedOperation> unfunded = new ArrayList<>();
        long remainingAmount = supply.getIssuableAmount();
        for (SignedOperation signed : operations) {
            if (signed.operation() instanceof Operation.Issue issue
                    && signed.signer().equals(issuerKey)) {
                // A repeated issue takes nothing, so after one that does not fit, the remaining amount is unknown.
                remainingAmount = issue.amount() <= remainingAmount ? remainingAmount - issue.amount() : -1;
                if (remainingAmount >= 0) {
                    issuedAccounts.add(issue.account());
                }
            } else if (isUnfunded(signed, issuedAccounts, operations.size() == 1)) {
                unfunded.add(signed);
            }
        }
        return unfunded;
    }

    /** @param isAlone whether {@code signed} is the only operation of its submission */
    private boolean isUnfunded(SignedOperation signed, Set<PublicKey> issuedAccounts, boolean isAlone) {
        PublicKey signer = signed.signer();
        Acquirers acquirers = data.acquirers();
        if ((acquirers.isRegistered(signer) && !acquirers.isRevoked(signer))
                || acquirers.findByIdentityKey(signer) != null) {
            return false;
        }
        return switch (signed.operation()) {
            case Operation.Mint _ -> !supply.getMinters().isActive(signer);
            case Operation.Transfer _,
                    Operation.Redeem _,
                    Operation.FundLocks _,
                    Operation.FundRequest _,
                    Operation.PostBond _ -> !hasHeldMoney(signer, issuedAccounts);
            case Operation.MoveReturns move -> !data.returns().isCollecting(signer, move.committeeId());
            case Operation.AddNote note -> !hasHeldMoney(note.account(), issuedAccounts);
            // Anyone can void an invented spend of another's lock to their own account.
            case Operation.Reverse(Spend spend) ->
                !signer.equals(spend.owner())
                        && !data.accountHistory().hasMovements(spend.payee().key());
            case Operation.ReverseSigned reverse ->
                !data.accountHistory().hasMovements(reverse.spend().payee().key());
            case Operation.RegisterReversalKey _, Operation.RotateReversalKey _ -> true;
            case Operation.SetRecoveryKey order -> order.signerLock() == null && !hasHeldMoney(signer, issuedAccounts);
            // These are stored only for the issuer, for the compliance key, or once for each owner with a recovery key.
            case Operation.SetComplianceKey _, Operation.SetFrozen _, Operation.RecoverOwner _ -> false;
            // A key's first revocation must never wait, and the registrations bound the number of those.
            case Operation.RevokeReversalKey _ ->
                !isAlone || acquirers.findByReversalKey(signer) == null || acquirers.isRevoked(signer);
            case Operation.RevokeVotingKey(PublicKey operator) ->
                !isAlone
                        || !signer.equals(data.registry().getIdentities().findIdentityKey(operator))
                        || data.registry().getIdentities().isRevoked(operator);
            // These are stored only for a lock, a settled payment, an operator or the issuer.
            case Operation.Reclaim _,
                    Operation.CollectReturns _,
                    Operation.RegisterTransfer _,
                    Operation.Refund _,
                    Operation.ReleaseBond _,
                    Operation.Issue _,
                    Operation.MinterChange _,
                    Operation.SetLockLimit _,
                    Operation.RegisterAcquirer _,
                    Operation.RegisterOperator _,
                    Operation.RegisterOperatorIdentity _,
                    Operation.RegisterCommittee _,
                    Operation.RetireCommittee _,
                    Operation.SetMinBond _,
                    Operation.SetMinQuorumOverlap _ -> false;
        };
    }

    private boolean hasHeldMoney(PublicKey account, Set<PublicKey> issuedAccounts) {
        return issuedAccounts.contains(account) || data.accounts().hasHeldMoney(account);
    }
}
