package org.signonce.ledger.state.operation;

import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.account.Restrictions;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Credit;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Payee;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Decides recoveries and freezes at partition 0, and applies them in every partition. Partition 0 also keeps the recovery keys, on disk.
 * See journal/decisions/recovery-and-freezes.md.
 */
public final class OwnerOperations {
    /** @param signer the key that registered {@code recoveryKey}, and may repeat that order */
    private record Registration(PublicKey recoveryKey, PublicKey signer, long height) implements Encodable {
        static Registration readFrom(ByteReader reader) {
            return new Registration(PublicKey.readFrom(reader), PublicKey.readFrom(reader), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(recoveryKey).write(signer).writeVarint(height);
        }
    }

    private final PartitionData data;
    private final OpenBatch batch;
    private final Restrictions restrictions;

    public OwnerOperations(PartitionData data) {
        this.data = data;
        batch = data.batch();
        restrictions = data.restrictions();
    }

    /** Returns null at a partition other than 0. */
    public @Nullable PublicKey findRecoveryKey(PublicKey owner) {
        Registration registration = findRegistration(owner);
        return registration == null ? null : registration.recoveryKey();
    }

    /** Applies an order of batch {@code height}. */
    public void applyOrder(Credit.OwnerOrder credit, long height) {
        switch (credit.order()) {
            case Operation.SetComplianceKey(PublicKey key) -> restrictions.setComplianceKey(key, height);
            case Operation.SetFrozen(PublicKey owner, boolean isFrozen) -> {
                restrictions.setFrozen(owner, isFrozen);
                data.accounts().payDebts(owner);
                if (isFrozen) {
                    data.recalledLocks().applyOrder(owner, height);
                }
            }
            case Operation.RecoverOwner(PublicKey owner, PublicKey newOwner) -> {
                restrictions.addRecovery(
                        owner, new Restrictions.Recovery(credit.operationId(), credit.signer(), newOwner, height));
                data.recalledLocks().applyOrder(owner, height);
            }
            case Operation.SetRecoveryKey _ ->
                throw new IllegalStateException("partition 0 sends no recovery key to the others");
        }
    }

    /**
     * Runs as the open batch closes. It moves the return balances of recovered owners to their accounts, where debts are paid first,
     * and their available balances to the new keys.
     */
    public void sweepRecoveredOwners() {
        for (PublicKey owner : restrictions.takeUnsweptOwners()) {
            Restrictions.Recovery recovery = Objects.requireNonNull(restrictions.findRecovery(owner));
            Hash orderId = recovery.operationId();
            for (int committeeId :
                    new TreeSet<>(data.registry().getCommitteesById().keySet())) {
                long amount = data.returns().getBalance(owner, committeeId);
                if (amount > 0 && data.returns().tryDebit(owner, committeeId, amount)) {
                    batch.addEntry(Entries.encodeReturnMove(
                            orderId, new Operation.MoveReturns(committeeId, new Payee.Account(owner), amount)));
                    batch.creditAccount(
                            owner, AccountMovement.of(AccountMovement.Kind.RETURNED_SPEND, amount, orderId));
                }
            }
            long amount = data.accounts().debitAvailableAmount(owner);
            if (amount > 0) {
                batch.recordMovement(owner, AccountMovement.of(AccountMovement.Kind.TRANSFER_SENT, amount, orderId));
                batch.addEntry(Entries.encodeTransfer(orderId, owner, recovery.newOwner(), amount));
                batch.creditAccount(
                        recovery.newOwner(),
                        AccountMovement.of(AccountMovement.Kind.TRANSFER_RECEIVED, amount, orderId));
            }
        }
    }

    /** Returns null unless the signer repeats the registration that is in effect. */
    @Nullable
    Decision findRepetition(PublicKey signer, Operation.SetRecoveryKey order) {
        Registration current = findRegistration(order.owner());
        return current != null
                        && current.recoveryKey().equals(order.recoveryKey())
                        && List.of(order.owner(), current.signer(), current.recoveryKey())
                                .contains(signer)
                ? new Decision(Outcome.APPLIED, current.height())
                : null;
    }

