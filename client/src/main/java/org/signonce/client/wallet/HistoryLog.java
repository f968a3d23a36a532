package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.LogSeal;
import org.signonce.runtime.storage.RecordLog;

/** The newest finished spends and received locks of a wallet. It also answers the repetition of a finished transfer. */
final class HistoryLog {
    static final int MAX_RECORDS = 200_000;

    private static final String LOG_NAME = "history";
    private static final int VERSION = 1;

    private final NetworkId networkId;
    private final LogSeal seal;
    private final RecordLog log;
    private final SequencedMap<Key, Long> positionsByKey = new LinkedHashMap<>();

    /** The nonce of a transfer's payment ID, or the start of any other entry's ID. It precedes the record, for a fast replay. */
    private record Key(long high, long low) {
        static Key ofTransfer(PaymentId paymentId) {
            return new Key(paymentId.nonceHigh(), paymentId.nonceLow());
        }

        static Key readFrom(ByteReader reader) {
            reader.expectVersion("history record", VERSION);
            return new Key(reader.readLong(), reader.readLong());
        }
    }

    HistoryLog(Environment environment, NetworkId networkId) {
        this.networkId = networkId;
        this.seal = new LogSeal(environment, LOG_NAME);
        this.log = seal.getLog();
        log.replay(
                log.getStartPosition(),
                entry -> addPosition(Key.readFrom(new ByteReader(networkId, entry.payload())), entry.position()));
    }

    /** Ignores a repetition, which follows a crash before the wallet's next checkpoint. */
    void appendRecord(HistoryRecord record) {
        Spend spend = record.spend();
        Key key = spend != null && record.entry().kind() == HistoryEntry.Kind.TRANSFER_SENT
                ? Key.ofTransfer(spend.paymentId())
                : new Key(record.entry().id().word0(), record.entry().id().word1());
        if (!positionsByKey.containsKey(key)) {
            ByteWriter writer =
                    new ByteWriter().writeByte(VERSION).writeLong(key.high()).writeLong(key.low());
            addPosition(key, log.append(writer.write(record).toByteArray()));
            seal.scheduleUpdate();
        }
    }

    Optional<CompletableFuture<HistoryRecord>> findTransfer(PaymentId paymentId) {
        return Optional.ofNullable(positionsByKey.get(Key.ofTransfer(paymentId)))
                .map(this::readRecord);
    }

    /** Returns up to {@code limit} listed records, newest first. */
    CompletableFuture<List<HistoryRecord>> readNewest(int limit) {
        return readListed(List.copyOf(positionsByKey.reversed().values()), limit, new ArrayList<>());
    }

    /** Completes when all records are durable, and frees the space of evicted ones. */
    CompletableFuture<Void> commitRecords() {
        CompletableFuture<Void> durable = new CompletableFuture<>();
        log.awaitDurable(() -> {
            if (positionsByKey.size() == MAX_RECORDS) {
                log.deleteBefore(positionsByKey.firstEntry().getValue());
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

    private CompletableFuture<List<HistoryRecord>> readListed(
            List<Long> positions, int limit, List<HistoryRecord> listed) {
        int count = Math.min(positions.size(), limit - listed.size());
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
            Key.readFrom(reader);
            return reader.readFully(HistoryRecord::readFrom);
        });
    }

    private void addPosition(Key key, long position) {
        positionsByKey.put(key, position);
        if (positionsByKey.size() > MAX_RECORDS) {
            positionsByKey.pollFirstEntry();
        }
    }
}
