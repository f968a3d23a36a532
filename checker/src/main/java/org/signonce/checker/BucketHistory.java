package org.signonce.checker;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.AccountReplay.Kind;
import org.signonce.checker.AccountReplay.Movement;
import org.signonce.checker.history.HistoryReader;
import org.signonce.checker.history.RecordType;
import org.signonce.checker.history.SenderKind;
import org.signonce.checker.history.TapOutcome;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.DomainHasher;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.AccountCredit;
import org.signonce.checker.wire.LedgerEntry.BondPosting;
import org.signonce.checker.wire.LedgerEntry.ClaimRefund;
import org.signonce.checker.wire.LedgerEntry.FundedRefund;
import org.signonce.checker.wire.LedgerEntry.Funding;
import org.signonce.checker.wire.LedgerEntry.Issue;
import org.signonce.checker.wire.LedgerEntry.LockCredit;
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
import org.signonce.checker.wire.LedgerEntry.Transfer;
import org.signonce.checker.wire.SpendFields;

/** Joins the events of one bucket's owners by spend and by lock, and reports what a single event shows to be wrong. */
final class BucketHistory {
    private static final RecordType[] RECORD_TYPES = RecordType.values();

    final Map<Bytes32, SpendEvents> spends = new HashMap<>();
    final Map<Bytes32, LockEvents> locks = new HashMap<>();
    final Map<Bytes32, RefundEvents> refunds = new HashMap<>();
    final AccountChecker accounts;
    final HoldChecker holds;
    final DeferredChecker deferredTaps;
    final RestrictionChecker restrictions;
    final ReturnBalanceChecker returns = new ReturnBalanceChecker();
    /** The owners that the run's clients recorded. An existing cluster also holds the owners of other runs. */
    final Set<Bytes32> recordedOwners = new HashSet<>();

    private final CheckContext context;
    private final Findings findings;
    private final DomainHasher hasher;

    BucketHistory(CheckContext context) {
        this.context = context;
        this.findings = context.findings();
        this.deferredTaps = new DeferredChecker(context);
        this.accounts = new AccountChecker(context);
        this.holds = new HoldChecker(context);
        this.restrictions = new RestrictionChecker(context);
        this.hasher = new DomainHasher(Bytes32.parseHex(context.facts().networkId()));
    }

    void addEvent(int type, long height, long order, ByteBuffer fields) {
        switch (type) {
            case EventRouter.LEDGER_ENTRY -> addEntry(LedgerEntry.read(fields, hasher), height, order);
            case EventRouter.EXPECTED_LOCK -> getLock(Bytes32.readHash(fields)).isExpected = true;
            case EventRouter.REFUND_PAYER_ENTRY -> addPayerEntry(LedgerEntry.read(fields, hasher), height, order);
            case EventRouter.EXPECTED_RESERVE ->
                accounts.addMovement(
                        Bytes32.readHash(fields), new Movement(Kind.EXPECTED_RESERVE, height, order, fields.getLong()));
            default -> addClientRecord(RECORD_TYPES[type], fields);
        }
    }

    private void addClientRecord(RecordType type, ByteBuffer fields) {
        if (type == RecordType.RECLAIM_RECEIPT) {
            recordedOwners.add(EventRouter.readKey(fields));
            LockEvents lock = getLock(Bytes32.readHash(HistoryReader.readByteString(fields)));
            lock.reclaimDueHeight = getEarlierHeight(lock.reclaimDueHeight, fields.getLong());
            return;
        }
        SpendEvents history = getSpend(SpendFields.read(HistoryReader.readByteString(fields), hasher));
        recordedOwners.add(history.spend.owner());
        switch (type) {
            case TAP -> addTap(history, TapRecord.read(fields));
            case DEFERRED_TAP -> deferredTaps.addRecord(history, fields);
            case VOTE -> history.voterMask |= getMemberBit(history, EventRouter.readKey(fields));
            case PROBE -> addProbe(history, EventRouter.readKey(fields), fields.get() == 1);
            case CERTIFICATE -> history.addShownVotes(fields.getLong(), fields.getLong());
            case SPEND_RECEIPT -> addReceipt(history, fields);
            case SUBMISSION -> addSubmission(history, fields.getLong(), fields.get() == 1);
            case REFUSED_RETRY ->
                history.lastRefusedRetryTimeMillis = Math.max(history.lastRefusedRetryTimeMillis, fields.getLong());
            case FINAL_REVERSAL -> {
                history.hasReversalReceipt = true;
                history.finalReversalTimeMillis = Math.min(history.finalReversalTimeMillis, fields.getLong());
            }
            case CAPTURE -> holds.addRequest(history, fields.getLong(), fields.get() == 1);
            case REVERSAL_RECEIPT -> history.hasReversalReceipt = true;
            case REFUND -> {
                history.isRefundRequested = true;
                history.isRefundAcknowledged |= fields.get() == 1;
            }
            default -> throw new IllegalStateException("record type " + type + " does not concern a spend");
        }
    }

