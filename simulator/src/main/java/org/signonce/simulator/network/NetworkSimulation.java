package org.signonce.simulator.network;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;

/**
 * One run of a whole network: wallets, terminals, gateways, guarantors, ledger and watchtowers, with a cheating owner,
 * corrupted requests, perhaps a dishonest operator, and random faults. Monitors check each message as it is sent. After
 * the faults end, payments must work again and the ledger must match the terminals' decisions.
 */
public final class NetworkSimulation {
    private static final long BOND_AMOUNT = 10_000_000;
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);

    /** Covers a lock that is stranded just after its creation, and the claim window after that. */
    private static final Duration SETTLEMENT_TIMEOUT = Duration.ofMinutes(4);

    private final Testbed testbed;
    private final Servers servers;
    private final BlockingLedger blockingLedger;
    private final LedgerMonitor ledgerMonitor;
    private final ReturnMonitor returns;
    private final List<Checkout> checkouts;
    private final List<Shopper> shoppers;
    private final Cheater cheater;
    private final Audit audit;

    private NetworkSimulation(long seed) {
        testbed = new Testbed(seed, Scenario::draw);
        servers = new Servers(testbed);
        blockingLedger = new BlockingLedger(testbed);
        VoteMonitor votes = new VoteMonitor(testbed);
        ledgerMonitor = new LedgerMonitor(testbed, votes);
        returns = new ReturnMonitor(testbed, votes, ledgerMonitor);
        checkouts = IntStream.range(0, 2)
                .mapToObj(index -> new Checkout(testbed, votes, index, this::recordFailedTap))
                .toList();
        shoppers = IntStream.range(0, 3)
                .mapToObj(index -> new Shopper(testbed, index))
                .toList();
        cheater = new Cheater(testbed, checkouts);
        audit = new Audit(testbed, blockingLedger, votes, ledgerMonitor, checkouts);
    }

    /** Runs one seed and returns its counters, or throws an error that names the violation and the seed. */
    public static Map<String, Long> runSeed(long seed) {
        return runModified(seed, _ -> {});
    }

    /** Like {@link #runSeed}, but first lets {@code modification} add observers or defects. */
    public static Map<String, Long> runModified(long seed, Consumer<Testbed> modification) {
        NetworkSimulation run = new NetworkSimulation(seed);
        modification.accept(run.testbed);
        try {
            run.runPhases();
        } catch (AssertionError failure) {
            throw new AssertionError(
                    "%s%n    in %s%n    after the faults (time_ms:kind:host) %s"
                            .formatted(failure.getMessage(), run.testbed.scenario, run.testbed.faultHistory),
                    failure);
        }
        return run.testbed.counters.toMap();
    }

    private void runPhases() {
        servers.start();
        fundAccounts();
        long firstFundedHeight = ledgerMonitor.getSealedHeight();
        runTraffic();
        checkRecovery();
        returns.awaitDeadlines();
        checkSettlement();
        audit.checkBatches(firstFundedHeight);
        testbed.counters.add("events", testbed.simulation.getEventCount());
        testbed.counters.add("simulated_seconds", testbed.simulation.getNowNanos() / 1_000_000_000);
        testbed.counters.add("trace_checksum", testbed.simulation.getTraceHash() >>> 40);
    }

    private void fundAccounts() {
        PublicKey reversalKey = testbed.acquirerSecrets.reversalKey().getPublicKey();
        for (Checkout checkout : checkouts) {
            blockingLedger.submitOperation(new Operation.RegisterReversalKey(reversalKey), checkout.merchantKey);
        }
        blockingLedger.issueFunds(testbed.issuerKey.getPublicKey(), BOND_AMOUNT);
        blockingLedger.submitOperation(
                new Operation.PostBond(testbed.operatorKeys.getFirst().getPublicKey(), BOND_AMOUNT), testbed.issuerKey);
        shoppers.forEach(shopper -> blockingLedger.issueFunds(shopper.getKey(), Shopper.INITIAL_FUNDS));
        blockingLedger.issueFunds(cheater.getKey(), Cheater.INITIAL_FUNDS);
        cheater.fundLocks(blockingLedger);
    }

    private void runTraffic() {
        Runnable startTap = () -> testbed.drawElement(shoppers).payAt(testbed.drawElement(checkouts));
        FaultInjector faults = new FaultInjector(testbed, servers, startTap);
        faults.start();
        new RequestFuzzer(testbed).start();
        testbed.repeatDuringTraffic(150, startTap);
        testbed.repeatDuringTraffic(3_000, () -> testbed.drawElement(shoppers).sendTo(testbed.drawElement(shoppers)));
        testbed.repeatDuringTraffic(2_000, () -> testbed.drawElement(checkouts).refundSale());
        testbed.repeatDuringTraffic(400, cheater::attemptFraud);
        testbed.simulation.runFor(Duration.ofMillis(Scenario.TRAFFIC_MILLIS));
        testbed.simulation.runUntil(() -> !testbed.faultHistory.hasActiveFault(), SETTLEMENT_TIMEOUT);
    }

    private void recordFailedTap(Payment payment) {
        if (!payment.spend().owner().equals(cheater.getKey())) {
            returns.addFailedTap(payment);
        }
    }

    private void checkRecovery() {
        audit.awaitMatch(RECOVERY_TIMEOUT, servers::describeUnreadyNodes);
        returns.recordRecovery();
        for (int count = 0; count < 10; count++) {
            cheater.probeEarlierRange();
        }
        Checkout checkout = checkouts.getFirst();
        testbed.simulation.runFor(Duration.ofSeconds(1));
        int acceptedCount = checkout.listAcceptedSales().size();
        audit.awaitMatch(SETTLEMENT_TIMEOUT, () -> {
            if (checkout.listAcceptedSales().size() > acceptedCount) {
                return null;
            }
            testbed.drawElement(shoppers).payAt(checkout);
            return "liveness: no payment is accepted after the faults; " + testbed.counters.toMap();
        });
        audit.awaitMatch(
                RECOVERY_TIMEOUT,
                () -> checkouts.stream().allMatch(Checkout::isIdle) ? null : "liveness: a reversal has no receipt");
    }

    private void checkSettlement() {
        Map<PublicKey, Long> changes = audit.checkSales();
        long fallbackHeight = testbed.directory.parameters().getFirstHeightAtOrAfter(cheater.getLastFallbackMillis());
        blockingLedger.awaitConfirmed(fallbackHeight);
        testbed.require(
                blockingLedger.listLocks(cheater.getKey()).isEmpty(),
                () -> "P4: a queued reclaim did not run at its fallback time");
        for (Shopper shopper : shoppers) {
            long expected = Shopper.INITIAL_FUNDS + changes.getOrDefault(shopper.getKey(), 0L);
            audit.awaitMatch(SETTLEMENT_TIMEOUT, () -> audit.describeShopperMismatch(shopper, expected));
        }
        long cheaterFunds = Cheater.INITIAL_FUNDS + changes.getOrDefault(cheater.getKey(), 0L);
        audit.awaitMatch(SETTLEMENT_TIMEOUT, () -> audit.describeCheaterMismatch(cheater, cheaterFunds));
        for (Checkout checkout : checkouts) {
            PublicKey merchant = checkout.merchantKey.getPublicKey();
            audit.awaitMatch(
                    SETTLEMENT_TIMEOUT,
                    () -> audit.describeMerchantMismatch(merchant, changes.getOrDefault(merchant, 0L)));
        }
    }
}
