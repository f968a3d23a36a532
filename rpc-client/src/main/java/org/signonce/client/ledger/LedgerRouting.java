package org.signonce.client.ledger;

import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** Maps operations, spends and keys to the ledger partition that serves them. Thread-safe. */
public record LedgerRouting(NetworkDirectory directory) {
    /** The partition that orders registrations, holds the bonds and seals the batches. */
    public static final int COORDINATOR_PARTITION = 0;

    public int getPartitionCount() {
        return directory.ledgerPartitions().size();
    }

    public int getLockPartition(int committeeId, PublicKey owner) {
        return directory.getLedgerPartitionIndex(
                PartitionKey.compute(directory.parameters().networkId(), committeeId, owner));
    }

    public int getLockPartition(LockReference lock) {
        return directory.getLedgerPartitionIndex(lock.partitionKey());
    }

    public int getSpendPartition(Spend spend) {
        return directory.getLedgerPartitionIndex(spend.partitionKey());
    }

    public int getAccountPartition(PublicKey account) {
        return directory.getAccountPartitionIndex(account);
    }

    public int getOperationPartition(SignedOperation signed) {
        return switch (signed.operation()) {
            case Operation.Issue issue -> getAccountPartition(issue.account());
            case Operation.AddNote note -> getAccountPartition(note.account());
            case Operation.Transfer _,
                    Operation.Redeem _,
                    Operation.FundLocks _,
                    Operation.FundRequest _,
                    Operation.PostBond _,
                    Operation.RegisterTransfer _ -> getAccountPartition(signed.signer());
            case Operation.Reclaim reclaim -> getLockPartition(reclaim.committeeId(), signed.signer());
            case Operation.CollectReturns collection -> getLockPartition(collection.committeeId(), signed.signer());
            case Operation.MoveReturns move -> getLockPartition(move.committeeId(), signed.signer());
            case Operation.Reversal reverse -> getSpendPartition(reverse.spend());
            case Operation.Refund refund -> getSpendPartition(refund.spend());
            case Operation.ReleaseBond _,
                    Operation.Mint _,
                    Operation.MinterChange _,
                    Operation.SetLockLimit _,
                    Operation.OwnerOrder _,
                    Operation.RegisterReversalKey _,
                    Operation.RevokeReversalKey _,
                    Operation.RegisterAcquirer _,
                    Operation.RotateReversalKey _,
                    Operation.RegisterOperator _,
                    Operation.OperatorKeyChange _,
                    Operation.RegisterCommittee _,
                    Operation.RetireCommittee _,
                    Operation.SetMinQuorumOverlap _,
                    Operation.SetMinBond _ -> COORDINATOR_PARTITION;
        };
    }

    public Endpoint getPrimary(int partition) {
        return directory.ledgerPartitions().get(partition).primary();
    }
}
