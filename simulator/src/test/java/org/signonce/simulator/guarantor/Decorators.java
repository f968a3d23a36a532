package org.signonce.simulator.guarantor;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** Wraps parts of an {@link Environment}, so that tests can inject defects without a hook in the server. */
public final class Decorators {
    private Decorators() {}

    /** Returns {@code environment} with the handler of {@code method} wrapped by {@code decorator}. */
    @SuppressWarnings("unchecked")
    public static <Q, R> Environment wrapHandler(
            Environment environment, Method<Q, R> method, UnaryOperator<Handler<Q, R>> decorator) {
        Network network = environment.getNetwork();
        Network decorated = override(Network.class, network, "register", arguments -> {
            Handler<Q, R> handler = (Handler<Q, R>) arguments[1];
            network.register(
                    (Method<Q, R>) arguments[0], arguments[0].equals(method) ? decorator.apply(handler) : handler);
            return null;
        });
        return override(Environment.class, environment, "getNetwork", _ -> decorated);
    }

    /** Returns {@code environment} with each successful response of {@code method} passed through {@code rewriter}. */
    public static <Q, R> Environment rewriteResponses(
            Environment environment, Method<Q, R> method, UnaryOperator<R> rewriter) {
        return wrapHandler(
                environment,
                method,
                handler -> (caller, request, responder) ->
                        handler.handle(caller, request, rewriteResponse(responder, rewriter)));
    }

    /** Returns {@code responder} with its successful response passed through {@code rewriter}. */
    @SuppressWarnings("unchecked")
    public static <R> Responder<R> rewriteResponse(Responder<R> responder, UnaryOperator<R> rewriter) {
        return (Responder<R>) override(Responder.class, responder, "respond", arguments -> {
            responder.respond(rewriter.apply((R) arguments[0]));
            return null;
        });
    }

    /** Returns {@code target} with the method {@code methodName} replaced by {@code replacement}. */
    public static <T> T override(Class<T> type, T target, String methodName, Function<Object[], Object> replacement) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return method.getName().equals(methodName)
                                ? replacement.apply(arguments)
                                : method.invoke(target, arguments);
                    } catch (InvocationTargetException exception) {
                        throw exception.getCause();
                    }
                }));
    }
}
