package org.signonce.gateway.replication;

import static org.signonce.gateway.replication.MemberStatus.NO_HOLDER;

import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.replication.HomeMethods.CopyPurpose;
import org.signonce.gateway.replication.HomeMethods.CopyReply;
import org.signonce.gateway.replication.HomeMethods.CopyRequest;
import org.signonce.gateway.replication.HomeMethods.MergeReply;
import org.signonce.gateway.store.JournalCursor;
import org.signonce.gateway.store.JournalPage;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Keeps a member's table in step with those of its peers, and says with which of them it may decide. See journal/decisions/payment-id-homes.md.
 *
 * <p><b>Recovery.</b> An old disk looks like a good one, so every start passes through these states:
 *
 * <pre>
 * COPYING to SYNCING   it has merged the tables of both peers, or that of a peer that holds its promise
 * SYNCING to READY     the result is fsynced
 * </pre>
 *
 * <b>Hand-over.</b> When two members both miss the third, each binds itself to the other, its <em>holder</em>: it sends its table, and
 * promises to decide only with the holder. The holder's table then has all decisions of the bound member, which can therefore restart without
 * the third, and stays bound. When the third returns, the holder first forgets the promise, and then the member unbinds itself. If the member
 * cannot call its holder, {@link PromiseRelay} carries both steps.
 */
final class HomeReplica {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A peer is missing after this silence. */
    private static final long SILENCE_MILLIS = 1_000;

    /** Applies instead once a call to the peer has failed. */
    private static final long SILENCE_AFTER_FAILURE_MILLIS = 250;

    /** A peer that answers is missing too once it has been recovering for this long. */
    private static final long MAX_RECOVERY_MILLIS = 1_000;

    private enum State {
        COPYING,
        SYNCING,
        READY
    }

    private final Environment environment;
    private final GroupMembership membership;
    private final PaymentIdStore store;
    private final PeerTransport transport;
    private final List<Peer> peers;
    private final PromiseRelay relay;
    private AttachedTable attachedTable = (_, _, callback) -> callback.accept(true);
    private BiConsumer<Endpoint, Consumer<Boolean>> positionExchange = (_, callback) -> callback.accept(true);
    private State state = State.COPYING;
    private int holder = NO_HOLDER;

    /** Grows with each promise, so that the cancellation of an earlier one has no effect. Each process starts at a random number. */
    private long bindingNumber;

    private boolean isStopping;
    private int decidedSeal;
    private long lastPollMillis;
    private long runningMillisAtLastPoll;

    private final class Peer {
        final int member;
        boolean isCallInFlight;
        boolean isCopied;

        /** How far the peer had read this member's journal at its last request. */
        JournalCursor readCursor = JournalCursor.START;

        /** Whether this process holds the peer's promise. */
        boolean hasPromised;

        /** Grows with each event that cancels a promise of the peer that is in flight. */
        long cancellationCount;

        /** The {@link HomeReplica#bindingNumber} of the peer's last relayed cancellation that this process has applied. */
        long cancelledBindingNumber = PromiseRelay.NO_BINDING;

        /** The last {@link HomeReplica#bindingNumber} during which the peer was ready and unbound, and refused to bind itself. */
        long unreciprocatedBindingNumber = PromiseRelay.NO_BINDING;

        long missingFromMillis = Long.MIN_VALUE;

        /** When the peer's last copy request or note arrived. */
        long lastMessageMillis = Long.MIN_VALUE;

        /** When the first of the replies arrived that have since shown the peer as recovering. */
        long recoveringSinceMillis = Long.MAX_VALUE;

        boolean hasCallFailed;

        /** Whether {@code hasCallFailed} and {@code lastReply} are from a call that began before {@link HomeReplica#prepareStop}. */
        boolean isResultStale;

        @Nullable
        CopyReply lastReply;

        Peer(int member) {
            this.member = member;
        }

