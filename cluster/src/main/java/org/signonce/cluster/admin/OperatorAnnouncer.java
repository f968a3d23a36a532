package org.signonce.cluster.admin;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.deploy.OperatorGenerator;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.OperatorAnnouncement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.RoutingTable;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.access.Serials;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.Pem;

/** Publishes the addresses and CAs in an operator's cluster directory, and its revocations. Methods block. */
public final class OperatorAnnouncer {
    /** A node polls the ledger every 2 s, and at least every second poll reaches a primary. */
    private static final Duration PROPAGATION_DELAY = Duration.ofSeconds(5);

    private final AdminSession session;
    private final SigningKey votingKey;
    private final Set<String> revokedNames = new TreeSet<>();
    private final List<Optional<OperatorAnnouncement>> ledgerAnswers;
    private long serial;
    private boolean isPublished;
    private Set<String> announcedRevocations = Set.of();
    private @Nullable OperatorRecord announced;

    /**
     * Continues from the ledger's announcement, or from a newer one on which the operator's nodes agree. Every node has the
     * voting key, so the answer of one alone may be a forgery.
     */
    public OperatorAnnouncer(AdminSession session) {
        this.session = session;
        votingKey = session.keys.readSigningKey();
        ledgerAnswers = listAnswers(session.directory.listLedgerNodes());
        adoptNewest(ledgerAnswers);
        List<Optional<OperatorAnnouncement>> nodeAnswers = listAnswers(listOwnNodes());
        int requiredCount = Math.min(2, listOwnNodes().size());
        List<Optional<OperatorAnnouncement>> agreedAnswers = nodeAnswers.stream()
                .filter(answer -> Collections.frequency(nodeAnswers, answer) >= requiredCount)
                .toList();
        if (ledgerAnswers.isEmpty() && agreedAnswers.isEmpty()) {
            throw new CallFailedException(
                    ErrorCode.UNAVAILABLE,
                    "neither the ledger nor %d agreeing nodes of %s answer; check the network"
                            .formatted(requiredCount, session.organization));
        }
        adoptNewest(agreedAnswers);
    }

    private List<Optional<OperatorAnnouncement>> listAnswers(List<Endpoint> nodes) {
        return fetchAnnouncements(nodes).values().stream()
                .filter(CallResult.Success.class::isInstance)
                .map(CallResult::getOrThrow)
                .toList();
    }

    private void adoptNewest(List<Optional<OperatorAnnouncement>> answers) {
        answers.stream()
                .flatMap(Optional::stream)
                .filter(announcement -> announcement.serial() > serial)
                .max(Comparator.comparingLong(OperatorAnnouncement::serial))
                .ifPresent(newest -> {
                    serial = newest.serial();
                    announced = newest.operator();
                    announcedRevocations = Set.copyOf(newest.revokedNames());
                    revokedNames.addAll(newest.revokedNames());
                });
    }

    public Set<String> getRevokedNames() {
        return Set.copyOf(revokedNames);
    }

    /** Makes every node refuse the certificates of {@code nodeNames}, and clients forget their addresses. */
    public void revokeNodes(Collection<String> nodeNames) throws InterruptedException {
        revokedNames.addAll(nodeNames);
        publishAnnouncement();
    }

    /** Drops the revocations, once no trusted CA has issued a revoked certificate. */
    void clearRevocations() {
        revokedNames.retainAll(
                session.deployment.nodes().stream().map(NodeSpec::name).toList());
    }

