package org.signonce.ledger.state.hold;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.state.account.ReturnBalances;
import org.signonce.ledger.state.acquirer.Acquirers;
import org.signonce.ledger.state.batch.Entries;
import org.signonce.ledger.state.batch.OpenBatch;
import org.signonce.ledger.state.batch.StoredMovement;
import org.signonce.ledger.state.command.PartitionSetup;
import org.signonce.ledger.state.command.Rules;
import org.signonce.ledger.state.data.AccountAuthority;
import org.signonce.ledger.state.data.PartitionData;
import org.signonce.ledger.state.lock.LockEntry;
import org.signonce.ledger.state.spend.SpendAnnotation;
import org.signonce.ledger.state.spend.SpendRecords;
import org.signonce.ledger.store.HistoryFile;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.ledger.store.LongTable;
import org.signonce.ledger.store.RowIndex;
import org.signonce.protocol.Capture;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Opens, captures, cancels and expires holds. The amount of an open hold stays in its owner's partition and belongs to no account, so
 * closing it needs no other partition and can never be a debt. Only an open hold can be closed, which makes its money move once.
 */
public final class Holds {
    /** Bounds one step of a mass expiry, so that submissions and queries run between the steps. */
    public static final int EXPIRIES_PER_STEP = 1024;

    private final NetworkParameters parameters;
    private final HistoryFile history;
    private final HistoryIndex historyIndex;
    private final OpenBatch batch;
    private final Rules rules;
    private final SpendRecords spends;
    private final ReturnBalances returns;
    private final Acquirers acquirers;
    private final AccountAuthority authority;
    private final HoldTable table;
    private final ByteWriter scratch = new ByteWriter();
    private long heldTotal;

    public Holds(PartitionSetup setup, PartitionData data, HistoryFile history) {
        this.history = history;
        parameters = setup.routing().directory().parameters();
        historyIndex = data.historyIndex();
        batch = data.batch();
        rules = data.rules();
        spends = data.spends();
        returns = data.returns();
        acquirers = data.acquirers();
        authority = new AccountAuthority(data);
        table = new HoldTable(setup.hashSeed());
    }

    public long getHeldTotal() {
        return heldTotal;
    }

    public int getOpenCount() {
        return table.getOpenCount();
    }

    /** Returns whether {@code certificate}, the decision on {@code spend}, opens or has opened a hold. */
    public boolean isHeld(Spend spend, @Nullable Decision certificate) {
        return spend.isHold()
                && certificate != null
                && certificate.outcome() == Outcome.SETTLED
                && rules.isVersion5(certificate.height());
    }

    /** Takes the coins that the certificate of {@code spend} has just consumed. */
    public void openHold(Spend spend) {
        long batchCount = Math.ceilDiv(spend.paymentId().getHoldSeconds() * 1000L, parameters.batchIntervalMillis());
        table.addHold(spend.id(), history.append(scratch.reset().write(spend)), batch.getHeight() + batchCount);
        heldTotal += spend.amount();
    }

    /** Returns null unless a certificate has opened a hold for {@code spend}. It reads no history for an open one. */
    public @Nullable HoldRecord findRecord(Spend spend) {
        if (!spend.isHold()) {
            return null;
        }
        int row = table.findRow(spend.id());
        return row == RowIndex.NO_ROW
                ? historyIndex.find(HistoryIndex.Kind.CLOSED_HOLD, spend.id(), HoldRecord::readFrom)
                : HoldRecord.ofUncaptured(HoldState.OPEN, table.getExpiryHeight(row));
    }

    /** Closes all open taps of {@code capture}, or none. The first tap alone tells whether the hold is still open. */
    public Decision captureHold(PublicKey signer, Capture capture) {
        if (!authority.mayActFor(signer, capture.getHold().payee().key())) {
            return batch.decide(Outcome.UNAUTHORIZED);
        }
        HoldRecord first = null;
        List<Spend> openTaps = new ArrayList<>(capture.taps().size());
        long openAmount = 0;
        for (Spend tap : capture.taps()) {
            HoldRecord record = findRecordOrVoidance(tap);
            if (record == null && !hasCertificate(tap)) {
                return batch.decide(Outcome.NOT_SETTLED);
            }
            if (first == null) {
                first = record;
                Decision earlier = first == null ? batch.decide(Outcome.NOT_HELD) : decideIfClosed(first, capture);
                if (earlier != null) {
                    return earlier;
                }
            }
            if (record != null && record.isOpen()) {
                openTaps.add(tap);
                openAmount += tap.amount();
            }
        }
        if (capture.amount() > openAmount) {
            return batch.decide(Outcome.LIMIT_EXCEEDED);
        }
        closeTaps(openTaps, capture);
        return switch (Objects.requireNonNull(first).state()) {
            case OPEN -> batch.decide(Outcome.APPLIED);
            case CAPTURED, CANCELED -> new Decision(Outcome.APPLIED, first.height());
            case EXPIRED -> new Decision(Outcome.ALREADY_EXPIRED, first.height());
        };
    }

    /** Requires that the hold is open. */
    public void cancelHold(Spend spend) {
        closeHold(spend, HoldRecord.ofUncaptured(HoldState.CANCELED, batch.getHeight()));
    }

