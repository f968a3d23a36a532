package org.signonce.protocol.access;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** What a server has established about the sender of one request, from its certificate and its key proof. */
public interface Principal {
    boolean holdsKey(PublicKey key);

    boolean ownsLock(Hash lockId);

    boolean isIssuer();

    /** True for the certificate of that organization's administrator, which no node holds. */
    boolean isAdministratorOf(String organization);

    /** True for a key with a grant, the issuer's key and a certificate of the ledger's organization. */
    boolean isAuditor();

    /** True for a minting key that is not revoked. */
    boolean isMinter();

    boolean isWatchtower();

    /** True for a gateway's certificate, and for the current reversal key of an acquirer that the issuer registered. */
    boolean isAcquirer();

    boolean isAcquirerOf(PublicKey account);

    /** Returns the voting key of the operator whose CA issued the sender's certificate, or null. */
    @Nullable
    PublicKey findOperatorKey();

    /** Returns the committees of that operator, including retired ones. */
    List<Committee> listCommittees();

    boolean hasKeyProof();
}
