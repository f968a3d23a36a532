package org.signonce.runtime.access;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.EndorsedAnnouncement;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.Storage;

/**
 * Lets a guarantor or gateway with a new or old disk learn the announcements during a ledger outage. It stores and serves
 * the ledger's endorsement of each, and asks its peers for theirs whenever no ledger node answers. A peer cannot forge
 * one, and an old one loses to the higher serial from any other peer.
 */
public final class AnnouncementRelay {
    private static final String SNAPSHOT_NAME = "endorsed-announcements";
    private static final int FORMAT_VERSION = 1;

    /** One node of the operator alone may be a revoked one. */
    static final int MIN_OPERATOR_ANSWERS = 2;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final Endpoint self;
    private final AnnouncementTable table;
    private final List<Endpoint> gateways;
    private final Map<String, EndorsedAnnouncement> endorsementsByOrganization = new TreeMap<>();
    private final Set<Endpoint> failedLedgerNodes = new HashSet<>();
    private boolean isNewDisk;
    private boolean hasPolled;
    private int pendingCallCount;

    private AnnouncementRelay(
            Environment environment, NetworkDirectory directory, Endpoint self, AnnouncementTable table) {
        this.environment = environment;
        this.directory = directory;
        this.self = self;
        this.table = table;
        gateways = directory.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .toList();
    }

    /** Marks a disk that replaces one on which revocations may have been stored. */
    public static void initializeReplacement(Storage storage) {
        writeSnapshot(storage, true, List.of());
    }

    /** Must precede the first answer to a poll of {@code table}, whose polls drive the relay. */
    public static AnnouncementRelay start(
            Environment environment, NetworkDirectory directory, Endpoint self, AnnouncementTable table) {
        var relay = new AnnouncementRelay(environment, directory, self, table);
        environment.getStorage().readSnapshot(SNAPSHOT_NAME).ifPresent(relay::loadSnapshot);
        serveEndorsements(environment, table, () -> relay.isNewDisk, relay::listEndorsements);
        table.addPollListener(relay::handleLedgerPoll);
        return relay;
    }

    /** Makes a ledger node endorse the announcements in {@code table}. */
    static void startEndorsing(
            Environment environment, NetworkId networkId, AnnouncementTable table, SigningKey ledgerKey) {
        Map<String, EndorsedAnnouncement> endorsements = new TreeMap<>();
        Consumer<OperatorAnnouncement> endorser = announcement -> endorsements.put(
                announcement.getOrganization(), EndorsedAnnouncement.sign(networkId, announcement, ledgerKey));
        table.listAnnouncements().forEach(endorser);
        table.addListener(endorser);
        serveEndorsements(environment, table, () -> false, () -> List.copyOf(endorsements.values()));
    }

    /** Returns whether this process has yet to ask for the announcements or, on a new disk, to get them. */
    boolean isAwaitingAnnouncements() {
        return (isNewDisk || !hasPolled) && !directory.ledgerPartitions().isEmpty();
    }

    private static void serveEndorsements(
            Environment environment,
            AnnouncementTable table,
            BooleanSupplier isIncomplete,
            Supplier<List<EndorsedAnnouncement>> source) {
        environment.getNetwork().register(AccessMethods.GET_ENDORSED_ANNOUNCEMENTS, (_, digest, responder) -> {
            if (isIncomplete.getAsBoolean()) {
                responder.fail(ErrorCode.UNAVAILABLE, "this node has a new disk, and no announcements yet");
            } else {
                responder.respond(digest.equals(table.getDigest()) ? List.of() : source.get());
            }
        });
    }

    private void handleLedgerPoll(Endpoint ledgerNode, boolean hasAnswered) {
        if (hasAnswered) {
            finishPoll(true);
            if (table.listAnnouncements().stream().anyMatch(this::lacksEndorsement)) {
                table.fetchEndorsedAnnouncements(ledgerNode, Hash.ZERO, this::storeEndorsements);
            }
            return;
        }
        failedLedgerNodes.add(ledgerNode);
        if (pendingCallCount == 0 && failedLedgerNodes.containsAll(directory.listLedgerNodes())) {
            pollPeers();
        }
    }

