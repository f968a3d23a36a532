package org.signonce.ledger.state.operation;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.store.HistoryIndex;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** The decision on the first funding of each signer and request ID. */
public record FundingRequests(NetworkId networkId, HistoryIndex index) {
    private static final Domain KEY_DOMAIN = new Domain("ledger/funding-request");

    private record FirstFunding(Decision decision, long amount) implements Encodable {
        static FirstFunding readFrom(ByteReader reader) {
            return new FirstFunding(Decision.readFrom(reader), reader.readVarint());
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(decision).writeVarint(amount);
        }
    }

    public void prefetchRequest(SignedOperation signed, Operation.FundRequest request) {
        index.prefetch(
                HistoryIndex.Kind.OPERATION, unwrapFunding(signed, request).id());
        index.prefetch(HistoryIndex.Kind.OPERATION, computeKey(signed, request));
    }

    /** {@code runner} decides a funding once, and repeats its decision afterward. */
    Decision runRequest(
            SignedOperation signed, Operation.FundRequest request, Function<SignedOperation, Decision> runner) {
        SignedOperation funding = unwrapFunding(signed, request);
        long amount = request.funding().getTotalAmount();
        Hash key = computeKey(signed, request);
        FirstFunding first = index.find(HistoryIndex.Kind.OPERATION, key, FirstFunding::readFrom);
        if (first == null) {
            Decision decision = runner.apply(funding);
            index.put(HistoryIndex.Kind.OPERATION, key, new FirstFunding(decision, amount));
            return decision;
        }
        Decision own = findDecision(funding);
        if (own != null) {
            return own;
        }
        if (first.amount() != amount) {
            return new Decision(Outcome.REFERENCE_REUSED, first.decision().height());
        }
        return first.decision().outcome().isRefusal()
                ? first.decision()
                : new Decision(Outcome.ALREADY_REGISTERED, first.decision().height());
    }

    private @Nullable Decision findDecision(SignedOperation funding) {
        return index.find(HistoryIndex.Kind.OPERATION, funding.id(), Decision::readFrom);
    }

    /** The signature of {@code signed} covers every field of the result. */
    private SignedOperation unwrapFunding(SignedOperation signed, Operation.FundRequest request) {
        return SignedOperation.attachSignature(
                networkId, signed.signer(), signed.nonce(), request.funding(), signed.signature());
    }

    private Hash computeKey(SignedOperation signed, Operation.FundRequest request) {
        return networkId.hash(
                KEY_DOMAIN, new ByteWriter().write(signed.signer()).write(request.sharedId()));
    }
}
