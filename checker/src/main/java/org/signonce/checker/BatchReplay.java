package org.signonce.checker;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.wire.BatchFields.Summary;
import org.signonce.checker.wire.BatchFields.Totals;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.DomainHasher;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.AccountCredit;
import org.signonce.checker.wire.LedgerEntry.AcquirerChange;
import org.signonce.checker.wire.LedgerEntry.BondCredit;
import org.signonce.checker.wire.LedgerEntry.BondPosting;
import org.signonce.checker.wire.LedgerEntry.BondRelease;
import org.signonce.checker.wire.LedgerEntry.BondReturn;
import org.signonce.checker.wire.LedgerEntry.Claim;
import org.signonce.checker.wire.LedgerEntry.ClaimCancellation;
import org.signonce.checker.wire.LedgerEntry.ClaimExtension;
import org.signonce.checker.wire.LedgerEntry.ClaimPayment;
import org.signonce.checker.wire.LedgerEntry.ClaimPromotion;
import org.signonce.checker.wire.LedgerEntry.ClaimRefund;
import org.signonce.checker.wire.LedgerEntry.CommitteeRegistration;
import org.signonce.checker.wire.LedgerEntry.Conviction;
import org.signonce.checker.wire.LedgerEntry.FundedRefund;
import org.signonce.checker.wire.LedgerEntry.Funding;
import org.signonce.checker.wire.LedgerEntry.GenesisBond;
import org.signonce.checker.wire.LedgerEntry.IdentityRegistration;
import org.signonce.checker.wire.LedgerEntry.Ignored;
import org.signonce.checker.wire.LedgerEntry.Issue;
import org.signonce.checker.wire.LedgerEntry.LockCredit;
import org.signonce.checker.wire.LedgerEntry.PartialPayment;
import org.signonce.checker.wire.LedgerEntry.Policy;
import org.signonce.checker.wire.LedgerEntry.Reclaim;
import org.signonce.checker.wire.LedgerEntry.Refund;
import org.signonce.checker.wire.LedgerEntry.RefundAdvance;
import org.signonce.checker.wire.LedgerEntry.RefundDebit;
import org.signonce.checker.wire.LedgerEntry.RefundPayment;
import org.signonce.checker.wire.LedgerEntry.RefundRequest;
import org.signonce.checker.wire.LedgerEntry.Release;
import org.signonce.checker.wire.LedgerEntry.ReservedCredit;
import org.signonce.checker.wire.LedgerEntry.ReturnsCollection;
import org.signonce.checker.wire.LedgerEntry.ReturnsMove;
import org.signonce.checker.wire.LedgerEntry.Reversal;
import org.signonce.checker.wire.LedgerEntry.Settlement;
import org.signonce.checker.wire.LedgerEntry.SpendOutcome;
import org.signonce.checker.wire.LedgerEntry.Transfer;
import org.signonce.checker.wire.LedgerEntry.VotingKeyRevocation;
import org.signonce.checker.wire.MerkleAccumulator;
import org.signonce.checker.wire.SpendFields;
import org.signonce.checker.wire.Wire;

/**
 * Recomputes one partition's summary of one batch from its entries.
 *
 * <p>The ledger sums credits before it delivers them, so they are matched with a linear checksum: sending adds {@code
 * amount * weight(recipient)} modulo 2^64, and receiving subtracts it. A credit that is lost, repeated, altered or
 * delivered to another recipient leaves a non-zero sum over the partitions.
 */
final class BatchReplay {
    private static final long ACCOUNT_KIND = 1;
    private static final long LOCK_VALUE_KIND = 2;
    private static final long LOCK_FUNDING_KIND = 3;
    private static final long BOND_KIND = 4;
    private static final long REFUND_KIND = 5;
    private static final long CLAIM_KIND = 6;
    private static final long ADVANCE_KIND = 7;

    private final DomainHasher hasher;
    private final DomainHasher operationsHasher;
    private final DomainHasher creditsHasher;
    private final MerkleAccumulator lockTree;
    private final boolean hasRulesVersion2;
    private final Predicate<ReturnsCollection> isEarlierCollection;
    private final Set<ReturnsCollection> collections = new HashSet<>();
    /** The newest spend entry, which its partial payments directly follow. */
    private @Nullable Settlement lastSettlement;

    private long issued;
    private long accounts;
    private long locks;
    private long bonds;
    private long creditImbalance;

    BatchReplay(
            Bytes32 networkId,
            Totals previous,
            boolean hasRulesVersion2,
            Predicate<ReturnsCollection> isEarlierCollection) {
        this.isEarlierCollection = isEarlierCollection;
        this.hasRulesVersion2 = hasRulesVersion2;
        hasher = new DomainHasher(networkId);
        operationsHasher = new DomainHasher(networkId);
        creditsHasher = new DomainHasher(networkId);
        operationsHasher.beginHash("ledger/entries");
        creditsHasher.beginHash("ledger/entries");
        lockTree = new MerkleAccumulator(hasher);
        issued = previous.issued();
        accounts = previous.accounts();
        locks = previous.locks();
        bonds = previous.bonds();
    }

