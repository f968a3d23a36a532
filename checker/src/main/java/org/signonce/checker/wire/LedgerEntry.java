package org.signonce.checker.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One entry of an exported batch, as docs/protocol/ledger.md defines it. */
public sealed interface LedgerEntry {
    int SPEND_TAG = 1;
    int FIRST_CREDIT_TAG = 32;

    /** The outcomes of a spend entry, in the order of their IDs from 2. */
    enum SpendOutcome {
        SETTLED,
        SETTLED_TO_ACCOUNT,
        RETURNED,
        CLAIMED,
        CLAIM_VOIDED;

        private static final List<SpendOutcome> VALUES = List.of(values());

        public boolean consumesInputs() {
            return switch (this) {
                case SETTLED, SETTLED_TO_ACCOUNT, RETURNED -> true;
                case CLAIMED, CLAIM_VOIDED -> false;
            };
        }
    }

    record Settlement(SpendOutcome outcome, long voterMask, SpendFields spend) implements LedgerEntry {}

    record Issue(Bytes32 operationId, Bytes32 account, long amount) implements LedgerEntry {}

    record Mint(Bytes32 operationId, Bytes32 minter, Bytes32 account, long amount, String reference)
            implements LedgerEntry {}

    record Redemption(Bytes32 operationId, Bytes32 account, long amount, String reference) implements LedgerEntry {}

    /** The terms of {@code minter} from this entry on. */
    record MinterChange(Bytes32 operationId, Bytes32 signer, Bytes32 minter, long cap, boolean isRevoked)
            implements LedgerEntry {}

    record Transfer(Bytes32 operationId, Bytes32 payer, Bytes32 payee, long amount) implements LedgerEntry {}

    record Funding(Bytes32 operationId, Bytes32 payer, long amount, int lockCount) implements LedgerEntry {}

    record BondPosting(Bytes32 operationId, Bytes32 payer, Bytes32 operator, long amount) implements LedgerEntry {}

    record Reversal(boolean isVoided, long refundAmount, SpendFields spend) implements LedgerEntry {}

    record Refund(Bytes32 operationId, long amount, SpendFields spend) implements LedgerEntry {}

    record RefundPayment(Bytes32 spendId, Bytes32 payer, Bytes32 owner, long amount) implements LedgerEntry {}

    record Reclaim(Bytes32 lockId, Bytes32 owner, long amount) implements LedgerEntry {}

    record ClaimPayment(Bytes32 spendId, Bytes32 operator, Bytes32 payee, long amount) implements LedgerEntry {}

    record BondRelease(Bytes32 operationId, Bytes32 operator, long amount) implements LedgerEntry {}

    record GenesisBond(Bytes32 payer, Bytes32 operator, long amount) implements LedgerEntry {}

    /** The coins of one lock that paid a part of a spend that overlaps settled coins. */
    record PartialPayment(Bytes32 spendId, Bytes32 account, List<SpendFields.Range> coins) implements LedgerEntry {
        public long sumAmount() {
            return SpendFields.Range.sumLengths(coins);
        }
    }

    record BondReturn(Bytes32 operationId, Bytes32 operator, Bytes32 payer, long amount) implements LedgerEntry {}

    record ClaimRefund(Bytes32 spendId, Bytes32 payer, Bytes32 owner, long amount) implements LedgerEntry {}

    /** From this entry on, the returns of the owner's locks in the committee go to its return balance. */
    record ReturnsCollection(Bytes32 owner, int committeeId) implements LedgerEntry {}

    /** {@code lockId} is null if the value goes to the owner's account. */
    record ReturnsMove(
            Bytes32 operationId,
            int committeeId,
            Bytes32 owner,
            @Nullable Bytes32 lockId,
            long amount) implements LedgerEntry {}

    /** A refund that reaches the return balance at once. A {@link RefundDebit} of the same batch pays for it. */
    record RefundAdvance(Bytes32 spendId, Bytes32 payer, Bytes32 owner, long amount, int committeeId)
            implements LedgerEntry {}

    record RefundDebit(Bytes32 spendId, Bytes32 payer, Bytes32 owner, long amount, long releaseHeight)
            implements LedgerEntry {}

    /** One entry of a member's statement, which denies every other spend of its coins. */
    record StatedRecord(int memberIndex, SpendFields.Range coins, Bytes32 spendId) {
        public static final Bytes32 RELEASED = new Bytes32(-1, -1, -1, -1);
    }

    record Release(
            Bytes32 lockId, int committeeId, Bytes32 owner, List<SpendFields.Range> coins, List<StatedRecord> records)
            implements LedgerEntry {
        public long sumAmount() {
            return SpendFields.Range.sumLengths(coins);
        }
    }

