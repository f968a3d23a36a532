package org.signonce.client.receiver;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.client.ledger.RelayRotation;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Adds the revoked voting keys to a {@link CommitteeRegistry}. It asks partition 0 and, while that is silent, the other partitions, the
 * trusted gateways and relays. See journal/decisions/voting-key-revocation.md.
 */
final class RevocationPoller {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    /** With one poll interval of the answering peer, this stays below the 5 s within which a revocation must apply. */
    private static final long MAX_ANSWER_AGE_MILLIS = 4_000;

    /** A short stall of the ledger causes no calls to other organizations. */
    private static final int UNANSWERED_POLLS_BEFORE_RELAYS = 3;

    /** Bounds what a ledger outage costs in a large network. Successive polls continue through the relays. */
    private static final int RELAYS_PER_POLL = 8;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final List<Endpoint> trustedGateways;
    private final GuarantorClient guarantors;
    private final CommitteeRegistry registry;
    private final RelayRotation rotation = new RelayRotation();

    /** When the newest query was sent that the ledger or a trusted gateway has answered. */
    private long answeredQueryMillis = Long.MIN_VALUE;

    private long unansweredPollCount;

    RevocationPoller(
            Environment environment,
            NetworkDirectory directory,
            List<Endpoint> trustedGateways,
            GuarantorClient guarantors,
            CommitteeRegistry registry) {
        this.environment = environment;
        this.directory = directory;
        this.trustedGateways = trustedGateways;
        this.guarantors = guarantors;
        this.registry = registry;
    }

    /** Returns whether the ledger or a trusted gateway has answered since the start. */
    boolean hasAnswer() {
        return answeredQueryMillis != Long.MIN_VALUE;
    }

    /** Returns false after a pause or an isolation, until the next answer. Without trusted gateways, that looks like a ledger outage. */
    boolean isCurrent() {
        return trustedGateways.isEmpty()
                ? hasAnswer()
                : answeredQueryMillis >= environment.getMonotonicMillis() - MAX_ANSWER_AGE_MILLIS;
    }

    void startPolling() {
        environment.schedule(POLL_INTERVAL, this::startPolling);
        if (unansweredPollCount > 0) {
            queryOtherSources();
        }
        if (unansweredPollCount >= UNANSWERED_POLLS_BEFORE_RELAYS) {
            queryRelays();
        }
        unansweredPollCount++;
        queryPartition(LedgerRouting.COORDINATOR_PARTITION, isAnswered -> {
            if (isAnswered) {
                unansweredPollCount = 0;
            } else if (!isCurrent()) {
                queryOtherSources();
            }
        });
    }

    private void queryOtherSources() {
        int otherPartitionCount = directory.ledgerPartitions().size() - 1;
        if (otherPartitionCount > 0) {
            queryPartition(1 + (int) (unansweredPollCount % otherPartitionCount), _ -> {});
        }
        for (Endpoint gateway : trustedGateways) {
            queryTrustedNode(gateway, RevocationMethods.COPY_REVOKED_KEYS, registry::addRevokedKeys, _ -> {});
        }
    }

    private void queryPartition(int partition, Consumer<Boolean> callback) {
        queryTrustedNode(
                directory.ledgerPartitions().get(partition).primary(),
                RevocationMethods.GET_REVOKED_KEYS,
                this::addSignedKeys,
                callback);
    }

    /** Tells {@code callback} whether {@code node} has answered. A node of release 0.4.0 lacks the method, and knows no revocation. */
    private <R> void queryTrustedNode(
            Endpoint node, Method<Empty, R> method, Consumer<R> merger, Consumer<Boolean> callback) {
        long queryMillis = environment.getMonotonicMillis();
        environment.getNetwork().call(node, method, Empty.INSTANCE, CALL_TIMEOUT, result -> {
            boolean isAnswered = switch (result) {
                case CallResult.Success<R>(R answer) -> {
                    merger.accept(answer);
                    yield true;
                }
                case CallResult.Failure<R> failure -> failure.code() == ErrorCode.UNKNOWN_METHOD;
            };
            if (isAnswered) {
                answeredQueryMillis = Math.max(answeredQueryMillis, queryMillis);
            }
            callback.accept(isAnswered);
        });
    }

    /** A relay can replay an old list, so its answer adds keys but does not count for {@link #isCurrent}. */
    private void queryRelays() {
        var sources = RelayRotation.listSources(listDirectoryRelays(), guarantors.getEndpointsByOperator());
        var request = new RelayMethods.Request<>(LedgerRouting.COORDINATOR_PARTITION, Empty.INSTANCE);
        for (RelayRotation.Candidate candidate : rotation.selectCandidates(sources, RELAYS_PER_POLL)) {
            Endpoint relay = candidate.endpoint();
            environment.getNetwork().call(relay, RelayMethods.GET_REVOKED_KEYS, request, CALL_TIMEOUT, result -> {
                if (result instanceof CallResult.Success<RevokedKeys>(RevokedKeys answer)) {
                    addSignedKeys(answer);
                }
            });
        }
    }

    private List<Endpoint> listDirectoryRelays() {
        List<Endpoint> relays = new ArrayList<>();
        directory.watchtowerGroups().forEach(group -> relays.addAll(group.members()));
        directory
                .ledgerPartitions()
                .forEach(nodes -> Optional.ofNullable(nodes.mirror()).ifPresent(relays::add));
        return relays;
    }

    private void addSignedKeys(RevokedKeys answer) {
        List<PublicKey> keys = answer.keys();
        if (!keys.stream().allMatch(registry::isRevoked) && answer.verify(directory.parameters())) {
            registry.addRevokedKeys(keys);
        }
    }
}
