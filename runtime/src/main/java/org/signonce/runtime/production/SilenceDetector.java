package org.signonce.runtime.production;

import java.time.Duration;

/**
 * Notices within a tap's deadline that a socket may no longer reach its server, as when a NAT has forgotten it. TCP itself
 * would retransmit for minutes. A socket is silent if neither a request nor the following ping brings any input or, where
 * the kernel reports them, any TCP acknowledgment. The kernel of a paused or overloaded server still acknowledges.
 */
final class SilenceDetector {
    /** Exceeds the 40 ms for which Linux delays an acknowledgment. Each stage also allows one round trip. */
    private static final long PING_DELAY_NANOS = Duration.ofMillis(45).toNanos();

    private static final long PONG_TIMEOUT_NANOS = Duration.ofMillis(15).toNanos();

    /**
     * A client that has had input on any connection within this time has not been idle, so its NAT has forgotten nothing. An overloaded
     * server or link is far more likely, and the pings and handshakes of all its clients would prolong that.
     */
    private static final long MIN_IDLE_NANOS = Duration.ofSeconds(2).toNanos();

    private final EventLoop eventLoop;
    private final ClientSocket socket;
    private final InputClock inputClock;
    private final Runnable onSilence;
    private State state = State.IDLE;
    private long roundTripNanos;
    private long firstWriteNanos;
    private long pingNanos;
    private boolean isTimerRunning;

    /** The time of the last input on any connection of one client. */
    static final class InputClock {
        private long lastInputNanos;

        private void recordInput() {
            lastInputNanos = System.nanoTime();
        }
    }

    private enum State {
        /** The server has responded since the last write. */
        IDLE,
        WRITTEN,
        PINGED,
        SILENT
    }

    /** Call this just after the handshake, whose duration is the first bound on the round trip. */
    SilenceDetector(EventLoop eventLoop, ClientSocket socket, InputClock inputClock, Runnable onSilence) {
        this.eventLoop = eventLoop;
        this.socket = socket;
        this.inputClock = inputClock;
        inputClock.recordInput();
        this.onSilence = onSilence;
        roundTripNanos = socket.getAgeNanos() / 2;
    }

    void recordWrite(long nowNanos) {
        if (state == State.IDLE) {
            state = State.WRITTEN;
            firstWriteNanos = nowNanos;
            long delayNanos = Math.max(
                    PING_DELAY_NANOS + roundTripNanos, MIN_IDLE_NANOS - (nowNanos - inputClock.lastInputNanos));
            pingNanos = nowNanos + delayNanos;
            scheduleCheck(delayNanos);
        }
    }

    void recordInput() {
        inputClock.recordInput();
        state = State.IDLE;
    }

    void recordLatency(long latencyNanos) {
        roundTripNanos = Math.min(roundTripNanos, latencyNanos);
    }

    /** Returns whether the reported silence still lasts. */
    boolean isSilent() {
        applyAcknowledgments();
        return state == State.SILENT;
    }

    boolean isAwaitingAcknowledgment() {
        return state != State.IDLE;
    }

    private void applyAcknowledgments() {
        if (state == State.IDLE) {
            return;
        }
        switch (NettyChannels.readAcknowledgment(socket.channel, firstWriteNanos)) {
            case COMPLETE -> state = State.IDLE;
            case PARTIAL -> {
                state = State.IDLE;
                recordWrite(System.nanoTime());
            }
            case NONE -> {}
        }
    }

    private void scheduleCheck(long delayNanos) {
        if (!isTimerRunning) {
            isTimerRunning = true;
            eventLoop.schedule(Duration.ofNanos(delayNanos), this::checkSocket);
        }
    }

    private void checkSocket() {
        isTimerRunning = false;
        if (!socket.channel.isActive()) {
            return;
        }
        if (getRemainingNanos() <= 0) {
            applyAcknowledgments();
        }
        switch (state) {
            case IDLE, SILENT -> {}
            case WRITTEN -> {
                long remainingNanos = getRemainingNanos();
                if (remainingNanos <= 0) {
                    state = State.PINGED;
                    socket.writePing();
                }
                scheduleCheck(remainingNanos <= 0 ? PONG_TIMEOUT_NANOS + roundTripNanos : remainingNanos);
            }
            case PINGED -> {
                state = State.SILENT;
                onSilence.run();
            }
        }
    }

    /** Returns the time until a ping is due. */
    private long getRemainingNanos() {
        return pingNanos - System.nanoTime();
    }
}
