package org.signonce.ledger.service;

import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DiskSpace;
import org.signonce.ledger.state.query.PartitionView;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Endorsement;
import org.signonce.protocol.api.ledger.EndorsementMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Responder;

/**
 * Bounds the disk space and memory that keys without money can take. A new merchant is such a key, so its acquirer can exempt its
 * registration, by an approval or by submitting it through a gateway. A refusal is retryable and precedes the log, so none of this is a rule of the replay.
 */
final class OperationAdmission {
    private static final long BURST_BYTES = 64 << 20;
    private static final long BYTES_PER_MILLISECOND = 1;

    /** What an operation adds to the history, the keys and the index. */
    private static final int RECORD_BYTES = 128;

    private static final int MAX_APPROVALS = 16_384;

    private record Approval(ByteBuffer encodedAccount, PublicKey reversalKey) {}

    private final Environment environment;
    private final Partition partition;
    private final RecallActivation recalls;
    private final DiskSpace diskSpace;
    private final long maxMerchantAccounts;
    private final SequencedSet<Approval> approvals = new LinkedHashSet<>();
    private final RegistrationBudget registrations = new RegistrationBudget();
    private long budgetBytes = BURST_BYTES;
    private long refillMillis;

    OperationAdmission(
            Environment environment,
            Partition partition,
            RecallActivation recalls,
            DiskSpace diskSpace,
            long maxMerchantAccounts) {
        this.recalls = recalls;
        this.environment = environment;
        this.partition = partition;
        this.diskSpace = diskSpace;
        this.maxMerchantAccounts = Math.min(maxMerchantAccounts, Integer.MAX_VALUE);
        refillMillis = environment.getMonotonicMillis();
    }

    void register() {
        environment.getNetwork().register(EndorsementMethods.APPROVE_MERCHANT, (_, endorsement, responder) -> {
            if (partition.admitUncommitted(responder)) {
                approveMerchant(endorsement, responder);
            }
        });
    }

    /**
     * Returns whether one of {@code operations} could list a voided spend under a key that the issuer has not registered. Anyone can
     * create such an acquirer, and its entries stay in the heap until a gateway takes them.
     */
    boolean hasUnregisteredListing(List<SignedOperation> operations) {
        return operations.stream()
                .anyMatch(signed -> signed.operation() instanceof Operation.ReverseSigned
                        && !partition.getView().isRegisteredKey(signed.signer()));
    }

    /** Charges {@code operations} to the budget and returns null, or returns why they have to wait. */
    @Nullable
    String admitOperations(List<SignedOperation> operations, int submissionBytes, boolean isFromAcquirer) {
        if (!isFromAcquirer && !admitOnLowDisk(operations)) {
            return DiskSpace.REFUSAL_MESSAGE;
        }
        String delayReason = recalls.findDelayReason(operations);
        if (delayReason != null) {
            return delayReason;
        }
        PartitionView view = partition.getView();
        boolean isApproved = operations.size() == 1
                && operations.getFirst().operation() instanceof Operation.RegisterReversalKey(PublicKey key)
                && approvals.contains(new Approval(
                        ByteBuffer.wrap(operations.getFirst().signer().encode()), key));
        if (view.exceedsMerchantLimit(operations, 2 * maxMerchantAccounts)) {
            return "the ledger registers no more merchants until its operator raises max_merchant_accounts="
                    + maxMerchantAccounts;
        }
        if (isApproved || isFromAcquirer) {
            return null;
        }
        if (view.exceedsMerchantLimit(operations, maxMerchantAccounts)) {
            return "the ledger has reached max_merchant_accounts=" + maxMerchantAccounts
                    + describeRemedy(operations.getFirst());
        }
        List<SignedOperation> unfunded = partition.getState().listUnfunded(operations);
        // One stored operation puts its whole submission into the log.
        return unfunded.isEmpty() || tryCharge(submissionBytes + (long) RECORD_BYTES * unfunded.size())
                ? null
                : "the ledger has no space at present for operations of keys without money"
                        + describeRemedy(unfunded.getFirst());
    }

    /** Charges the refused owner orders to the budget. A valid order is exempt, so a thief cannot delay a recovery by using it up. */
    boolean admitRefusals(List<SignedOperation> operations, List<Decision> decisions) {
        long refusalCount = IntStream.range(0, operations.size())
                .filter(index -> operations.get(index).operation() instanceof Operation.OwnerOrder
                        && decisions.get(index).outcome().isRefusal())
                .count();
        return refusalCount == 0 || tryCharge(2L * RECORD_BYTES * refusalCount);
    }

    /** The log and the index each hold a registration. Forged operations beside it are not stored, and so cost its owner nothing. */
    private boolean admitOnLowDisk(List<SignedOperation> operations) {
        if (diskSpace.getLevel().compareTo(DiskSpace.Level.LOW) < 0) {
            return true;
        }
        long byteCount = operations.stream()
                .mapToLong(signed -> RECORD_BYTES + 2L * signed.encode().length)
                .sum();
        return registrations.tryCharge(operations, byteCount, environment.getMonotonicMillis());
    }

    private boolean tryCharge(long byteCount) {
        long nowMillis = environment.getMonotonicMillis();
        budgetBytes = Math.min(BURST_BYTES, budgetBytes + (nowMillis - refillMillis) * BYTES_PER_MILLISECOND);
        refillMillis = nowMillis;
        if (byteCount > budgetBytes || diskSpace.getLevel() != DiskSpace.Level.SUFFICIENT) {
            return false;
        }
        budgetBytes -= byteCount;
        return true;
    }

    private static String describeRemedy(SignedOperation refused) {
        return refused.operation() instanceof Operation.RegisterReversalKey
                ? "; ask the acquirer to run 'signonce acquirer approve-merchant %s'"
                        .formatted(refused.signer().toChecksummedHex())
                : "";
    }

    private void approveMerchant(Endorsement endorsement, Responder<Empty> responder) {
        NetworkId networkId = partition.getParameters().networkId();
        PublicKey key = endorsement.reversalKey();
        if (endorsement.subject().length != PublicKey.BYTES
                || !partition.getView().isRegisteredKey(key)
                || partition.getView().isRevokedKey(key)
                || !endorsement.verify(networkId, Endorsement.MERCHANT_DOMAIN)) {
            responder.fail(
                    ErrorCode.INVALID_ARGUMENT,
                    "an approval must be an account that the current reversal key of a registered acquirer has signed");
            return;
        }
        approvals.addLast(new Approval(ByteBuffer.wrap(endorsement.subject()), key));
        if (approvals.size() > MAX_APPROVALS) {
            approvals.removeFirst();
        }
        responder.respond(Empty.INSTANCE);
    }
}
