package org.signonce.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PayoutTransfers;
import org.signonce.protocol.api.ledger.AccountDetails;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.runtime.Environment;

/**
 * Submits the transfers that a merchant has signed with its account key, which the acquirer never has. The ledger stores the
 * payout's digest before the first transfer, so one {@code payout_id} never pays two different lists. It stores a refusal in the
 * same note, so no delayed or replayed copy of a refused payout pays.
 */
record PayoutHandler(
        Environment environment,
        NetworkId networkId,
        LedgerClient ledger,
        MerchantNotes notes,
        MerchantLimiter limiter) {

    private static final List<String> TRANSFER_FIELDS = List.of("recipient", "amount", "signature");
    private static final ApiError ID_REUSED = new ApiError(
            409,
            "payout_id_reused",
            "an earlier payout has this payout_id and other transfers; nothing was paid. A new payout needs a new ID",
            "payout_id",
            false);

    private static final ApiError ID_REFUSED = new ApiError(
            409,
            "payout_id_reused",
            "an invalid request had this payout_id, which stays refused; nothing was paid. Sign the payout under a new ID",
            "payout_id",
            false);

    private static final String INVALID_NOTE_TEXT = "invalid";

    private record Payout(String id, List<SignedOperation> transfers, long totalAmount, Operation.AddNote note) {
        Operation.AddNote createRefusalNote() {
            return new Operation.AddNote(note.account(), note.subject(), "refused " + note.text());
        }
    }

    private record TransferView(PublicKey recipient, long amount, String status, Hash reference, long height) {}

    private record PayoutView(
            String payoutId, String status, long paidAmount, boolean repeated, List<TransferView> transfers) {}

    /** Parses the request off the event loop, because each transfer costs two curve operations. */
    Consumer<Exchange> preparePayout(ApiRequest request) {
        return limiter.limitAction(
                request.requireMerchant(),
                exchange -> environment.offload(() -> prepareStep(request, exchange), Runnable::run));
    }

    private Runnable prepareStep(ApiRequest request, Exchange exchange) {
        PublicKey merchant = request.requireMerchant();
        try {
            Payout payout = parsePayout(merchant, request.parseBody(List.of("payout_id", "transfers")));
            // The balance is read before the digest, which a concurrent copy of this request stores before it debits.
            return () -> ledger.getAccountDetails(
                    payout.note().account(),
                    AccountHandlers.forwardFailure(exchange, account -> startPayout(exchange, payout, account)));
        } catch (ApiException exception) {
            String payoutId = Parameters.findScalarText(request.body().get(), "payout_id");
            if (payoutId == null) {
                return () -> exchange.sendError(exception
                        .getError()
                        .appendMessage("Signed transfers stay valid, so repeat the request with their payout_id"));
            }
            return () -> refuseInvalidPayout(exchange, merchant, payoutId, exception.getError());
        }
    }

    /** Each transfer has its own signature, so anyone could correct the list by omitting rows. No list may use {@code payoutId} again. */
    private void refuseInvalidPayout(Exchange exchange, PublicKey merchant, String payoutId, ApiError error) {
        Hash subject = PayoutTransfers.createSubject(PayoutTransfers.computeNonce(networkId, payoutId));
        notes.storeNote(
                exchange,
                new Operation.AddNote(merchant, subject, INVALID_NOTE_TEXT),
                error.appendMessage("The answer to an earlier request with this payout_id still applies"),
                () -> exchange.sendError(
                        error.appendMessage(
                                "Nothing was paid, and this payout_id stays refused; sign the corrected payout under a new ID")));
    }

    private Payout parsePayout(PublicKey merchant, Parameters body) {
        String payoutId = body.getText("payout_id");
        long nonce = PayoutTransfers.computeNonce(networkId, payoutId);
        Map<PublicKey, SignedOperation> transfers = new LinkedHashMap<>();
        long totalAmount = 0;
        for (JsonNode item : body.getArray("transfers", PayoutTransfers.MAX_COUNT)) {
            var fields = new Parameters(item, TRANSFER_FIELDS);
            var transfer =
                    new Operation.Transfer(fields.parseString("recipient", PublicKey::fromHex), fields.getAmount());
            Signature signature = fields.parseString(
                    "signature",
                    hex -> Codec.of(Signature::readFrom)
                            .decode(networkId, HexFormat.of().parseHex(hex)));
            SignedOperation signed = SignedOperation.attachSignature(networkId, merchant, nonce, transfer, signature);
            if (!merchant.verify(signed.id(), signature)) {
                throw ApiException.ofInvalidParameter(
                        "signature",
                        "of the transfer to %s must be that of %s by the merchant's key"
                                .formatted(transfer.payee(), signed.id()));
            }
            if (transfers.put(transfer.payee(), signed) != null) {
                throw ApiException.ofInvalidParameter(
                        "recipient", "%s occurs twice; add its amounts".formatted(transfer.payee()));
            }
            totalAmount += transfer.amount();
        }
        var note = new Operation.AddNote(
                merchant,
                PayoutTransfers.createSubject(nonce),
                PayoutTransfers.computeDigest(networkId, transfers.values()));
        return new Payout(payoutId, List.copyOf(transfers.values()), totalAmount, note);
    }

    private void startPayout(Exchange exchange, Payout payout, AccountDetails account) {
        Operation.AddNote note = payout.note();
        Consumer<List<String>> onDigest = stored -> {
            ApiError idError = MerchantIds.findError("payout_id", payout.id());
            if (idError != null
                    && (stored.getFirst().isEmpty() || stored.getFirst().equals(INVALID_NOTE_TEXT))) {
                refuseInvalidPayout(exchange, note.account(), payout.id(), idError);
            } else if (stored.getFirst().isEmpty()) {
                decidePayout(exchange, payout, account);
            } else if (stored.getFirst().equals(note.text())) {
                submitTransfers(exchange, payout, /* isRepeated= */ true);
            } else if (stored.getFirst().equals(payout.createRefusalNote().text())) {
                sendShortage(exchange, "the balance did not cover this payout when it first arrived");
            } else {
                exchange.sendError(stored.getFirst().equals(INVALID_NOTE_TEXT) ? ID_REFUSED : ID_REUSED);
            }
        };
        ledger.getMerchantQueries()
                .getNotes(note.account(), List.of(note.subject()), AccountHandlers.forwardFailure(exchange, onDigest));
    }

    /** The ledger's refusal of a transfer is permanent, so a payout that the balance does not cover is not submitted. */
    private void decidePayout(Exchange exchange, Payout payout, AccountDetails account) {
        boolean isFunded = account.getAvailableAmount() >= payout.totalAmount();
        Consumer<Decision> onDecided = decision -> {
            if (decision.outcome() == Outcome.ALREADY_REGISTERED) {
                startPayout(exchange, payout, account);
            } else if (decision.outcome().isRefusal()) {
                exchange.sendError(ApiError.ofRefusal(RefusalCode.REVERSAL_KEY_UNREGISTERED));
            } else if (isFunded) {
                submitTransfers(exchange, payout, /* isRepeated= */ false);
            } else {
                sendShortage(exchange, describeShortage(payout, account));
            }
        };
        notes.settlements()
                .addNote(
                        isFunded ? payout.note() : payout.createRefusalNote(),
                        AccountHandlers.forwardFailure(exchange, onDecided));
    }

    private String describeShortage(Payout payout, AccountDetails account) {
        String message = "the payout needs %d, and %d is available"
                .formatted(payout.totalAmount(), account.getAvailableAmount());
        if (account.reservedAmount() > 0) {
            message += ". Another %d is reserved for refunds; the next part of it becomes available at %s"
                    .formatted(
                            account.reservedAmount(),
                            account.nextReleaseHeight() == 0
                                    ? "the end of the reversal window that follows the acquirer's key rotation"
                                    : SettlementReport.formatBatchTime(
                                            ledger.getRouting().directory().parameters(), account.nextReleaseHeight()));
        }
        return message;
    }

    private static void sendShortage(Exchange exchange, String cause) {
        String message = "nothing was paid: %s. This payout_id stays refused; use a new one once the balance suffices"
                .formatted(cause);
        exchange.sendError(
                new ApiError(409, RefusalCode.INSUFFICIENT_FUNDS.getExternalName(), message, "transfers", false));
    }

    /** The notes precede the transfers, so that no report lacks them. A repeated payout may have them although the key is now refused. */
    private void submitTransfers(Exchange exchange, Payout payout, boolean isRepeated) {
        List<Operation.AddNote> transferNotes = PayoutNotes.createNotes(payout.id(), payout.transfers());
        Consumer<List<Decision>> onDecided = decisions -> {
            List<Hash> refusedSubjects = IntStream.range(0, decisions.size())
                    .filter(index -> decisions.get(index).outcome() != Outcome.APPLIED)
                    .mapToObj(index -> transferNotes.get(index).subject())
                    .toList();
            notes.fetchTexts(exchange, payout.note().account(), refusedSubjects, stored -> {
                if (stored.textsBySubject().keySet().containsAll(refusedSubjects)) {
                    runTransfers(exchange, payout, isRepeated);
                } else {
                    exchange.sendError(ApiError.ofRefusal(RefusalCode.REVERSAL_KEY_UNREGISTERED));
                }
            });
        };
        notes.settlements().addNotes(transferNotes, AccountHandlers.forwardFailure(exchange, onDecided));
    }

    private void runTransfers(Exchange exchange, Payout payout, boolean isRepeated) {
        ledger.submitOperations(payout.transfers(), AccountHandlers.forwardFailure(exchange, decisions -> {
            List<TransferView> views = new ArrayList<>();
            long paidAmount = 0;
            for (Decision decision : decisions) {
                SignedOperation signed = payout.transfers().get(views.size());
                var transfer = (Operation.Transfer) signed.operation();
                boolean isPaid = !decision.outcome().isRefusal();
                paidAmount += isPaid ? transfer.amount() : 0;
                String status = isPaid ? "paid" : decision.outcome().getExternalName();
                views.add(
                        new TransferView(transfer.payee(), transfer.amount(), status, signed.id(), decision.height()));
            }
            exchange.sendJson(new PayoutView(
                    payout.id(),
                    paidAmount == payout.totalAmount() ? "paid" : "incomplete",
                    paidAmount,
                    isRepeated,
                    views));
        }));
    }
}
