package org.signonce.protocol.deferred;

import java.util.List;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The methods that serve offline terminals. See docs/protocol/deferred.md. */
public final class DeferredMethods {
    public static final int MAX_BATCH_SIZE = 128;

    public record PolicyRequest(GatewayCredential credential, OfflinePolicy.Cursor cursor) implements Encodable {
        public static PolicyRequest readFrom(ByteReader reader) {
            return new PolicyRequest(GatewayCredential.readFrom(reader), OfflinePolicy.Cursor.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(credential).write(cursor);
        }
    }

    public record CollectRequest(GatewayCredential credential, List<OfflinePayment> payments) implements Encodable {
        public CollectRequest {
            payments = List.copyOf(payments);
        }

        public static CollectRequest readFrom(ByteReader reader) {
            return new CollectRequest(
                    GatewayCredential.readFrom(reader),
                    reader.readList("batch size", MAX_BATCH_SIZE, OfflinePayment::readFrom));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.write(credential).writeList(payments);
        }
    }

    /** Fails with {@code UNAVAILABLE} without a time bound, and until every gateway of the acquirer can collect deferred taps. */
    public static final Method<PolicyRequest, OfflinePolicy> GET_OFFLINE_POLICY = new Method<>(
                    421,
                    "gateway.get_offline_policy",
                    Access.PUBLIC,
                    Codec.of(PolicyRequest::readFrom),
                    Codec.of(OfflinePolicy::readFrom))
            .asRepeatable();

    /** Submits deferred taps with the capacity that online taps leave. The response lists one outcome for each, in order. */
    public static final Method<CollectRequest, List<DeferredOutcome>> COLLECT_DEFERRED_TAPS = new Method<>(
                    429,
                    "gateway.collect_deferred_taps",
                    Access.PUBLIC,
                    Codec.of(CollectRequest::readFrom),
                    Codec.of(DeferredOutcome::readFrom).toListCodec("batch size", MAX_BATCH_SIZE))
            .asRepeatable();

    /** Returns settled certificates that conflict with the spend. Without its owner's signature it returns none, so that nobody can probe a lock. */
    public static final Method<SignedSpend, CertificateBundle> FIND_DOUBLE_SPENDS = new Method<>(
            373, "ledger.find_double_spends", Access.PUBLIC, Codec.of(SignedSpend::readFrom), CertificateBundle.CODEC);

    private DeferredMethods() {}
}
