package org.signonce.testkit.adversary;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.local.LaunchOptions;
import org.signonce.cluster.process.NodeRunner;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.Network;
import org.signonce.testkit.fault.process.FaultyNodeMain;
import org.signonce.testkit.fault.process.ForwardingEnvironment;
import org.signonce.testkit.workload.OperatorSpec;
import org.signonce.testkit.workload.Workload;

/** Runs a guarantor node that misbehaves. Its arguments are {@code CONFIG_FILE BEHAVIOR [DELAY_MILLIS]}. */
public final class DishonestGuarantorMain {
    private DishonestGuarantorMain() {}

    public static void main(String[] arguments) throws Exception {
        var behavior = OperatorSpec.Behavior.valueOf(arguments[1].toUpperCase(Locale.ROOT));
        Duration delay = Duration.ofMillis(arguments.length > 2 ? Long.parseLong(arguments[2]) : 0);
        NodeRunner.run(Path.of(arguments[0]), (context, production) -> {
            Environment environment = FaultyNodeMain.wrapEnvironment(production);
            Network network = new DishonestNetwork(
                    environment,
                    context.directory().parameters().networkId(),
                    context.readSigningKey(),
                    behavior,
                    delay);
            return context.createNode(production, new ForwardingEnvironment(environment) {
                @Override
                public Network getNetwork() {
                    return network;
                }
            });
        });
    }

    public static LaunchOptions createLaunchOptions(OperatorSpec spec, Workload workload, NodeSpec node) {
        return new LaunchOptions(
                DishonestGuarantorMain.class.getName(),
                FaultyNodeMain.createLaunchOptions(workload, node).jvmOptions(),
                List.of(spec.behavior().name(), Long.toString(spec.delayMillis())));
    }
}
