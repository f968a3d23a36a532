package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.signonce.ledger.history.DataNotLoaded;
import org.signonce.ledger.store.HistoryLoader;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.ClosedLock;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockReference;
import org.signonce.protocol.api.ledger.SettlementFeedMethods;
import org.signonce.protocol.api.ledger.SettlementFeedPage;
import org.signonce.protocol.api.ledger.SettlementFeedQuery;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/**
 * Fills and serves the {@link SettlementFeed}. Each vote tree gets one receipt for all its signers, and each closed lock is
 * looked up once for all operators, so the work for a transfer does not depend on the size of its committee.
 */
public final class SettlementFeedService {
    /** A guarantor closes a lock only when its last record is a minute old. */
    private static final long CLOSURE_DELAY_MILLIS = 60_000;

    private static final Duration CLOSURE_POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration CLOSURE_STEP_INTERVAL = Duration.ofMillis(10);
    private static final int CLOSURES_PER_STEP = 256;
    private static final int MAX_PENDING_CLOSURES = 1 << 18;

    /** A lock has its numbers once the batch {@code height} is sealed. */
    private record Closure(long dueMillis, long height, LockReference lock) {}

    private final Environment environment;
    private final Partition partition;
    private final QueryScheduler scheduler;
    private final HistoryLoader loader;
    private final SettlementFeed feed;
    private final ReceiptPublisher receipts;
    private final ArrayDeque<Closure> pendingClosures = new ArrayDeque<>();

    public SettlementFeedService(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
        scheduler = partition.createQueryScheduler();
        loader = partition.createLoader(scheduler);
        feed = new SettlementFeed(environment.getRandom().nextLong(1, Long.MAX_VALUE / 2));
        receipts = new ReceiptPublisher(environment, partition, feed);
    }

    public void register() {
        environment.getNetwork().register(SettlementFeedMethods.READ_SETTLEMENT_FEED, (caller, query, responder) -> {
            if (partition.admitUncommitted(responder)) {
                scheduler.submitQuery(caller, responder, onFinished -> {
                    responder.respond(readPage(query));
                    onFinished.run();
                });
            }
        });
        publishClosures();
    }

    /** Adds the receipts for {@code certificates}, which have just been applied, once their effects are committed. */
    void addCertificates(List<Certificate> certificates, List<Decision> decisions) {
        List<Certificate> gapless = new ArrayList<>(certificates.size());
        List<Certificate> aboveGaps = new ArrayList<>();
        for (int index = 0; index < certificates.size(); index++) {
            Certificate certificate = certificates.get(index);
            if (!decisions.get(index).outcome().isRefusal()) {
                (checkInputs(certificate.spend()) ? gapless : aboveGaps).add(certificate);
            }
        }
        receipts.publishReceipts(gapless);
        receipts.deferReceipts(aboveGaps);
    }

    /** Queues the closed locks of {@code spend}, and returns whether its locks are spent from 0 to the end of its inputs. */
    private boolean checkInputs(Spend spend) {
        boolean isPrefixSpent = true;
        for (Input input : spend.inputs()) {
            long spentEnd = partition.getView().getSpentPrefixEnd(input.lockId());
            isPrefixSpent &= spentEnd >= input.end();
            if (spentEnd == Long.MAX_VALUE && pendingClosures.size() < MAX_PENDING_CLOSURES) {
                pendingClosures.add(new Closure(
                        environment.getMonotonicMillis() + CLOSURE_DELAY_MILLIS,
                        partition.getState().getClosedHeight() + 1,
                        new LockReference(
                                spend.partitionKey(),
                                input.lockId().word0(),
                                input.lockId().word1())));
            }
        }
        return isPrefixSpent;
    }

    private void publishClosures() {
        List<LockReference> locks = new ArrayList<>();
        while (locks.size() < CLOSURES_PER_STEP && !pendingClosures.isEmpty() && isDue(pendingClosures.element())) {
            locks.add(pendingClosures.remove().lock);
        }
        Duration delay = locks.size() == CLOSURES_PER_STEP ? CLOSURE_STEP_INTERVAL : CLOSURE_POLL_INTERVAL;
        if (locks.isEmpty()) {
            environment.schedule(delay, this::publishClosures);
            return;
        }
        loader.<List<ClosedLock>>query(
                () -> new CallResult.Success<>(DataNotLoaded.mapEach(
                        locks,
                        lock -> new ClosedLock(
                                lock, partition.getView().getLocks().getClosedLockNumbers(lock)))),
                result -> partition.getLog().awaitCommitted(() -> {
                    if (result instanceof CallResult.Success<List<ClosedLock>>(List<ClosedLock> closedLocks)) {
                        closedLocks.stream()
                                .filter(closed -> !closed.lockNumbers().isEmpty())
                                .forEach(closed -> feed.addClosedLock(environment.getMonotonicMillis(), closed));
                    }
                    environment.schedule(delay, this::publishClosures);
                }));
    }

    private boolean isDue(Closure closure) {
        return closure.dueMillis <= environment.getMonotonicMillis()
                && closure.height <= partition.getView().getArchive().getSealedHeight();
    }

    private SettlementFeedPage readPage(SettlementFeedQuery query) {
        Set<Integer> committeeIds = partition.getView().getRegistry().getCommitteesById().values().stream()
                .filter(committee -> committee.operators().contains(query.operator()))
                .map(Committee::id)
                .collect(Collectors.toSet());
        return feed.readPage(environment.getMonotonicMillis(), committeeIds, query.keys(), query.cursor());
    }
}
