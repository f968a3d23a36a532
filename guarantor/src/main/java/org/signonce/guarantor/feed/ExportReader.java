package org.signonce.guarantor.feed;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.KeyRange;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.SettledRange;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/** Extracts the spent coins of one key range from the exports of one ledger partition's sealed batches. */
final class ExportReader {
    private static final int SPEND_ENTRY_TAG = 1;
    private static final int RELEASE_ENTRY_TAG = 24;

    /**
     * @param ranges their fallback times are upper bounds
     * @param nextCursor 0 after the last page of the batch
     */
    record Page(List<SettledRange> ranges, int nextCursor) {}

    private final Environment environment;
    private final NetworkParameters parameters;
    private final LedgerClient ledger;
    private final int partition;
    private final KeyRange keys;

    ExportReader(Environment environment, NetworkDirectory directory, int partition, KeyRange keys) {
        this.environment = environment;
        this.parameters = directory.parameters();
        this.ledger = new LedgerClient(environment, directory, Duration.ZERO);
        this.partition = partition;
        this.keys = keys;
    }

    /** Returns the first batch with a spend of a lock that may be live in batch {@code height}. */
    long getOldestRelevantHeight(long height) {
        return Math.max(1, height - getMaxLockHeights());
    }

    void readPage(long height, int cursor, List<Integer> committeeIds, Consumer<CallResult<Page>> callback) {
        ledger.exportBatch(
                partition,
                height,
                cursor,
                result -> environment.offload(
                        () -> {
                            try {
                                return result.map(page -> new Page(
                                        new ByteReader(parameters.networkId(), page.entries())
                                                .readFully(entries -> extractRanges(height, entries, committeeIds)),
                                        page.nextCursor()));
                            } catch (DecodeException exception) {
                                return new CallResult.Failure<Page>(
                                        ErrorCode.MALFORMED,
                                        "invalid export of height=%d: %s".formatted(height, exception.getMessage()));
                            }
                        },
                        callback));
    }

    /** The ledger creates no lock whose fallback time is more than two lifetimes ahead. */
    private long getMaxLockHeights() {
        return 2 * Math.ceilDiv(parameters.lockLifetimeMillis(), parameters.batchIntervalMillis()) + 2;
    }

    /** All inputs of a claim count as spent: it or the spends that it overlaps have consumed them. */
    private List<SettledRange> extractRanges(long height, ByteReader entries, List<Integer> committeeIds) {
        long maxFallbackTimeMillis = parameters.getBatchTimeMillis(height + getMaxLockHeights());
        List<SettledRange> ranges = new ArrayList<>();
        while (entries.getRemaining() > 0) {
            ByteReader entry = new ByteReader(parameters.networkId(), entries.readBytes("entry", Integer.MAX_VALUE));
            int tag = entry.readByte();
            if (tag == RELEASE_ENTRY_TAG) {
                ranges.addAll(readReleasedRanges(entry, committeeIds, maxFallbackTimeMillis));
            }
            if (tag != SPEND_ENTRY_TAG) {
                continue;
            }
            // The outcome and the voter mask precede the spend.
            entry.skip(1);
            MemberSet.readFrom(entry);
            Spend spend = Spend.readFrom(entry);
            if (committeeIds.contains(spend.committeeId()) && keys.contains(spend.partitionKey())) {
                for (Input input : spend.inputs()) {
                    LockReference lock = new LockReference(
                            spend.partitionKey(),
                            input.lockId().word0(),
                            input.lockId().word1());
                    ranges.add(new SettledRange(spend.id(), lock, maxFallbackTimeMillis, input.offset(), input.end()));
                }
            }
        }
        return ranges;
    }

    private List<SettledRange> readReleasedRanges(
            ByteReader entry, List<Integer> committeeIds, long maxFallbackTimeMillis) {
        Hash lockId = Hash.readFrom(entry);
        int committeeId = Committee.readId(entry);
        long partitionKey = PartitionKey.compute(parameters.networkId(), committeeId, PublicKey.readFrom(entry));
        if (!committeeIds.contains(committeeId) || !keys.contains(partitionKey)) {
            return List.of();
        }
        LockReference lock = new LockReference(partitionKey, lockId.word0(), lockId.word1());
        IntervalSet coins = IntervalSet.readFrom(entry);
        return IntStream.range(0, coins.getIntervalCount())
                .mapToObj(index -> new SettledRange(
                        Statement.RELEASED, lock, maxFallbackTimeMillis, coins.getStart(index), coins.getEnd(index)))
                .toList();
    }
}
