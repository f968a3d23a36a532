package org.signonce.runtime.access;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's durable copy of the access policy. It polls the ledger's nodes in turn, and keeps the highest serial. */
public final class AccessPolicyReplica implements AccessState {
    private static final Logger LOG = LoggerFactory.getLogger(AccessPolicyReplica.class);
    private static final String SNAPSHOT_NAME = "access-policy";

    /** A node with a new disk is private until any ledger node has told it the policy. */
    private static final long JOINING_SERIAL = 0;

    /** A data directory without a policy is from a release in which every network was public. Nobody has chosen that mode. */
    private static final long UPGRADED_SERIAL = 1;

    private static final long GENESIS_SERIAL = 2;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final boolean isLedgerNode;
    private final PeerSynchronization synchronization;
    private AccessPolicy policy;
    private boolean hasLedgerAnswered;

    private AccessPolicyReplica(Environment environment, NetworkDirectory directory, Endpoint self) {
        this.environment = environment;
        this.directory = directory;
        this.isLedgerNode = directory.listLedgerNodes().contains(self);
        this.synchronization = new PeerSynchronization(environment, directory.findLedgerPeer(self));
        this.policy = synchronization
                .readSnapshot(
                        SNAPSHOT_NAME, createPolicy(directory, JOINING_SERIAL).encode())
                .map(bytes -> AccessPolicy.CODEC.decode(directory.parameters().networkId(), bytes))
                .map(this::applyDefaultMode)
                .orElseGet(() -> createPolicy(directory, UPGRADED_SERIAL));
    }

    /** Stores the policy of a new data directory. {@code isNewLedger} makes it the first policy of the network. */
    public static void initialize(Storage storage, NetworkDirectory directory, boolean isNewLedger) {
        storage.writeSnapshotBlocking(
                SNAPSHOT_NAME,
                createPolicy(directory, isNewLedger ? GENESIS_SERIAL : JOINING_SERIAL)
                        .encode());
    }

    private static AccessPolicy createPolicy(NetworkDirectory directory, long serial) {
        Set<String> watchtowerNames = directory.watchtowerGroups().stream()
                .flatMap(group -> group.members().stream())
                .map(Endpoint::organization)
                .collect(Collectors.toSet());
        List<AccessPolicy.Watchtower> watchtowers = directory.organizations().stream()
                .filter(organization -> watchtowerNames.contains(organization.name()))
                .map(organization -> new AccessPolicy.Watchtower(organization.name(), organization.caCertificate()))
                .toList();
        return new AccessPolicy(serial, /* isPrivate= */ true, List.of(), watchtowers);
    }

    private AccessPolicy applyDefaultMode(AccessPolicy stored) {
        return stored.serial() == UPGRADED_SERIAL ? createPolicy(directory, UPGRADED_SERIAL) : stored;
    }

    public static AccessPolicyReplica start(Environment environment, NetworkDirectory directory, Endpoint self) {
        var replica = new AccessPolicyReplica(environment, directory, self);
        replica.startServing();
        return replica;
    }

    @Override
    public AccessPolicy getPolicy() {
        return policy;
    }

    @Override
    public boolean isConfirmedPublic() {
        return !policy.isPrivate() && (isLedgerNode ? synchronization.isDone() : hasLedgerAnswered);
    }

    @Override
    public boolean isAwaitingPeer() {
        return !synchronization.isDone();
    }

    private void startServing() {
        trustWatchtowers();
        if (isLedgerNode) {
            Network network = environment.getNetwork();
            network.register(
                    AccessMethods.GET_ACCESS_POLICY,
                    synchronization.restrictUntilDone((_, _, responder) -> responder.respond(policy)));
            network.register(AccessMethods.SET_ACCESS_POLICY, (_, next, responder) -> handleChange(next, responder));
        }
        synchronization.start(this::fetchPolicy);
        LedgerPolling.startPolling(
                environment,
                directory.listLedgerNodes(),
                ledgerNode -> fetchPolicy(ledgerNode, hasAnswered -> hasLedgerAnswered |= hasAnswered));
    }

    private void handleChange(AccessPolicy next, Responder<Empty> responder) {
        if (!Serials.isConcurrent(policy.serial(), next.serial())) {
            mergePolicy(next);
        }
        if (policy.equals(next)) {
            responder.respond(Empty.INSTANCE);
        } else {
            responder.fail(
                    ErrorCode.FAILED_PRECONDITION,
                    "another policy has serial=%d; repeat the command".formatted(policy.serial()));
        }
    }

    private void fetchPolicy(Endpoint ledgerNode, Consumer<Boolean> callback) {
        environment
                .getNetwork()
                .call(ledgerNode, AccessMethods.GET_ACCESS_POLICY, Empty.INSTANCE, LedgerPolling.INTERVAL, result -> {
                    if (result instanceof CallResult.Success<AccessPolicy>(AccessPolicy fetched)) {
                        mergePolicy(applyDefaultMode(fetched));
                    }
                    callback.accept(result instanceof CallResult.Success<?>);
                });
    }

    private void mergePolicy(AccessPolicy next) {
        if (next.serial() > policy.serial()) {
            environment.getStorage().writeSnapshotBlocking(SNAPSHOT_NAME, next.encode());
            policy = next;
            trustWatchtowers();
            LOG.info("The network is {} by the access policy with serial={}", next.getMode(), next.serial());
        }
    }

    private void trustWatchtowers() {
        for (AccessPolicy.Watchtower watchtower : policy.watchtowers()) {
            try {
                environment
                        .getNetwork()
                        .trustOrganization(
                                new OrganizationTrust(watchtower.organization(), watchtower.caCertificate()));
            } catch (IllegalArgumentException exception) {
                LOG.warn("watchtower {} has an invalid CA certificate", watchtower.organization(), exception);
            }
        }
    }
}
