package org.signonce.testkit.fault.process;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.signonce.protocol.access.AccessRule;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.rpc.Responder;

/**
 * Applies link conditions to the requests that a node serves, so a call is delayed once per direction whether or not
 * the caller is wrapped too. Isolation silences both the node's server and its own calls.
 */
final class FaultyNetwork implements Network {
    private record Direction(long connectionId, boolean isIncoming, Duration siteDelay) {}

    private record Delivery(long dueNanos, Runnable task) {}

    private final Environment environment;
    private final Network delegate;
    private final Function<Caller, Duration> siteDelay;
    private final Map<Direction, Queue<Delivery>> deliveries = new HashMap<>();
    private final List<Responder<?>> silencedResponders = new ArrayList<>();
    private LinkConditions link = LinkConditions.PERFECT;
    private boolean isIsolated;

    FaultyNetwork(Environment environment, Function<Caller, Duration> siteDelay) {
        this.siteDelay = siteDelay;
        this.environment = environment;
        this.delegate = environment.getNetwork();
    }

    void setLink(LinkConditions link) {
        this.link = link;
    }

    void setIsolated(boolean isIsolated) {
        this.isIsolated = isIsolated;
        if (!isIsolated) {
            silencedResponders.forEach(responder -> responder.fail(ErrorCode.UNAVAILABLE, "lost in a partition"));
            silencedResponders.clear();
        }
    }

    @Override
    public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
        AccessRule<Q, R> rule = AccessTable.findRule(method);
        if (rule != null && rule.responseFilter() != null) {
            // The access guard filters the response as an object, which is immutable.
            registerDelayed(method, response -> response, handler);
            return;
        }
        // A delayed response is encoded at once, because the handler may change the object after it responds.
        Codec<byte[]> encodedCodec = new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));
        registerDelayed(
                new Method<>(method.id(), method.name(), method.access(), method.requestCodec(), encodedCodec),
                method.responseCodec()::encode,
                handler);
    }

    private <Q, R, S> void registerDelayed(Method<Q, S> method, Function<R, S> converter, Handler<Q, R> handler) {
        delegate.register(
                method,
                (caller, request, responder) -> transmit(
                        new Direction(caller.connectionId(), true, siteDelay.apply(caller)),
                        responder,
                        () -> handler.handle(
                                caller,
                                request,
                                new DelayedResponder<>(
                                        converter,
                                        new Direction(caller.connectionId(), false, siteDelay.apply(caller)),
                                        responder))));
    }

    @Override
    public <R> void call(
            Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
        long startNanos = environment.getMonotonicNanos();
        Runnable expireCall = () -> environment.schedule(
                timeout.minusNanos(environment.getMonotonicNanos() - startNanos),
                () -> callback.accept(new CallResult.Failure<>(ErrorCode.TIMEOUT, endpoint + " did not answer")));
        if (isIsolated) {
            expireCall.run();
            return;
        }
        delegate.call(endpoint, request, timeout, result -> {
            if (isIsolated) {
                expireCall.run();
            } else {
                callback.accept(result);
            }
        });
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        delegate.trustOrganization(trust);
    }

    /** Runs {@code task} after the link's delay and after the earlier messages of {@code direction}. */
    private void transmit(Direction direction, Responder<?> responder, Runnable task) {
        if (isIsolated) {
            silencedResponders.add(responder);
            return;
        }
        long delayNanos = link.drawDelayNanos(environment.getRandom())
                + direction.siteDelay().toNanos();
        if (delayNanos == 0 && !deliveries.containsKey(direction)) {
            task.run();
            return;
        }
        Queue<Delivery> queue = deliveries.computeIfAbsent(direction, _ -> new ArrayDeque<>());
        queue.add(new Delivery(environment.getMonotonicNanos() + delayNanos, task));
        if (queue.size() == 1) {
            scheduleDelivery(direction, queue);
        }
    }

    private void scheduleDelivery(Direction direction, Queue<Delivery> queue) {
        environment.schedule(Duration.ofNanos(queue.element().dueNanos() - environment.getMonotonicNanos()), () -> {
            while (!queue.isEmpty() && queue.element().dueNanos() <= environment.getMonotonicNanos()) {
                queue.element().task().run();
                queue.remove();
            }
            if (queue.isEmpty()) {
                deliveries.remove(direction);
            } else {
                scheduleDelivery(direction, queue);
            }
        });
    }

    private final class DelayedResponder<R, S> implements Responder<R> {
        private final Function<R, S> converter;
        private final Direction direction;
        private final Responder<S> responder;
        private boolean isCompleted;

        private DelayedResponder(Function<R, S> converter, Direction direction, Responder<S> responder) {
            this.converter = converter;
            this.direction = direction;
            this.responder = responder;
        }

        @Override
        public void respond(R response) {
            S converted = converter.apply(response);
            completeOnce(() -> responder.respond(converted));
        }

        @Override
        public void fail(ErrorCode code, String message) {
            completeOnce(() -> responder.fail(code, message));
        }

        @Override
        public long getArrivalNanos() {
            return responder.getArrivalNanos();
        }

        @Override
        public boolean isOpen() {
            return !isCompleted && responder.isOpen();
        }

        private void completeOnce(Runnable completion) {
            if (!isCompleted) {
                isCompleted = true;
                transmit(direction, responder, completion);
            }
        }
    }
}
