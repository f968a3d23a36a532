package org.signonce.runtime.access;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.protocol.access.AccessMethods;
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

    public void startPolling() {
        LedgerPolling.startPolling(
                environment, directory.listLedgerNodes(), ledgerNode -> fetchAnnouncements(ledgerNode, () -> {}));
    }

    /** Adopts what is newer at {@code ledgerNode}. {@code onDone} also runs after a failure. */
    public void fetchAnnouncements(Endpoint ledgerNode, Runnable onDone) {
        pollNode(ledgerNode, hasAnswered -> {
            hasReachedLedger |= hasAnswered;
            onDone.run();
        });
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
                    callback.accept(LedgerPolling.isAnswer(result));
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