        void recordContact() {
            missingFromMillis = getRunningMillis() + SILENCE_AFTER_FAILURE_MILLIS;
        }

        /** Returns whether this member has long been unable to decide with the peer by its own calls. */
        boolean isMissing() {
            return isUnreachable() || recoveringSinceMillis < getRunningMillis() - MAX_RECOVERY_MILLIS;
        }

        boolean hasRecovered() {
            return recoveringSinceMillis == Long.MAX_VALUE;
        }

        /** Returns whether a call in either direction has recently arrived, or a note that the other peer has relayed. */
        boolean isConnected() {
            return !isUnreachable() || lastMessageMillis > getRunningMillis() - SILENCE_AFTER_FAILURE_MILLIS;
        }

        boolean isUnreachable() {
            long extraMillis = hasCallFailed ? 0 : SILENCE_MILLIS - SILENCE_AFTER_FAILURE_MILLIS;
            return getRunningMillis() - extraMillis > missingFromMillis;
        }

        boolean mayBeRunning() {
            return !isUnreachable() && (isResultStale || !hasCallFailed);
        }

        boolean isResponding() {
            return mayBeRunning() && !isResultStale && lastReply != null;
        }

        /** Returns whether the peer holds this member's promise. */
        boolean holdsOwnPromise() {
            return lastReply != null && lastReply.holdsPromise();
        }

        boolean isBound() {
            return lastReply != null && lastReply.status().holder() != NO_HOLDER;
        }

        boolean isBoundToOtherPeer() {
            return lastReply != null
                    && lastReply.status().holder() != NO_HOLDER
                    && lastReply.status().holder() != membership.ownIndex();
        }

        boolean isOtherPeerMissing() {
            return peers.stream().anyMatch(other -> other.member != member && other.isMissing());
        }

        /** Returns whether a promise to this peer would keep this member from deciding with the other, for no benefit. */
        boolean needsCancellation() {
            return !isOtherPeerMissing()
                    || (holder == member && unreciprocatedBindingNumber == bindingNumber)
                    || ((isMissing() || isBoundToOtherPeer())
                            && peers.stream().anyMatch(other -> other.member != member && other.isConnected()));
        }

        /** Also fences the peer's promises that are in flight. */
        void forgetPromise() {
            cancellationCount++;
            hasPromised = false;
        }
    }

    HomeReplica(Environment environment, GroupMembership membership, PaymentIdStore store, PeerTransport transport) {
        this.environment = environment;
        this.membership = membership;
        this.store = store;
        this.transport = transport;
        this.lastPollMillis = environment.getMonotonicMillis();
        this.peers = membership.listPeerIndexes().stream().map(Peer::new).toList();
        this.bindingNumber = environment.getRandom().nextLong(1, Long.MAX_VALUE / 2);
        this.relay = new PromiseRelay(environment, membership, this::createNote, this::applyNote);
    }

    void start() {
        environment.getNetwork().register(HomeMethods.COPY, (_, request, responder) -> {
            responder.respond(handleCopyRequest(request));
            if (request.purpose() == CopyPurpose.RECOVER && holder != NO_HOLDER && holder != request.member()) {
                peers.forEach(this::pollPeer);
            }
        });
        environment.getNetwork().register(HomeMethods.MERGE, (_, request, responder) -> {
            JournalPage page = store.getTable().readMergePage(request.cursor());
            PaymentIdEntries share = page.entries().selectForHome(request.layout(), request.groupIndex());
            responder.respond(new MergeReply(new JournalPage(share, page.endCursor(), page.isLast()), getStatus()));
        });
        relay.start();
        recordPeerCursors();
        finishCopyIfComplete();
        pollPeriodically();
    }

    void attachTable(AttachedTable table) {
        attachedTable = table;
    }

    void attachPositionExchange(BiConsumer<Endpoint, Consumer<Boolean>> exchange) {
        positionExchange = exchange;
    }

    boolean isReady() {
        return state == State.READY;
    }

