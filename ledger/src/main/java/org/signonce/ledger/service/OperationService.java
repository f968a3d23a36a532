package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.operation.FinalRefusals;
import org.signonce.ledger.store.ReadSet;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.CallResult;

/** Runs verified operations, and the commands that complete their decisions before a receipt shows them. */
record OperationService(Partition partition) {
    /**
     * Fails as a whole, and changes nothing, if a transfer belongs to a refused payout. Anyone can cause the refusal of an owner order, so
     * that is stored and answered only if {@code admission} has space for it.
     */
    void runOperations(
            Command.RunOperations command,
            boolean isFromAcquirer,
            OperationAdmission admission,
            ReadSet readSet,
            Consumer<CallResult<List<Decision>>> callback) {
        Supplier<List<Decision>> execution = partition.prepareExecution(command);
        partition.<CallResult<List<Decision>>>compute(
                readSet,
                () -> partition.getState().getRefusals().containsRefusedPayout(command.operations())
                        ? new CallResult.Failure<>(
                                ErrorCode.FAILED_PRECONDITION,
                                "a transfer has the nonce of a payout that was refused, or that has other transfers")
                        : completeDecisions(command, execution.get(), isFromAcquirer, admission),
                CallResult.forwardFailure(callback, callback));
    }

    /** Decides a late {@code refund} for which the payee's partition holds no funds. Another attempt may have paid it. */
    void decideUnfundedRefund(SignedOperation refund, Consumer<CallResult<Decision>> callback) {
        partition.compute(
                partition.createReadSet(),
                () -> {
                    Decision decision = partition
                            .prefetchAndExecute(new Command.RunOperations(List.of(refund)))
                            .getFirst();
                    Decision refusal = new Decision(
                            Outcome.INSUFFICIENT_FUNDS, partition.getState().getClosedHeight() + 1);
                    return recordRefusals(
                                    List.of(refund),
                                    List.of(decision.equals(FinalRefusals.NEEDS_HOLD) ? refusal : decision))
                            .getFirst();
                },
                callback);
    }

    void decideHeldRefund(Command.RunHeldRefund command, Consumer<CallResult<Decision>> callback) {
        partition.compute(
                partition.createReadSet(),
                () -> recordRefusals(List.of(command.refund()), partition.prefetchAndExecute(command))
                        .getFirst(),
                callback);
    }

    private List<Decision> recordRefusals(List<SignedOperation> operations, List<Decision> decisions) {
        List<Command.Refusal> refusals = partition.getState().getRefusals().listUnrecorded(operations, decisions);
        if (!refusals.isEmpty()) {
            partition.execute(new Command.RecordRefusals(refusals));
        }
        return decisions;
    }

    /** A gateway reverses only a spend that its owner has signed, so it may learn that the spend exceeds a lock. */
    private CallResult<List<Decision>> completeDecisions(
            Command.RunOperations command,
            List<Decision> applied,
            boolean isFromAcquirer,
            OperationAdmission admission) {
        List<Decision> decisions = new ArrayList<>(applied);

        for (int index = 0; index < decisions.size(); index++) {
            if (!(command.operations().get(index).operation() instanceof Operation.Reverse reverse)) {
                continue;
            }
            if (isFromAcquirer) {
                partition.getState().getReturnChecks().addReversal(reverse.spend(), decisions.get(index));
            } else if (decisions.get(index).outcome() == Outcome.RANGE_OUT_OF_BOUNDS) {
                decisions.set(
                        index,
                        partition
                                .prefetchAndExecute(new Command.VoidOversizedSpend(reverse.spend()))
                                .getFirst());
            }
        }
        return admission.admitRefusals(command.operations(), decisions)
                ? new CallResult.Success<>(recordRefusals(command.operations(), decisions))
                : new CallResult.Failure<>(
                        ErrorCode.UNAVAILABLE,
                        "an order is refused, and the ledger has no space at present to store that; check its keys");
    }
}
