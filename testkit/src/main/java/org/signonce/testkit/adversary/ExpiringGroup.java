package org.signonce.testkit.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.signonce.checker.history.SenderKind;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.testkit.adversary.TargetTerminal.Purchase;
import org.signonce.testkit.ledger.BlockingLedgerClient;
import org.signonce.testkit.load.WalletKeys;

/**
 * Locks with one fallback time, whose owners try to take back what they spend. They queue every reclaim at once, strand
 * a range in a race, tap on both sides of the accept margin, and show withheld certificates in every batch up to the
 * one after the reclaim. Finally they spend what the reclaim returned.
 */
final class ExpiringGroup {
    private static final int ACTIVE_LOCK_COUNT = 16;
    private static final long LOCK_AMOUNT = 1_000_000;
    private static final long TAP_INTERVAL_MILLIS = 100;
    private static final int MAX_WITHHELD_CERTIFICATES = 256;
    private static final int RECLAIMS_PER_CALL = 4_096;

    private final Attacker attacker;
    private final BlockingLedgerClient ledger;
    private final NetworkParameters parameters;
    private final long fallbackTimeMillis;
    private final long reclaimHeight;
    private final CoinPool pool;
    private final AtomicLong allocatedCount = new AtomicLong();
    /** A lower bound on the ledger's height. */
    private volatile long sealedHeight;

    /** Funds the locks; the {@code passiveLockCount} additional ones are only reclaimed. */
    ExpiringGroup(Attacker attacker, long fallbackTimeMillis, int passiveLockCount) throws InterruptedException {
        this.attacker = attacker;
        this.ledger = attacker.getContext().getLedger();
        this.parameters = attacker.getParameters();
        this.fallbackTimeMillis = fallbackTimeMillis;
        this.reclaimHeight = parameters.getFirstHeightAtOrAfter(fallbackTimeMillis);
        WalletKeys owners = attacker.createOwnerKeys(ACTIVE_LOCK_COUNT + Math.min(passiveLockCount, 1_024));
        this.pool = CoinPool.fundLocks(
                attacker,
                new CoinPool.Order(owners, ACTIVE_LOCK_COUNT + passiveLockCount, 1, LOCK_AMOUNT, fallbackTimeMillis));
        this.sealedHeight = ledger.fetchSealedHeight();
    }

    void runUntilReclaimed() throws InterruptedException {
        attacker.getContext()
                .runTasks(List.of(
                        this::queueReclaims,
                        this::raceForRanges,
                        this::tapUntilReclaimed,
                        this::showWithheldCertificates));
        ledger.awaitConfirmed(0, reclaimHeight);
        spendReclaimedFunds();
        attacker.addCount("fallback.expired_locks", pool.getGroupCount());
    }

    private Coins allocateCoins() {
        long allocation = allocatedCount.getAndIncrement();
        long offset = allocation / ACTIVE_LOCK_COUNT * CoinPool.RANGE_AMOUNT;
        return pool.getCoins((int) (allocation % ACTIVE_LOCK_COUNT), offset);
    }

    private void queueReclaims() throws InterruptedException {
        for (int start = 0; start < pool.getGroupCount(); start += RECLAIMS_PER_CALL) {
            List<SignedOperation> reclaims = IntStream.range(
                            start, Math.min(pool.getGroupCount(), start + RECLAIMS_PER_CALL))
                    .mapToObj(index -> pool.getCoins(index, 0))
                    .map(coins -> ledger.signOperation(
                            new Operation.Reclaim(
                                    coins.getCommitteeId(),
                                    coins.locks().getFirst().lock().computeId(coins.networkId())),
                            coins.ownerKey()))
                    .toList();
            List<Decision> decisions = ledger.submitOperations(reclaims);
            // A partition may be one batch ahead of the newest sealed one.
            boolean isQueuedInAdvance = ledger.fetchSealedHeight() + 2 <= reclaimHeight;
            for (int index = 0; index < reclaims.size(); index++) {
                SignedOperation reclaim = reclaims.get(index);
                attacker.getHistory()
                        .recordReclaimReceipt(
                                reclaim.signer().encode(),
                                ((Operation.Reclaim) reclaim.operation())
                                        .lockId()
                                        .encode(),
                                isQueuedInAdvance
                                        ? reclaimHeight
                                        : decisions.get(index).height());
            }
        }
    }

    /** Gives each guarantor its own spend of one range of each lock, so that none can reach a quorum. */
    private void raceForRanges() throws InterruptedException {
        List<CertificateBuilder> builders = new ArrayList<>();
        for (int index = 0; index < ACTIVE_LOCK_COUNT; index++) {
            Coins coins = allocateCoins();
            attacker.getHonestMembers(coins.getCommitteeId()).stream()
                    .forEach(member -> builders.add(attacker.createBuilder(coins, MemberSet.of(member))));
        }
        attacker.getVoteCollector().collectVotes(builders);
        attacker.addCount("fallback.stranded_ranges", ACTIVE_LOCK_COUNT);
    }

    /** Runs on wall time, so it goes on while the ledger stalls. */
    private void tapUntilReclaimed() throws InterruptedException {
        while (sealedHeight <= reclaimHeight) {
            boolean isInsideMargin =
                    parameters.getBatchTimeMillis(sealedHeight) + parameters.acceptMarginMillis() >= fallbackTimeMillis;
            Purchase purchase = attacker.getTerminal().beginPurchase(allocateCoins());
            TapResult result =
                    attacker.getTerminal().runTap(purchase, isInsideMargin ? SenderKind.INVALID : SenderKind.CHEATING);
            attacker.addCount(
                    "fallback.tap.%s_margin.%s"
                            .formatted(
                                    isInsideMargin ? "inside" : "before",
                                    result.status().name().toLowerCase(Locale.ROOT)),
                    1);
            Thread.sleep(TAP_INTERVAL_MILLIS);
        }
    }

    private void showWithheldCertificates() throws InterruptedException {
        long batchCount = Math.clamp(reclaimHeight + 2 - sealedHeight, 1, MAX_WITHHELD_CERTIFICATES);
        List<CertificateBuilder> builders = LongStream.range(0, batchCount)
                .mapToObj(_ ->
                        attacker.createResponsiveBuilder(attacker.getTerminal().signPayment(allocateCoins())))
                .toList();
        attacker.getVoteCollector().collectVotes(builders);
        for (int index = 0; index < builders.size(); index++) {
            long height = reclaimHeight + 2 - builders.size() + index;
            if (height > sealedHeight) {
                ledger.awaitSealed(0, height);
                sealedHeight = height;
            }
            // Half of them arrive at the end of the batch, where they race with its seal.
            Thread.sleep(attacker.getRandom().nextBoolean() ? 0 : parameters.batchIntervalMillis() * 9 / 10);
            if (builders.get(index).hasQuorum()) {
                attacker.submitToLedger(List.of(builders.get(index)));
            }
        }
    }

    /** Moves an amount that only the reclaim can have put in each owner's account. */
    private void spendReclaimedFunds() throws InterruptedException {
        var transfer =
                new Operation.Transfer(attacker.getTerminal().getCredential().merchant(), LOCK_AMOUNT / 2);
        List<SignedOperation> transfers = IntStream.range(0, ACTIVE_LOCK_COUNT)
                .mapToObj(index ->
                        ledger.signOperation(transfer, pool.getCoins(index, 0).ownerKey()))
                .toList();
        for (Decision decision : ledger.submitOperations(transfers)) {
            attacker.addCount(
                    "fallback.reclaimed_funds." + (decision.outcome().isRefusal() ? "unavailable" : "spent"), 1);
        }
    }
}
