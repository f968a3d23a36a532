package org.signonce.ledger.state.reversal;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * The taps that were voided under rules version 4, and so are not in the {@link VoidedSpends}. The history indexes them by lock, and
 * this searches them as release 0.4.0 does.
 */
record UnlistedTaps(HistoryIndex index) {
    /** A tap is first looked for among this many of its lock's newest voided taps. */
    private static final int NEWEST_TAP_COUNT = 32;

    /** Bounds the older taps that one submission reads, because that delays the partition's other submissions. */
    private static final int MAX_SEARCHED_TAPS = 8192;

    private record VoidedInput(Hash spendId, Input input) implements Encodable {
        static VoidedInput readFrom(ByteReader reader) {
            return new VoidedInput(Hash.readFrom(reader), Input.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(spendId).write(input);
        }
    }

    /** Makes no lookup, so it may follow a change. */
    void addTap(Spend tap) {
        for (Input input : tap.inputs()) {
            index.put(HistoryIndex.Kind.VOIDED_INPUT, input.lockId(), new VoidedInput(tap.id(), input));
        }
    }

    /** Adds the taps that overlap one of {@code releasedRanges} to {@code spendIds}. */
    void collectOverlaps(List<Input> releasedRanges, Set<Hash> spendIds) {
        Map<Hash, List<Input>> rangesByLock = releasedRanges.stream()
                .collect(Collectors.groupingBy(Input::lockId, LinkedHashMap::new, Collectors.toList()));
        DataNotLoaded.forEach(rangesByLock.values(), ranges -> {
            Hash lockId = ranges.getFirst().lockId();
            List<VoidedInput> inputs = listInputs(lockId, NEWEST_TAP_COUNT);
            if (inputs.size() == NEWEST_TAP_COUNT && !coverRanges(inputs, ranges)) {
                inputs = listInputs(lockId, MAX_SEARCHED_TAPS / rangesByLock.size());
            }
            inputs.stream()
                    .filter(voided -> ranges.stream().anyMatch(voided.input()::overlaps))
                    .forEach(voided -> spendIds.add(voided.spendId()));
        });
    }

    private List<VoidedInput> listInputs(Hash lockId, int maxCount) {
        return index.listValues(HistoryIndex.Kind.VOIDED_INPUT, lockId, maxCount, VoidedInput::readFrom);
    }

    private static boolean coverRanges(List<VoidedInput> inputs, List<Input> ranges) {
        IntervalSet coins = IntervalSet.EMPTY;
        for (VoidedInput voided : inputs) {
            coins = coins.add(voided.input().offset(), voided.input().end());
        }
        IntervalSet voidedCoins = coins;
        return ranges.stream().allMatch(range -> voidedCoins.contains(range.offset(), range.end()));
    }
}
