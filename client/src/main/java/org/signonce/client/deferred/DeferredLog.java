package org.signonce.client.deferred;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Environment;
import org.signonce.runtime.disk.LogSeal;
import org.signonce.runtime.storage.RecordLog;
import org.signonce.runtime.storage.Storage;

/**
 * The durable set of a terminal's deferred taps, its latest losses, and the coins that it has seen.
 *
 * <p>A record is a version byte and one of {@code DEFER offlinePayment}, {@code FINISH list<spendId, outcome>}, {@code SEEN list<input>}
 * and {@code CHECKPOINT}, which replaces all earlier records together with the {@code SEEN} records that follow it. The first record is a checkpoint, which names the network.
 */
final class DeferredLog {
    static final int MAX_LOSSES = 1_000;

    /** A checkpoint follows this many finished or online taps, or more with many seen locks, once at most as many are pending. */
    static final int CHECKPOINT_THRESHOLD = 1_024;

    private static final String LOG_NAME = "deferred";
    private static final int VERSION = 1;
    private static final int CHECKPOINT_TAG = 1;
    private static final int DEFER_TAG = 2;
    private static final int FINISH_TAG = 3;
    private static final int SEEN_TAG = 4;
    private static final int MAX_SEEN_RECORD_INPUTS = 1_024;

    private final NetworkId networkId;
    private final LogSeal seal;
    private final RecordLog log;
    private final Map<Hash, OfflinePayment> pendingBySpendId = new LinkedHashMap<>();
    private final ArrayDeque<DeferredTap> losses = new ArrayDeque<>();
    private final SeenCoins seenCoins = new SeenCoins();
    private long pendingAmount;
    private long lostCount;
    private long lostAmount;
    private int finishedSinceCheckpoint;

    /** Opens or creates the log. */
    DeferredLog(Environment environment, NetworkId networkId) {
        this.networkId = networkId;
        seal = new LogSeal(environment, LOG_NAME);
        log = seal.getLog();
        log.replay(log.getStartPosition(), entry -> applyRecord(new ByteReader(networkId, entry.payload())));
        if (log.getEndPosition() == 0) {
            writeCheckpoint();
        }
    }

    /** A seal without its log counts, so that the opening reports the loss. */
    static boolean exists(Environment environment) {
        Storage storage = environment.getStorage();
        return storage.listLogs().contains(LOG_NAME)
                || storage.openSealFile(LOG_NAME).read().isPresent();
    }

    /** Returns a view, the oldest first. */
    Collection<OfflinePayment> getPending() {
        return pendingBySpendId.values();
    }

    List<DeferredTap> listLosses() {
        return List.copyOf(losses);
    }

    long getPendingAmount() {
        return pendingAmount;
    }

    long getLostCount() {
        return lostCount;
    }

    long getLostAmount() {
        return lostAmount;
    }

    boolean hasSeenCoins(Spend spend) {
        return seenCoins.overlaps(spend);
    }

    /** Records the coins of a tap that is not deferred. */
    void appendSeenCoins(Spend spend) {
        byte[] record = encodeSeenCoins(spend.inputs());
        applyRecord(new ByteReader(networkId, record));
        log.append(record);
        seal.scheduleUpdate();
        writeCheckpointIfDue();
    }

    /** Unlike {@link #awaitDurable}, this does not wait for the seal. */
    void awaitRecords(Runnable onDurable) {
        log.awaitDurable(onDurable);
    }

    /** {@code onDurable} does not wait for the seal, during whose fsync a crash would leave the tap charged and unreported. */
    void appendTap(OfflinePayment payment, Runnable onDurable) {
        addPending(payment);
        log.append(beginRecord(DEFER_TAG).write(payment).toByteArray());
        seal.update(() -> {});
        log.awaitDurable(onDurable);
    }

    /** A crash before the record is durable only repeats these collections. */
    void appendOutcomes(List<DeferredTap> finished) {
        finished.forEach(tap -> applyOutcome(tap.payment().spend().id(), tap.outcome()));
        log.append(beginRecord(FINISH_TAG)
                .writeList(
                        finished,
                        (writer, tap) ->
                                writer.write(tap.payment().spend().id()).write(tap.outcome()))
                .toByteArray());
        seal.scheduleUpdate();
        writeCheckpointIfDue();
    }

