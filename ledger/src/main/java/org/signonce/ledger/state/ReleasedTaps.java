package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;

/**
 * Links releases, which name only coins, to the voided taps of those coins, so that such a tap has a {@code returned} event although
 * it has no certificate. All of this is in the history only, and affects no batch.
 */
public final class ReleasedTaps {
    /** A tap that no statement names is first looked for among this many of its lock's newest voided taps. */
    private static final int NEWEST_TAP_COUNT = 32;

    /** Bounds the older taps that one submission reads, because that delays the partition's other submissions. */
    private static final int MAX_SEARCHED_TAPS = 8192;

    private static final int MAX_RELEASES_PER_INPUT = 256;

    private record VoidedInput(Hash spendId, Input input) implements Encodable {
        static VoidedInput readFrom(ByteReader reader) {
            return new VoidedInput(Hash.readFrom(reader), Input.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(spendId).write(input);
        }
    }

    private final HistoryIndex index;
    private final SpendRecords spends;
    private final OpenBatch batch;

    ReleasedTaps(PartitionData data) {
        index = data.historyIndex();
        spends = data.spends();
        batch = data.batch();
    }

    /** Returns the voided taps that the applied {@code command} concerns, whose coins are all released, and that have no event yet. */
    public List<Spend> listUnrecorded(Command command) {
        Set<Hash> spendIds = new LinkedHashSet<>();
        if (command instanceof Command.RunOperations(List<SignedOperation> operations)) {
            for (SignedOperation signed : operations) {
                if (signed.operation() instanceof Operation.Reverse(Spend spend)) {
                    spendIds.add(spend.id());
                }
            }
        } else if (command instanceof Command.ReleaseCoins(List<CoinRelease> releases)) {
            releases.forEach(release -> spendIds.addAll(Releases.listNamedIds(release)));
            Map<Hash, List<Input>> rangesByLock = releases.stream()
                    .map(CoinRelease::getRange)
                    .collect(Collectors.groupingBy(Input::lockId, LinkedHashMap::new, Collectors.toList()));
            DataNotLoaded.forEach(
                    rangesByLock.values(),
                    ranges -> addCandidates(ranges, MAX_SEARCHED_TAPS / rangesByLock.size(), spendIds));
        }
        List<Spend> taps = new ArrayList<>();
        DataNotLoaded.forEach(spendIds, spendId -> {
            Spend tap = index.find(HistoryIndex.Kind.VOIDED_TAP, spendId, Spend::readFrom);
            if (tap != null && isReleased(tap) && !isRecorded(spendId)) {
                taps.add(tap);
            }
        });
        return taps;
    }

    /** Returns whether {@code event} is the late certificate of a tap whose release has already been reported. */
    public boolean isRepetition(PaymentEvent event) {
        return event.kind() == PaymentEvent.Kind.RETURNED
                && !event.voters().isEmpty()
                && isRecorded(event.spend().id());
    }

    /** Makes no lookup, so it may follow a change. */
    void addVoidedTap(Spend tap) {
        index.put(HistoryIndex.Kind.VOIDED_TAP, tap.id(), tap);
        tap.inputs()
                .forEach(input ->
                        index.put(HistoryIndex.Kind.VOIDED_INPUT, input.lockId(), new VoidedInput(tap.id(), input)));
    }

    void recordReturns(List<Spend> taps) {
        taps.forEach(tap -> index.put(HistoryIndex.Kind.RETURNED_TAP, tap.id(), _ -> {}));
        batch.addReturnedTaps(taps);
    }

    /** Adds the voided taps that overlap {@code ranges}, which are in one lock. It reads at most {@code maxCount} of the lock's. */
    private void addCandidates(List<Input> ranges, int maxCount, Set<Hash> spendIds) {
        List<VoidedInput> inputs = listVoidedInputs(ranges.getFirst().lockId(), NEWEST_TAP_COUNT);
        if (inputs.size() == NEWEST_TAP_COUNT && !coverRanges(inputs, ranges)) {
            inputs = listVoidedInputs(ranges.getFirst().lockId(), maxCount);
        }
        inputs.stream()
                .filter(voided -> ranges.stream().anyMatch(voided.input()::overlaps))
                .forEach(voided -> spendIds.add(voided.spendId()));
    }

    private List<VoidedInput> listVoidedInputs(Hash lockId, int maxCount) {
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

    private boolean isRecorded(Hash spendId) {
        return index.find(HistoryIndex.Kind.RETURNED_TAP, spendId, reader -> reader) != null;
    }

    /** Returns whether releases have consumed every coin of {@code spend}, and no certificate of it has an event. */
    private boolean isReleased(Spend spend) {
        List<LockEntry> inputLocks = new ArrayList<>();
        if (spends.resolveInputs(spend, inputLocks) != null) {
            return false;
        }
        for (int inputIndex = 0; inputIndex < inputLocks.size(); inputIndex++) {
            Input input = spend.inputs().get(inputIndex);
            long releasedAmount =
                    spends.findOverlaps(inputLocks.get(inputIndex), input, MAX_RELEASES_PER_INPUT).stream()
                            .filter(SpendHistory.SpentRange::isReleased)
                            .mapToLong(range ->
                                    Math.min(range.end(), input.end()) - Math.max(range.offset(), input.offset()))
                            .sum();
            if (releasedAmount < input.amount()) {
                return false;
            }
        }
        return spends.getAnnotation(spend, inputLocks.getFirst()).claim == null;
    }
}
