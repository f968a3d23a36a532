package org.signonce.checker;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.checker.history.HistoryReader;
import org.signonce.checker.history.RecordType;
import org.signonce.checker.wire.BatchFields;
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
import org.signonce.checker.wire.LedgerEntry.ClaimPayment;
import org.signonce.checker.wire.LedgerEntry.ClaimPromotion;
import org.signonce.checker.wire.LedgerEntry.ClaimRefund;
import org.signonce.checker.wire.LedgerEntry.CommitteeRegistration;
import org.signonce.checker.wire.LedgerEntry.Conviction;
import org.signonce.checker.wire.LedgerEntry.FundedRefund;
import org.signonce.checker.wire.LedgerEntry.Funding;
import org.signonce.checker.wire.LedgerEntry.GenesisBond;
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
import org.signonce.checker.wire.SpendFields;
import org.signonce.checker.wire.StatementFields;
import org.signonce.checker.wire.Wire;

/**
 * Sends the records of one block to the buckets of the keys that they concern. In the first pass it also passes the
 * records that concern the whole network to the context.
 */
@SuppressWarnings("EnumOrdinal") // Client records keep the type byte of the file format.
final class EventRouter {
    /** The event types below are not {@link RecordType} ordinals. */
    static final int LEDGER_ENTRY = -1;
    /** A spend created a lock for this key; the fields are the lock's ID. */
    static final int EXPECTED_LOCK = -2;
    /** This key owes or paid a refund; the fields are the ledger entry. */
    static final int REFUND_PAYER_ENTRY = -3;
    /** Spends of one page paid this key under rules version 2; the fields are the key and their sum. */
    static final int EXPECTED_RESERVE = -4;

    /** Where an entry is in the ledger and in its page. */
    private record Location(int partition, long height, long order, ByteBuffer entryBytes) {}

    private final CheckContext context;
    private final OwnerBuckets buckets;
    private final boolean isFirstPass;
    private final DomainHasher hasher;
    /** The payments of the current page that must be reserved, by payee. */
    private final Map<Bytes32, Long> expectedReserves = new HashMap<>();

    private int pageCount;

    private EventRouter(CheckContext context, OwnerBuckets buckets, boolean isFirstPass) {
        this.context = context;
        this.buckets = buckets;
        this.isFirstPass = isFirstPass;
        this.hasher = new DomainHasher(Bytes32.parseHex(context.facts().networkId()));
    }

    static void routeBlock(HistoryReader.Block block, CheckContext context, OwnerBuckets buckets, boolean isFirstPass) {
        EventRouter router = new EventRouter(context, buckets, isFirstPass);
        block.readRecords((type, fields) -> router.routeRecord(block, type, fields));
    }

    private void routeRecord(HistoryReader.Block block, RecordType type, ByteBuffer fields) {
        switch (type) {
            case TAP,
                    VOTE,
                    PROBE,
                    CERTIFICATE,
                    SPEND_RECEIPT,
                    REVERSAL_RECEIPT,
                    REFUND,
                    SUBMISSION,
                    FINAL_REVERSAL,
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
                    LEDGER_OUTAGE,
                    TERMINAL_REFUSAL -> {
                if (isFirstPass) {
                    addNetworkRecord(type, fields);
                }
            }
        }
    }

    private void addNetworkRecord(RecordType type, ByteBuffer fields) {
        switch (type) {
            case EQUIVOCATOR -> context.committees().addEquivocator(readKey(fields));
            case INVALID_REQUEST -> {
                CharSequence description = StandardCharsets.UTF_8.decode(HistoryReader.readByteString(fields));
                context.findings().addCount("invalid_requests", 1);
                if (fields.get() == 1) {
                    context.findings().addViolation(Check.INVALID_REQUEST_ACCEPTED, "accepted: %s", description);
                }
            }
            case TERMINAL_REFUSAL -> context.findings().addCount("terminal_refusals", 1);
            case SEAL -> context.deadlines().addSeal(fields.getLong(), fields.getLong());
            case OUTAGE -> context.deadlines().addOutage(fields.getLong(), fields.getLong());
            case LEDGER_OUTAGE -> context.ledgerOutages().addOutage(fields.getLong(), fields.getLong());
            case GATEWAY_CONVICTION -> context.evidence().addGatewayConviction(readKey(fields), fields.getLong());
            case LEDGER_HEADER ->
                context.ledger().addBatch(BatchFields.read(HistoryReader.readByteString(fields), hasher));
            case DENIAL_EVIDENCE ->
                context.evidence()
                        .addDenialEvidence(
                                SpendFields.read(HistoryReader.readByteString(fields), hasher),
                                StatementFields.read(HistoryReader.readByteString(fields)),
                                fields.get() == 1,
                                fields.getLong());
            case EVIDENCE -> {
                SpendFields first = SpendFields.read(HistoryReader.readByteString(fields), hasher);
                SpendFields second = SpendFields.read(HistoryReader.readByteString(fields), hasher);
                context.evidence().addEvidence(first, second, readKey(fields), fields.get() == 1, fields.getLong());
            }
            default -> throw new IllegalStateException("record type " + type + " does not concern the whole network");
        }
    }

