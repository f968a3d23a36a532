package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.FundingPage;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.LogSeal;
import org.signonce.runtime.storage.RecordLog;

/** The newest finished spends and received locks of a wallet. It also answers the repetition of a finished transfer, and holds the digest and the refusals of each payout list, and a restored key's earlier fundings. */
final class HistoryLog {
    static final int MAX_RECORDS = 200_000;

    static final String LOG_NAME = "history";

    /** The first byte of a record tells its kind and version. */
    private static final int ENTRY_FORMAT = 1;

    private static final int PAYOUT_DIGEST_FORMAT = 2;
    private static final int REFUSAL_FORMAT = 3;
    private static final int FUNDING_FORMAT = 4;

    /** An entry of an open hold. */
    private static final int HOLD_FORMAT = 5;

    /** The copy of such an entry after its eviction. It is in no list, but a sweep counts it. */
    private static final int EVICTED_HOLD_FORMAT = 6;

    private static final int MAX_CODE_BYTES = 64;
    private static final int MAX_CONCURRENT_READS = 10_000;

    private final NetworkId networkId;
    private final LogSeal seal;
    private final RecordLog log;
    private final SequencedMap<Key, Long> positionsByKey = new LinkedHashMap<>();

    /** The holds that were open when they were written, by ascending position. Only the ledger's decision removes one. */
    private final SequencedMap<Key, StoredHold> holdsByKey = new LinkedHashMap<>();

    private final SequencedMap<Key, Hash> payoutDigestsByKey = new LinkedHashMap<>();
    private final SequencedMap<Key, WalletException.Code> refusalsByKey = new LinkedHashMap<>();
    private final Map<Long, FundingPage.Funding> fundingsByNonce = new HashMap<>();

    private record StoredHold(HistoryRecord record, long position) {}

    /** The nonce of a transfer's payment ID, or the start of any other entry's ID. It precedes the record, for a fast replay. */
    private record Key(long high, long low) {
        static Key ofTransfer(PaymentId paymentId) {
            return new Key(paymentId.nonceHigh(), paymentId.nonceLow());
        }

        static Key ofRecord(HistoryRecord record) {
            Spend spend = record.spend();
            return spend != null && record.entry().kind() == HistoryEntry.Kind.TRANSFER_SENT
                    ? ofTransfer(spend.paymentId())
                    : new Key(record.entry().id().word0(), record.entry().id().word1());
        }

        static Key readFrom(ByteReader reader) {
            return new Key(reader.readLong(), reader.readLong());
        }

        ByteWriter beginRecord(int format) {
            return new ByteWriter().writeByte(format).writeLong(high).writeLong(low);
        }
    }

    HistoryLog(Environment environment, NetworkId networkId) {
        this.networkId = networkId;
        this.seal = new LogSeal(environment, LOG_NAME);
        this.log = seal.getLog();
        log.replay(log.getStartPosition(), entry -> {
            ByteReader reader = new ByteReader(networkId, entry.payload());
            int format = reader.readByte();
            switch (format) {
                case ENTRY_FORMAT -> indexEntry(Key.readFrom(reader), entry.position(), null);
                case HOLD_FORMAT -> indexEntry(Key.readFrom(reader), entry.position(), HistoryRecord.readFrom(reader));
                case EVICTED_HOLD_FORMAT ->
                    holdsByKey.putLast(
                            Key.readFrom(reader), new StoredHold(HistoryRecord.readFrom(reader), entry.position()));
                case PAYOUT_DIGEST_FORMAT -> putNewest(payoutDigestsByKey, Key.readFrom(reader), Hash.readFrom(reader));
                case REFUSAL_FORMAT ->
                    putNewest(
                            refusalsByKey,
                            Key.readFrom(reader),
                            WalletException.Code.valueOf(reader.readString("refusal code", MAX_CODE_BYTES)));
                case FUNDING_FORMAT -> {
                    FundingPage.Funding funding = FundingPage.Funding.readFrom(reader);
                    fundingsByNonce.put(funding.nonce(), funding);
                }
                default ->
                    throw new DecodeException(
                            "history record version=%d is not in [1, %d]".formatted(format, EVICTED_HOLD_FORMAT));
            }
        });
    }

