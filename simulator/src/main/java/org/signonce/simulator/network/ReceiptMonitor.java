package org.signonce.simulator.network;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.protocol.BatchHeader;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.CoinRelease;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Receipt;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.simulated.Message;

/** Checks every receipt and header that leaves the ledger: decisions are final, and no range is paid twice. */
final class ReceiptMonitor {
    private static final Set<Outcome> SPENDING_OUTCOMES =
            Set.of(Outcome.SETTLED, Outcome.SETTLED_TO_ACCOUNT, Outcome.RETURNED);

    /** The decision on a certificate, and the time of its first receipt. */
    record DecidedSpend(Spend spend, Decision decision, long timeNanos) {}

    private final Testbed testbed;
    private final VoteMonitor votes;
    private final Map<Hash, DecidedSpend> decidedSpends = new LinkedHashMap<>();
    private final Map<Hash, Set<Set<PublicKey>>> voterSetsBySpendId = new HashMap<>();
    private final Map<Hash, Decision> operationDecisions = new HashMap<>();
    private final Map<PublicKey, List<DecidedSpend>> paidSpendsByOwner = new HashMap<>();
    private final Map<Long, BatchHeader> headers = new HashMap<>();
    private final Set<Hash> reversedSpendIds = new HashSet<>();
    private final Set<Input> submittedRanges = new HashSet<>();
    private final Set<Input> consumedRanges = new HashSet<>();
    private long sealedHeight;

    ReceiptMonitor(Testbed testbed, VoteMonitor votes) {
        this.testbed = testbed;
        this.votes = votes;
        testbed.simulation.getNetwork().addObserver(this::observeMessage);
    }

    Collection<DecidedSpend> getDecidedSpends() {
        return decidedSpends.values();
    }

    /** Returns whether the ledger holds the reversal of {@code spend}, and its certificate or release. */
    boolean isReturned(Spend spend) {
        return (isDecided(spend) || consumedRanges.containsAll(spend.inputs()))
                && reversedSpendIds.contains(spend.id());
    }

    boolean isReversed(Hash spendId) {
        return reversedSpendIds.contains(spendId);
    }

    boolean isDecided(Spend spend) {
        return decidedSpends.containsKey(spend.id());
    }

    /** Returns the certificates that consumed coins of {@code spend}, other than its own. */
    List<DecidedSpend> listPaidConflicts(Spend spend) {
        return paidSpendsByOwner.getOrDefault(spend.owner(), List.of()).stream()
                .filter(paid -> paid.spend().conflictsWith(spend))
                .toList();
    }

    /** Returns the voters of each distinct certificate of {@code spend} that has a receipt. */
    List<Set<PublicKey>> listVoterSets(Spend spend) {
        return List.copyOf(voterSetsBySpendId.getOrDefault(spend.id(), Set.of()));
    }

    /** Returns the highest height of any header seen so far. */
    long getSealedHeight() {
        return sealedHeight;
    }

    private void observeReleases(Message message) {
        Optional<Receipt> receipt = message.findResponse(LedgerMethods.SUBMIT_RELEASES);
        try {
            List<CoinRelease> releases = CoinRelease.LIST_CODEC.decode(
                    testbed.networkId, message.decodeRequest(LedgerMethods.SUBMIT_RELEASES));
            for (int index = 0; index < releases.size(); index++) {
                submittedRanges.add(releases.get(index).getRange());
                if (receipt.isPresent() && receipt.get().decisions().get(index).outcome() == Outcome.APPLIED) {
                    consumedRanges.add(releases.get(index).getRange());
                }
            }
        } catch (DecodeException exception) {
            testbed.require(receipt.isEmpty(), () -> "a malformed release has a receipt: " + exception.getMessage());
        }
    }

    private void observeMessage(Message message) {
        if (message.hasMethod(LedgerMethods.SUBMIT_RELEASES)) {
            observeReleases(message);
        }
        message.findResponse(LedgerMethods.SUBMIT_CERTIFICATES)
                .ifPresent(receipt ->
                        checkCertificates(message.decodeRequest(LedgerMethods.SUBMIT_CERTIFICATES), receipt));
        message.findResponse(LedgerMethods.SUBMIT_OPERATIONS)
                .ifPresent(receipt -> checkOperations(message.decodeRequest(LedgerMethods.SUBMIT_OPERATIONS), receipt));
        // A ledger that crashes after logging a reversal sends no receipt for it, but proves it later.
        message.findResponse(LedgerMethods.PROVE_REVERSALS)
                .ifPresent(signed ->
                        addReversals(message.decodeRequest(LedgerMethods.PROVE_REVERSALS), signed.statuses()));
        message.findResponse(LedgerMethods.GET_STATUS)
                .ifPresent(status -> checkHeader(status.sealedHeader().header()));
        message.findResponse(LedgerMethods.GET_BATCH)
                .ifPresent(batch -> checkHeader(batch.header().header()));
    }

