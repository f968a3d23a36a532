package org.signonce.cluster.console;

import java.util.List;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One payment as its ledger batch records it. Amounts are decimal strings, because they may exceed 2^53.
 *
 * @param votes each member of the committee, and whether the settled certificate holds its vote
 */
record PaymentPath(
        Hash spendId,
        PublicKey owner,
        PublicKey payee,
        String amount,
        String terminalId,
        List<InputView> inputs,
        int committeeId,
        int threshold,
        List<VoteView> votes,
        int partition,
        String outcome,
        long height,
        Hash batchHash) {

    record InputView(Hash lockId, String start, String end) {}

    record VoteView(String operator, boolean voted) {}
}
