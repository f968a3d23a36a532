package org.signonce.ledger.state.reversal;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.lock.SpendHistory;
import org.signonce.ledger.state.spend.SpendRecords;
import org.signonce.ledger.state.spend.VoidedSpends;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.Input;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.crypto.Hash;

/**
 * Finds the voided spends whose coins were consumed without their own certificate. Such a spend leaves the {@link VoidedSpends}, and a
 * tap whose coins were all released gets a {@code returned} event. None of this affects a batch.
 *
 * <p>The event reveals a release, so it needs proof that the owner signed the tap: the signature itself, an operator's statement that
 * names the tap, or a gateway as the sender of its reversal. Only the {@link UnlistedTaps} need none, as in release 0.4.0.
 */
public final class ReleasedTaps {
    private static final int MAX_SPENDS_PER_COMMAND = 256;

    private final HistoryIndex index;
    private final SpendRecords spends;
    private final VoidedSpends voidedSpends;
    private final UnlistedTaps unlistedTaps;
    private final Rules rules;
    private final OpenBatch batch;

    public ReleasedTaps(PartitionData data) {
        index = data.historyIndex();
        spends = data.spends();
        voidedSpends = data.voidedSpends();
        unlistedTaps = new UnlistedTaps(index);
        rules = data.rules();
        batch = data.batch();
    }

    /** Returns the spends that the commands behind {@code work} may have finished. */
    public Set<Hash> listAffectedSpends(ReturnChecks.Work work) {
        Set<Hash> spendIds = new LinkedHashSet<>(work.spendIds());
        // A network that began with version 5 has no such taps, and saves the lookup.
        if (!rules.isVersion5(1)) {
            unlistedTaps.collectOverlaps(work.releasedRanges(), spendIds);
        }
        return spendIds;
    }

    /** Returns the commands that add the missing events of {@code spendIds}, and unlist those for which no gateway can do more. */
    public List<Command> listFinishingCommands(Collection<Hash> spendIds) {
        List<Spend> returnedTaps = new ArrayList<>();
        List<Hash> finishedIds = new ArrayList<>();
        DataNotLoaded.forEach(spendIds, spendId -> {
            VoidedSpends.Entry entry = voidedSpends.findEntry(spendId);
            if (entry != null && spends.isOpen(entry.inputs().getFirst())) {
                return;
            }
            SignedSpend listed = voidedSpends.findSpend(spendId);
            Spend spend = listed != null
                    ? listed.spend()
                    : index.find(HistoryIndex.Kind.VOIDED_TAP, spendId, Spend::readFrom);
            List<LockEntry> inputLocks = new ArrayList<>();
            if (spend == null || !isConsumed(spend, inputLocks)) {
                return;
            }
            if (spend.isMerchantPayment() && isReleased(spend, inputLocks) && !isRecorded(spendId)) {
                returnedTaps.add(spend);
            } else if (listed != null) {
                finishedIds.add(spendId);
            }
        });
        return Stream.<Command>concat(
                        returnedTaps.stream()
                                .gather(Gatherers.windowFixed(MAX_SPENDS_PER_COMMAND))
                                .map(Command.RecordReturns::new),
                        finishedIds.stream()
                                .gather(Gatherers.windowFixed(MAX_SPENDS_PER_COMMAND))
                                .map(Command.UnlistSpends::new))
                .toList();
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
        if (!batch.isVersion5()) {
            unlistedTaps.addTap(tap);
        }
    }

    public void recordReturns(List<Spend> taps) {
        for (Spend tap : taps) {
            index.put(HistoryIndex.Kind.RETURNED_TAP, tap.id(), _ -> {});
            spends.unlistSpend(tap.id());
        }
        batch.addReturnedTaps(taps);
    }

    private boolean isRecorded(Hash spendId) {
        return index.find(HistoryIndex.Kind.RETURNED_TAP, spendId, reader -> reader) != null;
    }

    /** Adds the locks of {@code spend} to {@code inputLocks}, and returns whether it is valid and has no open coin. */
    private boolean isConsumed(Spend spend, List<LockEntry> inputLocks) {
        return spends.resolveInputs(spend, inputLocks) == null && !hasOpenCoins(spend, inputLocks);
    }

    /** Returns whether a coin of {@code spend} is unconsumed. After the fallback time, only its reclaim can consume it. */
    private boolean hasOpenCoins(Spend spend, List<LockEntry> inputLocks) {
        return IntStream.range(0, inputLocks.size()).anyMatch(inputIndex -> {
            LockEntry lock = inputLocks.get(inputIndex);
            return lock.isLive()
                    && batch.getTimeMillis() <= lock.terms().fallbackTimeMillis()
                    && !spends.findUnspentRanges(lock, spend.inputs().get(inputIndex))
                            .isEmpty();
        });
    }

    /** Returns whether releases have consumed every coin of {@code spend}, and no certificate of it has an event. */
    private boolean isReleased(Spend spend, List<LockEntry> inputLocks) {
        for (int inputIndex = 0; inputIndex < inputLocks.size(); inputIndex++) {
            Input input = spend.inputs().get(inputIndex);
            long releasedAmount = spends.findOverlaps(inputLocks.get(inputIndex), input, Integer.MAX_VALUE).stream()
                    .filter(SpendHistory.SpentRange::isReleased)
                    .mapToLong(range -> Math.min(range.end(), input.end()) - Math.max(range.offset(), input.offset()))
                    .sum();
            if (releasedAmount < input.amount()) {
                return false;
            }
        }
        return spends.getAnnotation(spend, inputLocks.getFirst()).claim == null;
    }
}