    private void addTap(SpendEvents history, TapRecord tap) {
        long price = tap.price();
        SenderKind sender = tap.sender();
        long voterMask = tap.voterMask();
        history.hasTap = true;
        history.addShownVotes(voterMask, tap.timeMillis());
        findings.addCount("taps", 1);
        if (tap.sendTimeMillis() > 0) {
            history.hasHonestSubmission = true;
            addSubmission(history, tap.sendTimeMillis(), tap.outcome() == TapOutcome.ACCEPTED);
        }
        if (tap.outcome() != TapOutcome.ACCEPTED) {
            if (sender == SenderKind.HONEST && tap.outcome() != TapOutcome.PENDING) {
                history.hasFailedHonestTap = true;
                history.failureTimeMillis = Math.max(history.failureTimeMillis, tap.timeMillis());
            }
            return;
        }
        history.acceptedTapCount++;
        if (sender == SenderKind.HONEST) {
            history.honestAcceptTimeMillis = tap.timeMillis();
        }
        history.acceptedVoterMask |= voterMask;
        SpendFields spend = history.spend;
        if (sender == SenderKind.INVALID || price != spend.amount()) {
            findings.addViolation(
                    Check.INVALID_PAYMENT_ACCEPTED,
                    "spend %s of amount %d from a %s sender was accepted for price %d",
                    spend.id(),
                    spend.amount(),
                    sender,
                    price);
        }
        if (voterMask != 0 && !history.committee.isQuorum(voterMask)) {
            findings.addViolation(
                    Check.ACCEPTED_WITHOUT_QUORUM,
                    "spend %s was accepted with %d votes",
                    spend.id(),
                    Long.bitCount(voterMask));
        }
    }

    private void addProbe(SpendEvents history, Bytes32 operator, boolean voted) {
        findings.addCount("probes", 1);
        if (voted) {
            history.voterMask |= getMemberBit(history, operator);
            if (!context.committees().isEquivocator(operator)) {
                findings.addViolation(
                        Check.PROBE_SIGNED, "operator %s signed conflict probe %s", operator, history.spend.id());
            }
        }
    }

    private static void addReceipt(SpendEvents history, ByteBuffer fields) {
        long height = fields.getLong();
        boolean refused = fields.get() == 1;
        // The first version of the record ends here.
        if (fields.hasRemaining() && !refused) {
            history.receiptTimeMillis = Math.min(history.receiptTimeMillis, fields.getLong());
        }
        history.isReceiptRefusal = refused && (history.receiptHeight < 0 || history.isReceiptRefusal);
        history.receiptHeight = getEarlierHeight(history.receiptHeight, height);
    }

    private static void addSubmission(SpendEvents history, long sendTimeMillis, boolean accepted) {
        history.firstSendTimeMillis = Math.min(history.firstSendTimeMillis, sendTimeMillis);
        if (accepted) {
            history.lastAcceptedSendTimeMillis = Math.max(history.lastAcceptedSendTimeMillis, sendTimeMillis);
        }
    }

