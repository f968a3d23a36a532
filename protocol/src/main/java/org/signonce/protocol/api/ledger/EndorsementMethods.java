package org.signonce.protocol.api.ledger;

import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The ledger's methods that take an {@link Endorsement}. They need no TLS certificate. */
public final class EndorsementMethods {
    /**
     * Like {@link LedgerMethods#SUBMIT_CERTIFICATES} from a gateway. The receipt covers the whole request, so a relay cannot strip the
     * signature.
     */
    public static final Method<Endorsement, Receipt> SUBMIT_CERTIFICATES = new Method<>(
            304,
            "ledger.submit_endorsed_certificates",
            Access.PUBLIC,
            Endorsement.CODEC,
            LedgerMethods.SUBMIT_CERTIFICATES.responseCodec());

    /** Exempts one account's registration from the limits for keys without money. Partition 0 keeps the approval in memory. */
    public static final Method<Endorsement, Empty> APPROVE_MERCHANT =
            new Method<>(305, "ledger.approve_merchant", Access.PUBLIC, Endorsement.CODEC, Empty.CODEC);

    private EndorsementMethods() {}
}
