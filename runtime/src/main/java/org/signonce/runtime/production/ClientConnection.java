package org.signonce.runtime.production;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/**
 * The calls to one endpoint. Requests wait in a bounded queue until the socket is writable, so one that times out behind a
 * slow server is never sent. When a new socket replaces one that was reset or is silent, the unanswered requests that are
 * {@linkplain EncodedRequest#isRepeatable repeatable} are sent once more, and the others fail.
 */
final class ClientConnection {
    private static final long MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_PENDING_CALLS = 65_536;
    private static final Duration IDLE_POLL_INTERVAL = Duration.ofMillis(100);

    /** After a call times out, the server must send something within this time or the connection is closed. */
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration REPLACEMENT_RETRY_DELAY = Duration.ofSeconds(1);

    /** Follows a replacement that was not needed, so that the clients of a slow server add few handshakes to its load. */
    private static final Duration REPLACEMENT_PAUSE = Duration.ofSeconds(30);

    private final EventLoop eventLoop;
    private final Endpoint endpoint;
    private final NetworkId networkId;
    private final TlsContexts tlsContexts;
    private final SilenceDetector.InputClock inputClock;
    private final Function<Runnable, RequestBudget.Account> accountFactory;
    private final Consumer<ClientConnection> onClosed;
    private final IntObjectMap<Call> calls = new IntObjectHashMap<>();
    private final SequencedSet<Call> queuedCalls = new LinkedHashSet<>();
    private long queuedBytes;
    private int lastCallId;
    private long inputCount;
    private boolean isPinging;
    private long replacementResumeNanos = System.nanoTime();
    private @Nullable Link link;
    private @Nullable Connector connector;
    private @Nullable CallResult<byte[]> closeFailure;

    private record Link(ClientSocket socket, SilenceDetector silenceDetector) {}

    private static final class Call {
        final int id;
        final int methodId;
        final Consumer<CallResult<byte[]>> callback;

        /** Null once the request has been written for the last time. */
        byte @Nullable [] body;

        int remainingWriteCount;
        long writeNanos;

        Call(int id, EncodedRequest<?> request, Consumer<CallResult<byte[]>> callback) {
            this.id = id;
            this.callback = callback;
            methodId = request.method().id();
            body = request.body();
            remainingWriteCount = request.isRepeatable() ? 2 : 1;
        }

        int getBodyBytes() {
            return body == null ? 0 : body.length;
        }
    }

    ClientConnection(
            EventLoop eventLoop,
            Endpoint endpoint,
            NetworkId networkId,
            TlsContexts tlsContexts,
            SilenceDetector.InputClock inputClock,
            Function<Runnable, RequestBudget.Account> accountFactory,
            Consumer<ClientConnection> onClosed) {
        this.eventLoop = eventLoop;
        this.endpoint = endpoint;
        this.networkId = networkId;
        this.tlsContexts = tlsContexts;
        this.inputClock = inputClock;
        this.accountFactory = accountFactory;
        this.onClosed = onClosed;
    }

    /** Opens a socket to one of {@code addresses}, which replaces the current one if that is still silent by then. */
    void connect(List<InetAddress> addresses) {
        if (closeFailure == null && connector == null) {
            connector = new Connector(eventLoop, tlsContexts, endpoint, this::adoptSocket, this::handleConnectFailure);
            connector.connect(addresses);
        }
    }

    Cancellable send(EncodedRequest<?> request, Consumer<CallResult<byte[]>> onReply) {
        CallResult<byte[]> failure = closeFailure;
        if (queuedBytes + request.body().length > MAX_QUEUED_BYTES || calls.size() >= MAX_PENDING_CALLS) {
            failure = new CallResult.Failure<>(ErrorCode.OVERLOADED, endpoint + ": the send queue is full");
        }
        if (failure != null) {
            deliverLater(onReply, failure);
            return Cancellable.NONE;
        }
        lastCallId = lastCallId == Integer.MAX_VALUE ? 1 : lastCallId + 1;
        var call = new Call(lastCallId, request, onReply);
        calls.put(call.id, call);
        queuedCalls.add(call);
        queuedBytes += call.getBodyBytes();
        writeQueuedRequests();
        return () -> abandonCall(call);
    }

    boolean isIdle() {
        return calls.isEmpty();
    }

    /** Lets the pending calls finish or time out first. The caller must send no more. */
    void closeWhenIdle() {
        if (isIdle()) {
            closeConnection("closed by the client");
        } else {
            eventLoop.schedule(IDLE_POLL_INTERVAL, this::closeWhenIdle);
        }
    }

    /** Returns whether the connection has a socket, or had one when it was closed. */
    boolean isEstablished() {
        return link != null;
    }

    /** Fails the pending calls and all later ones. */
    void closeConnection(String reason) {
        if (closeFailure != null) {
            return;
        }
        CallResult<byte[]> failure = createFailure(reason);
        closeFailure = failure;
        cancelConnector();
        if (link != null) {
            link.socket().discard();
        }
        List<Call> pendingCalls = List.copyOf(calls.values());
        calls.clear();
        queuedCalls.clear();
        queuedBytes = 0;
        onClosed.accept(this);
        pendingCalls.forEach(call -> deliverLater(call.callback, failure));
    }

    void writeQueuedRequests() {
        while (link != null && link.socket().channel.isWritable() && !queuedCalls.isEmpty()) {
            Call call = queuedCalls.removeFirst();
            byte[] body = Objects.requireNonNull(call.body);
            queuedBytes -= body.length;
            if (--call.remainingWriteCount == 0) {
                call.body = null;
            }
            call.writeNanos = System.nanoTime();
            link.silenceDetector().recordWrite(call.writeNanos);
            link.socket().writeRequest(call.methodId, call.id, body);
        }
    }