    private void routePage(HistoryReader.Block block, ByteBuffer fields) {
        ByteBuffer page = HistoryReader.readByteString(fields);
        int partition = fields.getInt();
        long height = fields.getLong();
        int pageIndex = fields.getInt();
        int indexInBlock = pageCount++;
        if (isFirstPass
                && !context.ledger().addPage(partition, height, pageIndex, () -> loadPage(block, indexInBlock))) {
            throw new IllegalArgumentException(
                    "page %d of batch %d, partition %d is recorded twice".formatted(pageIndex, height, partition));
        }
        while (page.hasRemaining()) {
            long order = (long) pageIndex << 32 | page.position();
            ByteBuffer entryBytes = Wire.readBytes(page);
            routeEntry(
                    LedgerEntry.read(entryBytes.duplicate(), hasher),
                    new Location(partition, height, order, entryBytes));
        }
        expectedReserves.forEach((payee, amount) -> {
            ByteBuffer total = ByteBuffer.allocate(40)
                    .put(payee.toByteArray())
                    .putLong(amount)
                    .flip();
            buckets.addEvent(payee, EXPECTED_RESERVE, height, 0, total);
        });
        expectedReserves.clear();
    }

    private void routeEntry(LedgerEntry entry, Location location) {
        switch (entry) {
            case Settlement settlement -> routeSettlement(settlement, location);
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
                context.ledger().addCollection(collection, location.height());
                routeToKey(collection.owner(), location);
            }
            case Reclaim reclaim -> routeToKey(reclaim.owner(), location);
            case LockCredit credit -> routeToKey(credit.lock().terms().owner(), location);
            case Issue issue -> routeToKey(issue.account(), location);
            case Transfer transfer -> routeToKey(transfer.payer(), location);
            case Funding funding -> routeToKey(funding.payer(), location);
            case AccountCredit credit -> routeToKey(credit.account(), location);
            case ReservedCredit credit -> routeToKey(credit.account(), location);
            case BondPosting posting -> {
                routeToKey(posting.payer(), location);
                routeToNetwork(entry, location);
            }
            case CommitteeRegistration(int committeeId, var operators, int threshold) -> {
                context.committees().addCommittee(committeeId, new CommitteeTable.Committee(threshold, operators));
                routeToNetwork(entry, location);
            }
            case GenesisBond _, BondCredit _, BondRelease _, BondReturn _, Policy _ -> routeToNetwork(entry, location);
            case PartialPayment _, Claim _, ClaimPromotion _, ClaimCancellation _, ClaimPayment _ ->
                routeToNetwork(entry, location);
            case Conviction conviction -> checkConviction(conviction);
            case AcquirerChange change -> {
                if (isFirstPass) {
                    context.acquirers().addChange(change, location.partition(), location.height(), location.order());
                }
            }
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
                && !spend.payee().equals(spend.owner())) {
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

    private void routeToNetwork(LedgerEntry entry, Location location) {
        if (isFirstPass) {
            context.networkEntries().addEntry(entry, location.partition(), location.height(), location.order());
        }
    }

    private void checkConviction(Conviction conviction) {
        if (isFirstPass && !conviction.firstSpend().conflictsWith(conviction.secondSpend())) {
            context.findings()
                    .addViolation(
                            Check.EVIDENCE_FALSE,
                            "the ledger convicted on spends %s and %s, which do not conflict",
                            conviction.firstSpend().id(),
                            conviction.secondSpend().id());
        }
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
