package org.signonce.runtime.production;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AccessGuard;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.disk.DiskStorage;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.storage.Storage;
import org.signonce.runtime.storage.UnusableDataException;
import org.signonce.runtime.transport.RpcNetwork;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An {@link Environment} on real clocks, TLS sockets and files. Its threads are daemon threads.
 *
 * <p>Other threads enter the event loop through {@link #execute}, {@link #submit}, {@link #await}, {@link #callOnLoop}
 * and {@link #runOnLoop}. A server registers its methods on the loop and then calls {@link #listen}.
 */
public final class ProductionEnvironment implements Environment, AutoCloseable {
    /** The exit code of a process that halts itself. */
    public static final int HALT_EXIT_CODE = 70;

    private static final int UNUSABLE_DATA_EXIT_CODE = 2;

    private static final Logger LOG = LoggerFactory.getLogger(ProductionEnvironment.class);

    private final String name;
    private final boolean exitsOnHalt;
    private final @Nullable LocalDisk disk;
    private final NetworkId networkId;
    private final TlsContexts tlsContexts;
    private final EventLoop eventLoop;
    private final EventLoopGroup acceptThread;
    private final EventLoopGroup ioThreads;
    private final @Nullable PeerThreads peerThreads;
    private final InboundConnections inboundConnections;
    private final ForkJoinPool workers;
    private final ExecutorService diskThreads;
    private final HostResolver resolver;
    private final LocalIdentity localIdentity;
    private final RpcNetwork network;
    private final RpcServer server;
    private final ServerQuotas serverQuotas;
    private final Metrics metrics = new Metrics();
    private final RandomGenerator random = new BufferedRandom();
    private final AtomicBoolean isTerminating = new AtomicBoolean();
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private final Set<Runnable> pendingAborts = ConcurrentHashMap.newKeySet();
    private volatile RuntimeException stopCause;
    private volatile boolean isWarm = true;
    private @Nullable Storage storage;

    ProductionEnvironment(EnvironmentBuilder builder, TlsContexts tlsContexts, @Nullable LocalDisk disk) {
        this.name = builder.name;
        this.exitsOnHalt = builder.exitsOnHalt;
        this.disk = disk;
        this.networkId = builder.networkId;
        this.tlsContexts = tlsContexts;
        this.stopCause = new IllegalStateException("environment %s is closed".formatted(name));
        Consumer<Throwable> onUncaughtException = cause -> halt("uncaught exception", cause);
        this.eventLoop = new EventLoop(
                name + "-loop",
                builder.pacesEventLoop ? PacedIoHandler.createClientFactory() : NettyChannels.createIoHandlerFactory(),
                onUncaughtException);
        this.resolver = new HostResolver(eventLoop, builder.hostLookup);
        String organization = builder.identity == null ? null : builder.identity.getOrganization();
        this.serverQuotas = new ServerQuotas(organization, builder.connectionBudgetBytes);
        this.peerThreads = builder.peerThreadCount == 0
                ? null
                : new PeerThreads(builder, eventLoop, resolver, tlsContexts, serverQuotas, onUncaughtException);
        this.ioThreads = builder.ioThreadCount == 0
                ? eventLoop.getGroup()
                : new MultiThreadIoEventLoopGroup(
                        builder.ioThreadCount,
                        new DefaultThreadFactory(name + "-io", true),
                        PacedIoHandler.createServerFactory(eventLoop));
        this.acceptThread = builder.ioThreadCount == 0
                ? eventLoop.getGroup()
                : new MultiThreadIoEventLoopGroup(
                        1, new DefaultThreadFactory(name + "-accept", true), NettyChannels.createIoHandlerFactory());
        this.inboundConnections = new InboundConnections(acceptThread, ioThreads, builder.maxInboundConnections);
        this.workers =
                new ForkJoinPool(builder.workerCount, ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
        this.diskThreads = Executors.newCachedThreadPool(
                Thread.ofPlatform().name(name + "-disk-", 0).daemon().factory());
        if (peerThreads == null) {
            var transport = new NettyTransport(resolver, eventLoop, tlsContexts, networkId, serverQuotas);
            this.network = new RpcNetwork(this, networkId, organization, transport);
            this.localIdentity = new LocalIdentity(tlsContexts, transport::replaceAllConnections);
        } else {
            this.network = new RpcNetwork(this, networkId, organization, peerThreads);
            this.localIdentity = new LocalIdentity(tlsContexts, peerThreads::replaceAllConnections);
        }
        this.server = new RpcServer(
                eventLoop,
                inboundConnections,
                peerThreads,
                tlsContexts,
                network,
                new ClientQuotas(organization, builder.connectionBudgetBytes));
        metrics.registerGauge("signonce_rpc_connections", "Open incoming connections.", server::getConnectionCount);
    }

    /** Returns a builder that trusts the organizations of {@code directory}. {@code name} labels threads and logs. */
    public static EnvironmentBuilder builder(String name, NetworkDirectory directory) {
        EnvironmentBuilder builder = builder(name, directory.parameters().networkId());
        directory.getCaCertificates().forEach(builder::trustOrganization);
        return builder;
    }

    /** Returns a builder that trusts no organization yet. */
    public static EnvironmentBuilder builder(String name, NetworkId networkId) {
        return new EnvironmentBuilder(name, networkId);
    }

    /** Accepts connections and returns the bound port; port 0 selects a free one. Blocks, so not for the event loop. */
    public int listen(String host, int port) {
        var address = new InetSocketAddress(host, port);
        try {
            return ListenException.awaitBinding(server.bind(address), address);
        } catch (SSLException exception) {
            throw new ConfigException("cannot use the TLS identity: " + exception.getMessage(), exception);
        }
    }

    /**
     * Starts {@code operation} on the event loop and returns the result that it passes to its callback. The future fails
     * if the operation throws, which does not halt the environment, or if the environment stops first.
     */
    public <T> CompletableFuture<T> submit(Consumer<Consumer<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Runnable abort = () -> result.completeExceptionally(stopCause);
        pendingAborts.add(abort);
        if (isStopped()) {
            pendingAborts.remove(abort);
            abort.run();
        }
        execute(() -> {
            try {
                operation.accept(value -> {
                    pendingAborts.remove(abort);
                    result.complete(value);
                });
            } catch (RuntimeException exception) {
                pendingAborts.remove(abort);
                result.completeExceptionally(exception);
            }
        });
        return result;
    }

    /** Like {@link #submit}, but blocks for the result and rethrows the operation's exception. */
    public <T> T await(Consumer<Consumer<T>> operation) {
        if (eventLoop.isCurrentThread()) {
            throw new IllegalStateException("cannot block the event loop of " + name);
        }
        try {
            return submit(operation).join();
        } catch (CompletionException exception) {
            throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
        }
    }

    /** Evaluates {@code function} on the event loop and blocks for its result. */
    public <T> T callOnLoop(Supplier<T> function) {
        return await(callback -> callback.accept(function.get()));
    }

    /** Runs {@code task} on the event loop and blocks until it returns. */
    public void runOnLoop(Runnable task) {
        callOnLoop(() -> {
            task.run();
            return task;
        });
    }

    @Override
    public long getMonotonicNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        return eventLoop.schedule(delay, task);
    }

    @Override
    public void execute(Runnable task) {
        eventLoop.execute(task);
    }

    /** Returns an executor for the input of an anonymous client, which waits with other clients' requests and not with the work in progress. */
    public Executor createRequestExecutor(Channel channel) {
        var caller = new Caller(null, null, 0, NettyChannels.getAddressPrefix(channel));
        return task -> eventLoop.executeRequest(caller, task);
    }

    @Override
    public void executeInBackground(Runnable slice) {
        eventLoop.executeInBackground(slice);
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> callback) {
        workers.execute(() -> eventLoop.runTask(() -> {
            T result = work.get();
            execute(() -> callback.accept(result));
        }));
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Network getNetwork() {
        return network;
    }

    /** See {@link RpcNetwork#installGuard}. */
    public void installGuard(AccessGuard guard) {
        network.installGuard(guard);
    }

    /** See {@link RpcNetwork#serveAttestedCalls}. */
    public void serveAttestedCalls(SigningKey key, int partitionIndex) {
        network.serveAttestedCalls(key, partitionIndex);
    }

    /** Returns null unless a guard is installed. */
    public @Nullable AccessGuard findGuard() {
        return network.findGuard();
    }

    @Override
    public synchronized Storage getStorage() {
        if (disk == null) {
            throw new IllegalStateException("environment %s has no data directory".formatted(name));
        }
        if (storage == null) {
            storage = new DiskStorage(
                    this, disk, () -> new ThreadIoQueue(this, diskThreads), DiskStorage.DEFAULT_SEGMENT_BYTES);
        }
        return storage;
    }

    @Override
    public Metrics getMetrics() {
        return metrics;
    }

    @Override
    public boolean isWarm() {
        return isWarm;
    }

    /** Thread-safe. */
    public void setWarm(boolean isWarm) {
        this.isWarm = isWarm;
    }

    /** Returns the certificate that this environment presents. It must have one. */
    public LocalIdentity getLocalIdentity() {
        return localIdentity;
    }

    /** Returns a network that shares no connection with any other of this environment. Use it on the event loop. */
    public ClientNetwork createClientNetwork() {
        var transport = new NettyTransport(resolver, eventLoop, tlsContexts, networkId, serverQuotas);
        return new ClientNetwork(transport, new RpcNetwork(this, networkId, null, transport));
    }

    /** Returns the group whose only thread is the event loop, for other Netty clients of the same state machine. */
    public EventLoopGroup getEventLoopGroup() {
        return eventLoop.getGroup();
    }

    /** Returns the acceptor for other Netty servers of this process, which share its I/O threads and descriptor limit. */
    public InboundConnections getInboundConnections() {
        return inboundConnections;
    }

    /** Returns a future that completes after {@link #close}, and fails after {@link #halt}. */
    public CompletableFuture<Void> getTermination() {
        return termination.copy();
    }

    public boolean isStopped() {
        return eventLoop.isStopped();
    }

    @Override
    public void halt(String reason, @Nullable Throwable cause) {
        if (!isTerminating.compareAndSet(false, true)) {
            return;
        }
        try {
            stopCause = new IllegalStateException("environment %s halted: %s".formatted(name, reason), cause);
            terminate(true);
            LOG.error("{} halted: {}", name, reason, cause);
        } finally {
            if (exitsOnHalt) {
                Runtime.getRuntime()
                        .halt(cause instanceof UnusableDataException ? UNUSABLE_DATA_EXIT_CODE : HALT_EXIT_CODE);
            }
        }
    }

    /** Stops the event loop, closes sockets and files, and blocks until done unless called on the event loop. */
    @Override
    public void close() {
        if (isTerminating.compareAndSet(false, true)) {
            terminate(false);
        }
        if (!eventLoop.isCurrentThread()) {
            termination.exceptionally(_ -> null).join();
        }
    }

    private void terminate(boolean isHalt) {
        List<Future<?>> stops = new ArrayList<>();
        stops.add(eventLoop.stop());
        if (peerThreads != null) {
            stops.addAll(peerThreads.stopThreads());
        }
        var runningCount = new AtomicInteger(stops.size());
        stops.forEach(stop -> stop.addListener(_ -> {
            if (runningCount.decrementAndGet() == 0) {
                stopInboundThreads(() -> freeResources(isHalt));
            }
        }));
        pendingAborts.forEach(Runnable::run);
    }

    private void stopInboundThreads(Runnable onStopped) {
        acceptThread
                .shutdownGracefully(0, 2, TimeUnit.SECONDS)
                .addListener(_ ->
                        ioThreads.shutdownGracefully(0, 2, TimeUnit.SECONDS).addListener(_ -> onStopped.run()));
    }

    private void freeResources(boolean isHalt) {
        workers.shutdown();
        // The directory stays locked until no write is in progress.
        diskThreads.close();
        closeDisk();
        if (isHalt) {
            termination.completeExceptionally(stopCause);
        } else {
            termination.complete(null);
        }
    }

    private void closeDisk() {
        try {
            if (disk != null) {
                disk.close();
            }
        } catch (IOException exception) {
            LOG.warn("cannot close data directory {}", disk, exception);
        }
    }
}
