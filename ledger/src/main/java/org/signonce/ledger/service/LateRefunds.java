package org.signonce.ledger.service;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.ledger.state.command.Command;
import org.signonce.ledger.state.operation.FinalRefusals;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Funds the refunds that come after their reversal window, before their receipt is signed.
 *
 * <p>The owner's partition decides a refund, but only the payee's partition knows the available balance. So the payee's
 * partition first holds the amount for a few batches, and the owner's partition then decides inside that time, as it
 * does inside a reversal window. A hold that nobody uses expires, so a crash between the two steps needs no recovery.
 */
final class LateRefunds {
    private static final Method<Command.HoldFunds, Decision> HOLD_FUNDS = new Method<>(
            385,
            "ledger.hold_funds",
            Access.SAME_ORGANIZATION,
            Codec.of(Command.HoldFunds::readFrom),
            Codec.of(Decision::readFrom));

    private final Environment environment;
    private final Partition partition;
    private final OperationService operationService;

    LateRefunds(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        operationService = new OperationService(partition);
    }

    void register() {
        environment.getNetwork().register(HOLD_FUNDS, (_, hold, responder) -> {
            if (partition.admit(responder)) {
                partition.respondWhenCommitted(
                        responder, partition.execute(hold).getFirst());
            }
        });
    }

    /**
     * Runs, in order, each of the {@code operations} that is a refund and that the state machine has refused for lack
     * of a hold. It passes the final decisions to {@code callback}, inside this call if there is no such refund.
     */
    void completeRefunds(
            List<SignedOperation> operations, List<Decision> decisions, Consumer<CallResult<List<Decision>>> callback) {
        completeFrom(0, operations, new ArrayList<>(decisions), callback);
    }

    private void completeFrom(
            int firstIndex,
            List<SignedOperation> operations,
            List<Decision> decisions,
            Consumer<CallResult<List<Decision>>> callback) {
        for (int index = firstIndex; index < operations.size(); index++) {
            SignedOperation signed = operations.get(index);
            if (decisions.get(index).equals(FinalRefusals.NEEDS_HOLD)
                    && signed.operation() instanceof Operation.Refund refund) {
                int refundIndex = index;
                holdAndRun(signed, refund, result -> {
                    switch (result) {
                        case CallResult.Success<Decision>(Decision decision) -> {
                            decisions.set(refundIndex, decision);
                            completeFrom(refundIndex + 1, operations, decisions, callback);
                        }
                        case CallResult.Failure<Decision> failure -> callback.accept(failure.cast());
                    }
                });
                return;
            }
        }
        callback.accept(new CallResult.Success<>(decisions));
    }

    private void holdAndRun(SignedOperation signed, Operation.Refund refund, Consumer<CallResult<Decision>> callback) {
        Command.HoldFunds hold =
                Command.HoldFunds.forRefund(partition.getParameters().networkId(), refund, signed.nonce());
        LedgerRouting routing = partition.getSetup().routing();
        int payeePartition = routing.getAccountPartition(hold.account());
        environment
                .getNetwork()
                .call(routing.getPrimary(payeePartition), HOLD_FUNDS, hold, BatchMethods.CALL_TIMEOUT, result -> {
                    switch (result) {
                        case CallResult.Success<Decision>(Decision held)
                        when held.outcome().isRefusal() -> operationService.decideUnfundedRefund(signed, callback);
                        case CallResult.Success<Decision>(Decision held) ->
                            decideWithHold(signed, held.height(), callback);
                        case CallResult.Failure<Decision> failure ->
                            callback.accept(new CallResult.Failure<>(
                                    ErrorCode.UNAVAILABLE,
                                    "partition=%d cannot hold the funds of a late refund: %s"
                                            .formatted(payeePartition, failure.message())));
                    }
                });
    }

    private void decideWithHold(SignedOperation signed, long releaseHeight, Consumer<CallResult<Decision>> callback) {
        operationService.decideHeldRefund(
                new Command.RunHeldRefund(signed, releaseHeight),
                result -> callback.accept(
                        result instanceof CallResult.Success<Decision>(Decision decision)
                                        && decision.equals(FinalRefusals.NEEDS_HOLD)
                                ? new CallResult.Failure<>(
                                        ErrorCode.UNAVAILABLE,
                                        "the hold of a late refund expired at height=" + releaseHeight)
                                : result));
    }
}
