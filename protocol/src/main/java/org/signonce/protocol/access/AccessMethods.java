package org.signonce.protocol.access;

import java.util.List;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The methods of key proofs, which every node serves, of the access policy, which ledger nodes serve, and of announcements. */
public final class AccessMethods {
    /** Returns a challenge that is valid on this connection only, for 30 to 60 s. */
    public static final Method<Empty, Hash> GET_CHALLENGE =
            new Method<>(10, "access.get_challenge", Access.PUBLIC, Empty.CODEC, Hash.CODEC);

    /** The response is that of the enclosed method. Fails with {@code UNAUTHENTICATED} for an invalid challenge. */
    public static final Method<SignedQuery, byte[]> RUN_SIGNED_QUERY = new Method<>(
            11,
            "access.run_signed_query",
            Access.PUBLIC,
            Codec.of(SignedQuery::readFrom),
            new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining())));

    /** Returns the newest announcement of each operator, or none if the request is the digest of those. */
    public static final Method<Hash, List<OperatorAnnouncement>> GET_ANNOUNCEMENTS =
            new Method<>(12, "access.get_announcements", Access.PUBLIC, Hash.CODEC, OperatorAnnouncement.LIST_CODEC);

    /** Responds once the announcement is durable, also on a mirror. Fails with {@code FAILED_PRECONDITION} if another one has its serial. */
    public static final Method<OperatorAnnouncement, Empty> PUT_ANNOUNCEMENT =
            new Method<>(13, "access.put_announcement", Access.PUBLIC, OperatorAnnouncement.CODEC, Empty.CODEC);

    /** Like {@link #GET_ANNOUNCEMENTS}, for the announcements whose endorsement the node holds. */
    public static final Method<Hash, List<EndorsedAnnouncement>> GET_ENDORSED_ANNOUNCEMENTS = new Method<>(
            27, "access.get_endorsed_announcements", Access.PUBLIC, Hash.CODEC, EndorsedAnnouncement.LIST_CODEC);

    /** Ledger nodes and gateways store a growth that the operator itself reports, and return whether they hold one. */
    public static final Method<GrowthReport, Boolean> EXCHANGE_GROWTH = new Method<>(
            28,
            "access.exchange_growth",
            Access.PUBLIC,
            Codec.of(GrowthReport::readFrom),
            new Codec<>(ByteWriter::writeBoolean, ByteReader::readBoolean));

    /** Ledger nodes and guarantors respond with {@link AttestedCall#signResponse} of the enclosed method's response. */
    public static final Method<AttestedCall, byte[]> RUN_ATTESTED_CALL = new Method<>(
            29,
            "access.run_attested_call",
            Access.PUBLIC,
            Codec.of(AttestedCall::readFrom),
            RUN_SIGNED_QUERY.responseCodec());

    public static final Method<Empty, AccessPolicy> GET_ACCESS_POLICY =
            new Method<>(341, "ledger.get_access_policy", Access.PUBLIC, Empty.CODEC, AccessPolicy.CODEC);

    /** Responds once the policy is durable. Fails with {@code FAILED_PRECONDITION} if another one has its serial. */
    public static final Method<AccessPolicy, Empty> SET_ACCESS_POLICY =
            new Method<>(342, "ledger.set_access_policy", Access.PUBLIC, AccessPolicy.CODEC, Empty.CODEC);

    private AccessMethods() {}
}