    /** The ends of a hold, in the order of their IDs from 1. */
    enum HoldEnd {
        CAPTURED,
        CANCELED,
        EXPIRED;

        private static final List<HoldEnd> VALUES = List.of(values());
    }

    record HoldClosure(HoldEnd end, long capturedAmount, SpendFields spend) implements LedgerEntry {
        public long getReturnedAmount() {
            return spend.amount() - capturedAmount;
        }
    }

    record AccountCredit(Bytes32 account, long amount) implements LedgerEntry {}

    /** A certified lock can pay before it is confirmed. */
    record LockCredit(LockFields lock, boolean isCertified) implements LedgerEntry {}

    record ReservedCredit(Bytes32 account, long amount, long releaseHeight) implements LedgerEntry {}

    /** {@code payer} is {@link Bytes32#ZERO} under rules version 1. */
    record BondCredit(Bytes32 operator, Bytes32 payer, long amount) implements LedgerEntry {}

    record FundedRefund(Bytes32 spendId, Bytes32 payer, Bytes32 owner, long amount, long releaseHeight)
            implements LedgerEntry {}

    record RefundRequest(Bytes32 spendId, Bytes32 payer, Bytes32 owner, long amount) implements LedgerEntry {}

    /** A claim of rules version 1 has priority. */
    record Claim(Bytes32 spendId, Bytes32 payee, long amount, List<Bytes32> operators, boolean isPriority)
            implements LedgerEntry {}

    record ClaimExtension(Claim added) implements LedgerEntry {}

    record ClaimPromotion(Bytes32 spendId) implements LedgerEntry {}

    record Policy(int minQuorumOverlap, long minBond) implements LedgerEntry {}

    record LockLimit(long maxAmount) implements LedgerEntry {}

    /** The spend of the preceding entry has created {@code lockIds} instead of {@code wholeLockId}. */
    record LockSplit(Bytes32 owner, Bytes32 wholeLockId, List<Bytes32> fundingIds, List<Bytes32> lockIds)
            implements LedgerEntry {}

    record ClaimCancellation(Bytes32 spendId) implements LedgerEntry {}

    record Conviction(SpendFields firstSpend, SpendFields secondSpend) implements LedgerEntry {}

    record CommitteeRegistration(int committeeId, List<Bytes32> operators, int threshold) implements LedgerEntry {}

    record IdentityRegistration(Bytes32 operator, Bytes32 identityKey) implements LedgerEntry {}

    record VotingKeyRevocation(Bytes32 signer, Bytes32 operator) implements LedgerEntry {}

    /** A change of which every partition has a copy. */
    sealed interface AcquirerChange extends LedgerEntry {}

    record AccountBinding(Bytes32 account, Bytes32 reversalKey, boolean hasRulesVersion3) implements AcquirerChange {}

    record KeyRevocation(Bytes32 reversalKey, boolean hasRulesVersion3) implements AcquirerChange {}

    record AcquirerRegistration(Bytes32 identityKey, Bytes32 reversalKey) implements AcquirerChange {}

    record KeyRotation(Bytes32 signer, Bytes32 currentKey, Bytes32 newKey, long extensionEndHeight)
            implements AcquirerChange {}

    /** An order on the authority over an owner's money, which partition 0 exports. */
    sealed interface OwnerOrder extends LedgerEntry {}

    record RecoveryKeyChange(Bytes32 signer, Bytes32 owner, Bytes32 recoveryKey) implements OwnerOrder {}

    /** The transfers and moves of returns that carry out a recovery have its {@code operationId}. */
    record Recovery(Bytes32 operationId, Bytes32 signer, Bytes32 owner, Bytes32 newOwner) implements OwnerOrder {}

    record ComplianceKeyChange(Bytes32 complianceKey) implements OwnerOrder {}

    record FreezeChange(Bytes32 signer, Bytes32 owner, boolean isFrozen) implements OwnerOrder {}

    /** A registration or a notice that no check depends on. */
    record Ignored() implements LedgerEntry {}

