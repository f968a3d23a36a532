package org.signonce.ledger.state.batch;

import org.signonce.ledger.state.command.Credit;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Committee;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.Minter;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** The encodings of the entries in a batch's operation section; docs/protocol/ledger.md specifies them. */
public final class Entries {
    public static final int BOND_POSTING_TAG = 5;
    public static final int REVERSAL_TAG = 6;
    public static final int REFUND_TAG = 7;
    public static final int CLAIM_PAYMENT_TAG = 10;
    public static final int REFUND_ADVANCE_TAG = 18;
    public static final int HOLD_CLOSURE_TAG = 20;

    private Entries() {}

    /** Appends {@code entry} with its length prefix; {@code scratch} is overwritten. */
    static void writeFramed(ByteWriter output, ByteWriter scratch, Encodable entry) {
        scratch.reset().write(entry);
        output.writeVarint(scratch.size()).writeRaw(scratch.getBuffer(), 0, scratch.size());
    }

    public static Encodable encodeSpend(Outcome outcome, MemberSet voters, Spend spend) {
        return writer -> writer.writeByte(1).write(outcome).write(voters).write(spend);
    }

    public static Encodable encodeIssue(Hash operationId, PublicKey account, long amount) {
        return writer -> writer.writeByte(2).write(operationId).write(account).writeVarint(amount);
    }

    public static Encodable encodeTransfer(Hash operationId, PublicKey payer, PublicKey payee, long amount) {
        return encodeMovement(3, operationId, payer, payee, amount);
    }

    public static Encodable encodeFunding(Hash operationId, PublicKey payer, long amount, int lockCount) {
        return writer -> writer.writeByte(4)
                .write(operationId)
                .write(payer)
                .writeVarint(amount)
                .writeVarint(lockCount);
    }

    public static Encodable encodeBondPosting(Hash operationId, PublicKey payer, PublicKey operator, long amount) {
        return encodeMovement(BOND_POSTING_TAG, operationId, payer, operator, amount);
    }

    public static Encodable encodeReversal(Outcome outcome, long refundAmount, Spend spend) {
        return writer -> writer.writeByte(REVERSAL_TAG)
                .write(outcome)
                .writeVarint(refundAmount)
                .write(spend);
    }

    public static Encodable encodeRefund(Hash operationId, long amount, Spend spend) {
        return writer -> writer.writeByte(REFUND_TAG)
                .write(operationId)
                .writeVarint(amount)
                .write(spend);
    }

    public static Encodable encodeRefundPayment(Hash spendId, PublicKey payer, PublicKey owner, long amount) {
        return encodeMovement(8, spendId, payer, owner, amount);
    }

    public static Encodable encodeReclaim(Hash lockId, PublicKey owner, long amount) {
        return writer -> writer.writeByte(9).write(lockId).write(owner).writeVarint(amount);
    }

    public static Encodable encodeClaimPayment(Hash spendId, PublicKey operator, PublicKey payee, long amount) {
        return encodeMovement(CLAIM_PAYMENT_TAG, spendId, operator, payee, amount);
    }

    public static Encodable encodeBondRelease(Hash operationId, PublicKey operator, long amount) {
        return writer -> writer.writeByte(11).write(operationId).write(operator).writeVarint(amount);
    }

    public static Encodable encodeGenesisBond(PublicKey payer, PublicKey operator, long amount) {
        return writer -> writer.writeByte(12).write(payer).write(operator).writeVarint(amount);
    }

    public static Encodable encodePartialPayment(Hash spendId, PublicKey account, Hash lockId, IntervalSet coins) {
        return writer ->
                writer.writeByte(13).write(spendId).write(account).write(lockId).write(coins);
    }

    public static Encodable encodeBondReturn(Hash operationId, PublicKey operator, PublicKey payer, long amount) {
        return encodeMovement(14, operationId, operator, payer, amount);
    }

    public static Encodable encodeClaimRefund(Credit.RefundRequest request) {
        return encodeMovement(15, request.spendId(), request.payer(), request.owner(), request.amount());
    }

    public static Encodable encodeRelease(CoinRelease release, Committee committee, IntervalSet coins) {
        return writer -> writer.writeByte(24)
                .write(release.getRange().lockId())
                .writeVarint(committee.id())
                .write(release.owner())
                .write(coins)
                .writeList(
                        release.statements(),
                        (output, statement) -> output.writeVarint(
                                        committee.operators().indexOf(statement.operator()))
                                .writeList(statement.entries()));
    }

    public static Encodable encodeReturnCollection(PublicKey owner, int committeeId) {
        return writer -> writer.writeByte(16).write(owner).writeVarint(committeeId);
    }

    public static Encodable encodeReturnMove(Hash operationId, Operation.MoveReturns move) {
        return writer -> writer.writeByte(17)
                .write(operationId)
                .writeVarint(move.committeeId())
                .write(move.payee())
                .writeVarint(move.amount());
    }

    public static Encodable encodeRefundAdvance(Credit.RefundRequest request, int committeeId) {
        Encodable movement = encodeMovement(
                REFUND_ADVANCE_TAG, request.spendId(), request.payer(), request.owner(), request.amount());
        return writer -> writer.write(movement).writeVarint(committeeId);
    }

    public static Encodable encodeHoldClosure(HoldState state, long capturedAmount, Spend spend) {
        return writer -> writer.writeByte(HOLD_CLOSURE_TAG)
                .writeVarint(state.getId())
                .writeVarint(capturedAmount)
                .write(spend);
    }

    public static Encodable encodeMint(Hash operationId, PublicKey minter, Operation.Mint mint) {
        Encodable movement = encodeMovement(21, operationId, minter, mint.account(), mint.amount());
        return writer -> writer.write(movement).write(mint.reference());
    }

    public static Encodable encodeRedemption(Hash operationId, PublicKey account, Operation.Redeem redemption) {
        return writer -> writer.writeByte(22)
                .write(operationId)
                .write(account)
                .writeVarint(redemption.amount())
                .write(redemption.reference());
    }

    public static Encodable encodeMinterChange(Hash operationId, PublicKey signer, Minter minter) {
        Encodable movement = encodeMovement(23, operationId, signer, minter.key(), minter.cap());
        return writer -> writer.write(movement).writeBoolean(minter.isRevoked());
    }

    public static Encodable encodeLockSplit(Spend spend, LockLimit limit) {
        return writer -> writer.writeByte(25)
                .write(spend.id())
                .write(spend.payee())
                .writeVarint(spend.amount())
                .write(limit);
    }

    public static Encodable encodeOwnerOrder(Hash operationId, PublicKey signer, Operation.OwnerOrder order) {
        return writer -> writer.writeByte(28).write(operationId).write(signer).write(order);
    }

    private static Encodable encodeMovement(int tag, Hash id, PublicKey source, PublicKey target, long amount) {
        return writer ->
                writer.writeByte(tag).write(id).write(source).write(target).writeVarint(amount);
    }
}
