package org.signonce.cluster.local;

import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.Directories;
import org.signonce.cluster.HostList;
import org.signonce.cluster.NodeLayout;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.Topology;
import org.signonce.cluster.deploy.DeploymentGenerator;
import org.signonce.cluster.node.NodeContext;
import org.signonce.cluster.node.NodeInitializer;
import org.signonce.runtime.config.FileNames;

/**
 * A deployment whose nodes run as separate processes on this machine. Thread-safe.
 *
 * <p>A cluster from {@link #create} is owned: its nodes end when it is closed or when this JVM dies, unless it is
 * {@linkplain #detach detached}. Closing a cluster from {@link #attach} leaves the nodes running.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration KILL_TIMEOUT = Duration.ofMinutes(2);
    private static final long READY_POLL_INTERVAL_MILLIS = 100;
    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int LOG_TAIL_LINES = 20;

    private final Deployment deployment;
    private final Map<NodeSpec, NodeProcess> processes = new ConcurrentHashMap<>();
    private final Map<NodeSpec, LaunchOptions> launchOptions = new ConcurrentHashMap<>();
    private final List<String> commonJvmOptions = new CopyOnWriteArrayList<>();
    private final ClassDataArchive archive = new ClassDataArchive();
    private final @Nullable PortReservation ports;
    private @Nullable Watchdog watchdog;

    private LocalCluster(Deployment deployment, @Nullable PortReservation ports) {
        this.deployment = deployment;
        this.ports = ports;
    }

    /** Generates keys, configurations and empty data directories in {@code directory}, and starts nothing. */
    public static LocalCluster create(Path directory, Topology topology) throws IOException {
        return create(directory, topology, new SecureRandom());
    }

    /** Like {@link #create(Path, Topology)}. A seeded {@code networkIdSource} repeats the assignment of keys to partitions. */
    public static LocalCluster create(Path directory, Topology topology, RandomGenerator networkIdSource)
            throws IOException {
        PortReservation ports = PortReservation.reserve(NodeLayout.countNodes(topology), NodeSpec.PORT_COUNT);
        try {
            List<NodeSpec> nodes = NodeLayout.assignLoopbackPorts(
                    topology, nodeIndex -> ports.getFirstPort(nodeIndex, NodeSpec.PORT_COUNT));
            var deployment =
                    new Deployment(Files.createDirectories(FileNames.resolveLinks(directory)), topology, nodes);
            var generator = new DeploymentGenerator(deployment, /* exposesMetrics= */ false, networkIdSource);
            generator.generateFiles();
            generator.initializeNodes();
            ports.assignTo(getPortMarkerDirectory(deployment));
            var cluster = new LocalCluster(deployment, ports);
            cluster.takeOwnership();
            return cluster;
        } catch (IOException | RuntimeException e) {
            ports.close();
            throw e;
        }
    }

    /** Opens an existing cluster directory, whether or not its nodes are running. */
    public static LocalCluster attach(Path directory) throws IOException {
        return new LocalCluster(Deployment.load(FileNames.resolveLinks(directory)), null);
    }

    /** Returns an additional node of an operator, on ports that stay reserved for the cluster. */
    public static NodeSpec chooseNextNode(Deployment deployment, String operatorName, Set<String> revokedNames)
            throws IOException {
        try (PortReservation ports = PortReservation.reserve(1, NodeSpec.PORT_COUNT)) {
            ports.assignTo(getPortMarkerDirectory(deployment));
            return NodeLayout.createNextNode(
                    deployment,
                    operatorName,
                    revokedNames,
                    NodeLayout.LOOPBACK_HOST,
                    ports.getFirstPort(0, NodeSpec.PORT_COUNT));
        }
    }

    /** Returns the members of an additional gateway group, on ports that stay reserved for the cluster. */
    public static List<NodeSpec> chooseNextGatewayGroup(Deployment deployment) throws IOException {
        try (PortReservation ports = PortReservation.reserve(Topology.GATEWAYS_PER_GROUP, NodeSpec.PORT_COUNT)) {
            ports.assignTo(getPortMarkerDirectory(deployment));
            return NodeLayout.createNextGatewayGroup(
                    deployment,
                    List.of(new HostList.Host(NodeLayout.LOOPBACK_HOST, null)),
                    ports.getFirstPort(0, NodeSpec.PORT_COUNT));
        }
    }

    /** Adds {@code node} to the cluster directory with an initialized disk, and does not start it. Safe to repeat. */
    public static void addNode(Deployment deployment, NodeSpec node) throws IOException {
        if (!deployment.nodes().contains(node)) {
            // A node starts only once it is in the manifest, so these are the unused files of an interrupted run.
            Directories.deleteRecursively(deployment.getNodeDirectory(node));
            new DeploymentGenerator(deployment, /* exposesMetrics= */ false).writeNodeDirectory(node);
            NodeInitializer.initialize(NodeContext.load(deployment.getConfigFile(node)), NodeInitializer.Mode.JOIN);
            deployment.withNode(node).saveManifest();
        }
    }

    public Deployment getDeployment() {
        return deployment;
    }

    /** Makes the nodes end with this object or this JVM. */
    public synchronized void takeOwnership() throws IOException {
        if (watchdog == null) {
            watchdog = new Watchdog(deployment.getNodesDirectory());
        }
    }

    /** Lets the nodes outlive this object and this JVM. */
    public synchronized void detach() throws IOException {
        if (watchdog != null) {
            watchdog.disarm();
            watchdog = null;
        }
    }

    /** Sets how every later start of {@code node} through this object runs it. */
    public void setLaunchOptions(NodeSpec node, LaunchOptions options) {
        launchOptions.put(node, options);
    }

    /** Adds {@code options} to every later start of any node through this object. */
    public void addJvmOptions(List<String> options) {
        commonJvmOptions.addAll(options);
    }

    /** Starts every node that is not running and waits until all are ready. */
    public void startAll(Consumer<String> progress) throws IOException, InterruptedException {
        startNodes(deployment.nodes(), progress);
        if (JvmOptions.isSmallMachine()) {
            archive.createIfMissing(
                    deployment.nodes().stream().map(this::getClassListFile).toList());
        }
    }

    /** Starts those of {@code nodes} that are not running and waits until all of them are ready. */
    public void startNodes(List<NodeSpec> nodes, Consumer<String> progress) throws IOException, InterruptedException {
        for (NodeSpec node : nodes) {
            if (findProcess(node).isEmpty()) {
                startNode(node);
            }
        }
        waitUntilReady(nodes, progress);
    }

    /** Starts the process and returns without waiting for readiness. */
    public void startNode(NodeSpec node) throws IOException {
        getProcess(node).start(createJvmOptions(node), launchOptions.getOrDefault(node, LaunchOptions.DEFAULT));
    }

    /** Waits until the nodes report ready, and fails at once with the end of its log if one exits. */
    public void waitUntilReady(List<NodeSpec> nodes, Consumer<String> progress)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        long lastProgressNanos = startNanos;
        List<NodeSpec> pending = new ArrayList<>(nodes);
        while (true) {
            pending.removeIf(NodeProbe::isReady);
            if (pending.isEmpty()) {
                return;
            }
            for (NodeSpec node : pending) {
                if (findProcess(node).isEmpty()) {
                    throw new IOException("node %s exited. %s".formatted(node.name(), readLogTail(node)));
                }
            }
            long nowNanos = System.nanoTime();
            if (nowNanos - startNanos > READY_TIMEOUT.toNanos()) {
                NodeSpec node = pending.getFirst();
                throw new ConnectException("node %s was not ready within %d s. %s"
                        .formatted(node.name(), READY_TIMEOUT.toSeconds(), readLogTail(node)));
            }
            if (nowNanos - lastProgressNanos > PROGRESS_INTERVAL_NANOS) {
                progress.accept("%d of %d nodes are ready; %s: %s"
                        .formatted(
                                nodes.size() - pending.size(),
                                nodes.size(),
                                pending.getFirst().name(),
                                Objects.requireNonNullElse(
                                        NodeProbe.fetchUnreadyReason(pending.getFirst()), "starting")));
                lastProgressNanos = nowNanos;
            }
            Thread.sleep(READY_POLL_INTERVAL_MILLIS);
        }
    }

    /** Returns the node's process, for its pid and CPU time, or empty if it is not running. */
    public Optional<ProcessHandle> findProcess(NodeSpec node) {
        return getProcess(node).findHandle();
    }

    /** Returns the exit status and the end of the log of each node that this object started and something else ended. */
    public List<String> describeUnexpectedExits() throws IOException {
        List<String> descriptions = new ArrayList<>();
        for (NodeSpec node : deployment.nodes()) {
            OptionalInt exitStatus = getProcess(node).findUnexpectedExitStatus();
            if (exitStatus.isPresent() && findProcess(node).isEmpty()) {
                descriptions.add("Node %s exited with status %d. %s"
                        .formatted(node.name(), exitStatus.getAsInt(), readLogTail(node)));
            }
        }
        return descriptions;
    }

    /** Sends SIGTERM and waits for the exit. A node that does not shut down in time is killed. */
    public void stopNodes(List<NodeSpec> nodes) throws InterruptedException {
        List<ProcessHandle> handles = prepareExits(nodes);
        handles.forEach(ProcessHandle::destroy);
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        for (ProcessHandle handle : handles) {
            NodeProcess.waitForExit(handle, Duration.ofNanos(deadlineNanos - System.nanoTime()));
        }
        killNodes(nodes);
    }

    /** Sends SIGKILL to all of {@code nodes} and then waits for their exit. Stopped nodes are ignored. */
    public void killNodes(List<NodeSpec> nodes) throws InterruptedException {
        List<ProcessHandle> handles = prepareExits(nodes);
        handles.forEach(ProcessHandle::destroyForcibly);
        for (ProcessHandle handle : handles) {
            if (!NodeProcess.waitForExit(handle, KILL_TIMEOUT)) {
                throw new IllegalStateException("pid %d did not exit after SIGKILL".formatted(handle.pid()));
            }
        }
    }

    public void killNode(NodeSpec node) throws InterruptedException {
        killNodes(List.of(node));
    }

    /** Kills the node if it is running and starts it again, without waiting for readiness. */
    public void restartNode(NodeSpec node) throws IOException, InterruptedException {
        killNode(node);
        startNode(node);
    }

    public void pauseNode(NodeSpec node) throws IOException, InterruptedException {
        getProcess(node).sendSignal("STOP");
    }

    public void resumeNode(NodeSpec node) throws IOException, InterruptedException {
        getProcess(node).sendSignal("CONT");
    }

    /** Kills the node and replaces its data directory with an empty one, as after a disk replacement. */
    public void wipeNode(NodeSpec node) throws IOException, InterruptedException {
        killNode(node);
        Directories.deleteRecursively(deployment.getDataDirectory(node));
        NodeInitializer.initialize(NodeContext.load(deployment.getConfigFile(node)), NodeInitializer.Mode.JOIN);
    }

    /**
     * Starts the stopped ones of {@code nodes} together, since each may need the others to become ready. Then restarts one running
     * node at a time, and waits for it to be ready before the next.
     */
    public void restartGracefully(List<NodeSpec> nodes, Consumer<String> progress)
            throws IOException, InterruptedException {
        Map<Boolean, List<NodeSpec>> nodesByIsStopped = nodes.stream()
                .distinct()
                .collect(Collectors.partitioningBy(node -> findProcess(node).isEmpty()));
        List<NodeSpec> stopped = nodesByIsStopped.getOrDefault(true, List.of());
        for (NodeSpec node : stopped) {
            progress.accept("Starting " + node.name());
            startNode(node);
        }
        waitUntilReady(stopped, progress);
        for (NodeSpec node : nodesByIsStopped.getOrDefault(false, List.of())) {
            progress.accept("Restarting " + node.name());
            stopNodes(List.of(node));
            startNode(node);
            waitUntilReady(List.of(node), progress);
        }
    }

    /** Stops the gateways first, so that they can settle what they have accepted. */
    public void stopAll() throws InterruptedException {
        new ConsoleProcess(deployment).kill();
        stopNodes(deployment.listNodes(Role.GATEWAY));
        stopNodes(deployment.nodes());
    }

    /** Kills every node and deletes the cluster's files. */
    public synchronized void delete() throws IOException, InterruptedException {
        new ConsoleProcess(deployment).kill();
        killNodes(Deployment.load(deployment.directory()).nodes());
        detach();
        deployment.deleteFiles();
    }

    /** Kills the nodes of an owned cluster. The directory is kept. */
    @Override
    public synchronized void close() throws IOException {
        try (PortReservation _ = ports) {
            if (watchdog != null) {
                new ConsoleProcess(deployment).kill();
                // Reloading includes the nodes that other commands added.
                killNodes(Deployment.load(deployment.directory()).nodes());
                detach();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private static Path getPortMarkerDirectory(Deployment deployment) {
        return deployment.getNodesDirectory().resolve(".ports");
    }

    private List<String> createJvmOptions(NodeSpec node) {
        List<String> options = new ArrayList<>(JvmOptions.createNodeOptions(
                deployment.topology(), node.role(), deployment.nodes().size(), System.getenv()));
        if (JvmOptions.isSmallMachine()) {
            options.add(archive.createJvmOption(getClassListFile(node)));
        }
        options.addAll(commonJvmOptions);
        return options;
    }

    private Path getClassListFile(NodeSpec node) {
        return deployment.getNodeDirectory(node).resolve("classes.list");
    }

    private NodeProcess getProcess(NodeSpec node) {
        return processes.computeIfAbsent(
                node,
                _ -> new NodeProcess(
                        deployment.getConfigFile(node),
                        deployment.getLogFile(node),
                        deployment.getNodeDirectory(node).resolve("node.pid")));
    }

    private List<ProcessHandle> prepareExits(List<NodeSpec> nodes) {
        return nodes.stream()
                .flatMap(node -> getProcess(node).prepareExit().stream())
                .toList();
    }

    private String readLogTail(NodeSpec node) throws IOException {
        List<String> lines = Files.readAllLines(deployment.getLogFile(node));
        List<String> tail = lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size());
        return "The end of %s:%n%s".formatted(deployment.getLogFile(node), String.join("\n", tail));
    }
}
