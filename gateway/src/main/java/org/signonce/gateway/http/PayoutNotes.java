package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.MovementReader;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The notes from which a report names the recipient and the {@code payout_id} of a transfer, whose movement has only the ID of its
 * operation. Each transfer's note has its recipient and its nonce, and the note of that nonce has the {@code payout_id}.
 */
final class PayoutNotes {
    private static final int TRANSFER_TAG = 14;
    private static final int PAYOUT_ID_TAG = 22;
    private static final Pattern TRANSFER_TEXT = Pattern.compile("(\\p{XDigit}{64}) (\\p{XDigit}{16})");

    record Transfer(String recipient, @Nullable String payoutId) {}

    private PayoutNotes() {}

    /** {@code transfers} are those of one payout, and so have one signer and one nonce. */
    static List<Operation.AddNote> createNotes(String payoutId, List<SignedOperation> transfers) {
        PublicKey merchant = transfers.getFirst().signer();
        long nonce = transfers.getFirst().nonce();
        List<Operation.AddNote> notes = new ArrayList<>();
        notes.add(new Operation.AddNote(merchant, createIdSubject(nonce), payoutId));
        for (SignedOperation signed : transfers) {
            PublicKey recipient = ((Operation.Transfer) signed.operation()).payee();
            notes.add(new Operation.AddNote(
                    merchant,
                    createTransferSubject(signed.id()),
                    recipient + " " + HexFormat.of().toHexDigits(nonce)));
        }
        return notes;
    }

    /** Passes the payout transfers among {@code items} to {@code callback}, by the reference of their movement. */
    static void findTransfers(
            MerchantNotes notes,
            Exchange exchange,
            PublicKey merchant,
            List<MovementReader.Item> items,
            Consumer<Map<Hash, Transfer>> callback) {
        List<Hash> operationIds = items.stream()
                .map(MovementReader.Item::movement)
                .filter(movement -> movement.kind() == AccountMovement.Kind.TRANSFER_SENT)
                .map(AccountMovement::reference)
                .toList();
        List<Hash> subjects =
                operationIds.stream().map(PayoutNotes::createTransferSubject).toList();
        notes.fetchTexts(exchange, merchant, subjects, transferTexts -> {
            Map<Hash, Matcher> fieldsByOperation = new HashMap<>();
            for (Hash operationId : operationIds) {
                Matcher fields = TRANSFER_TEXT.matcher(
                        transferTexts.textsBySubject().getOrDefault(createTransferSubject(operationId), ""));
                if (fields.matches()) {
                    fieldsByOperation.put(operationId, fields);
                }
            }
            List<Hash> idSubjects = fieldsByOperation.values().stream()
                    .map(PayoutNotes::getIdSubject)
                    .distinct()
                    .toList();
            notes.fetchTexts(exchange, merchant, idSubjects, idTexts -> {
                Map<Hash, Transfer> transfers = new HashMap<>();
                fieldsByOperation.forEach((operationId, fields) -> transfers.put(
                        operationId,
                        new Transfer(fields.group(1), idTexts.textsBySubject().get(getIdSubject(fields)))));
                callback.accept(transfers);
            });
        });
    }

    private static Hash getIdSubject(Matcher transferFields) {
        return createIdSubject(HexFormat.fromHexDigitsToLong(transferFields.group(2)));
    }

    private static Hash createIdSubject(long nonce) {
        return new Hash(PAYOUT_ID_TAG, nonce, 0, 0);
    }

    private static Hash createTransferSubject(Hash operationId) {
        return new Hash(TRANSFER_TAG, operationId.word0(), operationId.word1(), operationId.word2());
    }
}