    void applyPage(ByteBuffer page) {
        while (page.hasRemaining()) {
            int start = page.position();
            ByteBuffer entry = Wire.readBytes(page);
            DomainHasher section = entry.get(0) < LedgerEntry.FIRST_CREDIT_TAG ? operationsHasher : creditsHasher;
            section.addBytes(page.slice(start, page.position() - start));
            applyEntry(LedgerEntry.read(entry, hasher));
        }
    }

    Summary finishSummary() {
        return new Summary(
                lockTree.getNodeCount(),
                lockTree.computeRoot(),
                operationsHasher.finishHash(),
                creditsHasher.finishHash(),
                new Totals(issued, accounts, locks, bonds, issued - accounts - locks - bonds));
    }

    long getCreditImbalance() {
        return creditImbalance;
    }

    private void applyEntry(LedgerEntry entry) {
        switch (entry) {
            case Settlement settlement -> applySettlement(settlement);
            case Issue issue -> {
                issued += issue.amount();
                accounts += issue.amount();
            }
            case LedgerEntry.Mint mint -> issued += sendCredit(ACCOUNT_KIND, mint.account(), mint.amount());
            case LedgerEntry.Redemption redemption -> {
                issued -= redemption.amount();
                accounts -= redemption.amount();
            }
            // The spend has sent the whole value, and the first funding ID.
            case LedgerEntry.LockSplit split ->
                split.fundingIds().stream().skip(1).forEach(id -> sendCredit(LOCK_FUNDING_KIND, id, 1));
            case Transfer transfer -> accounts -= sendCredit(ACCOUNT_KIND, transfer.payee(), transfer.amount());
            case Funding funding -> applyFunding(funding);
            case BondPosting(var _, var payer, var operator, long amount) ->
                accounts -= sendCredit(BOND_KIND ^ (hasRulesVersion2 ? payer.word0() : 0), operator, amount);
            case GenesisBond bond -> {
                issued += bond.amount();
                bonds += bond.amount();
            }
            case PartialPayment payment -> applyPartialPayment(payment);
            case BondReturn bondReturn -> bonds -= sendCredit(ACCOUNT_KIND, bondReturn.payer(), bondReturn.amount());
            case ClaimRefund(var spendId, var payer, var owner, long amount) ->
                sendRefund(spendId, payer, owner, amount);
            case Reversal(var _, long amount, SpendFields spend) ->
                sendRefund(spend.id(), spend.payee(), spend.owner(), amount);
            case Refund(var _, long amount, SpendFields spend) ->
                sendRefund(spend.id(), spend.payee(), spend.owner(), amount);
            case RefundPayment payment -> accounts -= sendCredit(ACCOUNT_KIND, payment.owner(), payment.amount());
            case Reclaim reclaim -> locks -= sendCredit(ACCOUNT_KIND, reclaim.owner(), reclaim.amount());
            case ClaimPayment payment -> bonds -= sendCredit(ACCOUNT_KIND, payment.payee(), payment.amount());
            case BondRelease release -> bonds -= sendCredit(ACCOUNT_KIND, release.operator(), release.amount());
            case AccountCredit credit -> accounts += receiveCredit(ACCOUNT_KIND, credit.account(), credit.amount());
            case ReturnsCollection collection -> collections.add(collection);
            case LedgerEntry.HoldClosure closure -> applyHoldClosure(closure);
            case Release release -> returnCoins(release.owner(), release.committeeId(), release.sumAmount());
            case ReturnsMove(var operationId, var _, var owner, var lockId, long amount) ->
                accounts -= lockId == null ? sendCredit(ACCOUNT_KIND, owner, amount) : sendLock(operationId, amount);
            case RefundAdvance advance ->
                accounts += sendCredit(ADVANCE_KIND ^ advance.owner().word0(), advance.spendId(), advance.amount());
            case RefundDebit(var spendId, var payer, var owner, long amount, var _) -> {
                sendRefund(spendId, payer, owner, -amount);
                accounts -= receiveCredit(ADVANCE_KIND ^ owner.word0(), spendId, amount);
            }
            case LockCredit(var lock, var _) -> {
                locks += receiveCredit(LOCK_VALUE_KIND, Bytes32.ZERO, lock.amount());
                receiveCredit(LOCK_FUNDING_KIND, lock.fundingId(), 1);
                lockTree.addLeaf(lock.id());
            }
            case ReservedCredit credit -> accounts += receiveCredit(ACCOUNT_KIND, credit.account(), credit.amount());
            case BondCredit(var operator, var payer, long amount) ->
                bonds += receiveCredit(BOND_KIND ^ payer.word0(), operator, amount);
            case FundedRefund(var spendId, var payer, var owner, long amount, var _) ->
                sendRefund(spendId, payer, owner, -amount);
            case RefundRequest(var spendId, var payer, var owner, long amount) ->
                sendRefund(spendId, payer, owner, -amount);
            case Claim claim -> receiveCredit(CLAIM_KIND ^ claim.payee().word0(), claim.spendId(), claim.amount());
            case ClaimCancellation _,
                    LedgerEntry.MinterChange _,
                    LedgerEntry.LockLimit _,
                    Conviction _,
                    CommitteeRegistration _,
                    IdentityRegistration _,
                    VotingKeyRevocation _,
                    ClaimExtension _,
                    ClaimPromotion _,
                    Policy _,
                    AcquirerChange _,
                    LedgerEntry.OwnerOrder _,
                    Ignored _ -> {}
        }
    }

