package org.signonce.simulator.network;

import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.ReturnMethods;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.VoidedSpendPage;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.simulated.Message;

/** Checks {@link Rule#VOIDED_SPEND_LIST} against the receipts that the ledger has sent before a query left its gateway. */
final class VoidedSpendMonitor {
    private final Testbed testbed;
    private final ReceiptMonitor receipts;

    /** The spends whose owners' signatures the acquirer's key has sent to the ledger. */
    private final Set<SignedSpend> submittedSpends = new HashSet<>();

    /** For each unanswered query, the submitted spends whose certificates had a receipt when it was sent. */
    private final IdentityHashMap<EncodedRequest<?>, Set<Hash>> returnedIdsByQuery = new IdentityHashMap<>();

    VoidedSpendMonitor(Testbed testbed, ReceiptMonitor receipts) {
        this.testbed = testbed;
        this.receipts = receipts;
    }

    void start() {
        testbed.simulation.getNetwork().addObserver(this::observeMessage);
    }

    private void observeMessage(Message message) {
        boolean isFromGateway = message.source().organization().equals(Testbed.ACQUIRER);
        if (message.isRequest() && isFromGateway && message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS)) {
            addSubmission(message.decodeRequest(LedgerMethods.SUBMIT_OPERATIONS));
        } else if (message.isRequest() && isFromGateway && message.hasMethod(ReturnMethods.TAKE_VOIDED_SPENDS)) {
            returnedIdsByQuery.put(
                    message.request(),
                    submittedSpends.stream()
                            .filter(signed -> receipts.isDecided(signed.spend()))
                            .map(SignedSpend::id)
                            .collect(Collectors.toSet()));
        } else if (!message.isRequest()) {
            Set<Hash> returnedIds = returnedIdsByQuery.remove(message.request());
            if (returnedIds != null) {
                message.findResponse(ReturnMethods.TAKE_VOIDED_SPENDS).ifPresent(page -> checkPage(page, returnedIds));
            }
        }
    }

    private void addSubmission(byte[] submission) {
        List<SignedOperation> operations;
        try {
            operations = SignedOperation.LIST_CODEC.decode(testbed.networkId, submission);
        } catch (DecodeException _) {
            return;
        }
        for (SignedOperation signed : operations) {
            if (signed.operation() instanceof Operation.ReverseSigned(SignedSpend spend)) {
                submittedSpends.add(spend);
            }
        }
    }

    private void checkPage(VoidedSpendPage page, Set<Hash> returnedIds) {
        for (SignedSpend spend : page.spends()) {
            testbed.require(
                    submittedSpends.contains(spend) && !returnedIds.contains(spend.id()),
                    () -> Rule.VOIDED_SPEND_LIST.describeViolation(
                            "the ledger lists spend %s, which is returned or which no gateway has reversed",
                            spend.id()));
        }
    }
}
