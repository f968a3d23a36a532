package org.signonce.gateway.settlement;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.admission.FairShareLimiter;
import org.signonce.gateway.payment.Authorizer;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Stores, as ledger notes, which taps a terminal has accepted. Used on the event loop. */
public final class AcceptanceNotes {
    /** Separate from the limit on refunds, because every idle terminal sends a note. */
    private static final int MAX_OPEN_REQUESTS = 128;

    private static final Domain SUBJECT_DOMAIN = new Domain("gateway/acceptance");
    private static final String NOTE_TEXT = "accepted";

    private final Environment environment;
    private final NetworkId networkId;
    private final Authorizer authorizer;
    private final Supplier<SigningKey> reversalKey;
    private final LedgerClient ledger;
    private final FairShareLimiter<PublicKey> openWrites = new FairShareLimiter<>();

    /** A reversal waits for a read, so writes must not use up its limit. */
    private final FairShareLimiter<PublicKey> openReads = new FairShareLimiter<>();

    AcceptanceNotes(
            Environment environment,
            NetworkId networkId,
            Authorizer authorizer,
            Supplier<SigningKey> reversalKey,
            LedgerClient ledger) {
        this.environment = environment;
        this.networkId = networkId;
        this.authorizer = authorizer;
        this.reversalKey = reversalKey;
        this.ledger = ledger;
    }

    public void recordAcceptance(PaymentLookup tap, Consumer<CallResult<Empty>> callback) {
        serveRequest(
                tap,
                openWrites,
                callback,
                (note, reply) -> environment.offload(
                        () -> SignedOperation.sign(networkId, note, 0, reversalKey.get()),
                        signed -> ledger.submitOperation(
                                signed,
                                CallResult.forwardFailure(
                                        reply,
                                        decision -> reply.accept(
                                                decision.outcome() == Outcome.APPLIED
                                                        ? new CallResult.Success<>(Empty.INSTANCE)
                                                        : createFailure(
                                                                ErrorCode.UNAVAILABLE,
                                                                RefusalCode.REVERSAL_KEY_UNREGISTERED))))));
    }

    public void findAcceptance(PaymentLookup tap, Consumer<CallResult<Empty>> callback) {
        serveRequest(
                tap,
                openReads,
                callback,
                (note, reply) -> ledger.getMerchantQueries()
                        .getNotes(
                                note.account(),
                                List.of(note.subject()),
                                CallResult.forwardFailure(
                                        reply,
                                        texts -> reply.accept(
                                                texts.contains(note.text())
                                                        ? new CallResult.Success<>(Empty.INSTANCE)
                                                        : new CallResult.Failure<>(
                                                                ErrorCode.NOT_FOUND,
                                                                "the ledger holds no acceptance of this tap")))));
    }

    private void serveRequest(
            PaymentLookup tap,
            FairShareLimiter<PublicKey> openRequests,
            Consumer<CallResult<Empty>> callback,
            BiConsumer<Operation.AddNote, Consumer<CallResult<Empty>>> work) {
        GatewayCredential credential = tap.credential();
        if (!authorizer.canAuthenticate()) {
            callback.accept(createFailure(ErrorCode.UNAVAILABLE, RefusalCode.UNAVAILABLE));
        } else if (!authorizer.isAuthentic(credential)) {
            callback.accept(createFailure(ErrorCode.UNAUTHENTICATED, RefusalCode.UNAUTHENTICATED));
        } else if (!credential.isMerchantWide()
                && credential.terminalId() != tap.paymentId().terminalId()) {
            callback.accept(createFailure(ErrorCode.FORBIDDEN, RefusalCode.WRONG_PAYMENT_ID));
        } else if (!openRequests.tryAcquire(credential.merchant(), MAX_OPEN_REQUESTS)) {
            callback.accept(createFailure(ErrorCode.OVERLOADED, RefusalCode.OVERLOADED));
        } else {
            Hash subject = networkId.hash(SUBJECT_DOMAIN, tap.paymentId());
            work.accept(new Operation.AddNote(credential.merchant(), subject, NOTE_TEXT), result -> {
                openRequests.free(credential.merchant());
                callback.accept(result);
            });
        }
    }

    private static CallResult<Empty> createFailure(ErrorCode code, RefusalCode reason) {
        return new CallResult.Failure<>(code, reason.getDescription());
    }
}