    private void addEntry(LedgerEntry entry, long height, long order) {
        switch (entry) {
            case Settlement settlement -> addSettlement(settlement, height, order);
            case Reversal reversal -> addReversal(reversal, height, order);
            case Refund refund -> {
                accounts.addOperation(refund.operationId());
                SpendEvents history = getSpend(refund.spend());
                history.refundOrdered += refund.amount();
                history.unfundedRefund += context.facts().hasRulesVersion2(height) ? 0 : refund.amount();
            }
            case ClaimRefund refund -> getRefunds(refund.spendId()).claimRefundAmount += refund.amount();
            case RefundRequest request ->
                getRefunds(request.spendId()).addRequest(height, request.amount(), /* isFunded= */ false);
            case FundedRefund refund ->
                getRefunds(refund.spendId()).addRequest(height, refund.amount(), /* isFunded= */ true);
            case RefundPayment payment -> getRefunds(payment.spendId()).addPayment(height, payment.amount());
            case LedgerEntry.HoldClosure closure -> {
                var position = new EntryPosition(height, order);
                holds.addClosure(getSpend(closure.spend()), closure, position);
                returns.addChange(
                        closure.spend().owner(), closure.spend().committeeId(), position, closure.getReturnedAmount());
            }
            case Reclaim reclaim -> addReclaim(reclaim, height, order);
            case RefundDebit debit ->
                getRefunds(debit.spendId()).addRequest(height, debit.amount(), /* isFunded= */ true);
            case RefundAdvance(var spendId, var _, var owner, long amount, int committeeId) -> {
                getRefunds(spendId).addPayment(height, amount);
                returns.addChange(owner, committeeId, new EntryPosition(height, order), amount);
            }
            case ReturnsCollection collection -> returns.addCollection(collection, new EntryPosition(height, order));
            case ReturnsMove move -> addReturnsMove(move, new EntryPosition(height, order));
            case Release release -> {
                var position = new EntryPosition(height, order);
                getLock(release.lockId()).addRelease(position, release);
                returns.addChange(release.owner(), release.committeeId(), position, release.sumAmount());
            }
            case LockCredit(var created, boolean isCertified) -> {
                LockEvents lock = getLock(created.id());
                if (lock.lock != null) {
                    findings.addViolation(Check.LOCK_CREATED_TWICE, "lock %s was created twice", created.id());
                }
                lock.lock = created;
                lock.creationHeight = height;
                lock.isCertified = isCertified;
            }
            case Issue(var id, var account, long amount) -> {
                accounts.addOperation(id);
                accounts.addMovement(account, new Movement(Kind.CREDIT, height, order, amount));
            }
            case Transfer(var id, var payer, var payee, long amount) ->
                addDebit(id, payer, payee, new Movement(Kind.DEBIT, height, order, amount));
            case Funding(var id, var payer, long amount, var _) ->
                addDebit(id, payer, null, new Movement(Kind.DEBIT, height, order, amount));
            case BondPosting(var id, var payer, var _, long amount) ->
                addDebit(id, payer, null, new Movement(Kind.DEBIT, height, order, amount));
            case LedgerEntry.Redemption(var id, var account, long amount, var _) ->
                addDebit(id, account, null, new Movement(Kind.DEBIT, height, order, amount));
            case LedgerEntry.LockSplit split -> {
                getLock(split.wholeLockId()).isSplit = true;
                split.lockIds().forEach(lockId -> getLock(lockId).isExpected = true);
            }
            case AccountCredit(var account, long amount) ->
                accounts.addMovement(account, new Movement(Kind.CREDIT, height, order, amount));
            case ReservedCredit(var account, long amount, long releaseHeight) ->
                accounts.addMovement(
                        account,
                        new Movement(Kind.RESERVED_CREDIT, height, order, amount, Bytes32.ZERO, releaseHeight));
            default -> throw new IllegalStateException("entry " + entry + " does not concern an owner");
        }
    }

    private void addReturnsMove(ReturnsMove move, EntryPosition position) {
        Bytes32 target = move.lockId() == null ? move.owner() : null;
        if (!restrictions.checkDebit(
                move.operationId(), move.owner(), target, /* isFromReturns= */ true, position.height())) {
            accounts.addOperation(move.operationId());
        }
        returns.addChange(move.owner(), move.committeeId(), position, -move.amount());
        Bytes32 lockId = move.lockId();
        if (lockId != null) {
            getLock(lockId).isExpected = true;
        }
    }

    /** One recovery may cause any number of debits, and every other operation one. */
    private void addDebit(Bytes32 operationId, Bytes32 payer, @Nullable Bytes32 payee, Movement debit) {
        if (!restrictions.checkDebit(operationId, payer, payee, /* isFromReturns= */ false, debit.height())) {
            accounts.addOperation(operationId);
        }
        accounts.addMovement(payer, debit);
    }