    /** Returns once every ledger node has stored a new announcement, and every reachable node and gateway uses it. */
    public OperatorAnnouncement publishAnnouncement() throws InterruptedException {
        requireCurrentDirectory();
        if (needsNewSerial()) {
            advanceSerial();
        }
        OperatorAnnouncement announcement = signAnnouncement();
        announced = announcement.operator();
        announcedRevocations = getRevokedNames();
        session.reportProgress("Announcing the addresses and certificates of %s; that takes about %d s"
                .formatted(session.organization, PROPAGATION_DELAY.toSeconds()));
        // The operator's nodes come first, so that a revocation protects them even while the ledger is down.
        session.callNodes(listOwnNodes(), AccessMethods.PUT_ANNOUNCEMENT, announcement);
        Path publicFile = session.deployment.directory().resolve(OperatorGenerator.PUBLIC_FILE);
        // The issuer may keep another operator's file in this directory.
        if (Files.exists(publicFile)
                && Json.read(publicFile, OperatorFile.class).key().equals(votingKey.getPublicKey())) {
            if (isUnregistered()) {
                Json.write(publicFile, OperatorFile.of(announcement));
                session.reportProgress("%s is not registered yet; send the updated %s to the issuer"
                        .formatted(session.organization, publicFile));
                return announcement;
            }
            Json.write(publicFile, announcement.operator());
        }
        session.repeatUntilDone("the ledger to store the announcement", () -> submitToLedger(announcement));
        isPublished = true;
        long storedNanos = System.nanoTime();
        session.repeatUntilDone("the announcement to reach", () -> listOutdatedNodes(storedNanos));
        return announcement;
    }

    /**
     * Like {@link #publishAnnouncement}, and also waits for one gateway of every group. During a ledger outage, the operator's
     * first node asks any whole group whether it is still the only one.
     */
    void publishGrowth() throws InterruptedException {
        publishAnnouncement();
        if (!isPublished) {
            return;
        }
        session.repeatUntilDone(
                "one gateway of each group to learn of the new node",
                () -> session.directory.gatewayGroups().stream()
                        .map(NetworkDirectory.GatewayGroup::members)
                        .filter(members -> listAnswers(members).stream()
                                .flatMap(Optional::stream)
                                .noneMatch(announcement -> announcement.serial() >= serial))
                        .map(List::toString)
                        .toList());
    }

    /** The operator's nodes do not answer a new CA, and may hold announcements that the ledger never stored. */
    OperatorAnnouncement signResetAnnouncement() {
        serial = Serials.skipUnstoredSerials(serial);
        advanceSerial();
        return signAnnouncement();
    }

    /** A repetition keeps its serial, because the ledger accepts only a bounded gap after an outage. */
    private boolean needsNewSerial() {
        return !createOperatorRecord().equals(announced)
                || !revokedNames.equals(announcedRevocations)
                || ledgerAnswers.stream()
                        .flatMap(Optional::stream)
                        .anyMatch(stored -> Serials.isConcurrent(stored.serial(), serial));
    }

    private void advanceSerial() {
        serial = Serials.computeNextSerial(serial, session.environment.getWallMillis());
    }

    private OperatorRecord createOperatorRecord() {
        List<String> addresses = listOwnNodes().stream()
                .map(Endpoint::toAddress)
                .limit(OperatorRecord.MAX_SEEDS)
                .toList();
        return new OperatorRecord(
                votingKey.getPublicKey(), session.organization, session.keys.readCaCertificates(), addresses);
    }

    private OperatorAnnouncement signAnnouncement() {
        return OperatorAnnouncement.sign(
                session.directory.parameters().networkId(),
                serial,
                createOperatorRecord(),
                List.copyOf(revokedNames),
                votingKey);
    }