    private void applySettlement(Settlement settlement) {
        lastSettlement = settlement;
        SpendFields spend = settlement.spend();
        switch (settlement.outcome()) {
            case SETTLED, SETTLED_TO_ACCOUNT -> {
                if (settlement.outcome() == SpendOutcome.SETTLED && spend.payeeLockId() != null) {
                    locks -= sendLock(spend.id(), spend.amount());
                } else if (spend.isHold()) {
                    locks -= spend.amount();
                    accounts += spend.amount();
                } else {
                    locks -= sendCredit(ACCOUNT_KIND, spend.payee(), spend.amount());
                }
            }
            case RETURNED -> returnCoins(spend.owner(), spend.committeeId(), spend.amount());
            case CLAIMED -> sendCredit(CLAIM_KIND ^ spend.payee().word0(), spend.id(), spend.amount());
            case CLAIM_VOIDED -> {}
        }
    }

    /** An open hold counts among the accounts of its owner's partition. Its rest returns like the coins of a lock. */
    private void applyHoldClosure(LedgerEntry.HoldClosure closure) {
        SpendFields spend = closure.spend();
        sendCredit(ACCOUNT_KIND, spend.payee(), closure.capturedAmount());
        accounts -= spend.amount();
        locks += closure.getReturnedAmount();
        returnCoins(spend.owner(), spend.committeeId(), closure.getReturnedAmount());
    }

    private void returnCoins(Bytes32 owner, int committeeId, long amount) {
        var collection = new ReturnsCollection(owner, committeeId);
        locks -= amount;
        if (collections.contains(collection) || isEarlierCollection.test(collection)) {
            accounts += amount;
        } else {
            sendCredit(ACCOUNT_KIND, owner, amount);
        }
    }

    /** Returns {@code amount}. */
    private long sendLock(Bytes32 fundingId, long amount) {
        sendCredit(LOCK_FUNDING_KIND, fundingId, 1);
        return sendCredit(LOCK_VALUE_KIND, Bytes32.ZERO, amount);
    }

    /** What the lock pays is not claimed from the bonds. */
    private void applyPartialPayment(PartialPayment payment) {
        locks -= sendCredit(ACCOUNT_KIND, payment.account(), payment.sumAmount());
        if (lastSettlement != null && lastSettlement.outcome() == SpendOutcome.CLAIMED) {
            sendCredit(CLAIM_KIND ^ lastSettlement.spend().payee().word0(), payment.spendId(), -payment.sumAmount());
        }
    }

    private void applyFunding(Funding funding) {
        accounts -= sendCredit(LOCK_VALUE_KIND, Bytes32.ZERO, funding.amount());
        byte[] operationId = funding.operationId().toByteArray();
        for (int index = 0; index < funding.lockCount(); index++) {
            Bytes32 fundingId =
                    hasher.computeHash("ledger/funding", ByteBuffer.wrap(operationId), Wire.encodeVarint(index));
            sendCredit(LOCK_FUNDING_KIND, fundingId, 1);
        }
    }

    private void sendRefund(Bytes32 spendId, Bytes32 payer, Bytes32 owner, long amount) {
        sendCredit(REFUND_KIND ^ payer.word0() ^ owner.word1(), spendId, amount);
    }

    /** Returns {@code amount}. */
    private long sendCredit(long kind, Bytes32 recipient, long amount) {
        long weight = HashCommon.murmurHash3(HashCommon.murmurHash3(kind) ^ recipient.word0()) + recipient.word3();
        creditImbalance += amount * (weight | 1);
        return amount;
    }

    /** Returns {@code amount}. */
    private long receiveCredit(long kind, Bytes32 recipient, long amount) {
        return -sendCredit(kind, recipient, -amount);
    }
}
