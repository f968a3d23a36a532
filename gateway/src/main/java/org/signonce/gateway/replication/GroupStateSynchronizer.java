package org.signonce.gateway.replication;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.receiver.CommitteeRegistry;
import org.signonce.gateway.registry.GroupState;
import org.signonce.gateway.registry.MerchantRegistry;
import org.signonce.protocol.Committee;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Stores the convictions, committees and merchants that this gateway knows, and exchanges them with its peers at
 * its start and after every change. See journal/decisions/group-state.md.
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
 * gateway is synchronized only after it has also read the feed of one watchtower of each group.
 *
 * <p>Only a committee whose 2k - n is below 3 waits for that. For any other it suffices that every peer has answered or failed to, and one
 * has answered: the payment IDs are recovered only from both peers or from one that has run throughout, and that peer has the convictions too.
 */
public final class GroupStateSynchronizer {
    private static final Method<GroupState, GroupState> EXCHANGE = new Method<>(
            444, "gateway.exchange_group_state_v2", Access.SAME_ORGANIZATION, GroupState.CODEC, GroupState.CODEC);

    /** In a committee with a lower 2k - n, one operator whose conviction is missed suffices for a double spend. */
    private static final int MIN_TOLERANT_OVERLAP = 3;

    private static final String SNAPSHOT_NAME = "group-state";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** The least time between two exchanges with a peer, and between two writes. */
    private static final Duration MIN_INTERVAL = Duration.ofMillis(100);

    private final Environment environment;
    private final NetworkId networkId;
    private final List<NetworkDirectory.WatchtowerGroup> watchtowerGroups;
    private final List<Committee> genesisCommittees;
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

    public GroupStateSynchronizer(
            Environment environment,
            NetworkDirectory directory,
            GroupMembership membership,
            CommitteeRegistry registry,
            MerchantRegistry merchants) {
        this.environment = environment;
        this.networkId = directory.parameters().networkId();
        this.watchtowerGroups = directory.watchtowerGroups();
        this.genesisCommittees = directory.committees();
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
        publishState();
    }

    /** Returns whether this gateway knows enough convictions to accept the payments of some committee. */
    public boolean mayAcceptAnyPayment() {
        return isSynchronized()
                || (hasPeerState()
                        && Stream.concat(genesisCommittees.stream(), getState().registry().committees().stream())
                                .anyMatch(GroupStateSynchronizer::toleratesDishonestOperators));
    }

    /** Returns whether it knows enough to accept the payments of {@code committeeId}. */
    public boolean mayAcceptPayments(int committeeId) {
        if (isSynchronized()) {
            return true;
        }
        Committee committee = registry.findCommittee(committeeId);
        return committee != null && toleratesDishonestOperators(committee) && hasPeerState();
    }

    private static boolean toleratesDishonestOperators(Committee committee) {
        return committee.getQuorumOverlap() >= MIN_TOLERANT_OVERLAP;
    }

    private boolean hasPeerState() {
        return countPeers(Contact.NONE) == 0 && countPeers(Contact.FAILED) < peersByMember.size();
    }

    private boolean isSynchronized() {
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
                .allMatch(group -> group.members().stream().anyMatch(registry::hasReadFeed));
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
        environment.getNetwork().call(peer.endpoint, EXCHANGE, getState(), CALL_TIMEOUT, result -> {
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
}