    /** Also requires that the network trusts the CA that issues this directory's certificates. */
    public void requireIssuingDirectory() {
        requireCurrentDirectory();
        if (announced != null
                && !Pem.parseCertificates(announced.caCertificate())
                        .contains(session.keys.readAuthority().getCertificate())) {
            throw new CallFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "%s is a copy from before the end of a CA replacement; use a newer backup, or run 'signonce certificate replace-ca'"
                            .formatted(session.deployment.directory()));
        }
    }

    /** A directory from an old backup would withdraw the newer CA, or omit the newer nodes. */
    void requireCurrentDirectory() {
        if (announced != null
                && !Pem.parseCertificates(session.keys.readCaCertificates())
                        .contains(
                                Pem.parseCertificates(announced.caCertificate()).getLast())) {
            throw new CallFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "%s lacks the newest CA; use a newer backup, or run 'signonce certificate reset-ca'"
                            .formatted(session.deployment.directory()));
        }
        requireAllNodes();
    }

    void requireAllNodes() {
        Set<String> unknownAddresses = new TreeSet<>(announced == null ? List.of() : announced.seedAddresses());
        session.callNodes(listOwnNodes(), GuarantorMethods.GET_ROUTING_TABLE, Empty.INSTANCE).values().stream()
                .filter(CallResult.Success.class::isInstance)
                .map(CallResult::getOrThrow)
                .max(Comparator.comparingLong(RoutingTable::version))
                .ifPresent(table -> unknownAddresses.addAll(table.addresses()));
        session.deployment
                .nodes()
                .forEach(node -> unknownAddresses.remove(node.toEndpoint().toAddress()));
        if (!unknownAddresses.isEmpty()) {
            throw new CallFailedException(
                    ErrorCode.FAILED_PRECONDITION,
                    "%s lacks the nodes at %s; use a newer backup, or run 'signonce node recover NAME HOST:PORT' for each"
                            .formatted(session.deployment.directory(), unknownAddresses));
        }
    }

    private boolean isUnregistered() {
        return session.callNode(
                                session.directory.listLedgerNodes().getFirst(),
                                LedgerMethods.GET_REGISTRY,
                                Empty.INSTANCE)
                        instanceof CallResult.Success<Registry>(Registry registry)
                && registry.joinedOperators().stream()
                        .noneMatch(operator -> operator.key().equals(votingKey.getPublicKey()));
    }

    private List<String> submitToLedger(OperatorAnnouncement announcement) {
        List<Endpoint> primaries = session.directory.ledgerPartitions().stream()
                .map(NetworkDirectory.LedgerPartition::primary)
                .toList();
        List<String> pending = new ArrayList<>();
        for (CallResult<Empty> result : session.callNodes(primaries, AccessMethods.PUT_ANNOUNCEMENT, announcement)
                .values()) {
            if (result instanceof CallResult.Failure<Empty>(ErrorCode code, String message)) {
                if (!code.isRetryable()) {
                    throw new CallFailedException(
                            code,
                            code == ErrorCode.UNAUTHENTICATED
                                    ? "the ledger refuses admin.pem. If it has expired, run 'signonce certificate renew'. If its CA was replaced, use the newer cluster directory, or run 'signonce certificate reset-ca'"
                                    : message);
                }
                pending.add(message);
            }
        }
        return pending;
    }

    /** A node that the administrator cannot reach counts until it has had the time to poll the ledger. */
    private List<String> listOutdatedNodes(long storedNanos) {
        boolean hasDelayElapsed = System.nanoTime() - storedNanos > PROPAGATION_DELAY.toNanos();
        List<Endpoint> nodes = new ArrayList<>(listOwnNodes());
        nodes.addAll(session.directory.listLedgerNodes());
        session.directory.gatewayGroups().forEach(group -> nodes.addAll(group.members()));
        List<String> outdated = new ArrayList<>();
        fetchAnnouncements(nodes).forEach((node, result) -> {
            if (result instanceof CallResult.Failure<?> failure) {
                if (!hasDelayElapsed) {
                    outdated.add(failure.message());
                }
            } else if (result.getOrThrow()
                    .filter(announcement -> announcement.serial() >= serial)
                    .isEmpty()) {
                outdated.add(node.toString());
            } else if (!result.getOrThrow().orElseThrow().revokedNames().containsAll(revokedNames)) {
                throw new CallFailedException(
                        ErrorCode.UNAVAILABLE,
                        "%s has a newer announcement without this one's revocations, from a command in another directory; repeat this command"
                                .formatted(node));
            }
        });
        return outdated;
    }

    private Map<Endpoint, CallResult<Optional<OperatorAnnouncement>>> fetchAnnouncements(List<Endpoint> nodes) {
        Map<Endpoint, CallResult<Optional<OperatorAnnouncement>>> results = new LinkedHashMap<>();
        session.callNodes(nodes, AccessMethods.GET_ANNOUNCEMENTS, Hash.ZERO)
                .forEach((node, result) -> results.put(node, result.map(this::findOwnAnnouncement)));
        return results;
    }

    private Optional<OperatorAnnouncement> findOwnAnnouncement(List<OperatorAnnouncement> announcements) {
        return announcements.stream()
                .filter(announcement -> announcement.getOrganization().equals(session.organization))
                .findFirst();
    }

    private List<Endpoint> listOwnNodes() {
        return session.deployment.listOperatorNodes(session.organization).stream()
                .filter(node -> !revokedNames.contains(node.name()))
                .map(NodeSpec::toEndpoint)
                .toList();
    }
}
