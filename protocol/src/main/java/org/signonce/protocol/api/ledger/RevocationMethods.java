package org.signonce.protocol.api.ledger;

import java.util.List;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The queries about revoked voting keys. Partition 0 shows a change at once, and the others from the end of its batch. */
public final class RevocationMethods {
    /** Like {@link LedgerMethods#GET_TIME}, it bypasses the query limits and does not wait for the mirror. */
    public static final Method<Empty, RevokedKeys> GET_REVOKED_KEYS =
            new Method<>(619, "ledger.get_revoked_keys", Access.PUBLIC, Empty.CODEC, Codec.of(RevokedKeys::readFrom));

    public static final Method<Empty, List<OperatorIdentity>> GET_OPERATOR_IDENTITIES = new Method<>(
            621, "ledger.get_operator_identities", Access.PUBLIC, Empty.CODEC, OperatorIdentity.LIST_CODEC);

    /** A gateway answers {@code UNAVAILABLE} until the ledger or a peer has answered it since its start. */
    public static final Method<Empty, List<PublicKey>> COPY_REVOKED_KEYS = new Method<>(
            622, "gateway.copy_revoked_keys", Access.SAME_ORGANIZATION, Empty.CODEC, RevokedKeys.KEYS_CODEC);

    private RevocationMethods() {}
}
