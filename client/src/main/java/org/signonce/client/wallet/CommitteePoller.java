package org.signonce.client.wallet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.protocol.Committee;
import org.signonce.protocol.PartitionKey;
import org.signonce.protocol.api.guarantor.OffsetRequest;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.AnnouncementTable;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;

/** Sends a wallet's read-only questions to all unconvicted members of a committee. */
final class CommitteePoller {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** How long the other members may take once k have answered. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(1);

    private final Environment environment;
    private final NetworkDirectory directory;
    private final GuarantorClient guarantors;
    private final WalletStore store;
    private final WalletState state;
    private final CommitteeSelector committees;
    private CompletableFuture<?> lastRecheck = CompletableFuture.completedFuture(null);

    CommitteePoller(
            Environment environment,
            NetworkDirectory directory,
            SigningKey ownerKey,
            WalletStore store,
            CommitteeSelector committees) {
        this.environment = environment;
        this.directory = directory;
        this.guarantors = new GuarantorClient(environment, directory);
        this.store = store;
        this.state = store.state;
        this.committees = committees;
        committees.restoreSilentIds(state.committeePenalties);
        guarantors.setOwner(
                ownerKey, lockId -> Optional.ofNullable(state.locks.get(lockId)).map(held -> held.lock));
    }

    /** Learns the operators' current addresses and CAs from a ledger partition. Never fails. */
    CompletableFuture<Void> fetchAnnouncements(int partition) {
        CompletableFuture<Void> fetched = new CompletableFuture<>();
        guarantors
                .getAnnouncements()
                .fetchAnnouncements(
                        directory.ledgerPartitions().get(partition).primary(), () -> fetched.complete(null));
        return fetched;
    }

    AnnouncementTable getAnnouncements() {
        return guarantors.getAnnouncements();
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

    /** Returns whether k members serve the shard of {@code owner}. */
    CompletableFuture<Boolean> checkQuorum(Committee committee, PublicKey owner) {
        long partitionKey = PartitionKey.compute(state.networkId, committee.id(), owner);
        return askMembers(committee, _ -> Duration.ZERO, operator -> askOffsets(operator, partitionKey, List.of()))
                .thenApply(results -> recordAnswers(committee, owner, results).size() >= committee.threshold());
    }

    /** Runs in the background, so that a committee that stays down delays nothing. */
    void recheckSilentCommittees() {
        if (lastRecheck.isDone()) {
            lastRecheck = Futures.collect(committees.listSilentCommittees().stream()
                    .map(committee -> checkQuorum(committee, state.owner))
                    .toList());
        }
    }

    /** Returns the offsets of {@code locks} from each member that answers. */
    CompletableFuture<List<List<Long>>> fetchOffsets(Committee committee, List<HeldLock> locks) {
        List<Hash> lockIds = locks.stream().map(held -> held.id).toList();
        Predicate<List<Long>> isKnown = report ->
                IntStream.range(0, locks.size()).allMatch(index -> report.get(index) <= locks.get(index).nextOffset);
        long partitionKey = PartitionKey.compute(state.networkId, committee.id(), state.owner);
        // If k members have no record above the wallet's offsets, no spend there is certified, so no slow member
        // matters.
        return this.<List<Long>>askMembers(
                        committee,
                        reports -> reports.stream().allMatch(isKnown) ? Duration.ZERO : GRACE_PERIOD,
                        operator -> askOffsets(operator, partitionKey, lockIds))
                .thenApply(results -> recordAnswers(committee, state.owner, results));
    }

    /** Returns the answers. Payments avoid a committee whose shard of the wallet's own key has no quorum. */
    private <R> List<R> recordAnswers(Committee committee, PublicKey owner, List<Optional<R>> results) {
        List<R> answers = listValues(results);
        if (owner.equals(state.owner)
                && committees.recordQuorum(committee.id(), answers.size() >= committee.threshold())) {
            state.committeePenalties = committees.computePenalties();
            store.saveCheckpoint();
        }
        return answers;
    }

    private CompletableFuture<CallResult<List<Long>>> askOffsets(
            PublicKey operator, long partitionKey, List<Hash> lockIds) {
        return Futures.capture(callback ->
                guarantors.getOffsets(operator, new OffsetRequest(partitionKey, lockIds), TIMEOUT, callback));
    }

    /** Completes when every member has answered or failed, or {@code gracePeriod} after k have answered. */
    private <R> CompletableFuture<List<Optional<R>>> askMembers(
            Committee committee,
            Function<List<R>, Duration> gracePeriod,
            Function<PublicKey, CompletableFuture<CallResult<R>>> question) {
        List<Optional<R>> results = new ArrayList<>();
        List<CompletableFuture<Void>> calls = new ArrayList<>();
        CompletableFuture<Void> gracePeriodEnd = new CompletableFuture<>();
        for (PublicKey operator : committees.listUnconvictedOperators(committee)) {
            int index = results.size();
            results.add(Optional.empty());
            calls.add(question.apply(operator).thenAccept(result -> {
                if (result instanceof CallResult.Success<R>(R value)) {
                    results.set(index, Optional.of(value));
                    if (listValues(results).size() == committee.threshold()) {
                        environment.schedule(
                                gracePeriod.apply(listValues(results)), () -> gracePeriodEnd.complete(null));
                    }
                }
            }));
        }
        return CompletableFuture.anyOf(Futures.collect(calls), gracePeriodEnd).thenApply(_ -> List.copyOf(results));
    }

    private static <R> List<R> listValues(List<Optional<R>> results) {
        return results.stream().flatMap(Optional::stream).toList();
    }
}
