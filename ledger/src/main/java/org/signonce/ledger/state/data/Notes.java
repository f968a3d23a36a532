package org.signonce.ledger.state.data;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.api.ledger.NoteQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** The texts that merchants attach to taps, refunds and payouts. They are in the history only, and affect no batch. */
public record Notes(NetworkId networkId, PartitionData data) {
    private static final Domain KEY_DOMAIN = new Domain("ledger/note");

    public Outcome addNote(PublicKey signer, Operation.AddNote note) {
        if (!signer.equals(data.acquirers().findKey(note.account()))) {
            return Outcome.UNAUTHORIZED;
        }
        String storedText = findText(note.account(), note.subject());
        if (!storedText.isEmpty()) {
            return storedText.equals(note.text()) ? Outcome.APPLIED : Outcome.ALREADY_REGISTERED;
        }
        if (!hasNotes(note.account())) {
            data.historyIndex()
                    .put(HistoryIndex.Kind.ACCOUNT_WITH_NOTES, note.account().point(), _ -> {});
        }
        data.historyIndex()
                .put(
                        HistoryIndex.Kind.NOTE,
                        computeKey(note.account(), note.subject()),
                        writer -> writer.writeString(note.text()));
        return Outcome.APPLIED;
    }

    public void prefetchNote(Operation.AddNote note) {
        hasNotes(note.account());
        findText(note.account(), note.subject());
    }

    public List<String> findTexts(NoteQuery query) {
        return hasNotes(query.account())
                ? DataNotLoaded.mapEach(query.subjects(), subject -> findText(query.account(), subject))
                : Collections.nCopies(query.subjects().size(), "");
    }

    private boolean hasNotes(PublicKey account) {
        return data.historyIndex().find(HistoryIndex.Kind.ACCOUNT_WITH_NOTES, account.point(), reader -> reader)
                != null;
    }

    public String findText(PublicKey account, Hash subject) {
        String text = data.historyIndex()
                .find(
                        HistoryIndex.Kind.NOTE,
                        computeKey(account, subject),
                        reader -> reader.readString("note", Operation.AddNote.MAX_BYTES));
        return Objects.requireNonNullElse(text, "");
    }

    private Hash computeKey(PublicKey account, Hash subject) {
        return networkId.hash(KEY_DOMAIN, account.point(), subject);
    }
}