    /** A guarantor asks the gateways too, because it may not know the CA or the addresses of its own operator's nodes. */
    private void pollPeers() {
        List<Endpoint> peers = Stream.concat(
                        gateways.stream().filter(gateway -> !gateway.equals(self)), listOperatorPeers().stream())
                .toList();
        List<Endpoint> answeredPeers = new ArrayList<>();
        pendingCallCount = peers.size();
        if (peers.isEmpty()) {
            finishPoll(false);
        }
        for (Endpoint peer : peers) {
            table.fetchEndorsedAnnouncements(peer, result -> {
                storeEndorsements(result);
                if (result instanceof CallResult.Success<?>) {
                    answeredPeers.add(peer);
                }
                if (--pendingCallCount == 0) {
                    boolean isComplete = answeredPeers.size() >= MIN_OPERATOR_ANSWERS
                            || answeredPeers.stream().anyMatch(gateways::contains);
                    UnendorsedRevocations.fetchRevocations(
                            environment, table, listOperatorPeers(), () -> finishPoll(isComplete));
                }
            });
        }
    }

    private List<Endpoint> listOperatorPeers() {
        return table.listAnnouncements().stream()
                .filter(announcement -> announcement.getOrganization().equals(self.organization()))
                .map(announcement -> directory.resolveOperator(announcement.operator()))
                .findFirst()
                .or(() -> directory.findOperator(self.organization()))
                .stream()
                .flatMap(operator -> operator.seedEndpoints().stream())
                .filter(peer -> !peer.equals(self))
                .toList();
    }

    private void finishPoll(boolean isComplete) {
        hasPolled = true;
        if (isComplete) {
            failedLedgerNodes.clear();
            if (isNewDisk) {
                isNewDisk = false;
                writeSnapshot(environment.getStorage(), false, listEndorsements());
            }
        }
    }

    private boolean lacksEndorsement(OperatorAnnouncement announcement) {
        EndorsedAnnouncement stored = endorsementsByOrganization.get(announcement.getOrganization());
        return stored == null || stored.announcement().serial() < announcement.serial();
    }

    private void storeEndorsements(CallResult<List<EndorsedAnnouncement>> result) {
        if (result instanceof CallResult.Success<List<EndorsedAnnouncement>>(var verified)
                && addEndorsements(verified)) {
            writeSnapshot(environment.getStorage(), isNewDisk, listEndorsements());
        }
    }

    /** Returns whether any of {@code endorsements} is new. */
    private boolean addEndorsements(List<EndorsedAnnouncement> endorsements) {
        List<EndorsedAnnouncement> newer = endorsements.stream()
                .filter(next -> lacksEndorsement(next.announcement()))
                .toList();
        newer.forEach(next -> endorsementsByOrganization.put(next.announcement().getOrganization(), next));
        return !newer.isEmpty();
    }

    private List<EndorsedAnnouncement> listEndorsements() {
        return List.copyOf(endorsementsByOrganization.values());
    }

    private void loadSnapshot(byte[] content) {
        addEndorsements(new ByteReader(directory.parameters().networkId(), content).readFully(reader -> {
            reader.expectVersion(SNAPSHOT_NAME, FORMAT_VERSION);
            isNewDisk = reader.readBoolean();
            return EndorsedAnnouncement.LIST_CODEC.read(reader);
        }));
    }

    private static void writeSnapshot(Storage storage, boolean isNewDisk, List<EndorsedAnnouncement> endorsements) {
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION).writeBoolean(isNewDisk);
        storage.writeSnapshotBlocking(
                SNAPSHOT_NAME, writer.writeList(endorsements).toByteArray());
    }
}
