package org.signonce.ledger.state;

import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;

/** One certificate of the command that is being applied at {@code logPosition}. */
record Arrival(Command.SettleCertificates command, long logPosition, int index) {
    Spend getSpend() {
        return command.spends().get(index).spend();
    }

    MemberSet getVoters() {
        return command.voters()[index];
    }

    /** A gateway takes a spend to another key's account only from a merchant with a credential. */
    boolean hasPriority() {
        return command.isFromAcquirer() && getSpend().isMerchantPayment();
    }
}