    boolean mayDecideWith(int member) {
        return isReady() && (holder == NO_HOLDER || holder == member);
    }

    /** Returns whether a promise of any member is in force, and leaves this member no peer with which it can decide. */
    boolean isBlockedByPromise() {
        return isReady()
                && (holder != NO_HOLDER || peers.stream().anyMatch(Peer::isBoundToOtherPeer))
                && peers.stream()
                        .noneMatch(other ->
                                mayDecideWith(other.member) && !other.isMissing() && !other.isBoundToOtherPeer());
    }

    MemberStatus getStatus() {
        return new MemberStatus(isReady(), holder, store.getLayout(), store.getSeal(), decidedSeal);
    }

    void recordDecidedSeal(int seal) {
        decidedSeal = Math.max(decidedSeal, seal);
    }

    /**
     * Returns whether any peer that runs could restart now. With both peers recovered, this member must be able to decide with either. With
     * one missing, the hand-over must be complete in both directions, because this process holds no promise that its predecessor held.
     *
     * @param runsOldVersion tests a member index; such a peer makes no hand-over
     */
    boolean canReplacePeer(IntPredicate runsOldVersion) {
        if (peers.stream().allMatch(peer -> peer.isResponding() && peer.hasRecovered())) {
            return holder == NO_HOLDER && peers.stream().noneMatch(Peer::isBoundToOtherPeer);
        }
        return peers.stream()
                .filter(peer -> peer.isResponding() && peer.isOtherPeerMissing())
                .anyMatch(peer -> runsOldVersion.test(peer.member) || (peer.hasPromised && peer.holdsOwnPromise()));
    }

    /** Polls both peers again, because an earlier reply may be from a process that has since stopped or been paused. */
    void prepareStop() {
        isStopping = true;
        peers.forEach(peer -> peer.isResultStale = true);
        peers.forEach(this::pollPeer);
    }

    /**
     * Returns whether this member is not yet known to be able to restart, although a peer may still make that possible. It can restart if
     * both peers respond, or one that holds its promise.
     *
     * @param runsOldVersion tests a member index; such a peer makes no hand-over
     */
    boolean isHandOverPending(IntPredicate runsOldVersion) {
        boolean canRestart = peers.stream().allMatch(Peer::isResponding)
                || peers.stream().anyMatch(peer -> peer.isResponding() && peer.holdsOwnPromise());
        return isReady()
                && !canRestart
                && peers.stream().anyMatch(peer -> peer.mayBeRunning() && !runsOldVersion.test(peer.member));
    }

    /** Serves from memory in every state, because all members may have restarted, and an unsynced entry may still be decided. */
    private CopyReply handleCopyRequest(CopyRequest request) {
        JournalPage page = request.purpose() == CopyPurpose.FOLLOW
                ? store.getTable().readFollowPage(request.cursor())
                : store.getTable().readPage(request.cursor());
        Peer peer = peers.stream()
                .filter(candidate -> candidate.member == request.member())
                .findFirst()
                .orElse(null);
        if (peer == null) {
            return new CopyReply(page, getStatus(), false, false);
        }
        peer.lastMessageMillis = getRunningMillis();
        peer.readCursor = request.cursor();
        recordPeerCursors();
        // A peer that accepts no calls is missing, because no member can recover from it.
        if (!peer.hasCallFailed) {
            peer.recordContact();
        }
        boolean givesPromise = false;
        switch (request.purpose()) {
            case FOLLOW -> {}
            case RECOVER -> peer.cancellationCount++;
            case CANCEL_PROMISE -> peer.forgetPromise();
            case BIND -> givesPromise = page.isLast() && mayDecideWith(peer.member) && !peer.needsCancellation();
        }
        if (givesPromise) {
            holder = peer.member;
            bindingNumber++;
        }
        return new CopyReply(page, getStatus(), peer.hasPromised, givesPromise);
    }

    private void recordPeerCursors() {
        store.getTable()
                .recordPeerCursors(peers.stream().map(peer -> peer.readCursor).toList());
    }

