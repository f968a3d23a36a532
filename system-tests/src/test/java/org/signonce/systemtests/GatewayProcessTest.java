package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.waitUntil;
import static org.signonce.systemtests.TestRandom.RANDOM;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Invoice;
import org.signonce.client.Wallet;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.cluster.local.JvmOptions;
import org.signonce.cluster.local.LaunchOptions;
import org.signonce.cluster.process.WarmUp;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;

/** One gateway under the limits, pauses and warm-up of a real process. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class GatewayProcessTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .operators(3)
            .committeeSize(3)
            .threshold(2)
            .ledgerMirrors(false)
            .build());

    private static final int DESCRIPTOR_LIMIT = 600;

    /** A lane is busy from 20 taps a second. */
    private static final int BUSY_TAP_COUNT = 40;

    private final NodeSpec gateway =
            CLUSTER.getDeployment().listNodes(Role.GATEWAY).getFirst();

    @Test
    void acceptsPaymentsWhileClientsOpenMoreConnectionsThanItHasFileDescriptors() throws Exception {
        Process process = restartGateway("ulimit -n " + DESCRIPTOR_LIMIT, /* warmUpSeconds= */ 0);
        waitUntil("the gateway is ready", () -> fetchReadiness().equals("ok"));
        GatewayCredential credential = createCredential();
        Wallet wallet = CLUSTER.createFundedWallet(1_000);

        for (int index = 0; index < DESCRIPTOR_LIMIT + 100; index++) {
            CLUSTER.closeAfterTest(new Socket(gateway.host(), index % 2 == 0 ? gateway.port() : gateway.servicePort()));
        }

        CLUSTER.closeAfterTest(new HttpApiClient(CLUSTER.getDeployment()))
                .sendRequest(
                        0,
                        credential.toApiKey(),
                        "/v1/payments",
                        HttpApiClient.createSubmission(signPayment(wallet, credential)))
                .requireSuccess();
        assertThat(process.isAlive()).isTrue();
        assertThat(fetchReadiness()).isEqualTo("ok");
        assertThat(getLogFile()).content().doesNotContain("Too many open files");
    }

    @Test
    void refusesAPaymentThatSpentMostOfItsTimeoutInTheSocketOfThePausedProcess() throws Exception {
        GatewayCredential credential = createCredential();
        Wallet wallet = CLUSTER.createFundedWallet(1_000_000);
        ProductionEnvironment client = createClient();
        Supplier<CompletableFuture<PaymentOutcome>> submitPayment = () -> {
            var request = PaymentRequest.ofTerminal(credential, signPayment(wallet, credential), 1, 4_000);
            return client.submit(callback -> new GatewayClient(client, ClusterExtension.TIMEOUT.toMillis())
                    .submitPayments(gateway.toEndpoint(), List.of(request), (_, outcome) -> callback.accept(outcome)));
        };
        waitUntil("a payment is accepted", () -> submitPayment.get().join().isAccepted());

        CLUSTER.getCluster().pauseNode(gateway);
        // A process runs on after SIGSTOP until one of its threads has been scheduled to take the signal.
        Path statusFile = Path.of("/proc/%d/status"
                .formatted(
                        CLUSTER.getCluster().findProcess(gateway).orElseThrow().pid()));
        waitUntil("the gateway has stopped", () -> Files.readString(statusFile).contains("(stopped)"));
        CompletableFuture<PaymentOutcome> outcome = submitPayment.get();
        Thread.sleep(3_000);
        CLUSTER.getCluster().resumeNode(gateway);

        assertThat(outcome.join().refusal()).isEqualTo(RefusalCode.OVERLOADED);
    }

    @Test
    void isNotReadyUntilItIsWarm() throws Exception {
        ProductionEnvironment client = createClient();
        Supplier<CallResult<?>> probeGateway = () -> client.await(callback ->
                new GatewayClient(client).probeGateway(gateway.toEndpoint(), ClusterExtension.TIMEOUT, callback));

        restartGateway("true", /* warmUpSeconds= */ 10);

        waitUntil("the gateway warms up", () -> fetchReadiness().equals("warming up"));
        waitUntil(
                "a probe reports the warm-up",
                () -> probeGateway.get() instanceof CallResult.Failure<?> failure
                        && failure.code() == ErrorCode.OVERLOADED);
        waitUntil("the gateway is ready", () -> fetchReadiness().equals("ok"));
        assertThat(getLogFile()).content().contains("Warmed up with");
        assertThat(probeGateway.get()).isInstanceOf(CallResult.Success.class);
    }

    @Test
    void warmsUpWithThePaymentsOfABusyLane() throws Exception {
        GatewayCredential credential = createCredential();
        Wallet wallet = CLUSTER.createFundedWallet(1_000_000);
        ProductionEnvironment client = createClient();
        NodeSpec peer = CLUSTER.getDeployment().listNodes(Role.GATEWAY).getLast();

        restartGateway("true", /* warmUpSeconds= */ 100);

        waitUntil("the gateway is ready", () -> {
            List<PaymentRequest> requests = Stream.generate(
                            () -> PaymentRequest.ofTerminal(credential, signPayment(wallet, credential), 1, 4_000))
                    .limit(BUSY_TAP_COUNT)
                    .toList();
            client.<Integer>await(callback -> new GatewayClient(client, ClusterExtension.TIMEOUT.toMillis())
                    .submitPayments(peer.toEndpoint(), requests, (index, _) -> {
                        if (index == 0) {
                            callback.accept(index);
                        }
                    }));
            return fetchReadiness().equals("ok");
        });
        assertThat(getLogFile()).content().contains("Warmed up with the lane's payments");
    }

    /** Replaces the cluster's process for the rest of the test. {@code shellCommand} runs in the new process first. */
    private Process restartGateway(String shellCommand, int warmUpSeconds) throws Exception {
        CLUSTER.getCluster().killNode(gateway);
        List<String> command = new ArrayList<>(
                List.of("sh", "-c", shellCommand + " && exec \"$@\"", "sh", JvmOptions.getJavaExecutable()));
        command.addAll(JvmOptions.REQUIRED);
        command.addAll(List.of(
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-D" + WarmUp.TIMEOUT_PROPERTY + "=" + warmUpSeconds,
                "-cp",
                JvmOptions.getClassPath(),
                LaunchOptions.DEFAULT.mainClass(),
                CLUSTER.getDeployment().getConfigFile(gateway).toString()));
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(getLogFile().toFile())
                .start();
        CLUSTER.<AutoCloseable>closeAfterTest(() -> process.destroyForcibly().waitFor());
        return process;
    }

    private Path getLogFile() {
        return CLUSTER.getDeployment().getNodeDirectory(gateway).resolve("replacement.log");
    }

    private String fetchReadiness() throws InterruptedException {
        URI uri = URI.create("http://%s:%d/readyz".formatted(gateway.host(), gateway.adminPort()));
        try (HttpClient client = HttpClient.newHttpClient()) {
            return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
                    .body()
                    .strip();
        } catch (IOException exception) {
            return exception.toString();
        }
    }

    private static ProductionEnvironment createClient() {
        return CLUSTER.closeAfterTest(
                ProductionEnvironment.builder("client", CLUSTER.getNetwork()).build());
    }

    private static GatewayCredential createCredential() {
        return new TokenAuthority(CLUSTER.getDeployment().readTokenSecret())
                .issueTerminalCredential(CLUSTER.createMerchant().getPublicKey(), 1);
    }

    private static Payment signPayment(Wallet wallet, GatewayCredential credential) {
        return wallet.pay(new Invoice(credential.merchant(), 1, PaymentId.createRandom(1, RANDOM)));
    }
}
