package org.signonce.testkit.adversary;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.signonce.cluster.Deployment;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.watchtower.VoteReport;
import org.signonce.protocol.api.watchtower.WatchtowerMethods;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;

/** Attacks the nodes of a local cluster with the keys of one operator, and without a certificate. Thread-safe. */
public final class HostileCaller implements AutoCloseable {
    /** Another loopback address than that of the honest clients, whose share it would otherwise use. */
    private static final InetAddress LOCAL_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

    private static final int UNREAD_REPLY_COUNT = 1_500;
    private static final int REPORTED_SPEND_COUNT = 290;

    private final NetworkDirectory directory;
    private final SigningKey operatorKey;
    private final OperatorRecord operator;
    private final SSLContext administrator;
    private final SSLContext anonymous;
    private final Queue<Socket> tcpSockets = new ConcurrentLinkedQueue<>();

    public HostileCaller(Deployment deployment, int operatorIndex) throws GeneralSecurityException, IOException {
        directory = deployment.readNetworkDirectory();
        operatorKey = deployment.readOperatorKey(operatorIndex);
        NetworkDirectory.Operator listed = directory.operators().get(operatorIndex);
        operator = new OperatorRecord(
                listed.key(),
                listed.organization(),
                Objects.requireNonNull(directory.getCaCertificates().get(listed.organization())),
                listed.seedEndpoints().stream().map(Endpoint::toAddress).toList());
        administrator = RawFrames.createTlsContext(directory, deployment.readAdminIdentity(listed.organization()));
        anonymous = RawFrames.createTlsContext(directory, null);
    }

    /** Sends announcements of 17 kB with the serials from {@code firstSerial} on, at once. Returns how many were confirmed. */
    public int sendAnnouncements(Endpoint node, long firstSerial, int count) {
        List<String> revokedNames =
                IntStream.range(0, 256).mapToObj("%064d"::formatted).toList();
        byte[] requests = encodeRequests(
                AccessMethods.PUT_ANNOUNCEMENT,
                IntStream.range(0, count)
                        .mapToObj(index -> OperatorAnnouncement.sign(
                                directory.parameters().networkId(),
                                firstSerial + index,
                                operator,
                                revokedNames,
                                operatorKey))
                        .toList());
        int confirmedCount = 0;
        try {
            var input =
                    new DataInputStream(sendBytes(administrator, node, requests).getInputStream());
            for (int index = 0; index < count; index++) {
                confirmedCount += RawFrames.readFrame(input).kind() == RawFrames.RESPONSE ? 1 : 0;
            }
        } catch (IOException _) {
            // The node has closed the connection.
        }
        return confirmedCount;
    }

    /** Asks for all announcements again and again on a new connection, and reads no reply. Returns whether it has sent the requests. */
    public boolean sendUnreadQueries(Endpoint node, boolean isAnonymous) {
        return trySendBytes(
                isAnonymous ? anonymous : administrator,
                node,
                encodeRequests(AccessMethods.GET_ANNOUNCEMENTS, Collections.nCopies(UNREAD_REPLY_COUNT, Hash.ZERO)));
    }

    /** Reports copies of {@code spend} with trees that are each one run over all of them, so that 63 kB decode to about 8 MB. */
    public boolean sendExpandingReport(Endpoint watchtower, SignedSpend spend) {
        ByteWriter bundle = new ByteWriter()
                .writeByte(2)
                .writeList(Collections.nCopies(REPORTED_SPEND_COUNT, spend))
                .writeList(List.of(operator.key()))
                .writeVarint(Certificate.MAX_VOTES);
        for (int count = 0; count < Certificate.MAX_VOTES; count++) {
            bundle.writeVarint(1).writeVarint(0).write(spend.signature());
            bundle.writeByte(3).writeVarint(0).writeVarint(REPORTED_SPEND_COUNT);
        }
        return trySendBytes(
                anonymous,
                watchtower,
                encodeRequests(WatchtowerMethods.REPORT_VOTES, List.of(new VoteReport(false, bundle.toByteArray()))));
    }

    @Override
    public void close() throws IOException {
        for (Socket socket : tcpSockets) {
            socket.close();
        }
    }

    private boolean trySendBytes(SSLContext context, Endpoint node, byte[] bytes) {
        try {
            sendBytes(context, node, bytes);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private Socket sendBytes(SSLContext context, Endpoint node, byte[] bytes) throws IOException {
        var tcpSocket = new Socket();
        tcpSockets.add(tcpSocket);
        tcpSocket.setReceiveBufferSize(16 << 10);
        // The send buffer takes what a node that has stopped reading leaves.
        tcpSocket.setSendBufferSize(128 << 10);
        tcpSocket.bind(new InetSocketAddress(LOCAL_ADDRESS, 0));
        tcpSocket.connect(new InetSocketAddress(node.host(), node.port()));
        Socket socket = context.getSocketFactory().createSocket(tcpSocket, node.host(), node.port(), false);
        socket.getOutputStream().write(bytes);
        return socket;
    }

    private static <Q> byte[] encodeRequests(Method<Q, ?> method, List<Q> requests) {
        var frames = new ByteArrayOutputStream();
        for (int index = 0; index < requests.size(); index++) {
            frames.writeBytes(RawFrames.encodeFrame(
                    RawFrames.REQUEST,
                    method.id(),
                    index + 1,
                    method.requestCodec().encode(requests.get(index))));
        }
        return frames.toByteArray();
    }
}