    /** Returns a clock that stands still while this process is paused, because that silence says nothing about a peer. */
    private long getRunningMillis() {
        return runningMillisAtLastPoll
                + Math.min(environment.getMonotonicMillis() - lastPollMillis, POLL_INTERVAL.toMillis());
    }

    private void pollPeriodically() {
        runningMillisAtLastPoll = getRunningMillis();
        lastPollMillis = environment.getMonotonicMillis();
        peers.forEach(this::pollPeer);
        if (peers.stream().anyMatch(peer -> peer.isUnreachable() || peer.isBound())) {
            relay.exchangeNotes();
        }
        environment.schedule(POLL_INTERVAL, this::pollPeriodically);
    }

    private CopyPurpose selectPurpose(Peer peer) {
        if (!isReady()) {
            return state == State.COPYING && !peer.isCopied ? CopyPurpose.RECOVER : CopyPurpose.FOLLOW;
        }
        if (holder == peer.member && peer.needsCancellation()) {
            return CopyPurpose.CANCEL_PROMISE;
        }
        return peer.isOtherPeerMissing() && !peer.hasPromised ? CopyPurpose.BIND : CopyPurpose.FOLLOW;
    }

    private PromiseRelay.Note createNote() {
        List<PromiseRelay.Binding> cancellations = peers.stream()
                .filter(peer -> isReady() && holder == peer.member && peer.isUnreachable() && peer.needsCancellation())
                .map(peer -> new PromiseRelay.Binding(peer.member, bindingNumber))
                .toList();
        List<PromiseRelay.Binding> releases = peers.stream()
                .map(peer -> new PromiseRelay.Binding(peer.member, peer.cancelledBindingNumber))
                .toList();
        return new PromiseRelay.Note(membership.ownIndex(), cancellations, releases);
    }

    /** A note of any age is safe: forgetting a promise always is, and a release names the one binding that it ends. */
    private void applyNote(PromiseRelay.Note note) {
        for (Peer peer : peers) {
            if (peer.member != note.member()) {
                continue;
            }
            peer.lastMessageMillis = getRunningMillis();
            for (PromiseRelay.Binding cancellation : note.cancellations()) {
                if (cancellation.peer() == membership.ownIndex()
                        && cancellation.number() != peer.cancelledBindingNumber) {
                    peer.forgetPromise();
                    peer.cancelledBindingNumber = cancellation.number();
                }
            }
            if (isReady()
                    && holder == peer.member
                    && note.releases().contains(new PromiseRelay.Binding(membership.ownIndex(), bindingNumber))) {
                holder = NO_HOLDER;
            }
        }
    }

    private void pollPeer(Peer peer) {
        if (peer.isCallInFlight) {
            return;
        }
        peer.isCallInFlight = true;
        CopyPurpose purpose = selectPurpose(peer);
        long sentBindingNumber = bindingNumber;
        long sentCancellationCount = peer.cancellationCount;
        boolean wasStopping = isStopping;
        CopyRequest request = new CopyRequest(purpose, membership.ownIndex(), store.getCursor(peer.member));
        requestCopy(membership.members().get(peer.member), request, result -> {
            peer.isCallInFlight = false;
            peer.hasCallFailed = result instanceof CallResult.Failure;
            peer.isResultStale = isStopping && !wasStopping;
            if (result instanceof CallResult.Success<CopyReply>(CopyReply reply)) {
                peer.recordContact();
                peer.lastReply = reply;
                peer.recoveringSinceMillis = reply.status().isReady()
                        ? Long.MAX_VALUE
                        : Math.min(peer.recoveringSinceMillis, getRunningMillis());
                boolean isMerged = tryMergeReply(peer, purpose, reply);
                if (isMerged && reply.givesPromise() && peer.cancellationCount == sentCancellationCount) {
                    store.getTable().contestDisputedKeys();
                    peer.hasPromised = true;
                }
                if (purpose == CopyPurpose.BIND && isRefusal(reply)) {
                    peer.unreciprocatedBindingNumber = sentBindingNumber;
                }
                if (purpose == CopyPurpose.CANCEL_PROMISE && bindingNumber == sentBindingNumber) {
                    holder = NO_HOLDER;
                }
            }
            if (peer.isResultStale) {
                pollPeer(peer);
            }
        });
    }

