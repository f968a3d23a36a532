package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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
    private static final int MAX_CODE_BYTES = 64;
    private static final int MAX_CONCURRENT_READS = 10_000;

    private final NetworkId networkId;
    private final LogSeal seal;
    private final RecordLog log;
    private final SequencedMap<Key, Long> positionsByKey = new LinkedHashMap<>();
    private final SequencedMap<Key, Hash> payoutDigestsByKey = new LinkedHashMap<>();
    private final SequencedMap<Key, WalletException.Code> refusalsByKey = new LinkedHashMap<>();
    private final Map<Long, FundingPage.Funding> fundingsByNonce = new HashMap<>();

    /** The nonce of a transfer's payment ID, or the start of any other entry's ID. It precedes the record, for a fast replay. */
    private record Key(long high, long low) {
        static Key ofTransfer(PaymentId paymentId) {
            return new Key(paymentId.nonceHigh(), paymentId.nonceLow());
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
                case ENTRY_FORMAT -> putNewest(positionsByKey, Key.readFrom(reader), entry.position());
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
                            "history record version=%d is not in [1, %d]".formatted(format, FUNDING_FORMAT));
            }
        });
    }

    /** Ignores a repetition, which follows a crash before the wallet's next checkpoint. */
    void appendRecord(HistoryRecord record) {
        appendRecord(record, /* isUpdate= */ false);
    }

    /** @param isUpdate whether {@code record} replaces an earlier one, as when its hold has closed */
    void appendRecord(HistoryRecord record, boolean isUpdate) {
        Spend spend = record.spend();
        Key key = spend != null && record.entry().kind() == HistoryEntry.Kind.TRANSFER_SENT
                ? Key.ofTransfer(spend.paymentId())
                : new Key(record.entry().id().word0(), record.entry().id().word1());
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
        putNewest(
                positionsByKey,
                key,
                log.append(key.beginRecord(ENTRY_FORMAT).write(record).toByteArray()));
        seal.scheduleUpdate();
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
        return readMatching(
                List.copyOf(positionsByKey.reversed().values()), HistoryRecord::isListed, limit, new ArrayList<>());
    }

    /** Returns all records of holds that were open when they were written. It reads the whole log. */
    CompletableFuture<List<HistoryRecord>> readHolds() {
        return readMatching(
                List.copyOf(positionsByKey.values()), HistoryRecord::isHeld, MAX_RECORDS, new ArrayList<>());
    }

    /** Completes when all records are durable, and frees the space of evicted ones. */
    CompletableFuture<Void> commitRecords() {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        seal.update(() -> {
            if (positionsByKey.size() == MAX_RECORDS) {
                seal.deleteBefore(positionsByKey.firstEntry().getValue());
            }
            durable.complete(null);
        });
        return durable;
    }

    CompletableFuture<Void> sealLog() {
        CompletableFuture<Void> sealed = new CompletableFuture<>();
        seal.update(() -> sealed.complete(null));
        return sealed;
    }

    private CompletableFuture<List<HistoryRecord>> readMatching(
            List<Long> positions, Predicate<HistoryRecord> filter, int limit, List<HistoryRecord> listed) {
        int count = Math.min(positions.size(), Math.min(MAX_CONCURRENT_READS, limit - listed.size()));
        if (count == 0) {
            return CompletableFuture.completedFuture(listed);
        }
        return Futures.collect(positions.subList(0, count).stream()
                        .map(this::readRecord)
                        .toList())
                .thenCompose(records -> {
                    records.stream().filter(filter).forEach(listed::add);
                    return readMatching(positions.subList(count, positions.size()), filter, limit, listed);
                });
    }

    private CompletableFuture<HistoryRecord> readRecord(long position) {
        return Futures.<byte[]>capture(callback -> log.read(position, callback)).thenApply(payload -> {
            ByteReader reader = new ByteReader(networkId, payload);
            reader.expectVersion("history record", ENTRY_FORMAT);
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
