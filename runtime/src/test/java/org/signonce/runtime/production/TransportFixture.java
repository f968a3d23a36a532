package org.signonce.runtime.production;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.TlsIdentity;

/** A server of organization "alpha" on loopback, and the environments that call it. */
final class TransportFixture implements AutoCloseable {
    static final NetworkId NETWORK_ID = new NetworkId(Hash.ZERO);
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final CertificateAuthority ALPHA = CertificateAuthority.generate("alpha");
    static final CertificateAuthority BETA = CertificateAuthority.generate("beta");

    private static final Codec<byte[]> RAW =
            new Codec<>(ByteWriter::writeRaw, reader -> reader.readRaw(reader.getRemaining()));
    private static final Codec<String> TEXT =
            new Codec<>(ByteWriter::writeString, reader -> reader.readString("text", 100));

    static final Method<byte[], byte[]> ECHO = new Method<>(1, "echo", Access.PUBLIC, RAW, RAW);
    static final Method<String, String> IDENTIFY = new Method<>(2, "identify", Access.PUBLIC, TEXT, TEXT);
    static final Method<String, String> ADMIN = new Method<>(3, "admin", Access.SAME_ORGANIZATION, TEXT, TEXT);
    static final Method<byte[], byte[]> HOLD = new Method<>(4, "hold", Access.PUBLIC, RAW, RAW);

    final AtomicInteger handledCount = new AtomicInteger();
    final List<Responder<byte[]>> heldResponders = new ArrayList<>();
    private final List<ProductionEnvironment> environments = new ArrayList<>();
    private final int ioThreadCount;
    private final long connectionBudgetBytes;
    ProductionEnvironment server;
    Endpoint endpoint;

    TransportFixture() {
        this(0);
    }

    /** Every environment gets {@code ioThreadCount} I/O threads, and as many peer threads if that is more than one. */
    TransportFixture(int ioThreadCount) {
        this(ioThreadCount, RequestBudget.computeSharedBytes());
    }

    TransportFixture(int ioThreadCount, long connectionBudgetBytes) {
        this.connectionBudgetBytes = connectionBudgetBytes;
        this.ioThreadCount = ioThreadCount;
        startServer(ALPHA.issue("server"), 0);
    }

    void startServer(TlsIdentity identity, int port) {
        server = createEnvironment(identity);
        server.runOnLoop(() -> {
            server.getNetwork().register(ECHO, (_, request, responder) -> respond(responder, request));
            server.getNetwork()
                    .register(
                            IDENTIFY,
                            (caller, _, responder) -> respond(responder, caller.organization() + "/" + caller.name()));
            server.getNetwork().register(ADMIN, (_, request, responder) -> respond(responder, request));
            server.getNetwork().register(HOLD, (_, _, responder) -> heldResponders.add(responder));
        });
        endpoint = new Endpoint("alpha", "127.0.0.1", server.listen("127.0.0.1", port));
    }

    private <R> void respond(Responder<R> responder, R response) {
        handledCount.incrementAndGet();
        responder.respond(response);
    }

    /** Creates an environment that trusts both organizations; a null identity makes it anonymous. */
    ProductionEnvironment createEnvironment(TlsIdentity identity) {
        EnvironmentBuilder builder = ProductionEnvironment.builder("test", NETWORK_ID)
                .setIoThreadCount(ioThreadCount)
                .setPeerThreadCount(ioThreadCount > 1 ? ioThreadCount : 0)
                .serveOwnOrganizationOnEventLoop()
                .trustOrganization("alpha", ALPHA.getCertificatePem())
                .trustOrganization("beta", BETA.getCertificatePem());
        builder.connectionBudgetBytes = connectionBudgetBytes;
        environments.add((identity == null ? builder : builder.setIdentity(identity)).build());
        return environments.getLast();
    }

    <Q, R> CallResult<R> call(ProductionEnvironment client, Method<Q, R> method, Q request) {
        return client.await(callback -> client.getNetwork().call(endpoint, method, request, TIMEOUT, callback));
    }

    @Override
    public void close() {
        environments.forEach(ProductionEnvironment::close);
    }
}
