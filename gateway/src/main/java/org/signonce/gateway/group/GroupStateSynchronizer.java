package org.signonce.gateway.group;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.receiver.CommitteeRegistry;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;

/**
 * Stores the convictions, committees and merchants that this gateway knows, and exchanges them with its peers at
 * its start and after every change. See journal/group-state.md.
 *
 * <p>A gateway is <em>synchronized</em> once every peer has answered or failed to, at least one has answered, and
 *
 * <ul>
 *   <li>the ledger has answered, or
 *   <li>it has merged a synchronized state, and either all peers have answered or it lacks the state of only one member.
 *       Whatever two members had stored is then known.
 * </ul>
 *
 * A new disk counts as a state that is lacking.
 *
 * <p>A conviction takes effect before it reaches the ledger, and a rolled-back disk looks intact. So while a peer is down, the
 * gateway also reads the feed of one watchtower of each group, or those of all unless a peer has run since all members met.
 */
public final class GroupStateSynchronizer {
    private static final Method<GroupState, GroupState> EXCHANGE = new Method<>(
            444, "gateway.exchange_group_state_v2", Access.SAME_ORGANIZATION, GroupState.CODEC, GroupState.CODEC);

    /** Carries only {@link Registry#toNarrowFormat}, which is its released encoding. */
    private static final Method<GroupState, GroupState> NARROW_EXCHANGE = new Method<>(
            416, "gateway.exchange_group_state", Access.SAME_ORGANIZATION, GroupState.CODEC, GroupState.CODEC);

    private static final String SNAPSHOT_NAME = "group-state";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** The least time between two exchanges with a peer, and between two writes. */
    private static final Duration MIN_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final NetworkId networkId;
    private final List<NetworkDirectory.WatchtowerGroup> watchtowerGroups;
    private final BooleanSupplier isGroupContinuous;
    private final GroupMembership membership;
    private final CommitteeRegistry registry;
    private final MerchantRegistry merchants;
    private final Map<Integer, Peer> peersByMember = new TreeMap<>();
    private @Nullable GroupState cachedState;
    private boolean isDiskSynchronized;
    private boolean isSynchronized;
    private boolean isPublishScheduled;
    private boolean isWriting;
    private long version;
    private long writtenVersion;

    /** What this process has learned from a peer. It only moves to a later constant. */
    private enum Contact {
        NONE,
        FAILED,
        UNSYNCHRONIZED_STATE,
        SYNCHRONIZED_STATE
    }

    private static final class Peer {
        final Endpoint endpoint;
        Contact contact = Contact.NONE;
        long deliveredVersion = -1;
        boolean isBusy;

        Peer(Endpoint endpoint) {
            this.endpoint = endpoint;
        }
    }

    /** {@code isGroupContinuous} supplies {@link RecentSpends#isComplete}. */
    public GroupStateSynchronizer(
            Environment environment,
            NetworkDirectory directory,
            GroupMembership membership,
            CommitteeRegistry registry,
            MerchantRegistry merchants,
            BooleanSupplier isGroupContinuous) {
        this.environment = environment;
        this.networkId = directory.parameters().networkId();
        this.watchtowerGroups = directory.watchtowerGroups();
        this.isGroupContinuous = isGroupContinuous;
        this.membership = membership;
        this.registry = registry;
        this.merchants = merchants;
        membership
                .listPeerIndexes()
                .forEach(member ->
                        peersByMember.put(member, new Peer(membership.members().get(member))));
    }

    /** Recovers the stored state, serves the peers and asks them for theirs. */
    public void start() {
        environment.getStorage().readSnapshot(SNAPSHOT_NAME).ifPresent(bytes -> {
            GroupState stored = GroupState.CODEC.decode(networkId, bytes);
            isDiskSynchronized = stored.isSynchronized();
            mergeState(stored);
        });
        registry.setChangeListener(this::recordChange);
        merchants.setChangeListener(this::recordChange);
        environment.getNetwork().register(EXCHANGE, (_, state, responder) -> {
            mergePeerState(state);
            responder.respond(getState());
        });
        environment.getNetwork().register(NARROW_EXCHANGE, (_, state, responder) -> {
            mergePeerState(state);
            responder.respond(getState().toNarrowFormat());
        });
        publishState();
    }

    /** Returns whether this gateway knows what it and its group had stored, and so may accept payments. */
    public boolean isSynchronized() {
        if (!isSynchronized) {
            updateSynchronization();
        }
        return isSynchronized;
    }