    public boolean hasDueHolds() {
        return !table.listDueRows(batch.getHeight(), 1).isEmpty();
    }

    /** Expires some of the holds that are due in the open batch, which is about to close. Those of {@code extendedPayees} last at least until the next. */
    public void expireHolds(Set<PublicKey> extendedPayees) {
        long height = batch.getHeight();
        for (Spend spend : readDueSpends()) {
            // Without a reversal key nobody can capture, so holds last as long as the acquirer's reserves.
            long extendedHeight = acquirers.predictReleaseHeight(spend.payee().key(), height);
            if (extendedHeight == height
                    && extendedPayees.contains(spend.payee().key())) {
                // This partition learns the end of the extension after this batch has closed.
                table.postponeExpiry(table.findRow(spend.id()), height + 1);
            } else if (extendedHeight == height) {
                closeHold(spend, HoldRecord.ofUncaptured(HoldState.EXPIRED, height));
            } else {
                // An extension that awaits its rotation lasts for at least one more reversal window.
                table.postponeExpiry(
                        table.findRow(spend.id()),
                        extendedHeight > 0 ? extendedHeight : Math.max(height + 1, batch.getWindowEndHeight()));
            }
        }
    }

    /** Returns the spends that the next {@link #expireHolds} examines. */
    public List<Spend> readDueSpends() {
        return DataNotLoaded.mapEach(
                table.listDueRows(batch.getHeight(), EXPIRIES_PER_STEP),
                row -> new ByteReader(parameters.networkId(), history.read(table.getSpendPointer(row)))
                        .readFully(Spend::readFrom));
    }

    /** Loads what {@link #captureHold} reads. */
    public void prefetchCapture(Capture capture) {
        DataNotLoaded.forEach(capture.taps(), tap -> {
            if (findRecordOrVoidance(tap) == null) {
                hasCertificate(tap);
            }
        });
    }

    public LongTable getTable() {
        return table.getTable();
    }

    public void save(ByteWriter writer) {
        table.save(writer.writeVarint(heldTotal));
    }

    /** Requires that the table is restored. */
    public void restore(ByteReader reader) {
        heldTotal = reader.readVarint();
        table.restore(reader);
    }

    /** Returns null if {@code capture} may close the open taps. A cancellation does so after an expiry too, for the increments. */
    private @Nullable Decision decideIfClosed(HoldRecord first, Capture capture) {
        return switch (first.state()) {
            case OPEN -> null;
            case CANCELED -> capture.amount() == 0 ? null : batch.decide(Outcome.HOLD_CANCELED);
            case EXPIRED -> capture.amount() == 0 ? null : batch.decide(Outcome.HOLD_EXPIRED);
            case CAPTURED -> {
                if (!first.captureId().equals(capture.captureId())) {
                    yield batch.decide(Outcome.HOLD_CAPTURED);
                }
                yield first.hasParametersOf(capture)
                        ? new Decision(Outcome.APPLIED, first.height())
                        : batch.decide(Outcome.CAPTURE_ID_REUSED);
            }
        };
    }

    /** A tap that was reversed without having opened a hold counts as canceled. */
    private @Nullable HoldRecord findRecordOrVoidance(Spend tap) {
        HoldRecord record = findRecord(tap);
        if (record != null) {
            return record;
        }
        SpendAnnotation annotation = spends.findAnnotation(tap.id());
        Decision reversal = annotation == null ? null : annotation.reversal;
        return reversal == null ? null : HoldRecord.ofUncaptured(HoldState.CANCELED, reversal.height());
    }

    private boolean hasCertificate(Spend tap) {
        List<LockEntry> inputLocks = new ArrayList<>();
        return spends.resolveInputs(tap, inputLocks) == null
                && spends.findCertificateDecision(
                                tap, inputLocks.getFirst(), spends.getAnnotation(tap, inputLocks.getFirst()))
                        != null;
    }

    private void closeTaps(List<Spend> openTaps, Capture capture) {
        long remainingAmount = capture.amount();
        for (Spend tap : openTaps) {
            long amount = Math.min(remainingAmount, tap.amount());
            remainingAmount -= amount;
            if (amount == 0) {
                cancelHold(tap);
            } else {
                closeHold(tap, HoldRecord.ofCaptured(batch.getHeight(), amount, capture));
            }
        }
    }

    private void closeHold(Spend spend, HoldRecord record) {
        table.removeHold(table.findRow(spend.id()));
        heldTotal -= spend.amount();
        historyIndex.put(HistoryIndex.Kind.CLOSED_HOLD, spend.id(), record);
        batch.addEntry(Entries.encodeHoldClosure(record.state(), record.capturedAmount(), spend));
        if (record.capturedAmount() > 0) {
            var movement =
                    new AccountMovement(AccountMovement.Kind.CAPTURE, record.capturedAmount(), spend.id(), spend);
            batch.creditAccount(spend.payee().key(), new StoredMovement.Inline(movement), batch.getWindowEndHeight());
        }
        long returnedAmount = record.getReturnedAmount(spend);
        if (returnedAmount > 0) {
            returns.returnCoins(
                    spend.owner(),
                    spend.committeeId(),
                    AccountMovement.of(AccountMovement.Kind.RETURNED_SPEND, returnedAmount, spend.id()));
        }
    }
}
