package org.signonce.protocol.access;

import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The methods of key proofs, which every node serves, and of the access policy, which ledger nodes serve. */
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

    public static final Method<Empty, AccessPolicy> GET_ACCESS_POLICY =
            new Method<>(341, "ledger.get_access_policy", Access.PUBLIC, Empty.CODEC, AccessPolicy.CODEC);

    /** Responds once the policy is durable. Fails with {@code FAILED_PRECONDITION} if another one has its serial. */
    public static final Method<AccessPolicy, Empty> SET_ACCESS_POLICY =
            new Method<>(342, "ledger.set_access_policy", Access.PUBLIC, AccessPolicy.CODEC, Empty.CODEC);

    private AccessMethods() {}
}
