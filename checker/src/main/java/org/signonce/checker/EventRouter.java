package org.signonce.checker;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.checker.history.HistoryReader;
import org.signonce.checker.history.RecordType;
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
import org.signonce.checker.wire.SpendFields;
import org.signonce.checker.wire.Wire;

/**
 * Sends records to the buckets of the keys that they concern, or to the bucket of the whole network. It sees only one
 * worker's part of a history, so it must not decide anything that depends on other records.
 */
@SuppressWarnings("EnumOrdinal") // Client records keep the type byte of the file format.
final class EventRouter {
    /** The event types below are not {@link RecordType} ordinals. */
    static final int LEDGER_ENTRY = -1;
    /** A spend created a lock for this key; the fields are the lock's ID. */
    static final int EXPECTED_LOCK = -2;
    /** This key owes or paid a refund; the fields are the ledger entry. */
    static final int REFUND_PAYER_ENTRY = -3;
    /** Spends of one batch paid this key under rules version 2; the fields are the key and their sum. */
    static final int EXPECTED_RESERVE = -4;
    /** A worker has a page; the order is its index, and the field its partition. */
    static final int RECORDED_PAGE = -5;
    /** The fields are the partition and a ledger entry that concerns the whole network. */
    static final int NETWORK_ENTRY = -6;

    /** Where an entry is in the ledger and in its page. */
    private record Location(int partition, long height, long order, ByteBuffer entryBytes) {}

    private final CheckContext context;
    private final EventBuckets buckets;
    private final DomainHasher hasher;
    /** The payments of batch {@link #reserveHeight} that must be reserved, by payee. */
    private final Map<Bytes32, Long> expectedReserves = new HashMap<>();

    private long reserveHeight;
    private int pageCount;

    private EventRouter(CheckContext context, EventBuckets buckets) {
        this.context = context;
        this.buckets = buckets;
        this.hasher = new DomainHasher(Bytes32.parseHex(context.facts().networkId()));
    }

    static void routeBlocks(List<HistoryReader.Block> blocks, CheckContext context, EventBuckets buckets) {
        EventRouter router = new EventRouter(context, buckets);
        for (HistoryReader.Block block : blocks) {
            router.pageCount = 0;
            block.readRecords((type, fields) -> router.routeRecord(block, type, fields));
        }
        router.routeExpectedReserves();
    }

    private void routeRecord(HistoryReader.Block block, RecordType type, ByteBuffer fields) {
        switch (type) {
            case TAP,
                    DEFERRED_TAP,
                    VOTE,
                    PROBE,
                    CERTIFICATE,
                    SPEND_RECEIPT,
                    REVERSAL_RECEIPT,
                    REFUND,
                    SUBMISSION,
                    FINAL_REVERSAL,
                    CAPTURE,
                    REFUSED_RETRY -> {
                Bytes32 owner = SpendFields.peekOwner(HistoryReader.readByteString(fields.duplicate()));
                buckets.addEvent(owner, type.ordinal(), 0, 0, fields);
            }
            case RECLAIM_RECEIPT -> buckets.addEvent(readKey(fields.duplicate()), type.ordinal(), 0, 0, fields);
            case LEDGER_PAGE -> routePage(block, fields);
            case EVIDENCE,
                    DENIAL_EVIDENCE,
                    EQUIVOCATOR,
                    LEDGER_HEADER,
                    INVALID_REQUEST,
                    SEAL,
                    OUTAGE,
                    GATEWAY_CONVICTION,
                    LEDGER_OUTAGE -> buckets.addNetworkEvent(type.ordinal(), 0, 0, fields);
            case TERMINAL_REFUSAL -> context.findings().addCount("terminal_refusals", 1);
        }
    }

    private void routePage(HistoryReader.Block block, ByteBuffer fields) {
        ByteBuffer page = HistoryReader.readByteString(fields);
        int partition = fields.getInt();
        long height = fields.getLong();
        int pageIndex = fields.getInt();
        int indexInBlock = pageCount++;
        context.ledger().addLocalPage(partition, height, pageIndex, () -> loadPage(block, indexInBlock));
        buckets.addNetworkEvent(RECORDED_PAGE, height, pageIndex, Wire.encodeVarint(partition));
        if (height != reserveHeight) {
            routeExpectedReserves();
            reserveHeight = height;
        }
        while (page.hasRemaining()) {
            long order = (long) pageIndex << 32 | page.position();
            ByteBuffer entryBytes = Wire.readBytes(page);
            routeEntry(
                    LedgerEntry.read(entryBytes.duplicate(), hasher),
                    new Location(partition, height, order, entryBytes));
        }
    }

    private void routeExpectedReserves() {
        expectedReserves.forEach((payee, amount) -> {
            ByteBuffer total = ByteBuffer.allocate(40)
                    .put(payee.toByteArray())
                    .putLong(amount)
                    .flip();
            buckets.addEvent(payee, EXPECTED_RESERVE, reserveHeight, 0, total);
        });
        expectedReserves.clear();
    }

