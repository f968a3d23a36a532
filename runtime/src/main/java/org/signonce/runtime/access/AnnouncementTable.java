package org.signonce.runtime.access;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.EndorsedAnnouncement;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The newest announcement of each operator, which the environment's network trusts. Used on the event loop. */
public final class AnnouncementTable {
    private static final Logger LOG = LoggerFactory.getLogger(AnnouncementTable.class);
    private static final Domain DIGEST_DOMAIN = new Domain("operator/announcements");

    private final Environment environment;
    private final NetworkDirectory directory;
    private final Map<String, OperatorAnnouncement> announcementsByOrganization = new TreeMap<>();
    private final List<Consumer<OperatorAnnouncement>> listeners = new ArrayList<>();
    private final List<BiConsumer<Endpoint, Boolean>> pollListeners = new ArrayList<>();
    private Hash digest = Hash.ZERO;
    private boolean hasReachedLedger;

    public AnnouncementTable(Environment environment, NetworkDirectory directory) {
        this.environment = environment;
        this.directory = directory;
    }

    /** {@code listener} gets each later announcement that this table adopts. */
    public void addListener(Consumer<OperatorAnnouncement> listener) {
        listeners.add(listener);
    }

    /** {@code listener} gets each ledger node that this table has asked, and whether it has answered. */
    void addPollListener(BiConsumer<Endpoint, Boolean> listener) {
        pollListeners.add(listener);
    }

    public void startPolling() {
        LedgerPolling.startPolling(
                environment, directory.listLedgerNodes(), ledgerNode -> fetchAnnouncements(ledgerNode, () -> {}));
    }

    /** Adopts what is newer at {@code ledgerNode}. {@code onDone} also runs after a failure. */
    public void fetchAnnouncements(Endpoint ledgerNode, Runnable onDone) {
        pollNode(ledgerNode, hasAnswered -> {
            hasReachedLedger |= hasAnswered;
            pollListeners.forEach(listener -> listener.accept(ledgerNode, hasAnswered));
            onDone.run();
        });
    }

    /** Adopts what is newer at {@code node}, which need not be trusted. {@code callback} gets only what the ledger has signed. */
    public void fetchEndorsedAnnouncements(Endpoint node, Consumer<CallResult<List<EndorsedAnnouncement>>> callback) {
        fetchEndorsedAnnouncements(node, digest, callback);
    }

    void fetchEndorsedAnnouncements(
            Endpoint node, Hash knownDigest, Consumer<CallResult<List<EndorsedAnnouncement>>> callback) {
        environment
                .getNetwork()
                .call(
                        node,
                        AccessMethods.GET_ENDORSED_ANNOUNCEMENTS,
                        knownDigest,
                        LedgerPolling.INTERVAL,
                        result -> callback.accept(result.map(this::mergeEndorsedAnnouncements)));
    }

    /** Stops at a repeated operator or an invalid signature, which bounds the work that one answer causes. */
    private List<EndorsedAnnouncement> mergeEndorsedAnnouncements(List<EndorsedAnnouncement> fetched) {
        Set<String> organizations = new HashSet<>();
        List<EndorsedAnnouncement> verified = fetched.stream()
                .takeWhile(next ->
                        organizations.add(next.announcement().getOrganization()) && next.verify(directory.parameters()))
                .toList();
        mergeAnnouncements(
                verified.stream().map(EndorsedAnnouncement::announcement).toList());
        return verified;
    }

    /** Also refuses the certificates of {@code names}, until the next announcement of {@code organization} or a restart. */
    void addRevocations(String organization, Set<String> names) {
        OperatorAnnouncement current = announcementsByOrganization.get(organization);
        String caCertificates = current == null
                ? directory.getCaCertificates().get(organization)
                : current.operator().caCertificate();
        if (caCertificates != null) {
            environment
                    .getNetwork()
                    .trustOrganization(
                            new OrganizationTrust(organization, getSerial(organization), caCertificates, names));
        }
    }

    boolean hasReachedLedger() {
        return hasReachedLedger;
    }

    /** Tells {@code callback} whether {@code ledgerNode} has answered. */
    void pollNode(Endpoint ledgerNode, Consumer<Boolean> callback) {
        environment
                .getNetwork()
                .call(ledgerNode, AccessMethods.GET_ANNOUNCEMENTS, digest, LedgerPolling.INTERVAL, result -> {
                    if (result instanceof CallResult.Success<List<OperatorAnnouncement>>(var fetched)) {
                        mergeAnnouncements(fetched);
                    }
                    callback.accept(result instanceof CallResult.Success<?>);
                });
    }

    public List<OperatorAnnouncement> listAnnouncements() {
        return List.copyOf(announcementsByOrganization.values());
    }

    /** Returns 0 if {@code organization} has no announcement. */
    long getSerial(String organization) {
        OperatorAnnouncement current = announcementsByOrganization.get(organization);
        return current == null ? 0 : current.serial();
    }

    Hash getDigest() {
        return digest;
    }

    public void mergeAnnouncements(List<OperatorAnnouncement> announcements) {
        for (OperatorAnnouncement announcement : announcements) {
            try {
                mergeAnnouncement(announcement);
            } catch (IllegalArgumentException exception) {
                LOG.warn("Ignoring the announcement of {}: {}", announcement.getOrganization(), exception.getMessage());
            }
        }
    }

    /**
     * Adopts {@code next} if it is newer, and returns the operator's newest announcement.
     *
     * @throws IllegalArgumentException if it is newer and invalid
     */
    OperatorAnnouncement mergeAnnouncement(OperatorAnnouncement next) {
        OperatorAnnouncement current = announcementsByOrganization.get(next.getOrganization());
        if (current != null && current.serial() >= next.serial()) {
            return current;
        }
        NetworkId networkId = directory.parameters().networkId();
        var _ = directory.resolveOperator(next.operator());
        if (!next.verify(networkId)) {
            throw new IllegalArgumentException("the operator's voting key did not sign the announcement");
        }
        environment
                .getNetwork()
                .trustOrganization(new OrganizationTrust(
                        next.getOrganization(),
                        next.serial(),
                        next.operator().caCertificate(),
                        Set.copyOf(next.revokedNames())));
        announcementsByOrganization.put(next.getOrganization(), next);
        digest = networkId.hash(
                DIGEST_DOMAIN,
                new ByteWriter()
                        .writeList(
                                listAnnouncements(), (writer, announcement) -> writer.write(announcement.signature())));
        listeners.forEach(listener -> listener.accept(next));
        return next;
    }
}
