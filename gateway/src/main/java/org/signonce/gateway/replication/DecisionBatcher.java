package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.signonce.gateway.replication.HomeMethods.DecisionReply;
import org.signonce.gateway.replication.HomeMethods.DecisionRequest;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Joins the decision requests that reach a member within a short time. Every lane sends one to every home for each batch, and each would
 * otherwise cost an fsync and a call to both peers. To the member, a joined request is like one from a single gateway.
 */
final class DecisionBatcher {
    /** The least time between two requests to the member. A request that finds it idle does not wait. */
    private static final long INTERVAL_NANOS = 4_000_000;

    private record Waiter(DecisionRequest request, Consumer<CallResult<DecisionReply>> callback) {}

    private final Environment environment;
    private final BiConsumer<DecisionRequest, Consumer<CallResult<DecisionReply>>> member;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long nextRequestNanos = Long.MIN_VALUE;

    DecisionBatcher(Environment environment, BiConsumer<DecisionRequest, Consumer<CallResult<DecisionReply>>> member) {
        this.environment = environment;
        this.member = member;
    }

    /** Runs {@code callback} once, possibly inside this call. */
    void decideEntries(DecisionRequest request, Consumer<CallResult<DecisionReply>> callback) {
        long nowNanos = environment.getMonotonicNanos();
        waiters.add(new Waiter(request, callback));
        if (waiters.size() > 1) {
            return;
        }
        if (nowNanos >= nextRequestNanos) {
            sendRequests();
        } else {
            environment.schedule(Duration.ofNanos(nextRequestNanos - nowNanos), this::sendRequests);
        }
    }

    private void sendRequests() {
        nextRequestNanos = environment.getMonotonicNanos() + INTERVAL_NANOS;
        ArrayDeque<Waiter> unsent = new ArrayDeque<>(waiters);
        waiters.clear();
        while (!unsent.isEmpty()) {
            DecisionRequest first = unsent.getFirst().request;
            List<Waiter> joined = new ArrayList<>();
            int entryCount = 0;
            do {
                joined.add(unsent.removeFirst());
                entryCount += joined.getLast().request.entries().getCount();
            } while (!unsent.isEmpty() && canJoin(first, entryCount, unsent.getFirst().request));
            member.accept(
                    new DecisionRequest(first.layout(), first.groupIndex(), joinEntries(joined, entryCount)),
                    result -> deliverResult(joined, result));
        }
    }

    private static boolean canJoin(DecisionRequest first, int entryCount, DecisionRequest next) {
        return next.layout() == first.layout()
                && next.groupIndex() == first.groupIndex()
                && entryCount + next.entries().getCount() <= PaymentIdEntries.MAX_COUNT;
    }

    private static PaymentIdEntries joinEntries(List<Waiter> joined, int entryCount) {
        PaymentIdEntries entries = PaymentIdEntries.allocate(entryCount);
        int offset = 0;
        for (Waiter waiter : joined) {
            PaymentIdEntries part = waiter.request.entries();
            copyEntries(part, 0, entries, offset, part.getCount());
            offset += part.getCount();
        }
        return entries;
    }

    /** A failure, and the empty reply of a member that does not serve the layout, apply to every request. */
    private static void deliverResult(List<Waiter> joined, CallResult<DecisionReply> result) {
        if (!(result instanceof CallResult.Success<DecisionReply>(DecisionReply reply))
                || reply.entries().getCount() == 0) {
            joined.forEach(waiter -> waiter.callback.accept(result));
            return;
        }
        int offset = 0;
        for (Waiter waiter : joined) {
            PaymentIdEntries part =
                    PaymentIdEntries.allocate(waiter.request.entries().getCount());
            copyEntries(reply.entries(), offset, part, 0, part.getCount());
            offset += part.getCount();
            waiter.callback.accept(new CallResult.Success<>(new DecisionReply(reply.seal(), part)));
        }
    }

    private static void copyEntries(
            PaymentIdEntries source, int sourceIndex, PaymentIdEntries target, int targetIndex, int count) {
        System.arraycopy(source.keysAndValues(), 2 * sourceIndex, target.keysAndValues(), 2 * targetIndex, 2 * count);
        System.arraycopy(source.slots(), sourceIndex, target.slots(), targetIndex, count);
    }
}
