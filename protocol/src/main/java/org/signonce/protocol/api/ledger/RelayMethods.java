package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/**
 * The methods with which any node passes a gateway's call on to a ledger partition. The ledger signs every response, so the
 * relay needs no trust.
 */
public final class RelayMethods {
    /** Relays {@link LedgerMethods#SUBMIT_CERTIFICATES}. */
    public static final Method<Request<byte[]>, Receipt> SUBMIT_CERTIFICATES =
            define(600, "relay.submit_certificates", LedgerMethods.SUBMIT_CERTIFICATES);

    /** Relays {@link LedgerMethods#GET_TIME}. */
    public static final Method<Request<Hash>, TimeReply> GET_TIME =
            define(601, "relay.get_time", LedgerMethods.GET_TIME);

    /** Relays {@link EndorsementMethods#SUBMIT_CERTIFICATES}. */
    public static final Method<Request<Endorsement>, Receipt> SUBMIT_ENDORSED_CERTIFICATES =
            define(602, "relay.submit_endorsed_certificates", EndorsementMethods.SUBMIT_CERTIFICATES);

    /** Relays {@link RevocationMethods#GET_REVOKED_KEYS}. */
    public static final Method<Request<Empty>, RevokedKeys> GET_REVOKED_KEYS =
            define(620, "relay.get_revoked_keys", RevocationMethods.GET_REVOKED_KEYS);

    /** Gives a relay the list with which it answers {@link #GET_REVOKED_KEYS} while the partition is silent. */
    public static final Method<RevokedKeys, Empty> PUT_REVOKED_KEYS =
            new Method<>(691, "relay.put_revoked_keys", Access.PUBLIC, Codec.of(RevokedKeys::readFrom), Empty.CODEC);

    /** {@code body} is the request for the primary of {@code partition}. */
    public record Request<Q>(int partition, Q body) {}

    private RelayMethods() {}

    private static <Q, R> Method<Request<Q>, R> define(int id, String name, Method<Q, R> ledgerMethod) {
        Codec<Q> bodyCodec = ledgerMethod.requestCodec();
        Codec<Request<Q>> requestCodec = new Codec<>(
                (writer, request) -> bodyCodec.writer().accept(writer.writeVarint(request.partition()), request.body()),
                reader -> new Request<>(
                        reader.readBoundedInt("partition", Integer.MAX_VALUE),
                        bodyCodec.reader().apply(reader)));
        return new Method<>(id, name, Access.PUBLIC, requestCodec, ledgerMethod.responseCodec());
    }
}