    private void addPayerEntry(LedgerEntry entry, long height, long order) {
        switch (entry) {
            case RefundRequest(var spendId, var payer, var _, long amount) ->
                accounts.addMovement(payer, new Movement(Kind.REFUND_DEBT, height, order, amount, spendId, 0));
            case FundedRefund(var spendId, var payer, var _, long amount, long releaseHeight) ->
                accounts.addMovement(
                        payer, new Movement(Kind.FUNDED_REFUND, height, order, amount, spendId, releaseHeight));
            case RefundDebit(var spendId, var payer, var _, long amount, long releaseHeight) ->
                accounts.addMovement(
                        payer, new Movement(Kind.ADVANCED_REFUND, height, order, amount, spendId, releaseHeight));
            case RefundPayment(var spendId, var payer, var _, long amount) ->
                accounts.addMovement(payer, new Movement(Kind.REFUND_PAYMENT, height, order, amount, spendId, 0));
            default -> throw new IllegalStateException("entry " + entry + " does not concern the payer of a refund");
        }
    }

    private void addSettlement(Settlement settlement, long height, long order) {
        SpendEvents history = getSpend(settlement.spend());
        if (history.outcome != null) {
            findings.addViolation(
                    Check.SETTLED_TWICE,
                    "spend %s is in batches %d and %d",
                    history.spend.id(),
                    history.settlementHeight,
                    height);
        }
        if (!history.committee.isQuorum(settlement.voterMask())) {
            findings.addViolation(Check.SETTLED_INVALID_SPEND, "spend %s settled without a quorum", history.spend.id());
        }
        history.outcome = settlement.outcome();
        history.settlementHeight = height;
        history.settlementOrder = order;
        history.settlementVoterMask = settlement.voterMask();
        history.voterMask |= settlement.voterMask();
        if (settlement.outcome() == LedgerEntry.SpendOutcome.RETURNED) {
            SpendFields spend = history.spend;
            returns.addChange(spend.owner(), spend.committeeId(), history.getSettlementPosition(), spend.amount());
        }
    }

    private void addReversal(Reversal reversal, long height, long order) {
        SpendEvents history = getSpend(reversal.spend());
        if (history.reversalHeight >= 0) {
            findings.addViolation(Check.REFUND_MISMATCH, "spend %s was reversed twice", history.spend.id());
        }
        history.reversalHeight = height;
        history.reversalOrder = order;
        history.isVoided = reversal.isVoided();
        history.reversalRefund = reversal.refundAmount();
        history.refundOrdered += reversal.refundAmount();
    }

    private void addReclaim(Reclaim reclaim, long height, long order) {
        LockEvents lock = getLock(reclaim.lockId());
        if (lock.reclaimHeight >= 0) {
            findings.addViolation(Check.RANGE_PAID_TWICE, "lock %s was reclaimed twice", reclaim.lockId());
        }
        lock.reclaimHeight = height;
        lock.reclaimOrder = order;
        lock.reclaimedAmount = reclaim.amount();
    }

    private SpendEvents getSpend(SpendFields spend) {
        SpendEvents history = spends.get(spend.id());
        if (history == null) {
            history = new SpendEvents(spend, context.committees().getCommittee(spend.committeeId()));
            spends.put(spend.id(), history);
            for (SpendFields.Range range : spend.inputs()) {
                getLock(range.lockId()).uses.add(new LockEvents.Use(range.start(), range.end(), history));
            }
        }
        return history;
    }

    RefundEvents getRefunds(Bytes32 spendId) {
        return refunds.computeIfAbsent(spendId, _ -> new RefundEvents());
    }

    LockEvents getLock(Bytes32 lockId) {
        return locks.computeIfAbsent(lockId, _ -> new LockEvents());
    }

    private static long getMemberBit(SpendEvents history, Bytes32 operator) {
        int memberIndex = history.committee.operators().indexOf(operator);
        return memberIndex < 0 ? 0 : 1L << memberIndex;
    }

    private static long getEarlierHeight(long recordedHeight, long height) {
        return recordedHeight < 0 ? height : Math.min(recordedHeight, height);
    }
}
