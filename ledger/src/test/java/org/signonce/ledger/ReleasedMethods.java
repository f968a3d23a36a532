package org.signonce.ledger;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Network;

/** Makes a node look like the first release to its peers and clients. */
final class ReleasedMethods {
    private ReleasedMethods() {}

    /** Returns an environment whose network ignores the registration of every method that the first release lacks. */
    static Environment restrictEnvironment(Environment environment) {
        Network network = createProxy(
                Network.class,
                (_, method, arguments) ->
                        method.getName().equals("register") && !isReleased((Method<?, ?>) arguments[0])
                                ? null
                                : method.invoke(environment.getNetwork(), arguments));
        return createProxy(
                Environment.class,
                (_, method, arguments) ->
                        method.getName().equals("getNetwork") ? network : method.invoke(environment, arguments));
    }

    private static boolean isReleased(Method<?, ?> method) {
        return method.id() <= 324 || (method.id() >= 380 && method.id() <= 383) || method.id() >= 390;
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
