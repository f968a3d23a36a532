package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.runtime.production.TransportFixture.ALPHA;
import static org.signonce.runtime.production.TransportFixture.BETA;
import static org.signonce.runtime.production.TransportFixture.ECHO;
import static org.signonce.runtime.production.TransportFixture.NETWORK_ID;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Calls to host names whose lookups block, or whose addresses do not all work. */
class HostNameTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    private final TransportFixture fixture = new TransportFixture();
    private final CompletableFuture<List<InetAddress>> silentLookup = new CompletableFuture<>();
    private final AtomicInteger silentLookupCount = new AtomicInteger();

    @AfterEach
    void closeFixture() {
        silentLookup.complete(List.of());
        fixture.close();
    }

    @Test
    void shouldResolveANameWhileOthersOfItsOrganizationGetNoAnswer() {
        try (ProductionEnvironment client = createClient(this::lookUpUnlessSilent)) {
            List<CompletableFuture<CallResult<byte[]>>> blocked = IntStream.range(0, 10)
                    .mapToObj(index -> submitCall(client, "alpha", "silent-" + index))
                    .toList();

            submitCall(client, "alpha", "healthy").join().getOrThrow();

            assertThat(client.<Integer>await(callback -> client.offload(() -> 7, callback)))
                    .isEqualTo(7);
            assertThat(blocked).noneMatch(CompletableFuture::isDone);
            silentLookup.complete(parseAddresses("127.0.0.1"));
            blocked.forEach(result -> result.join().getOrThrow());
        }
    }

    @Test
    void shouldBoundTheLookupsOfOneOrganization() {
        try (ProductionEnvironment client = createClient(this::lookUpUnlessSilent)) {
            int nameCount = HostResolver.MAX_LOOKUPS_PER_ORGANIZATION + 10;
            List<CompletableFuture<CallResult<byte[]>>> blocked = IntStream.range(0, nameCount)
                    .mapToObj(index -> submitCall(client, "beta", "silent-" + index))
                    .toList();

            submitCall(client, "alpha", "healthy").join().getOrThrow();

            assertThat(silentLookupCount).hasValueLessThanOrEqualTo(HostResolver.MAX_LOOKUPS_PER_ORGANIZATION);
            silentLookup.complete(List.of());
            blocked.forEach(result -> assertThat(result.join().toString()).contains("cannot resolve the host name"));
            assertThat(silentLookupCount).hasValue(nameCount);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void shouldPassOverAddressesThatRefuseAreSilentOrHaveAnotherCertificate() throws IOException {
        int port = fixture.endpoint.port();
        fixture.createEnvironment(BETA.issue("other")).listen("127.0.0.3", port);
        try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral("127.0.0.4"));
                ProductionEnvironment client =
                        createClient(_ -> parseAddresses("127.0.0.2", "::1", "127.0.0.3", "127.0.0.4", "127.0.0.1"))) {
            submitCall(client, "alpha", "name").join().getOrThrow();

            assertThat(fixture.handledCount).hasValue(1);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void shouldNameEveryAddressThatFailed() {
        try (ProductionEnvironment client = createClient(_ -> parseAddresses("127.0.0.2", "127.0.0.3"))) {
            assertThat(submitCall(client, "alpha", "name").join().toString())
                    .contains("UNAVAILABLE", "Connection refused", "127.0.0.2", "127.0.0.3");
        }
    }

    private List<InetAddress> lookUpUnlessSilent(String host) {
        if (!host.startsWith("silent")) {
            return parseAddresses("127.0.0.1");
        }
        silentLookupCount.incrementAndGet();
        return silentLookup.join();
    }

    private static List<InetAddress> parseAddresses(String... literals) {
        return Stream.of(literals).map(InetAddress::ofLiteral).toList();
    }

    private static ProductionEnvironment createClient(Function<String, List<InetAddress>> hostLookup) {
        EnvironmentBuilder builder = ProductionEnvironment.builder("client", NETWORK_ID)
                .setWorkerCount(1)
                .trustOrganization("alpha", ALPHA.getCertificatePem());
        builder.hostLookup = hostLookup;
        return builder.build();
    }

    private CompletableFuture<CallResult<byte[]>> submitCall(
            ProductionEnvironment client, String organization, String host) {
        var endpoint = new Endpoint(organization, host, fixture.endpoint.port());
        return client.submit(callback -> client.getNetwork().call(endpoint, ECHO, new byte[0], TIMEOUT, callback));
    }
}