    /** Ignores a repetition, which follows a crash before the wallet's next checkpoint. */
    void appendRecord(HistoryRecord record) {
        appendRecord(record, /* isUpdate= */ false);
    }

    /** @param isUpdate whether {@code record} replaces an earlier one, as when its hold has closed */
    void appendRecord(HistoryRecord record, boolean isUpdate) {
        Key key = Key.ofRecord(record);
        if (isUpdate || !positionsByKey.containsKey(key)) {
            writeRecord(key, record);
        }
    }

    /** Adds a transfer that the ledger has paid, in place of a failed spend of its request. Completes with whether it was missing. */
    CompletableFuture<Boolean> appendPaidTransfer(Spend spend, long timeMillis) {
        return findTransfer(spend.paymentId())
                .map(read -> read.thenApply(record -> record.entry().state() != HistoryEntry.State.COMPLETED))
                .orElseGet(() -> CompletableFuture.completedFuture(true))
                .thenApply(isMissing -> {
                    if (isMissing) {
                        writeRecord(Key.ofTransfer(spend.paymentId()), HistoryRecord.ofForeignSpend(spend, timeMillis));
                    }
                    return isMissing;
                });
    }

    private void writeRecord(Key key, HistoryRecord record) {
        int format = record.isHeld() ? HOLD_FORMAT : ENTRY_FORMAT;
        indexEntry(
                key, log.append(key.beginRecord(format).write(record).toByteArray()), record.isHeld() ? record : null);
        seal.scheduleUpdate();
    }

    private void indexEntry(Key key, long position, @Nullable HistoryRecord hold) {
        putNewest(positionsByKey, key, position);
        holdsByKey.remove(key);
        if (hold != null) {
            holdsByKey.put(key, new StoredHold(hold, position));
        }
    }

    Optional<CompletableFuture<HistoryRecord>> findTransfer(PaymentId paymentId) {
        return Optional.ofNullable(positionsByKey.get(Key.ofTransfer(paymentId)))
                .map(this::readRecord);
    }

    Optional<Hash> findPayoutDigest(PaymentId listId) {
        return Optional.ofNullable(payoutDigestsByKey.get(Key.ofTransfer(listId)));
    }

    void appendPayoutDigest(PaymentId listId, Hash digest) {
        Key key = Key.ofTransfer(listId);
        log.append(key.beginRecord(PAYOUT_DIGEST_FORMAT).write(digest).toByteArray());
        putNewest(payoutDigestsByKey, key, digest);
        seal.scheduleUpdate();
    }

    Optional<WalletException.Code> findRefusal(PaymentId paymentId) {
        return Optional.ofNullable(refusalsByKey.get(Key.ofTransfer(paymentId)));
    }

    /** Records that no transfer with {@code paymentId} is signed, or ever will be. */
    void appendRefusal(PaymentId paymentId, WalletException.Code code) {
        Key key = Key.ofTransfer(paymentId);
        if (!refusalsByKey.containsKey(key)) {
            log.append(key.beginRecord(REFUSAL_FORMAT).writeString(code.name()).toByteArray());
            putNewest(refusalsByKey, key, code);
            seal.scheduleUpdate();
        }
    }

    Optional<FundingPage.Funding> findFunding(long nonce) {
        return Optional.ofNullable(fundingsByNonce.get(nonce));
    }

    void appendFunding(FundingPage.Funding funding) {
        if (fundingsByNonce.putIfAbsent(funding.nonce(), funding) == null) {
            log.append(new ByteWriter().writeByte(FUNDING_FORMAT).write(funding).toByteArray());
            seal.scheduleUpdate();
        }
    }

    /** Returns up to {@code limit} listed records, newest first. */
    CompletableFuture<List<HistoryRecord>> readNewest(int limit) {
        return readListed(List.copyOf(positionsByKey.reversed().values()), limit, new ArrayList<>());
    }

