package org.signonce.checker.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records what clients sent and received. A history is a directory with {@link NetworkFacts} and any number of files,
 * whose records may be in any order. Methods are thread-safe; use one writer per load thread to avoid contention.
 *
 * <p>Every {@code spend} is the wire encoding of a spend without the owner's signature, every key is in its wire
 * encoding, and every {@code timeMillis} is the load generator's unskewed Unix time. A {@code receiptHeight} is the height
 * that the ledger's receipt names. A record is {@code (byte type, int length, fields)}; a byte string is {@code (int
 * length, bytes)}.
 */
@SuppressWarnings("EnumOrdinal") // The ordinals are the file format.
public final class HistoryWriter implements AutoCloseable {
    private final BlockFileWriter file;

    /** Creates {@code name.history}; {@code name} must be unique among all threads and machines of a run. */
    public HistoryWriter(Path historyDirectory, String name) throws IOException {
        Files.createDirectories(historyDirectory);
        this.file = new BlockFileWriter(historyDirectory.resolve(name + BlockFileWriter.FILE_SUFFIX));
    }

    /**
     * Records the final outcome of one tap, or of a wallet-to-wallet transfer or renewal, including those of the
     * warm-up. Resending a spend within one tap is not another tap.
     *
     * @param price the amount that the terminal requested
     * @param voterMask the committee members whose votes the receiver reported, or 0 if unknown
     * @param timeMillis when the tap ended, or 0 if unknown; a failed tap must then be returned only by the end of the run
     */
    public synchronized void recordTap(
            byte[] spend, long price, SenderKind sender, TapOutcome outcome, long voterMask, long timeMillis) {
        beginTap(spend, price, sender, outcome, voterMask, timeMillis).putLong(0);
    }

    /** Like {@link #recordTap}, for an honest shopper. No gateway received {@code spend} before {@code sendTimeMillis}. */
    public synchronized void recordHonestTap(
            byte[] spend, long price, TapOutcome outcome, long sendTimeMillis, long timeMillis) {
        beginTap(spend, price, SenderKind.HONEST, outcome, 0, timeMillis).putLong(sendTimeMillis);
    }

    /** The caller appends the send time, or 0 if it is unknown. */
    private ByteBuffer beginTap(
            byte[] spend, long price, SenderKind sender, TapOutcome outcome, long voterMask, long timeMillis) {
        return beginRecord(RecordType.TAP, 34, spend)
                .putLong(price)
                .put((byte) sender.ordinal())
                .put((byte) outcome.ordinal())
                .putLong(voterMask)
                .putLong(timeMillis);
    }

    /** Records that a terminal refused an honest shopper of this committee by itself, so that no spend was sent. */
    public synchronized void recordTerminalRefusal(int committeeId, long timeMillis) {
        beginRecord(RecordType.TERMINAL_REFUSAL, 12).putInt(committeeId).putLong(timeMillis);
    }

    /** Records what an offline terminal has reported about a tap, in place of {@link #recordTap}. */
    public synchronized void recordDeferredTap(byte[] spend, DeferredEvent event, long consentEndMillis) {
        beginRecord(RecordType.DEFERRED_TAP, 9, spend)
                .put((byte) event.ordinal())
                .putLong(consentEndMillis);
    }

    /** Records a verified vote that a client received outside a tap. */
    public synchronized void recordVote(byte[] spend, byte[] operatorKey, long timeMillis) {
        beginRecord(RecordType.VOTE, 8, spend, operatorKey).putLong(timeMillis);
    }

    /** Records an operator's answer to a spend that conflicts with one that it signed. */
    public synchronized void recordProbe(byte[] spend, byte[] operatorKey, boolean voted, long timeMillis) {
        beginRecord(RecordType.PROBE, 9, spend, operatorKey)
                .put((byte) (voted ? 1 : 0))
                .putLong(timeMillis);
    }

    /** Records that the votes in {@code voterMask} reached a gateway, a watchtower or the ledger at {@code timeMillis}. */
    public synchronized void recordCertificate(byte[] spend, long voterMask, long timeMillis) {
        beginRecord(RecordType.CERTIFICATE, 16, spend).putLong(voterMask).putLong(timeMillis);
    }

    /** Records the ledger's receipt for a certificate that a client submitted itself, and when the receipt arrived. */
    public synchronized void recordSpendReceipt(byte[] spend, long receiptHeight, boolean refused, long timeMillis) {
        beginRecord(RecordType.SPEND_RECEIPT, 17, spend)
                .putLong(receiptHeight)
                .put((byte) (refused ? 1 : 0))
                .putLong(timeMillis);
    }

    /** Records one request to a gateway to accept {@code spend}. A spend has this record for all its requests or none. */
    public synchronized void recordSubmission(byte[] spend, long sendTimeMillis, boolean accepted) {
        beginRecord(RecordType.SUBMISSION, 9, spend).putLong(sendTimeMillis).put((byte) (accepted ? 1 : 0));
    }

    /** Records a gateway's final refusal of a valid payment with an unused ID, received before any reversal was sent. */
    public synchronized void recordRefusedRetry(byte[] spend, long sendTimeMillis) {
        beginRecord(RecordType.REFUSED_RETRY, 8, spend).putLong(sendTimeMillis);
    }

