package org.signonce.ledger.service;

import java.time.Duration;
import java.util.BitSet;
import org.signonce.ledger.state.command.Command;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** Sends certified locks to their partitions as soon as their funding is committed. The end of the batch delivers those that it misses. */
public final class LockAdvancer {
    private static final Method<Command.AdvanceLocks, Empty> ADVANCE_LOCKS = new Method<>(
            388,
            "ledger.advance_locks",
            Access.SAME_ORGANIZATION,
            Codec.of(Command.AdvanceLocks::readFrom),
            Empty.CODEC);

    /** Less than that of other calls between primaries, because a wallet waits for the repetition of a lost call. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    private final Environment environment;
    private final Partition partition;

    /** The partitions to which a call is in progress. Locks gather behind it. */
    private final BitSet busyTargets = new BitSet();

    public LockAdvancer(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
    }

    public void register() {
        partition.addChangeListener(_ -> sendAdvances());
        environment.getNetwork().register(ADVANCE_LOCKS, (_, advance, responder) -> {
            if (!partition.admit(responder)) {
                return;
            }
            if (advance.height() > partition.getState().getClosedHeight() + 1) {
                responder.fail(
                        ErrorCode.UNAVAILABLE, "the batch with height=%d is not open yet".formatted(advance.height()));
                return;
            }
            partition.execute(advance);
            partition.respondWhenCommitted(responder, Empty.INSTANCE);
        });
    }

    /** Requires that the partition has recovered. */
    public void sendAdvances() {
        for (int target = 0; target < partition.getSetup().routing().getPartitionCount(); target++) {
            sendNextAdvance(target);
        }
    }

    private void sendNextAdvance(int target) {
        Command.AdvanceLocks advance = busyTargets.get(target)
                ? null
                : partition.getState().getAdvances().pollAdvance(target);
        if (advance != null) {
            busyTargets.set(target);
            partition.getLog().awaitCommitted(() -> callTarget(target, advance));
        }
    }

    private void callTarget(int target, Command.AdvanceLocks advance) {
        environment
                .getNetwork()
                .call(
                        partition.getSetup().routing().getPrimary(target),
                        ADVANCE_LOCKS,
                        advance,
                        CALL_TIMEOUT,
                        result -> {
                            if (result instanceof CallResult.Success<Empty>
                                    || advance.height()
                                            <= partition.getView().getArchive().getSealedHeight()) {
                                busyTargets.clear(target);
                                sendNextAdvance(target);
                            } else {
                                environment.schedule(RETRY_DELAY, () -> callTarget(target, advance));
                            }
                        });
    }
}