    /** Decodes an entry without its length prefix. */
    static LedgerEntry read(ByteBuffer in, DomainHasher hasher) {
        int tag = in.get();
        return switch (tag) {
            case SPEND_TAG ->
                new Settlement(
                        SpendOutcome.VALUES.get(in.get() - 2),
                        Wire.readUnsignedVarint(in),
                        SpendFields.read(in, hasher));
            case 2 -> new Issue(Bytes32.readHash(in), Bytes32.readKey(in), readAmount(in));
            case 3 -> new Transfer(Bytes32.readHash(in), Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 4 -> new Funding(Bytes32.readHash(in), Bytes32.readKey(in), readAmount(in), Wire.readIntVarint(in));
            case 5 -> new BondPosting(Bytes32.readHash(in), Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 6 -> new Reversal(in.get() == 7, readAmount(in), SpendFields.read(in, hasher));
            case 7 -> new Refund(Bytes32.readHash(in), readAmount(in), SpendFields.read(in, hasher));
            case 8 -> new RefundPayment(Bytes32.readHash(in), Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 9 -> new Reclaim(Bytes32.readHash(in), Bytes32.readKey(in), readAmount(in));
            case 10 -> new ClaimPayment(Bytes32.readHash(in), Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 11 -> new BondRelease(Bytes32.readHash(in), Bytes32.readKey(in), readAmount(in));
            case 12 -> new GenesisBond(Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 13 ->
                new PartialPayment(Bytes32.readHash(in), Bytes32.readKey(in), readRanges(in, Bytes32.readHash(in)));
            case 14 -> new BondReturn(Bytes32.readHash(in), Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 15 -> new ClaimRefund(Bytes32.readHash(in), Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 16 -> new ReturnsCollection(Bytes32.readKey(in), Wire.readIntVarint(in));
            case 17 -> readReturnsMove(in, hasher);
            case 18 ->
                new RefundAdvance(
                        Bytes32.readHash(in),
                        Bytes32.readKey(in),
                        Bytes32.readKey(in),
                        readAmount(in),
                        Wire.readIntVarint(in));
            case 20 -> new HoldClosure(HoldEnd.VALUES.get(in.get() - 1), readAmount(in), SpendFields.read(in, hasher));
            case 21 ->
                new Mint(
                        Bytes32.readHash(in),
                        Bytes32.readKey(in),
                        Bytes32.readKey(in),
                        readAmount(in),
                        readReference(in));
            case 22 -> new Redemption(Bytes32.readHash(in), Bytes32.readKey(in), readAmount(in), readReference(in));
            case 23 ->
                new MinterChange(
                        Bytes32.readHash(in), Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in), in.get() == 1);
            case 24 -> readRelease(in);
            case 25 -> readLockSplit(in, hasher);
            case 28 -> readOwnerOrder(in);
            case 32 -> new AccountCredit(Bytes32.readKey(in), readAmount(in));
            case 33, 50 -> new LockCredit(LockFields.read(in, hasher), /* isCertified= */ tag == 50);
            case 34 -> new BondCredit(Bytes32.readKey(in), Bytes32.ZERO, readAmount(in));
            case 35 ->
                new RefundRequest(Bytes32.readHash(in), Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 36, 43 -> readClaim(in, /* hasRank= */ tag == 43);
            case 52 -> new ClaimExtension(readClaim(in, /* hasRank= */ true));
            case 37 -> new ClaimCancellation(Bytes32.readHash(in));
            case 38 -> readConviction(in, hasher);
            case 39, 49 -> readRegistration(in, /* hasRulesVersion3= */ tag == 49);
            case 40 -> new ReservedCredit(Bytes32.readKey(in), readAmount(in), Wire.readVarint(in));
            case 41 -> new BondCredit(Bytes32.readKey(in), Bytes32.readKey(in), readAmount(in));
            case 42 ->
                new FundedRefund(
                        Bytes32.readHash(in),
                        Bytes32.readKey(in),
                        Bytes32.readKey(in),
                        readAmount(in),
                        Wire.readVarint(in));
            case 44 -> new ClaimPromotion(Bytes32.readHash(in));

            case 45, 46, 48, 61 -> new Ignored();
            case 47 -> new Policy(Wire.readIntVarint(in), readAmount(in));
            case 51 ->
                new RefundDebit(
                        Bytes32.readHash(in),
                        Bytes32.readKey(in),
                        Bytes32.readKey(in),
                        readAmount(in),
                        Wire.readVarint(in));
            default -> throw new IllegalArgumentException("unknown ledger entry tag " + tag);
        };
    }

    private static long readAmount(ByteBuffer in) {
        return Wire.readVarint(in);
    }

    private static String readReference(ByteBuffer in) {
        return StandardCharsets.US_ASCII.decode(Wire.readBytes(in)).toString();
    }

    private static Claim readClaim(ByteBuffer in, boolean hasRank) {
        return new Claim(
                Bytes32.readHash(in), Bytes32.readKey(in), readAmount(in), readKeys(in), !hasRank || in.get() == 1);
    }

    private static LedgerEntry readReturnsMove(ByteBuffer in, DomainHasher hasher) {
        Bytes32 operationId = Bytes32.readHash(in);
        int committeeId = Wire.readIntVarint(in);
        PayeeFields payee = PayeeFields.read(in);
        long amount = readAmount(in);
        return new ReturnsMove(
                operationId, committeeId, payee.key(), payee.computeLockId(amount, operationId, hasher), amount);
    }

    private static LedgerEntry readLockSplit(ByteBuffer in, DomainHasher hasher) {
        Bytes32 spendId = Bytes32.readHash(in);
        PayeeFields payee = PayeeFields.read(in);
        long amount = readAmount(in);
        long maxAmount = readAmount(in);
        var split = new LockSplit(
                payee.key(),
                Objects.requireNonNull(payee.computeLockId(amount, spendId, hasher)),
                new ArrayList<>(),
                new ArrayList<>());
        for (int index = 0; index < Math.ceilDiv(amount, maxAmount); index++) {
            Bytes32 fundingId = index == 0
                    ? spendId
                    : hasher.computeHash(
                            "ledger/funding", ByteBuffer.wrap(spendId.toByteArray()), Wire.encodeVarint(index));
            split.fundingIds().add(fundingId);
            split.lockIds()
                    .add(Objects.requireNonNull(
                            payee.computeLockId(Math.min(maxAmount, amount - index * maxAmount), fundingId, hasher)));
        }
        return split;
    }

    private static LedgerEntry readOwnerOrder(ByteBuffer in) {
        Bytes32 operationId = Bytes32.readHash(in);
        Bytes32 signer = Bytes32.readKey(in);
        int tag = in.get();
        return switch (tag) {
            case 48 -> new RecoveryKeyChange(signer, Bytes32.readKey(in), Bytes32.readKey(in));
            case 49 -> new Recovery(operationId, signer, Bytes32.readKey(in), Bytes32.readKey(in));
            case 50 -> new ComplianceKeyChange(Bytes32.readKey(in));
            case 51 -> new FreezeChange(signer, Bytes32.readKey(in), in.get() == 1);
            default -> throw new IllegalArgumentException("unknown owner order tag " + tag);
        };
    }

    private static LedgerEntry readRelease(ByteBuffer in) {
        Bytes32 lockId = Bytes32.readHash(in);
        var release = new Release(
                lockId, Wire.readIntVarint(in), Bytes32.readKey(in), readRanges(in, lockId), new ArrayList<>());
        for (int statementCount = Wire.readIntVarint(in); statementCount > 0; statementCount--) {
            int memberIndex = Wire.readIntVarint(in);
            for (int recordCount = Wire.readIntVarint(in); recordCount > 0; recordCount--) {
                long start = Wire.readVarint(in);
                var coins = new SpendFields.Range(lockId, start, start + Wire.readVarint(in));
                release.records().add(new StatedRecord(memberIndex, coins, Bytes32.readHash(in)));
            }
        }
        return release;
    }

    /** Evidence of version 2 has a statement in the position of the second spend, and only subscribers verify it. */
    private static LedgerEntry readConviction(ByteBuffer in, DomainHasher hasher) {
        if (in.get(in.position()) == 2) {
            return new Ignored();
        }
        Wire.expectByte(in, "evidence version", 1);
        return new Conviction(SpendFields.read(in, hasher), SpendFields.read(in, hasher));
    }

    private static LedgerEntry readRegistration(ByteBuffer in, boolean hasRulesVersion3) {
        Bytes32 signer = Bytes32.readKey(in);
        return switch (in.get()) {
            case 9 -> new AccountBinding(signer, Bytes32.readKey(in), hasRulesVersion3);
            case 11 -> new CommitteeRegistration(Wire.readIntVarint(in), readKeys(in), Wire.readIntVarint(in));
            case 15 -> new KeyRevocation(signer, hasRulesVersion3);
            case 16 -> new AcquirerRegistration(Bytes32.readKey(in), Bytes32.readKey(in));
            case 17 -> new KeyRotation(signer, Bytes32.readKey(in), Bytes32.readKey(in), Wire.readVarint(in));
            case 24 -> new LockLimit(readAmount(in));
            case 36 -> new IdentityRegistration(Bytes32.readKey(in), Bytes32.readKey(in));
            case 37 -> new VotingKeyRevocation(signer, Bytes32.readKey(in));
            default -> new Ignored();
        };
    }

    private static List<Bytes32> readKeys(ByteBuffer in) {
        List<Bytes32> keys = new ArrayList<>();
        for (int remaining = Wire.readIntVarint(in); remaining > 0; remaining--) {
            keys.add(Bytes32.readKey(in));
        }
        return keys;
    }

    /** Reads an interval set. */
    private static List<SpendFields.Range> readRanges(ByteBuffer in, Bytes32 lockId) {
        List<SpendFields.Range> ranges = new ArrayList<>();
        long end = 0;
        for (int remaining = Wire.readIntVarint(in); remaining > 0; remaining--) {
            long start = end + Wire.readVarint(in);
            end = start + Wire.readVarint(in);
            ranges.add(new SpendFields.Range(lockId, start, end));
        }
        return ranges;
    }
}
