package org.signonce.runtime.access;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Caller;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;
import org.signonce.runtime.storage.Storage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores and serves a node's {@link AnnouncementTable}, so that a restart needs no ledger to reach the operators. */
public final class AnnouncementReplica {
    private static final Logger LOG = LoggerFactory.getLogger(AnnouncementReplica.class);
    private static final String SNAPSHOT_NAME = "operator-announcements";
    private static final long MIRROR_TIMEOUT_MILLIS = 2_000;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final AnnouncementTable table;
    private final @Nullable Endpoint ledgerPeer;
    private final PeerSynchronization synchronization;
    private final boolean requiresLedgerAnswer;
    private final AnnouncementLimiter limiter = new AnnouncementLimiter();

    /**
     * Creates a gateway's replica. Guarantors rely on it during a ledger outage, and the stored copy may be outdated, so
     * it is served only after a ledger node has answered.
     */
    public AnnouncementReplica(Environment environment, NetworkDirectory directory, AnnouncementTable table) {
        this(environment, directory, table, null, true);
    }

    AnnouncementReplica(
            Environment environment,
            NetworkDirectory directory,
            AnnouncementTable table,
            @Nullable Endpoint ledgerPeer,
            boolean requiresLedgerAnswer) {
        this.requiresLedgerAnswer = requiresLedgerAnswer;
        this.ledgerPeer = ledgerPeer;
        this.synchronization = new PeerSynchronization(environment, ledgerPeer);
        this.environment = environment;
        this.directory = directory;
        this.table = table;
    }

    /** Loads the stored announcements. The caller makes the table poll. */
    public void start() {
        Storage storage = environment.getStorage();
        synchronization
                .readSnapshot(SNAPSHOT_NAME, OperatorAnnouncement.LIST_CODEC.encode(List.of()))
                .ifPresent(bytes -> table.mergeAnnouncements(OperatorAnnouncement.LIST_CODEC.decode(
                        directory.parameters().networkId(), bytes)));
        table.addListener(announcement -> {
            storage.writeSnapshotBlocking(
                    SNAPSHOT_NAME, OperatorAnnouncement.LIST_CODEC.encode(table.listAnnouncements()));
            LOG.info(
                    "Adopted the announcement of {} with serial={}, addresses={} and revoked_names={}",
                    announcement.getOrganization(),
                    announcement.serial(),
                    announcement.operator().seedAddresses(),
                    announcement.revokedNames());
        });
        environment
                .getNetwork()
                .register(
                        AccessMethods.GET_ANNOUNCEMENTS,
                        synchronization.restrictUntilDone(
                                (_, digest, responder) -> serveAnnouncements(digest, responder)));
        synchronization.start(table::pollNode);
    }

    private void serveAnnouncements(Hash digest, Responder<List<OperatorAnnouncement>> responder) {
        if (requiresLedgerAnswer && !table.hasReachedLedger()) {
            responder.fail(ErrorCode.UNAVAILABLE, "this node has not reached the ledger since it started");
        } else {
            responder.respond(digest.equals(table.getDigest()) ? List.of() : table.listAnnouncements());
        }
    }

    boolean isAwaitingPeer() {
        return !synchronization.isDone();
    }

    /** Takes new announcements from the operators of the network directory and of {@code facts}. */
    public void acceptAnnouncements(LedgerFacts facts) {
        environment.getNetwork().register(AccessMethods.PUT_ANNOUNCEMENT, (caller, next, responder) -> {
            // The issuer has no certificate and no limit, so that a thief of an administrator's keys cannot delay its
            // reset.
            String organization = caller.organization();
            boolean isChange = next.serial() > table.getSerial(next.getOrganization());
            if (organization != null
                    && !limiter.tryStartCall(organization, isChange, environment.getMonotonicMillis())) {
                responder.fail(
                        ErrorCode.OVERLOADED,
                        "operator %s may publish one announcement every %d s, after a burst of %d"
                                .formatted(
                                        organization,
                                        AnnouncementLimiter.MILLIS_PER_CHANGE / 1_000,
                                        AnnouncementLimiter.BURST_CHANGES));
                return;
            }
            Consumer<CallResult<Empty>> callback = result -> {
                if (organization != null) {
                    limiter.finishCall(organization);
                }
                result.sendTo(responder);
            };
            CallResult<Empty> result = putAnnouncement(facts, caller, next);
            if (result instanceof CallResult.Success && ledgerPeer != null) {
                awaitMirror(ledgerPeer, next, callback, environment.getMonotonicMillis() + MIRROR_TIMEOUT_MILLIS);
            } else {
                callback.accept(result);
            }
        });
    }

    /** Succeeds once {@code mirror} has fetched {@code announcement}, which then survives the loss of this disk. */
    private void awaitMirror(
            Endpoint mirror,
            OperatorAnnouncement announcement,
            Consumer<CallResult<Empty>> callback,
            long deadlineMillis) {
        environment
                .getNetwork()
                .call(mirror, AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO, LedgerPolling.INTERVAL, result -> {
                    if (result instanceof CallResult.Success<List<OperatorAnnouncement>>(var stored)
                            && stored.contains(announcement)) {
                        callback.accept(new CallResult.Success<>(Empty.INSTANCE));
                    } else if (environment.getMonotonicMillis() >= deadlineMillis) {
                        callback.accept(new CallResult.Failure<>(
                                ErrorCode.UNAVAILABLE,
                                "the mirror %s has not stored the announcement".formatted(mirror)));
                    } else {
                        environment.schedule(
                                PeerSynchronization.POLL_INTERVAL,
                                () -> awaitMirror(mirror, announcement, callback, deadlineMillis));
                    }
                });
    }

    private CallResult<Empty> putAnnouncement(LedgerFacts facts, Caller caller, OperatorAnnouncement next) {
        if (!facts.isRecovered()) {
            return new CallResult.Failure<>(
                    ErrorCode.UNAVAILABLE, "this node is a mirror, or its partition is recovering");
        }
        if (facts.findOperatorKey(directory, next.getOrganization())
                .filter(next.operator().key()::equals)
                .isEmpty()) {
            return new CallResult.Failure<>(
                    ErrorCode.NOT_FOUND,
                    "operator %s is not registered with this key".formatted(next.getOrganization()));
        }
        long currentSerial = table.getSerial(next.getOrganization());
        if (Serials.isTooFarAhead(currentSerial, next.serial())) {
            return new CallResult.Failure<>(
                    ErrorCode.INVALID_ARGUMENT,
                    "serial=%d is too far above the current %d".formatted(next.serial(), currentSerial));
        }
        // The issuer has no certificate. It publishes resets, which replace whatever came before.
        if (!caller.isAnonymous() && Serials.isConcurrent(currentSerial, next.serial())) {
            return describeConflict(currentSerial);
        }
        try {
            OperatorAnnouncement newest = table.mergeAnnouncement(next);
            return newest.equals(next) ? new CallResult.Success<>(Empty.INSTANCE) : describeConflict(newest.serial());
        } catch (IllegalArgumentException exception) {
            return new CallResult.Failure<>(ErrorCode.INVALID_ARGUMENT, String.valueOf(exception.getMessage()));
        }
    }

    private static CallResult<Empty> describeConflict(long serial) {
        return new CallResult.Failure<>(
                ErrorCode.FAILED_PRECONDITION,
                "another announcement has serial=%d; repeat the command".formatted(serial));
    }
}