    private void routeEntry(LedgerEntry entry, Location location) {
        switch (entry) {
            case Settlement settlement -> routeSettlement(settlement, location);
            case LedgerEntry.HoldClosure closure -> {
                routeToKey(closure.spend().owner(), location);
                expectedReserves.merge(closure.spend().payee(), closure.capturedAmount(), Long::sum);
            }
            case Reversal reversal -> routeToKey(reversal.spend().owner(), location);
            case Refund refund -> routeToKey(refund.spend().owner(), location);
            case ClaimRefund refund -> routeToKey(refund.owner(), location);
            case RefundRequest request -> routeRefund(request.owner(), request.payer(), location);
            case FundedRefund refund -> routeRefund(refund.owner(), refund.payer(), location);
            case RefundPayment payment -> routeRefund(payment.owner(), payment.payer(), location);
            case RefundDebit debit -> routeRefund(debit.owner(), debit.payer(), location);
            case RefundAdvance advance -> routeToKey(advance.owner(), location);
            case Release release -> routeToKey(release.owner(), location);
            case ReturnsMove move -> routeToKey(move.owner(), location);
            case ReturnsCollection collection -> {
                routeToNetwork(location);
                routeToKey(collection.owner(), location);
            }
            case Reclaim reclaim -> routeToKey(reclaim.owner(), location);
            case LockCredit credit -> routeToKey(credit.lock().terms().owner(), location);
            case Issue issue -> routeToKey(issue.account(), location);
            case LedgerEntry.Mint _, LedgerEntry.MinterChange _ -> routeToNetwork(location);
            case LedgerEntry.Redemption redemption -> {
                routeToKey(redemption.account(), location);
                routeToNetwork(location);
            }
            case LedgerEntry.LockLimit _ -> routeToNetwork(location);
            case LedgerEntry.LockSplit split -> routeToKey(split.owner(), location);
            case Transfer transfer -> routeToKey(transfer.payer(), location);
            case Funding funding -> routeToKey(funding.payer(), location);
            case AccountCredit credit -> routeToKey(credit.account(), location);
            case ReservedCredit credit -> routeToKey(credit.account(), location);
            case BondPosting posting -> {
                routeToKey(posting.payer(), location);
                routeToNetwork(location);
            }
            case GenesisBond _, BondCredit _, BondRelease _, BondReturn _, Policy _ -> routeToNetwork(location);
            case PartialPayment _, Claim _, ClaimExtension _, ClaimPromotion _, ClaimCancellation _, ClaimPayment _ ->
                routeToNetwork(location);
            case CommitteeRegistration _, Conviction _, AcquirerChange _ -> routeToNetwork(location);
            case IdentityRegistration _, VotingKeyRevocation _, LedgerEntry.OwnerOrder _ -> routeToNetwork(location);
            case Ignored _ -> {}
        }
    }

    private void routeSettlement(Settlement settlement, Location location) {
        SpendFields spend = settlement.spend();
        routeToKey(spend.owner(), location);
        if (settlement.outcome() != SpendOutcome.SETTLED) {
            return;
        }
        Bytes32 lockId = spend.payeeLockId();
        if (lockId != null) {
            buckets.addEvent(
                    spend.payee(),
                    EXPECTED_LOCK,
                    location.height(),
                    location.order(),
                    ByteBuffer.wrap(lockId.toByteArray()));
        } else if (context.facts().hasRulesVersion2(location.height())
                && !spend.payee().equals(spend.owner())
                && !spend.isHold()) {
            expectedReserves.merge(spend.payee(), spend.amount(), Long::sum);
        }
    }

    private void routeRefund(Bytes32 owner, Bytes32 payer, Location location) {
        routeToKey(owner, location);
        buckets.addEvent(payer, REFUND_PAYER_ENTRY, location.height(), location.order(), location.entryBytes());
    }

    private void routeToKey(Bytes32 key, Location location) {
        buckets.addEvent(key, LEDGER_ENTRY, location.height(), location.order(), location.entryBytes());
    }

    private void routeToNetwork(Location location) {
        ByteBuffer fields = ByteBuffer.allocate(
                        Integer.BYTES + location.entryBytes().remaining())
                .putInt(location.partition())
                .put(location.entryBytes().duplicate())
                .flip();
        buckets.addNetworkEvent(NETWORK_ENTRY, location.height(), location.order(), fields);
    }

    private static ByteBuffer loadPage(HistoryReader.Block block, int indexInBlock) {
        List<ByteBuffer> pages = new ArrayList<>();
        block.readRecords((type, fields) -> {
            if (type == RecordType.LEDGER_PAGE) {
                pages.add(HistoryReader.readByteString(fields));
            }
        });
        return pages.get(indexInBlock);
    }

    static Bytes32 readKey(ByteBuffer fields) {
        return Bytes32.readKey(HistoryReader.readByteString(fields));
    }
}
