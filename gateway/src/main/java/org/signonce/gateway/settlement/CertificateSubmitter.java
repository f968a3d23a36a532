package org.signonce.gateway.settlement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.receiver.LedgerTimeBound;
import org.signonce.client.receiver.Receiver;
import org.signonce.gateway.replication.ClaimElection;
import org.signonce.gateway.store.Outbox;
import org.signonce.gateway.store.OutboxEntry;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Counter;
import org.signonce.runtime.rpc.Endpoint;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Submits the certificate outbox to the ledger, oldest entry first, and acknowledges an entry once all its decisions are final. */
public final class CertificateSubmitter implements Outbox.Processor {
    private static final Logger LOGGER = LoggerFactory.getLogger(CertificateSubmitter.class);
    private static final Duration RESUBMISSION_DELAY = Duration.ofSeconds(1);

    /** An entry of this age, on which the ledger answers without a final decision, moves to the end of the outbox. */
    private static final long RENEWAL_AGE_MILLIS = 10_000;

    private final Environment environment;
    private final NetworkId networkId;
    private final ClaimElection claimElection;
    private final Counter claimCounter;
    private final Outbox outbox;
    private final LedgerTimeBound timeBound;
    private final List<PartitionSubmitter> submitters = new ArrayList<>();
    private final Map<Outcome, Counter> decisionCounters = new EnumMap<>(Outcome.class);

    /** {@code ledger} must make one attempt per call. */
    public CertificateSubmitter(
            Environment environment,
            NetworkDirectory directory,
            Endpoint self,
            Receiver receiver,
            LedgerClient ledger,
            Outbox outbox,
            ClaimElection claimElection) {
        this.networkId = directory.parameters().networkId();
        this.claimElection = claimElection;
        this.environment = environment;
        this.outbox = outbox;
        this.timeBound = receiver.getTimeBound();
        // An alert on the increase of a counter misses the first claim unless the series starts at zero.
        this.claimCounter = createDecisionCounter(Outcome.CLAIMED);
        for (int partition = 0; partition < directory.ledgerPartitions().size(); partition++) {
            RelayFinder relays = new RelayFinder(environment, directory, receiver, self, partition);
            BundleRouter router = new BundleRouter(environment, directory.parameters(), ledger, relays, partition);
            submitters.add(
                    new PartitionSubmitter(environment, networkId, router, outbox, partition, this::handleDecisions));
        }
    }

    @Override
    public void processEntry(OutboxEntry entry) {
        submitters.get(entry.getRoute()).addEntry(entry);
    }

    @Override
    public boolean isStalled() {
        return submitters.stream().anyMatch(PartitionSubmitter::isFailing);
    }

    /** Returns whether submitting the same certificate again could never have another outcome. */
    private static boolean isFinal(Outcome outcome) {
        return switch (outcome) {
            case SETTLED, SETTLED_TO_ACCOUNT, RETURNED, CLAIMED, CLAIM_VOIDED -> true;
            case LOCK_RECLAIMED, INVALID_SIGNATURE, INSUFFICIENT_VOTES, LOCK_MISMATCH, RANGE_OUT_OF_BOUNDS -> true;
            // The partition may lag behind the others, or the directory may be wrong.
            case UNKNOWN_COMMITTEE, UNKNOWN_LOCK, UNKNOWN_OPERATOR, WRONG_PARTITION -> false;
            // These answer operations, and say nothing about a certificate.
            case APPLIED,
                    PARTLY_APPLIED,
                    VOIDED,
                    REFUND_DUE,
                    UNAUTHORIZED,
                    INSUFFICIENT_FUNDS,
                    INVALID_TERMS,
                    ALREADY_REGISTERED,
                    LIMIT_EXCEEDED,
                    NOT_SETTLED,
                    IRREVERSIBLE,
                    BOND_FROZEN,
                    NO_RECOVERY_KEY,
                    OWNER_FROZEN,
                    ALREADY_RECOVERED,
                    INVALID_EVIDENCE,
                    ALREADY_EXPIRED,
                    HOLD_CAPTURED,
                    HOLD_CANCELED,
                    HOLD_EXPIRED,
                    NOT_HELD,
                    ALREADY_APPLIED,
                    REFERENCE_REUSED,
                    CAP_EXCEEDED,
                    UNKNOWN_MINTER,
                    CAPTURE_ID_REUSED,
                    REFUND_ID_REUSED -> false;
        };
    }

    private void handleDecisions(OutboxEntry entry, byte[] bundle, List<Decision> decisions) {
        Optional<Outcome> provisional = decisions.stream()
                .map(Decision::outcome)
                .filter(outcome -> !isFinal(outcome))
                .findFirst();
        if (provisional.isEmpty()) {
            countDecisions(entry.getRoute(), bundle, decisions);
            outbox.acknowledge(entry);
        } else {
            environment
                    .getMetrics()
                    .getCounter(
                            "signonce_gateway_resubmissions_total",
                            "Bundles that are submitted again because a decision of the ledger was not final.",
                            "outcome",
                            provisional.get().getExternalName())
                    .increment();
            environment.schedule(RESUBMISSION_DELAY, () -> resubmitEntry(entry, bundle));
        }
    }

    private void resubmitEntry(OutboxEntry entry, byte[] bundle) {
        // The peers of a stalled gateway would take each new entry over, and so multiply it.
        if (!isStalled()
                && environment.getMonotonicMillis() - entry.getStoredAtMillis() >= RENEWAL_AGE_MILLIS
                && outbox.isWritable()) {
            outbox.renewEntry(entry, timeBound.getBoundMillis().orElse(0), bundle);
        } else {
            processEntry(entry);
        }
    }

    /** A hedged payment or a takeover brings several receipts for one certificate. A claim counts once all the same. */
    private void countDecisions(int partition, byte[] bundle, List<Decision> decisions) {
        List<SignedSpend> spends = null;
        List<Hash> claimIds = new ArrayList<>();
        int refusedCount = 0;
        for (int index = 0; index < decisions.size(); index++) {
            Decision decision = decisions.get(index);
            if (decision.outcome() == Outcome.CLAIMED) {
                spends = spends == null ? CertificateBundle.readSpends(new ByteReader(networkId, bundle)) : spends;
                claimIds.add(spends.get(index).id());
            } else {
                decisionCounters
                        .computeIfAbsent(decision.outcome(), this::createDecisionCounter)
                        .increment();
            }
            refusedCount += decision.outcome().isRefusal() ? 1 : 0;
        }
        claimElection.announceClaims(claimIds, claimCounter::increment);
        if (refusedCount > 0) {
            LOGGER.error(
                    "ledger partition {} refused {} certificates of bundle {}",
                    partition,
                    refusedCount,
                    Receipt.hashSubmission(networkId, bundle));
        }
    }

    private Counter createDecisionCounter(Outcome outcome) {
        return environment
                .getMetrics()
                .getCounter(
                        "signonce_gateway_settlements_total",
                        "Certificates with a ledger receipt, by the ledger's decision.",
                        "outcome",
                        outcome.getExternalName());
    }
}