    private void addReversals(List<Spend> spends, List<SpendStatus> statuses) {
        for (int index = 0; index < spends.size(); index++) {
            if (statuses.get(index).reversal() != null) {
                reversedSpendIds.add(spends.get(index).id());
            }
        }
    }

    private void checkHeader(BatchHeader header) {
        BatchHeader earlier = headers.putIfAbsent(header.height(), header);
        testbed.require(
                earlier == null || earlier.equals(header),
                () -> "the ledger signed %s and %s".formatted(earlier, header));
        sealedHeight = Math.max(sealedHeight, header.height());
        double elapsedIntervals =
                (double) testbed.simulation.getNowNanos() / 1e6 / NetworkScenario.BATCH_INTERVAL_MILLIS;
        testbed.require(
                (double) header.height() <= elapsedIntervals * 1.05 + 1,
                () -> "ledger time jumped to height " + header.height());
    }

    private void checkOperations(byte[] submission, Receipt receipt) {
        List<SignedOperation> operations = SignedOperation.LIST_CODEC.decode(testbed.networkId, submission);
        for (int index = 0; index < operations.size(); index++) {
            Decision decision = receipt.decisions().get(index);
            if (!decision.outcome().isRefusal()) {
                SignedOperation operation = operations.get(index);
                if (operation.operation() instanceof Operation.Reversal reverse) {
                    reversedSpendIds.add(reverse.spend().id());
                }
                Decision earlier = operationDecisions.putIfAbsent(operation.id(), decision);
                testbed.require(
                        earlier == null || earlier.equals(decision),
                        () -> "P3: %s was decided as %s and as %s".formatted(operation.operation(), earlier, decision));
            }
        }
    }

    private void checkCertificates(byte[] submission, Receipt receipt) {
        List<Certificate> certificates =
                CertificateBundle.CODEC.decode(testbed.networkId, submission).certificates();
        for (int index = 0; index < certificates.size(); index++) {
            Decision decision = receipt.decisions().get(index);
            Spend spend = certificates.get(index).spend();
            if (decision.outcome().isRefusal()) {
                testbed.counters.increment("certificate", decision.outcome());
                continue;
            }
            voterSetsBySpendId
                    .computeIfAbsent(spend.id(), _ -> new LinkedHashSet<>())
                    .add(certificates.get(index).votes().stream()
                            .map(Vote::operator)
                            .collect(Collectors.toCollection(LinkedHashSet::new)));
            DecidedSpend decided = new DecidedSpend(spend, decision, testbed.simulation.getNowNanos());
            DecidedSpend earlier = decidedSpends.putIfAbsent(spend.id(), decided);
            if (earlier == null) {
                checkFirstDecision(decided);
                if (!testbed.canLedgerFail() || testbed.areFaultsSequential) {
                    certificates
                            .get(index)
                            .votes()
                            .forEach(vote -> votes.evidenceDeadlines.addShownVote(vote.operator(), spend, null));
                }
            } else {
                testbed.require(
                        earlier.decision().equals(decision),
                        () -> "P3: spend %s was decided as %s and as %s"
                                .formatted(spend.id(), earlier.decision(), decision));
            }
        }
    }

    private void checkFirstDecision(DecidedSpend decided) {
        Spend spend = decided.spend();
        Outcome outcome = decided.decision().outcome();
        testbed.counters.increment("certificate", outcome);
        testbed.require(
                votes.countVoters(spend) >= testbed.scenario.operators().threshold(),
                () -> "the ledger took spend %s, which has no quorum".formatted(spend.id()));
        if (!SPENDING_OUTCOMES.contains(outcome)) {
            testbed.require(
                    testbed.scenario.operators().allowsDoubleCertificates(spend.committeeId())
                            || (outcome == Outcome.CLAIM_VOIDED
                                    && spend.inputs().stream()
                                            .anyMatch(input ->
                                                    submittedRanges.stream().anyMatch(input::overlaps))),
                    () -> "P2: spend %s is a second certificate, with too few equivocators".formatted(spend.id()));
            return;
        }
        List<DecidedSpend> conflicts = listPaidConflicts(spend);
        testbed.require(
                conflicts.isEmpty(),
                () -> "the ledger paid the conflicting spends %s and %s"
                        .formatted(conflicts.getFirst().spend().id(), spend.id()));
        paidSpendsByOwner.computeIfAbsent(spend.owner(), _ -> new ArrayList<>()).add(decided);
    }
}
