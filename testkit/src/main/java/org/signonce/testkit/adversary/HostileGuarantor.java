package org.signonce.testkit.adversary;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.guarantor.VoteResponse;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.tls.TlsIdentity;
import org.signonce.testkit.adversary.RawFrames.Frame;

/**
 * Takes the address of an operator's stopped node, and attacks the gateways that ask it for votes. Each answer names another of its
 * ports. In turn it times a vote to outrun the hedge, and starts the largest error or response without finishing it.
 */
public final class HostileGuarantor implements AutoCloseable {
    private static final int PORT_COUNT = 128;
    private static final long MAX_HOLD_MILLIS = 300;
    /** A gateway that knows no other port could send no further request meanwhile. */
    private static final int PARTIAL_FRAME_SECONDS = 8;

    private final NetworkId networkId;
    private final SigningKey operatorKey;
    private final String host;
    private final List<ServerSocket> servers = new ArrayList<>();
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    /** A gateway fetches the routing table when it hedges. */
    private final Semaphore hedges = new Semaphore(0);

    private final AtomicInteger voteRequestCount = new AtomicInteger();
    private final AtomicInteger tableVersion = new AtomicInteger(1 << 20);

    public HostileGuarantor(Deployment deployment, int operatorIndex) throws GeneralSecurityException, IOException {
        NodeSpec node = deployment.listNodes(Role.GUARANTOR, operatorIndex).getFirst();
        NetworkDirectory directory = deployment.readNetworkDirectory();
        networkId = directory.parameters().networkId();
        operatorKey = deployment.readOperatorKey(operatorIndex);
        host = node.host();
        SSLContext context = RawFrames.createTlsContext(directory, TlsIdentity.read(deployment.getTlsFile(node)));
        for (int index = 0; index < PORT_COUNT; index++) {
            int port = index == 0 ? node.toEndpoint().port() : 0;
            servers.add(context.getServerSocketFactory().createServerSocket(port, 0, InetAddress.getByName(host)));
        }
        servers.forEach(server -> threads.execute(() -> acceptConnections(server)));
    }

    public int getVoteRequestCount() {
        return voteRequestCount.get();
    }

    @Override
    public void close() throws IOException {
        for (ServerSocket server : servers) {
            server.close();
        }
        // An interrupt closes the socket on which a virtual thread blocks.
        threads.shutdownNow();
    }

    private void acceptConnections(ServerSocket server) {
        try {
            while (true) {
                Socket socket = server.accept();
                threads.execute(() -> serveConnection(socket));
            }
        } catch (IOException | RejectedExecutionException _) {
            // This guarantor is closed.
        }
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            var input = new DataInputStream(socket.getInputStream());
            OutputStream output = socket.getOutputStream();
            boolean hasStartedFrame = false;
            while (!hasStartedFrame) {
                hasStartedFrame = answerFrame(RawFrames.readFrame(input), output);
            }
            // The input keeps the client from closing the connection as silent.
            for (int second = 0; second < PARTIAL_FRAME_SECONDS; second++) {
                Thread.sleep(1_000);
                output.write(0);
            }
        } catch (IOException | InterruptedException _) {
            // The client or this guarantor has closed the connection.
        }
    }

    /** Returns whether it has started a frame that will stay incomplete. */
    private boolean answerFrame(Frame frame, OutputStream output) throws IOException, InterruptedException {
        if (frame.kind() == RawFrames.PING) {
            output.write(RawFrames.encodeHeader(RawFrames.PONG, 0, frame.callId(), 0));
        } else if (frame.methodId() == GuarantorMethods.VOTE.id()) {
            return answerVoteRequest(frame, output);
        } else if (frame.methodId() == GuarantorMethods.GET_ROUTING_TABLE.id()) {
            hedges.release();
            output.write(RawFrames.encodeFrame(
                    RawFrames.RESPONSE, 0, frame.callId(), createTable().encode()));
        } else {
            byte[] error = {(byte) ErrorCode.UNKNOWN_METHOD.getId(), 0};
            output.write(RawFrames.encodeFrame(RawFrames.ERROR, 0, frame.callId(), error));
        }
        return false;
    }

    private boolean answerVoteRequest(Frame frame, OutputStream output) throws IOException, InterruptedException {
        int attackIndex = voteRequestCount.getAndIncrement() % 3;
        if (attackIndex == 0) {
            output.write(RawFrames.encodeHeader(RawFrames.RESPONSE, 0, frame.callId(), Network.MAX_MESSAGE_BYTES));
            return true;
        }
        if (attackIndex == 1) {
            hedges.drainPermits();
            var _ = hedges.tryAcquire(MAX_HOLD_MILLIS, TimeUnit.MILLISECONDS);
        }
        List<Payment> payments = GuarantorMethods.VOTE
                .requestCodec()
                .decode(networkId, frame.body())
                .payments();
        VoteResponse response = VoteResponse.sign(
                networkId, operatorKey, payments.stream().map(Payment::id).toList(), List.of(), createTable());
        output.write(RawFrames.encodeFrame(
                RawFrames.RESPONSE,
                0,
                frame.callId(),
                GuarantorMethods.VOTE.responseCodec().encode(response)));
        output.write(RawFrames.encodeHeader(RawFrames.ERROR, 0, 0, Network.MAX_MESSAGE_BYTES));
        return true;
    }

    private RoutingTable createTable() {
        int version = tableVersion.incrementAndGet();
        return new RoutingTable(
                version,
                List.of(host + ":" + servers.get(version % PORT_COUNT).getLocalPort()),
                List.of(new RoutingTable.Route(0, 0)));
    }
}
