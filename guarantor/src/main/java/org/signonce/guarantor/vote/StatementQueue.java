package org.signonce.guarantor.vote;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.RoundRobinQueue;
import org.signonce.runtime.rpc.Responder;

/**
 * Runs calls for statements one at a time. Parties take turns, and so do the connections of one party. Each party has its own limit, so
 * it cannot keep another's calls out.
 */
final class StatementQueue {
    private static final int MAX_CALLS_PER_PARTY = 256;
    private static final int MAX_CALLS_PER_CONNECTION = 16;

    /** {@code task} receives the callback that starts the next call. */
    private record Call(Responder<?> responder, Consumer<Runnable> task) {}

    /** In the order of their turns. */
    private final SequencedMap<Object, RoundRobinQueue<Long, Call>> callsByParty = new LinkedHashMap<>();

    private boolean isRunning;

    /** Runs {@code task} in its turn unless {@code responder} has closed by then, or fails {@code responder} at once. */
    void addCall(Object party, long connectionId, Responder<?> responder, Consumer<Runnable> task) {
        RoundRobinQueue<Long, Call> calls = callsByParty.computeIfAbsent(party, _ -> new RoundRobinQueue<>());
        if (calls.getSize() >= MAX_CALLS_PER_PARTY || calls.countItems(connectionId) >= MAX_CALLS_PER_CONNECTION) {
            responder.fail(ErrorCode.OVERLOADED, "too many calls await statements: " + calls.getSize());
            return;
        }
        calls.addItem(connectionId, new Call(responder, task));
        if (!isRunning) {
            startNextCall();
        }
    }

    private void startNextCall() {
        isRunning = false;
        while (!isRunning && !callsByParty.isEmpty()) {
            Map.Entry<Object, RoundRobinQueue<Long, Call>> turn = callsByParty.pollFirstEntry();
            Call call = turn.getValue().removeNext();
            if (turn.getValue().getSize() > 0) {
                callsByParty.put(turn.getKey(), turn.getValue());
            }
            if (call.responder.isOpen()) {
                isRunning = true;
                call.task.accept(this::startNextCall);
            }
        }
    }
}
