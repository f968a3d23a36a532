package org.signonce.ledger.state;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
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
    /** A tap that no statement names is looked for among this many of its lock's newest voided taps. */
    private static final int MAX_UNNAMED_TAPS = 32;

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
            DataNotLoaded.forEach(releases, release -> addCandidates(release, spendIds));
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

    private void addCandidates(CoinRelease release, Set<Hash> spendIds) {
        spendIds.addAll(Releases.listNamedIds(release));
        Input range = release.getRange();
        for (VoidedInput voided : index.listValues(
                HistoryIndex.Kind.VOIDED_INPUT, range.lockId(), MAX_UNNAMED_TAPS, VoidedInput::readFrom)) {
            if (voided.input().overlaps(range)) {
                spendIds.add(voided.spendId());
            }
        }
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