    void awaitDurable(Runnable onDurable) {
        seal.update(onDurable);
    }

    private void writeCheckpointIfDue() {
        if (finishedSinceCheckpoint >= Math.max(CHECKPOINT_THRESHOLD, seenCoins.getLockCount() / 4)
                && pendingBySpendId.size() <= CHECKPOINT_THRESHOLD) {
            writeCheckpoint();
        }
    }

    private void writeCheckpoint() {
        finishedSinceCheckpoint = 0;
        long position = log.append(beginRecord(CHECKPOINT_TAG)
                .write(networkId)
                .writeVarint(lostCount)
                .writeVarint(lostAmount)
                .writeList(List.copyOf(losses))
                .writeList(List.copyOf(getPending()))
                .toByteArray());
        seenCoins
                .streamRanges()
                .gather(Gatherers.windowFixed(MAX_SEEN_RECORD_INPUTS))
                .forEach(inputs -> log.append(encodeSeenCoins(inputs)));
        seal.update(() -> seal.deleteBefore(position));
        seal.scheduleUpdate();
    }

    private void applyRecord(ByteReader reader) {
        reader.expectVersion("deferred record", VERSION);
        int tag = reader.readByte();
        switch (tag) {
            case CHECKPOINT_TAG -> applyCheckpoint(reader);
            case DEFER_TAG -> addPending(OfflinePayment.readFrom(reader));
            case FINISH_TAG ->
                reader.readList(
                                "outcome count",
                                Integer.MAX_VALUE,
                                input -> Map.entry(Hash.readFrom(input), DeferredOutcome.readFrom(input)))
                        .forEach(entry -> applyOutcome(entry.getKey(), entry.getValue()));
            case SEEN_TAG -> {
                seenCoins.add(reader.readList("input count", MAX_SEEN_RECORD_INPUTS, Input::readFrom));
                finishedSinceCheckpoint++;
            }
            default -> throw new DecodeException("deferred record tag must be in [1, 4], got " + tag);
        }
    }

    /** Another network would refuse every tap as invalid, which would lose it. */
    private void applyCheckpoint(ByteReader reader) {
        var storedId = new NetworkId(Hash.readFrom(reader));
        if (!storedId.equals(networkId)) {
            throw new IllegalArgumentException(
                    "the log holds the deferred taps of networkId=%s, but was opened with networkId=%s"
                            .formatted(storedId, networkId));
        }
        lostCount = reader.readVarint();
        lostAmount = reader.readVarint();
        losses.clear();
        losses.addAll(reader.readList("loss count", MAX_LOSSES, DeferredTap::readFrom));
        pendingBySpendId.clear();
        pendingAmount = 0;
        finishedSinceCheckpoint = 0;
        reader.readList("tap count", CHECKPOINT_THRESHOLD, OfflinePayment::readFrom)
                .forEach(this::addPending);
    }

    private void addPending(OfflinePayment payment) {
        pendingBySpendId.put(payment.spend().id(), payment);
        pendingAmount += payment.spend().amount();
        seenCoins.add(payment.spend().inputs());
    }

    /** The tap is unknown if its record was deleted, and then a checkpoint follows. */
    private void applyOutcome(Hash spendId, DeferredOutcome outcome) {
        OfflinePayment payment = pendingBySpendId.remove(spendId);
        if (payment == null) {
            return;
        }
        finishedSinceCheckpoint++;
        pendingAmount -= payment.spend().amount();
        if (outcome.status() == DeferredOutcome.Status.LOST) {
            lostCount++;
            lostAmount += payment.spend().amount();
            losses.addLast(new DeferredTap(payment, outcome));
            if (losses.size() > MAX_LOSSES) {
                losses.removeFirst();
            }
        }
    }

    private static byte[] encodeSeenCoins(List<Input> inputs) {
        return beginRecord(SEEN_TAG).writeList(inputs).toByteArray();
    }

    private static ByteWriter beginRecord(int tag) {
        return new ByteWriter().writeByte(VERSION).writeByte(tag);
    }
}
