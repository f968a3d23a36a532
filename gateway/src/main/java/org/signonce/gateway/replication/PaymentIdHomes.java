package org.signonce.gateway.replication;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.replication.HomeMethods.AgreementRequest;
import org.signonce.gateway.replication.HomeMethods.GatewayStatus;
import org.signonce.gateway.store.Fingerprints;
import org.signonce.gateway.store.Outbox;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.gateway.store.PaymentIdStore;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** One gateway's part in deciding payment IDs: it is a member of its own group's home, and a client of all homes. */
public final class PaymentIdHomes {
    private final Environment environment;
    private final AcquirerGroups groups;
    private final PaymentIdStore store;
    private final HomeReplica replica;
    private final HomeMember member;
    private final GatewayMonitor monitor;
    private final LayoutSwitch layoutSwitch;
    private final PaymentIdRouter router;
    private final NameAssigner nameAssigner;

    public PaymentIdHomes(
            Environment environment,
            NetworkId networkId,
            AcquirerGroups groups,
            Fingerprints fingerprints,
            PaymentIdStore store,
            PeerTransport transport,
            ToIntFunction<Endpoint> getWeightPercent) {
        this.environment = environment;
        this.groups = groups;
        this.store = store;
        GroupMembership membership = groups.getMembership();
        replica = new HomeReplica(environment, membership, store, transport);
        member = new HomeMember(environment, membership, groups.getOwnIndex(), store, replica, transport);
        monitor = new GatewayMonitor(environment, groups, store, this::getStatus);
        layoutSwitch = new LayoutSwitch(environment, groups, store, replica, member, monitor);
        router = new PaymentIdRouter(
                environment, networkId, groups, fingerprints, store, member, monitor, transport, getWeightPercent);
        nameAssigner = new NameAssigner(environment, networkId, router);
    }

    public void start() {
        replica.start();
        member.start();
        monitor.start();
        layoutSwitch.advancePeriodically();
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_gateway_payment_id_entries",
                        "Entries in the table of payment IDs, at about 24 bytes each.",
                        store.getTable()::getEntryCount);
    }

    /** Call this in the same task of the event loop as {@link #start}, so that no peer has answered yet. */
    void attachTable(AttachedTable table) {
        replica.attachTable(table);
    }

    /** Makes each recovery and hand-over exchange the positions of {@code outbox} with the peer. Call this before {@link #start}. */
    public void attachOutbox(Outbox outbox) {
        replica.attachPositionExchange(outbox::exchangePositions);
    }

    AcquirerGroups getGroups() {
        return groups;
    }

    /** Returns whether this member has recovered, and has not promised to decide only with a peer other than {@code peer}. */
    public boolean mayDecideWith(Endpoint peer) {
        return replica.mayDecideWith(groups.getMembership().members().indexOf(peer));
    }

    /** Returns the only peer with which this member may decide, or null if it has given no promise. */
    public @Nullable Endpoint findHolder() {
        int holder = replica.getStatus().holder();
        return holder == MemberStatus.NO_HOLDER
                ? null
                : groups.getMembership().members().get(holder);
    }

    /** Returns whether this group was added to others, and has yet to merge their payment IDs. */
    public boolean isNewGroup() {
        return store.getSeal() > 0 && groups.getOwnIndex() >= Math.max(1, store.getLayout());
    }

    public PaymentIdDecider getDecider() {
        return router;
    }

    public NameAssigner getNameAssigner() {
        return nameAssigner;
    }

    /** Returns whether this member has copied and fsynced what its group has decided. */
    public boolean isRecovered() {
        return replica.isReady();
    }

    /** Returns whether this gateway knows which group to ask about a payment ID. */
    public boolean hasLayout() {
        return router.hasLayout();
    }

    /** Returns the layout that this gateway routes by: the number of homes, or 0 while a gateway may run the previous release. */
    public int getLayout() {
        return store.getSeal();
    }

    /** Returns whether every gateway of the acquirer has been seen to run this release. The group stores that fact. */
    public boolean areAllGatewaysUpgraded() {
        return store.getSeal() > 0;
    }

    /** Returns whether {@code gateway} has answered this gateway's last poll. */
    public boolean isRunning(Endpoint gateway) {
        return monitor.findStatus(gateway) != null;
    }

    /** Returns whether {@code gateway} had recovered its tables at this gateway's last poll. */
    public boolean isRecovered(Endpoint gateway) {
        return monitor.isReady(gateway);
    }

    public long getRoundTripMillis(Endpoint gateway) {
        return monitor.getRoundTripMillis(gateway);
    }

    /** Returns whether this member can take the place of a peer that stops now. */
    public boolean canReplacePeer() {
        boolean isHome = store.getSeal() == 0 || groups.getOwnIndex() < store.getSeal();
        return (!isHome || store.getLayout() == store.getSeal()) && replica.canReplacePeer(this::runsOldVersion);
    }

    /** Makes {@link #isHandOverPending} ignore the replies to all earlier calls. */
    public void prepareStop() {
        replica.prepareStop();
    }

    /** Returns whether a restart now might need a peer that is down, although a reply or a hand-over may soon rule that out. */
    public boolean isHandOverPending() {
        return replica.isHandOverPending(this::runsOldVersion);
    }

    /** Returns why this gateway cannot take part in decisions although it has recovered, or null. */
    public @Nullable String findProblem() {
        if (store.getSeal() > groups.getGroupCount()) {
            return "the acquirer has %d gateway groups, but network.json lists %d: restart with the current file"
                    .formatted(store.getSeal(), groups.getGroupCount());
        }
        for (List<Endpoint> members : groups.groups()) {
            if (store.getSeal() == 0 && store.getLayout() == 0 && !monitor.isMajorityRunning(members)) {
                return "until every gateway is upgraded, each payment needs a majority of every group: start "
                        + members;
            }
        }
        if (replica.isBlockedByPromise()) {
            return "after a hand-over, no peer can decide payment IDs with this gateway: start or connect both other gateways of the group";
        }
        return store.getTable().isFull() ? "the table of payment IDs is full: give the gateway a larger heap" : null;
    }

    /** Returns whether this member's table gives {@code key} to a spend other than {@code value}, or has it as contested. */
    public boolean holdsOtherSpend(long key, long value) {
        long heldValue = store.getTable().getValue(key);
        return heldValue != PaymentIdEntries.ABSENT && heldValue != value;
    }

    /** Serves {@link HomeMethods#AGREE} for a request that has arrived in another form. */
    public void agreeOnEntries(AgreementRequest request, Consumer<CallResult<PaymentIdEntries>> callback) {
        member.agreeOnEntries(request, callback);
    }

    private boolean runsOldVersion(int memberIndex) {
        return monitor.isOld(groups.getMembership().members().get(memberIndex));
    }

    private GatewayStatus getStatus() {
        return new GatewayStatus(replica.getStatus(), groups.getGroupCount(), layoutSwitch.getPreparedLayout());
    }
}