    /** Records a gateway's answer that a reversal is final, which no later submission may contradict. */
    public synchronized void recordFinalReversal(byte[] spend, long timeMillis) {
        beginRecord(RecordType.FINAL_REVERSAL, 8, spend).putLong(timeMillis);
    }

    /** Records that a terminal learned that its reversal has a receipt. */
    public synchronized void recordReversalReceipt(byte[] spend, long timeMillis) {
        beginRecord(RecordType.REVERSAL_RECEIPT, 8, spend).putLong(timeMillis);
    }

    /** Records that a merchant asked to refund an accepted payment in full, and whether that was acknowledged. */
    public synchronized void recordRefund(byte[] spend, boolean acknowledged) {
        beginRecord(RecordType.REFUND, 1, spend).put((byte) (acknowledged ? 1 : 0));
    }

    /** Records that a merchant asked to capture {@code amount} of a hold, or with 0 to cancel it, and whether that was acknowledged. */
    public synchronized void recordCapture(byte[] spend, long amount, boolean acknowledged) {
        beginRecord(RecordType.CAPTURE, 9, spend).putLong(amount).put((byte) (acknowledged ? 1 : 0));
    }

    /** Records the ledger's receipt for a reclaim, which must run in the batch at {@code receiptHeight}. */
    public synchronized void recordReclaimReceipt(byte[] ownerKey, byte[] lockId, long receiptHeight) {
        beginRecord(RecordType.RECLAIM_RECEIPT, 8, ownerKey, lockId).putLong(receiptHeight);
    }

    /** Records evidence that an independent subscriber received, and whether its signatures verified. */
    public synchronized void recordEvidence(
            byte[] firstSpend, byte[] secondSpend, byte[] operatorKey, boolean verified, long timeMillis) {
        beginRecord(RecordType.EVIDENCE, 9, firstSpend, secondSpend, operatorKey)
                .put((byte) (verified ? 1 : 0))
                .putLong(timeMillis);
    }

    /** Like {@link #recordEvidence}, for a vote for {@code spend} and its operator's encoded {@code statement}. */
    public synchronized void recordDenialEvidence(byte[] spend, byte[] statement, boolean verified, long timeMillis) {
        beginRecord(RecordType.DENIAL_EVIDENCE, 9, spend, statement)
                .put((byte) (verified ? 1 : 0))
                .putLong(timeMillis);
    }

    /** Records the answer to a request that every honest node must refuse. */
    public synchronized void recordInvalidRequest(String description, boolean accepted) {
        beginRecord(RecordType.INVALID_REQUEST, 1, description.getBytes(StandardCharsets.UTF_8))
                .put((byte) (accepted ? 1 : 0));
    }

    /** Declares that the test runs this operator as an equivocator; all others must sign once. */
    public synchronized void recordEquivocator(byte[] operatorKey) {
        beginRecord(RecordType.EQUIVOCATOR, 0, operatorKey);
    }

    /** Records a response of the ledger's {@code get_batch}; every height from 0 is required. */
    public synchronized void recordLedgerHeader(byte[] header) {
        beginRecord(RecordType.LEDGER_HEADER, 0, header);
    }

    /** Records the entries of one {@code export_batch} response; pages of a batch are numbered from 0. */
    public synchronized void recordLedgerPage(int partitionIndex, long height, int pageIndex, byte[] page) {
        beginRecord(RecordType.LEDGER_PAGE, 16, page)
                .putInt(partitionIndex)
                .putLong(height)
                .putInt(pageIndex);
    }

    /** Records when a client learned that the batch at {@code height} is sealed. */
    public synchronized void recordSeal(long height, long timeMillis) {
        beginRecord(RecordType.SEAL, 16).putLong(height).putLong(timeMillis);
    }

    /** Records a fault during which a quorum, a writable gateway or the ledger may have been unreachable. */
    public synchronized void recordOutage(long startMillis, long endMillis) {
        beginRecord(RecordType.OUTAGE, 16).putLong(startMillis).putLong(endMillis);
    }

    /** Records a fault during which a guarantor may have been unable to read the ledger. */
    public synchronized void recordLedgerOutage(long startMillis, long endMillis) {
        beginRecord(RecordType.LEDGER_OUTAGE, 16).putLong(startMillis).putLong(endMillis);
    }

    /** Records that every gateway had reported this operator as convicted by {@code timeMillis}. */
    public synchronized void recordGatewayConviction(byte[] operatorKey, long timeMillis) {
        beginRecord(RecordType.GATEWAY_CONVICTION, 8, operatorKey).putLong(timeMillis);
    }

    /** Completes the file. The checker rejects a file that was not closed. */
    @Override
    public synchronized void close() {
        file.close();
    }

    private ByteBuffer beginRecord(RecordType type, int fixedFieldBytes, byte[]... byteStrings) {
        int length = fixedFieldBytes;
        for (byte[] byteString : byteStrings) {
            length += Integer.BYTES + byteString.length;
        }
        ByteBuffer block = file.reserveBytes(1 + Integer.BYTES + length);
        block.put((byte) type.ordinal()).putInt(length);
        for (byte[] byteString : byteStrings) {
            block.putInt(byteString.length).put(byteString);
        }
        return block;
    }
}
