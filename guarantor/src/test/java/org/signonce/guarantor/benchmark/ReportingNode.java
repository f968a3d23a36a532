package org.signonce.guarantor.benchmark;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.guarantor.GuarantorNode;
import org.signonce.guarantor.config.GuarantorConfig;
import org.signonce.guarantor.member.MemberMethods;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.runtime.Environment;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Handler;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.Responder;

/** One node of {@link OperatorBenchmark}. Every 10 s it prints its rates, its CPU time and the latency of its replication calls. */
public final class ReportingNode {
    private static final int REPORT_SECONDS = 10;

    private final ProductionEnvironment environment;
    private final String nodeId;
    private final LongArrayList replicationNanos = new LongArrayList();
    private final LongArrayList voteNanos = new LongArrayList();
    private Map<String, Double> previousSamples = Map.of();
    private Map<String, Double> samples = Map.of();

    private ReportingNode(ProductionEnvironment environment, String nodeId) {
        this.environment = environment;
        this.nodeId = nodeId;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path dataDirectory = Path.of(arguments[0]);
        String nodeId = arguments[1];
        ProductionEnvironment environment = OperatorBenchmark.createBuilder(dataDirectory, nodeId)
                .openDataDirectory(dataDirectory.resolve(nodeId))
                .build();
        var reporter = new ReportingNode(environment, nodeId);
        var mapStore = new FileMapStore(dataDirectory, environment);
        var node = new GuarantorNode(
                reporter.createTimedEnvironment(),
                GuarantorConfig.DEFAULTS,
                OperatorBenchmark.readDirectory(dataDirectory),
                nodeId,
                OperatorBenchmark.createNetwork().operatorKeys.getFirst(),
                mapStore);
        environment.runOnLoop(node::start);
        while (!environment.callOnLoop(() -> node.getStatus().containsKey("lock_count"))) {
            Thread.sleep(100);
        }
        environment.listen(
                OperatorBenchmark.HOST, mapStore.readMap().getEndpoint(nodeId).port());
        Files.createFile(dataDirectory.resolve(nodeId + ".ready"));
        for (int second = REPORT_SECONDS; !environment.isStopped(); second += REPORT_SECONDS) {
            Thread.sleep(Duration.ofSeconds(REPORT_SECONDS));
            System.out.println(second + " s " + environment.callOnLoop(reporter::createReport));
        }
    }

    private String createReport() {
        previousSamples = samples;
        samples = new HashMap<>(environment.getMetrics().collectSamples());
        samples.put("loop", ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1e7);
        samples.put("process", ShardBenchmark.getProcessCpuTime().toNanos() / 1e7);
        return "%s: %.1fM locks, %.0f votes/s, loop %.0f%%, process %.0f%%, log %.1f MB/s of %.0f MB, copied %.1f MB/s, %.0f fsyncs/s of %.1f ms, commit %.1f ms, replication %s, vote %s"
                .formatted(
                        nodeId,
                        samples.getOrDefault("signonce_guarantor_locks", 0.0) / 1e6,
                        getRate("signonce_guarantor_votes_total"),
                        getRate("loop"),
                        getRate("process"),
                        getRate("signonce_log_written_bytes_total") / 1e6,
                        samples.getOrDefault("signonce_guarantor_log_bytes", 0.0) / 1e6,
                        getRate("signonce_guarantor_copied_bytes_total") / 1e6,
                        getRate("signonce_log_fsync_seconds_count"),
                        getMeanMillis("signonce_log_fsync_seconds"),
                        getMeanMillis("signonce_guarantor_commit_seconds"),
                        drainLatencies(replicationNanos),
                        drainLatencies(voteNanos));
    }

    private double getRate(String name) {
        return (samples.getOrDefault(name, 0.0) - previousSamples.getOrDefault(name, 0.0)) / REPORT_SECONDS;
    }

    private double getMeanMillis(String name) {
        return 1e3 * getRate(name + "_sum") / getRate(name + "_count");
    }

    private static String drainLatencies(LongArrayList latenciesNanos) {
        long[] sorted = latenciesNanos.toLongArray();
        latenciesNanos.clear();
        Arrays.sort(sorted);
        return sorted.length == 0
                ? "none"
                : "p50 %.1f p99 %.1f max %.0f"
                        .formatted(
                                sorted[sorted.length / 2] / 1e6,
                                sorted[sorted.length * 99 / 100] / 1e6,
                                sorted[sorted.length - 1] / 1e6);
    }

    /** Returns the environment with a network that times the replication calls and the vote requests. */
    private Environment createTimedEnvironment() {
        Network network = createProxy(Network.class, (_, method, arguments) -> {
            if (arguments != null
                    && arguments.length == 4
                    && arguments[1] instanceof EncodedRequest<?> request
                    && request.method().equals(MemberMethods.REPLICATE)) {
                arguments[3] = timeCallback((Consumer<?>) arguments[3]);
            } else if (method.getName().equals("register") && arguments[0].equals(GuarantorMethods.VOTE)) {
                arguments[1] = timeHandler((Handler<?, ?>) arguments[1]);
            }
            return method.invoke(environment.getNetwork(), arguments);
        });
        return createProxy(
                Environment.class,
                (_, method, arguments) ->
                        method.getName().equals("getNetwork") ? network : method.invoke(environment, arguments));
    }

    private <T> Consumer<T> timeCallback(Consumer<T> callback) {
        long startNanos = System.nanoTime();
        return result -> {
            replicationNanos.add(System.nanoTime() - startNanos);
            callback.accept(result);
        };
    }

    @SuppressWarnings("unchecked")
    private <Q, R> Handler<Q, R> timeHandler(Handler<Q, R> handler) {
        return (caller, request, responder) -> {
            long startNanos = System.nanoTime();
            handler.handle(caller, request, createProxy(Responder.class, (_, method, arguments) -> {
                voteNanos.add(System.nanoTime() - startNanos);
                return method.invoke(responder, arguments);
            }));
        };
    }

    private static <T> T createProxy(Class<T> type, java.lang.reflect.InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
