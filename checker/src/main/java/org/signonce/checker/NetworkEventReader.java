package org.signonce.checker;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.signonce.checker.history.HistoryReader;
import org.signonce.checker.history.RecordType;
import org.signonce.checker.wire.BatchFields;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.DomainHasher;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.AcquirerChange;
import org.signonce.checker.wire.LedgerEntry.CommitteeRegistration;
import org.signonce.checker.wire.LedgerEntry.Conviction;
import org.signonce.checker.wire.LedgerEntry.ReturnsCollection;
import org.signonce.checker.wire.SpendFields;
import org.signonce.checker.wire.StatementFields;
import org.signonce.checker.wire.Wire;

/** Passes the events that concern the whole network to the context. Every worker reads those of all workers. */
final class NetworkEventReader {
    private static final RecordType[] RECORD_TYPES = RecordType.values();

    private final CheckContext context;
    private final DomainHasher hasher;

    NetworkEventReader(CheckContext context) {
        this.context = context;
        this.hasher = new DomainHasher(Bytes32.parseHex(context.facts().networkId()));
    }

    void addEvent(int type, long height, long order, ByteBuffer fields) {
        switch (type) {
            case EventRouter.RECORDED_PAGE ->
                context.ledger().addRecordedPage(Wire.readIntVarint(fields), height, (int) order);
            case EventRouter.NETWORK_ENTRY ->
                addEntry(fields.getInt(), height, order, LedgerEntry.read(fields, hasher));
            default -> addNetworkRecord(RECORD_TYPES[type], fields);
        }
    }

    private void addNetworkRecord(RecordType type, ByteBuffer fields) {
        switch (type) {
            case EQUIVOCATOR -> context.committees().addEquivocator(EventRouter.readKey(fields));
            case INVALID_REQUEST -> {
                CharSequence description = StandardCharsets.UTF_8.decode(HistoryReader.readByteString(fields));
                context.findings().addCount("invalid_requests", 1);
                if (fields.get() == 1) {
                    context.findings().addViolation(Check.INVALID_REQUEST_ACCEPTED, "accepted: %s", description);
                }
            }
            case SEAL -> context.deadlines().addSeal(fields.getLong(), fields.getLong());
            case OUTAGE -> context.deadlines().addOutage(fields.getLong(), fields.getLong());
            case LEDGER_OUTAGE -> context.ledgerOutages().addOutage(fields.getLong(), fields.getLong());
            case GATEWAY_CONVICTION ->
                context.evidence().addGatewayConviction(EventRouter.readKey(fields), fields.getLong());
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
                context.evidence()
                        .addEvidence(first, second, EventRouter.readKey(fields), fields.get() == 1, fields.getLong());
            }
            default -> throw new IllegalStateException("record type " + type + " does not concern the whole network");
        }
    }

    private void addEntry(int partition, long height, long order, LedgerEntry entry) {
        switch (entry) {
            case ReturnsCollection collection -> context.ledger().addCollection(collection, height);
            case Conviction conviction -> checkConviction(conviction);
            case AcquirerChange change -> context.acquirers().addChange(change, partition, height, order);
            case CommitteeRegistration(int committeeId, var operators, int threshold) -> {
                context.committees().addCommittee(committeeId, new CommitteeTable.Committee(threshold, operators));
                context.networkEntries().addEntry(entry, partition, height, order);
            }
            default -> context.networkEntries().addEntry(entry, partition, height, order);
        }
    }

    private void checkConviction(Conviction conviction) {
        if (!conviction.firstSpend().conflictsWith(conviction.secondSpend())) {
            context.findings()
                    .addViolation(
                            Check.EVIDENCE_FALSE,
                            "the ledger convicted on spends %s and %s, which do not conflict",
                            conviction.firstSpend().id(),
                            conviction.secondSpend().id());
        }
    }
}