    void handleInput() {
        inputCount++;
        if (link != null) {
            link.silenceDetector().recordInput();
        }
        if (connector != null) {
            cancelConnector();
            pauseReplacements();
        }
    }

    /** Handles a reset, or an end of the stream that the server has not announced. */
    void handleSocketLoss(ClientSocket socket, String reason) {
        if (eventLoop.isStopped()
                || calls.values().stream().noneMatch(call -> call.body != null && !queuedCalls.contains(call))) {
            closeConnection(reason);
        } else {
            link = null;
            requeueCalls(reason);
            connect(List.of(socket.address));
        }
    }

    boolean acceptFrame(FrameHeader header) {
        if (header.kind() == FrameHeader.ERROR && header.callId() == FrameHeader.CONNECTION_CALL_ID) {
            return true;
        }
        return (header.kind() == FrameHeader.RESPONSE || header.kind() == FrameHeader.ERROR)
                && calls.containsKey(header.callId());
    }

    void handleFrame(FrameHeader header, byte[] body) {
        CallResult<byte[]> reply =
                header.kind() == FrameHeader.RESPONSE ? new CallResult.Success<>(body) : decodeError(body);
        Call call = calls.get(header.callId());
        if (call != null && link != null) {
            removeCall(call);
            if (call.writeNanos != 0) {
                link.silenceDetector().recordLatency(System.nanoTime() - call.writeNanos);
            }
            eventLoop.runTask(() -> call.callback.accept(reply));
        } else if (header.callId() == FrameHeader.CONNECTION_CALL_ID && reply instanceof CallResult.Failure<?> error) {
            closeConnection("the server closed the connection with " + error.code() + ": " + error.message());
        }
    }

    /** Uses the same address, so that the replacement does not wait for DNS. */
    private void replaceSilentSocket() {
        if (link != null
                && closeFailure == null
                && link.silenceDetector().isSilent()
                && System.nanoTime() - replacementResumeNanos >= 0) {
            connect(List.of(link.socket().address));
        }
    }

    private void adoptSocket(ClientSocket socket) {
        connector = null;
        if (link != null) {
            if (!link.silenceDetector().isSilent()) {
                socket.discard();
                // A server's retransmissions also look like partial acknowledgments, although nothing reaches it.
                if (!link.silenceDetector().isAwaitingAcknowledgment()) {
                    pauseReplacements();
                }
                return;
            }
            link.socket().discard();
            requeueCalls("the connection was silent and has been replaced");
        }
        inputCount++;
        link = new Link(socket, new SilenceDetector(eventLoop, socket, inputClock, this::replaceSilentSocket));
        socket.setConnection(this, accountFactory);
        writeQueuedRequests();
    }

    private void handleConnectFailure(String reason) {
        connector = null;
        if (link == null) {
            closeConnection(reason);
        } else if (!isIdle()) {
            eventLoop.schedule(REPLACEMENT_RETRY_DELAY, this::replaceSilentSocket);
        }
    }

    /** Queues the calls that may be written again, in their original order, and fails the others. */
    private void requeueCalls(String reason) {
        List<Call> writtenCalls = calls.values().stream()
                .filter(call -> !queuedCalls.contains(call))
                .sorted(Comparator.comparingInt(call -> call.id - lastCallId))
                .toList();
        for (Call call : writtenCalls.reversed()) {
            if (call.body == null) {
                calls.remove(call.id);
                deliverLater(call.callback, createFailure(reason));
            } else {
                queuedCalls.addFirst(call);
                queuedBytes += call.getBodyBytes();
            }
        }
    }

    private void cancelConnector() {
        if (connector != null) {
            connector.cancel();
            connector = null;
        }
    }

    private void pauseReplacements() {
        replacementResumeNanos = System.nanoTime() + REPLACEMENT_PAUSE.toNanos();
    }

    private void removeCall(Call call) {
        calls.remove(call.id);
        if (queuedCalls.remove(call)) {
            queuedBytes -= call.getBodyBytes();
        }
    }

    private void abandonCall(Call call) {
        removeCall(call);
        if (link != null && !isPinging) {
            pingServer(link.socket());
        }
    }

    /** A server that lost power sends no reset, and TCP's own retransmission backoff would take minutes to notice. */
    private void pingServer(ClientSocket socket) {
        isPinging = true;
        long inputCountAtPing = inputCount;
        socket.writePing();
        eventLoop.schedule(PING_TIMEOUT, () -> {
            isPinging = false;
            if (inputCount == inputCountAtPing) {
                closeConnection("no answer to a ping within " + PING_TIMEOUT.toMillis() + " ms");
            }
        });
    }

    private CallResult<byte[]> createFailure(String reason) {
        return new CallResult.Failure<>(ErrorCode.UNAVAILABLE, endpoint + ": " + reason);
    }

    private CallResult<byte[]> decodeError(byte[] body) {
        try {
            return FrameHeader.ERROR_CODEC.decode(networkId, body);
        } catch (DecodeException exception) {
            return new CallResult.Failure<>(ErrorCode.MALFORMED, "invalid error frame: " + exception.getMessage());
        }
    }

    private void deliverLater(Consumer<CallResult<byte[]>> callback, CallResult<byte[]> failure) {
        eventLoop.execute(() -> callback.accept(failure));
    }
}