    Outcome setRecoveryKey(SignedOperation signed, Operation.SetRecoveryKey order) {
        PublicKey owner = order.owner();
        PublicKey currentKey = findRecoveryKey(owner);
        if (!signed.signer().equals(currentKey == null ? owner : currentKey)) {
            if (currentKey == null) {
                return Outcome.NO_RECOVERY_KEY;
            }
            return signed.signer().equals(owner) ? Outcome.ALREADY_REGISTERED : Outcome.UNAUTHORIZED;
        }
        if (order.recoveryKey().equals(owner)) {
            return Outcome.INVALID_TERMS;
        }
        // Otherwise the thief of a frozen phone could take its money at the unfreeze.
        if (currentKey == null && restrictions.isRestricted(owner)) {
            return Outcome.OWNER_FROZEN;
        }
        data.historyIndex()
                .put(
                        HistoryIndex.Kind.RECOVERY_KEY,
                        owner.point(),
                        new Registration(order.recoveryKey(), signed.signer(), batch.getHeight()));
        batch.addEntry(Entries.encodeOwnerOrder(
                signed.id(), signed.signer(), new Operation.SetRecoveryKey(owner, order.recoveryKey(), null)));
        return Outcome.APPLIED;
    }

    /** Returns null unless the signer repeats the recovery of the owner.  */
    @Nullable
    Decision findRepetition(PublicKey signer, Operation.RecoverOwner order) {
        Restrictions.Recovery earlier = restrictions.findRecovery(order.owner());
        return earlier != null
                        && earlier.newOwner().equals(order.newOwner())
                        && (signer.equals(earlier.recoveryKey()) || signer.equals(findRecoveryKey(order.owner())))
                ? new Decision(Outcome.APPLIED, earlier.height())
                : null;
    }

    /** The new key must not be recovered yet, so recoveries form no cycle. */
    Outcome recoverOwner(SignedOperation signed, Operation.RecoverOwner order) {
        PublicKey recoveryKey = findRecoveryKey(order.owner());
        if (!signed.signer().equals(recoveryKey)) {
            return recoveryKey == null ? Outcome.NO_RECOVERY_KEY : Outcome.UNAUTHORIZED;
        }
        if (restrictions.findRecovery(order.owner()) != null || restrictions.findRecovery(order.newOwner()) != null) {
            return Outcome.ALREADY_RECOVERED;
        }
        return order.newOwner().equals(order.owner()) ? Outcome.INVALID_TERMS : publishOrder(signed, order);
    }

    Outcome setComplianceKey(SignedOperation signed, Operation.SetComplianceKey order) {
        return order.complianceKey().equals(restrictions.findComplianceKey())
                ? Outcome.APPLIED
                : publishOrder(signed, order);
    }

    Outcome setFrozen(SignedOperation signed, Operation.SetFrozen order) {
        if (!signed.signer().equals(restrictions.findComplianceKey())) {
            return Outcome.UNAUTHORIZED;
        }
        return restrictions.getRestriction(order.owner()).isFrozen() == order.isFrozen()
                ? Outcome.APPLIED
                : publishOrder(signed, order);
    }

    /** Updates this partition's copy at once, so that later orders of the same batch build on it. */
    private Outcome publishOrder(SignedOperation signed, Operation.OwnerOrder order) {
        var credit = new Credit.OwnerOrder(signed.id(), signed.signer(), order);
        batch.addEntry(Entries.encodeOwnerOrder(signed.id(), signed.signer(), order));
        applyOrder(credit, batch.getHeight());
        batch.broadcast(credit);
        return Outcome.APPLIED;
    }

    private @Nullable Registration findRegistration(PublicKey owner) {
        return data.historyIndex().find(HistoryIndex.Kind.RECOVERY_KEY, owner.point(), Registration::readFrom);
    }
}
