package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;

/**
 * Returns to the account the coins that were signed and have not settled in time. A reversed spend is completed, and
 * other coins are spent to the owner if k operators are clear of them. Two spends of one range could split the votes and
 * strand it, so everything else waits.
 */
final class RangeRecovery {
    private final WalletStore store;
    private final WalletState state;
    private final LockSchedule schedule;
    private final SpendSigner signer;
    private final LedgerReader reader;
    private final CommitteeSelector committees;
    private final CommitteePoller poller;

    /**
     * The overdue coins of one spend.
     *
     * @param spend null for the coins of a lock that a lost log, or another device, has signed
     */
    private record Candidate(@Nullable Spend spend, List<Input> ranges) {}

    private record ProbedCandidate(Candidate candidate, List<RangeProbe> probes) {}

    RangeRecovery(
            WalletStore store,
            LockSchedule schedule,
            SpendSigner signer,
            LedgerReader reader,
            CommitteeSelector committees,
            CommitteePoller poller) {
        this.store = store;
        this.state = store.state;
        this.schedule = schedule;
        this.signer = signer;
        this.reader = reader;
        this.committees = committees;
        this.poller = poller;
    }

    /**
     * Logs the recovery spends, and returns the reversed spends that a gateway has to complete. The ledger is asked after
     * the operators, which leaves a late reversal the least time to race a recovery spend.
     */
    CompletableFuture<List<Spend>> recoverRanges() {
        List<Candidate> candidates = listCandidates();
        List<Spend> spends = new ArrayList<>();
        for (Candidate candidate : candidates) {
            if (candidate.spend() != null) {
                spends.add(candidate.spend());
            }
        }
        return probeCandidates(candidates)
                .thenCompose(probed ->
                        reader.fetchReversedSpends(spends).thenApply(reversed -> applyProbes(probed, reversed)));
    }

    private List<Candidate> listCandidates() {
        long timeMillis = store.clock.ledgerTimeMillis();
        CoinSet assigned = CoinSet.ofSettledCoins(state);
        List<Spend> overdueSpends = new ArrayList<>();
        for (OpenSpend open : state.openSpends.values()) {
            if (!open.isActiveTransfer() && open.isOverdue(schedule, timeMillis)) {
                overdueSpends.add(open.spend());
            } else if (!signer.isRecovery(open.spend())) {
                assigned.addAll(open.spend().inputs());
            }
        }
        List<Candidate> candidates = new ArrayList<>();
        overdueSpends.forEach(
                spend -> candidates.add(new Candidate(spend, assigned.addAll(state.listHeldInputs(spend)))));
        for (HeldLock held : state.locks.values()) {
            if (held.isReady() && schedule.isSpendable(held.lock, timeMillis)) {
                candidates.add(new Candidate(null, assigned.addPrefix(held.id, held.overdueOffset)));
            }
        }
        candidates.removeIf(candidate -> candidate.ranges().isEmpty());
        return candidates;
    }

    private CompletableFuture<List<ProbedCandidate>> probeCandidates(List<Candidate> candidates) {
        Map<Integer, List<Candidate>> candidatesByCommittee = candidates.stream()
                .collect(Collectors.groupingBy(
                        candidate -> state.getLock(candidate.ranges().getFirst())
                                .lock
                                .committeeId(),
                        TreeMap::new,
                        Collectors.toList()));
        List<ProbedCandidate> probed = new ArrayList<>();
        List<CompletableFuture<Void>> queries = new ArrayList<>();
        candidatesByCommittee.forEach((committeeId, group) -> queries.add(poller.probeRanges(
                        committees.getCommittee(committeeId),
                        group.stream()
                                .flatMap(candidate -> candidate.ranges().stream())
                                .toList())
                .thenAccept(probes -> {
                    Iterator<RangeProbe> iterator = probes.iterator();
                    group.forEach(candidate -> probed.add(new ProbedCandidate(
                            candidate,
                            candidate.ranges().stream()
                                    .map(_ -> iterator.next())
                                    .toList())));
                })));
        return Futures.collect(queries).thenApply(_ -> probed);
    }

    private List<Spend> applyProbes(List<ProbedCandidate> probed, Set<Spend> reversedSpends) {
        // An unsettled recovery spend is sent again only if this round derives it again.
        state.openSpends.values().removeIf(open -> signer.isRecovery(open.spend()) && !state.isConsumed(open.spend()));
        List<Spend> spendsToComplete = new ArrayList<>();
        List<WaitingRange> waitingRanges = new ArrayList<>();
        for (ProbedCandidate entry : probed) {
            Spend spend = entry.candidate().spend();
            boolean canSettle = spend != null
                    && entry.candidate().ranges().equals(spend.inputs())
                    && RangeProbe.canCertify(entry.probes(), spend.id());
            if (spend != null && canSettle && reversedSpends.contains(spend)) {
                spendsToComplete.add(spend);
                spend.inputs()
                        .forEach(input ->
                                waitingRanges.add(new WaitingRange(input, WaitingRange.Reason.COMPLETING_REVERSAL)));
            } else {
                for (RangeProbe probe : entry.probes()) {
                    RangeProbe refined = spend == null || canSettle ? probe : probe.excludeSpend(spend.id());
                    waitingRanges.addAll(recoverRange(refined));
                }
            }
        }
        state.waitingRanges = waitingRanges;
        store.saveCheckpoint();
        return spendsToComplete;
    }

    private List<WaitingRange> recoverRange(RangeProbe probe) {
        HeldLock held = state.getLock(probe.range());
        if (!schedule.isSpendable(held.lock, store.clock.ledgerTimeMillis())) {
            return List.of();
        }
        RangeProbe.Plan plan = probe.excludeOverlaps(held.settledRanges)
                .planRecovery(range -> signer.deriveRecovery(range).id());
        plan.recoveries().forEach(signer::createRecovery);
        return plan.waitingRanges();
    }
}