    /** Returns whether {@code reply} to a {@code BIND} request shows that its server could bind itself, but is in contact with the third. */
    private static boolean isRefusal(CopyReply reply) {
        return reply.page().isLast()
                && reply.status().isReady()
                && reply.status().holder() == NO_HOLDER;
    }

    /**
     * Delays a reply that completes a recovery or a hand-over until the outbox positions are exchanged and the attached table is copied, and
     * drops it if either fails. The table comes last, because its copy shows that the position is not from a process that has yet to recover.
     */
    private void requestCopy(Endpoint peer, CopyRequest request, Consumer<CallResult<CopyReply>> callback) {
        boolean isRecovering = request.purpose() == CopyPurpose.RECOVER;
        transport.requestCopy(peer, request, result -> {
            if (result instanceof CallResult.Success<CopyReply>(CopyReply reply)
                    && (reply.givesPromise() || (isRecovering && reply.page().isLast()))) {
                positionExchange.accept(peer, isExchanged -> {
                    if (isExchanged) {
                        copyAttachedTable(peer, reply, callback);
                    } else {
                        callback.accept(new CallResult.Failure<>(
                                ErrorCode.UNAVAILABLE, "cannot exchange outbox positions with " + peer));
                    }
                });
            } else {
                callback.accept(result);
            }
        });
    }

    private void copyAttachedTable(Endpoint peer, CopyReply reply, Consumer<CallResult<CopyReply>> callback) {
        // In layout 0 the attached table is empty, and a peer of the previous release does not serve it.
        boolean isOptional = reply.status().seal() == 0;
        attachedTable.copyFromPeer(
                peer,
                reply.givesPromise() || reply.holdsPromise(),
                isCopied -> callback.accept(
                        isCopied || isOptional
                                ? new CallResult.Success<>(reply)
                                : new CallResult.Failure<>(
                                        ErrorCode.UNAVAILABLE, "cannot copy the attached table of " + peer)));
    }

    /** Returns false if the table has no space, so that the page must be read again. */
    private boolean tryMergeReply(Peer peer, CopyPurpose purpose, CopyReply reply) {
        JournalPage page = reply.page();
        boolean isRecovering = purpose == CopyPurpose.RECOVER && state == State.COPYING;
        store.raiseSeal(reply.status().seal());
        boolean isUrgent = isRecovering || purpose == CopyPurpose.BIND;
        store.freeSpaceForCopy();
        if (isUrgent ? store.getTable().isFullForCopies() : store.shouldPauseCopies()) {
            return false;
        }
        if (isRecovering) {
            store.getTable().copyEntries(page.entries());
        } else {
            store.getTable().followEntries(page.entries());
        }
        store.setCursor(peer.member, page.endCursor());
        if (!page.isLast()) {
            store.flush(() -> pollPeer(peer));
            return true;
        }
        store.flush(() -> {});
        // This table now has all that the peer has merged.
        store.raiseLayout(reply.status().layout());
        if (isRecovering) {
            peer.isCopied = true;
            if (reply.holdsPromise()) {
                holder = peer.member;
            }
            finishCopyIfComplete();
        }
        return true;
    }

    private void finishCopyIfComplete() {
        if (holder != NO_HOLDER || peers.stream().allMatch(peer -> peer.isCopied)) {
            state = State.SYNCING;
            store.getTable().contestDisputedKeys();
            store.flush(this::becomeReady);
        }
    }

    private void becomeReady() {
        state = State.READY;
        store.startMaintenance();
    }
}
