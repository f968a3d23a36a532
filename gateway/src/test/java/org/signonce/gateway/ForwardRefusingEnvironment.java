package org.signonce.gateway;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.signonce.gateway.lane.LaneMethods;
import org.signonce.gateway.lane.LaneMethods.ForwardReply;
import org.signonce.gateway.lane.LaneMethods.GatewayState;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;

/** Makes a gateway refuse forwarded requests, so that the gateway which a test calls serves the request, as when a lane is down. */
final class ForwardRefusingEnvironment {
    @FunctionalInterface
    private interface Interceptor {
        /** Returns the result that replaces the call, or null after it has changed at most {@code arguments}. */
        Object interceptCall(String methodName, Object[] arguments);
    }

    private ForwardRefusingEnvironment() {}

    static Environment wrap(Environment environment, BooleanSupplier isRefusing) {
        Network network = createProxy(Network.class, environment.getNetwork(), (name, arguments) -> {
            if (name.equals("register")
                    && List.of(LaneMethods.FORWARD_PAYMENTS, LaneMethods.FORWARD_REVERSALS)
                            .contains(arguments[0])) {
                arguments[1] = wrapHandler(arguments[1], arguments[0].equals(LaneMethods.FORWARD_PAYMENTS), isRefusing);
            }
            return null;
        });
        return createProxy(Environment.class, environment, (name, _) -> name.equals("getNetwork") ? network : null);
    }

    @SuppressWarnings("unchecked") // Both methods take a list.
    private static Handler<List<?>, Object> wrapHandler(
            Object handler, boolean takesPayments, BooleanSupplier isRefusing) {
        return (caller, requests, responder) -> {
            if (!isRefusing.getAsBoolean()) {
                ((Handler<List<?>, Object>) handler).handle(caller, requests, responder);
            } else if (takesPayments && !requests.isEmpty()) {
                responder.respond(new ForwardReply(
                        Collections.nCopies(requests.size(), PaymentOutcome.ofRefusal(RefusalCode.UNAVAILABLE)),
                        1,
                        GatewayState.UNAVAILABLE,
                        ""));
            } else {
                responder.fail(ErrorCode.UNAVAILABLE, "the test refuses forwarded requests");
            }
        };
    }

    private static <T> T createProxy(Class<T> type, T target, Interceptor interceptor) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    Object result = interceptor.interceptCall(method.getName(), arguments);
                    try {
                        return result != null ? result : method.invoke(target, arguments);
                    } catch (InvocationTargetException exception) {
                        throw exception.getCause();
                    }
                }));
    }
}