    /**
     * Returns the holds that were open when they were written, evicted ones included, and the completed ones: release 0.4.0 stored an open hold
     * like that. It blocks while it reads the whole log.
     */
    List<HistoryRecord> listHolds() {
        Map<Key, HistoryRecord> recordsByKey = new LinkedHashMap<>();
        log.replay(log.getStartPosition(), entry -> {
            ByteReader reader = new ByteReader(networkId, entry.payload());
            if (reader.readByte() == ENTRY_FORMAT) {
                Key key = Key.readFrom(reader);
                HistoryRecord record = HistoryRecord.readFrom(reader);
                Spend spend = record.spend();
                if (spend != null && spend.isHold() && record.entry().state() == HistoryEntry.State.COMPLETED) {
                    recordsByKey.put(key, record);
                }
            }
        });
        holdsByKey.forEach((key, hold) -> recordsByKey.put(key, hold.record));
        return List.copyOf(recordsByKey.values());
    }

    /** Returns the open holds that the log keeps only for a sweep. */
    List<HistoryRecord> listEvictedHolds() {
        return holdsByKey.entrySet().stream()
                .filter(hold -> !positionsByKey.containsKey(hold.getKey()))
                .map(hold -> hold.getValue().record)
                .toList();
    }

    /** Frees one of {@link #listEvictedHolds} that the ledger has closed. It may be listed once more after a restart. */
    void forgetHold(HistoryRecord record) {
        holdsByKey.remove(Key.ofRecord(record));
    }

    /** Completes when all records are durable, and frees the space of evicted ones. */
    CompletableFuture<Void> commitRecords() {
        long retainedPosition = positionsByKey.size() == MAX_RECORDS
                ? positionsByKey.firstEntry().getValue()
                : 0;
        while (!holdsByKey.isEmpty() && holdsByKey.firstEntry().getValue().position < retainedPosition) {
            Key key = holdsByKey.firstEntry().getKey();
            HistoryRecord record = holdsByKey.firstEntry().getValue().record;
            long position = log.append(
                    key.beginRecord(EVICTED_HOLD_FORMAT).write(record).toByteArray());
            holdsByKey.putLast(key, new StoredHold(record, position));
        }
        CompletableFuture<Void> durable = new CompletableFuture<>();
        seal.update(() -> {
            seal.deleteBefore(retainedPosition);
            durable.complete(null);
        });
        return durable;
    }

    CompletableFuture<Void> sealLog() {
        CompletableFuture<Void> sealed = new CompletableFuture<>();
        seal.update(() -> sealed.complete(null));
        return sealed;
    }

    private CompletableFuture<List<HistoryRecord>> readListed(
            List<Long> positions, int limit, List<HistoryRecord> listed) {
        int count = Math.min(positions.size(), Math.min(MAX_CONCURRENT_READS, limit - listed.size()));
        if (count == 0) {
            return CompletableFuture.completedFuture(listed);
        }
        return Futures.collect(positions.subList(0, count).stream()
                        .map(this::readRecord)
                        .toList())
                .thenCompose(records -> {
                    records.stream().filter(HistoryRecord::isListed).forEach(listed::add);
                    return readListed(positions.subList(count, positions.size()), limit, listed);
                });
    }

    private CompletableFuture<HistoryRecord> readRecord(long position) {
        return Futures.<byte[]>capture(callback -> log.read(position, callback)).thenApply(payload -> {
            ByteReader reader = new ByteReader(networkId, payload);
            // Only ENTRY_FORMAT and HOLD_FORMAT have a position, and their fields are the same.
            reader.readByte();
            Key.readFrom(reader);
            return reader.readFully(HistoryRecord::readFrom);
        });
    }

    private static <V> void putNewest(SequencedMap<Key, V> values, Key key, V value) {
        values.putLast(key, value);
        if (values.size() > MAX_RECORDS) {
            values.pollFirstEntry();
        }
    }
}
