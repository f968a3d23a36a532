package org.signonce.testkit.terminal;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;
import org.signonce.protocol.api.gateway.AdvisedPayments;
import org.signonce.protocol.api.gateway.GatewayMethods;
import org.signonce.protocol.api.gateway.GatewayWeight;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.WeightedOutcomes;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.production.ClientNetwork;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.storage.Storage;
import org.signonce.testkit.fault.process.ForwardingEnvironment;

/** One terminal host's view of a load thread: its own connections and storage, and tasks that end when it stops. */
final class TerminalEnvironment extends ForwardingEnvironment implements Network {
    private final TerminalContext context;
    private final ClientNetwork connections;
    private final Storage storage;
    private final boolean splitsPaymentBatches;
    private boolean isStopped;

    /** With {@code splitsPaymentBatches}, taps that overlap at this terminal still take one request each. */
    TerminalEnvironment(TerminalContext context, Storage storage, boolean splitsPaymentBatches) {
        super(context.environment());
        this.context = context;
        this.connections = context.environment().createClientNetwork();
        this.storage = storage;
        this.splitsPaymentBatches = splitsPaymentBatches;
    }

    /** Stops as a crash would: no later task or callback runs, and nothing more is sent. */
    void stop() {
        isStopped = true;
        closeConnections();
    }

    boolean isStopped() {
        return isStopped;
    }

    void closeConnections() {
        connections.closeConnections();
    }

    int countConnections() {
        return connections.countConnections();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return super.schedule(delay, () -> runUnlessStopped(task));
    }

    @Override
    public void execute(Runnable task) {
        super.execute(() -> runUnlessStopped(task));
    }

    @Override
    public Storage getStorage() {
        return storage;
    }

    @Override
    public Network getNetwork() {
        return this;
    }

    @Override
    @SuppressWarnings("unchecked") // The method's ID determines Q and R.
    public <Q, R> void call(
            Endpoint endpoint, Method<Q, R> method, Q request, Duration timeout, Consumer<CallResult<R>> callback) {
        Object items = request instanceof AdvisedPayments advised ? advised.requests() : request;
        int itemCount = isPaymentOrReversal(method) ? ((List<?>) items).size() : 0;
        if (splitsPaymentBatches && itemCount > 1 && isPayment(method)) {
            List<Q> singleRequests = ((List<PaymentRequest>) items)
                    .stream()
                            .map(List::of)
                            .map(single -> (Q)
                                    (request instanceof AdvisedPayments advised
                                            ? new AdvisedPayments(single, advised.followedPercent())
                                            : single))
                            .toList();
            submitSeparately(endpoint, method, singleRequests, timeout, callback);
            return;
        }
        // A request that waits for a connection is known to have been sent only when it is answered.
        boolean isConnected = connections.isConnected(endpoint);
        context.listener().onRequestsSent(isConnected && !isStopped ? itemCount : 0);
        call(endpoint, EncodedRequest.of(method, request), timeout, result -> {
            if (!isConnected && result instanceof CallResult.Success) {
                context.listener().onRequestsSent(itemCount);
            }
            if (isPayment(method) && result instanceof CallResult.Success<R>(R reply)) {
                countRefusals(endpoint, listOutcomes(reply));
            }
            callback.accept(result);
        });
    }

    @Override
    public <R> void call(
            Endpoint endpoint, EncodedRequest<R> request, Duration timeout, Consumer<CallResult<R>> callback) {
        if (!isStopped) {
            connections
                    .getNetwork()
                    .call(
                            endpoint,
                            request,
                            timeout,
                            result -> context.delayReply(
                                    endpoint, () -> runUnlessStopped(() -> callback.accept(result))));
        }
    }

    @Override
    public <Q, R> void register(Method<Q, R> method, Handler<Q, R> handler) {
        throw new UnsupportedOperationException("a terminal cannot serve method " + method.name());
    }

    @Override
    public void closeIdleConnection(Endpoint endpoint) {
        connections.getNetwork().closeIdleConnection(endpoint);
    }

    @Override
    public void trustOrganization(OrganizationTrust trust) {
        connections.getNetwork().trustOrganization(trust);
    }

    /** Answers when every request has its result. The first failure fails them all, as it would in one request. */
    private <Q, R> void submitSeparately(
            Endpoint gateway,
            Method<Q, R> method,
            List<Q> requests,
            Duration timeout,
            Consumer<CallResult<R>> callback) {
        SortedMap<Integer, CallResult<R>> results = new TreeMap<>();
        for (int index = 0; index < requests.size(); index++) {
            int requestIndex = index;
            call(gateway, method, requests.get(index), timeout, result -> {
                results.put(requestIndex, result);
                if (results.size() == requests.size()) {
                    callback.accept(joinResults(results.values()));
                }
            });
        }
    }

    @SuppressWarnings("unchecked") // R is the response of a payment method.
    private static <R> CallResult<R> joinResults(Collection<CallResult<R>> results) {
        List<PaymentOutcome> outcomes = new ArrayList<>();
        Object joined = outcomes;
        for (CallResult<R> result : results) {
            if (result instanceof CallResult.Failure) {
                return result;
            }
            outcomes.addAll(listOutcomes(result.getOrThrow()));
            joined = switch (result.getOrThrow()) {
                case WeightedOutcomes(AdvisedOutcomes advised, List<GatewayWeight> weights, boolean allowsHedges) ->
                    new WeightedOutcomes(new AdvisedOutcomes(outcomes, advised.admitPercent()), weights, allowsHedges);
                case AdvisedOutcomes advised -> new AdvisedOutcomes(outcomes, advised.admitPercent());
                default -> outcomes;
            };
        }
        return new CallResult.Success<>((R) joined);
    }

    @SuppressWarnings("unchecked") // The third payment method responds with a list of outcomes.
    private static List<PaymentOutcome> listOutcomes(Object reply) {
        return switch (reply) {
            case WeightedOutcomes weighted -> weighted.advised().outcomes();
            case AdvisedOutcomes advised -> advised.outcomes();
            default -> (List<PaymentOutcome>) reply;
        };
    }

    private static boolean isPayment(Method<?, ?> method) {
        return method.id() == GatewayMethods.SUBMIT_PAYMENTS.id()
                || method.id() == GatewayMethods.SUBMIT_PAYMENTS_WITH_ADVICE.id()
                || method.id() == GatewayMethods.SUBMIT_PAYMENTS_WITH_WEIGHTS.id();
    }

    private static boolean isPaymentOrReversal(Method<?, ?> method) {
        return isPayment(method) || method.id() == GatewayMethods.REVERSE_PAYMENTS.id();
    }

    private void countRefusals(Endpoint gateway, List<PaymentOutcome> outcomes) {
        for (PaymentOutcome outcome : outcomes) {
            RefusalCode refusal = outcome.refusal();
            if (refusal != null) {
                context.listener().countEvent("gateway_refusal." + refusal.getExternalName() + "." + gateway);
            }
        }
    }

    private void runUnlessStopped(Runnable task) {
        if (!isStopped) {
            task.run();
        }
    }
}
