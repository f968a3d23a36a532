package org.signonce.ledger.state.data;

import org.signonce.ledger.state.acquirer.Acquirer;
import org.signonce.protocol.crypto.PublicKey;

/** Decides which keys may reverse, refund and capture the payments to an account. */
public record AccountAuthority(PartitionData data) {
    /** Returns whether {@code signer} is the account or its reversal key, and is neither frozen nor recovered. */
    public boolean mayActFor(PublicKey signer, PublicKey account) {
        boolean isAccount = signer.equals(account);
        return (isAccount || signer.equals(data.acquirers().findKey(account)))
                && !((isAccount || data.batch().isVersion6())
                        && data.restrictions().isRestricted(signer));
    }

    /**
     * Like {@link #mayActFor}, for an order that takes money from the account. An owner can name any key as its reversal key, so only an
     * acquirer that the issuer has registered debits a restricted account after a payment's {@code windowEndHeight}. Until then the order
     * takes only that payment's reserve.
     */
    public boolean mayDebit(PublicKey signer, PublicKey account, long windowEndHeight) {
        return mayActFor(signer, account)
                && (!data.batch().isVersion6()
                        || windowEndHeight >= data.batch().getHeight()
                        || !data.restrictions().isRestricted(account)
                        || data.acquirers().isRegistered(signer));
    }

    /** Returns whether {@code signer} is the account, or a current or earlier reversal key of it. Such a key gets its decisions again. */
    public boolean hasHadAuthority(PublicKey signer, PublicKey account) {
        Acquirer acquirer = data.acquirers().findByAccount(account);
        return signer.equals(account)
                || (acquirer != null && acquirer.equals(data.acquirers().findByReversalKey(signer)));
    }
}