    private GroupState getState() {
        if (cachedState == null) {
            cachedState = new GroupState(
                    membership.ownIndex(),
                    isDiskSynchronized,
                    registry.exportRegistry(),
                    GroupState.LOWEST_FLOOR,
                    merchants.exportRecords());
        }
        return cachedState;
    }

    private void mergeState(GroupState state) {
        registry.mergeRegistry(state.registry());
        merchants.mergeRecords(state.merchants());
    }

    private void mergePeerState(GroupState state) {
        mergeState(state);
        Peer peer = peersByMember.get(state.memberIndex());
        if (peer != null) {
            recordContact(peer, state.isSynchronized() ? Contact.SYNCHRONIZED_STATE : Contact.UNSYNCHRONIZED_STATE);
        }
    }

    private void recordContact(Peer peer, Contact contact) {
        peer.contact = contact.compareTo(peer.contact) > 0 ? contact : peer.contact;
        updateSynchronization();
    }

    private void recordChange() {
        version++;
        cachedState = null;
        if (!isPublishScheduled) {
            isPublishScheduled = true;
            environment.execute(() -> {
                isPublishScheduled = false;
                publishState();
            });
        }
    }

    private void updateSynchronization() {
        int failedCount = countPeers(Contact.FAILED);
        if (isSynchronized
                || countPeers(Contact.NONE) > 0
                || (failedCount > 0 && (failedCount == peersByMember.size() || !hasReadWatchtowers()))) {
            return;
        }
        boolean hasSynchronizedState = isDiskSynchronized || countPeers(Contact.SYNCHRONIZED_STATE) > 0;
        int lackingCount = failedCount + countPeers(Contact.UNSYNCHRONIZED_STATE) + (isDiskSynchronized ? 0 : 1);
        isSynchronized =
                registry.hasLedgerAnswered() || (hasSynchronizedState && (failedCount == 0 || lackingCount <= 1));
        if (isSynchronized && !isDiskSynchronized) {
            isDiskSynchronized = true;
            recordChange();
        }
    }

    private boolean hasReadWatchtowers() {
        return watchtowerGroups.stream()
                .allMatch(group -> isGroupContinuous.getAsBoolean()
                        ? group.members().stream().anyMatch(registry::hasReadFeed)
                        : group.members().stream().allMatch(registry::hasReadFeed));
    }

    private int countPeers(Contact contact) {
        return (int) peersByMember.values().stream()
                .filter(peer -> peer.contact == contact)
                .count();
    }

    private void publishState() {
        updateSynchronization();
        peersByMember.values().forEach(this::sendState);
        if (!isWriting && writtenVersion < version) {
            isWriting = true;
            writtenVersion = version;
            environment
                    .getStorage()
                    .writeSnapshot(
                            SNAPSHOT_NAME,
                            getState().encode(),
                            () -> environment.schedule(MIN_INTERVAL, () -> {
                                isWriting = false;
                                publishState();
                            }));
        }
    }

    /** A peer that restarts begins an exchange itself, so a delivered version is never sent again. */
    private void sendState(Peer peer) {
        if (peer.isBusy || peer.deliveredVersion == version) {
            return;
        }
        peer.isBusy = true;
        long sentVersion = version;
        exchangeState(peer.endpoint, result -> {
            Duration delay = MIN_INTERVAL;
            if (result instanceof CallResult.Success<GroupState>(GroupState state)) {
                peer.deliveredVersion = sentVersion;
                mergePeerState(state);
            } else {
                recordContact(peer, Contact.FAILED);
                delay = isSynchronized ? CALL_TIMEOUT : MIN_INTERVAL;
            }
            environment.schedule(delay, () -> {
                peer.isBusy = false;
                sendState(peer);
            });
        });
    }

    private void exchangeState(Endpoint peer, Consumer<CallResult<GroupState>> callback) {
        Network network = environment.getNetwork();
        network.call(peer, EXCHANGE, getState(), CALL_TIMEOUT, result -> {
            if (result instanceof CallResult.Failure<GroupState> failure
                    && failure.code() == ErrorCode.UNKNOWN_METHOD) {
                network.call(peer, NARROW_EXCHANGE, getState().toNarrowFormat(), CALL_TIMEOUT, callback);
            } else {
                callback.accept(result);
            }
        });
    }
}
