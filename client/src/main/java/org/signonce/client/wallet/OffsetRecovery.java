package org.signonce.client.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.signonce.client.Futures;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.api.guarantor.OffsetRequest;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/**
 * Finds how far a lock that the wallet did not create is signed. It takes the second-highest offset that the lock's
 * guarantors report, so one liar cannot make the wallet skip funds. With fewer than n - k + 2 honest answers the
 * offset may miss a certified spend; payments of that range are then refused until the ledger shows the spend.
 */
final class OffsetRecovery {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Environment environment;
    private final GuarantorClient guarantors;
    private final WalletStore store;
    private final SpendSigner signer;
    private final CommitteeSelector committees;

    OffsetRecovery(
            Environment environment,
            NetworkDirectory directory,
            WalletStore store,
            SpendSigner signer,
            CommitteeSelector committees) {
        this.environment = environment;
        this.guarantors = new GuarantorClient(environment, directory);
        this.store = store;
        this.signer = signer;
        this.committees = committees;
    }

    void addOperators(Registry registry) {
        for (OperatorRecord operator : registry.joinedOperators()) {
            try {
                guarantors.addJoinedOperator(operator);
            } catch (IllegalArgumentException _) {
                // An operator with a malformed registration counts as unreachable.
            }
        }
    }

    /** A lock whose committee has no reachable quorum stays pending until a later call. */
    CompletableFuture<Void> recoverOffsets() {
        List<HeldLock> unknown = store.state.locks.values().stream()
                .filter(held -> !held.offsetKnown)
                .toList();
        List<CompletableFuture<Void>> queries = new ArrayList<>();
        for (List<HeldLock> locks : InputSelector.groupByCommittee(unknown)) {
            for (int start = 0; start < locks.size(); start += OffsetRequest.MAX_LOCKS) {
                queries.add(
                        queryCommittee(locks.subList(start, Math.min(locks.size(), start + OffsetRequest.MAX_LOCKS))));
            }
        }
        return Futures.collect(queries).thenAccept(_ -> {});
    }

    private CompletableFuture<Void> queryCommittee(List<HeldLock> locks) {
        Committee committee = committees.getCommittee(locks.getFirst().lock.committeeId());
        OffsetRequest request = new OffsetRequest(
                PartitionKey.compute(store.state.networkId, committee.id(), store.state.owner),
                locks.stream().map(held -> held.id).toList());
        var replies = committee.operators().stream()
                .map(operator -> Futures.<CallResult<List<Long>>>capture(
                        callback -> guarantors.getOffsets(operator, request, TIMEOUT, callback)))
                .toList();
        return Futures.collect(replies).thenAccept(results -> {
            List<List<Long>> reports = results.stream()
                    .filter(result -> result instanceof CallResult.Success)
                    .map(CallResult::getOrThrow)
                    .toList();
            if (reports.size() >= committee.threshold()) {
                applyReports(locks, reports);
            }
        });
    }

    private void applyReports(List<HeldLock> locks, List<List<Long>> reports) {
        for (int index = 0; index < locks.size(); index++) {
            int lockIndex = index;
            List<Long> offsets = reports.stream()
                    .map(report -> report.get(lockIndex))
                    .sorted(Comparator.reverseOrder())
                    .toList();
            HeldLock held = locks.get(index);
            held.advanceTo(offsets.get(Math.min(1, offsets.size() - 1)));
            held.offsetKnown = true;
            trackGaps(held);
        }
        store.saveCheckpoint();
    }

    /** Tracks each unsettled range below the offset as a payment, so that maintenance recovers it if it stays so. */
    private void trackGaps(HeldLock held) {
        IntervalSet settled = held.settledRanges;
        for (int index = 0; index <= settled.getIntervalCount(); index++) {
            long start = index == 0 ? 0 : settled.getEnd(index - 1);
            long end = index == settled.getIntervalCount() ? held.nextOffset : settled.getStart(index);
            if (start < end) {
                signer.createPayment(
                        List.of(new Input(held.id, start, end - start)),
                        new Payee.Account(store.state.owner),
                        PaymentId.createRandom(0, environment.getRandom()));
            }
        }
    }
}
