package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.signonce.runtime.production.TransportFixture.ECHO;
import static org.signonce.runtime.production.TransportFixture.HOLD;
import static org.signonce.runtime.production.TransportFixture.TIMEOUT;

import io.netty.channel.epoll.Epoll;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class IoThreadsTest {
    @Test
    void shouldAnswerConcurrentClientsAndRunEveryHandlerOnTheEventLoop() {
        try (var fixture = new TransportFixture(/* ioThreadCount= */ 3)) {
            var method = new Method<>(9, "record_thread", Access.PUBLIC, ECHO.requestCodec(), ECHO.responseCodec());
            Set<Thread> handlerThreads = ConcurrentHashMap.newKeySet();
            fixture.server.runOnLoop(() -> fixture.server.getNetwork().register(method, (_, request, responder) -> {
                handlerThreads.add(Thread.currentThread());
                responder.respond(request);
            }));
            List<ProductionEnvironment> clients = Stream.generate(() -> fixture.createEnvironment(null))
                    .limit(6)
                    .toList();
            Random random = new Random(1);
            List<CompletableFuture<Boolean>> matches = new ArrayList<>();

            for (int index = 0; index < 1_200; index++) {
                byte[] request = new byte[random.nextInt(1 << (index % 17))];
                random.nextBytes(request);
                ProductionEnvironment client = clients.get(index % clients.size());
                matches.add(client.<CallResult<byte[]>>submit(callback ->
                                client.getNetwork().call(fixture.endpoint, method, request, TIMEOUT, callback))
                        .thenApply(result -> Arrays.equals(result.getOrThrow(), request)));
            }

            assertThat(matches).allMatch(CompletableFuture::join);
            assertThat(handlerThreads).containsExactly(fixture.server.<Thread>callOnLoop(Thread::currentThread));
        }
    }

    /** The requests follow the handshake directly, so they arrive while their connection changes threads. */
    @ParameterizedTest
    @CsvSource({"false, test-peer", "true, test-loop"})
    void shouldDecodeTheMessagesOfNodesOffTheIoThreadsAndKeepTheirOrder(boolean isOwnOrganization, String threadName) {
        try (var fixture = new TransportFixture(/* ioThreadCount= */ 2)) {
            Set<String> decodingThreads = ConcurrentHashMap.newKeySet();
            var codec = new Codec<Long>(ByteWriter::writeLong, reader -> {
                decodingThreads.add(Thread.currentThread().getName());
                return reader.readLong();
            });
            var method = new Method<>(9, "echo_index", Access.PUBLIC, codec, codec);
            fixture.server.runOnLoop(() ->
                    fixture.server.getNetwork().register(method, (_, index, responder) -> responder.respond(index)));

            for (int clientIndex = 0; clientIndex < 20; clientIndex++) {
                ProductionEnvironment client = fixture.createEnvironment(
                        (isOwnOrganization ? TransportFixture.ALPHA : TransportFixture.BETA).issue("node"));
                Set<Thread> callbackThreads = ConcurrentHashMap.newKeySet();
                List<Long> replies = client.await(onReplies -> {
                    List<Long> indexes = new ArrayList<>();
                    for (long index = 0; index < 500; index++) {
                        client.getNetwork().call(fixture.endpoint, method, index, TIMEOUT, result -> {
                            callbackThreads.add(Thread.currentThread());
                            indexes.add(result.getOrThrow());
                            if (indexes.size() == 500) {
                                onReplies.accept(indexes);
                            }
                        });
                    }
                });

                assertThat(replies).isSorted().doesNotHaveDuplicates();
                assertThat(callbackThreads).containsExactly(client.<Thread>callOnLoop(Thread::currentThread));
            }
            assertThat(decodingThreads).allMatch(name -> name.startsWith(threadName));
        }
    }

    @Test
    void shouldAcceptConnectionsWhileTheEventLoopIsBlocked() throws InterruptedException {
        try (var fixture = new TransportFixture(/* ioThreadCount= */ 1)) {
            var unblocked = new CompletableFuture<Boolean>();
            fixture.server.<Boolean>await(onBlocked -> {
                onBlocked.accept(true);
                unblocked.join();
            });
            ProductionEnvironment client = fixture.createEnvironment(null);
            ClientNetwork connections = client.createClientNetwork();

            CompletableFuture<CallResult<byte[]>> reply = client.submit(
                    callback -> connections.getNetwork().call(fixture.endpoint, ECHO, new byte[1], TIMEOUT, callback));
            while (!reply.isDone() && !client.<Boolean>callOnLoop(() -> connections.isConnected(fixture.endpoint))) {
                Thread.sleep(10);
            }
            unblocked.complete(true);

            assertThat(reply.join().getOrThrow()).hasSize(1);
        }
    }

    /** Without I/O threads the request waits in the kernel, and with them in the event loop's task queue. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void shouldCountTheTimeThatARequestWaitsForABlockedEventLoop(int ioThreadCount) throws InterruptedException {
        assumeTrue(Epoll.isAvailable());
        try (var fixture = new TransportFixture(ioThreadCount)) {
            ProductionEnvironment client = fixture.createEnvironment(null);
            fixture.call(client, ECHO, new byte[1]).getOrThrow();
            var unblocked = new CompletableFuture<Long>();
            fixture.server.<Boolean>await(onBlocked -> {
                onBlocked.accept(true);
                unblocked.join();
            });
            Thread.sleep(300);

            long sentNanos = System.nanoTime();
            client.runOnLoop(() -> client.getNetwork().call(fixture.endpoint, HOLD, new byte[1], TIMEOUT, _ -> {}));
            Thread.sleep(2_000);
            unblocked.complete(System.nanoTime());
            while (fixture.server.callOnLoop(fixture.heldResponders::isEmpty)) {
                Thread.sleep(10);
            }

            long toleranceNanos = Duration.ofMillis(100).toNanos();
            assertThat(fixture.heldResponders.getFirst().getArrivalNanos())
                    .isBetween(sentNanos - toleranceNanos, unblocked.join() - toleranceNanos);
        }
    }
}
