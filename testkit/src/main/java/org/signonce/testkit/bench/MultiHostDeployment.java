package org.signonce.testkit.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.deploy.DeploymentGenerator;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.cluster.local.LaunchOptions;
import org.signonce.testkit.adversary.DishonestGuarantorMain;
import org.signonce.testkit.fault.FaultPlan;
import org.signonce.testkit.fault.process.FaultyNodeMain;
import org.signonce.testkit.run.WorkerList;
import org.signonce.testkit.workload.Workload;
import org.signonce.testkit.workload.WorkloadFile;

/**
 * Generates the network of a workload for other machines, with the files that {@code scripts/multi-host/host.sh} reads:
 * {@code nodes.txt} (host, name and role of each node), {@code workers.txt}, {@code faults.txt} and each node's {@code java.args}.
 */
public final class MultiHostDeployment {
    private static final String WORKLOAD_FILE_NAME = "workload.json";

    private MultiHostDeployment() {}

    /** The last {@code workerCount} of {@code hosts} generate load; the others share the nodes round robin. */
    public static Deployment generate(
            Path directory, Path workloadFile, List<HostList.Host> hosts, int workerCount, int firstPort)
            throws IOException {
        Workload workload = WorkloadFile.read(workloadFile, WorkloadFile.Overrides.NONE);
        if (workerCount < 1 || workerCount >= hosts.size()) {
            throw new IllegalArgumentException("the worker count must be in [1, %d] for %d hosts, got %d"
                    .formatted(hosts.size() - 1, hosts.size(), workerCount));
        }
        int serverCount = hosts.size() - workerCount;
        List<NodeSpec> nodes = NodeLayout.assignHosts(workload.topology(), hosts.subList(0, serverCount), firstPort);
        var deployment = new Deployment(directory, workload.topology(), nodes);
        var plan = new FaultPlan(deployment, workload);
        // The first worker reads the nodes' readiness, outboxes and convictions.
        new DeploymentGenerator(deployment, /* exposesMetrics= */ true).generateFiles();
        for (NodeSpec node : nodes) {
            Files.write(
                    deployment.getNodeDirectory(node).resolve("java.args"),
                    createJavaArguments(workload, deployment, node, plan.needsWrapper(node)));
        }
        Files.write(
                directory.resolve("nodes.txt"),
                nodes.stream()
                        .map(node -> node.host() + " " + node.name() + " " + node.role())
                        .toList());
        WorkerList.writeHosts(deployment, hosts.subList(serverCount, hosts.size()));
        plan.writeFile();
        Files.copy(workloadFile, directory.resolve(WORKLOAD_FILE_NAME));
        return deployment;
    }

    /** Returns the plan that the machines of a generated network follow, or null if they apply no fault of {@code runWorkload}. */
    static @Nullable FaultPlan findFaultPlan(Deployment deployment, Workload runWorkload) throws IOException {
        if (!runWorkload.faults().hasNodeFaults() || !FaultPlan.existsIn(deployment.directory())) {
            return null;
        }
        var plan = new FaultPlan(
                deployment,
                WorkloadFile.read(deployment.directory().resolve(WORKLOAD_FILE_NAME), WorkloadFile.Overrides.NONE));
        plan.requireValidFor(runWorkload);
        return plan;
    }

    private static List<String> createJavaArguments(
            Workload workload, Deployment deployment, NodeSpec node, boolean needsWrapper) {
        LaunchOptions options = workload.operators().stream()
                .filter(spec -> node.role() == Role.GUARANTOR && spec.operator() == node.group())
                .map(spec -> DishonestGuarantorMain.createLaunchOptions(spec, workload, node))
                .findFirst()
                .orElse(needsWrapper ? FaultyNodeMain.createLaunchOptions(workload, node) : LaunchOptions.DEFAULT);
        List<String> arguments = new ArrayList<>(JvmOptions.REQUIRED);
        arguments.addAll(options.jvmOptions());
        arguments.add(options.mainClass());
        arguments.add(deployment.getConfigFile(node).getFileName().toString());
        arguments.addAll(options.arguments());
        return arguments;
    }
}
