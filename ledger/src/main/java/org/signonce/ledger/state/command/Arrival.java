package org.signonce.ledger.state.command;

import org.signonce.protocol.MemberSet;
import org.signonce.protocol.Spend;

/** One certificate of the command that is being applied at {@code logPosition}. */
public record Arrival(Command.SettleCertificates command, long logPosition, int index) {
    public Spend getSpend() {
        return command.spends().get(index).spend();
    }

    public MemberSet getVoters() {
        return command.voters()[index];
    }

    /** A gateway takes a spend to another key's account only from a merchant with a credential. */
    public boolean hasPriority() {
        return command.isFromAcquirer() && getSpend().isMerchantPayment();
    }
}
