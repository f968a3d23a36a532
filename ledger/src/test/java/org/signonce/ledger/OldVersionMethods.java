package org.signonce.ledger;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Set;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Network;

/** Makes a node look to its peers and clients as if it lacked the rules from version 3 on. */
final class OldVersionMethods {
    private static final Set<Integer> ADDED_METHOD_IDS = Set.of(333, 334, 346, 347, 365, 388, 387, 760);

    private OldVersionMethods() {}

    /** Returns an environment whose network ignores the registration of every method of those rules. */
    static Environment restrictEnvironment(Environment environment) {
        Network network = createProxy(
                Network.class,
                (_, method, arguments) ->
                        method.getName().equals("register") && !isInOldVersion((Method<?, ?>) arguments[0])
                                ? null
                                : method.invoke(environment.getNetwork(), arguments));
        return createProxy(
                Environment.class,
                (_, method, arguments) ->
                        method.getName().equals("getNetwork") ? network : method.invoke(environment, arguments));
    }

    private static boolean isInOldVersion(Method<?, ?> method) {
        return !ADDED_METHOD_IDS.contains(method.id());
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
